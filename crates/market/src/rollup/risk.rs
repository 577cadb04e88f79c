//! Which open batches are late, or expected to be. It informs readers, and decides nothing.

use coppice_proof::{RollupName, Sequence};
use coppice_scheduler::Scheduler;
use serde::{Deserialize, Serialize};

use super::{Rollup, Rollups};
use crate::{BatchView, Timestamp};

/// How many rollups with open batches one page covers. It bounds the time for which a reader holds
/// the market, since each estimate walks a tree.
const ROLLUPS_PER_PAGE: usize = 50;
/// How many of a rollup's oldest open batches are estimated, besides its newest. The oldest have
/// the nearest deadlines, and the newest has the most work ahead of it.
const OLDEST_CHECKED: usize = 7;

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

impl Rollups {
    pub(crate) fn at_risk(
        &self,
        after: Option<RollupName>,
        scheduler: &Scheduler,
        now: Timestamp,
    ) -> AtRiskPage {
        let is_wanted = |it: &&Rollup| it.backlog() > 0 && Some(it.registration.name) > after;
        let mut rest = self.iter().filter(is_wanted);
        let page = Vec::from_iter(rest.by_ref().take(ROLLUPS_PER_PAGE));
        AtRiskPage {
            batches: page.iter().filter_map(|it| it.oldest_at_risk(scheduler, now)).collect(),
            rollups_checked: page.len() as u32,
            next: rest.next().and(page.last()).map(|last| last.registration.name),
        }
    }
}

impl Rollup {
    fn oldest_at_risk(&self, scheduler: &Scheduler, now: Timestamp) -> Option<BatchView> {
        let newest = self.next_sequence.0 - 1;
        let numbers = (self.next_final.0..newest).take(OLDEST_CHECKED).chain([newest]);
        let batches = numbers.filter_map(|number| self.batches.get(&Sequence(number)));
        batches.map(|batch| batch.view(scheduler, now)).find(BatchView::is_at_risk)
    }
}
