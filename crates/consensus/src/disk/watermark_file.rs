//! The watermark as a file on tmpfs. When in doubt there is no watermark, which is always safe.
//!
//! ```text
//! 0    a checksum
//! 32   the mark, in postcard, padded with zeros
//! 176  the path of the replica's directory, for `sweep_watermarks`
//! ```
//!
//! The checksum also covers three things that are not in the file, and so fails if one has changed:
//!
//! - the kernel's boot id, in case somebody saves tmpfs across a reboot;
//! - the path of the replica's directory, which tells it from a copy;
//! - a random id in that directory, which is renewed by every start that finds no watermark to rely
//!   on. So a directory that has been run on another machine, by another user or with the watermark
//!   turned off no longer matches a file that was left here.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use coppice_disk::sync_directory;
use rustix::fs::OFlags;

use super::{WatermarkStore, blocking};
use crate::gate::Saved;
use crate::member::Boot;

const FILE_PREFIX: &str = "coppice-watermark-";
const ID_FILE: &str = "watermark-id";
const KERNEL_BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// From `linux/magic.h`.
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
/// Four tags, a flag and thirteen integers of up to 10 bytes each take 135.
const MARK_BYTES: usize = 144;
const SLOT_BYTES: usize = blake3::OUT_LEN + MARK_BYTES;
/// The slot and the longest path that Linux allows.
const MAX_FILE_BYTES: u64 = SLOT_BYTES as u64 + 4096;

/// Where a replica keeps its watermark.
#[derive(Clone, Debug)]
pub struct WatermarkPlace {
    /// A directory on tmpfs. Other replicas and other users may share it.
    pub directory: PathBuf,
    /// Names the node and its cluster, whatever disk the node runs on.
    pub owner: String,
    /// If false, no watermark is kept, and one that an earlier run left is erased.
    pub is_enabled: bool,
}

pub(super) struct WatermarkFile {
    place: WatermarkPlace,
    replica_directory: PathBuf,
    /// The file, and the key of its checksum.
    open: Option<(File, [u8; blake3::KEY_LEN])>,
}

impl WatermarkFile {
    pub(super) fn new(place: WatermarkPlace, replica_directory: PathBuf) -> Self {
        Self { place, replica_directory, open: None }
    }

    fn path(&self) -> PathBuf {
        let name = blake3::hash(self.place.owner.as_bytes()).to_hex();
        self.place.directory.join(format!("{FILE_PREFIX}{}", &name[..32]))
    }

    fn checksum_key(&self) -> io::Result<[u8; blake3::KEY_LEN]> {
        let mut key = blake3::Hasher::new_derive_key("coppice watermark 2");
        key.update(&fs::read(KERNEL_BOOT_ID)?);
        key.update(&fs::read(self.replica_directory.join(ID_FILE))?);
        key.update(self.replica_directory.as_os_str().as_bytes());
        Ok(key.finalize().into())
    }

    /// Writes the whole file, so that a later update needs no more memory.
    fn create(&self) -> io::Result<(File, [u8; blake3::KEY_LEN])> {
        // Any other file system might be restored together with the replica's directory.
        if rustix::fs::statfs(&self.place.directory)?.f_type != TMPFS_MAGIC {
            return Err(io::Error::other("the directory is not on tmpfs"));
        }
        let key = self.checksum_key()?;
        let mut file =
            OpenOptions::new().write(true).create_new(true).mode(0o600).open(self.path())?;
        file.write_all(
            &[&[0; SLOT_BYTES], self.replica_directory.as_os_str().as_bytes()].concat(),
        )?;
        Ok((file, key))
    }
}

#[async_trait]
impl WatermarkStore for WatermarkFile {
    fn load(&mut self) -> Option<Saved> {
        self.place.is_enabled.then_some(())?;
        let ((file, contents), key) = (open_own(&self.path())?, self.checksum_key().ok()?);
        let (checksum, mark) = contents.get(..SLOT_BYTES)?.split_first_chunk()?;
        (blake3::keyed_hash(&key, mark) == *checksum).then_some(())?;
        self.open = Some((file, key));
        postcard::from_bytes(mark).ok()
    }

