//! What is done to the table's files before fjall opens them.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
};

use bytes::Buf;
use coppice_disk::{damaged, unknown_format};
use xxhash_rust::xxh3::xxh3_128;

use super::journals;

/// The format that fjall reads. Its file `version` holds "FJL" and this byte. No format is zero.
const FORMAT: u8 = 3;

/// Checks what fjall would take on trust, and counts the writes in its journals.
pub(super) fn check(directory: &Path) -> io::Result<u64> {
    if !directory.join("version").try_exists()? && directory.join("keyspaces").try_exists()? {
        return Err(damaged("its version is missing"));
    }
    while_locked(directory, || {
        check_manifests(directory)?;
        mend_marker(directory)?;
        journals::cut_to_sound_prefix(directory)
    })
}

/// Rewrites the journals of a table that nobody has open. fjall relies on no other file whose sync failed.
pub(super) fn rewrite(directory: &Path) -> io::Result<()> {
    while_locked(directory, || journals::rewrite(directory))
}

/// Says whether there is a table, and fails if the table names another format.
pub(super) fn check_format(directory: &Path) -> io::Result<bool> {
    match fs::read(directory.join("version")) {
        Ok(marker) => match marker[..] {
            [b'F', b'J', b'L', format @ (1..), ..] if !is_own(format, directory)? => {
                Err(unknown_format(directory.display()))
            }
            _ => Ok(true),
        },
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error),
    }
}

/// The marker has no checksum. So a `format` that is one bit off is damage, if the files that do have
/// checksums pass as this format's.
fn is_own(format: u8, directory: &Path) -> io::Result<bool> {
    Ok(match (format ^ FORMAT).count_ones() {
        0 => true,
        1 => journals::begin_soundly(directory)? && check_manifests(directory).is_ok(),
        _ => false,
    })
}

/// Does `work` if there is a table, of the known format. It holds fjall's own lock, so that no
/// journal is changed while another process writes to it.
fn while_locked<T: Default>(
    directory: &Path,
    work: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    if !check_format(directory)? {
        return Ok(T::default());
    }
    let lock = File::options().append(true).create(true).open(directory.join("lock"))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => in_use(),
        TryLockError::Error(error) => error,
    })?;
    let outcome = work();
    // Closing it would not be enough while a child process that is being started shares it.
    lock.unlock()?;
    outcome
}

/// Puts right a marker that [`check_format`] has passed though it names another format.
fn mend_marker(directory: &Path) -> io::Result<()> {
    let path = directory.join("version");
    if matches!(fs::read(&path)?[..], [b'F', b'J', b'L', format @ (1..), ..] if format != FORMAT) {
        tracing::warn!(path = %path.display(), "mending a flipped bit");
        let file = File::options().write(true).open(path)?;
        file.write_all_at(&[FORMAT], 3)?;
        file.sync_data()?;
    }
    Ok(())
}

pub(super) fn in_use() -> io::Error {
    io::Error::other("another process is using the data directory")
}

/// fjall writes a checksum of each keyspace's list of tables, but does not check it, and one flipped
/// bit in that list can hide a table's rows without any error.
fn check_manifests(directory: &Path) -> io::Result<()> {
    let keyspaces = match fs::read_dir(directory.join("keyspaces")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        keyspaces => keyspaces?,
    };
    for keyspace in keyspaces {
        let keyspace = keyspace?.path();
        if !keyspace.metadata()?.is_dir() {
            continue;
        }
        // The manifest's number, its checksum, and 0 for XXH3.
        let current = keyspace.join("current");
        let Ok([fields @ .., 0]) = <[u8; 25]>::try_from(fs::read(&current)?) else {
            return Err(damaged(format!("{} is unreadable", current.display())));
        };
        let mut fields = fields.as_slice();
        let manifest = keyspace.join(format!("v{}", fields.get_u64_le()));
        if xxh3_128(&fs::read(&manifest)?) != fields.get_u128_le() {
            return Err(damaged(format!("{} fails its checksum", manifest.display())));
        }
    }
    Ok(())
}
