//! How long a job would take on this machine.

use std::collections::{BTreeMap, VecDeque};

use coppice_market::{Assignment, Span};
use coppice_proof::{RollupName, SystemName, Work};

use crate::decline_reason::DeclineReason;

/// The quickest of this many counts, so that one outage in the middle of a job is not held against it.
const SAMPLES: usize = 3;
/// A sample predicts a job of at most this many times its work. Scaling a sample up also scales its
/// fixed costs, such as fetching the input, which can be nearly all of a small leaf's time.
const MAX_EXTRAPOLATION: u64 = 4;
const MAX_KINDS: usize = 1_024;
/// After this many passes on a kind of job, whatever slowed the machine may be over.
const PASSES_TO_FORGET: u32 = 8;

/// A rollup, and whether the row is of leaves. Spans of one kind take a like time per unit of work.
type Kind = (RollupName, bool);

#[derive(Default)]
struct Experience {
    latest: VecDeque<(Work, Span)>,
    passes: u32,
}

pub(super) struct Speed {
    calibrated: BTreeMap<SystemName, f64>,
    kinds: BTreeMap<Kind, Experience>,
}

impl Speed {
    pub(super) fn new(calibrated: BTreeMap<SystemName, f64>) -> Self {
        Self { calibrated, kinds: BTreeMap::new() }
    }

    pub(super) fn learn(&mut self, job: &Assignment, took: Span) {
        if self.kinds.len() == MAX_KINDS {
            self.kinds.pop_first();
        }
        let experience = self.kinds.entry(kind(job)).or_default();
        experience.latest.truncate(SAMPLES - 1);
        experience.latest.push_front((job.work, took));
        experience.passes = 0;
    }

    /// Judges the `offer` on so many `slots`, which may be fewer than it counts on.
    pub(super) fn check(&mut self, offer: &Assignment, slots: usize) -> Result<(), DeclineReason> {
        let allowed = offer.time_allowed;
        let on_these_slots = |time: Span| time.scaled(offer.slots().into(), slots as u64);
        let Some(expected) =
            self.expect(offer).map(on_these_slots).filter(|&time| is_too_long(time, offer))
        else {
            return Ok(());
        };
        if let Some(experience) = self.kinds.get_mut(&kind(offer)) {
            experience.passes += 1;
            if experience.passes == PASSES_TO_FORGET {
                self.kinds.remove(&kind(offer));
            }
        }
        Err(DeclineReason::TooSlow { expected, allowed })
    }

    pub(super) fn expect(&self, job: &Assignment) -> Option<Span> {
        let samples = self.kinds.get(&kind(job)).into_iter().flat_map(|it| &it.latest);
        let comparable =
            samples.filter(|(work, _)| job.work.0 <= work.0.saturating_mul(MAX_EXTRAPOLATION));
        comparable
            .map(|(work, took)| took.scaled(job.work.0, work.0))
            .min()
            .or_else(|| self.declared_time(job))
    }

    /// Whether the job's declared work rules the offer out, whatever other jobs have taken.
    pub(super) fn rules_out(&self, offer: &Assignment) -> bool {
        self.declared_time(offer).is_some_and(|time| is_too_long(time, offer))
    }

    fn declared_time(&self, job: &Assignment) -> Option<Span> {
        let pace = self.calibrated.get(&job.task.profile.system)?;
        Some(Span((job.work.0 as f64 * pace) as u64))
    }
}

/// A fifth of the time allowed is kept in hand, for a slow day and for the delivery.
fn is_too_long(time: Span, offer: &Assignment) -> bool {
    time > offer.time_allowed.scaled(4, 5)
}

fn kind(job: &Assignment) -> Kind {
    (job.lease.job.batch.rollup, !starts_from_proofs(job))
}

/// Whether it is a merge or a crown.
pub(super) fn starts_from_proofs(assignment: &Assignment) -> bool {
    let lowest = assignment.span.as_ref().and_then(|span| span.jobs.first());
    lowest.map_or(&assignment.task, |job| &job.task).children.is_some()
}
