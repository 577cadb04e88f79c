//! The names of the workers whose credentials have been revoked, one on each line of a file.
//!
//! A line is taken as it stands, since a name may begin or end with a space.
//! The file lies beside the trust anchor, because it too must outlive the data directory. A line that
//! starts with an address is another member's [revocation](crate::chores::RevokedWorkers), which is kept for that member.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use coppice_disk::sync_directory;
use coppice_market::BootId;
use coppice_proof::{Address, MachineName};
use coppice_protocol::tls::Certificate;
use coppice_protocol::{Generation, GenesisFile, Key};
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::anchor_file;
use super::peers::Dialler;
use crate::chores::{Revocation, RevokedWorkers};
use crate::log::Identity;
use crate::machine::MemoryAnchors;
use crate::peers::Peers;
use crate::{Config, Node, NodeError};

/// About how long a revocation is known to its own coordinator alone.
const SHARING_INTERVAL: Duration = Duration::from_secs(1);
/// The same while workers wait for the first answers.
const FIRST_INTERVAL: Duration = Duration::from_millis(100);
/// How often the members are told by the operator. The first time may go on a distant one's handshakes.
const TELLINGS: usize = 5;

/// One coordinator's list of revoked workers. Those of its methods that are not `async` block.
#[derive(Clone, Debug)]
pub struct Revocations {
    /// The file, which need not exist.
    pub path: PathBuf,
}

impl Revocations {
    /// That of the coordinator with this `config`.
    pub fn of(config: &Config) -> Result<Revocations, NodeError> {
        Ok(Revocations { path: anchor_file::locate(config)?.with_extension(anchor_file::REVOKED) })
    }

    /// Whether `name` is on it.
    pub fn contains(&self, name: MachineName) -> io::Result<bool> {
        Ok(own_names(&self.read()?).contains(&name))
    }

    /// Adds `name` for good. A running coordinator drops that worker within about a second.
    pub fn add(&self, name: MachineName) -> io::Result<()> {
        self.append(name.as_str())
    }

    /// Tells the other members of the list, in the name of a coordinator that is down. They would
    /// otherwise serve its workers until it is back. It gives those who have not answered.
    pub async fn tell_members(
        &self,
        config: &Config,
        key: &Key,
    ) -> Result<BTreeSet<Address>, NodeError> {
        let text = self.read().map_err(|cause| NodeError::Io { path: self.path.clone(), cause })?;
        let (genesis, path) = (GenesisFile::load(&config.genesis)?, anchor_file::locate(config)?);
        let mut anchors = MemoryAnchors::new(anchor_file::saved_anchor(config)?);
        let parse = |text: &str| Generation::from_toml(text, &genesis);
        if let Some(generation) = anchor_file::read_beside(&path, anchor_file::GENERATION, parse)? {
            anchors = anchors.in_generation(generation);
        }
        let (certificate, places) = (Certificate::new(key), config.peers.clone());
        let dialler = Dialler::new(
            key.address(),
            config.peer_listen,
            certificate,
            places,
            Handle::current(),
        )?;
        let members = RevokedWorkers {
            identity: Arc::new(Identity::new(key.clone(), genesis.id(), BootId(0))),
            peers: Arc::new(Peers::new(genesis.id(), &anchors, key, Arc::new(dialler))),
            of_others: Mutex::default(),
            answers: Mutex::default(),
        };
        let mut silent = members.peers.acquaintances();
        for _ in 0..TELLINGS {
            members.exchange(&own_names(&text)).await;
            silent.retain(|member| !members.answers.lock().contains_key(member));
            if silent.is_empty() {
                break;
            }
        }
        Ok(silent)
    }

    /// Keeps the file and the other members in step for ever. The file may be from a backup, so it
    /// `is_current` only once they have been heard.
    pub(super) async fn share(self, node: &Node, is_current: CancellationToken) -> Infallible {
        let mut has_failed = false;
        loop {
            let shared = self.share_once(node, &is_current).await;
            if let (Err(error), false) = (&shared, has_failed) {
                let path = self.path.display();
                tracing::error!(%error, %path, "cannot read or add to the list of revoked workers");
            }
            has_failed = shared.is_err();
            sleep(if is_current.is_cancelled() { SHARING_INTERVAL } else { FIRST_INTERVAL }).await;
        }
    }

