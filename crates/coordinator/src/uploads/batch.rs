//! A holder's vote on a batch, which also reserves disk space for it.
//!
//! Nothing of a batch is written before that, so one that is malformed or unpaid costs no disk.

use std::sync::Arc;

use coppice_market::{
    BatchFinding, BatchTask, LeaseTime, Market, Preview, Refusal, Signed, Submission,
};
use coppice_proof::{Address, CheckError};
use coppice_protocol::ApiError;
use coppice_protocol::log::{Request, Subject};
use coppice_worker::Content;
use tokio::sync::oneshot;

use super::{Upload, Uploads};
use crate::replica::{Answer, Denial, Holding, Reservation, Spare};

impl Uploads {
    /// Becomes a holder of a batch that `sender` brought, and votes on it. The work goes on if the
    /// answer is dropped. Gives nothing if the market has no place for the batch.
    pub(super) async fn hold_batch(
        self: &Arc<Self>,
        upload: &Arc<Upload>,
        content: Content,
        sender: Address,
    ) -> Result<Option<(Arc<Holding>, oneshot::Receiver<Answer>)>, ApiError> {
        let Request::Submit(signed) = &upload.request else { return Err(ApiError::misdirected()) };
        let hold = |market: &Market| match market.preview_submission(signed) {
            Ok(Preview::Check(task)) => {
                let held = self.replica.holdings.lock().hold(&upload.request, sender, market);
                held.map(|holding| Some((holding, task)))
            }
            _ => Ok(None),
        };
        let Some((holding, task)) = self.replica.look(hold).await? else {
            self.keep_if_accepted(upload, content).await;
            return Ok(None);
        };
        let (answer, answered) = oneshot::channel();
        let (uploads, upload, held) = (self.clone(), upload.clone(), holding.clone());
        self.tasks.spawn(async move {
            let said = uploads.vote_on_batch(&upload, &held, task, &content).await;
            if said.is_none() {
                uploads.keep_if_accepted(&upload, content).await;
            }
            let _ = answer.send(said.unwrap_or(Answer::Abstains));
        });
        Ok(Some((holding, answered)))
    }

    async fn vote_on_batch(
        &self,
        upload: &Upload,
        holding: &Holding,
        task: BatchTask,
        content: &Content,
    ) -> Option<Answer> {
        let Request::Submit(signed) = &upload.request else { return None };
        self.storage.check_rewind(&upload.request).await.ok()?;
        // Clients resend when answers are slow. That must not cost another check.
        let describe = async || match self
            .storage
            .workers
            .local
            .checkers
            .describe(task, content.bytes().clone())
            .await
        {
            Ok(finding) => Ok(Ok(Box::new(finding))),
            Err(CheckError::Rejected(reason)) => Ok(Err(reason)),
            Err(unavailable) => Err(unavailable),
        };
        let finding = match holding.description.get_or_try_init(describe).await.ok()? {
            Ok(finding) => finding.clone(),
            Err(reason) => return Some(Answer::Unprovable(reason.clone())),
        };
        let reserve = |market: &Market| self.reserve(upload, signed, &finding, market);
        let (now, expires_at) = match self.replica.look(reserve).await {
            Ok(times) => times,
            Err(answer) => return answer,
        };
        if !self.storage.put_if_space(content.clone(), now).await.ok()? {
            return Some(Answer::NoSpace);
        }
        self.replica.reservations.lock().note_stored(signed.digest, upload.blob.size);
        let submission = upload.sealed.clone();
        self.log.vote(Subject::Batch { submission, finding, expires_at }).await;
        Some(Answer::Holds)
    }

    /// Gives the lease clock, and when the vote is to expire.
    fn reserve(
        &self,
        upload: &Upload,
        signed: &Signed<Submission>,
        finding: &BatchFinding,
        market: &Market,
    ) -> Result<(LeaseTime, LeaseTime), Option<Answer>> {
        let Ok(Preview::Check(_)) = market.preview_submission(signed) else { return Err(None) };
        match market.check_batch_funds(signed, finding) {
            Err(Refusal::InsufficientFunds { needed, .. }) => Err(Some(Answer::Unpaid(needed))),
            checked => checked.or(Err(None)),
        }?;
        let (batch, expires_at) =
            (signed.request.batch, market.lease_time() + market.rules().verdict_lifetime);
        let spare = Spare::of(&self.storage, market);
        let bytes = spare.cost(market.space_for_batch(&signed.request, finding));
        let reservation =
            Reservation { account: signed.account, batch, bytes, stored: 0, expires_at };
        let (spare, taken) = (spare.bytes(), spare.cost(market.space_taken_by(signed.account)));
        let reserved =
            self.replica.reservations.lock().reserve(signed.digest, reservation, spare, taken);
        reserved.map_err(|denial| match denial {
            Denial::NoSpace => {
                self.replica.activity.note_no_space();
                Some(Answer::NoSpace)
            }
            Denial::AtCap => None,
        })?;
        self.replica.holdings.lock().keep(&upload.request, expires_at).ok_or(None)?;
        Ok((market.lease_time(), expires_at))
    }

    /// It is too late for a vote, but to keep the bytes saves fetching them again.
    async fn keep_if_accepted(&self, upload: &Upload, content: Content) {
        let accepted_by = |market: &Market| {
            matches!(upload.request.preview(market), Ok(Preview::Answered(_)))
                .then(|| market.lease_time())
        };
        if let Some(now) = self.replica.look(accepted_by).await {
            let _ = self.storage.put_if_space(content, now).await;
        }
    }
}
