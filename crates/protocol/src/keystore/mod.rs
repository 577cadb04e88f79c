//! Encrypted keystores in Ethereum's format (Web3 Secret Storage, version 3).

mod vault;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use coppice_proof::Address;
use serde::Deserialize;
use serde_json::{Value, json};

use self::vault::{Cost, Unreasonable, Vault};
use crate::Key;
use crate::durable::{self, Readers};

/// Why a keystore could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum KeystoreError {
    /// The password does not open the file.
    #[error(
        "the password does not open {0}: check it and try again, or restore a damaged file from a copy"
    )]
    WrongPassword(PathBuf),
    /// A file is already there, and may hold the only copy of a key.
    #[error("{0} already exists: choose another name, or remove it if its key is not needed")]
    Exists(PathBuf),
    /// The file is something else.
    #[error(
        "{0} is not an Ethereum keystore: {1}; check the path, or restore the file from a copy"
    )]
    Invalid(PathBuf, String),
    /// The file system failed.
    #[error(
        "cannot use the keystore {0}: {1}; check the path and its owner, or restore the file from a copy"
    )]
    Io(PathBuf, io::Error),
}

/// Encrypts `key` into a new file that only its owner can read. Never overwrites.
pub fn save(path: &Path, key: &Key, password: &str) -> Result<(), KeystoreError> {
    write_new(path, key, password, Cost::USUAL).map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists if path.exists() => KeystoreError::Exists(path.into()),
        _ => KeystoreError::Io(path.into(), error),
    })
}

/// Saves a key that guards nothing, such as a test's. Its password is empty, and it opens at once.
pub fn save_unprotected(path: &Path, key: &Key) -> io::Result<()> {
    write_new(path, key, "", Cost::NONE)
}

fn write_new(path: &Path, key: &Key, password: &str, cost: Cost) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    durable::create_folder(path.parent().ok_or(io::ErrorKind::IsADirectory)?)?;
    // Geth's optional address field lets wallets be listed without their passwords.
    let document = json!({
        "version": 3,
        "id": uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string(),
        "address": hex::encode(key.address().as_bytes()),
        "crypto": Vault::lock(key.secret(), password, cost),
    });
    durable::create(&path, document.to_string().as_bytes(), Readers::Owner)
}

/// Decrypts the key in a keystore, whether Coppice, geth, Foundry, ethers or eth-account wrote it.
pub fn load(path: &Path, password: &str) -> Result<Key, KeystoreError> {
    #[derive(Deserialize)]
    struct Document {
        #[serde(alias = "Crypto")]
        crypto: Vault,
    }
    match read::<Document>(path)?.crypto.unlock(password) {
        Ok(Some(secret)) => Key::from_secret(&*secret).map_err(|error| invalid(path, error)),
        Ok(None) => Err(KeystoreError::WrongPassword(path.into())),
        Err(Unreasonable) => Err(invalid(path, "it asks for memory or time as no wallet does")),
    }
}

/// The address that a keystore states in the clear, if it does. Only [`load`] proves it.
pub fn address(path: &Path) -> Result<Option<Address>, KeystoreError> {
    let document: Value = read(path)?;
    Ok(document["address"].as_str().and_then(|address| address.parse().ok()))
}

fn read<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T, KeystoreError> {
    let text = fs::read(path).map_err(|error| KeystoreError::Io(path.into(), error))?;
    let json = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
    serde_json::from_slice(json).map_err(|error| invalid(path, error))
}

fn invalid(path: &Path, reason: impl ToString) -> KeystoreError {
    KeystoreError::Invalid(path.into(), reason.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_key_opens_with_its_password_and_is_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("wallets/operator");
        let key = Key::random();
        save(&path, &key, "sesame").unwrap();

        assert!(matches!(save(&path, &Key::random(), "sesame"), Err(KeystoreError::Exists(_))));
        assert!(matches!(load(&path, "barley"), Err(KeystoreError::WrongPassword(_))));
        assert_eq!(load(&path, "sesame").unwrap().address(), key.address());
        assert_eq!(address(&path).unwrap(), Some(key.address()));
    }

    #[test]
    fn a_guess_at_a_new_keystore_s_password_costs_what_owasp_asks() {
        let crypto = serde_json::to_value(Vault::lock(&[1; 32], "sesame", Cost::USUAL)).unwrap();
        let [n, r, p] = ["n", "r", "p"].map(|name| crypto["kdfparams"][name].as_u64().unwrap());
        assert!(n >= 1 << 14 && r >= 8 && p >= 5, "{crypto}");
    }

    #[test]
    fn a_damaged_keystore_is_an_error_and_not_a_panic() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("operator");
        save(&path, &Key::random(), "sesame").unwrap();
        let sound = fs::read_to_string(&path).unwrap();
        for (field, damage) in
            [(r#""dklen":32"#, r#""dklen":8"#), (r#""n":16384"#, r#""n":4294967295"#)]
        {
            fs::write(&path, sound.replace(field, damage)).unwrap();
            assert!(matches!(load(&path, "sesame"), Err(KeystoreError::Invalid(..))));
        }
    }
}