    async fn erase(&mut self, boot: Boot) -> io::Result<()> {
        self.open = None;
        // If this fails, so does `create`. The new id makes the file useless either way.
        _ = fs::remove_file(self.path());
        let directory = self.replica_directory.clone();
        blocking(move || renew_id(&directory, boot)).await?;
        if self.place.is_enabled {
            sweep_watermarks(&self.place.directory);
            self.open = self.create().map(Some).unwrap_or_else(|error| {
                tracing::warn!(
                    "cannot keep a watermark at {} ({error}), so a restart of this process will \
                     count as a reboot",
                    self.path().display()
                );
                None
            });
        }
        Ok(())
    }

    fn save(&mut self, mark: Saved) -> io::Result<()> {
        let Some((file, key)) = &self.open else { return Ok(()) };
        let mut slot = [0; SLOT_BYTES];
        let (checksum, encoded) = slot.split_at_mut(blake3::OUT_LEN);
        postcard::to_slice(&mark, encoded).expect("a mark fits in MARK_BYTES");
        checksum.copy_from_slice(blake3::keyed_hash(key, encoded).as_bytes());
        file.write_all_at(&slot, 0)
    }
}

/// Deletes this user's watermarks in `directory` whose replicas' directories have been deleted.
pub fn sweep_watermarks(directory: &Path) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.file_name().as_bytes().starts_with(FILE_PREFIX.as_bytes())
            && let Some((_, contents)) = open_own(&entry.path())
            && let Some(replica) = contents.get(SLOT_BYTES..).filter(|path| !path.is_empty())
            && let Err(error) = fs::metadata(Path::new(OsStr::from_bytes(replica)).join(ID_FILE))
            && error.kind() == ErrorKind::NotFound
        {
            _ = fs::remove_file(entry.path());
        }
    }
}

/// Opens and reads a plain file, unless another user could have written it.
fn open_own(path: &Path) -> Option<(File, Vec<u8>)> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    let file = OpenOptions::new().read(true).write(true).custom_flags(flags).open(path).ok()?;
    let metadata = file.metadata().ok()?;
    let is_private =
        metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o077 == 0;
    (metadata.is_file() && is_private).then_some(())?;
    let mut contents = Vec::new();
    (&file).take(MAX_FILE_BYTES).read_to_end(&mut contents).ok()?;
    Some((file, contents))
}

