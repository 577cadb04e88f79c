//! A daemon's machine name.
//!
//! The default is the host's name, a hash of its machine id, and the lowest number that no other
//! daemon of the account has on this host, as in `oak-3fa9c2-1`. So it needs no set-up and no stored
//! state, and a daemon that restarts gets the same name again.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use coppice_client::Client;
use coppice_market::MAX_MACHINES;
use coppice_proof::{Address, Digest, MachineName};
use coppice_prover::until_answered;

use crate::failure::{Failure, Outcome};

/// It leaves room for the hash and the number in a name's 32 bytes.
const HOST_CHARACTERS: usize = 20;

/// A name that no other process of this host has, for as long as this lives.
pub(super) struct Name {
    pub(super) machine: MachineName,
    /// The kernel releases it however the process ends.
    lock: Option<(PathBuf, File)>,
}

impl Name {
    /// The name that the owner chose.
    pub(super) fn given(account: Address, machine: MachineName) -> Outcome<Name> {
        Name::lock(account, machine).ok_or_else(|| {
            let advice = format!(
                "a daemon on this host already works for {account} as {machine}; give each its own \
                 name with --machine, or give none"
            );
            Failure::bad_input("machine_in_use", advice)
        })
    }

    /// A default name. One that has leases comes first, since its daemon has crashed.
    pub(super) async fn at_start(client: &Client, account: Address) -> Outcome<Name> {
        let open = until_answered(|| client.prover(account))
            .await?
            .map(|it| it.assignments)
            .unwrap_or_default();
        let has_leases = |name: &MachineName| open.iter().any(|it| it.machine == Some(*name));
        Name::first_free(account, defaults().filter(has_leases).chain(defaults()))
    }

    /// A default name that is not in service on any host.
    pub(super) async fn unused(client: &Client, account: Address) -> Outcome<Name> {
        let machines = until_answered(|| client.prover_report(account)).await?.machines;
        let is_used = |name| machines.iter().any(|it| it.name == Some(name) && it.slots > 0);
        Name::first_free(account, defaults().filter(|&name| !is_used(name)))
    }

    fn first_free(account: Address, mut names: impl Iterator<Item = MachineName>) -> Outcome<Name> {
        names.find_map(|name| Name::lock(account, name)).ok_or_else(|| {
            Failure::bad_input("machine_in_use", "every default name is taken; use --machine")
        })
    }

    /// Gives nothing if another process has the lock. Where no lock can be made the name is taken
    /// without one, and the market tells of a clash.
    fn lock(account: Address, machine: MachineName) -> Option<Name> {
        // Services that each have a private /tmp still share /dev/shm.
        let shared = Some(Path::new("/dev/shm")).filter(|folder| folder.is_dir());
        let folder = shared.map_or_else(std::env::temp_dir, Path::to_owned);
        let path = folder.join(format!("coppice-{account}-{machine}.lock"));
        let Ok(file) = File::create_new(&path).or_else(|_| File::open(&path)) else {
            return Some(Name { machine, lock: None });
        };
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => None,
            locked => Some(Name { machine, lock: locked.ok().map(|()| (path, file)) }),
        }
    }
}

impl Drop for Name {
    fn drop(&mut self) {
        self.lock.iter().for_each(|(path, _)| _ = fs::remove_file(path));
    }
}

/// This host's names, in order. Hosts that share a name seldom share a machine id.
fn defaults() -> impl Iterator<Item = MachineName> {
    let host = nix::unistd::gethostname().unwrap_or_default().to_string_lossy().into_owned();
    let identity = [host.as_bytes(), &fs::read("/etc/machine-id").unwrap_or_default()].concat();
    let [first, second, third, ..] = *Digest::of(&identity).as_bytes();
    let is_plain = |character: &char| character.is_ascii_alphanumeric() || *character == '-';
    let host = String::from_iter(host.chars().take_while(is_plain).take(HOST_CHARACTERS));
    let name = move |number| format!("{host}-{first:02x}{second:02x}{third:02x}-{number}");
    (1..=MAX_MACHINES).map(move |number| name(number).parse().expect("it fits in a name"))
}
