//! Witnesses that come before the log has accepted their batch, and so share its round of vetting.
//!
//! The market awaits no such witness yet. But a node that has voted for the batch has read its plan, has
//! found that its operator can pay, and has [reserved](super::reservations) space for every witness. So that
//! node takes the witness as if the market awaited it. A verdict on it counts once the batch is accepted.

use std::time::Duration;

use coppice_market::{Market, Preview, Refusal, UploadTarget};
use coppice_proof::BatchId;
use coppice_protocol::log::{Request, Terms};

use super::Replica;

/// How long a witness waits for its batch. That outlasts an election.
const BATCH_PATIENCE: Duration = Duration::from_secs(2);

/// The batch whose witness a request uploads.
pub(crate) fn batch_of_witness(request: &Request) -> Option<BatchId> {
    let Request::Upload(signed) = request else { return None };
    let UploadTarget::Witness(batch) = signed.request.target else { return None };
    Some(batch)
}

impl Replica {
    /// What `market` would make of a request, if it had accepted the batches that this node has voted for.
    pub(crate) fn preview(
        &self,
        request: &Request,
        market: &Market,
    ) -> Result<Preview<Terms>, Refusal> {
        match request.preview(market) {
            Err(Refusal::NotAwaited) if self.has_voted_for_witness(request, market) => {
                Ok(Preview::Vet(Terms::Upload))
            }
            Err(gap @ Refusal::SequenceGap { .. }) => {
                let task = self.follows_vote(request, market).ok_or(gap)?;
                Ok(Preview::Vet(Terms::Batch(task)))
            }
            preview => preview,
        }
    }

    fn has_voted_for_witness(&self, request: &Request, market: &Market) -> bool {
        let batch = batch_of_witness(request).filter(|batch| market.is_to_come(*batch));
        let Some((batch, witness)) = batch.zip(request.blob()) else { return false };
        self.reservations.lock().covers(request.account(), batch, witness)
    }

    /// Holds an early witness back for a while, until its batch has this node's vote or is accepted.
    pub(crate) async fn until_batch_is_known(&self, request: &Request) {
        self.hold_witness(request, |market| self.preview(request, market)).await;
    }

    /// The same until its batch is accepted. Says whether the market then has a use for the witness.
    pub(crate) async fn until_batch_is_accepted(&self, request: &Request) -> bool {
        self.hold_witness(request, |market| request.preview(market)).await
    }

    async fn hold_witness(
        &self,
        request: &Request,
        preview: impl Fn(&Market) -> Result<Preview<Terms>, Refusal>,
    ) -> bool {
        let Some(batch) = batch_of_witness(request) else { return false };
        let is_wanted = |market: &Market| match preview(market) {
            Err(Refusal::NotAwaited) if market.is_to_come(batch) => None,
            preview => Some(preview.is_ok()),
        };
        self.hold(BATCH_PATIENCE, is_wanted).await
    }
}
