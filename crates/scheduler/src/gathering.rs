//! A job that is ready before its neighbours waits for them, so that they can go out as one span.
//!
//! That is *gathering*. The batch cannot end before the row's last job anyway, so the wait costs little.

use coppice_proof::{JobSpan, LeaseTime, Position};

use crate::batch::{Batch, Job};
use crate::forecast::Forecast;
use crate::shape::lead;

impl Forecast<'_> {
    /// Until when a job that has had no offer waits for the rest of its row.
    pub(crate) fn gathers_until(
        &self,
        batch: &Batch,
        at: Position,
        job: &Job,
    ) -> Option<LeaseTime> {
        (job.offers == 0 && !job.is_over).then_some(())?;
        let mut row = self.planned_span(batch, at)?.row(batch.tree());
        row.any(|it| !batch.is_ready(it)).then_some(())?;
        // Witnesses come at their operator's pace. A merge's neighbours are on their way, or are raced.
        // No wait shrinks as time runs out: single jobs cost the overhead at every level, and a proof each.
        let wait = match at.is_leaf() && !self.is_tight(batch) {
            // A small fleet might prove the leaf meanwhile. But witnesses that have been slow come far apart.
            true => {
                let age = batch.window - (batch.deadline - self.now.time);
                let least = self.fresh_start(batch, at).scaled(3, 2).min(batch.window.scaled(1, 8));
                least.max(age.scaled(1, 2))
            }
            false => batch.window,
        };
        Some(job.not_before + wait).filter(|&until| self.now.lease < until)
    }

    /// The span in which a job should get its first offer, if the fleet's jobs can count on spans.
    pub(crate) fn planned_span(&self, batch: &Batch, at: Position) -> Option<JobSpan> {
        let tiers = self.tiers(batch).filter(|it| it.is_usual)?;
        batch.spans_around(at, tiers, |it| batch.is_untaken(it)).last()
    }
}

impl Batch {
    /// Whether a job that is [untaken](Self::is_untaken) has its inputs.
    fn is_ready(&self, at: Position) -> bool {
        self.jobs.contains_key(&at) || at.is_leaf() && self.is_queued(at)
    }

    /// Whether the job is unproved, has had no offer, and lies inside no lease.
    pub(crate) fn is_untaken(&self, at: Position) -> bool {
        let is_covered_from = |height| {
            let below = self.jobs.get(&lead(JobSpan { top: at, height }));
            let mut shapes = below.into_iter().flat_map(Job::live).filter_map(|it| it.shape());
            shapes.any(|it| it.span.contains(at))
        };
        !self.is_proved(at)
            && self.jobs.get(&at).is_none_or(|job| job.offers == 0)
            && !(1..=at.level).any(is_covered_from)
    }
}
