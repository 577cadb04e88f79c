//! A proved batch becomes final once a majority has its final proof on its own disks.
//!
//! Where that is the root's proof, members take custody as they vet it. Otherwise, and for a batch
//! that has waited for an earlier one, it takes a round of its own.

use coppice_market::{Blob, Command, Event, is_long};
use coppice_proof::BatchId;

use super::{Happening, World};

impl World<'_> {
    /// The batch of whose final proof the members took custody while they vetted this `command`, if its turn has come.
    pub(super) fn custody_by_vetting(&self, command: &Command) -> Option<BatchId> {
        let Command::Deliver(vetted) = command else { return None };
        let job = vetted.signed.request.lease.job;
        (self.rollup_of(job).is_recursive() && !self.market.awaits_custody(job.batch))
            .then_some(job.batch)
    }

    /// Starts a round for each batch that has just come to await custody, but for the `vetted` one.
    pub(super) fn call_for_custody(&mut self, vetted: Option<BatchId>, events: &mut Vec<Event>) {
        for command in self.market.ideal_custody() {
            let Command::Custody(custody) = command else { continue };
            if Some(custody.batch) == vetted {
                self.market.apply(command, events).expect("a member may testify");
            } else if self.in_custody_round.insert(custody.batch) {
                self.start_custody_round(custody.batch, custody.final_proof);
            }
        }
    }

    /// A member hears of the win, pulls the parts that it lacks, and has its verdict ordered.
    fn start_custody_round(&mut self, batch: BatchId, root: Option<Blob>) {
        let member = (self.cluster.last_leader + 1) % self.scenario.coordinators;
        let has_parts = self.rollups[self.rollup_numbers[&batch.rollup]].is_recursive();
        let pulling = if !has_parts && root.is_some_and(is_long) { 2 } else { 0 };
        let delay = self.relay(member) + self.far_hops(pulling) + self.ordering(member);
        self.after(delay, Happening::Custody(batch));
    }

    pub(super) fn commit_custody(&mut self, batch: BatchId) {
        let is_its = |it: &Command| matches!(it, Command::Custody(it) if it.batch == batch);
        for command in self.market.ideal_custody().into_iter().filter(is_its) {
            self.apply(command).expect("a member may testify");
        }
        self.in_custody_round.remove(&batch);
    }
}
