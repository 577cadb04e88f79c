//! Segments as files in one directory.
//!
//! A new file is named `NUMBER.segment`, and goes through the page cache. One that is being
//! [recycled](super::recycling) is named `NUMBER-SALT.segment`, and is only read and written
//! [directly](super::direct).

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufWriter, Write},
    num::NonZero,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::Instant,
};

use async_trait::async_trait;
use bytes::Bytes;
use lru::LruCache;
use nix::sys::statvfs::statvfs;
use parking_lot::Mutex;

use super::direct::{self, Overwriter};
use super::recycling::{Recycling, Release};
use super::{Capacity, DiskFailure, LEAST_RECYCLED_BYTES, SegmentId, Segments, blocking};

const SUFFIX: &str = ".segment";
const SPARE_EXTENSION: &str = "spare";

/// Gathers a group of small blobs into one system call. Longer pieces bypass the buffer.
const WRITE_BUFFER_BYTES: usize = 64 << 10;

const OPEN_SEGMENTS: NonZero<usize> = NonZero::new(8).expect("eight is not zero");

/// The real [`Segments`].
pub struct SegmentFiles {
    directory: PathBuf,
    /// The segments written last. Only the descriptor that wrote is sure to hear of a failure.
    /// They are also the only ones left in the page cache.
    open: Mutex<LruCache<SegmentId, OpenSegment>>,
    /// The recycled segments that are being filled.
    overwriters: Mutex<BTreeMap<SegmentId, Overwriter>>,
    salts: Mutex<BTreeMap<SegmentId, u64>>,
    recycling: Mutex<Recycling>,
    /// Held to punch delayed holes, and to remove a segment. Otherwise a file could be recycled while
    /// it was open for punching, and lose new blobs.
    reclaiming: tokio::sync::Mutex<()>,
}

struct OpenSegment {
    file: File,
    is_name_synced: bool,
}

impl SegmentFiles {
    /// Opens or creates `blobs/` in a data directory, and syncs the data directory. This blocks.
    pub fn open(data_dir: &Path) -> Result<Self, DiskFailure> {
        let directory = data_dir.join("blobs");
        let salts = survey(&directory).map_err(DiskFailure::during("open the blob store"))?.into();
        sync_directory(data_dir).map_err(DiskFailure::during("sync the data directory"))?;
        let (open, (overwriters, recycling, reclaiming)) =
            (LruCache::new(OPEN_SEGMENTS).into(), Default::default());
        Ok(Self { directory, open, overwriters, salts, recycling, reclaiming })
    }

    fn path(&self, segment: SegmentId) -> PathBuf {
        self.directory.join(file_name(segment, self.salt(segment)))
    }

    async fn with_open(
        &self,
        segment: SegmentId,
        work: impl FnOnce(&mut OpenSegment) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (path, open) = (self.path(segment), self.open.lock().pop(&segment));
        let open = blocking(move || {
            let mut open = match open {
                Some(open) => open,
                None => {
                    let file = File::options().append(true).create(true).open(path)?;
                    OpenSegment { file, is_name_synced: false }
                }
            };
            work(&mut open).map(|()| open)
        })
        .await?;
        let oldest = self.open.lock().push(segment, open);
        if let Some((_, OpenSegment { file, .. })) = oldest {
            tokio::task::spawn_blocking(move || uncache(&file));
        }
        Ok(())
    }

    /// A failure costs only space, until the segment is removed or the process restarts.
    async fn give_back(&self, Release { spares, holes }: Release) {
        let holes = Vec::from_iter(holes.into_iter().map(|(at, holes)| (self.path(at), holes)));
        let work = move || {
            let removed = spares.iter().map(fs::remove_file);
            let punched = holes.into_iter().map(|(path, holes)| punch_all(&path, holes));
            let outcomes = Vec::from_iter(removed.chain(punched));
            outcomes.into_iter().collect::<io::Result<()>>()
        };
        if let Err(error) = blocking(work).await {
            tracing::debug!(%error, "could not give some space back");
        }
    }

