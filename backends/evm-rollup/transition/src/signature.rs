//! Recovering signers, by a zkVM's own curve instructions where a guest installs them.

use alloy_primitives::{Address, B256, Signature, U256, keccak256, uint};
use revm::precompile::{Crypto, PrecompileHalt, crypto, install_crypto};

/// The order of secp256k1's group.
const ORDER: U256 = uint!(0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_U256);

/// A zkVM's ECDSA recovery on secp256k1 (SEC 1, section 4.1.6): the public key's `x` and `y`, both
/// big-endian, from a signature and the signed hash.
///
/// `r` and `s` are in `1..ORDER`, and the hash is reduced modulo `ORDER`. It must return nothing if
/// `r` is the `x` of no point, or if the key is the point at infinity. Contracts can observe that
/// outcome, so it has to be proved like the other, and never taken from the prover's hint.
pub type Recover = fn(signature: &Signature, hash: U256) -> Option<[u8; 64]>;

/// Uses `recover` for senders, for EIP-7702 authorities and for the `ECRECOVER` precompile.
/// A guest calls this first. Otherwise all three use the `k256` crate.
pub fn install_recover(recover: Recover) {
    assert!(install_crypto(Accelerated(recover)), "the default cryptography is already in use");
}

/// The signer of `hash`. As EIP-2 requires, a signature with a high `s` has none.
pub(crate) fn signer(signature: &Signature, hash: B256) -> Option<Address> {
    if signature.s() > ORDER >> 1 {
        return None;
    }
    let [scalars @ .., _] = signature.as_bytes();
    let word = crypto().secp256k1_ecrecover(&scalars, signature.v().into(), &hash.0).ok()?;
    Some(Address::from_word(word.into()))
}

#[derive(Debug)]
struct Accelerated(Recover);

impl Crypto for Accelerated {
    fn secp256k1_ecrecover(
        &self,
        scalars: &[u8; 64],
        recovery_id: u8,
        hash: &[u8; 32],
    ) -> Result<[u8; 32], PrecompileHalt> {
        let signature = Signature::from_bytes_and_parity(scalars, recovery_id == 1);
        let is_scalar = |it: U256| !it.is_zero() && it < ORDER;
        let key = (recovery_id <= 1 && is_scalar(signature.r()) && is_scalar(signature.s()))
            .then(|| self.0(&signature, U256::from_be_bytes(*hash).reduce_mod(ORDER)));
        let key = key.flatten().ok_or(PrecompileHalt::Secp256k1RecoverFailed)?;
        Ok(Address::from_word(keccak256(key)).into_word().0)
    }
}
