//! A backup's file: a tar archive of a coordinator's folder, and then a trailer, which `tar` ignores.
//!
//! ```text
//! archive | its BLAKE3 hash (32) | the coordinator's signature of that (65) | "coppice backup 1"
//! ```

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use coppice_disk::sync_directory;
use coppice_market::Timestamp;
use coppice_proof::Address;
use coppice_protocol::{Anchor, GenesisFile, Key, NetworkId, Purpose, Signature};
use serde::{Deserialize, Serialize};
use tar::{Archive, EntryType, Header};
use tempfile::NamedTempFile;

use super::error::BackupError;
use super::pinned::Pinned;

pub(super) const CONFIG: &str = "node.toml";
pub(super) const KEY: &str = "key.json";
pub(super) const GENESIS: &str = "genesis.toml";
pub(super) const ANCHOR: &str = "anchor.toml";
pub(super) const DATA: &str = "data";
const MANIFEST: &str = "backup.toml";

const PURPOSE: Purpose = Purpose("Coppice backup v1\n");
const FORMAT: &[u8; 16] = b"coppice backup 1";
const TRAILER_BYTES: usize = 32 + 65 + FORMAT.len();
const BUFFER_BYTES: usize = 1 << 20;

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
    /// Only its owner can read the file.
    pub(super) fn create(path: &Path, folder: &Path, now: Timestamp) -> io::Result<Draft> {
        let file = Hashing(NamedTempFile::with_suffix_in(".unfinished", folder)?, <_>::default());
        let archive = tar::Builder::new(BufWriter::with_capacity(BUFFER_BYTES, file));
        Ok(Draft { path: path.into(), archive, seconds: now.0 / 1_000 })
    }

    pub(super) fn add_bytes(&mut self, name: impl AsRef<Path>, bytes: &[u8]) -> io::Result<()> {
        self.add(EntryType::Regular, name.as_ref(), bytes.len() as u64, bytes)
    }

    /// Puts the `files` in this `folder` of the archive. A later file replaces an earlier one of its name.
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
        let folder = file.path().with_file_name("");
        file.persist_noclobber(&self.path)?;
        sync_directory(&folder)
    }
}

/// A backup of which every byte is as a member of its network signed it.
pub struct BackupFile {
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
        let file = File::open(path).map_err(BackupError::at(path))?;
        Self::check(file).map_err(|cause| match cause.raw_os_error() {
            Some(_) => BackupError::at(path)(cause),
            None => BackupError::Unsound { path: path.into(), flaw: cause.to_string() },
        })
    }

    fn check(file: File) -> io::Result<BackupFile> {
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
        Ok(BackupFile { file, papers, manifest, genesis, anchor })
    }

    /// Writes the data directory, with no sync, as [`DATA`] in `folder`.
    pub(super) fn unpack_data(&self, folder: &Path) -> io::Result<()> {
        (&self.file).rewind()?;
        let mut archive = Archive::new(BufReader::with_capacity(BUFFER_BYTES, &self.file));
        for entry in archive.entries()? {
            let mut entry = entry?;
            if entry.path()?.starts_with(DATA) {
                entry.unpack_in(folder)?;
            }
        }
        Ok(())
    }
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
