//! Cuts the power to a log on real files, while it moves into spares and out of them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use openraft::{EntryPayload, Membership};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rustix::fs::{FallocateFlags, fallocate};

use super::contents::Contents;
use super::log_files::{FILE_RECORDS, LogFiles};
use super::{Change, Headroom};
use crate::gate::Incarnations;
use crate::raft::{Entry, LeaderId, LogId, Vote, weigh};
use crate::{Members, NodeId};

const SECTOR_BYTES: u64 = 512;

/// Lends files that have room for a few entries, if it has any.
struct Spares(bool);

impl Headroom for Spares {
    fn make(&self, _: u64) -> Option<Box<dyn Send + '_>> {
        None
    }

    fn lend(&self, path: &Path) -> io::Result<bool> {
        if self.0 {
            fallocate(File::create_new(path)?, FallocateFlags::KEEP_SIZE, 0, 72 << 10)?;
        }
        Ok(self.0)
    }
}

fn some_change(log: &Contents, dice: &mut impl Rng) -> Change {
    let term = log.summary.vote.map_or(1, |vote| vote.leader_id.term);
    let next = log.summary.last.map_or(0, |last| last.index + 1);
    let id = |index| LogId::new(LeaderId { term, node_id: NodeId(1) }, index);
    let filler = "x".repeat(dice.random_range(0..1_500));
    match (dice.random_range(0..24), log.entries.values().choose(dice).map(|it| it.log_id)) {
        (0, _) => Change::Vote(Vote::new(term + 1, NodeId(1))),
        (1, Some(last)) => Change::TruncateAfter(Some(last)),
        (2, Some(through)) => Change::Purge(through),
        // A snapshot from the leader.
        (3, _) if dice.random_ratio(1, 4) => Change::Purge(id(next + 5)),
        // With this, the record that begins a file takes several sectors.
        (4, _) => Change::Incarnations(Incarnations::only(NodeId(2), dice.random(), filler.into())),
        _ => {
            let members = Membership::from(Members::from([(NodeId(1), filler)]));
            Change::Append(Entry { log_id: id(next), payload: EntryPayload::Membership(members) })
        }
    }
}

/// Oldest first.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let mut paths = Vec::from_iter(paths.filter(|it| !it.ends_with("LOCK")));
    paths.sort();
    paths
}

/// Gives each of the log's files a second name, so that its deletion can be undone.
fn remember(folder: &Path, attic: &Path) {
    for path in files_in(folder) {
        _ = fs::hard_link(&path, attic.join(path.file_name().unwrap()));
    }
}

/// Undoes some of what follows the `synced` bytes. Often that is in the very first of them.
fn tear(path: &Path, synced: u64, dice: &mut impl Rng) {
    let file = File::options().write(true).open(path).unwrap();
    let mut end = file.metadata().unwrap().len();
    if dice.random() {
        let reach = *[0, 30, 2_000, end].choose(dice).unwrap();
        end = dice.random_range(synced..=end.min(synced + reach));
        file.set_len(end).unwrap();
    }
    for _ in 0..dice.random_range(0..3) {
        let start = dice.random_range(synced..=end) / SECTOR_BYTES * SECTOR_BYTES;
        let hole =
            start.max(synced)..if dice.random() { end.min(start + SECTOR_BYTES) } else { end };
        file.write_all_at(&vec![0; (hole.end - hole.start) as usize], hole.start).unwrap();
    }
}

/// Leaves the log as it was at some moment since its newest file was `synced` up to some length.
fn cut_power(folder: &Path, attic: &Path, synced: (PathBuf, u64), dice: &mut impl Rng) {
    files_in(folder).into_iter().for_each(|path| fs::remove_file(path).unwrap());
    let all = files_in(attic);
    let newest = dice.random_range(all.iter().position(|it| *it == synced.0).unwrap()..all.len());
    tear(&all[newest], if all[newest] == synced.0 { synced.1 } else { 0 }, dice);
    let place = |path: &PathBuf| folder.join(path.file_name().unwrap());
    // A backup's copy has no space ahead.
    let is_copied = dice.random_ratio(1, 8);
    for path in &all[..=newest] {
        match is_copied {
            true => fs::write(place(path), fs::read(path).unwrap()).unwrap(),
            false => fs::hard_link(path, place(path)).unwrap(),
        }
    }
    if let Some(next) = all.get(newest + 1).filter(|_| dice.random()) {
        File::create_new(place(next)).unwrap();
    }
}

