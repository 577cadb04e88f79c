//! A backup's file: a tar archive of a coordinator's folder, and then a trailer, which `tar` ignores.
//!
//! ```text
//! archive | its BLAKE3 hash (32) | the coordinator's signature of that (65) | "coppice backup 1"
//! ```

use std::collections::BTreeMap;
use std::env;
use std::fs::{self, File, Permissions};
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use coppice_disk::sync_directory;
use coppice_market::Timestamp;
use coppice_proof::Address;
use coppice_protocol::{Anchor, GenesisFile, Key, NetworkId, Purpose, Signature};
use serde::{Deserialize, Serialize};
use tar::{Archive, EntryType, Header};
use tempfile::{NamedTempFile, TempDir};

use super::blocking;
use super::error::BackupError;
use super::inspection::Inspection;
use super::pinned::{BUFFER_BYTES, Pinned};

pub(super) const CONFIG: &str = "node.toml";
pub(super) const KEY: &str = "key.json";
pub(super) const GENESIS: &str = "genesis.toml";
pub(super) const ANCHOR: &str = "anchor.toml";
pub(super) const DATA: &str = "data";
const MANIFEST: &str = "backup.toml";

const PURPOSE: Purpose = Purpose("Coppice backup v1\n");
const FORMAT: &[u8; 16] = b"coppice backup 1";
const TRAILER_BYTES: usize = 32 + 65 + FORMAT.len();

/// What a backup says of itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The network.
    pub network: NetworkId,
    /// The coordinator whose files these are.
    pub coordinator: Address,
    /// When they were read, by that machine's clock.
    pub time: Timestamp,
    /// The last entry of its log.
    pub index: u64,
    /// Whether the log has all that the network acknowledged before `time`. Otherwise it stood still.
    pub is_current: bool,
}

/// A backup that is being written. It takes its name only once it is whole.
pub(super) struct Draft {
    path: PathBuf,
    archive: tar::Builder<BufWriter<Hashing>>,
    seconds: u64,
}

struct Hashing(NamedTempFile, blake3::Hasher);

impl Write for Hashing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|&count| _ = self.1.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Draft {
    /// Only its owner can read the file. Meanwhile it is in the `scratch` folder.
    pub(super) fn create(path: &Path, scratch: &Path, now: Timestamp) -> io::Result<Draft> {
        let file = Hashing(NamedTempFile::new_in(scratch)?, <_>::default());
        let archive = tar::Builder::new(BufWriter::with_capacity(BUFFER_BYTES, file));
        Ok(Draft { path: path.into(), archive, seconds: now.0 / 1_000 })
    }

    pub(super) fn add_bytes(&mut self, name: impl AsRef<Path>, bytes: &[u8]) -> io::Result<()> {
        self.add(EntryType::Regular, name.as_ref(), bytes.len() as u64, bytes)
    }

    /// Puts the `files` in this `folder` of the archive.
    pub(super) fn add_all(&mut self, folder: &Path, files: Pinned) -> io::Result<()> {
        for inner in files.folders() {
            self.add(EntryType::Directory, &folder.join(inner), 0, io::empty())?;
        }
        files.files.into_iter().try_for_each(|(path, prefix)| {
            let length = prefix.length;
            let bytes = BufReader::with_capacity(BUFFER_BYTES, prefix);
            self.add(EntryType::Regular, &folder.join(path), length, bytes)
        })
    }

    fn add(&mut self, kind: EntryType, name: &Path, size: u64, bytes: impl Read) -> io::Result<()> {
        let mut header = Header::new_gnu();
        header.set_entry_type(kind);
        header.set_mode(if kind.is_dir() { 0o700 } else { 0o600 });
        header.set_mtime(self.seconds);
        header.set_size(size);
        self.archive.append_data(&mut header, name, bytes)
    }

    pub(super) fn finish(mut self, manifest: &Manifest, key: &Key) -> io::Result<()> {
        self.add_bytes(MANIFEST, toml::to_string(manifest).map_err(io::Error::other)?.as_bytes())?;
        let Hashing(mut file, hasher) = self.archive.into_inner()?.into_inner()?;
        let hash = hasher.finalize();
        let signature = key.sign(PURPOSE, manifest.network, hash.as_bytes());
        file.write_all(&[&hash.as_bytes()[..], &signature.0, FORMAT].concat())?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&self.path)?;
        sync_directory(&self.path.with_file_name("."))
    }
}

/// A backup of which every byte is as a member of its network signed it.
pub struct BackupFile {
    path: PathBuf,
    file: File,
    /// The files outside the data directory, by their names.
    pub(super) papers: BTreeMap<PathBuf, String>,
    /// What it says of itself.
    pub manifest: Manifest,
    /// Its network's genesis file.
    pub genesis: GenesisFile,
    /// Its trust anchor.
    pub anchor: Anchor,
}

impl BackupFile {
    /// Reads and checks the whole file. This blocks.
    pub fn open(path: &Path) -> Result<BackupFile, BackupError> {
        check_is_no_stream(path)?;
        let file = File::open(path).map_err(BackupError::at(path))?;
        Self::check(path, file).map_err(|cause| match cause.raw_os_error() {
            Some(_) => BackupError::at(path)(cause),
            None => BackupError::Unsound { path: path.into(), flaw: cause.to_string() },
        })
    }

