//! Carrying on when the log, or what the history needs in order to open and compact, lies on a dead sector.
//!
//! A failed read says nothing of the bytes, and may strike every node at once. So a store is set aside only
//! if it stays unreadable while a majority of the members, without this one, serve and are whole. The node
//! then starts as after damage: the boot gate makes up for the log's votes, and repair for the history.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use coppice_market::Quorum;
use coppice_protocol::tls::Certificate;
use coppice_protocol::{GenesisFile, Key};
use nix::errno::Errno;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::anchor_file::AnchorFile;
use super::peers::Dialler;
use crate::Config;
use crate::gateway::whole_members;
use crate::machine::AnchorStore;
use crate::peers::Peers;

/// How long a store must stay unreadable. It outlasts a network disk's change of path.
const PATIENCE: Duration = Duration::from_secs(10);
/// The members are asked so often, since they may be electing a leader in this node's place.
const LOOKS: usize = 3;
/// The history's folder of long values, which may hold terabytes.
const BULK_FOLDER: &str = "blobs";
/// Opening the history reads only the end of a file in there.
const TAIL_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Store {
    Log,
    History,
}

impl Store {
    fn folder(self, data_dir: &Path) -> PathBuf {
        match self {
            Store::Log => data_dir.join("log/format-1"),
            Store::History => data_dir.join("history"),
        }
    }

    fn set_aside(self, data_dir: &Path) -> io::Result<()> {
        coppice_disk::set_aside(&self.folder(data_dir), |number| match self {
            Store::Log => data_dir.join(format!("log/damaged/{number}")),
            Store::History => data_dir.join(format!("history.damaged-{number}")),
        })
    }
}

/// Sets aside the unreadable stores of a node that has stopped, if it may, and says whether there were any.
pub(super) async fn do_without(config: &Config, key: &Key) -> bool {
    let folders = [Store::Log, Store::History].map(|it| (it, it.folder(&config.data_dir)));
    let evicts = config.history_store.is_some();
    let files = unreadable(folders.into(), evicts).await;
    // Setting a store aside gains nothing on a disk that reads nothing, and such a fault may pass.
    let owner = config.data_dir.join("owner");
    if files.is_empty()
        || spawn_blocking(move || dead_file(&owner, evicts).is_some()).await.unwrap_or(true)
    {
        return false;
    }
    tracing::error!(
        ?files,
        "the disk fails to read these; they will be fetched again if the other members are whole"
    );
    for _ in 0..LOOKS {
        sleep(PATIENCE).await;
        let Some(are_enough) = are_others_enough(config, key).await else { break };
        if unreadable(files.clone(), evicts).await != files {
            break;
        }
        if are_enough {
            return files.iter().all(|(store, _)| store.set_aside(&config.data_dir).is_ok());
        }
    }
    false
}

/// For each store, the first file at or under its path that has a dead sector.
async fn unreadable(paths: Vec<(Store, PathBuf)>, evicts: bool) -> Vec<(Store, PathBuf)> {
    let files =
        paths.into_iter().filter_map(move |(store, path)| Some((store, dead_file(&path, evicts)?)));
    spawn_blocking(move || Vec::from_iter(files)).await.unwrap_or_default()
}

fn dead_file(path: &Path, evicts: bool) -> Option<PathBuf> {
    let read = || -> io::Result<Option<PathBuf>> {
        let metadata = fs::metadata(path)?;
        if metadata.is_dir() {
            let entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
            return Ok(entries.iter().find_map(|entry| dead_file(&entry.path(), evicts)));
        }
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(first_needed_byte(path, metadata.len(), evicts)))?;
        io::copy(&mut file, &mut io::sink()).map(|_| None)
    };
    let is_dead = |error: io::Error| error.raw_os_error() == Some(Errno::EIO as i32);
    read().unwrap_or_else(|error| is_dead(error).then(|| path.to_owned()))
}

/// A dead sector before this byte of a file fails some reads, but does not stop the node. A compaction
/// reads a whole file of long values once many of them are deleted, which takes a node that `evicts`.
fn first_needed_byte(file: &Path, bytes: u64, evicts: bool) -> u64 {
    match !evicts && file.parent().is_some_and(|folder| folder.ends_with(BULK_FOLDER)) {
        true => bytes.saturating_sub(TAIL_BYTES),
        false => 0,
    }
}

async fn are_others_enough(config: &Config, key: &Key) -> Option<bool> {
    let genesis = GenesisFile::load(&config.genesis).ok()?;
    let anchor = AnchorFile::open(config, &genesis).ok()?;
    let (own, certificate, overrides) =
        (key.address(), Certificate::new(key), config.peers.clone());
    let dialler = Dialler::new(own, config.peer_listen, certificate, overrides, Handle::current());
    let peers = Peers::new(genesis.id(), &anchor, key, Arc::new(dialler.ok()?));
    let members = anchor.saved().present().addresses();
    let whole = whole_members(&peers, &members - &[own].into()).await;
    Some(Quorum::of([members]).is_met(|member| whole.contains(&member)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first(file: &str, evicts: bool) -> u64 {
        first_needed_byte(&Path::new("history/keyspaces/1").join(file), 3 << 20, evicts)
    }

    #[test]
    fn all_of_a_table_is_needed_since_a_compaction_reads_it() {
        assert_eq!((first("tables/7", false), first("blobs/7", false)), (0, 2 << 20));
    }

    #[test]
    fn so_are_all_the_long_values_of_a_node_that_evicts() {
        assert_eq!((first("tables/7", true), first("blobs/7", true)), (0, 0));
    }
}
