//! What a request needs from history: the answer that it had the first time, or where its batch may start.

use coppice_market::{
    BatchChange, LeaseId, LeaseOutcome, LeaseRecord, Receipt, Refusal, Rewind, StartInDoubt,
};
use coppice_proof::RollupName;
use coppice_protocol::log::Request;
use coppice_protocol::{ApiError, MAX_PAGE};

use super::stored::Stored;
use crate::storage::{Storage, Unavailable};

impl Storage {
    /// Answers a request that the market has [forgotten](Refusal::Forgotten).
    pub(crate) async fn recall(&self, request: &Request) -> Result<Receipt, ApiError> {
        // The market does not remember how many offers a finished job had, so a lease that it has
        // forgotten may be one that never was. A later attempt may be an unclaimed offer that left no record.
        let lease = async |id: LeaseId| -> Result<_, ApiError> {
            match self.lease(id).await? {
                None if id.attempt < LeaseRecord::PAID_ATTEMPTS => {
                    Err(Refusal::UnknownLease(id).into())
                }
                record => Ok(record),
            }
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
            Request::Claim(signed) => {
                let record = lease(signed.request.lease).await?;
                Some(record.map_or(Ok(Receipt::NotNeeded), |it| it.answer_claim(signed)))
            }
            Request::GiveBack(signed) => {
                let record = lease(signed.request.lease).await?;
                let is_repeat = self.was_given_back(signed.request.lease).await?;
                Some(
                    record
                        .map_or(Ok(Receipt::Applied), |it| it.answer_give_back(signed, is_repeat)),
                )
            }
            Request::Deliver(signed) => {
                let id = signed.request.lease;
                let lapsed = Refusal::LeaseEnded { lease: id, outcome: LeaseOutcome::Lapsed };
                Some(lease(id).await?.map_or(Err(lapsed), |it| it.answer_delivery(signed)))
            }
            Request::Announce(_) | Request::Consent(_) | Request::Amend(_) | Request::Upload(_) => {
                None
            }
        };
        Ok(answer.ok_or_else(missing_from_history)??)
    }

    /// Refuses a [`Rewind`] that names a state in which that final batch did not end.
    /// The market has found the batch to be final, and does not remember its state.
    pub(crate) async fn check_final_state(
        &self,
        rollup: RollupName,
        rewind: Option<Rewind>,
    ) -> Result<(), ApiError> {
        if let Some(Rewind { after: Some(sequence), state }) = rewind {
            let record = self.final_batch(rollup, sequence).await?;
            if record.ok_or_else(missing_from_history)?.admission.end != state {
                return Err(Refusal::BadRewind(rollup).into());
            }
        }
        Ok(())
    }

    /// Whether a rewind has been abandoned since the rollup's last admission.
    ///
    /// It reads back from the last event in growing pages, since old ones may be in a store that is out.
    pub(crate) async fn has_undone_rewind(&self, doubt: StartInDoubt) -> Result<bool, ApiError> {
        let StartInDoubt { batch, next_cursor, .. } = doubt;
        let unknown = || {
            ApiError::unavailable(
                "the history that says whether a rewind was abandoned cannot be read; name the batch's start",
            )
        };
        let mut end = next_cursor;
        while end > 0 {
            let size = (next_cursor - end).clamp(1, MAX_PAGE as u64).min(end);
            end -= size;
            let page = self.rollup_events(batch.rollup, end, size as usize).await.ok();
            let page = page.filter(|it| it.len() as u64 == size).ok_or_else(unknown)?;
            for event in page.iter().rev() {
                let admission = event.batch.admission;
                if event.change == BatchChange::Admitted || admission.batch.epoch == batch.epoch {
                    return Ok(false);
                }
                if event.change == BatchChange::Abandoned && admission.rewind.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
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
