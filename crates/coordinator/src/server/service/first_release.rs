//! What a client of release 0.1 is shown.
//!
//! That client drops a whole answer if one tree in it is too deep. Its audit takes any fee or slash
//! that its own rules do not explain for theft. So that other accounts cannot break it:
//!
//! - The lists in which it looks for its own rollups and leases leave out the deep trees.
//! - Any other record that it would misread is refused, with the advice to upgrade.
//!
//! No record is altered, and all other clients get everything.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use coppice_market::{Evidence, Market, ProverView, Reason, RollupView, Rules, Slash};
use coppice_proof::{Depth, RollupName};
use coppice_protocol::{ApiError, ErrorCode, LedgerPage, LedgerQuery, MAX_PAGE};

use super::Service;
use super::read_costs::LOOKUP_COST;

/// The most levels of merges that release 0.1 can decode.
const DEEPEST: u8 = 8;
/// So many rollups in memory cost as much to look at as one record in history.
const ROLLUPS_PER_LOOKUP: u64 = 16;

fn needs_upgrade(what: &str) -> ApiError {
    let message = format!("release 0.1 cannot {what}; upgrade this program to 0.2.0 or later");
    ApiError::new(ErrorCode::Unsupported, message)
}

impl Service {
    fn is_first_release(&self) -> bool {
        self.visitor.first_sdk.get().is_some()
    }

    /// Whether the client can decode a tree of this `depth`.
    pub(super) fn can_read(&self, depth: Depth) -> bool {
        depth.get() <= DEEPEST || !self.is_first_release()
    }

    pub(super) fn check_depth(&self, depth: Depth) -> Result<(), ApiError> {
        let refusal = || needs_upgrade("read a tree of over 256 leaves");
        self.can_read(depth).then_some(()).ok_or_else(refusal)
    }

    pub(super) fn check_evidence_depth(&self, slash: &Slash) -> Result<(), ApiError> {
        match &slash.evidence {
            Evidence::Forgery { task, .. } => self.check_depth(task.profile.depth),
            Evidence::Expiry { .. } => Ok(()),
        }
    }

    /// Leaves out the jobs that the client cannot decode. Its own machine is offered none of those.
    pub(super) fn trim_assignments(&self, prover: &mut ProverView) {
        prover.assignments.retain(|it| self.can_read(it.task.profile.depth));
    }

    /// A page of the rollups that the client is shown.
    pub(super) async fn shown_rollups(
        &self,
        after: Option<RollupName>,
    ) -> Result<Vec<RollupView>, ApiError> {
        if !self.is_first_release() {
            return self.node.reads.rollups(after).await;
        }
        let (page, all) = self.node.core.log.consult(|it| shallow_rollups(it, after)).await?;
        // The next call waits for the debt, since this one holds a turn to read.
        drop(self.visitor.charge(all / ROLLUPS_PER_LOOKUP * LOOKUP_COST));
        Ok(page)
    }

    pub(super) fn note_reading_of_totals(&self) {
        self.visitor.first_sdk.get().inspect(|it| it.has_read_totals.store(true, Relaxed));
    }

    /// Refuses the first release's audit a `page` that it would misjudge. Only an audit reads the
    /// totals, and then everybody's entries with no limit. Other readers take any entry.
    pub(super) async fn check_audited_page(
        &self,
        query: LedgerQuery,
        page: &LedgerPage,
    ) -> Result<(), ApiError> {
        let is_audit = (query.account, query.limit) == (None, 0)
            && self.visitor.first_sdk.get().is_some_and(|it| it.has_read_totals.load(Relaxed));
        if !is_audit {
            return Ok(());
        }
        if page.entries.iter().any(|it| matches!(it.reason, Reason::ProgramFee(_))) {
            return Err(needs_upgrade("audit a program's fee"));
        }
        self.check_unamended(|rules| (rules.order_fee, rules.registration_fee)).await
    }

    /// Refuses the first release evidence that it would call unfounded.
    pub(super) async fn check_evidence(&self, slash: &Slash) -> Result<(), ApiError> {
        if !self.is_first_release() {
            return Ok(());
        }
        self.check_evidence_depth(slash)?;
        match &slash.evidence {
            Evidence::Expiry { .. } => {
                self.check_unamended(|rules| (rules.slash_delay, rules.working_stake())).await
            }
            Evidence::Forgery { task, .. }
                if self.node.genesis().catalog().has(task.profile.system) =>
            {
                self.check_unamended(|rules| rules.forgery_slash(rules.working_stake())).await
            }
            Evidence::Forgery { .. } => Err(needs_upgrade("judge a proof of an added system")),
        }
    }

    /// Refuses unless this `part` of the rules has always been as in the genesis file.
    async fn check_unamended<T: PartialEq>(&self, part: fn(&Rules) -> T) -> Result<(), ApiError> {
        let amendments = self.node.reads.rulebook().await?.amendments;
        let first = &self.node.genesis().rules;
        let mut rules = first.clone();
        for amendment in amendments.chunks(1) {
            rules = rules.amended_by(amendment);
            if part(&rules) != part(first) {
                return Err(needs_upgrade("judge fees and slashes by amended rules"));
            }
        }
        Ok(())
    }
}

/// A page without the deep rollups, and the number of all rollups. The command line submits to an
/// operator's only rollup, so one is left out too if it would falsely seem to be that.
fn shallow_rollups(market: &Market, after: Option<RollupName>) -> (Vec<RollupView>, u64) {
    let is_shallow = |rollup: &RollupView| rollup.registration.profile.depth.get() <= DEEPEST;
    let mut counts = BTreeMap::<_, (u64, u64)>::new();
    for rollup in market.rollups() {
        let (shallow, all) = counts.entry(rollup.operator).or_default();
        (*shallow, *all) = (*shallow + u64::from(is_shallow(&rollup)), *all + 1);
    }
    let is_shown = |it: &RollupView| is_shallow(it) && !matches!(counts[&it.operator], (1, 2..));
    let page = market.rollups_after(after).filter(is_shown).take(MAX_PAGE).collect();
    (page, counts.values().map(|(_, all)| all).sum())
}
