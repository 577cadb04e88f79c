//! The trust anchor's stamp, as a file that no backup can bring back.
//!
//! It holds a digest of the anchor's text, and of three things that a copy lacks:
//!
//! - the kernel's boot id, which a restore of a whole machine changes;
//! - the number of the volume's mounting, which a restore of its blocks changes;
//! - the inode and the time of birth of the anchor's file, which a restore of files changes, as does
//!   each save. A restore that writes into the existing file keeps those, and changes the text.
//!
//! Only ext4 and XFS have such a number, and only where sysfs can be read. On any other volume the stamp
//! may survive a rollback, and says so.
//!
//! Its second line names the stamp's own inode and time of birth, and the third those of the log's folder. A reboot
//! keeps them, so a false line shows that files have been copied. A last line dates an operator's word.
//! Release 0.3 reads and writes only the first two.
//!
//! A restore in place keeps folders, and may keep files. So a running node also notes [where its log ends](LogEnd),
//! each time in a new file. That note is a word of the first line, where earlier releases pass it over.

use std::convert::Infallible;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use coppice_market::Timestamp;
use coppice_proof::Digest;
use nix::sys::stat::{major, minor};
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::data_dir::has_had_a_stamp;
use super::log_end::{LogEnd, origin};
use crate::Node;
use crate::machine::Stamp;

/// It takes the place of the extension in the name of the anchor's file.
pub(super) const STAMP: &str = "seal";
/// A stamp that fits no files, so that every release takes those beside it for copies.
pub(super) const OF_COPIES: &str = "restored\nfrom a\nbackup\n";
const KERNEL_BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const SYSFS: &str = "/sys";
/// Files that are copied within so long of a node's end, and are then written back into themselves, pass for its own.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct StampFile {
    anchor: PathBuf,
    path: PathBuf,
    data_dir: PathBuf,
    log: PathBuf,
    /// Held while it is replaced, so that a renewal brings back no earlier one.
    writing: Arc<Mutex<()>>,
}

impl StampFile {
    /// What a stamp counts as while it cannot be read.
    pub(super) const UNREADABLE: Stamp =
        Stamp { is_intact: false, is_on_unknown_volume: true, is_copy: true, word: None };

    pub(super) fn of(anchor: &Path, data_dir: &Path) -> Self {
        Self {
            anchor: anchor.into(),
            path: anchor.with_extension(STAMP),
            data_dir: data_dir.into(),
            log: data_dir.join("log"),
            writing: Arc::default(),
        }
    }

    pub(super) fn make(&self, word: Option<Timestamp>) -> io::Result<()> {
        let _writing = self.writing.lock();
        self.write(&[imprint(&self.anchor)?.to_string()], word)
    }

    /// Gives a log that has just been begun a stamp that speaks for no anchor, unless it has one.
    pub(super) fn begin(&self) -> io::Result<()> {
        if self.path.try_exists()? { Ok(()) } else { self.write(&[], None) }
    }

    /// Renews it while the `node` takes part. Until then, its operator may be replacing it.
    pub(super) async fn keep_renewed(self, node: &Node) -> Infallible {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let stamp = self.clone();
            if node.is_past_gate()
                && let Ok(Err(error)) = spawn_blocking(move || stamp.renew()).await
            {
                tracing::debug!(%error, "the stamp was not renewed");
            }
        }
    }

    /// Notes where the log ends now, and leaves all that the stamp says as it is.
    fn renew(&self) -> io::Result<()> {
        let _writing = self.writing.lock();
        let text = fs::read_to_string(&self.path)?;
        let Stamp { is_copy: false, word: None, .. } = self.judge(&text)? else { return Ok(()) };
        let words = text.lines().take(1).flat_map(str::split_whitespace);
        let imprints = words.filter(|it| LogEnd::parse(it).is_none()).map(String::from);
        self.write(&Vec::from_iter(imprints), None)
    }

    /// Stamps `draft`, and has it `put` in the anchor's place. A stamp that is intact stays so throughout.
    pub(super) fn pass_to(
        &self,
        draft: &Path,
        put: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let _writing = self.writing.lock();
        let held = self.read().is_intact.then(|| imprint(&self.anchor)).transpose()?;
        let imprints = held.into_iter().chain([imprint(draft)?]).map(|it| it.to_string());
        self.write(&Vec::from_iter(imprints), None)?;
        put()
    }

    /// A draft keeps its inode and its time of birth when it is renamed, so it can name them.
    fn write(&self, imprints: &[String], word: Option<Timestamp>) -> io::Result<()> {
        let folder = self.path.parent().expect("an absolute path to a file has a folder");
        let mut draft = NamedTempFile::new_in(folder)?;
        // The operator may speak for a log whose torn end the next start cuts off.
        let end = LogEnd::of(&self.log)?.filter(|_| word.is_none()).map(|it| it.to_string());
        let imprints = [imprints, end.as_slice()].concat().join(" ");
        let (own, log) = (origin(draft.path())?, origin(&self.log)?);
        let word = word.map(|Timestamp(millis)| format!("{millis}\n")).unwrap_or_default();
        draft.write_all(format!("{imprints}\n{own}\n{log}\n{word}").as_bytes())?;
        // The operator may be another user than the node.
        draft.as_file().set_permissions(Permissions::from_mode(0o644))?;
        draft.as_file().sync_all()?;
        draft.persist(&self.path)?;
        File::open(folder)?.sync_all()
    }

    pub(super) fn read(&self) -> Stamp {
        match fs::read(&self.path).and_then(|text| self.judge(&String::from_utf8_lossy(&text))) {
            Ok(stamp) => stamp,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Stamp { is_copy: has_had_a_stamp(&self.data_dir), ..Stamp::default() }
            }
            Err(_) => Self::UNREADABLE,
        }
    }

    /// A crash of release 0.3 may cut the second line short, and that is no sign of a copy.
    fn judge(&self, text: &str) -> io::Result<Stamp> {
        let lines =
            Vec::from_iter(text.split_inclusive('\n').map_while(|it| it.strip_suffix('\n')));
        let origins = [origin(&self.path)?, origin(&self.log)?];
        let device = fs::metadata(&self.anchor)?.dev();
        let end = lines.first().and_then(|line| line.split(' ').find_map(LogEnd::parse));
        Ok(Stamp {
            is_intact: text.contains(&imprint(&self.anchor)?.to_string()),
            is_on_unknown_volume: mounting(SYSFS.as_ref(), device).is_none(),
            is_copy: lines.iter().skip(1).zip(origins).any(|(line, due)| *line != due)
                || !end.map_or(Ok(true), |end| end.is_reached_by(&self.log))?,
            word: lines.get(3).and_then(|line| line.parse().ok()).map(Timestamp),
        })
    }
}

