//! Segments as files in one directory.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    num::NonZero,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{Headroom, allocated_ahead};
use coppice_disk::{cut, rewrite, seal, sync_directory};
use lru::LruCache;
use parking_lot::Mutex;

use super::{
    Ballast, Capacity, SegmentId, Segments, UNCACHED_BYTES, ballast::SPARE_BYTES, blocking,
};

const SUFFIX: &str = ".segment";

/// Gathers a group of small blobs into one system call. Longer pieces bypass the buffer.
const WRITE_BUFFER_BYTES: usize = 64 << 10;

const OPEN_SEGMENTS: NonZero<usize> = NonZero::new(8).expect("eight is not zero");

/// [`Segments`] as the files of one directory.
pub struct SegmentFiles {
    directory: PathBuf,
    ballast: Arc<Ballast>,
    /// The segments written last. Only the descriptor that wrote is sure to hear of a failure.
    /// Their short blobs are also the only ones left in the page cache.
    open: Mutex<LruCache<SegmentId, OpenSegment>>,
}

struct OpenSegment {
    file: File,
    is_name_synced: bool,
    /// Where the long blobs lie that were written since the last sync.
    to_uncache: Option<Range<u64>>,
}

impl SegmentFiles {
    /// Opens or creates `directory`. This blocks.
    pub fn open(directory: PathBuf, ballast: Arc<Ballast>) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        Ok(Self { directory, ballast, open: Mutex::new(LruCache::new(OPEN_SEGMENTS)) })
    }

    /// Rewrites and seals every segment in a `directory` that nobody has open. This blocks.
    pub fn rewrite_all(directory: &Path) -> io::Result<()> {
        let mut paths = list(directory)?.into_iter().map(|(segment, _)| path(directory, segment));
        paths.try_for_each(|path| rewrite(&path).map(|()| seal(&path)))
    }

    fn path(&self, segment: SegmentId) -> PathBuf {
        path(&self.directory, segment)
    }

    async fn with_open(
        &self,
        segment: SegmentId,
        new_bytes: u64,
        work: impl FnOnce(&mut OpenSegment) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (path, open) = (self.path(segment), self.open.lock().pop(&segment));
        let ballast = self.ballast.clone();
        let open = blocking(move || {
            let room = ballast.make(new_bytes);
            if room.is_none() && new_bytes > 0 && !fits_in_a_spare(&path, new_bytes, &ballast)? {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            let mut open = match open {
                Some(open) => open,
                None => {
                    let file = File::options().append(true).create(true).open(path)?;
                    OpenSegment { file, is_name_synced: false, to_uncache: None }
                }
            };
            work(&mut open).map(|()| open)
        })
        .await?;
        let oldest = self.open.lock().push(segment, open);
        if let Some((_, OpenSegment { file, .. })) = oldest {
            tokio::task::spawn_blocking(move || uncache(&file, 0..i64::MAX.cast_unsigned()));
        }
        Ok(())
    }
}

#[async_trait]
impl Segments for SegmentFiles {
    async fn list(&self) -> io::Result<Vec<(SegmentId, u64)>> {
        let directory = self.directory.clone();
        blocking(move || list(&directory)).await
    }

    async fn capacity(&self) -> io::Result<Capacity> {
        let ballast = self.ballast.clone();
        blocking(move || ballast.capacity()).await
    }

    async fn set_ballast(&self, bytes: u64) -> io::Result<()> {
        let ballast = self.ballast.clone();
        blocking(move || ballast.resize(bytes)).await
    }

    async fn append(&self, segment: SegmentId, pieces: Vec<Bytes>) -> io::Result<()> {
        self.with_open(segment, pieces.iter().map(|it| it.len() as u64).sum(), move |open| {
            if let Some(long) = span_of_long(&pieces) {
                let end = open.file.metadata()?.len();
                open.to_uncache = Some(end + long.start..end + long.end);
            }
            let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &open.file);
            pieces.iter().try_for_each(|piece| writer.write_all(piece))?;
            writer.flush()
        })
        .await
    }

    fn are_scarce(&self) -> bool {
        !self.ballast.is_spared_by(SPARE_BYTES)
    }

    async fn sync(&self, segment: SegmentId) -> io::Result<()> {
        let directory = self.directory.clone();
        self.with_open(segment, 0, move |open| {
            open.file.sync_data()?;
            open.to_uncache.take().into_iter().for_each(|range| uncache(&open.file, range));
            if !open.is_name_synced {
                sync_directory(&directory)?;
                open.is_name_synced = true;
            }
            Ok(())
        })
        .await
    }

    async fn rewrite(&self, segment: SegmentId) -> io::Result<()> {
        let path = self.path(segment);
        blocking(move || rewrite(&path)).await
    }

    async fn seal(&self, segment: SegmentId) {
        let path = self.path(segment);
        _ = tokio::task::spawn_blocking(move || seal(&path)).await;
    }

    async fn read(&self, segment: SegmentId, range: Range<u64>) -> io::Result<Bytes> {
        let path = self.path(segment);
        blocking(move || {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            File::open(path)?.read_exact_at(&mut bytes, range.start)?;
            Ok(bytes.into())
        })
        .await
    }

    async fn punch(&self, segment: SegmentId, holes: Vec<Range<u64>>) -> io::Result<()> {
        let path = self.path(segment);
        blocking(move || {
            let file = File::options().write(true).open(path)?;
            holes.into_iter().try_for_each(|hole| punch(&file, hole))
        })
        .await
    }

    async fn truncate(&self, segment: SegmentId, length: u64) -> io::Result<()> {
        let path = self.path(segment);
        blocking(move || cut(&path, length)).await
    }

    async fn remove(&self, segment: SegmentId) -> io::Result<()> {
        self.open.lock().pop(&segment);
        let path = self.path(segment);
        blocking(move || match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        })
        .await
    }
}

fn path(directory: &Path, segment: SegmentId) -> PathBuf {
    directory.join(format!("{:012}{SUFFIX}", segment.0))
}

fn list(directory: &Path) -> io::Result<Vec<(SegmentId, u64)>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        let number = name.to_str().and_then(|name| name.strip_suffix(SUFFIX)?.parse().ok());
        if let Some(number) = number {
            segments.push((SegmentId(number), entry.metadata()?.len()));
        }
    }
    segments.sort_unstable();
    Ok(segments)
}

/// Whether the segment at `path` has space of its own for `bytes`. One that does not exist yet is given some.
fn fits_in_a_spare(path: &Path, bytes: u64, ballast: &Ballast) -> io::Result<bool> {
    let exists = path.try_exists()? || bytes <= SPARE_BYTES && ballast.lend(path)?;
    Ok(exists && bytes <= allocated_ahead(&fs::metadata(path)?))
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

/// From the start of the first long one of `pieces` to the end of the last.
fn span_of_long(pieces: &[Bytes]) -> Option<Range<u64>> {
    let is_long = |piece: &Bytes| piece.len() >= UNCACHED_BYTES;
    let offset = |count: usize| pieces[..count].iter().map(|piece| piece.len() as u64).sum();
    Some(offset(pieces.iter().position(is_long)?)..offset(pieces.iter().rposition(is_long)? + 1))
}

/// Drops the whole pages of `range` from the page cache.
#[cfg(target_os = "linux")]
fn uncache(file: &File, range: Range<u64>) {
    use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
    let (start, length) = (range.start.cast_signed(), (range.end - range.start).cast_signed());
    let _only_advice = posix_fadvise(file, start, length, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
}

#[cfg(not(target_os = "linux"))]
fn uncache(_: &File, _: Range<u64>) {}
