//! A file that holds the space which this node has promised, so that no other program takes it.
//!
//! Its bytes count as free. Every writer [makes room](Ballast::make) just before it writes, which
//! shortens the file if the disk has none. So it is given up as late as possible and a little at a
//! time, for a program that is still filling the disk would take whatever was freed in advance.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use coppice_consensus::Headroom;
use nix::sys::statvfs::statvfs;
use parking_lot::Mutex;

use super::Capacity;

/// What a write may need beside its own bytes: whole blocks, a new file, and the file system's index.
const SLACK_BYTES: u64 = 128 << 10;
/// A memtable of the history.
const LONG_WRITE_BYTES: u64 = 16 << 20;

pub(crate) struct Ballast {
    directory: PathBuf,
    path: PathBuf,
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
    pub(crate) fn of(data_dir: &Path) -> Ballast {
        let (writing, resizing) = Default::default();
        Ballast { directory: data_dir.into(), path: data_dir.join("ballast"), writing, resizing }
    }

    pub(super) fn capacity(&self) -> io::Result<Capacity> {
        let _resizing = self.resizing.lock();
        let (size, unused) = self.measure()?;
        // A copy that came from a backup may have holes.
        let ballast = fs::metadata(&self.path).map_or(0, |it| it.len().min(it.blocks() * 512));
        Ok(Capacity { size, free: unused + ballast, ballast })
    }

    pub(super) fn resize(&self, bytes: u64) -> io::Result<()> {
        let _resizing = self.resizing.lock();
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        if bytes <= file.metadata()?.len() {
            file.set_len(bytes)?;
        }
        if bytes > 0 { allocate(&file, bytes) } else { Ok(()) }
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
        let ballast = Ballast::of(folder.path());
        let held = || ballast.capacity().unwrap().ballast;
        for bytes in [2 << 20, 1 << 20] {
            ballast.resize(bytes).unwrap();
            drop(ballast.make(1 << 10));
            assert_eq!(held(), bytes);
        }
        drop(ballast.make(ballast.capacity().unwrap().size));
        assert!(held() == 0 && ballast.is_spared_by(1 << 10));
    }
}
