//! Where each blob is, and how long it must stay. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use coppice_market::{LeaseTime, Span};
use coppice_proof::Digest;

use super::format::{HEADER_BYTES, stored_length};
use super::holes::Holes;
use super::{Lookup, Needs};
use crate::disk::SegmentId;

/// A blob outlives the last need of it by this much, so a reader that has just learnt its digest
/// still finds it.
const SLACK: Span = Span::seconds(4);
/// A blob that turns up late stays this long in any case, so that many sweeps can name it.
const LATE_SLACK: Span = Span::seconds(60);

/// Blobs written together mostly die together, so waiting usually saves the copy.
const SWEEPS_BEFORE_COMPACTION: u32 = 30;

/// A hole is made of whole blocks, so that punching it never rewrites a neighbour's bytes.
const BLOCK_BYTES: u64 = 4 << 10;
/// A shorter hole is not worth its system call.
pub(super) const LEAST_HOLE_BYTES: u64 = 32 << 10;

/// Where a blob's header starts, and the blob's length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub(super) segment: SegmentId,
    pub(super) offset: u64,
    pub(super) length: u32,
}

impl Place {
    /// What can be punched out once the blob is dead. Its header stays, to lead a restart to the next.
    pub(super) fn hole(self) -> Option<Range<u64>> {
        let start = (self.offset + HEADER_BYTES as u64).next_multiple_of(BLOCK_BYTES);
        let end = (self.offset + stored_length(self.length)) / BLOCK_BYTES * BLOCK_BYTES;
        (start + LEAST_HOLE_BYTES <= end).then_some(start..end)
    }
}

struct Entry {
    place: Place,
    keep_until: LeaseTime,
    /// This node has lost track of why it holds the blob, by restarting or by skipping history.
    is_inherited: bool,
    /// Written or read back since this node started, and no read has failed since then. Any other
    /// blob may be torn, or on a dead sector.
    is_verified: bool,
}

#[derive(Default)]
struct Usage {
    written: u64,
    live: u64,
    is_sealed: bool,
    sparse_sweeps: u32,
}

/// What a sweep leaves for the disk to do.
#[derive(Default)]
pub(super) struct Litter {
    pub(super) forgotten: Vec<Digest>,
    pub(super) empty_segments: Vec<SegmentId>,
    /// The holes that are due in the other segments.
    pub(super) holes: BTreeMap<SegmentId, Vec<Range<u64>>>,
    /// The few blobs that keep a segment from being empty.
    pub(super) stragglers: Vec<Digest>,
}

#[derive(Default)]
pub(super) struct Index {
    /// Nothing depends on this map's order.
    entries: HashMap<Digest, Entry>,
    segments: BTreeMap<SegmentId, Usage>,
    /// The segments that could not be read yet, with their lengths. Any blob may be in them.
    pub(super) unread: BTreeMap<SegmentId, u64>,
    /// Whether the inherited blobs have been released.
    is_released: bool,
    holes: Holes,
    next_segment: u64,
    swept_at: LeaseTime,
    inherited_until: LeaseTime,
}

impl Index {
    /// Notes a segment from an earlier run. It may end in a torn write, so it is never added to.
    pub(super) fn inherit_segment(&mut self, segment: SegmentId, length: u64) {
        self.segments
            .insert(segment, Usage { written: length, is_sealed: true, ..Usage::default() });
        self.next_segment = self.next_segment.max(segment.0 + 1);
    }

    /// Notes a blob in such a segment.
    pub(super) fn inherit(&mut self, digest: Digest, place: Place) {
        self.locate(digest, place).is_inherited = true;
    }

    /// Notes such a segment that could not be read.
    pub(super) fn pass_over(&mut self, segment: SegmentId, length: u64) {
        self.unread.insert(segment, length);
        self.next_segment = self.next_segment.max(segment.0 + 1);
    }

    /// Takes in these `blobs` of a segment that was passed over. A copy that has been saved or read meanwhile stays.
    pub(super) fn inherit_late(&mut self, segment: SegmentId, blobs: BTreeMap<Digest, Place>) {
        let length = self.unread.remove(&segment).expect("it was passed over");
        self.inherit_segment(segment, length);
        let (keep_until, is_inherited) = (self.swept_at + LATE_SLACK, !self.is_released);
        for (digest, place) in blobs {
            if self.entries.get(&digest).is_none_or(|known| !known.is_verified) {
                let entry = self.locate(digest, place);
                entry.keep_until = entry.keep_until.max(keep_until);
                entry.is_inherited |= is_inherited;
            }
        }
    }

    pub(super) fn open_segment(&mut self) -> SegmentId {
        let segment = SegmentId(self.next_segment);
        self.next_segment += 1;
        self.segments.insert(segment, Usage::default());
        segment
    }

    pub(super) fn seal(&mut self, segment: SegmentId) {
        self.usage(segment).is_sealed = true;
    }

    /// Notes a blob that has just been written and synced.
    pub(super) fn insert(&mut self, digest: Digest, place: Place) {
        self.usage(place.segment).written += stored_length(place.length);
        let keep_until = self.swept_at + SLACK;
        let entry = self.locate(digest, place);
        entry.keep_until = entry.keep_until.max(keep_until);
        entry.is_verified = true;
    }

    pub(super) fn place(&self, digest: &Digest) -> Option<Place> {
        self.entries.get(digest).map(|entry| entry.place)
    }

    pub(super) fn look_up(&self, digest: &Digest) -> Lookup {
        match self.entries.get(digest) {
            Some(Entry { is_verified: true, .. }) => Lookup::Held(()),
            Some(_) => Lookup::Unknown,
            None => self.unlisted(),
        }
    }

