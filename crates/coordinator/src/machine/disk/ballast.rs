//! A file that holds the space which this node has promised, so that no other program takes it.
//!
//! Its bytes count as free. Every writer [makes room](Ballast::make) just before it writes, which
//! shortens the file if the disk has none. So it is given up as late as possible and a little at a
//! time, for a program that is still filling the disk would take whatever was freed in advance.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use coppice_consensus::Headroom;
use nix::sys::statvfs::statvfs;
use parking_lot::Mutex;

use super::Capacity;
use super::neighbours::Neighbours;

/// What a write may need beside its own bytes: whole blocks, a new file, and the file system's index.
const SLACK_BYTES: u64 = 128 << 10;
/// A memtable of the history.
const LONG_WRITE_BYTES: u64 = 16 << 20;
/// The most that a node takes of a file system that has other nodes too. They all reserve for the same
/// batches, and for a backend's proofs that is far more than will be stored.
const MOST_SHARED_BYTES: u64 = 256 << 20;

pub(crate) struct Ballast {
    directory: PathBuf,
    path: PathBuf,
    /// If not, the node has none.
    is_wanted: bool,
    neighbours: OnceLock<io::Result<Neighbours>>,
    /// The bytes of the writes that are under way.
    writing: AtomicU64,
    /// Held while the file's length changes.
    resizing: Mutex<()>,
}

/// One write's part of `writing`.
struct Room<'a>(&'a AtomicU64, u64);

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Ballast {
    /// Touches nothing until it is used.
    pub(crate) fn of(data_dir: &Path, is_wanted: bool) -> Ballast {
        let (path, (neighbours, writing, resizing)) =
            (data_dir.join("ballast"), Default::default());
        Ballast { directory: data_dir.into(), path, is_wanted, neighbours, writing, resizing }
    }

    pub(super) fn capacity(&self) -> io::Result<Capacity> {
        let _resizing = self.resizing.lock();
        let (size, unused) = self.measure()?;
        self.neighbours.get_or_init(|| Neighbours::join(&self.directory));
        // A copy that came from a backup may have holes.
        let ballast = fs::metadata(&self.path).map_or(0, |it| it.len().min(it.blocks() * 512));
        Ok(Capacity { size, free: unused + ballast, ballast })
    }

    fn most_bytes(&self) -> u64 {
        match self.neighbours.get() {
            _ if !self.is_wanted => 0,
            Some(Ok(neighbours)) if neighbours.exist() => MOST_SHARED_BYTES,
            _ => u64::MAX,
        }
    }

    pub(super) fn resize(&self, bytes: u64) -> io::Result<()> {
        let (_resizing, bytes) = (self.resizing.lock(), bytes.min(self.most_bytes()));
        if bytes == 0 {
            return if self.path.exists() { fs::remove_file(&self.path) } else { Ok(()) };
        }
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        if bytes <= file.metadata()?.len() {
            file.set_len(bytes)?;
        }
        allocate(&file, bytes)
    }

    /// Whether `bytes` could be written without giving anything up.
    pub(super) fn is_spared_by(&self, bytes: u64) -> bool {
        self.shortage(bytes).is_ok_and(|shortage| shortage == 0)
    }

    /// The file system's size, and how much of it no file has taken.
    fn measure(&self) -> io::Result<(u64, u64)> {
        let disk = statvfs(&self.directory)?;
        let bytes = |blocks| (blocks as u128 * disk.fragment_size() as u128) as u64;
        Ok((bytes(disk.blocks()), bytes(disk.blocks_available())))
    }

    fn shortage(&self, more: u64) -> io::Result<u64> {
        let needed = self.writing.load(Relaxed) + more + SLACK_BYTES;
        Ok(needed.saturating_sub(self.measure()?.1))
    }

    fn give_way(&self) -> io::Result<()> {
        while let shortage @ 1.. = self.shortage(0)?
            && self.give_up(shortage.next_multiple_of(SLACK_BYTES))?
        {}
        Ok(())
    }

    /// Shortens the file, and says whether there was anything left of it.
    pub(crate) fn give_up(&self, bytes: u64) -> io::Result<bool> {
        let _resizing = self.resizing.lock();
        let file = File::options().write(true).open(&self.path)?;
        let length = file.metadata()?.len();
        file.set_len(length.saturating_sub(bytes)).map(|()| length > 0)
    }

    /// Whether there is some, and so little space beside it that a write may have failed for that.
    pub(crate) fn is_all_that_is_left(&self) -> bool {
        self.capacity().is_ok_and(|it| it.ballast > 0 && it.free - it.ballast < LONG_WRITE_BYTES)
    }
}

impl Headroom for Ballast {
    fn make(&self, bytes: u64) -> Box<dyn Send + '_> {
        self.writing.fetch_add(bytes, Relaxed);
        // If this fails then the write may too, and that one says so.
        let _ = self.give_way();
        Box::new(Room(&self.writing, bytes))
    }
}

#[cfg(target_os = "linux")]
fn allocate(file: &File, bytes: u64) -> io::Result<()> {
    use nix::fcntl::{FallocateFlags, fallocate};
    Ok(fallocate(file, FallocateFlags::empty(), 0, bytes.cast_signed())?)
}

#[cfg(not(target_os = "linux"))]
fn allocate(_: &File, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn it_takes_real_space_and_gives_way_only_to_a_write_that_does_not_fit() {
        let folder = tempfile::tempdir().unwrap();
        let ballast = Ballast::of(folder.path(), true);
        let held = || ballast.capacity().unwrap().ballast;
        for bytes in [2 << 20, 1 << 20] {
            ballast.resize(bytes).unwrap();
            drop(ballast.make(1 << 10));
            assert_eq!(held(), bytes);
        }
        drop(ballast.make(ballast.capacity().unwrap().size));
        assert!(held() == 0 && ballast.is_spared_by(1 << 10));
    }

    #[test]
    fn nodes_on_one_file_system_do_not_each_take_all_that_is_reserved() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let ballasts = folders.each_ref().map(|folder| Ballast::of(folder.path(), true));
        assert!(ballasts.iter().all(|ballast| ballast.capacity().is_ok()));
        assert_eq!(ballasts.each_ref().map(Ballast::most_bytes), [MOST_SHARED_BYTES; 2]);
    }

    #[test]
    fn a_node_that_wants_none_takes_none_and_gives_back_what_it_had() {
        let folder = tempfile::tempdir().unwrap();
        Ballast::of(folder.path(), true).resize(1 << 20).unwrap();
        let ballast = Ballast::of(folder.path(), false);
        for _ in 0..2 {
            ballast.resize(2 << 20).unwrap();
            assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
        }
    }
}
