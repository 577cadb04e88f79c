//! A disk in memory that can lose power, fill up, rot, and fail reads and syncs.
//!
//! A sync fails as on Linux. Its bytes are *stranded*: they stay readable, later syncs succeed
//! without them, and a power cut loses them, unless they have been written again.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::machine::disk::{Capacity, Change, Disk, Row, SegmentId, Segments, Table};
use parking_lot::Mutex;

const SYNC_TAKES: Duration = Duration::from_millis(1);
/// The number of the error that a failing read or sync gives.
pub const EIO: i32 = 5;

/// Holds blobs and history. Clones share their contents, which outlive any one node.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Platter>>);

/// A disk's contents, faults and counters.
#[derive(Clone, Default)]
pub struct Platter {
    segments: BTreeMap<SegmentId, Segment>,
    rows: BTreeMap<Vec<u8>, Bytes>,
    synced_rows: BTreeMap<Vec<u8>, Bytes>,
    /// Some rows are stranded. A table keeps a prefix of its writes, so no later row is safe either.
    has_stranded_rows: bool,
    /// How much longer than usual a sync takes.
    pub sync_delay: Duration,
    /// How long a read of a segment takes.
    pub read_delay: Duration,
    /// Its size, if it has a limit. A write that does not fit fails.
    pub size: Option<u64>,
    /// How much of that size other programs' files take.
    pub foreign_bytes: u64,
    /// How much of the free space the node keeps from them.
    ballast: u64,
    /// Every write fails, with no warning from the free space.
    pub is_full: bool,
    /// Every sync of a segment fails.
    pub fails_to_sync: bool,
    /// Every sync of the table fails.
    pub fails_to_sync_rows: bool,
    /// The table's writes wait in memory, and it puts off every sync.
    pub postpones_rows: bool,
    /// Every read of a segment fails, though nothing is damaged.
    pub fails_to_read: bool,
    /// The same for one segment.
    pub unreadable_segment: Option<SegmentId>,
    /// The same for the reads that begin at one offset of a segment.
    pub unreadable_place: Option<(SegmentId, u64)>,
    /// See [`Capacity::share`].
    pub share: Option<u64>,
    /// Every read of the table fails, though nothing is damaged.
    pub fails_to_read_rows: bool,
    /// The table fails its checksums.
    pub has_rotten_table: bool,
    /// How often a segment has been synced.
    pub segment_syncs: usize,
    /// How much has been read from segments.
    pub bytes_read: u64,
    /// How many bytes have been added to segments.
    pub bytes_written: u64,
    /// How often the table has been read.
    pub table_reads: u64,
}

#[derive(Clone, Default)]
struct Segment {
    bytes: Vec<u8>,
    synced: usize,
    /// The parts of the first `synced` bytes whose sync failed, in order.
    stranded: Vec<Range<usize>>,
    is_sealed: bool,
    /// The length of each, by its start.
    holes: BTreeMap<u64, usize>,
}

impl MemoryDisk {
    /// The disk, as a node is given it.
    pub fn open(&self) -> Disk {
        Disk {
            segments: Arc::new(self.clone()),
            table: Arc::new(self.clone()),
            history_store: None,
        }
    }

    /// A separate disk with what this one would hold after a power cut.
    pub fn backup(&self) -> MemoryDisk {
        let mut copy = self.0.lock().clone();
        copy.cut_power();
        MemoryDisk(Arc::new(Mutex::new(copy)))
    }

    /// Looks at the disk or tampers with it.
    pub fn with<T>(&self, change: impl FnOnce(&mut Platter) -> T) -> T {
        change(&mut self.0.lock())
    }

    fn read_rows<T>(&self, read: impl FnOnce(&BTreeMap<Vec<u8>, Bytes>) -> T) -> io::Result<T> {
        self.with(|disk| {
            disk.table_reads += 1;
            break_if(disk.fails_to_read_rows)?;
            fail_if(disk.has_rotten_table, io::ErrorKind::InvalidData).map(|()| read(&disk.rows))
        })
    }
}

impl Platter {
    /// Unsynced rows vanish. Stranded bytes turn to zeros, and so does the second half of a
    /// segment's unsynced end.
    pub fn cut_power(&mut self) {
        self.rows = self.synced_rows.clone();
        self.has_stranded_rows = false;
        for Segment { bytes, synced, stranded, .. } in self.segments.values_mut() {
            stranded.drain(..).for_each(|lost| bytes[lost].fill(0));
            let torn_from = synced.midpoint(bytes.len());
            bytes[torn_from..].fill(0);
            *synced = bytes.len();
        }
    }

    /// Flips a bit at this offset of the segments, laid end to end.
    pub fn flip(&mut self, offset: usize) {
        let mut bytes = self.segments.values_mut().flat_map(|segment| &mut segment.bytes);
        *bytes.nth(offset).expect("the segments are that long") ^= 1;
    }

