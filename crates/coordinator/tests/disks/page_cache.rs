//! Linux's page cache after a failed sync. The bytes are *stranded*: they stay readable, later syncs
//! succeed without them, and a reboot loses them. This program's own `pwrite` notes which bytes are
//! written again.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{c_int, c_void};
use std::fs;
use std::path::{Path, PathBuf};

use nix::libc;
use parking_lot::Mutex;

#[derive(Default)]
struct Cached {
    /// The file's length at its last sync.
    clean_bytes: u64,
    /// The offset of each stranded byte.
    stranded: BTreeSet<u64>,
}

static FILES: Mutex<BTreeMap<PathBuf, Cached>> = Mutex::new(BTreeMap::new());
/// Under each of these folders, files with this extension fail to sync new bytes.
static FAILING: Mutex<BTreeMap<PathBuf, &str>> = Mutex::new(BTreeMap::new());

/// Notes a sync of a file of this `length`, and says whether it succeeds.
pub(crate) fn write_back(path: &Path, length: u64) -> bool {
    let is_struck = |(folder, kind): (&PathBuf, &&str)| {
        path.starts_with(folder) && path.extension().is_some_and(|it| it == *kind)
    };
    let mut files = FILES.lock();
    let file = files.entry(path.into()).or_default();
    let fails = file.clean_bytes < length && FAILING.lock().iter().any(is_struck);
    if fails {
        file.stranded.extend(file.clean_bytes..length);
    }
    file.clean_bytes = length;
    !fails
}

#[expect(unsafe_code, reason = "only the linker can stand between a library and the disk")]
#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    bytes: *mut c_void,
    length: usize,
    at: i64,
) -> isize {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap();
    if let Some(file) = FILES.lock().get_mut(&path) {
        let written = at.cast_unsigned()..at.cast_unsigned() + length as u64;
        file.stranded.retain(|offset| !written.contains(offset));
    }
    // SAFETY: these are the caller's own arguments.
    unsafe { libc::pwritev(descriptor, &libc::iovec { iov_base: bytes, iov_len: length }, 1, at) }
}

pub(crate) fn fail_syncs(folder: &Path, extension: &'static str) {
    FAILING.lock().insert(folder.into(), extension);
}

pub(crate) fn heal(folder: &Path) {
    FAILING.lock().remove(folder);
}

pub(crate) fn has_stranded_bytes(folder: &Path) -> bool {
    FILES.lock().iter().any(|(path, file)| path.starts_with(folder) && !file.stranded.is_empty())
}

/// Turns the stranded bytes into zeros, once nothing runs in `folder`.
pub(crate) fn reboot(folder: &Path) {
    for (path, file) in FILES.lock().iter_mut().filter(|(path, _)| path.starts_with(folder)) {
        let stranded = std::mem::take(&mut file.stranded);
        if !stranded.is_empty()
            && let Ok(mut bytes) = fs::read(path)
        {
            stranded.range(..bytes.len() as u64).for_each(|offset| bytes[*offset as usize] = 0);
            fs::write(path, bytes).unwrap();
        }
    }
}
