//! The electricity supply. This program's own `fsync` notes how much of each file is safe.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use coppice_testbed::tear;
use nix::errno::Errno;
use parking_lot::Mutex;
use rand::Rng;

use crate::{files_in, page_cache};

struct Mains {
    /// By inode, which a file keeps when it is renamed.
    synced_bytes: BTreeMap<u64, u64>,
    /// No sync succeeds under these folders.
    dark: BTreeSet<PathBuf>,
}

static MAINS: Mutex<Mains> =
    Mutex::new(Mains { synced_bytes: BTreeMap::new(), dark: BTreeSet::new() });

#[expect(unsafe_code, reason = "only the linker can stand between a library and the disk")]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let (link, mut mains) = (format!("/proc/self/fd/{descriptor}"), MAINS.lock());
    let (path, file) = (fs::read_link(&link).unwrap(), fs::metadata(&link).unwrap());
    if mains.dark.iter().any(|folder| path.starts_with(folder)) {
        drop(mains);
        Errno::EROFS.set();
        return -1;
    }
    if !page_cache::write_back(&path, file.len()) {
        drop(mains);
        Errno::EIO.set();
        return -1;
    }
    mains.synced_bytes.insert(file.ino(), file.len());
    0
}

#[expect(unsafe_code, reason = "as for fsync")]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

/// From now on, nothing more under `folder` becomes safe.
pub(crate) fn cut(folder: &Path) {
    MAINS.lock().dark.insert(folder.canonicalize().unwrap());
}

/// Brings the power back, once nothing runs in `folder`. Returns the files that it found torn.
pub(crate) fn restore(folder: &Path, random: &mut impl Rng) -> Vec<PathBuf> {
    let (mut mains, mut torn) = (MAINS.lock(), Vec::new());
    for path in files_in(folder) {
        let file = fs::metadata(&path).unwrap();
        let synced = mains.synced_bytes.get(&file.ino()).copied().unwrap_or(0);
        if synced < file.len() {
            tear(&path, synced, random);
            mains.synced_bytes.insert(file.ino(), fs::metadata(&path).unwrap().len());
            torn.push(path);
        }
    }
    mains.dark.remove(&folder.canonicalize().unwrap());
    torn
}