    /// Flips a bit of these bytes in each row that has them, as bad memory might. No checksum fails.
    pub fn flip_in_cached_rows(&mut self, bytes: &[u8]) {
        for value in self.rows.values_mut() {
            if let Some(place) = value.windows(bytes.len()).position(|window| window == bytes) {
                let mut damaged = value.to_vec();
                damaged[place] ^= 1;
                *value = damaged.into();
            }
        }
    }

    /// Whether a power cut would tear a segment.
    pub fn has_unsynced_blobs(&self) -> bool {
        self.segments.values().any(|segment| segment.synced < segment.bytes.len())
    }

    /// Whether a failed sync has left anything that a power cut would lose.
    pub fn has_stranded_writes(&self) -> bool {
        self.has_stranded_rows || self.segments.values().any(|it| !it.stranded.is_empty())
    }

    /// The start of each segment, as far as a power cut would leave it whole.
    pub fn synced_segments(&self) -> impl Iterator<Item = &[u8]> {
        let end = |it: &Segment| it.stranded.first().map_or(it.synced, |lost| lost.start);
        self.segments.values().map(move |segment| &segment.bytes[..end(segment)])
    }

    /// The table's rows, synced or not.
    pub fn rows(&self) -> &BTreeMap<Vec<u8>, Bytes> {
        &self.rows
    }

    /// The room that segments take.
    pub fn segment_bytes(&self) -> usize {
        let room = |segment: &Segment| segment.bytes.len() - segment.holes.values().sum::<usize>();
        self.segments.values().map(room).sum()
    }

    /// The room that segments and rows take.
    pub fn used_bytes(&self) -> u64 {
        let rows: usize = self.rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        (self.segment_bytes() + rows) as u64
    }

    /// Other programs' files take all that they can, but for `rest`.
    pub fn fill(&mut self, rest: u64) {
        let Capacity { size, ballast, .. } = self.capacity();
        self.leave_free(ballast + rest, size);
    }

    /// Makes it a disk of `size` bytes, on which other programs' files leave only `free`, even if
    /// the node had more ballast than that.
    pub fn leave_free(&mut self, free: u64, size: u64) {
        self.size = Some(size);
        self.ballast = self.ballast.min(free);
        self.foreign_bytes = size.saturating_sub(self.used_bytes() + free);
    }

    fn capacity(&self) -> Capacity {
        let (size, free) = self.size.map_or((u64::MAX, u64::MAX / 2), |size| {
            (size, size.saturating_sub(self.used_bytes() + self.foreign_bytes))
        });
        Capacity { size, free, ballast: self.ballast.min(free), share: self.share }
    }

    fn check_room_for(&self, bytes: usize) -> io::Result<()> {
        fail_if(self.is_full || bytes as u64 > self.capacity().free, io::ErrorKind::StorageFull)
    }
}

fn fail_if(fault: bool, kind: io::ErrorKind) -> io::Result<()> {
    if fault { Err(kind.into()) } else { Ok(()) }
}

