//! Custody of a final proof, taken while that proof is vetted as its batch's root.
//!
//! That spares the batch a round of its own through the log. It is only a shortcut: whatever it leaves
//! undone is for the [custodian](crate::chores::Custodian).

use std::sync::Arc;

use coppice_market::{LeaseTime, Market};
use coppice_proof::Digest;
use coppice_protocol::log::{Attestation, Request};

use super::{Case, Examiner};

impl Examiner {
    /// Syncs a valid proof on this node's own disk `until` then, if it may become a final proof. Gives the
    /// subject that says so. Its bytes may have been on a worker so far.
    pub(super) async fn take_custody(
        &self,
        case: &Arc<Case>,
        until: LeaseTime,
        reserved: u64,
    ) -> Option<Digest> {
        let Request::Deliver(signed) = &case.request else { return None };
        let (job, proof) = (signed.request.lease.job, signed.request.proof);
        let is_awaited = |market: &Market| market.awaits_final_proof(job);
        (job.position.index == 0 && self.replica.look(is_awaited).await).then_some(())?;
        // Its batch has reserved space for one final proof, and this may be one of many that lose.
        self.has_space_to_lend(case, reserved).then_some(())?;
        let content = self.storage.workers.content(&case.body).await?;
        let is_synced = self.storage.put_if_space(content, until).await.ok()?;
        is_synced.then(|| Attestation::custody_subject(job.batch, proof))
    }
}
