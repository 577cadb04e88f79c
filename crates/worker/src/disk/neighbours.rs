//! How many other nodes on this machine keep their data on the same file system.
//!
//! Each holds shared locks on two bytes of the file system's top directory: one that all have in common,
//! and one of its own. That writes nothing, and ends with the process.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Any place will do at which no other program takes a lock. Release 0.2 locks only this one.
const COMMON_BYTE: i64 = 0x0C09_91CE;
/// A node's own byte is chosen among these by the inode of its data directory.
const OWN_BYTES: Range<i64> = 1 << 61..1 << 62;

pub(super) struct Neighbours(File);

impl Neighbours {
    pub(super) fn join(data_dir: &Path) -> io::Result<Neighbours> {
        let (data_dir, own) = (data_dir.canonicalize()?, fs::metadata(data_dir)?);
        let is_on_it = |path: &&Path| fs::metadata(path).is_ok_and(|it| it.dev() == own.dev());
        let top = data_dir.ancestors().take_while(is_on_it).last().unwrap_or(&data_dir);
        Neighbours::meet_at(top, own.ino())
    }

    fn meet_at(top: &Path, inode: u64) -> io::Result<Neighbours> {
        let (top, Range { start, end }) = (File::open(top)?, OWN_BYTES);
        lock::share(&top, COMMON_BYTE)?;
        lock::share(&top, start + inode.cast_signed().rem_euclid(end - start))?;
        Ok(Neighbours(top))
    }

    pub(super) fn exist(&self) -> bool {
        lock::of_another(&self.0, COMMON_BYTE..COMMON_BYTE + 1).is_some()
    }

    /// At least one, for a caller that knows that they [exist](Self::exist).
    pub(super) fn count(&self) -> u64 {
        let (mut count, mut unsearched) = (0, Vec::from([OWN_BYTES]));
        while let Some(bytes) = unsearched.pop() {
            if let Some(held) = lock::of_another(&self.0, bytes.clone()) {
                let sides = [bytes.start..held.start, held.end..bytes.end];
                unsearched.extend(sides.into_iter().filter(|side| !side.is_empty()));
                count += 1;
            }
        }
        count.max(1)
    }
}

#[cfg(target_os = "linux")]
mod lock {
    use nix::fcntl::{FcntlArg, fcntl};
    use nix::libc::{F_RDLCK, F_UNLCK, F_WRLCK, SEEK_SET, flock};

    use super::{File, Range, io};

    pub(super) fn share(file: &File, byte: i64) -> io::Result<()> {
        Ok(fcntl(file, FcntlArg::F_OFD_SETLK(&of_kind(F_RDLCK, byte..byte + 1))).map(drop)?)
    }

    /// The bytes of one lock that somebody else holds on any of these.
    pub(super) fn of_another(file: &File, bytes: Range<i64>) -> Option<Range<i64>> {
        let mut held = of_kind(F_WRLCK, bytes);
        fcntl(file, FcntlArg::F_OFD_GETLK(&mut held)).ok()?;
        let end = if held.l_len == 0 { i64::MAX } else { held.l_start.saturating_add(held.l_len) };
        (i32::from(held.l_type) != F_UNLCK).then_some(held.l_start..end)
    }

    fn of_kind(kind: i32, bytes: Range<i64>) -> flock {
        let (l_type, l_whence) = (kind as i16, SEEK_SET as i16);
        flock { l_type, l_whence, l_start: bytes.start, l_len: bytes.end - bytes.start, l_pid: 0 }
    }
}

#[cfg(not(target_os = "linux"))]
mod lock {
    use super::{File, Range, io};

    pub(super) fn share(_: &File, _: i64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub(super) fn of_another(_: &File, _: Range<i64>) -> Option<Range<i64>> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_not_its_own_neighbour_and_counts_the_others() {
        let folder = tempfile::tempdir().unwrap();
        let join = |inode| Neighbours::meet_at(folder.path(), inode).unwrap();
        let own = join(7);
        assert!(!own.exist());
        let _others = [8, 6, u64::MAX, 0].map(join);
        assert!(own.exist() && own.count() == 4);
    }
}
