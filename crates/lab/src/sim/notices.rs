//! What gateways do for tight batches: they give notices, and hold deliveries until their offers are made.
//!
//! The market says who has each notice and what it holds, as it does for a real coordinator.

use std::time::Duration;

use coppice_market::{Blob, Child, LeaseId};
use coppice_proof::{Digest, JobId, ProofId};
use rustc_hash::FxHashMap;

use super::hosts::{Client, Line};
use super::proofs::Proof;
use super::pushes::Push;
use super::requests::Notice;
use super::{Happening, World};

#[derive(Default)]
pub(super) struct Notices {
    /// The first proof of each job that the next merge's gateway has found valid, until its lease ends.
    checked: FxHashMap<JobId, (LeaseId, Child)>,
    /// The prover and the inputs of each unproved merge's latest notice.
    given: FxHashMap<JobId, (usize, Option<Digest>)>,
}

impl World<'_> {
    /// The prover that has been told the notice of this offer.
    pub(super) fn noticed(&self, offer: LeaseId) -> Option<usize> {
        self.notices.given.get(&offer.job).filter(|_| offer.attempt == 0).map(|it| it.0)
    }

    /// A valid proof takes `delay` to reach the gateway of `line` and to be checked. It goes on to the next merge's gateway.
    pub(super) fn spread(&mut self, lease: LeaseId, proof: Proof, line: Line, mut delay: Duration) {
        if self.market.is_tight(lease.job.batch) {
            let merger = self.market.noticed_above(lease.job).map(|it| self.prover_numbers[&it]);
            let merger = merger.and_then(|it| self.connections.line(Client::Prover(it)));
            // Its bytes are one of the copies that every member gets.
            if merger.is_none_or(|it| it.gateway != line.gateway) {
                let other = merger.map_or(line.gateway, |it| it.gateway);
                let bytes = self.proof_bytes(lease.job);
                delay += self.copy_arrives([line.gateway, other], bytes)
                    + self.wait_at_one_member(Push::of_proof(bytes, true));
            }
            self.after(delay, Happening::Checked(lease, proof.children.map(Box::new)));
        }
    }

    pub(super) fn note_checked(&mut self, lease: LeaseId, children: Option<[ProofId; 2]>) {
        let Some(task) = self.market.task(lease, children) else { return };
        let blob = Blob { digest: task.digest(), size: self.proof_bytes(lease.job) };
        let child = Child { task, id: ProofId(blob.digest), blob };
        self.notices.checked.entry(lease.job).or_insert((lease, child));
        self.give_notice(lease.job);
    }

    pub(super) fn forget_checked(&mut self, lease: LeaseId, has_won: bool) {
        if self.notices.checked.get(&lease.job).is_some_and(|it| it.0 == lease) {
            self.notices.checked.remove(&lease.job);
        }
        if has_won {
            self.notices.given.remove(&lease.job);
        }
        if self.market.has_short_window() {
            self.give_notice(lease.job);
        }
    }

    fn give_notice(&mut self, child: JobId) {
        let checked = |job| self.notices.checked.get(&job).map(|it| it.1.clone());
        let Some((notice, _)) = self.market.notice_above(child, checked) else { return };
        let prover = self.prover_numbers[&(notice.prover(), notice.machine)];
        let given = (prover, notice.input_digest);
        if let Some(line) = self.connections.line(Client::Prover(prover))
            && self.notices.given.insert(notice.lease.job, given) != Some(given)
        {
            // Its inputs are pushed with it, and are timed as it is taken.
            let delay = self.hop(line);
            self.after(delay, Happening::Notice(line, Notice::Ahead(Box::new(notice))));
        }
    }
}
