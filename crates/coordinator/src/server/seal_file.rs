//! The trust anchor's seal, as a file that no backup can bring back.
//!
//! It holds a digest of the anchor's text, and of two things that a copy lacks:
//!
//! - the kernel's boot id, which a restore of a whole disk changes;
//! - the inode and the time of birth of the anchor's file, which a restore of files changes, as does
//!   each save. A restore that writes into the existing file keeps those, and changes the text.
//!
//! Its second line names the seal's own inode and time of birth. A reboot keeps those, so a seal
//! whose second line is false has been copied, and with it the anchor.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use coppice_proof::Digest;
use coppice_protocol::durable;

/// It takes the place of the extension in the name of the anchor's file.
const SEAL: &str = "seal";
const KERNEL_BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

fn imprint(anchor: &Path) -> io::Result<String> {
    let (mut file, mut text) = (File::open(anchor)?, Vec::new());
    file.read_to_end(&mut text)?;
    let facts = file.metadata()?;
    // Where a file has no time of birth, a change of its owner breaks the seal too.
    let birth = facts.created().map_err(|_| (facts.ctime(), facts.ctime_nsec()));
    let boot = fs::read(KERNEL_BOOT_ID)?;
    Ok(format!("{}\n", Digest::of_value("seal", &(boot, facts.ino(), birth, text))))
}

fn origin(seal: &Path) -> io::Result<String> {
    let facts = fs::metadata(seal)?;
    Ok(format!("{}\n", Digest::of_value("origin", &(facts.ino(), facts.created().ok()))))
}

pub(super) fn seal(anchor: &Path) -> io::Result<()> {
    let path = anchor.with_extension(SEAL);
    durable::replace(&path, imprint(anchor)?.as_bytes())?;
    let mut file = File::options().append(true).open(&path)?;
    file.write_all(origin(&path)?.as_bytes())?;
    file.sync_all()?;
    // The operator may be another user than the node.
    fs::set_permissions(path, Permissions::from_mode(0o644))
}

/// When in doubt there is no seal, which is always safe.
pub(super) fn is_sealed(anchor: &Path) -> bool {
    let found = fs::read_to_string(anchor.with_extension(SEAL));
    found.is_ok_and(|found| imprint(anchor).is_ok_and(|due| found.starts_with(&due)))
}

/// A crash may cut the second line short, and that is no sign of a copy.
pub(super) fn is_copy(anchor: &Path) -> io::Result<bool> {
    let path = anchor.with_extension(SEAL);
    let found = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        found => found?,
    };
    let (due, named) = (origin(&path)?, found.split_inclusive(|byte| *byte == b'\n').nth(1));
    Ok(named.is_some_and(|line| line.ends_with(b"\n") && line != due.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_holds_for_one_file_and_for_no_copy_of_it() {
        let folder = tempfile::tempdir().unwrap();
        let [anchor, copy] = ["anchor.toml", "copy"].map(|name| folder.path().join(name));
        fs::write(&anchor, "era 0").unwrap();
        assert!(!is_sealed(&anchor));
        seal(&anchor).unwrap();
        assert!(is_sealed(&anchor));

        fs::copy(&anchor, &copy).unwrap();
        fs::rename(&copy, &anchor).unwrap();
        assert!(!is_sealed(&anchor), "the file was restored");

        fs::write(&anchor, "era 1").unwrap();
        seal(&anchor).unwrap();
        fs::write(&anchor, "era 0").unwrap();
        assert!(!is_sealed(&anchor), "its text was restored");
    }

    #[test]
    fn a_seal_shows_that_it_was_restored_as_a_new_file_or_into_a_later_one() {
        let folder = tempfile::tempdir().unwrap();
        let [anchor, file, backup] =
            ["anchor.toml", "anchor.seal", "backup"].map(|name| folder.path().join(name));
        fs::write(&anchor, "era 0").unwrap();
        assert!(!is_copy(&anchor).unwrap());
        seal(&anchor).unwrap();
        fs::copy(&file, &backup).unwrap();
        durable::replace(&anchor, b"era 1").unwrap();
        assert!(!is_copy(&anchor).unwrap(), "the seal is only broken");

        seal(&anchor).unwrap();
        fs::copy(&backup, &file).unwrap();
        assert!(is_copy(&anchor).unwrap());
        fs::rename(&backup, &file).unwrap();
        assert!(is_copy(&anchor).unwrap());
        seal(&anchor).unwrap();
        assert!(!is_copy(&anchor).unwrap());
    }
}