/// A torn id matches no watermark, so it is written in place, which a full disk allows too.
fn renew_id(directory: &Path, Boot(random): Boot) -> io::Result<()> {
    let (path, id) = (directory.join(ID_FILE), format!("{random:016x}\n"));
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(id.as_bytes())?;
    file.set_len(id.len() as u64)?;
    file.sync_all()?;
    sync_directory(directory)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use tempfile::TempDir;

    use super::*;
    use crate::NodeId;
    use crate::gate::{Floor, Mark};
    use crate::raft::{LeaderId, LogId};

    const LEADER: LeaderId = LeaderId { term: u64::MAX, node_id: NodeId(u64::MAX) };
    const LAST: Option<LogId> = Some(LogId { leader_id: LEADER, index: u64::MAX });
    const LONGEST: Saved = Saved { mark: LONGEST_MARK, is_cross_checked: true };
    const LONGEST_MARK: Mark = Mark {
        footnote: Some([u64::MAX; 3]),
        synced: Floor { vote: Some(LEADER), log: LAST },
        applied: LAST,
        incarnation: u32::MAX,
        attested: u64::MAX,
    };

    struct Machine {
        memory: TempDir,
        disk: TempDir,
    }

    impl Machine {
        async fn with_watermark() -> Self {
            let memory = TempDir::new_in("/dev/shm").unwrap();
            let machine = Self { memory, disk: TempDir::new().unwrap() };
            run(machine.file(), 1).await;
            assert_eq!(machine.file().load(), Some(LONGEST));
            machine
        }

        fn file(&self) -> WatermarkFile {
            let directory = self.memory.path().into();
            let place = WatermarkPlace { directory, owner: "north".into(), is_enabled: true };
            WatermarkFile::new(place, self.disk.path().into())
        }
    }

    async fn run(mut file: WatermarkFile, boot: u64) {
        file.erase(Boot(boot)).await.unwrap();
        assert_eq!(file.load(), None);
        file.save(LONGEST).unwrap();
    }

    #[tokio::test]
    async fn a_torn_or_short_file_is_no_watermark() {
        let machine = Machine::with_watermark().await;
        let path = machine.file().path();
        let whole = fs::read(&path).unwrap();
        for place in 0..SLOT_BYTES {
            let mut torn = whole.clone();
            torn[place] ^= 1;
            for contents in [&torn, &whole[..place]] {
                fs::write(&path, contents).unwrap();
                assert_eq!(machine.file().load(), None);
            }
        }
    }

    #[tokio::test]
    async fn a_file_that_another_user_could_have_written_is_no_watermark() {
        let machine = Machine::with_watermark().await;
        let (path, elsewhere) = (machine.file().path(), machine.memory.path().join("elsewhere"));
        fs::rename(&path, &elsewhere).unwrap();
        symlink(&elsewhere, &path).unwrap();
        assert_eq!(machine.file().load(), None);

        fs::rename(&elsewhere, &path).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o620)).unwrap();
        assert_eq!(machine.file().load(), None);

        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
        // Only root can give a file away.
        if chown(&path, Some(54_321), None).is_ok() {
            assert_eq!(machine.file().load(), None);
        }
    }

    #[tokio::test]
    async fn a_copy_of_the_directory_has_no_watermark_and_voids_the_original_s() {
        let (machine, copy) = (Machine::with_watermark().await, TempDir::new().unwrap());
        fs::copy(machine.disk.path().join(ID_FILE), copy.path().join(ID_FILE)).unwrap();
        let mut file = WatermarkFile { replica_directory: copy.path().into(), ..machine.file() };
        assert_eq!(file.load(), None);
        run(file, 2).await;
        assert_eq!(machine.file().load(), None);
    }

    #[tokio::test]
    async fn a_directory_that_was_run_with_other_memory_has_no_watermark() {
        let Machine { memory, disk } = Machine::with_watermark().await;
        let away = Machine { memory: TempDir::new_in("/dev/shm").unwrap(), disk };
        run(away.file(), 2).await;
        assert_eq!(Machine { memory, disk: away.disk }.file().load(), None);
    }

    #[tokio::test]
    async fn turning_it_off_erases_it() {
        let machine = Machine::with_watermark().await;
        let mut file = machine.file();
        file.place.is_enabled = false;
        assert_eq!(file.load(), None);
        run(file, 2).await;
        assert_eq!(fs::read_dir(&machine.memory).unwrap().count(), 0);
    }

    #[tokio::test]
    async fn a_node_carries_on_without_a_directory_on_tmpfs() {
        let machine = Machine::with_watermark().await;
        for directory in ["/proc", "/no/such/directory"] {
            let mut file = machine.file();
            file.place.directory = directory.into();
            assert!(file.create().is_err());
            run(file, 2).await;
        }
    }

    #[tokio::test]
    async fn a_neighbour_s_watermark_is_kept_until_its_directory_is_deleted() {
        let (machine, disk) = (Machine::with_watermark().await, TempDir::new().unwrap());
        let place = WatermarkPlace { owner: "east".into(), ..machine.file().place };
        run(WatermarkFile::new(place, disk.path().into()), 2).await;
        assert_eq!(fs::read_dir(&machine.memory).unwrap().count(), 2);
        drop(disk);
        sweep_watermarks(machine.memory.path());
        assert_eq!(fs::read_dir(&machine.memory).unwrap().count(), 1);
        assert_eq!(machine.file().load(), Some(LONGEST));
    }
}
