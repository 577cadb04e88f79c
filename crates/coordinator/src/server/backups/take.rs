//! Taking a backup of a node that goes on writing.
//!
//! The stores are pinned one after another, in the order that makes them fit:
//!
//! 1. the snapshot;
//! 2. the history, which is synced before each snapshot, and so reaches that one;
//! 3. the log, once it has a reading that this node made after step 2. It then has every entry that the history
//!    has, and all that the network had acknowledged. A history that is ahead of its log would be disowned after a rollback;
//! 4. the blobs, which are stored before the log names them;
//! 5. the trust anchor.
//!
//! A dead blob is punched out of its segment, however that is pinned. So the segments are also copied before step 1,
//! and step 4 has only to copy the few that have changed.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use coppice_consensus::Disk;
use coppice_market::Timestamp;
use coppice_protocol::log::Record;
use coppice_protocol::{GenesisFile, Key};
use tempfile::TempDir;
use tokio::time::sleep;
use toml_edit::{DocumentMut, value};

use super::error::BackupError;
use super::file::{ANCHOR, CONFIG, DATA, Draft, GENESIS, KEY, Manifest};
use super::pinned::Pinned;
use crate::machine::{SystemClock, WallClock};
use crate::server::anchor_file::{LASTING, locate, saved_anchor};
use crate::server::generation::FIXTURES;
use crate::server::stamp_file::{OF_COPIES, STAMP};
use crate::{Config, NodeError};

/// How long each try waits for a reading. A node that serves logs several a second.
const PAUSES: [Duration; 6] = {
    let seconds = Duration::from_secs;
    [Duration::from_millis(500), seconds(2), seconds(2), seconds(4), seconds(8), seconds(8)]
};

/// Stores that fit each other.
struct Cut {
    manifest: Manifest,
    notes: Pinned,
    history: Pinned,
    log: TempDir,
}

/// Writes a backup of the node with this `config` and `key` to a new file. `text` is its config file's, if
/// it has one. This changes nothing of the node's, and blocks.
pub async fn back_up(
    config: &Config,
    text: Option<String>,
    key: &Key,
    path: &Path,
) -> Result<Manifest, BackupError> {
    let (network, data_dir) = (GenesisFile::load(&config.genesis)?.id(), &config.data_dir);
    if !saved_anchor(config)?.has_vote(key.address()) {
        return Err(NodeError::NotCoordinator(key.address()).into());
    }
    let (folder, time, written) = (folder_for(path, data_dir)?, now(config), BackupError::at(path));
    let mut draft = Draft::create(path, &folder, time).map_err(&written)?;
    let (data, blobs) = (Path::new(DATA), || pin(&data_dir.join("blobs"), |_| true));

    let early = blobs()?;
    let lengths = BTreeMap::from_iter(early.files.iter().map(|(it, at)| (it.clone(), at.length)));
    draft.add_all(&data.join("blobs"), early).map_err(&written)?;

    let blank = Manifest { network, coordinator: key.address(), time, index: 0, is_current: false };
    let Cut { manifest, notes, history, log } = cut(config, blank, &folder).await?;
    let mut late = blobs()?;
    late.files.retain(|path, it| lengths.get(path) != Some(&it.length));
    for (name, bytes) in papers(config, text)? {
        draft.add_bytes(name, &bytes).map_err(&written)?;
    }
    let log_files = pin(log.path(), |path| path.extension().is_none_or(|it| it != "cut"))?;
    for (name, files) in [("blobs", late), ("", notes), ("log", log_files), ("history", history)] {
        draft.add_all(&data.join(name), files).map_err(&written)?;
    }
    draft.finish(&manifest, key).map_err(&written)?;
    Ok(manifest)
}

fn folder_for(path: &Path, data_dir: &Path) -> Result<PathBuf, BackupError> {
    if path.exists() {
        return Err(BackupError::misplaced(path, "exists already; give each backup a new name"));
    }
    let folder = path.with_file_name(".");
    let folder = folder.canonicalize().map_err(BackupError::at(&folder))?;
    match data_dir.canonicalize().is_ok_and(|it| folder.starts_with(it)) {
        true => Err(BackupError::misplaced(path, "would be lost with the data; put it elsewhere")),
        false => Ok(folder),
    }
}

fn now(config: &Config) -> Timestamp {
    SystemClock { offset_file: config.clock_offset_file.clone() }.now()
}

