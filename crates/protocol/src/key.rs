//! Ethereum keys and signatures.
//!
//! All but a certificate is signed as an EIP-191 `personal_sign` message made of a [`Purpose`], the
//! [`NetworkId`] and a payload. Stock Ethereum libraries can therefore sign requests, and a
//! signature is worthless on another network or for another purpose.

use std::{fmt, str::FromStr};

use coppice_proof::{Address, Digest};
use secp256k1::{
    Message, PublicKey, SecretKey,
    ecdsa::{RecoverableSignature, RecoveryId},
};
use serde::{Deserialize, Serialize};
use sha3::{Digest as _, Keccak256};

/// Ethereum writes the recovery id as 27 or 28.
const RECOVERY_OFFSET: u8 = 27;

/// Names one network: the hash of its genesis file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[derive(derive_more::Display, derive_more::FromStr)]
pub struct NetworkId(pub Digest);

/// What a signature is for. No tag may be a prefix of another, so each ends in a newline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Purpose(pub &'static str);

impl Purpose {
    /// A client's request.
    pub const REQUEST: Self = Self("Coppice request v1\n");

    pub(crate) fn digest(self, network: NetworkId, payload: &[u8]) -> [u8; 32] {
        let parts = [self.0.as_bytes(), network.0.as_bytes(), payload];
        personal_message(&parts)
    }
}

fn personal_message(parts: &[&[u8]]) -> [u8; 32] {
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let mut hasher = Keccak256::new();
    hasher.update(format!("\x19Ethereum Signed Message:\n{length}"));
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize().into()
}

/// The secret key of an account or a coordinator.
#[derive(Clone)]
pub struct Key {
    secret: SecretKey,
    address: Address,
}

/// The bytes or text given are not a secret key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a secp256k1 secret key: give 32 bytes, written as 64 hex digits")]
pub struct InvalidKey;

impl Key {
    /// Draws a new key from the operating system's randomness.
    pub fn random() -> Self {
        Self::from_seed(&rand::random::<[u8; 32]>())
    }

    /// Derives a key from a seed. Whoever knows the seed has the key, which suits test networks.
    pub fn from_seed(seed: &[u8]) -> Self {
        let secret = blake3::derive_key("Coppice key from a seed", seed);
        Self::from_secret(&secret).expect("all but one in 2^127 hashes are valid keys")
    }

    /// Takes a raw 32-byte secret.
    pub fn from_secret(secret: &[u8]) -> Result<Self, InvalidKey> {
        let secret = secret.try_into().map_err(|_| InvalidKey)?;
        let secret = SecretKey::from_secret_bytes(secret).map_err(|_| InvalidKey)?;
        Ok(Self { secret, address: address_of(&secret.public_key()) })
    }

    /// The raw secret.
    pub fn secret(&self) -> &[u8; 32] {
        self.secret.as_secret_bytes()
    }

    /// The Ethereum address that this key controls.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Signs `payload`. The same inputs always give the same signature (RFC 6979).
    pub fn sign(&self, purpose: Purpose, network: NetworkId, payload: &[u8]) -> Signature {
        self.sign_digest(purpose.digest(network, payload))
    }

    /// Signs a bare hash. The caller must have made it, from bytes that can mean nothing else.
    pub fn sign_digest(&self, digest: [u8; 32]) -> Signature {
        let message = Message::from_digest(digest);
        let signature = RecoverableSignature::sign_ecdsa_recoverable(message, &self.secret);
        let (recovery, compact) = signature.serialize_compact();
        let mut bytes = [RECOVERY_OFFSET + recovery.to_u8(); 65];
        bytes[..64].copy_from_slice(&compact);
        Signature(bytes)
    }
}

impl FromStr for Key {
    type Err = InvalidKey;

    fn from_str(text: &str) -> Result<Self, InvalidKey> {
        let digits = text.strip_prefix("0x").unwrap_or(text);
        Self::from_secret(&hex::decode(digits).map_err(|_| InvalidKey)?)
    }
}

/// Shows the address alone, so that a secret never reaches a log.
impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Key({})", self.address)
    }
}

