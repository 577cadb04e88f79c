//! The trust anchor's seal, as a file that no backup can bring back.
//!
//! It holds a digest of the anchor's text, and of three things that a copy lacks:
//!
//! - the kernel's boot id, which a restore of a whole machine changes;
//! - the number of the volume's mounting, which a restore of its blocks changes;
//! - the inode and the time of birth of the anchor's file, which a restore of files changes, as does
//!   each save. A restore that writes into the existing file keeps those, and changes the text.
//!
//! Some volumes have no such number, or can be rolled back while mounted. So a seal that is broken
//! is also revoked in the machine's memory, beside the watermark.
//!
//! Its second line names the seal's own inode and time of birth. A reboot keeps those, so a seal
//! whose second line is false has been copied, and with it the anchor.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use coppice_proof::Digest;
use coppice_protocol::durable;
use nix::sys::stat::{major, minor};

/// It takes the place of the extension in the name of the anchor's file.
const SEAL: &str = "seal";
const KERNEL_BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const SYSFS: &str = "/sys";

#[derive(Clone)]
pub(super) struct SealFile {
    anchor: PathBuf,
    path: PathBuf,
    /// A folder on tmpfs.
    memory: PathBuf,
}

impl SealFile {
    pub(super) fn of(anchor: &Path, memory: &Path) -> Self {
        Self { anchor: anchor.into(), path: anchor.with_extension(SEAL), memory: memory.into() }
    }

    pub(super) fn make(&self) -> io::Result<()> {
        let imprint = imprint(&self.anchor)?;
        self.write(&[imprint])?;
        _ = fs::remove_file(self.revocation(imprint));
        Ok(())
    }

    /// Seals `draft`, and has it `put` in the anchor's place. A seal that holds does so throughout.
    pub(super) fn pass_to(
        &self,
        draft: &Path,
        put: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let held = self.held();
        self.write(&Vec::from_iter(held.into_iter().chain([imprint(draft)?])))?;
        put()?;
        held.inspect(|it| _ = File::create_new(self.revocation(*it)));
        Ok(())
    }

    fn write(&self, imprints: &[Digest]) -> io::Result<()> {
        let line = Vec::from_iter(imprints.iter().map(Digest::to_string)).join(" ") + "\n";
        durable::replace(&self.path, line.as_bytes())?;
        let mut file = File::options().append(true).open(&self.path)?;
        file.write_all(self.origin()?.as_bytes())?;
        file.sync_all()?;
        // The operator may be another user than the node.
        fs::set_permissions(&self.path, Permissions::from_mode(0o644))
    }

    /// When in doubt there is no seal, which is always safe.
    pub(super) fn holds(&self) -> bool {
        self.held().is_some()
    }

    fn held(&self) -> Option<Digest> {
        let (found, due) = (fs::read_to_string(&self.path).ok()?, imprint(&self.anchor).ok()?);
        (found.contains(&due.to_string()) && !self.revocation(due).exists()).then_some(due)
    }

    /// Call it before the anchor is replaced. A machine may have no tmpfs, and goes on without.
    pub(super) fn revoke(&self) {
        self.held().inspect(|it| _ = File::create_new(self.revocation(*it)));
    }

    /// A crash may cut the second line short, and that is no sign of a copy.
    pub(super) fn is_copy(&self) -> io::Result<bool> {
        let found = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            found => found?,
        };
        let (due, named) = (self.origin()?, found.split_inclusive(|byte| *byte == b'\n').nth(1));
        Ok(named.is_some_and(|line| line.ends_with(b"\n") && line != due.as_bytes()))
    }

    fn origin(&self) -> io::Result<String> {
        let facts = fs::metadata(&self.path)?;
        Ok(format!("{}\n", Digest::of_value("origin", &(facts.ino(), facts.created().ok()))))
    }

    fn revocation(&self, imprint: Digest) -> PathBuf {
        self.memory.join(format!("broken-coppice-seal-{imprint}"))
    }
}

fn imprint(anchor: &Path) -> io::Result<Digest> {
    let (mut file, mut text) = (File::open(anchor)?, Vec::new());
    file.read_to_end(&mut text)?;
    let facts = file.metadata()?;
    // Where a file has no time of birth, a change of its owner breaks the seal too.
    let birth = facts.created().map_err(|_| (facts.ctime(), facts.ctime_nsec()));
    let (boot, mounting) = (fs::read(KERNEL_BOOT_ID)?, mounting(SYSFS.as_ref(), facts.dev()));
    Ok(Digest::of_value("seal", &(boot, mounting, facts.ino(), birth, text)))
}

