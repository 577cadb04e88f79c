//! A keystore's password: from a file, from a variable, or typed.
//!
//! There is no flag for the password itself, because other users can read a process's arguments.

use std::env;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use coppice_protocol::{Key, keystore};
use zeroize::Zeroizing;

use crate::failure::{Failure, Outcome};
use crate::files;

const VARIABLE: &str = "COPPICE_PASSWORD";

#[derive(clap::Args)]
pub(crate) struct PasswordOptions {
    /// A file that holds the keystore's password [default: COPPICE_PASSWORD, or else a prompt]
    #[arg(long, env = "COPPICE_PASSWORD_FILE", value_name = "FILE", help_heading = "Wallet")]
    password_file: Option<PathBuf>,
}

impl PasswordOptions {
    /// Decrypts the keystore at `path`.
    pub(crate) fn unlock(&self, path: &Path) -> Outcome<Key> {
        // Nobody should have to type a password only to hear that the file is missing.
        keystore::address(path)?;
        let password = match self.given()? {
            Some(password) => password,
            None => prompt(&format!("Password for {}: ", path.display()))?,
        };
        Ok(keystore::load(path, &password)?)
    }

    /// Encrypts `key` into a new keystore at `path`.
    pub(crate) fn lock(&self, path: &Path, key: &Key) -> Outcome {
        if path.exists() {
            return Err(keystore::KeystoreError::Exists(path.into()).into());
        }
        let password = match self.given()? {
            Some(password) => password,
            None => choose()?,
        };
        Ok(keystore::save(path, key, &password)?)
    }

    fn given(&self) -> Outcome<Option<Zeroizing<String>>> {
        let Some(path) = &self.password_file else {
            return Ok(env::var(VARIABLE).ok().map(Zeroizing::new));
        };
        let text = files::read_text(path)?;
        Ok(Some(Zeroizing::new(text).trim_end_matches(['\r', '\n']).to_owned().into()))
    }
}

fn choose() -> Outcome<Zeroizing<String>> {
    let password = prompt("Choose a password for the new keystore: ")?;
    if password != prompt("Type it again: ")? {
        return Err(Failure::bad_input("password_mismatch", "the passwords differ; try again"));
    }
    Ok(password)
}

fn prompt(question: &str) -> Outcome<Zeroizing<String>> {
    let typed = io::stdin().is_terminal().then(|| rpassword::prompt_password(question).ok());
    typed.flatten().map(Zeroizing::new).ok_or_else(|| {
        let advice =
            format!("no terminal to ask for a password; set {VARIABLE} or --password-file");
        Failure::bad_input("password_needed", advice)
    })
}
