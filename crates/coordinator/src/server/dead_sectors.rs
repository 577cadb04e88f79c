//! Carrying on when the log, or what the history needs in order to open, lies on a dead sector.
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
/// The history's folders of sorted rows and of long values, which may hold terabytes.
const BULK_FOLDERS: [&str; 2] = ["tables", "blobs"];
/// Opening the history reads only the end of a file in those.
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
    let stores = unreadable(&config.data_dir).await;
    // Setting a store aside gains nothing on a disk that reads nothing, and such a fault may pass.
    let owner = config.data_dir.join("owner");
    if stores.is_empty() || spawn_blocking(move || has_dead_sector(&owner)).await.unwrap_or(true) {
        return false;
    }
    tracing::error!(
        ?stores,
        "the disk fails to read these; they will be fetched again if the other members are whole"
    );
    for _ in 0..LOOKS {
        sleep(PATIENCE).await;
        let Some(are_enough) = are_others_enough(config, key).await else { break };
        if unreadable(&config.data_dir).await != stores {
            break;
        }
        if are_enough {
            return stores.iter().all(|store| store.set_aside(&config.data_dir).is_ok());
        }
    }
    false
}

async fn unreadable(data_dir: &Path) -> Vec<Store> {
    let data_dir = data_dir.to_owned();
    let is_unreadable = move |store: &Store| has_dead_sector(&store.folder(&data_dir));
    let stores = [Store::Log, Store::History].into_iter().filter(is_unreadable);
    spawn_blocking(move || Vec::from_iter(stores)).await.unwrap_or_default()
}

fn has_dead_sector(path: &Path) -> bool {
    let read = || -> io::Result<bool> {
        let metadata = fs::metadata(path)?;
        if metadata.is_dir() {
            let entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
            return Ok(entries.iter().any(|entry| has_dead_sector(&entry.path())));
        }
        let mut file = File::open(path)?;
        if path.parent().is_some_and(|folder| BULK_FOLDERS.iter().any(|it| folder.ends_with(it))) {
            file.seek(SeekFrom::Start(metadata.len().saturating_sub(TAIL_BYTES)))?;
        }
        io::copy(&mut file, &mut io::sink()).map(|_| false)
    };
    read().unwrap_or_else(|error| error.raw_os_error() == Some(Errno::EIO as i32))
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