/// While ext4 or XFS is mounted from `device`, sysfs has a folder for it, with a new inode each time.
/// A mount's own id would not do, since each start of a container changes that.
fn mounting(sysfs: &Path, device: u64) -> Option<u64> {
    let link = sysfs.join(format!("dev/block/{}:{}", major(device), minor(device)));
    let name = fs::read_link(link).ok()?.file_name()?.to_owned();
    let mut kinds = fs::read_dir(sysfs.join("fs")).ok()?.flatten();
    kinds.find_map(|kind| Some(fs::metadata(kind.path().join(&name)).ok()?.ino()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_holds_for_one_file_and_for_no_copy_of_it() {
        let folder = tempfile::tempdir().unwrap();
        let [anchor, copy] = ["anchor.toml", "copy"].map(|name| folder.path().join(name));
        let seal = SealFile::of(&anchor, folder.path());
        fs::write(&anchor, "era 0").unwrap();
        assert!(!seal.holds());
        seal.make().unwrap();
        assert!(seal.holds());

        fs::copy(&anchor, &copy).unwrap();
        fs::rename(&copy, &anchor).unwrap();
        assert!(!seal.holds(), "the file was restored");

        fs::write(&anchor, "era 1").unwrap();
        seal.make().unwrap();
        fs::write(&anchor, "era 0").unwrap();
        assert!(!seal.holds(), "its text was restored");
    }

    #[test]
    fn a_seal_shows_that_it_was_restored_as_a_new_file_or_into_a_later_one() {
        let folder = tempfile::tempdir().unwrap();
        let [anchor, file, backup] =
            ["anchor.toml", "anchor.seal", "backup"].map(|name| folder.path().join(name));
        let seal = SealFile::of(&anchor, folder.path());
        fs::write(&anchor, "era 0").unwrap();
        assert!(!seal.is_copy().unwrap());
        seal.make().unwrap();
        fs::copy(&file, &backup).unwrap();
        durable::replace(&anchor, b"era 1").unwrap();
        assert!(!seal.is_copy().unwrap(), "the seal is only broken");

        seal.make().unwrap();
        fs::copy(&backup, &file).unwrap();
        assert!(seal.is_copy().unwrap());
        fs::rename(&backup, &file).unwrap();
        assert!(seal.is_copy().unwrap());
        seal.make().unwrap();
        assert!(!seal.is_copy().unwrap());
    }

    /// A second name keeps each inode, as a snapshot of the volume would.
    #[test]
    fn a_seal_that_was_broken_stays_so_when_its_volume_is_rolled_back() {
        let [volume, memory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [anchor, snapshot] = ["anchor.toml", "snapshot"].map(|name| volume.path().join(name));
        let seal = SealFile::of(&anchor, memory.path());
        fs::write(&anchor, "era 0").unwrap();
        fs::hard_link(&anchor, &snapshot).unwrap();
        seal.make().unwrap();

        seal.revoke();
        durable::replace(&anchor, b"era 1").unwrap();
        fs::rename(&snapshot, &anchor).unwrap();
        assert!(!seal.holds());
        seal.make().unwrap();
        assert!(seal.holds(), "the operator's word still counts");
    }

    #[test]
    fn a_seal_holds_at_every_step_of_a_renewal() {
        let folder = tempfile::tempdir().unwrap();
        let [anchor, draft] = ["anchor.toml", "draft"].map(|name| folder.path().join(name));
        let seal = SealFile::of(&anchor, folder.path());
        fs::write(&anchor, "era 0").unwrap();
        fs::write(&draft, "era 1").unwrap();
        seal.make().unwrap();
        let put = || {
            assert!(seal.holds());
            fs::rename(&draft, &anchor)
        };
        seal.pass_to(&draft, put).unwrap();
        assert!(seal.holds());
    }

    #[test]
    fn each_mounting_of_a_volume_has_its_own_number() {
        let sysfs = tempfile::tempdir().unwrap();
        let path = |name| sysfs.path().join(name);
        for folder in ["dev/block", "fs/xfs", "fs/ext4/sdb"] {
            fs::create_dir_all(path(folder)).unwrap();
        }
        std::os::unix::fs::symlink("../../devices/block/sdb", path("dev/block/8:16")).unwrap();
        let device = nix::sys::stat::makedev(8, 16);
        let first = mounting(sysfs.path(), device).unwrap();
        fs::rename(path("fs/ext4/sdb"), path("unmounted")).unwrap();
        fs::create_dir(path("fs/ext4/sdb")).unwrap();
        assert_ne!(mounting(sysfs.path(), device).unwrap(), first);
    }
}