    async fn measure(&self) -> io::Result<Capacity> {
        let directory = self.directory.clone();
        blocking(move || {
            let disk = statvfs(&directory)?;
            let bytes = |blocks| (blocks as u128 * disk.fragment_size() as u128) as u64;
            Ok(Capacity { size: bytes(disk.blocks()), free: bytes(disk.blocks_available()) })
        })
        .await
    }
}

#[async_trait]
impl Segments for SegmentFiles {
    async fn list(&self) -> io::Result<Vec<(SegmentId, u64)>> {
        let directory = self.directory.clone();
        blocking(move || {
            let mut segments = Vec::new();
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                if let Some((segment, _)) = parse_name(&entry.path()) {
                    segments.push((segment, entry.metadata()?.len()));
                }
            }
            segments.sort_unstable();
            Ok(segments)
        })
        .await
    }

    /// Space that is kept back counts as free. This gives it back well before it is needed.
    async fn capacity(&self) -> io::Result<Capacity> {
        let mut capacity = self.measure().await?;
        let _turn = self.reclaiming.lock().await;
        let release = self.recycling.lock().release(capacity.free, Instant::now());
        if !(release.spares.is_empty() && release.holes.is_empty()) {
            self.give_back(release).await;
            capacity = self.measure().await?;
        }
        Ok(Capacity { free: capacity.free + self.recycling.lock().bytes(), ..capacity })
    }

    async fn recycle(&self, segment: SegmentId) {
        let Some(spare) = self.recycling.lock().take_spare() else { return };
        let salt = rand::random_range(1..=u64::MAX);
        let path = self.directory.join(file_name(segment, salt));
        let reused = blocking(move || {
            let opened =
                Overwriter::open(&spare).and_then(|it| fs::rename(&spare, path).map(|()| it));
            opened.inspect_err(|_| _ = fs::remove_file(&spare))
        });
        match reused.await {
            Ok(overwriter) => {
                self.salts.lock().insert(segment, salt);
                self.overwriters.lock().insert(segment, overwriter);
            }
            Err(error) => tracing::debug!(%error, "could not recycle a segment"),
        }
    }

    fn seal(&self, segment: SegmentId) {
        self.overwriters.lock().remove(&segment);
    }

    fn salt(&self, segment: SegmentId) -> u64 {
        self.salts.lock().get(&segment).copied().unwrap_or(0)
    }

    async fn append(&self, segment: SegmentId, pieces: Vec<Bytes>) -> io::Result<()> {
        if self.salt(segment) != 0 {
            let overwriter = self.overwriters.lock().remove(&segment);
            let mut overwriter = overwriter.ok_or(io::ErrorKind::InvalidInput)?;
            let overwriter =
                blocking(move || overwriter.append(&pieces).map(|()| overwriter)).await?;
            self.overwriters.lock().insert(segment, overwriter);
            return Ok(());
        }
        self.with_open(segment, move |open| {
            let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &open.file);
            pieces.iter().try_for_each(|piece| writer.write_all(piece))?;
            writer.flush()
        })
        .await
    }

    async fn sync(&self, segment: SegmentId) -> io::Result<()> {
        let directory = self.directory.clone();
        self.with_open(segment, move |open| {
            open.file.sync_data()?;
            if !open.is_name_synced {
                sync_directory(&directory)?;
                open.is_name_synced = true;
            }
            Ok(())
        })
        .await
    }

    async fn read(&self, segment: SegmentId, range: Range<u64>) -> io::Result<Bytes> {
        let (path, is_recycled) = (self.path(segment), self.salt(segment) != 0);
        blocking(move || {
            // The directory may have been moved to a file system that has no direct I/O.
            if is_recycled && let Ok(bytes) = direct::read(&path, range.clone()) {
                return Ok(bytes);
            }
            let mut bytes = vec![0; (range.end - range.start) as usize];
            File::open(path)?.read_exact_at(&mut bytes, range.start)?;
            Ok(bytes.into())
        })
        .await
    }

    async fn punch(&self, segment: SegmentId, holes: Vec<Range<u64>>) -> io::Result<()> {
        let path = self.path(segment);
        let delayed = blocking(move || match recyclable_length(&path) {
            Some(_) => Ok(Some(holes)),
            None => punch_all(&path, holes).map(|()| None),
        });
        if let Some(holes) = delayed.await? {
            self.recycling.lock().delay_holes(segment, holes, Instant::now());
        }
        Ok(())
    }

    async fn truncate(&self, segment: SegmentId, length: u64) -> io::Result<()> {
        self.with_open(segment, move |open| open.file.set_len(length)).await
    }

    async fn remove(&self, segment: SegmentId) -> io::Result<()> {
        let (_turn, path) = (self.reclaiming.lock().await, self.path(segment));
        self.open.lock().pop(&segment);
        self.salts.lock().remove(&segment);
        self.recycling.lock().forget_holes(segment);
        let spare = blocking(move || {
            if let (Some(length), spare) =
                (recyclable_length(&path), path.with_extension(SPARE_EXTENSION))
                && fs::rename(&path, &spare).is_ok()
            {
                File::open(&spare).iter().for_each(uncache);
                return Ok(Some((spare, length)));
            }
            match fs::remove_file(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => Ok(None),
            }
        });
        if let Some((spare, length)) = spare.await? {
            self.recycling.lock().add_spare(spare, length, Instant::now());
        }
        Ok(())
    }
}

