//! Signs the generated transactions.

use alloy_consensus::{SignableTransaction, Signed, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, TxKind, U256, b256};
use coppice_evm::CHAIN_ID;
use k256::ecdsa::SigningKey;

/// The first of anvil's funded accounts. Its key is public.
const ANVIL_KEY: B256 = b256!("ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80");
/// In wei for each unit of gas: a thousand times anvil's first base fee.
const MAX_FEE: u128 = 1_000_000_000_000;
const PRIORITY_FEE: u128 = 1_000_000_000;

/// A key of play money, and its next nonce.
#[derive(Clone, Debug)]
pub struct Wallet {
    key: SigningKey,
    /// The account.
    pub address: Address,
    /// What the next transaction will carry.
    pub nonce: u64,
}

impl Wallet {
    /// Panics unless `secret` is a valid key, as nearly every hash is.
    pub fn new(secret: B256) -> Self {
        let key = SigningKey::from_slice(&secret.0).expect("a valid key");
        Self { address: Address::from_private_key(&key), key, nonce: 0 }
    }

    /// The first of anvil's funded accounts.
    pub fn of_anvil() -> Self {
        Self::new(ANVIL_KEY)
    }

    /// The next transaction, not yet signed.
    pub fn next(&mut self, to: TxKind, value: U256, input: Bytes, gas_limit: u64) -> TxEip1559 {
        self.nonce += 1;
        TxEip1559 {
            chain_id: CHAIN_ID,
            nonce: self.nonce - 1,
            gas_limit,
            max_fee_per_gas: MAX_FEE,
            max_priority_fee_per_gas: PRIORITY_FEE,
            to,
            value,
            input,
            access_list: Default::default(),
        }
    }

    /// The signed transaction, in the encoding of EIP-2718.
    pub fn sign<T: SignableTransaction<Signature>>(&self, transaction: T) -> Bytes
    where
        TxEnvelope: From<Signed<T>>,
    {
        let signature = self.sign_hash(transaction.signature_hash());
        TxEnvelope::from(transaction.into_signed(signature)).encoded_2718().into()
    }

    /// A signature with a low `s`.
    pub fn sign_hash(&self, hash: B256) -> Signature {
        self.key.sign_prehash_recoverable(&hash.0).expect("a hash has 32 bytes").into()
    }
}
