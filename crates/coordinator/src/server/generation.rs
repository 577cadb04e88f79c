//! A [`Generation`] on a real machine: its file beside the trust anchor, and a copy in the data directory.
//!
//! Each start makes the two agree before anything else reads the data. Each step is one rename, and the
//! copy is written last, so a crash only repeats some work.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coppice_consensus::Disk;
use coppice_disk::sync_directory;
use coppice_proof::Address;
use coppice_protocol::{Anchor, Backup, Generation, GenesisFile, Rollback};

use super::anchor_file::{AWAITS_ENTRY, GENERATION, ROLLBACK, locate, read_beside, remove, write};
use super::{data_dir, saved_anchor, stamp_anchor};
use crate::membership::{anchor_of_backup, describe_backup};
use crate::{Config, NodeError};

/// The data of another generation goes into a folder of this name and a number. It stays inside the
/// data directory, which may be a mount point.
const SET_ASIDE: &str = "set-aside-";
/// That folder, until it has everything.
const SETTING_ASIDE: &str = "set-aside-draft";
/// What belongs to the file system, and to no generation.
pub(super) const FIXTURES: [&str; 2] = ["ballast", "lost+found"];

/// A stopped node's files, as a rollback sees them. No node can start on them meanwhile.
pub struct StoppedNode {
    config: Config,
    disk: Disk,
    /// The saved anchor.
    pub anchor: Anchor,
    /// The generation that is installed beside it.
    pub installed: Option<Generation>,
    /// How far the data goes, unless there is none.
    pub backup: Option<Backup>,
}

impl StoppedNode {
    /// Opens the files of the coordinator `own`. Fails if it is running.
    pub async fn open(config: &Config, own: Address) -> Result<StoppedNode, NodeError> {
        let genesis = GenesisFile::load(&config.genesis)?;
        let (anchor, installed) = (saved_anchor(config)?, installed(config, &genesis)?);
        let (disk, backup) = open_backup(config, &genesis, own).await?;
        Ok(StoppedNode { config: config.clone(), disk, anchor, installed, backup })
    }

    /// The data, and the saved anchor without the changes that it lacks, if a network can go on from it.
    pub fn as_origin(&self) -> Result<Option<(Backup, Anchor)>, NodeError> {
        let Some(backup) = self.backup else { return Ok(None) };
        let anchor = anchor_of_backup(&self.disk, backup.holder, &self.anchor);
        Ok(anchor.map_err(NodeError::DataDirectory)?.map(|anchor| (backup, anchor)))
    }

    /// Installs an agreed `generation` for the next start, and says where its file is. If it `is_starting`,
    /// the operator also vouches that the anchor is current, and that the node has promised nothing in it.
    pub fn install(self, generation: &Generation, is_starting: bool) -> Result<PathBuf, NodeError> {
        let path = install(&self.config, generation)?;
        if is_starting {
            save(&locate(&self.config)?.with_extension(AWAITS_ENTRY), "")?;
            stamp_anchor(&self.config)?;
        }
        Ok(path)
    }
}

fn installed(config: &Config, genesis: &GenesisFile) -> Result<Option<Generation>, NodeError> {
    read_beside(&locate(config)?, GENERATION, |text| Generation::from_toml(text, genesis))
}

fn copy_path(config: &Config) -> PathBuf {
    config.data_dir.join(GENERATION)
}

/// The data directory's generation, unless it is the network's first.
fn copy_in_data(config: &Config, genesis: &GenesisFile) -> Result<Option<Generation>, NodeError> {
    read_beside(&copy_path(config), "toml", |text| Generation::from_toml(text, genesis))
}

async fn open_backup(
    config: &Config,
    genesis: &GenesisFile,
    own: Address,
) -> Result<(Disk, Option<Backup>), NodeError> {
    let disk = data_dir::open_log(config, genesis.id(), own, Arc::new(())).await?;
    let serial = copy_in_data(config, genesis)?.map_or(0, |it| it.serial());
    let backup = describe_backup(&disk, (own, serial), &saved_anchor(config)?, genesis);
    Ok((disk, backup.map_err(NodeError::DataDirectory)?))
}

fn save(path: &Path, text: &str) -> Result<(), NodeError> {
    write(path, text).map_err(|cause| NodeError::Io { path: path.into(), cause })
}

/// Saves `generation` beside the anchor, and takes the lost changes out of that.
pub(super) fn install(config: &Config, generation: &Generation) -> Result<PathBuf, NodeError> {
    let (anchor, saved) = (locate(config)?, saved_anchor(config)?);
    let (path, word) = (anchor.with_extension(GENERATION), anchor.with_extension(AWAITS_ENTRY));
    remove(&word).map_err(|cause| NodeError::Io { path: word, cause })?;
    save(&path, &generation.to_toml())?;
    save(&anchor, &generation.anchor_after(&saved).to_toml())?;
    save(&anchor.with_extension(ROLLBACK), &generation.rollback().to_toml())?;
    Ok(path)
}

/// Brings the anchor and the data directory into the later of their generations.
pub(super) async fn enter(
    config: &Config,
    genesis: &GenesisFile,
    own: Address,
) -> Result<(), NodeError> {
    let (installed, copy) = (installed(config, genesis)?, copy_in_data(config, genesis)?);
    let Some(generation) = copy.iter().chain(&installed).max_by_key(|it| it.serial()) else {
        return Ok(());
    };
    let rollback = read_beside(&locate(config)?, ROLLBACK, Rollback::from_toml)?;
    if installed.as_ref() != Some(generation) || rollback.as_ref() != Some(generation.rollback()) {
        install(config, generation)?;
    }
    if copy.as_ref().is_some_and(|it| it.id() == generation.id()) {
        return Ok(());
    }
    let folder = &config.data_dir;
    if folder.join(SETTING_ASIDE).exists() {
        set_aside(folder).map_err(NodeError::DataDirectory)?;
    }
    let has_history = folder.join("history").exists();
    let (mut disk, backup) = open_backup(config, genesis, own).await?;
    // The watermark of another generation says nothing of what this one has committed.
    disk.erase_watermark(rand::random()).await.map_err(NodeError::DataDirectory)?;
    if backup.map_or(has_history, |it| !generation.keeps(&it)) {
        set_aside(folder).map_err(NodeError::DataDirectory)?;
    }
    tracing::warn!(generation = generation.serial(), "the network has been rolled back");
    save(&copy_path(config), &generation.to_toml())
}

fn set_aside(data_dir: &Path) -> io::Result<()> {
    let draft = data_dir.join(SETTING_ASIDE);
    fs::create_dir_all(&draft)?;
    sync_directory(data_dir)?;
    for entry in fs::read_dir(data_dir)?.collect::<io::Result<Vec<_>>>()? {
        let name = entry.file_name();
        let text = name.to_string_lossy();
        if !text.starts_with(SET_ASIDE) && !FIXTURES.contains(&&*text) {
            fs::rename(entry.path(), draft.join(name))?;
        }
    }
    [&draft, data_dir].into_iter().try_for_each(sync_directory)?;
    let mut places = (1..).map(|number| data_dir.join(format!("{SET_ASIDE}{number}")));
    let place = places.find(|it| !it.exists()).ok_or(ErrorKind::AlreadyExists)?;
    fs::rename(draft, &place)?;
    tracing::warn!(
        path = %place.display(),
        "set aside the data of a history that was given up; delete it once this node is whole"
    );
    sync_directory(data_dir)
}
