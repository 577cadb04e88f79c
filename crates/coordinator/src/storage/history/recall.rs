//! What a request needs from history: the answer that it had the first time, or a final state.

use coppice_market::{Receipt, Refusal, Rewind};
use coppice_protocol::ApiError;
use coppice_protocol::log::Request;

use super::stored::Stored;
use crate::storage::{Storage, Unavailable};

impl Storage {
    /// Answers a request that the market has [forgotten](Refusal::Forgotten).
    pub(crate) async fn recall(&self, request: &Request) -> Result<Receipt, ApiError> {
        // The market does not remember how many offers a finished job had, so a lease that it has
        // forgotten may be one that never was.
        let lease = async |id| -> Result<_, ApiError> {
            Ok(self.lease(id).await?.ok_or(Refusal::UnknownLease(id))?)
        };
        let answer = match request {
            Request::Order(signed) => {
                let record = self.order(signed.account, signed.request.nonce).await?;
                record.map(|record| record.answer(signed))
            }
            Request::Submit(signed) => {
                // If no batch had this name, the number or the epoch has gone by without one.
                let batch = signed.request.batch;
                let record = self.batch(batch).await?.ok_or(Refusal::WrongEpoch(batch.rollup))?;
                Some(record.answer(&signed.request))
            }
            Request::Abandon(signed) => {
                // The first batch shows whether this is the request that ended the epoch.
                let end = self.end_of_epoch(signed.request.rollup, signed.request.epoch).await?;
                end.map(|end| {
                    signed
                        .request
                        .answer(&[end.first.load()])
                        .and(Ok(Receipt::Abandoned(end.receipt.load())))
                })
            }
            Request::Claim(signed) => Some(lease(signed.request.lease).await?.answer_claim(signed)),
            Request::GiveBack(signed) => {
                Some(lease(signed.request.lease).await?.answer_give_back(signed))
            }
            Request::Deliver(signed) => {
                Some(lease(signed.request.lease).await?.answer_delivery(signed))
            }
            Request::Announce(_) | Request::Consent(_) | Request::Amend(_) | Request::Upload(_) => {
                None
            }
        };
        Ok(answer.ok_or_else(missing_from_history)??)
    }

    /// Refuses a submission whose [`Rewind`] names a state in which that final batch did not end.
    /// The market has found the batch to be final, and does not remember its state.
    pub(crate) async fn check_rewind(&self, request: &Request) -> Result<(), ApiError> {
        if let Request::Submit(signed) = request
            && let Some(Rewind { after: Some(sequence), state }) = signed.request.rewind
        {
            let rollup = signed.request.batch.rollup;
            let record = self.final_batch(rollup, sequence).await?;
            if record.ok_or_else(missing_from_history)?.admission.end != state {
                return Err(Refusal::BadRewind(rollup).into());
            }
        }
        Ok(())
    }
}

/// The market knows of something that history should hold, and does not.
pub(crate) fn missing_from_history() -> ApiError {
    ApiError::unavailable("this node's history lacks the answer")
}

impl From<Unavailable> for ApiError {
    fn from(error: Unavailable) -> ApiError {
        ApiError::unavailable(error)
    }
}