fn break_if(fault: bool) -> io::Result<()> {
    if fault { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
}

fn row((key, value): (&Vec<u8>, &Bytes)) -> Row {
    (key.clone(), value.clone())
}

#[async_trait]
impl Segments for MemoryDisk {
    async fn list(&self) -> io::Result<Vec<(SegmentId, u64)>> {
        let disk = self.0.lock();
        Ok(disk.segments.iter().map(|(id, segment)| (*id, segment.bytes.len() as u64)).collect())
    }

    async fn capacity(&self) -> io::Result<Capacity> {
        Ok(self.0.lock().capacity())
    }

    async fn set_ballast(&self, bytes: u64) -> io::Result<()> {
        self.0.lock().ballast = bytes;
        Ok(())
    }

    async fn append(&self, segment: SegmentId, pieces: Vec<Bytes>) -> io::Result<()> {
        let mut disk = self.0.lock();
        disk.check_room_for(pieces.iter().map(Bytes::len).sum())?;
        disk.bytes_written += pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        disk.segments.entry(segment).or_default().bytes.extend_from_slice(&pieces.concat());
        Ok(())
    }

    async fn sync(&self, segment: SegmentId) -> io::Result<()> {
        let (written, delay) = self.with(|disk| {
            (disk.segments.get(&segment).map_or(0, |it| it.bytes.len()), disk.sync_delay)
        });
        tokio::time::sleep(SYNC_TAKES + delay).await;
        let mut disk = self.0.lock();
        let fails = disk.fails_to_sync;
        disk.segment_syncs += 1;
        let segment = disk.segments.get_mut(&segment).ok_or(io::ErrorKind::NotFound)?;
        if fails && segment.synced < written {
            segment.stranded.push(segment.synced..written);
        }
        segment.synced = segment.synced.max(written);
        break_if(fails)
    }

    async fn rewrite(&self, segment: SegmentId) -> io::Result<()> {
        let mut disk = self.0.lock();
        let segment = disk.segments.get_mut(&segment).ok_or(io::ErrorKind::NotFound)?;
        if !segment.is_sealed
            && let Some(first) = segment.stranded.drain(..).next()
        {
            segment.synced = first.start;
        }
        Ok(())
    }

    async fn seal(&self, segment: SegmentId) {
        self.0.lock().segments.entry(segment).and_modify(|it| it.is_sealed = true);
    }

    async fn read(&self, segment: SegmentId, range: Range<u64>) -> io::Result<Bytes> {
        let delay = self.with(|disk| disk.read_delay);
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let mut disk = self.0.lock();
        break_if(disk.fails_to_read || disk.unreadable_segment == Some(segment))?;
        break_if(disk.unreadable_place == Some((segment, range.start)))?;
        disk.bytes_read += range.end - range.start;
        let segment = disk.segments.get(&segment).ok_or(io::ErrorKind::NotFound)?;
        let bytes = segment.bytes.get(range.start as usize..range.end as usize);
        Ok(Bytes::copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?))
    }

    async fn punch(&self, segment: SegmentId, holes: Vec<Range<u64>>) -> io::Result<()> {
        let mut disk = self.0.lock();
        let segment = disk.segments.get_mut(&segment).ok_or(io::ErrorKind::NotFound)?;
        for Range { start, end } in holes {
            segment.bytes[start as usize..end as usize].fill(0);
            segment.holes.insert(start, (end - start) as usize);
        }
        Ok(())
    }

    async fn truncate(&self, segment: SegmentId, length: u64) -> io::Result<()> {
        let mut disk = self.0.lock();
        let segment = disk.segments.get_mut(&segment).ok_or(io::ErrorKind::NotFound)?;
        segment.bytes.truncate(length as usize);
        segment.synced = segment.synced.min(length as usize);
        segment.stranded.retain_mut(|lost| {
            lost.end = lost.end.min(length as usize);
            lost.start < lost.end
        });
        segment.holes.retain(|start, _| *start < length);
        Ok(())
    }

    async fn remove(&self, segment: SegmentId) -> io::Result<()> {
        self.0.lock().segments.remove(&segment);
        Ok(())
    }
}

#[async_trait]
impl Table for MemoryDisk {
    async fn write(&self, changes: Vec<Change>) -> io::Result<()> {
        let mut disk = self.0.lock();
        disk.check_room_for(changes.iter().map(Change::size).sum())?;
        fail_if(disk.has_rotten_table, io::ErrorKind::InvalidData)?;
        for change in changes {
            match change {
                Change::Put(key, value) => disk.rows.insert(key, value),
                Change::Delete(key) => disk.rows.remove(&key),
            };
        }
        Ok(())
    }

    async fn sync(&self) -> io::Result<()> {
        let (written, delay) = self.with(|disk| (disk.rows.clone(), disk.sync_delay));
        tokio::time::sleep(delay).await;
        let mut disk = self.0.lock();
        fail_if(disk.postpones_rows, io::ErrorKind::WouldBlock)?;
        disk.has_stranded_rows |= disk.fails_to_sync_rows && written != disk.synced_rows;
        if !disk.has_stranded_rows {
            disk.synced_rows = written;
        }
        break_if(disk.fails_to_sync_rows)
    }

    async fn rewrite(&self) -> io::Result<()> {
        self.0.lock().has_stranded_rows = false;
        Ok(())
    }

    async fn get(&self, key: Vec<u8>) -> io::Result<Option<Bytes>> {
        self.read_rows(|rows| rows.get(&key).cloned())
    }

    async fn scan(&self, keys: Range<Vec<u8>>, limit: usize) -> io::Result<Vec<Row>> {
        self.read_rows(|rows| rows.range(keys).take(limit).map(row).collect())
    }

    async fn last(&self, keys: Range<Vec<u8>>) -> io::Result<Option<Row>> {
        self.read_rows(|rows| rows.range(keys).next_back().map(row))
    }

    async fn scrub(&self, _from: Vec<u8>, _bytes: usize) -> io::Result<Option<Vec<u8>>> {
        self.read_rows(|_| None)
    }

    async fn size(&self) -> io::Result<u64> {
        Ok(self.with(|disk| disk.used_bytes() - disk.segment_bytes() as u64))
    }

    /// A deleted row takes no space here.
    async fn compact(&self) -> io::Result<()> {
        Ok(())
    }

    async fn start_afresh(&self) -> io::Result<()> {
        let mut disk = self.0.lock();
        (disk.rows, disk.synced_rows, disk.has_rotten_table) = Default::default();
        Ok(())
    }
}
