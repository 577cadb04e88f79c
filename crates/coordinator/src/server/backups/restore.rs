//! Putting a backup into a coordinator's folder.
//!
//! Nothing that is there is replaced by something older. The stamp that marks copies is written before any data, and
//! the log comes last. So at every step the folder is an empty disk, or an old one.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use coppice_disk::sync_directory;
use coppice_market::Membership;
use coppice_protocol::durable::{self, Readers};
use coppice_protocol::{Anchor, GenesisFile, keystore};
use toml_edit::{DocumentMut, value};

use super::error::BackupError;
use super::file::{ANCHOR, BackupFile, CONFIG, DATA, GENESIS, KEY, Manifest};
use super::pinned::Pinned;
use crate::server::anchor_file::{AWAITS_ENTRY, LASTING, locate, remove, saved_anchor};
use crate::server::anchor_file::{set_anchor, write};
use crate::server::generation::FIXTURES;
use crate::server::stamp_file::{OF_COPIES, STAMP};
use crate::{Config, ConfigError, NodeError};

/// The data is unpacked here, inside the data directory, which may be a mount point.
const DRAFT: &str = "restoring";

/// A restore that nothing in its folder speaks against. Its methods block.
pub struct Restore<'a> {
    backup: &'a BackupFile,
    settings: DocumentMut,
    /// The config file.
    pub path: PathBuf,
    /// The folder's settings if it has any, and else the backup's.
    pub config: Config,
    /// The folder's trust anchor, unless it has none or the backup's continues it.
    pub anchor: Anchor,
}

impl<'a> Restore<'a> {
    /// Fails if `folder` has data, or is another coordinator's. This writes nothing.
    pub fn plan(backup: &'a BackupFile, folder: &Path) -> Result<Self, BackupError> {
        let path = folder.join(CONFIG);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                backup.papers[Path::new(CONFIG)].clone()
            }
            read => read.map_err(BackupError::at(&path))?,
        };
        let invalid = |error| ConfigError::Invalid { path: path.clone(), error: Box::new(error) };
        let config = toml::from_str::<Config>(&text).map_err(invalid)?.relative_to(folder);
        check_place(&config, &backup.manifest)?;
        let anchor = match locate(&config)?.exists() && config.genesis.exists() {
            true => saved_anchor(&config)?,
            false => backup.anchor.clone(),
        };
        let anchor = anchor.advanced_to(&backup.anchor.membership()).unwrap_or(anchor);
        let settings = text.parse().expect("it has just been parsed");
        Ok(Restore { backup, settings, path, config, anchor })
    }

    /// Whether the folder has been in a rollback that gave up some of the backup's changes of members.
    pub fn is_on_another_branch(&self) -> bool {
        !self.anchor.covers(&self.backup.anchor.membership())
    }

    /// Has the node listen at other places than its settings say.
    pub fn listen_at(&mut self, clients: SocketAddr, peers: SocketAddr) {
        self.settings["listen"] = value(clients.to_string());
        self.settings["peer_listen"] = value(peers.to_string());
    }

    /// Writes the files. The anchor goes on to the `present` members, if they follow from it.
    pub fn carry_out(&self, present: Option<&Membership>) -> Result<(), BackupError> {
        let (data_dir, anchor) = (&self.config.data_dir, locate(&self.config)?);
        self.write_papers(&anchor).map_err(BackupError::at(&self.path.with_file_name("")))?;
        let held = saved_anchor(&self.config)?;
        let held = held.advanced_to(&self.backup.anchor.membership()).unwrap_or(held);
        set_anchor(&self.config, &present.and_then(|it| held.advanced_to(it)).unwrap_or(held))?;
        self.write_data(data_dir).map_err(BackupError::at(data_dir))
    }

    /// The files beside the anchor belong to it, and so come only with it, and before it.
    fn write_papers(&self, anchor: &Path) -> io::Result<()> {
        let (Config { key, genesis, .. }, papers) = (&self.config, &self.backup.papers);
        for (path, name) in [(key, KEY), (genesis, GENESIS)] {
            if !path.exists() {
                durable::create_folder(&path.with_file_name("."))?;
                durable::create(path, papers[Path::new(name)].as_bytes(), Readers::Owner)?;
            }
        }
        write(&anchor.with_extension(STAMP), OF_COPIES)?;
        remove(&anchor.with_extension(AWAITS_ENTRY))?;
        if !anchor.exists() {
            for kind in LASTING {
                let path = anchor.with_extension(kind);
                let text = papers.get(&Path::new(ANCHOR).with_extension(kind));
                text.filter(|_| !path.exists()).map(|text| write(&path, text)).transpose()?;
            }
            write(anchor, &papers[Path::new(ANCHOR)])?;
        }
        durable::replace(&self.path, self.settings.to_string().as_bytes())
    }

    fn write_data(&self, data_dir: &Path) -> io::Result<()> {
        let (draft, unpacked) = (data_dir.join(DRAFT), data_dir.join(DRAFT).join(DATA));
        if draft.exists() {
            fs::remove_dir_all(&draft)?;
        }
        durable::create_folder(&draft)?;
        self.backup.unpack_data(&draft)?;
        let written = Pinned::new(&unpacked, |_| true)?;
        for path in written.files.keys().chain(written.folders()) {
            File::open(unpacked.join(path))?.sync_all()?;
        }
        let mut names = names_in(&unpacked)?;
        names.sort_by_key(|name| name == Path::new("log"));
        for name in names {
            fs::rename(unpacked.join(&name), data_dir.join(&name))?;
            sync_directory(data_dir)?;
        }
        fs::remove_dir_all(&draft)
    }
}

fn check_place(config: &Config, backup: &Manifest) -> Result<(), BackupError> {
    let Config { genesis, key, data_dir, .. } = config;
    if genesis.exists()
        && let found = GenesisFile::load(genesis).map_err(NodeError::from)?.id()
        && found != backup.network
    {
        let conflict = format!("is of network {found}, and the backup of {}", backup.network);
        return Err(BackupError::misplaced(genesis, conflict));
    }
    if key.exists()
        && let Some(found) = keystore::address(key)?
        && found != backup.coordinator
    {
        let conflict = format!(
            "is the key of {found}, and the backup is that of {}; each member restores its own",
            backup.coordinator
        );
        return Err(BackupError::misplaced(key, conflict));
    }
    let is_data = |name: &PathBuf| !FIXTURES.iter().chain(&[DRAFT]).any(|it| name == Path::new(it));
    if data_dir.exists()
        && names_in(data_dir).map_err(BackupError::at(data_dir))?.iter().any(is_data)
    {
        let conflict = "has data, which may be newer than the backup; start the node on that, or \
                        stop the node and move that away";
        return Err(BackupError::misplaced(data_dir, conflict));
    }
    Ok(())
}

fn names_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().into())).collect()
}
