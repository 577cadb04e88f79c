//! What this replica can say of a request before it goes to the log.

use coppice_consensus::Haste;
use coppice_market::{Market, Preview, Receipt, Refusal, RefusalCode};
use coppice_protocol::log::{Record, Request};
use coppice_protocol::{ApiError, Draft, SignedRequest};

use super::Writes;

impl Writes {
    /// Fails as `draft` would if it were signed and sent now, as far as the market can tell.
    pub async fn preview(&self, draft: &Draft) -> Result<(), ApiError> {
        let request = Request::new(draft.suppose_signed()?)?;
        let is_priced = |refusal: &ApiError| {
            refusal.is(RefusalCode::FeeTooHigh) || refusal.is(RefusalCode::InsufficientFunds)
        };
        let judge = async {
            let answer = self.screen(&request).await;
            if let (Request::Submit(signed), Some(contents)) = (&request, &draft.contents)
                && answer.as_ref().map_or_else(is_priced, Option::is_none)
            {
                // A batch that has been accepted meanwhile has spent the balance itself.
                let check = |market: &Market| match market.preview_submission(signed) {
                    Ok(Preview::Answered(_)) | Err(Refusal::Forgotten) => Ok(()),
                    _ => market.check_stated_funds(signed, contents),
                };
                self.replica.look(check).await?;
            }
            answer.map(drop)
        };
        self.replica.answer(judge).await
    }

    /// Keeps what cannot succeed out of the log and off the disks. Gives the receipt of a request
    /// that has been applied before, and nothing if the request should go ahead.
    /// That is this replica's word alone, until the caller has it confirmed.
    pub(super) async fn screen(&self, request: &Request) -> Result<Option<Receipt>, ApiError> {
        self.replica.until_batch_is_known(request).await;
        let preview = |market: &Market| match request {
            Request::Submit(_) => request.preview(market),
            _ => self.replica.preview(request, market),
        };
        let preview = || self.replica.look(preview);
        let preview = match preview().await {
            Err(_) => {
                self.log.barrier().await?;
                preview().await
            }
            hopeful => hopeful,
        };
        match preview {
            Ok(Preview::Vet(_)) => {
                self.replica.check_start(request, &self.storage).await.map(|()| None)
            }
            Ok(Preview::Answered(receipt)) => Ok(Some(receipt)),
            Err(refusal) => self.conclude(request, Err(refusal)).await.map(Some),
        }
    }

    /// The same, but a batch may go ahead before its turn.
    pub(super) async fn screen_unless_early(
        &self,
        request: &Request,
    ) -> Result<Option<Receipt>, ApiError> {
        if self.replica.may_vet_early(request).await {
            Ok(None)
        } else {
            self.screen(request).await
        }
    }

    /// The same, but an abandon that is too early is refused only once it is void.
    pub(super) async fn screen_signed(
        &self,
        request: &Request,
        sealed: &SignedRequest,
    ) -> Result<Option<Receipt>, ApiError> {
        let answer = self.screen(request).await;
        if let (Request::Abandon(signed), Err(error)) = (request, &answer)
            && (error.is(RefusalCode::NothingToAbandon) || error.is(RefusalCode::WrongEpoch))
        {
            if self.replica.look(|market| market.can_void(signed)).await {
                let _turn = self.turn_for(request).await;
                _ = self
                    .log
                    .commit_one(&Record::VoidAbandon(sealed.clone()), Haste::Urgent)
                    .await?;
            }
            // Its batch may have come first.
            return self.screen(request).await;
        }
        answer
    }
}
