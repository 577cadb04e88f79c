//! A refusal stands only if the request has not applied before.
//!
//! The market refuses a repeat that it has forgotten, and one whose key has since been revoked.
//! Records do not name their signer, so a repeat is answered for any key that the account has had.
//! Releases before 0.3 forgot their revoked keys, so what may date from their time is answered for any key.

use coppice_market::{Abandon, Market, Preview, Receipt, Refusal, UploadTarget};
use coppice_proof::{BatchId, Sequence};
use coppice_protocol::ApiError;
use coppice_protocol::log::Request;

use super::Writes;
use crate::replica::Outcome;

impl Writes {
    /// The answer to a request of which the market has made this `outcome`.
    pub(super) async fn conclude(
        &self,
        request: &Request,
        outcome: Outcome,
    ) -> Result<Receipt, ApiError> {
        match outcome {
            Err(Refusal::Forgotten) => Box::pin(self.storage.recall(request)).await,
            Err(refusal @ Refusal::NotAuthorized { account, signer }) => {
                let may_have_signed = |market: &Market| {
                    market.may_have_revoked(account, signer) || may_be_inherited(request, market)
                };
                if !self.replica.look(may_have_signed).await {
                    return Err(refusal.into());
                }
                Ok(Box::pin(self.first_answer(request)).await?.ok_or(refusal)?)
            }
            outcome => Ok(outcome?),
        }
    }

    /// The receipt of the account's own request, if the market or history shows that it has applied.
    async fn first_answer(&self, request: &Request) -> Result<Option<Receipt>, ApiError> {
        // No hot key has ever given an order, and an announcement starts work.
        if let Request::Order(_) | Request::Announce(_) = request {
            return Ok(None);
        }
        let own = request.clone().as_if_by_owner();
        let answer = match self.replica.look(|market| own.preview(market)).await {
            Ok(Preview::Answered(receipt)) => Ok(receipt),
            Err(Refusal::Forgotten) if self.may_have_applied(&own).await? => {
                self.storage.recall(&own).await
            }
            Ok(Preview::Vet(_)) | Err(_) => return Ok(None),
        };
        match answer {
            Err(unknown) if unknown.retryable => Err(unknown),
            Ok(Receipt::NotNeeded) | Err(_) => Ok(None),
            Ok(receipt) => Ok(Some(receipt)),
        }
    }

    /// History has a receipt for the give-back of any lease that has left no record.
    async fn may_have_applied(&self, request: &Request) -> Result<bool, ApiError> {
        let Request::GiveBack(signed) = request else { return Ok(true) };
        Ok(self.storage.lease(signed.request.lease).await?.is_some())
    }
}

/// Whether a hot key may have had this request applied before release 0.3.
fn may_be_inherited(request: &Request, market: &Market) -> bool {
    market.is_inherited(match request {
        Request::Submit(signed) => signed.request.batch,
        Request::Claim(signed) => signed.request.lease.job.batch,
        Request::Deliver(signed) => signed.request.lease.job.batch,
        Request::GiveBack(signed) => signed.request.lease.job.batch,
        // An abandon comes after every batch of the epoch that it ends.
        Request::Abandon(signed) => {
            let Abandon { rollup, epoch, .. } = signed.request;
            BatchId { rollup, epoch, sequence: Sequence(u64::MAX) }
        }
        Request::Upload(signed) => match signed.request.target {
            UploadTarget::Witness(batch) => batch,
            UploadTarget::Program(rollup) => return market.is_inherited_rollup(rollup),
        },
        Request::Order(_) | Request::Announce(_) | Request::Consent(_) | Request::Amend(_) => {
            return false;
        }
    })
}
