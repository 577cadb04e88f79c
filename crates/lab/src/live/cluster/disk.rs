//! Copies of a running node's disk, for the fault that rolls it back.
//!
//! A copy is only a state that the disk really had if the node is frozen while it is made, and a
//! long freeze would be a fault of its own. So the bulk is copied while the node runs, and a second
//! pass over the frozen node picks up only what has changed since.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// File times are coarser than the clock.
const TIMESTAMP_SLACK: Duration = Duration::from_millis(100);

/// Makes `copy` the same as `original`, taking on trust the files that it already has and that have
/// not been written to `since`. Files that vanish meanwhile are passed over.
pub(super) fn mirror(original: &Path, copy: &Path, since: SystemTime) -> io::Result<()> {
    fs::create_dir_all(copy)?;
    for entry in fs::read_dir(copy)? {
        let entry = entry?;
        if !original.join(entry.file_name()).exists() {
            remove(&entry.path())?;
        }
    }
    unless_gone(fs::read_dir(original).and_then(|mut entries| {
        entries.try_for_each(|entry| unless_gone(mirror_entry(&entry?, copy, since)))
    }))
}

fn mirror_entry(entry: &fs::DirEntry, copy: &Path, since: SystemTime) -> io::Result<()> {
    let (metadata, target) = (entry.metadata()?, copy.join(entry.file_name()));
    if metadata.is_dir() {
        return mirror(&entry.path(), &target, since);
    }
    // Unlike the time of modification, this one also moves when a file is renamed over another.
    let changed = Duration::new(metadata.ctime().cast_unsigned(), metadata.ctime_nsec() as u32);
    if SystemTime::UNIX_EPOCH + changed + TIMESTAMP_SLACK >= since || !target.exists() {
        fs::copy(entry.path(), target)?;
    }
    Ok(())
}

/// Removes a file or a directory, if it is there.
pub(super) fn remove(path: &Path) -> io::Result<()> {
    unless_gone(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_second_pass_picks_up_what_was_written_added_and_removed() {
        let root = tempfile::tempdir().unwrap();
        let (disk, copy) = (root.path().join("disk"), root.path().join("copy"));
        fs::create_dir_all(disk.join("log")).unwrap();
        fs::write(disk.join("log/1"), "old").unwrap();
        fs::write(disk.join("log/2"), "one").unwrap();

        let first_pass = SystemTime::now();
        mirror(&disk, &copy, SystemTime::UNIX_EPOCH).unwrap();
        fs::remove_file(disk.join("log/1")).unwrap();
        fs::write(disk.join("log/2"), "two").unwrap();
        fs::write(disk.join("snapshot"), "new").unwrap();
        mirror(&disk, &copy, first_pass).unwrap();

        assert!(!copy.join("log/1").exists());
        assert_eq!(fs::read_to_string(copy.join("log/2")).unwrap(), "two");
        assert_eq!(fs::read_to_string(copy.join("snapshot")).unwrap(), "new");
    }
}
