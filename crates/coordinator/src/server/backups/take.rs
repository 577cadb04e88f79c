//! Taking a backup of a node that goes on writing.
//!
//! The stores are pinned one after another, in the order that makes them fit:
//!
//! 1. the snapshot;
//! 2. the history, which is synced before each snapshot, and so reaches that one;
//! 3. the log, once it has a reading that this node made after step 2. It then has every entry that the history
//!    has, and all that the network had acknowledged. A history that is ahead of its log would be disowned after a rollback;
//! 4. the blobs, which a majority stores before the log names them;
//! 5. the trust anchor.
//!
//! The copy is then [checked](super::inspection). A node outside that majority gets a final proof only after the log
//! has named it, and puts it into its history. So the proofs that the copy lacks are taken from a later history, as blobs.
//!
//! A dead blob is punched out of its segment, however that is pinned. So the segments are also copied before step 1,
//! and step 4 has only to copy the few that have changed.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use coppice_consensus::Disk;
use coppice_disk::is_damage;
use coppice_market::Timestamp;
use coppice_protocol::log::Record;
use coppice_protocol::{GenesisFile, Key};
use tempfile::TempDir;
use tokio::time::sleep;
use toml_edit::{DocumentMut, value};

use super::blocking;
use super::error::BackupError;
use super::file::{
    ANCHOR, CONFIG, DATA, Draft, GENESIS, KEY, Manifest, check_is_no_stream, scratch_in,
};
use super::inspection::Inspection;
use super::pinned::Pinned;
use crate::machine::{SystemClock, WallClock};
use crate::server::anchor_file::{LASTING, locate, saved_anchor};
use crate::server::generation::FIXTURES;
use crate::server::stamp_file::{OF_COPIES, STAMP};
use crate::{Config, NodeError};

const BLOBS: &str = "blobs";
const HISTORY: &str = "history";

/// How long each try waits for a reading. A node that serves logs several a second.
const PAUSES: [Duration; 6] = {
    let seconds = Duration::from_secs;
    [Duration::from_millis(500), seconds(2), seconds(2), seconds(4), seconds(8), seconds(8)]
};

/// How long a node is given to archive the proofs that its log calls for. It needs a quarter of a second, unless
/// it has to fetch them.
const ARCHIVING: Duration = Duration::from_secs(1);
/// The copy does without a proof once so many such waits in a row have brought none.
const MOST_IDLE_WAITS: usize = 8;
/// A later copy may be whole: the end of a log can be replaced, and a blob be fetched again.
const MOST_COPIES: usize = 2;

/// Stores that fit each other.
struct Cut {
    manifest: Manifest,
    notes: Pinned,
    history: Pinned,
    log: TempDir,
}

/// A cut with its blobs, checked.
struct Copy {
    manifest: Manifest,
    inspection: Inspection,
    /// The pinned files are written, since the check opens its own copy of them, and may compact that.
    history: Pinned,
    /// It has the rest of the data directory, as [`DATA`].
    scratch: TempDir,
}

/// Writes a backup of the node with this `config` and `key` to a new file, if it is whole or if the caller
/// `allows_incomplete`. `text` is the config file's, if there is one. This changes nothing of the node's.
pub async fn back_up(
    config: &Config,
    text: Option<String>,
    key: &Key,
    path: &Path,
    allows_incomplete: bool,
) -> Result<(Manifest, Inspection), BackupError> {
    let (network, coordinator) = (GenesisFile::load(&config.genesis)?.id(), key.address());
    if !saved_anchor(config)?.has_vote(coordinator) {
        return Err(NodeError::NotCoordinator(coordinator).into());
    }
    let (folder, written) = (folder_for(path, &config.data_dir)?, BackupError::at(path));
    let blank = Manifest { network, coordinator, time: now(config), index: 0, is_current: false };
    let mut copies = 0;
    let Copy { manifest, inspection, history, scratch } = loop {
        let copy = Copy::take(config, blank, &folder).await?;
        copies += 1;
        match copy.inspection.lacks() {
            Some(_) if copies < MOST_COPIES && copy.manifest.is_current => {}
            Some(lacks) if !allows_incomplete => return Err(BackupError::Incomplete(lacks)),
            _ => break copy,
        }
    };

    let data = scratch.path().join(DATA);
    let (papers, rest) = (papers(config, text)?, pin(&data, is_no_waste)?);
    // Each file's space then comes back as soon as it is in the archive.
    fs::remove_dir_all(&data).map_err(&written)?;
    let mut draft = Draft::create(path, scratch.path(), blank.time).map_err(&written)?;
    let fill = move || {
        papers.into_iter().try_for_each(|(name, bytes)| draft.add_bytes(name, &bytes))?;
        draft.add_all(Path::new(DATA), rest)?;
        draft.add_all(&Path::new(DATA).join(HISTORY), history).map(|()| draft)
    };
    let draft = blocking(fill).await.flatten().map_err(&written)?;
    draft.finish(&manifest, key).map_err(&written)?;
    Ok((manifest, inspection))
}