fn holds(log: &LogFiles, expected: &Contents) -> bool {
    let first = log.first_index().unwrap().unwrap_or(u64::MAX);
    let found = (first..u64::MAX).map_while(|index| log.read(index)).map(Result::unwrap);
    let outline = |entry: &Entry| (entry.log_id, weigh(entry));
    log.contents().unwrap().summary == expected.summary
        && found.map(|it| outline(&it)).eq(expected.entries.values().map(outline))
}

#[test]
fn wherever_the_power_is_cut_a_log_in_spares_keeps_what_it_synced_and_a_start_of_the_rest() {
    let cuts = std::env::var("POWER_CUTS").map_or(150, |cuts| cuts.parse().unwrap());
    let (directory, mut dice) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(0));
    let folder = &directory.path().join("log");
    fs::create_dir(folder).unwrap();
    let (mut log, mut model) = (LogFiles::open(folder).unwrap(), Contents::default());
    for cut in 0..cuts {
        let attic = tempfile::tempdir_in(directory.path()).unwrap();
        remember(folder, attic.path());
        let newest = files_in(attic.path()).pop().unwrap();
        let synced = (newest.clone(), fs::metadata(newest).unwrap().len());

        // Now and then there is room for so long that raft-log makes a file of its own.
        let is_long = cut % 100 == 50;
        let (mut moments, mut has_room) = (vec![model.clone()], is_long || dice.random_ratio(1, 4));
        for _ in 0..if is_long { FILE_RECORDS * 5 / 4 } else { dice.random_range(1..24) } {
            has_room ^= !is_long && dice.random_ratio(1, 12);
            let change = some_change(&model, &mut dice);
            log.prepare(2_000, has_room, &Spares(dice.random_ratio(7, 8))).unwrap();
            log.write(change.clone()).unwrap();
            remember(folder, attic.path());
            model.apply(change);
            moments.push(model.clone());
        }
        let (done, is_synced) = mpsc::channel();
        log.sync(Box::new(move |outcome| done.send(outcome).unwrap())).unwrap();
        is_synced.recv().unwrap().unwrap();
        assert!(holds(&log, &model), "before cut {cut}");
        drop(log);

        if dice.random_ratio(3, 4) {
            cut_power(folder, attic.path(), synced, &mut dice);
        } else {
            moments = vec![model];
        }
        log = LogFiles::open(folder).unwrap_or_else(|error| panic!("after cut {cut}: {error}"));
        let moment = moments.into_iter().rfind(|moment| holds(&log, moment));
        model = moment.unwrap_or_else(|| panic!("after cut {cut}, it is as it never was"));
    }
}

/// A run that is killed after the first record leaves a file that the next run trusts and writes on.
/// If its name were not synced by then, a power cut could take the file with all that it holds.
#[cfg(target_os = "linux")]
#[test]
fn a_spare_s_name_is_synced_before_it_has_a_record() {
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    let folder = tempfile::tempdir().unwrap();
    let mut log = LogFiles::open(folder.path()).unwrap();
    let watcher = inotify::init(CreateFlags::NONBLOCK).unwrap();
    let of_interest = WatchFlags::MOVED_TO | WatchFlags::MODIFY | WatchFlags::CLOSE_NOWRITE;
    inotify::add_watch(&watcher, folder.path(), of_interest).unwrap();
    // To allocate a spare would count as a write to it.
    let stock = tempfile::tempdir().unwrap();
    let spare = Ready(stock.path().join("spare"));
    Spares(true).lend(&spare.0).unwrap();
    log.prepare(2_000, false, &spare).unwrap();

    // No sync can be watched, but here the folder is opened for nothing else.
    let mut buffer = [std::mem::MaybeUninit::uninit(); 4_096];
    let mut events = inotify::Reader::new(&watcher, &mut buffer);
    let steps = Vec::from_iter(std::iter::from_fn(|| events.next().ok().map(|it| it.events())));
    let sync = ReadFlags::CLOSE_NOWRITE | ReadFlags::ISDIR;
    assert_eq!(steps[..3], [ReadFlags::MOVED_TO, sync, ReadFlags::MODIFY]);
}

/// Lends one spare, as the ballast does.
#[cfg(target_os = "linux")]
struct Ready(PathBuf);

#[cfg(target_os = "linux")]
impl Headroom for Ready {
    fn make(&self, _: u64) -> Option<Box<dyn Send + '_>> {
        None
    }

    fn lend(&self, path: &Path) -> io::Result<bool> {
        fs::rename(&self.0, path).map(|()| true)
    }
}