    /// What is known of a blob that has no entry.
    pub(super) fn unlisted<T>(&self) -> Lookup<T> {
        if self.unread.is_empty() { Lookup::Absent } else { Lookup::Unknown }
    }

    pub(super) fn set_verified(&mut self, digest: &Digest, place: Place, is_verified: bool) {
        if let Some(entry) = self.entries.get_mut(digest).filter(|entry| entry.place == place) {
            entry.is_verified = is_verified;
        }
    }

    /// Drops a blob that could not be read at `place`, unless it has moved since. Says whether it did.
    pub(super) fn condemn(&mut self, digest: &Digest, place: Place) -> bool {
        let is_there = self.place(digest) == Some(place);
        if is_there {
            self.entries.remove(digest);
            self.usage(place.segment).live -= stored_length(place.length);
        }
        is_there
    }

    pub(super) fn keep(&mut self, digest: &Digest, until: LeaseTime) {
        if let Some(entry) = self.entries.get_mut(digest) {
            entry.keep_until = entry.keep_until.max(until);
        }
    }

    fn keep_for(&mut self, digests: impl Iterator<Item = Digest>, span: Span) {
        digests.for_each(|digest| self.keep(&digest, self.swept_at + span));
    }

    /// Keeps every blob for now, and afterwards for `retention` from `now` or the last sweep.
    pub(super) fn inherit_all(&mut self, now: LeaseTime, retention: Span) {
        self.inherited_until = now.max(self.swept_at) + retention;
        self.is_released = false;
        self.entries.values_mut().for_each(|entry| entry.is_inherited = true);
    }

    pub(super) fn of_length(&self, is_wanted: impl Fn(usize) -> bool) -> BTreeSet<Digest> {
        let wanted = self.entries.iter().filter(|(_, it)| is_wanted(it.place.length as usize));
        wanted.map(|(digest, _)| *digest).collect()
    }

    pub(super) fn digests(&self) -> BTreeSet<Digest> {
        self.entries.keys().copied().collect()
    }

    /// Lets these go without the retention that an inherited blob is given.
    pub(super) fn disown(&mut self, digests: &BTreeSet<Digest>) {
        for digest in digests {
            self.entries.entry(*digest).and_modify(|entry| entry.is_inherited = false);
        }
    }

    /// Lets the inherited blobs go when their time has passed.
    pub(super) fn release_inherited(&mut self) {
        self.is_released = true;
        for entry in self.entries.values_mut().filter(|entry| entry.is_inherited) {
            entry.is_inherited = false;
            entry.keep_until = entry.keep_until.max(self.inherited_until);
        }
    }

    /// Forgets every blob that is not needed and whose time has passed. See [`Holes::take_due`] for
    /// `spare_bytes`.
    pub(super) fn sweep(&mut self, needs: &Needs, spare_bytes: u64) -> Litter {
        let now = needs.now;
        self.swept_at = now;
        self.keep_for(needs.blobs.iter().map(|blob| blob.digest), SLACK);
        self.keep_for(needs.vouched.iter().copied(), Span::ZERO);
        let (mut forgotten, mut new_holes) = (Vec::new(), Vec::new());
        let expired = |_: &Digest, entry: &mut Entry| !entry.is_inherited && entry.keep_until < now;
        for (digest, Entry { place, .. }) in self.entries.extract_if(expired) {
            forgotten.push(digest);
            let usage = self.segments.get_mut(&place.segment).expect("a live segment is listed");
            usage.live -= stored_length(place.length);
            new_holes.extend(place.hole().map(|hole| (place.segment, hole)));
        }
        if self.entries.len() < self.entries.capacity() / 4 {
            self.entries.shrink_to_fit();
        }
        let empty = self.segments.extract_if(.., |_, usage| usage.is_sealed && usage.live == 0);
        let empty_segments = empty.map(|(segment, _)| segment).collect();
        self.holes.add(new_holes, now);
        self.holes.retain(|segment| self.segments.contains_key(&segment));
        let mut holes = BTreeMap::<_, Vec<_>>::new();
        for (segment, hole) in self.holes.take_due(now, spare_bytes) {
            holes.entry(segment).or_default().push(hole);
        }
        Litter { forgotten, empty_segments, holes, stragglers: self.stragglers() }
    }

    /// The blobs of the oldest segment that has long been more than half dead.
    fn stragglers(&mut self) -> Vec<Digest> {
        for usage in self.segments.values_mut() {
            usage.sparse_sweeps += u32::from(usage.is_sealed && usage.live < usage.written / 2);
        }
        let is_due = |(_, usage): &(_, &Usage)| usage.sparse_sweeps > SWEEPS_BEFORE_COMPACTION;
        let Some((&segment, _)) = self.segments.iter().find(is_due) else { return Vec::new() };
        let inside = self.entries.iter().filter(|(_, entry)| entry.place.segment == segment);
        let in_order: BTreeMap<_, _> =
            inside.map(|(digest, entry)| (entry.place, *digest)).collect();
        in_order.into_values().collect()
    }

    /// Points a blob's entry, new or not, at `place`.
    fn locate(&mut self, digest: Digest, place: Place) -> &mut Entry {
        if let Some(old) = self.place(&digest) {
            self.usage(old.segment).live -= stored_length(old.length);
        }
        self.usage(place.segment).live += stored_length(place.length);
        let keep_until = LeaseTime::default();
        let new = Entry { place, keep_until, is_inherited: false, is_verified: false };
        let entry = self.entries.entry(digest).or_insert(new);
        entry.place = place;
        entry
    }

    fn usage(&mut self, segment: SegmentId) -> &mut Usage {
        self.segments.get_mut(&segment).expect("an open or live segment is listed")
    }
}
