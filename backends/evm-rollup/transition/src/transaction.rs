//! From a signed transaction to what revm runs.

use alloy_consensus::{Transaction, TxEnvelope, Typed2718};
use alloy_eips::eip7702::{RecoveredAuthority, RecoveredAuthorization, SignedAuthorization};
use revm::context::{TxEnv, either::Either};

use crate::{Error, signature::signer};

/// Recovers the signers. revm checks the chain id, the nonce, the fees and the balance.
pub(crate) fn environment(transaction: &TxEnvelope) -> Result<TxEnv, Error> {
    if transaction.is_eip4844() {
        return Err(Error::InvalidBlock("a transaction carries blobs"));
    }
    let caller = signer(transaction.signature(), transaction.signature_hash())
        .ok_or(Error::InvalidBlock("a transaction's signature is invalid"))?;
    let authorizations = transaction.authorization_list().unwrap_or_default();
    Ok(TxEnv {
        tx_type: transaction.ty(),
        caller,
        gas_limit: transaction.gas_limit(),
        gas_price: transaction.max_fee_per_gas(),
        gas_priority_fee: transaction.max_priority_fee_per_gas(),
        kind: transaction.kind(),
        value: transaction.value(),
        data: transaction.input().clone(),
        nonce: transaction.nonce(),
        chain_id: transaction.chain_id(),
        access_list: transaction.access_list().cloned().unwrap_or_default(),
        authorization_list: authorizations.iter().map(recovered).map(Either::Right).collect(),
        blob_hashes: Default::default(),
        max_fee_per_blob_gas: 0,
    })
}

/// An authorization with a bad signature is skipped, and its transaction stays valid (EIP-7702).
fn recovered(signed: &SignedAuthorization) -> RecoveredAuthorization {
    let authority = signed.signature().ok().and_then(|it| signer(&it, signed.signature_hash()));
    let authority = authority.map_or(RecoveredAuthority::Invalid, RecoveredAuthority::Valid);
    RecoveredAuthorization::new_unchecked(signed.inner().clone(), authority)
}
