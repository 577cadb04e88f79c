//! Which key to use, and where keys are kept.

use std::env;
use std::path::{Path, PathBuf};

use coppice_proof::Address;
use coppice_protocol::{Key, keystore};

use super::password::PasswordOptions;
use crate::failure::{Failure, Outcome};

const DEFAULT_ACCOUNT: &str = "default";

pub(super) fn usual_home() -> PathBuf {
    env::home_dir().unwrap_or_default().join(".coppice")
}

/// The folder of named keystores.
#[derive(clap::Args)]
pub(crate) struct Wallets {
    /// Where wallets are kept, under keystores/ [default: ~/.coppice]
    #[arg(long, env = "COPPICE_HOME", value_name = "DIR", help_heading = "Wallet")]
    home: Option<PathBuf>,
}

impl Wallets {
    fn home(&self) -> PathBuf {
        self.home.clone().unwrap_or_else(usual_home)
    }

    pub(crate) fn folder(&self) -> PathBuf {
        self.home().join("keystores")
    }

    fn path(&self, name: &str) -> Outcome<PathBuf> {
        let plain = |letter: char| letter.is_alphanumeric() || "-_.".contains(letter);
        if name.starts_with(char::is_alphanumeric) && name.chars().all(plain) {
            return Ok(self.folder().join(name));
        }
        let advice = format!("\"{name}\" cannot name a wallet; use letters, digits, - and _");
        Err(Failure::bad_input("bad_wallet_name", advice))
    }

    fn existing(&self, name: &str) -> Outcome<PathBuf> {
        let path = self.path(name)?;
        if path.exists() {
            return Ok(path);
        }
        let folder = self.folder();
        let advice = format!(
            "there is no wallet called \"{name}\" in {}; see `coppice wallet list`, or make one \
             with `coppice wallet new`",
            folder.display()
        );
        Err(Failure::bad_input("no_wallet", advice))
    }
}

#[derive(clap::Args)]
pub(crate) struct KeystoreOptions {
    /// The wallet to use, by name [default: default]
    #[arg(long, env = "COPPICE_ACCOUNT", value_name = "NAME", help_heading = "Wallet")]
    account: Option<String>,
    /// An Ethereum keystore file to use instead
    #[arg(long, env = "COPPICE_KEYSTORE", value_name = "FILE", help_heading = "Wallet")]
    #[arg(conflicts_with = "account")]
    keystore: Option<PathBuf>,
    #[command(flatten)]
    password: PasswordOptions,
    #[command(flatten)]
    wallets: Wallets,
}

impl KeystoreOptions {
    /// The keystore that the user chose, or else `usual`, or else the default wallet.
    pub(crate) fn path_or(&self, usual: Option<&Path>) -> Outcome<PathBuf> {
        match (&self.account, self.keystore.as_deref().or(usual)) {
            (Some(name), _) => self.wallets.existing(name),
            (None, Some(path)) => Ok(path.into()),
            (None, None) => self.wallets.existing(DEFAULT_ACCOUNT),
        }
    }

    pub(crate) fn home(&self) -> PathBuf {
        self.wallets.home()
    }

    /// Opens the keystore that [`Self::path_or`] would choose, or makes a key there.
    pub(crate) fn unlock_or_make(&self, usual: Option<&Path>) -> Outcome<(PathBuf, Key)> {
        if self.path_or(usual).is_err() {
            let key = Key::random();
            return Ok((self.store(None, &key)?, key));
        }
        let path = self.path_or(usual)?;
        self.unlock_at(&path).map(|key| (path, key))
    }

    pub(crate) fn unlock(&self) -> Outcome<Key> {
        self.unlock_at(&self.path_or(None)?)
    }

    pub(crate) fn unlock_at(&self, path: &Path) -> Outcome<Key> {
        self.password.unlock(path)
    }

    /// Encrypts `key` into the wallet `name`, or else where the flags point, and says where.
    pub(crate) fn store(&self, name: Option<&str>, key: &Key) -> Outcome<PathBuf> {
        let path = match (name.or(self.account.as_deref()), &self.keystore) {
            (None, Some(path)) => path.clone(),
            (name, _) => self.wallets.path(name.unwrap_or(DEFAULT_ACCOUNT))?,
        };
        self.password.lock(&path, key)?;
        Ok(path)
    }

    /// The address that `text` spells, or that of the wallet which it names.
    pub(crate) fn resolve(&self, text: &str) -> Outcome<Address> {
        if !text.starts_with("0x") {
            return self.address_in(&self.wallets.existing(text)?);
        }
        text.parse().map_err(|error| {
            Failure::bad_input("bad_address", format!("{text}: {error}; copy the whole address"))
        })
    }

    /// The same for an account that is to be given something. Nobody has the zero address's key.
    pub(crate) fn resolve_recipient(&self, text: &str) -> Outcome<Address> {
        let advice = "nobody owns the zero address, so whatever it gets is lost; check the address";
        let address = Some(self.resolve(text)?).filter(|&it| it != Address::ZERO);
        address.ok_or_else(|| Failure::bad_input("bad_address", advice))
    }

    /// Asks for a password only if the keystore does not state its address, as Foundry's do not.
    fn address_in(&self, path: &Path) -> Outcome<Address> {
        match keystore::address(path)? {
            Some(address) => Ok(address),
            None => Ok(self.unlock_at(path)?.address()),
        }
    }
}

/// The account that a read is about.
#[derive(clap::Args)]
pub(crate) struct Whose {
    /// An address, or a wallet's name [default: your wallet]
    who: Option<String>,
    #[command(flatten)]
    pub(crate) keystore: KeystoreOptions,
}

impl Whose {
    pub(crate) fn address(&self) -> Outcome<Address> {
        self.address_or(None, None)
    }

    /// The same, where a config file may name an account or else a keystore.
    pub(crate) fn address_or(
        &self,
        account: Option<Address>,
        usual: Option<&Path>,
    ) -> Outcome<Address> {
        let is_chosen = self.keystore.account.is_some() || self.keystore.keystore.is_some();
        match (&self.who, account) {
            (Some(who), _) => self.keystore.resolve(who),
            (None, Some(account)) if !is_chosen => Ok(account),
            (None, _) => self.keystore.address_in(&self.keystore.path_or(usual)?),
        }
    }
}