    async fn share_once(&self, node: &Node, is_current: &CancellationToken) -> io::Result<()> {
        let (reader, writer, members) = (self.clone(), self.clone(), &node.revoked_workers);
        let text = spawn_blocking(move || reader.read()).await??;
        let own = own_names(&text);
        for name in &own {
            node.workers().give_up_on(*name).await;
        }
        let saved = BTreeSet::from_iter(text.lines().filter_map(of_another_member));
        members.of_others.lock().extend(&saved);

        let forgotten = members.exchange(&own).await;
        if members.is_complete(&own, &node.core.replica.membership()) {
            is_current.cancel();
        }
        let mut lines = Vec::from_iter(forgotten.iter().map(MachineName::to_string));
        let line = |(member, name, stamp): &Revocation| format!("{member} {name} {stamp}");
        lines.extend(members.of_others.lock().difference(&saved).map(line));
        if lines.is_empty() {
            return Ok(());
        }
        spawn_blocking(move || writer.append(&lines.join("\n"))).await?
    }

    fn read(&self) -> io::Result<String> {
        match fs::read_to_string(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
            text => text,
        }
    }

    fn append(&self, lines: &str) -> io::Result<()> {
        let folder = self.path.parent().expect("an absolute path to a file has a folder");
        if !self.path.try_exists()? {
            self.create_in(folder)?;
        }
        let mut file = File::options().append(true).create(true).open(&self.path)?;
        // The last line may lack its end, if it was written by hand.
        let start = if file.metadata()?.len() > 0 { "\n" } else { "" };
        file.write_all(format!("{start}{lines}\n").as_bytes())?;
        file.sync_all()?;
        sync_directory(folder)
    }

    /// The operator may be another user than the node, which must read the file and add to it.
    fn create_in(&self, folder: &Path) -> io::Result<()> {
        let (draft, owner) = (NamedTempFile::new_in(folder)?, fs::metadata(folder)?.uid());
        draft.as_file().set_permissions(Permissions::from_mode(0o644))?;
        // Only root may give a file away. The node can read it all the same.
        _ = fchown(draft.as_file(), Some(owner), None);
        match draft.persist_noclobber(&self.path) {
            Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error),
            _ => Ok(()),
        }
    }
}

fn own_names(text: &str) -> BTreeSet<MachineName> {
    text.lines().filter_map(|line| line.parse().ok()).collect()
}

fn of_another_member(line: &str) -> Option<Revocation> {
    let (member, rest) = line.trim().split_once(' ')?;
    // A name may have spaces.
    let (name, stamp) = rest.rsplit_once(' ')?;
    Some((member.parse().ok()?, name.parse().ok()?, stamp.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{MetadataExt, chown};

    use coppice_proof::{Address, Digest};

    #[test]
    fn a_name_with_an_outer_space_is_revoked_and_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let list = super::Revocations { path: folder.path().join("list") };
        ["oak ", " ash", " "].iter().for_each(|name| list.add(name.parse().unwrap()).unwrap());
        let is_revoked = |name: &str| list.contains(name.parse().unwrap()).unwrap();
        assert_eq!(["oak ", " ash", " "].map(is_revoked), [true; 3]);
        assert_eq!(["oak", "ash"].map(is_revoked), [false; 2]);
    }

    #[test]
    fn the_list_belongs_to_its_folder_s_owner_and_anybody_may_read_it() {
        let folder = tempfile::tempdir().unwrap();
        // Only root can play two users.
        _ = chown(folder.path(), Some(54_321), None);
        let list = super::Revocations { path: folder.path().join("list") };
        list.add("oak".parse().unwrap()).unwrap();
        let (file, folder) = (list.path.metadata().unwrap(), folder.path().metadata().unwrap());
        assert_eq!((file.uid(), file.mode() & 0o777), (folder.uid(), 0o644));
    }

    #[test]
    fn the_name_that_another_member_has_revoked_may_have_a_space() {
        let line = format!("{} old oak {}", Address::from([1; 20]), Digest::ZERO);
        assert_eq!(super::of_another_member(&line).unwrap().1.as_str(), "old oak");
    }
}
