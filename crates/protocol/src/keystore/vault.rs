//! The `crypto` part of a keystore: a secret, encrypted under a key that a password is stretched to.

use aes::Aes128;
use aes::cipher::{KeyIvInit, StreamCipher};
use ctr::Ctr128BE;
use pbkdf2::sha2::Sha256;
use serde::{Deserialize, Deserializer, Serialize, de};
use sha3::{Digest, Keccak256};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

#[derive(Serialize, Deserialize)]
pub(super) struct Vault {
    cipher: Cipher,
    cipherparams: CipherParameters,
    /// At most 32 bytes. Early versions of geth left out a key's leading zeroes.
    #[serde(serialize_with = "hex::serialize", deserialize_with = "ciphertext")]
    ciphertext: Vec<u8>,
    #[serde(flatten)]
    stretch: Stretch,
    #[serde(with = "hex")]
    mac: [u8; 32],
}

fn ciphertext<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    let bytes: Vec<u8> = hex::deserialize(deserializer)?;
    match bytes.len() {
        1..=32 => Ok(bytes),
        length => Err(de::Error::invalid_length(length, &"a key of at most 32 bytes")),
    }
}

#[derive(Serialize, Deserialize)]
enum Cipher {
    #[serde(rename = "aes-128-ctr")]
    Aes128Counter,
}

#[derive(Serialize, Deserialize)]
struct CipherParameters {
    #[serde(with = "hex")]
    iv: [u8; 16],
}

/// Only the first 32 bytes of the output are used, and those are the same whatever `dklen` says.
#[derive(Serialize, Deserialize)]
#[serde(tag = "kdf", content = "kdfparams", rename_all = "lowercase")]
enum Stretch {
    Scrypt {
        dklen: u32,
        n: u32,
        r: u32,
        p: u32,
        #[serde(with = "hex")]
        salt: Vec<u8>,
    },
    Pbkdf2 {
        c: u32,
        #[serde(with = "hex")]
        salt: Vec<u8>,
    },
}

/// Costs that no wallet would ask for.
pub(super) struct Unreasonable;

/// What scrypt makes each guess at the password cost.
#[derive(Clone, Copy)]
pub(super) struct Cost {
    n: u32,
    p: u32,
}

impl Cost {
    /// What OWASP gives for 16 MiB. Its settings with more memory are more than Python and Node.js
    /// open by default.
    pub(super) const USUAL: Cost = Cost { n: 16_384, p: 5 };
    pub(super) const NONE: Cost = Cost { n: 2, p: 1 };
}

impl Vault {
    /// Locks `secret` up.
    pub(super) fn lock(secret: &[u8; 32], password: &str, Cost { n, p }: Cost) -> Vault {
        let (salt, iv) = (rand::random::<[u8; 32]>().into(), rand::random());
        let stretch = Stretch::Scrypt { dklen: 32, n, r: 8, p, salt };
        let key = stretch.apply(password).ok().expect("our own costs are reasonable");
        let ciphertext = transform(&key, iv, secret).to_vec();
        let (cipher, cipherparams) = (Cipher::Aes128Counter, CipherParameters { iv });
        Vault { cipher, cipherparams, mac: mac(&key, &ciphertext), ciphertext, stretch }
    }

    /// The secret, if this is the password. Geth takes a password's bytes as they are typed, and
    /// ethers takes its Unicode form NFKC.
    pub(super) fn unlock(&self, password: &str) -> Result<Option<Secret>, Unreasonable> {
        let normalized = Zeroizing::new(String::from_iter(password.nfkc()));
        match self.unlock_exactly(password)? {
            None if *normalized != password => self.unlock_exactly(&normalized),
            secret => Ok(secret),
        }
    }

    fn unlock_exactly(&self, password: &str) -> Result<Option<Secret>, Unreasonable> {
        let key = self.stretch.apply(password)?;
        let fits = mac(&key, &self.ciphertext) == self.mac;
        Ok(fits.then(|| transform(&key, self.cipherparams.iv, &self.ciphertext)))
    }
}

type Secret = Zeroizing<[u8; 32]>;

impl Stretch {
    /// The file names its own cost, which could be terabytes. The limits are some times geth's,
    /// which are `n * r * p` of 2^21 and `c` of 2^18.
    fn apply(&self, password: &str) -> Result<Secret, Unreasonable> {
        let (password, mut key) = (password.as_bytes(), Secret::default());
        match *self {
            Stretch::Pbkdf2 { c, ref salt } if (1..=1 << 24).contains(&c) => {
                pbkdf2::pbkdf2_hmac::<Sha256>(password, salt, c, &mut *key);
            }
            Stretch::Scrypt { dklen: 32.., n, r, p, ref salt }
                if n.is_power_of_two() && n.saturating_mul(r).saturating_mul(p) <= 1 << 23 =>
            {
                let costs = scrypt::Params::new(n.ilog2() as u8, r, p).map_err(|_| Unreasonable)?;
                scrypt::scrypt(password, salt, &costs, &mut *key).expect("32 bytes is a length");
            }
            _ => return Err(Unreasonable),
        }
        Ok(key)
    }
}

/// Encrypts, or decrypts, with the first half of `key`. A short result is padded on the left.
fn transform(key: &Secret, iv: [u8; 16], text: &[u8]) -> Secret {
    let mut result = Secret::default();
    let tail = &mut result[32 - text.len()..];
    tail.copy_from_slice(text);
    let cipher = Ctr128BE::<Aes128>::new_from_slices(&key[..16], &iv);
    cipher.expect("both have 16 bytes").apply_keystream(tail);
    result
}

fn mac(key: &Secret, ciphertext: &[u8]) -> [u8; 32] {
    Keccak256::new().chain_update(&key[16..]).chain_update(ciphertext).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_opens_a_vault_that_was_locked_with_it_as_typed_or_normalized() {
        let typed = "n\u{ba}1-5\u{b5}m";
        for locked_with in [typed, "no1-5\u{3bc}m"] {
            let vault = Vault::lock(&[7; 32], locked_with, Cost::NONE);
            assert_eq!(vault.unlock(typed).ok().flatten().as_deref(), Some(&[7; 32]));
        }
    }

    #[test]
    fn a_key_of_31_bytes_gets_its_leading_zero_back() {
        let whole = Vault::lock(&[7; 32], "x", Cost::NONE);
        let (key, short) = (whole.stretch.apply("x").ok().unwrap(), &whole.ciphertext[..31]);
        let mut json = serde_json::to_value(&whole).unwrap();
        json["ciphertext"] = hex::encode(short).into();
        json["mac"] = hex::encode(mac(&key, short)).into();

        let vault: Vault = serde_json::from_value(json).unwrap();
        let secret = vault.unlock("x").ok().flatten().unwrap();
        assert_eq!((secret[0], &secret[1..]), (0, &[7; 31][..]));
    }
}
