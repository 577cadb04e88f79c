//! Which open batches are late, or expected to be. It informs readers, and decides nothing.

use coppice_proof::RollupName;
use serde::{Deserialize, Serialize};

use super::Rollup;
use crate::{BatchView, Market};

/// How many rollups with open batches one page covers. It bounds the time for which a reader holds
/// the market, since each batch that is found is described job by job.
const ROLLUPS_PER_PAGE: usize = 50;
/// A page takes no more rollups once it has this many open batches, since each is estimated.
const BATCHES_PER_PAGE: u64 = 10_000;

/// The batches at risk in some rollups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AtRiskPage {
    /// For each rollup that has any, its oldest batch that is late, is expected after its deadline,
    /// or has no estimate.
    pub batches: Vec<BatchView>,
    /// How many rollups with open batches this page covers.
    pub rollups_checked: u32,
    /// The next page's `after`, unless this is the last.
    pub next: Option<RollupName>,
}

impl Market {
    /// The batches at risk, in a page of the rollups whose names come `after`.
    pub fn batches_at_risk(&self, after: Option<RollupName>) -> AtRiskPage {
        let mut rest = self.rollups.after(after).filter(|it| it.backlog() > 0);
        let (mut page, mut batches) = (Vec::new(), 0);
        while page.len() < ROLLUPS_PER_PAGE
            && batches < BATCHES_PER_PAGE
            && let Some(rollup) = rest.next()
        {
            batches += rollup.backlog();
            page.push(rollup);
        }
        AtRiskPage {
            batches: page.iter().filter_map(|it| self.oldest_at_risk(it)).collect(),
            rollups_checked: page.len() as u32,
            next: rest.next().and(page.last()).map(|last| last.registration.name),
        }
    }

    fn oldest_at_risk(&self, rollup: &Rollup) -> Option<BatchView> {
        let mut times = self.scheduler.times_to_final(rollup.registration.name);
        let (id, _) = times.find(|&(id, time)| {
            rollup.find_batch(id).is_some_and(|batch| self.outline(batch, time).is_at_risk())
        })?;
        self.batch(id)
    }
}