fn file_name(SegmentId(number): SegmentId, salt: u64) -> String {
    match salt {
        0 => format!("{number:012}{SUFFIX}"),
        _ => format!("{number:012}-{salt:016x}{SUFFIX}"),
    }
}

fn parse_name(path: &Path) -> Option<(SegmentId, u64)> {
    let stem = path.file_name()?.to_str()?.strip_suffix(SUFFIX)?;
    let (number, salt) = stem.split_once('-').unwrap_or((stem, "0"));
    Some((SegmentId(number.parse().ok()?), u64::from_str_radix(salt, 16).ok()?))
}

/// Creates the directory if need be, deletes the last run's spares, and gives the segments' salts.
fn survey(directory: &Path) -> io::Result<BTreeMap<SegmentId, u64>> {
    fs::create_dir_all(directory)?;
    let mut salts = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == SPARE_EXTENSION) {
            fs::remove_file(&path)?;
        }
        salts.extend(parse_name(&path).filter(|(_, salt)| *salt != 0));
    }
    Ok(salts)
}

/// The file's length, if it is long enough to be recycled and has no holes.
fn recyclable_length(path: &Path) -> Option<u64> {
    const STAT_BLOCK_BYTES: u64 = 512;
    let file = fs::metadata(path).ok().filter(|it| it.blocks() * STAT_BLOCK_BYTES >= it.len())?;
    Some(file.len()).filter(|length| *length >= LEAST_RECYCLED_BYTES)
}

fn punch_all(path: &Path, holes: Vec<Range<u64>>) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    holes.into_iter().try_for_each(|hole| punch(&file, hole))
}

#[cfg(target_os = "linux")]
fn punch(file: &File, hole: Range<u64>) -> io::Result<()> {
    use nix::fcntl::{FallocateFlags, fallocate};
    let mode = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
    Ok(fallocate(file, mode, hole.start.cast_signed(), (hole.end - hole.start).cast_signed())?)
}

#[cfg(not(target_os = "linux"))]
fn punch(_: &File, _: Range<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// A proof is read soon after it is written, or never. Left in the cache it would make each new one
/// take fresh memory, which on a virtual machine is costly.
#[cfg(target_os = "linux")]
fn uncache(file: &File) {
    use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
    let _only_advice = posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
}

#[cfg(not(target_os = "linux"))]
fn uncache(_: &File) {}

/// Makes the names in a directory survive a power cut.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Reads a data directory's note of its owner, which says `ours` from now on if there was none.
pub fn claim_directory(data_dir: &Path, ours: &str) -> io::Result<String> {
    let note = data_dir.join("owner");
    match fs::read(&note) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        found => return Ok(String::from_utf8_lossy(&found?).trim().to_owned()),
    }
    fs::create_dir_all(data_dir)?;
    let draft = note.with_extension("new");
    let mut file = File::create(&draft)?;
    writeln!(file, "{ours}")?;
    file.sync_all()?;
    fs::rename(draft, note)?;
    Ok(ours.to_owned())
}