fn imprint(anchor: &Path) -> io::Result<Digest> {
    let (mut file, mut text) = (File::open(anchor)?, Vec::new());
    file.read_to_end(&mut text)?;
    let facts = file.metadata()?;
    // Where a file has no time of birth, a change of its owner breaks the stamp too.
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
    use coppice_protocol::durable;

    use super::*;
    use crate::layout::LAYOUT;

    #[test]
    fn a_stamp_holds_for_one_file_and_for_no_copy_of_it() {
        let folder = tempfile::tempdir().unwrap();
        let [anchor, copy] = ["anchor.toml", "copy"].map(|name| folder.path().join(name));
        let stamp = StampFile::of(&anchor, folder.path());
        fs::write(&anchor, "era 0").unwrap();
        assert!(!stamp.read().is_intact);
        stamp.make(None).unwrap();
        assert!(stamp.read().is_intact);

        fs::copy(&anchor, &copy).unwrap();
        fs::rename(&copy, &anchor).unwrap();
        assert!(!stamp.read().is_intact, "the file was restored");

        fs::write(&anchor, "era 1").unwrap();
        stamp.make(None).unwrap();
        fs::write(&anchor, "era 0").unwrap();
        assert!(!stamp.read().is_intact, "its text was restored");
    }

    #[test]
    fn a_stamp_shows_that_it_was_restored_as_a_new_file_or_into_a_later_one() {
        let folder = tempfile::tempdir().unwrap();
        let [anchor, file, backup] =
            ["anchor.toml", "anchor.seal", "backup"].map(|name| folder.path().join(name));
        let stamp = StampFile::of(&anchor, folder.path());
        fs::write(&anchor, "era 0").unwrap();
        assert!(!stamp.read().is_copy);
        stamp.make(None).unwrap();
        fs::copy(&file, &backup).unwrap();
        durable::replace(&anchor, b"era 1").unwrap();
        assert!(!stamp.read().is_copy, "the stamp is only broken");

        stamp.make(None).unwrap();
        fs::copy(&backup, &file).unwrap();
        assert!(stamp.read().is_copy);
        fs::rename(&backup, &file).unwrap();
        assert!(stamp.read().is_copy);
        stamp.make(None).unwrap();
        assert!(!stamp.read().is_copy);
    }

    #[test]
    fn a_stamp_shows_that_the_log_alone_was_restored() {
        let folder = tempfile::tempdir().unwrap();
        let [anchor, log, backup] =
            ["anchor.toml", "log", "backup"].map(|name| folder.path().join(name));
        let stamp = StampFile::of(&anchor, folder.path());
        fs::write(&anchor, "era 0").unwrap();
        [&log, &backup].into_iter().for_each(|it| fs::create_dir(it).unwrap());
        stamp.make(None).unwrap();
        fs::write(log.join("entries"), "").unwrap();
        assert!(!stamp.read().is_copy);
        fs::remove_dir_all(&log).unwrap();
        fs::rename(&backup, &log).unwrap();
        assert!(stamp.read().is_copy);
    }

    /// A stamp, and the names of two files that its log may have, of which the first has a record.
    fn stamped_log(folder: &Path) -> (StampFile, [PathBuf; 2]) {
        let (anchor, log) = (folder.join("anchor.toml"), folder.join("log/format-1/log"));
        let (stamp, files) =
            (StampFile::of(&anchor, folder), ["1.wal", "2.wal"].map(|it| log.join(it)));
        fs::create_dir_all(log).unwrap();
        fs::write(&files[0], "old").unwrap();
        fs::write(&anchor, "era 0").unwrap();
        stamp.make(None).unwrap();
        (stamp, files)
    }

    #[test]
    fn a_stamp_shows_a_log_that_was_restored_in_its_folder_and_none_that_has_gone_on() {
        let folder = tempfile::tempdir().unwrap();
        let (stamp, [first, second]) = stamped_log(folder.path());
        fs::write(&first, "old and new").unwrap();
        assert!(!stamp.read().is_copy);
        stamp.renew().unwrap();
        fs::write(&first, "old").unwrap();
        assert!(stamp.read().is_copy, "its bytes were restored");
        stamp.renew().unwrap();
        assert!(stamp.read().is_copy, "a renewal vouches for nothing");

        stamp.make(None).unwrap();
        durable::replace(&first, b"old").unwrap();
        assert!(stamp.read().is_copy, "the file was restored");

        stamp.make(None).unwrap();
        fs::write(&second, "").unwrap();
        stamp.renew().unwrap();
        fs::remove_file(&second).unwrap();
        assert!(!stamp.read().is_copy, "a start deletes a file that has no record");
        fs::write(&second, "new").unwrap();
        fs::rename(&first, folder.path().join("backup")).unwrap();
        assert!(!stamp.read().is_copy, "a snapshot has replaced the file");
        stamp.renew().unwrap();
        fs::rename(folder.path().join("backup"), &first).unwrap();
        fs::remove_file(&second).unwrap();
        assert!(stamp.read().is_copy, "the later file is gone");
    }

    #[test]
    fn a_renewal_neither_breaks_a_stamp_nor_mends_one_nor_ends_a_word() {
        let folder = tempfile::tempdir().unwrap();
        let (stamp, _) = stamped_log(folder.path());
        let renewed = || stamp.renew().map(|()| stamp.read()).unwrap();
        assert!(renewed().is_intact);
        durable::replace(&stamp.anchor, b"era 0").unwrap();
        assert!(!renewed().is_intact);
        stamp.make(Some(Timestamp(7))).unwrap();
        assert_eq!(renewed().word, Some(Timestamp(7)));
    }

    #[test]
    fn a_log_without_its_stamp_is_a_copy_unless_its_release_is_an_early_one() {
        let folder = tempfile::tempdir().unwrap();
        let (stamp, _) = stamped_log(folder.path());
        fs::remove_file(&stamp.path).unwrap();
        for (layout, is_copy) in [(29, false), (30, false), (34, true), (LAYOUT, true)] {
            fs::write(folder.path().join("owner"), format!("who\nlayout {layout}\n")).unwrap();
            assert_eq!(stamp.read().is_copy, is_copy, "{layout}");
        }
        stamp.begin().unwrap();
        assert!(matches!(stamp.read(), Stamp { is_copy: false, is_intact: false, word: None, .. }));
    }

    #[test]
    fn a_stamp_that_is_cut_short_is_no_copy_and_has_no_other_word() {
        let folder = tempfile::tempdir().unwrap();
        let anchor = folder.path().join("anchor.toml");
        let (stamp, word) = (StampFile::of(&anchor, folder.path()), Some(Timestamp(1_234)));
        fs::write(&anchor, "era 0").unwrap();
        stamp.make(word).unwrap();
        assert_eq!(stamp.read().word, word);
        let file = File::options().write(true).open(&stamp.path).unwrap();
        for length in (0..file.metadata().unwrap().len()).rev() {
            file.set_len(length).unwrap();
            assert!(matches!(stamp.read(), Stamp { is_copy: false, word: None, .. }), "{length}");
        }
    }

    #[test]
    fn a_stamp_on_a_volume_with_no_number_says_so() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let anchor = folder.path().join("anchor.toml");
        let stamp = StampFile::of(&anchor, folder.path());
        fs::write(&anchor, "era 0").unwrap();
        stamp.make(None).unwrap();
        assert!(stamp.read().is_on_unknown_volume);
    }

    #[test]
    fn a_stamp_holds_at_every_step_of_a_renewal() {
        let folder = tempfile::tempdir().unwrap();
        let [anchor, draft] = ["anchor.toml", "draft"].map(|name| folder.path().join(name));
        let stamp = StampFile::of(&anchor, folder.path());
        fs::write(&anchor, "era 0").unwrap();
        fs::write(&draft, "era 1").unwrap();
        stamp.make(None).unwrap();
        let put = || {
            assert!(stamp.read().is_intact);
            fs::rename(&draft, &anchor)
        };
        stamp.pass_to(&draft, put).unwrap();
        assert!(stamp.read().is_intact);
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
