//! The space which this node has promised, held so that no other program takes it.
//!
//! It is a folder of *spares*: empty files whose space is allocated ahead. Their bytes count as free.
//! Every writer [asks for room](Headroom::make) just before it writes. If the disk has none:
//!
//! | writer | what it does |
//! |---|---|
//! | the log and the blobs | rename a spare, and append to it. That space is never free, so nobody else can take it |
//! | history and snapshots | wait, since the log holds all that they would say |
//!
//! So that they need not wait for ever, a spare is then deleted each second, as a *gift* to the file
//! system. That stops as soon as another program has taken one.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use coppice_consensus::{Headroom, allocated_ahead};
use nix::sys::statvfs::statvfs;
use parking_lot::{Mutex, MutexGuard};

use super::neighbours::Neighbours;
use super::quota::{Quota, allocate};
use super::{Capacity, SPARE_PAYLOAD_BYTES};

/// Its payload, with room for headers and checksums.
pub const SPARE_BYTES: u64 = SPARE_PAYLOAD_BYTES + (256 << 10);
/// What a write may need beside its own bytes: whole blocks, a new file, and the file system's index.
/// ext4 can refuse a write while it shows half of this as free.
const SLACK_BYTES: u64 = 1 << 20;
/// A memtable of the history.
const LONG_WRITE_BYTES: u64 = 16 << 20;
/// A node may always take so much of a file system that has other nodes too.
const LEAST_SHARED_BYTES: u64 = 256 << 20;
/// It takes more while so many times as much stays unused. They all reserve for the same batches, and
/// for a backend's proofs that is far more than will be stored. Five thus leave 4/9 of what was free.
const UNUSED_PER_SHARED_BYTE: u64 = 4;
/// The log, and the two writers of blobs.
const BORROWERS: usize = 3;
/// Space that has been free for less time may be on its way to another program.
const SETTLING: Duration = Duration::from_secs(1);
/// How long no gift follows one that was taken. An idle log fills two spares in that time.
const DISTRUST: Duration = Duration::from_mins(15);

/// Allocated files that keep free space from other programs.
pub struct Ballast {
    directory: PathBuf,
    /// If not, the node has none.
    is_wanted: bool,
    neighbours: OnceLock<io::Result<Neighbours>>,
    /// The bytes of the writes that are under way.
    writing: AtomicU64,
    stock: OnceLock<Mutex<Stock>>,
    /// Whether the disk has been seen so full that a write may have failed for that.
    was_short: Mutex<bool>,
    pub(crate) quota: Quota,
    /// Stands in for other programs: no more than this is ever free.
    #[cfg(any(test, feature = "test-util"))]
    pub most_unused: AtomicU64,
}

#[derive(Default)]
struct Stock {
    /// Their names, in order.
    spares: Vec<u64>,
    /// The latest that were renamed. What is left of them still counts as free.
    lent: VecDeque<PathBuf>,
    full_at: Option<Instant>,
    gift: Option<Gift>,
}

struct Gift {
    at: Instant,
    /// What would be free now if only this node had written since.
    expected: u64,
}

/// One write's part of `writing`.
struct Reservation<'a>(&'a AtomicU64, u64);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Stock {
    /// Says whether `needed` of the `unused` bytes may be counted on, and whether to make a gift.
    fn judge(&mut self, needed: u64, unused: u64, now: Instant) -> (bool, bool) {
        if unused < SLACK_BYTES {
            self.full_at = Some(now);
        }
        if needed <= unused {
            return (self.full_at.is_none_or(|at| at + SETTLING <= now), false);
        }
        let is_due = self.gift.as_ref().is_none_or(|gift| {
            let was_taken = unused + SPARE_BYTES / 2 < gift.expected;
            gift.at + if was_taken { DISTRUST } else { SETTLING } <= now
        });
        let to_give = self.spares.len().saturating_sub(BORROWERS) as u64 * SPARE_BYTES;
        let gives = is_due && needed <= unused + to_give;
        if gives {
            self.gift = Some(Gift { at: now, expected: unused + SPARE_BYTES });
        }
        (false, gives)
    }
}

impl Ballast {
    /// Touches nothing until it is used.
    pub fn of(data_dir: &Path, is_wanted: bool) -> Ballast {
        let (neighbours, writing, stock, was_short) = Default::default();
        Ballast {
            directory: data_dir.into(),
            is_wanted,
            neighbours,
            writing,
            stock,
            was_short,
            quota: Quota::default(),
            #[cfg(any(test, feature = "test-util"))]
            most_unused: AtomicU64::new(u64::MAX),
        }
    }

