//! Whether other nodes on this machine keep their data on the same file system.
//!
//! Each holds a shared lock on one byte of the file system's top directory. That writes nothing, and
//! ends with the process.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub(super) struct Neighbours(File);

impl Neighbours {
    pub(super) fn join(data_dir: &Path) -> io::Result<Neighbours> {
        let (data_dir, device) = (data_dir.canonicalize()?, fs::metadata(data_dir)?.dev());
        let is_on_it = |path: &&Path| fs::metadata(path).is_ok_and(|it| it.dev() == device);
        let top =
            File::open(data_dir.ancestors().take_while(is_on_it).last().unwrap_or(&data_dir))?;
        lock::share(&top).map(|()| Neighbours(top))
    }

    pub(super) fn exist(&self) -> bool {
        lock::is_held_by_another(&self.0)
    }
}

#[cfg(target_os = "linux")]
mod lock {
    use nix::fcntl::{FcntlArg, fcntl};
    use nix::libc::{F_RDLCK, F_UNLCK, F_WRLCK, SEEK_SET, flock, off_t};

    use super::{File, io};

    /// Any place will do at which no other program takes a lock.
    const LOCKED_BYTE: off_t = 0x0C09_91CE;

    pub(super) fn share(file: &File) -> io::Result<()> {
        Ok(fcntl(file, FcntlArg::F_OFD_SETLK(&of_kind(F_RDLCK))).map(drop)?)
    }

    pub(super) fn is_held_by_another(file: &File) -> bool {
        let mut obstacle = of_kind(F_WRLCK);
        fcntl(file, FcntlArg::F_OFD_GETLK(&mut obstacle)).is_ok()
            && i32::from(obstacle.l_type) != F_UNLCK
    }

    fn of_kind(kind: i32) -> flock {
        let (l_type, l_whence) = (kind as i16, SEEK_SET as i16);
        flock { l_type, l_whence, l_start: LOCKED_BYTE, l_len: 1, l_pid: 0 }
    }
}

#[cfg(not(target_os = "linux"))]
mod lock {
    use super::{File, io};

    pub(super) fn share(_: &File) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub(super) fn is_held_by_another(_: &File) -> bool {
        false
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_not_its_own_neighbour() {
        let folder = tempfile::tempdir().unwrap();
        let [own, other] = [(); 2].map(|()| File::open(folder.path()).unwrap());
        lock::share(&own).unwrap();
        assert!(!lock::is_held_by_another(&own) && lock::is_held_by_another(&other));
    }
}