impl Copy {
    async fn take(config: &Config, blank: Manifest, folder: &Path) -> Result<Copy, BackupError> {
        let written = BackupError::at(folder);
        let scratch = scratch_in(folder).map_err(&written)?;
        let (data, blobs) =
            (scratch.path().join(DATA), || pin(&config.data_dir.join(BLOBS), |_| true));
        let early = blobs()?;
        let lengths =
            BTreeMap::from_iter(early.files.iter().map(|(it, at)| (it.clone(), at.length)));
        copy(early, data.join(BLOBS)).await.map_err(&written)?;

        let Cut { manifest, notes, history, log } = cut(config, blank, scratch.path()).await?;
        // At once, since a history store may have taken the proofs by the time that they are missed.
        let later = tokio::spawn(later_history(config.data_dir.clone()));
        let mut late = blobs()?;
        late.files.retain(|path, it| lengths.get(path) != Some(&it.length));
        for (name, files) in [(BLOBS, late), ("", notes), (HISTORY, history.clone())] {
            copy(files, data.join(name)).await.map_err(&written)?;
        }
        fs::rename(log.keep(), data.join("log")).map_err(&written)?;

        let has_store = config.history_store.is_some();
        let mut inspection = Inspection::of(&data, &config.genesis, has_store).await?;
        fs::remove_dir_all(data.join(HISTORY)).map_err(&written)?;
        let (contents, mut later, mut idle_waits) = (&mut inspection.contents, later, 0);
        // Only a node that serves gets more proofs, and they would not make up for anything else.
        let may_help = manifest.is_current
            && contents.damage.is_empty()
            && contents.missing_history.is_empty();
        while may_help && !contents.missing_proofs.is_empty() && idle_waits < MOST_IDLE_WAITS {
            let pinned = later.await.map_err(|it| written(it.into()))??;
            later = tokio::spawn(later_history(config.data_dir.clone()));
            let other = scratch_in(scratch.path()).map_err(&written)?;
            copy(pinned, other.path().join(HISTORY)).await.map_err(&written)?;
            idle_waits = match contents.complete(&data, other.path()).await {
                Ok(true) => 0,
                Ok(false) => idle_waits + 1,
                Err(error) if is_damage(&error) => break,
                Err(error) => return Err(written(error)),
            };
        }
        later.abort();
        Ok(Copy { manifest, inspection, history, scratch })
    }
}

async fn later_history(data_dir: PathBuf) -> Result<Pinned, BackupError> {
    sleep(ARCHIVING).await;
    pin(&data_dir.join(HISTORY), |_| true)
}

async fn copy(files: Pinned, root: PathBuf) -> io::Result<()> {
    blocking(move || files.copy_to(&root)).await?
}

fn folder_for(path: &Path, data_dir: &Path) -> Result<PathBuf, BackupError> {
    check_is_no_stream(path)?;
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
    let history = pin(&data_dir.join(HISTORY), |_| true)?;
    let time = now(config);
    sleep(pause).await;
    let entries = pin(&data_dir.join("log"), |it| is_in_log(it) && !it.ends_with("snapshot"))?;
    if !notes.is_in_place() {
        return Ok(None);
    }

    let log = scratch_in(scratch).map_err(&staged)?;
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
    let mut others = ["log", HISTORY, BLOBS, "set-aside", "restoring"].iter().chain(&FIXTURES);
    !others.any(|it| name.starts_with(it))
}

fn is_in_log(path: &Path) -> bool {
    is_no_waste(path) && !path.starts_with("damaged")
}

fn is_no_waste(path: &Path) -> bool {
    path.extension().is_none_or(|it| it != "cut" && it != "draft")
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