    fn folder(&self) -> PathBuf {
        self.directory.join("ballast")
    }

    fn path(&self, spare: u64) -> PathBuf {
        self.folder().join(spare.to_string())
    }

    /// A copy from a backup has no space behind it, and a power cut may have left anything.
    fn stock(&self) -> MutexGuard<'_, Stock> {
        let take_stock = || {
            let mut stock = Stock::default();
            for entry in fs::read_dir(self.folder()).into_iter().flatten().flatten() {
                match entry.file_name().to_string_lossy().parse() {
                    Ok(spare) if entry.metadata().is_ok_and(is_spare) => stock.spares.push(spare),
                    _ => _ = fs::remove_file(entry.path()),
                }
            }
            stock.spares.sort_unstable();
            Mutex::new(stock)
        };
        self.stock.get_or_init(take_stock).lock()
    }

    /// Measures the file system.
    pub fn capacity(&self) -> io::Result<Capacity> {
        self.neighbours.get_or_init(|| Neighbours::join(&self.directory));
        let ((size, unused), stock) = (self.measure()?, self.stock());
        let (ballast, lent) = (stock.spares.len() as u64 * SPARE_BYTES, stock.lent.clone());
        drop(stock);
        let lent: u64 = lent.iter().flat_map(fs::metadata).map(|it| allocated_ahead(&it)).sum();
        let others = self.neighbours().filter(|_| self.is_wanted).map(Neighbours::count);
        let share = others.map(|others| sure_share(others + 1, ballast, unused));
        let free = if self.quota.is_used_up(&self.directory) { 0 } else { unused + ballast + lent };
        Ok(Capacity { size, free, ballast, share })
    }

    fn neighbours(&self) -> Option<&Neighbours> {
        self.neighbours.get()?.as_ref().ok().filter(|it| it.exist())
    }

    fn most_bytes(&self) -> u64 {
        match self.neighbours() {
            _ if !self.is_wanted => 0,
            Some(_) => {
                let unused = self.measure().map_or(0, |(_, unused)| unused);
                most_shared_bytes(self.stock().spares.len() as u64 * SPARE_BYTES, unused)
            }
            None => u64::MAX,
        }
    }

    /// Only one thread may call it at a time.
    pub fn resize(&self, bytes: u64) -> io::Result<()> {
        self.resize_with(bytes, |file| allocate(file, SPARE_BYTES))
    }

    fn resize_with(&self, bytes: u64, allocate: fn(&File) -> io::Result<()>) -> io::Result<()> {
        let wanted = bytes.min(self.most_bytes()).div_ceil(SPARE_BYTES) as usize;
        while self.stock().spares.len() > wanted {
            self.give_up_one();
        }
        while self.stock().spares.len() < wanted {
            fs::create_dir_all(self.folder())?;
            // A writer may be renaming one that it has just taken, and that name is not used again.
            let mut spare = self.stock().spares.last().map_or(0, |last| last + 1);
            let file = loop {
                match File::create_new(self.path(spare)) {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => spare += 1,
                    file => break file?,
                }
            };
            make_spare(&file, allocate).inspect_err(|_| _ = fs::remove_file(self.path(spare)))?;
            let mut stock = self.stock();
            stock.spares.push(spare);
            stock.gift = None;
        }
        Ok(())
    }

    /// Gives a spare's space to the file system, if one is left.
    pub fn give_up_one(&self) {
        let spare = self.stock().spares.pop();
        spare.inspect(|spare| _ = fs::remove_file(self.path(*spare)));
    }

    /// Whether `bytes` could be written without giving anything up.
    pub fn is_spared_by(&self, bytes: u64) -> bool {
        let needed = self.writing.load(Relaxed) + bytes + SLACK_BYTES;
        self.measure().is_ok_and(|(_, unused)| needed <= unused)
    }

    /// Whether the log has anywhere to go.
    pub fn has_any_space(&self) -> bool {
        !self.stock().spares.is_empty() || self.is_spared_by(SLACK_BYTES)
    }

    /// Whether a write may have failed for lack of space, since this was last asked.
    pub fn has_been_short(&self) -> bool {
        _ = self.measure();
        std::mem::take(&mut self.was_short.lock())
    }

    /// The file system's size, and how much of it no file has taken.
    fn measure(&self) -> io::Result<(u64, u64)> {
        let disk = statvfs(&self.directory)?;
        let bytes = |blocks| (blocks as u128 * disk.fragment_size() as u128) as u64;
        let unused = bytes(disk.blocks_available());
        #[cfg(any(test, feature = "test-util"))]
        let unused = unused.min(self.most_unused.load(Relaxed));
        *self.was_short.lock() |= unused < LONG_WRITE_BYTES;
        Ok((bytes(disk.blocks()), unused))
    }
}