    fn check(path: &Path, file: File) -> io::Result<BackupFile> {
        let (hash, signature) = check_hash(&file)?;
        let papers = read_papers(&file)?;
        let paper = |name: &str| {
            let text = papers.get(Path::new(name));
            text.ok_or_else(|| io::Error::other(format!("it lacks {name}")))
        };
        let manifest: Manifest = toml::from_str(paper(MANIFEST)?).map_err(io::Error::other)?;
        let genesis = GenesisFile::from_toml(paper(GENESIS)?).map_err(io::Error::other)?;
        let anchor = Anchor::from_toml(paper(ANCHOR)?, &genesis).map_err(io::Error::other)?;
        let Manifest { network, coordinator, .. } = manifest;
        let signer = signature.recover(PURPOSE, network, hash.as_bytes());
        if signer.ok() != Some(coordinator) || network != genesis.id() {
            return Err(io::Error::other("it has been altered since its coordinator signed it"));
        }
        if !anchor.has_vote(coordinator) {
            return Err(io::Error::other(format!("{coordinator}, who signed it, was no member")));
        }
        [CONFIG, KEY].into_iter().try_for_each(|name| paper(name).map(drop))?;
        Ok(BackupFile { path: path.into(), file, papers, manifest, genesis, anchor })
    }

    /// Checks what a rollback to it would keep. That takes a copy of its data: beside the file, or else in the
    /// folder for temporary files, since backups are often kept where nothing can be written.
    pub async fn inspect(&self) -> Result<Inspection, BackupError> {
        let copy = match self.copy_in(&self.path.with_file_name(".")).await {
            Err(_) => {
                self.copy_in(&env::temp_dir()).await.map_err(BackupError::at(&env::temp_dir()))
            }
            Ok(copy) => Ok(copy),
        }?;
        let settings = self.papers[Path::new(CONFIG)].parse::<toml::Table>();
        let has_store = settings.is_ok_and(|it| it.contains_key("history_store"));
        Inspection::of(&copy.path().join(DATA), &copy.path().join(GENESIS), has_store).await
    }

    async fn copy_in(&self, folder: &Path) -> io::Result<TempDir> {
        let (copy, file) = (scratch_in(folder)?, self.file.try_clone()?);
        let folder = copy.path().to_owned();
        fs::write(folder.join(GENESIS), &self.papers[Path::new(GENESIS)])?;
        blocking(move || unpack_data(&file, &folder)).await?.map(|()| copy)
    }

    /// Writes the data directory, with no sync, as [`DATA`] in `folder`.
    pub(super) fn unpack_data(&self, folder: &Path) -> io::Result<()> {
        unpack_data(&self.file, folder)
    }
}

/// Refuses `-`, a pipe or a device. None can be read twice, and `-` would be taken for a file's name.
pub fn check_is_no_stream(path: &Path) -> Result<(), BackupError> {
    let is_special = fs::metadata(path).is_ok_and(|it| !it.is_file() && !it.is_dir());
    match is_special || path == Path::new("-") {
        true => Err(BackupError::Stream(path.into())),
        false => Ok(()),
    }
}

/// A hidden folder in `folder`, which only its owner can read.
pub(super) fn scratch_in(folder: &Path) -> io::Result<TempDir> {
    let permissions = Permissions::from_mode(0o700);
    tempfile::Builder::new().suffix(".unfinished").permissions(permissions).tempdir_in(folder)
}

/// A later file replaces an earlier one of its name.
fn unpack_data(mut file: &File, folder: &Path) -> io::Result<()> {
    file.rewind()?;
    let mut archive = Archive::new(BufReader::with_capacity(BUFFER_BYTES, file));
    for entry in archive.entries()? {
        let mut entry = entry?;
        if entry.path()?.starts_with(DATA) {
            entry.unpack_in(folder)?;
        }
    }
    Ok(())
}

fn check_hash(file: &File) -> io::Result<(blake3::Hash, Signature)> {
    let mut trailer = [0; TRAILER_BYTES];
    let start = file.metadata()?.len().checked_sub(TRAILER_BYTES as u64);
    start.map(|start| file.read_exact_at(&mut trailer, start)).transpose()?;
    let (Some(start), Some(sealed)) = (start, trailer.strip_suffix(FORMAT)) else {
        return Err(io::Error::other("it is cut short, or `coordinator backup` did not write it"));
    };
    let (stated, signature) = sealed.split_at(blake3::OUT_LEN);
    let hash = blake3::Hasher::new().update_reader(file.take(start))?.finalize();
    match hash == *stated {
        true => Ok((hash, Signature(signature.try_into().expect("the trailer has its length")))),
        false => Err(io::Error::other("it is damaged, and fails its checksum")),
    }
}

fn read_papers(mut file: &File) -> io::Result<BTreeMap<PathBuf, String>> {
    file.rewind()?;
    let (mut archive, mut papers) = (Archive::new(file), BTreeMap::new());
    for entry in archive.entries_with_seek()? {
        let entry = entry?;
        let path = entry.path()?.into_owned();
        if !matches!(entry.header().entry_type(), EntryType::Regular | EntryType::Directory) {
            return Err(io::Error::other(format!("{} in it is no plain file", path.display())));
        }
        if path.file_name() == Some(path.as_os_str()) {
            papers.insert(path, io::read_to_string(entry)?);
        }
    }
    Ok(papers)
}
