//! A daemon's machine name.
//!
//! The default is the host's name, a hash of its machine id, and the lowest number that no other
//! daemon of the account has on this host, as in `oak-3fa9c2-1`. So it needs no set-up.
//!
//! Leases belong to a name, so a daemon that restarts has to get its own again. Clones of a host have the
//! same names, and do not see each other's locks. So a daemon notes its name in its home. Where that
//! is lost too, the market shows which name's leases have no heartbeat.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use coppice_client::Client;
use coppice_market::{LeaseId, MAX_MACHINES, OpenPhase};
use coppice_proof::{Address, Digest, MachineName, SystemName};
use coppice_protocol::AttemptsQuery;
use coppice_prover::until_answered;
use tokio::time::{sleep, timeout};

use crate::commands::prover::settings::Settings;
use crate::failure::{Failure, Outcome};

/// The code of every failure to get or keep a name.
pub(super) const IN_USE: &str = "machine_in_use";
/// It leaves room for the hash and the number in a name's 32 bytes.
const HOST_CHARACTERS: usize = 20;
/// The folder in a daemon's home that has a file for each name that was taken from there, with its daemon's [`traits`].
const NOTES: &str = "names";
/// Twice the time in which a lease with no heartbeat shows as silent, under the default rules.
const SILENCE_PATIENCE: Duration = Duration::from_secs(5);
/// How often each lease is asked about meanwhile: once in a heartbeat.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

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
            Failure::bad_input(IN_USE, advice)
        })
    }

    /// A default name. One whose daemon has crashed comes first, unless it has a lease in a proof system
    /// that these `settings` lack. That name is another daemon's, and is left to it.
    pub(super) async fn at_start(
        client: &Client,
        account: Address,
        home: &Path,
        settings: &Settings,
    ) -> Outcome<Name> {
        let mut leases = leases_of_defaults(client, account).await?;
        let names_where = |runs: bool| {
            BTreeSet::from_iter(
                leases.iter().filter(|it| settings.runs(it.2) == runs).map(|it| it.0),
            )
        };
        let (mut foreign, runnable) = (names_where(false), names_where(true));
        let traits = traits(client, settings).await?;
        let mut noted = noted_names(account, home, &traits);
        noted.retain(|(name, _)| !foreign.contains(name));
        noted.sort_by_key(|(name, shared)| Reverse((*shared, runnable.contains(name))));
        let own = Name::first_free(account, noted.into_iter().map(|(name, _)| name));
        // With no noted name free, it may be that other daemon, less a backend. It then saves what it can.
        if own.is_none() {
            foreign = &foreign - &runnable;
        }
        leases.retain(|it| !foreign.contains(&it.0));
        let defaults = || defaults().filter(|name| !foreign.contains(name));
        let busy = || defaults().filter(|&name| leases.iter().any(|it| it.0 == name));
        let name = if own.as_ref().is_some_and(|own| runnable.contains(&own.machine)) {
            own
        } else if let Some(guess) = Name::first_free(account, busy()) {
            let others = Vec::from_iter(leases.iter().copied().filter(|it| it.0 != guess.machine));
            Name::orphan(client, account, &others).await.or(Some(guess))
        } else {
            own.or_else(|| Name::first_free(account, defaults()))
        };
        Name::note(name, account, home, traits)
    }

    /// A default name in place of this one, which another host has taken. That host's daemon may have
    /// crashed under another name, so a name whose leases are left comes before one that is not in service.
    pub(super) async fn give_way(
        &self,
        client: &Client,
        account: Address,
        home: &Path,
        settings: &Settings,
    ) -> Outcome<Name> {
        let note = note_path(home, account, self.machine);
        thread::spawn(|| fs::remove_file(note));
        let mut leases = leases_of_defaults(client, account).await?;
        leases.retain(|it| it.0 != self.machine);
        let orphan = Name::orphan(client, account, &leases).await;
        let machines = until_answered(|| client.prover_report(account)).await?.machines;
        let is_used = |name| machines.iter().any(|it| it.name == Some(name) && it.slots > 0);
        let unused = || Name::first_free(account, defaults().filter(|&name| !is_used(name)));
        Name::note(orphan.or_else(unused), account, home, traits(client, settings).await?)
    }

    /// The name of one of these `leases` on which nobody works, if that soon shows.
    async fn orphan(
        client: &Client,
        account: Address,
        leases: &[(MachineName, LeaseId, SystemName)],
    ) -> Option<Name> {
        let search = async {
            let mut unsettled = VecDeque::from_iter(leases.iter().map(|it| (it.0, it.1)));
            while let Some((name, lease)) = unsettled.pop_front() {
                let query = AttemptsQuery { job: lease.job, from: lease.attempt };
                let page = until_answered(|| client.attempts(query)).await;
                let mut open = page.into_iter().flat_map(|page| page.open);
                match open.find(|it| it.lease == lease).map(|it| it.phase) {
                    Some(OpenPhase::Silent | OpenPhase::Overdue | OpenPhase::Expired) => {
                        if let Some(name) = Name::lock(account, name) {
                            return Some(name);
                        }
                    }
                    Some(OpenPhase::Held) => {
                        unsettled.push_back((name, lease));
                        sleep(POLL_INTERVAL / unsettled.len() as u32).await;
                    }
                    _ => {}
                }
            }
            None
        };
        timeout(SILENCE_PATIENCE, search).await.ok()?
    }

    /// A note that cannot be made costs only the wait for a silent lease, so no lease waits for the disk.
    fn note(name: Option<Name>, account: Address, home: &Path, traits: String) -> Outcome<Name> {
        let name = name.ok_or_else(|| {
            Failure::bad_input(IN_USE, "every default name is taken; use --machine")
        })?;
        let (folder, note) = (home.join(NOTES), note_path(home, account, name.machine));
        thread::spawn(|| fs::create_dir_all(folder).and_then(|()| fs::write(note, traits)));
        Ok(name)
    }

    fn first_free(account: Address, mut names: impl Iterator<Item = MachineName>) -> Option<Name> {
        names.find_map(|name| Name::lock(account, name))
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

fn note_path(home: &Path, account: Address, machine: MachineName) -> PathBuf {
    home.join(NOTES).join(format!("{account}-{machine}"))
}

/// What tells one home's daemons apart: their proof systems and their network, one on each line.
async fn traits(client: &Client, settings: &Settings) -> Outcome<String> {
    let network = until_answered(|| client.network()).await?;
    Ok(format!("{}{network}\n", settings.system_names()))
}

/// The names whose notes list nothing but these `traits`, each with how many. The daemon may have been
/// given another backend since, so the name with the most is likeliest to be its own.
fn noted_names(account: Address, home: &Path, traits: &str) -> Vec<(MachineName, usize)> {
    let read = |name| {
        let note = fs::read_to_string(note_path(home, account, name)).ok()?;
        let runs_all = note.lines().all(|noted| traits.lines().any(|it| it == noted));
        runs_all.then(|| (name, note.lines().count()))
    };
    defaults().filter_map(read).collect()
}

/// The account's offers and leases under this host's names, with those that can still be made good.
async fn leases_of_defaults(
    client: &Client,
    account: Address,
) -> Outcome<Vec<(MachineName, LeaseId, SystemName)>> {
    let (prover, names) =
        (until_answered(|| client.prover(account)).await?, BTreeSet::from_iter(defaults()));
    let (open, owed) = prover.map(|it| (it.assignments, it.owed)).unwrap_or_default();
    let open = open.into_iter().chain(owed.into_iter().map(|it| it.assignment));
    Ok(open
        .filter_map(|it| Some((*names.get(&it.machine?)?, it.lease, it.task.profile.system)))
        .collect())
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