impl Headroom for Ballast {
    fn make(&self, bytes: u64) -> Option<Box<dyn Send + '_>> {
        let needed = self.writing.fetch_add(bytes, Relaxed) + bytes + SLACK_BYTES;
        let room = Box::new(Reservation(&self.writing, bytes));
        // If this fails then the write may too, and that one says so.
        let Ok((_, unused)) = self.measure() else { return Some(room) };
        let mut stock = self.stock();
        let (has_room, gives) = stock.judge(needed, unused, Instant::now());
        if let Some(gift) = stock.gift.as_mut().filter(|_| has_room) {
            gift.expected = gift.expected.saturating_sub(bytes);
        }
        drop(stock);
        gives.then(|| self.give_up_one());
        if has_room { Some(room) } else { None }
    }

    fn lend(&self, path: &Path) -> io::Result<bool> {
        // A rename would replace it.
        if path.try_exists()? {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let mut stock = self.stock();
        while let Some(spare) = stock.spares.pop() {
            match fs::rename(self.path(spare), path) {
                Ok(()) => {
                    stock.lent.truncate(BORROWERS - 1);
                    stock.lent.push_front(path.into());
                    return Ok(true);
                }
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                // The writer's folder may be on another file system.
                Err(_) => {
                    stock.spares.push(spare);
                    break;
                }
            }
        }
        Ok(false)
    }
}

/// What is `held` is not given up because the disk is filling, since it is held for just that.
fn most_shared_bytes(held: u64, unused: u64) -> u64 {
    (unused / UNUSED_PER_SHARED_BYTE).max(LEAST_SHARED_BYTES).max(held)
}

/// Where [`most_shared_bytes`] ends, if the ballasts of all the `nodes` grow together.
fn sure_share(nodes: u64, held: u64, unused: u64) -> u64 {
    let to_divide = unused.saturating_sub(held * UNUSED_PER_SHARED_BYTE);
    LEAST_SHARED_BYTES.max(held + to_divide / (nodes + UNUSED_PER_SHARED_BYTE))
}

/// Only allocated blocks count. ZFS reports that it has allocated ahead, and reserves nothing.
fn is_spare(file: fs::Metadata) -> bool {
    file.len() == 0 && file.nlink() == 1 && allocated_ahead(&file) > SPARE_PAYLOAD_BYTES
}

