//! A keystore's password: from a file, from a variable, or typed.
//!
//! There is no flag for the password itself, because other users can read a process's arguments.

use std::env;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::Context;
use coppice_protocol::{Key, keystore};
use zeroize::Zeroizing;

use crate::failure::{Failure, Outcome};
use crate::files;

const VARIABLE: &str = "COPPICE_PASSWORD";
/// The keystores that Coppice writes have so many independent lanes: scrypt's `p`.
const SCRYPT_LANES: usize = 5;

#[derive(clap::Args)]
pub(crate) struct PasswordOptions {
    /// A file that holds the keystore's password, or - for standard input [default: COPPICE_PASSWORD,
    /// or else a prompt]
    #[arg(long, env = "COPPICE_PASSWORD_FILE", value_name = "FILE", help_heading = "Wallet")]
    password_file: Option<PathBuf>,
    /// What that file held. Standard input can be read only once.
    #[arg(skip)]
    from_file: OnceLock<Zeroizing<String>>,
}

impl PasswordOptions {
    /// Decrypts the keystore at `path`.
    pub(crate) fn unlock(&self, path: &Path) -> Outcome<Key> {
        // Nobody should have to type a password only to hear that the file is missing.
        keystore::address(path)?;
        guard_secrets();
        let password = match self.given()? {
            Some(password) => password,
            None => prompt(&format!("Password for {}: ", path.display()))?,
        };
        let bare = files::without_bom(&password);
        let load = || match keystore::load(path, bare) {
            // Release 0.1.0 and geth take a file's byte order mark as part of its password.
            Err(_) if bare != *password => keystore::load(path, &password),
            loaded => loaded,
        };
        Ok(on_several_cores(load)??)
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
        let password = files::without_bom(&password);
        if password.is_empty() {
            tracing::warn!("the password is empty, so whoever can read the keystore has its key");
        }
        Ok(on_several_cores(|| keystore::save(path, key, password))??)
    }

    fn given(&self) -> Outcome<Option<Zeroizing<String>>> {
        let Some(path) = &self.password_file else {
            return Ok(env::var(VARIABLE).ok().map(Zeroizing::new));
        };
        if self.from_file.get().is_none() {
            let text = Zeroizing::new(files::read_text(path)?);
            _ = self.from_file.set(text.trim_end_matches(['\r', '\n']).to_owned().into());
        }
        Ok(self.from_file.get().cloned())
    }
}

/// Closes this process's memory and environment to the user's other processes, such as its backends.
/// It also keeps the key out of core dumps.
pub(crate) fn guard_secrets() {
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_dumpable(false).expect("any process may make itself undumpable");
}

/// Stretching the password is most of a signing command's time. The threads end with the `work`.
fn on_several_cores<T: Send>(work: impl FnOnce() -> T + Send) -> Outcome<T> {
    let threads = rayon::ThreadPoolBuilder::new().num_threads(SCRYPT_LANES).build();
    Ok(threads.context("cannot start threads")?.install(work))
}

fn choose() -> Outcome<Zeroizing<String>> {
    let password = prompt("Choose a password for the new keystore: ")?;
    if password.is_empty() {
        return Err(Failure::bad_input("password_needed", "the password is empty; choose another"));
    }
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
