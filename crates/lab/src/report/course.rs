//! How a run unfolded, for its plots.

use std::time::Duration;

use crate::history::story::{JobStory, Story};

/// A run's batches and load, moment by moment.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Course {
    /// Every batch that a reader saw final, in the order of their seals.
    pub batches: Vec<Passage>,
    /// For each second, how many more slots were leased than freed: for single jobs, and for spans.
    slot_changes: Vec<[i32; 2]>,
}

/// One batch's way from its seal to its reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passage {
    /// When it was sealed.
    pub sealed: Duration,
    /// From then until a reader saw it final.
    pub taken: Duration,
    /// How long its rollup allows for that.
    pub window: Duration,
}

impl Passage {
    /// Over 1 is late.
    pub(crate) fn share_of_window(&self) -> f64 {
        self.taken.div_duration_f64(self.window)
    }
}

impl Course {
    /// How many slots were leased at the end of each second: for single jobs, and for spans.
    pub(crate) fn slots_held(&self) -> impl Iterator<Item = [f64; 2]> {
        self.slot_changes.iter().scan([0.0; 2], |held, changes| {
            *held = [0, 1].map(|kind| held[kind] + f64::from(changes[kind]));
            Some(*held)
        })
    }

    pub(super) fn review(&mut self, job: &JobStory) {
        for lease in &job.leases {
            let Some(((from, _), (until, _))) = lease.granted.zip(lease.ended) else { continue };
            let [from, until] = [from, until.max(from)].map(|time| time.as_secs() as usize);
            if self.slot_changes.len() <= until {
                self.slot_changes.resize(until + 1, [0; 2]);
            }
            let (kind, slots) = (usize::from(!lease.span().is_single()), lease.extent.slots as i32);
            self.slot_changes[from][kind] += slots;
            self.slot_changes[until][kind] -= slots;
        }
    }

    pub(super) fn finish(mut self, story: &Story) -> Self {
        self.batches.extend(story.batches.iter().filter_map(|(id, batch)| {
            let window = story.rollups.get(&id.rollup)?.group.window;
            Some(Passage {
                sealed: batch.accepted.as_ref()?.1.sealed,
                taken: batch.seal_to_final()?,
                window,
            })
        }));
        self.batches.sort_by_key(|batch| batch.sealed);
        self
    }
}