fn make_spare(file: &File, allocate: fn(&File) -> io::Result<()>) -> io::Result<()> {
    allocate(file)?;
    if is_spare(file.metadata()?) { Ok(()) } else { Err(ErrorKind::Unsupported.into()) }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn it_takes_real_space_and_gives_way_only_to_a_write_that_does_not_fit() {
        let folder = tempfile::tempdir().unwrap();
        let ballast = Ballast::of(folder.path(), true);
        let held = || Ballast::of(folder.path(), true).capacity().unwrap().ballast;
        for bytes in [6 * SPARE_BYTES, 5 * SPARE_BYTES] {
            ballast.resize(bytes).unwrap();
            assert!(ballast.make(1 << 10).is_some());
            assert_eq!(held(), bytes);
        }
        ballast.most_unused.store(1 << 20, Relaxed);
        assert!(ballast.make(1 << 20).is_none());
        assert_eq!(held(), 4 * SPARE_BYTES);
    }

    #[test]
    fn where_allocating_ahead_reserves_nothing_no_ballast_is_counted() {
        let folder = tempfile::tempdir().unwrap();
        let ballast = Ballast::of(folder.path(), true);
        assert!(ballast.resize_with(6 * SPARE_BYTES, |_| Ok(())).is_err());
        assert_eq!(ballast.capacity().unwrap().ballast, 0);
        assert_eq!(fs::read_dir(ballast.folder()).unwrap().count(), 0);
    }

    #[test]
    fn a_program_that_takes_whatever_is_freed_gets_one_spare() {
        let (mut stock, start) = (Stock::default(), Instant::now());
        stock.spares.extend(0..12);
        let judge = |second| stock.judge(SLACK_BYTES, 0, start + SETTLING * second);
        assert_eq!((0..600).map(judge).filter(|(_, gives)| *gives).count(), 1);
    }

    #[test]
    fn gifts_that_nobody_takes_go_on_until_a_long_write_fits() {
        let (mut stock, start, mut unused) = (Stock::default(), Instant::now(), 0);
        stock.spares.extend(0..12);
        let has_room = |second: &u32| {
            let (has_room, gives) =
                stock.judge(3 * SPARE_BYTES, unused, start + SETTLING * *second);
            unused += u64::from(gives) * SPARE_BYTES;
            has_room
        };
        assert_eq!((0..600).find(has_room), Some(3));
    }

    #[test]
    fn nodes_on_one_file_system_do_not_each_take_all_that_is_reserved() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let ballasts = folders.each_ref().map(|folder| Ballast::of(folder.path(), true));
        assert!(ballasts.iter().all(|ballast| ballast.capacity().is_ok()));
        ballasts.iter().for_each(|ballast| ballast.most_unused.store(1 << 30, Relaxed));
        assert_eq!(ballasts.each_ref().map(Ballast::most_bytes), [LEAST_SHARED_BYTES; 2]);
    }

    /// What each of so many `nodes` holds in the end, and what they leave of the `free` bytes.
    fn share(nodes: u64, free: u64, reserved: u64) -> (u64, u64) {
        let step = |held: u64, _| {
            let wanted = reserved.min(held + LONG_WRITE_BYTES);
            wanted.min(most_shared_bytes(held, free - nodes * held))
        };
        let held = (0..10_000).fold(0, step);
        (held, free - nodes * held)
    }

    #[test]
    fn nodes_on_one_file_system_hold_all_that_it_can_spare_and_keep_it_when_it_fills() {
        assert_eq!(share(5, 30 << 30, 3 << 30).0, 3 << 30);
        assert!(share(5, 10 << 30, 3 << 30).1 > 4 << 30, "they would refuse those batches");
        let left_by_two_networks = share(5, share(5, 30 << 30, 3 << 30).1, 3 << 30).1;
        assert!(left_by_two_networks > 4 << 30, "a third would refuse those batches");
        assert!(share(40, 50 << 30, 1 << 40).1 > 3 << 30, "they have filled the disk");
        assert_eq!(most_shared_bytes(3 << 30, 0), 3 << 30);
    }

    #[test]
    fn nodes_on_one_tight_file_system_hold_all_that_they_have_promised() {
        for nodes in [2, 5, 9] {
            let promised = sure_share(nodes, 0, 10 << 30).min(3 << 30);
            assert_eq!(
                share(nodes, 10 << 30, promised).0,
                promised,
                "it holds less than it has promised"
            );
        }
        let folders = [(); 5].map(|()| tempfile::tempdir().unwrap());
        let ballasts = folders.each_ref().map(|folder| Ballast::of(folder.path(), true));
        assert!(ballasts.iter().all(|ballast| ballast.capacity().is_ok()));
        ballasts[0].most_unused.store(10 << 30, Relaxed);
        // Any other node on this machine counts too, so only the least share is certain.
        let share = ballasts[0].capacity().unwrap().share.unwrap();
        assert!((LEAST_SHARED_BYTES..=sure_share(5, 0, 10 << 30)).contains(&share));
    }

    #[test]
    fn nodes_on_one_file_system_can_hold_what_a_large_batch_reserves() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let ballasts = folders.each_ref().map(|folder| Ballast::of(folder.path(), true));
        assert!(ballasts.iter().all(|ballast| ballast.capacity().is_ok()));
        let reserved = 127 * SPARE_PAYLOAD_BYTES;
        assert!(ballasts[0].most_bytes() >= reserved, "it holds less than it has promised");
    }

    #[test]
    fn a_node_that_wants_none_takes_none_and_gives_back_what_it_had() {
        let folder = tempfile::tempdir().unwrap();
        Ballast::of(folder.path(), true).resize(1 << 20).unwrap();
        let ballast = Ballast::of(folder.path(), false);
        for _ in 0..2 {
            ballast.resize(2 << 20).unwrap();
            assert_eq!(fs::read_dir(ballast.folder()).unwrap().count(), 0);
        }
    }
}