pub(crate) fn address_of(key: &PublicKey) -> Address {
    let hash = Keccak256::digest(&key.serialize_uncompressed()[1..]);
    <[u8; 20]>::try_from(&hash[12..]).expect("a Keccak-256 hash has 32 bytes").into()
}

/// A signature as Ethereum writes it: `r`, `s`, and a `v` of 27 or 28.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "serde_bytes")] pub [u8; 65]);

/// The signature is malformed, or is the malleable twin of a canonical one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a canonical signature: it needs 65 bytes, a low s, and a v of 27 or 28")]
pub struct InvalidSignature;

impl Signature {
    /// Finds the address that signed `payload`.
    ///
    /// A signature over anything else recovers to an unrelated address, so callers must compare.
    pub fn recover(
        &self,
        purpose: Purpose,
        network: NetworkId,
        payload: &[u8],
    ) -> Result<Address, InvalidSignature> {
        self.recover_key(purpose.digest(network, payload)).map(|key| address_of(&key))
    }

    pub(crate) fn recover_key(&self, digest: [u8; 32]) -> Result<PublicKey, InvalidSignature> {
        self.canonical()?.recover_ecdsa(Message::from_digest(digest)).map_err(|_| InvalidSignature)
    }

    pub(crate) fn canonical(&self) -> Result<RecoverableSignature, InvalidSignature> {
        let recovery = match self.0[64].checked_sub(RECOVERY_OFFSET) {
            Some(parity @ (0 | 1)) => RecoveryId::from_u8_masked(parity),
            _ => return Err(InvalidSignature),
        };
        let signature = RecoverableSignature::from_compact(&self.0[..64], recovery)
            .map_err(|_| InvalidSignature)?;

        // Anyone can turn (r, s) into (r, -s). Allowing one form keeps a request's bytes unique.
        let given = signature.to_standard();
        let mut canonical = given;
        canonical.normalize_s();
        (canonical == given).then_some(signature).ok_or(InvalidSignature)
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "0x{}", hex::encode(self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: NetworkId = NetworkId(Digest::ZERO);

    /// The example in the web3.js manual for `eth.accounts.sign`.
    #[test]
    fn signs_as_ethereum_wallets_do() {
        let key: Key =
            "0x4c0883a69102937d6231471b5dbb6204fe5129617082792ae468d01a3f362318".parse().unwrap();
        let signature = key.sign_digest(personal_message(&[b"Some ", b"data"]));

        assert_eq!(
            hex::encode(key.address().as_bytes()),
            "2c7536e3605d9c16a7a3d7b1898e529396a65c23"
        );
        assert_eq!(
            hex::encode(signature.0),
            "b91467e570a6466aa9e9876cbcd013baba02900b8979d43fe208a4a4f339f5fd\
             6007e74cd82e037b800186422fc2da167c747ef045e5d18a5f5d4300f8e1a0291c"
        );
    }

    #[test]
    fn a_signature_holds_for_one_purpose_network_and_payload() {
        let key = Key::random();
        let signature = key.sign(Purpose::REQUEST, NETWORK, b"pay");
        let signer = Ok(key.address());
        let elsewhere = NetworkId(Digest::of(b"elsewhere"));

        assert_eq!(signature.recover(Purpose::REQUEST, NETWORK, b"pay"), signer);
        assert_ne!(signature.recover(Purpose::REQUEST, NETWORK, b"pay more"), signer);
        assert_ne!(signature.recover(Purpose::REQUEST, elsewhere, b"pay"), signer);
        assert_ne!(signature.recover(Purpose("Another\n"), NETWORK, b"pay"), signer);
    }

    #[test]
    fn the_malleable_twin_of_a_signature_is_refused() {
        let mut twin = Key::random().sign(Purpose::REQUEST, NETWORK, b"pay");
        let negated = Key::from_secret(&twin.0[32..64]).unwrap().secret.negate();
        twin.0[32..64].copy_from_slice(negated.as_secret_bytes());
        twin.0[64] = 27 + 28 - twin.0[64];

        assert_eq!(twin.recover(Purpose::REQUEST, NETWORK, b"pay"), Err(InvalidSignature));
    }
}