fn pin(root: &Path, is_wanted: fn(&Path) -> bool) -> Result<Pinned, BackupError> {
    Pinned::new(root, is_wanted).map_err(BackupError::at(root))
}

/// A log that gets no reading will do if it has stood still for a whole try, as that of a stopped node does.
async fn cut(config: &Config, blank: Manifest, scratch: &Path) -> Result<Cut, BackupError> {
    let mut last_end = None;
    for pause in PAUSES {
        let cut = try_to_cut(config, blank, scratch, pause).await?;
        let end = cut.as_ref().map(|it| it.manifest.index);
        match cut {
            Some(cut) if cut.manifest.is_current || last_end == Some(end) => return Ok(cut),
            None if last_end == Some(None) => {
                return Err(BackupError::NoData(config.data_dir.clone()));
            }
            _ => last_end = Some(end),
        }
    }
    Err(BackupError::CatchingUp)
}

/// Gives nothing if the log is empty or has left the snapshot behind, or if the directory has passed to
/// another release or generation meanwhile.
async fn try_to_cut(
    config: &Config,
    blank: Manifest,
    scratch: &Path,
    pause: Duration,
) -> Result<Option<Cut>, BackupError> {
    let (data_dir, staged) = (&config.data_dir, BackupError::at(scratch));
    let notes = pin(data_dir, is_note)?;
    let snapshot = pin(&data_dir.join("log"), |it| is_in_log(it) && !it.ends_with("log"))?;
    let history = pin(&data_dir.join("history"), |_| true)?;
    let time = now(config);
    sleep(pause).await;
    let entries = pin(&data_dir.join("log"), |it| is_in_log(it) && !it.ends_with("snapshot"))?;
    if !notes.is_in_place() {
        return Ok(None);
    }

    let log = TempDir::with_suffix_in(".unfinished", scratch).map_err(&staged)?;
    [snapshot, entries].into_iter().try_for_each(|it| it.copy_to(log.path())).map_err(&staged)?;
    let disk = Disk::open(log.path()).await.map_err(NodeError::from)?;
    let Some(end) = disk.end() else { return Ok(None) };
    let commands = disk.commands().map_err(&staged)?;
    let mut readings = commands.iter().rev().filter_map(|it| Record::reading(it, blank.network));
    // A reading from the future was made before the clock was set back.
    let is_new = |(_, reading)| time < reading && reading <= now(config);
    let is_current = readings.find(|it| it.0 == blank.coordinator).is_some_and(is_new);
    let manifest = Manifest { time, index: end.index, is_current, ..blank };
    Ok(Some(Cut { manifest, notes, history, log }))
}

/// The small files at the top of the data directory, such as its owner's note and a hand-over.
fn is_note(path: &Path) -> bool {
    let name = path.to_string_lossy();
    let mut others = ["log", "history", "blobs", "set-aside", "restoring"].iter().chain(&FIXTURES);
    !others.any(|it| name.starts_with(it))
}

fn is_in_log(path: &Path) -> bool {
    let is_waste = path.extension().is_some_and(|it| it == "cut" || it == "draft");
    !is_waste && !path.starts_with("damaged")
}

/// The files outside the data directory, under the names that `coordinator init` gives them.
fn papers(config: &Config, text: Option<String>) -> Result<Vec<(PathBuf, Vec<u8>)>, BackupError> {
    let text = text.unwrap_or_else(|| config.to_toml());
    let mut settings: DocumentMut = text.parse().expect("the config has been loaded");
    let places = [("key", KEY), ("genesis", GENESIS), ("anchor", ANCHOR), ("data_dir", DATA)];
    places.into_iter().for_each(|(setting, name)| settings[setting] = value(name));
    let (anchor, beside) = (locate(config)?, |kind| Path::new(ANCHOR).with_extension(kind));
    let mut papers = vec![
        (CONFIG.into(), settings.to_string().into()),
        // So the files count as copies even if `tar` restores them.
        (beside(STAMP), OF_COPIES.into()),
    ];
    for (name, path) in [(KEY, &config.key), (GENESIS, &config.genesis), (ANCHOR, &anchor)] {
        papers.push((name.into(), fs::read(path).map_err(BackupError::at(path))?));
    }
    for kind in LASTING {
        let path = anchor.with_extension(kind);
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            read => papers.push((beside(kind), read.map_err(BackupError::at(&path))?)),
        }
    }
    Ok(papers)
}
