//! Whether a batch that has passed its check gets this node's vote, and with it disk space.
//!
//! Nothing of a batch is written before that, so one that is malformed or unpaid costs no disk.

use coppice_market::{
    BatchFinding, Footprint, Market, Preview, Refusal, Signed, Submission, Upload, UploadTarget,
};
use coppice_protocol::log::{Finding, Request};

use super::{Case, Examiner};
use crate::replica::{Denial, Opinion, Reservation, spare_bytes};

impl Examiner {
    /// This node's opinion of a batch, given what its check came to, if anything.
    pub(super) async fn vote(
        &self,
        case: &Case,
        signed: &Signed<Submission>,
        checked: Option<Opinion>,
    ) -> Option<Opinion> {
        let decide = |market: &Market| {
            let opinion = match (self.replica.preview(&case.request, market), checked) {
                (Ok(Preview::Vet(_)), Some(Opinion::Found(Finding::Batch(finding)))) => {
                    self.reserve(case, signed, finding, market)
                }
                (Ok(Preview::Vet(_)), checked) => checked,
                // It is too late for a verdict, but keeping the bytes saves fetching them again.
                (Ok(Preview::Answered(_)), _) => return (None, Some(market.lease_time())),
                (Err(_), _) => None,
            };
            let keep_until =
                matches!(opinion, Some(Opinion::Found(_))).then(|| market.lease_time());
            (opinion, keep_until)
        };
        let (opinion, keep_until) = self.replica.look(decide).await;
        if let Some(keep_until) = keep_until {
            self.store(case, keep_until).await?;
            self.replica.reservations.lock().note_stored(signed.digest, signed.request.data.size);
            self.replica.voted.notify_waiters();
        }
        opinion
    }

    /// Stores a program or a witness that is awaited. A witness's batch has reserved its space.
    /// A program must leave as much spare space on this node's own disk as it takes.
    pub(super) async fn vote_on_upload(&self, case: &Case) -> Option<Opinion> {
        let Request::Upload(signed) = &case.request else { return None };
        let Upload { target, blob } = signed.request;
        let decide = |market: &Market| {
            if matches!(target, UploadTarget::Program(_))
                && spare_bytes(&self.storage.workers, market).own < 2 * blob.size
            {
                return Err(Opinion::NoSpace);
            }
            if matches!(target, UploadTarget::Witness(batch) if market.is_to_come(batch)) {
                tracing::debug!("storing an early witness");
            }
            let kept = self.replica.holdings.lock().keep(&case.request, blob, market);
            kept.map(|()| market.lease_time()).ok_or(Opinion::Abstain)
        };
        match self.replica.look(decide).await {
            Ok(wanted_at) => self.store(case, wanted_at).await?,
            Err(opinion) => return Some(opinion),
        }
        Some(Opinion::Found(Finding::Stored))
    }

    fn reserve(
        &self,
        case: &Case,
        signed: &Signed<Submission>,
        finding: Box<BatchFinding>,
        market: &Market,
    ) -> Option<Opinion> {
        if let Err(refusal) = market.check_batch_funds(signed, &finding) {
            let (Refusal::InsufficientFunds { needed, .. } | Refusal::FeeTooHigh { needed, .. }) =
                refusal
            else {
                return None;
            };
            return Some(Opinion::Unpaid(needed));
        }
        let (Submission { batch, data, .. }, rules) = (signed.request, market.rules());
        let reservation = Reservation {
            account: signed.account,
            batch,
            is_early: market.preview_early_submission(signed).is_some(),
            end: finding.manifest.end(),
            bytes: market.space_for_batch(&signed.request, &finding),
            stored: 0,
            expires_at: market.lease_time() + rules.verdict_lifetime,
            witnesses: finding.plans.witnesses(),
        };
        let taken = market.space_taken_by(signed.account);
        let pledged = self.replica.forgeries.lock().bytes();
        let is_second_try = self.replica.holdings.lock().has_spread(&case.request, 1);
        let mut reservations = self.replica.reservations.lock();
        let spare = spare_bytes(&self.storage.workers, market) - Footprint::on_own_disk(pledged);
        let reserved =
            reservations.reserve(signed.digest, reservation, spare, taken, is_second_try);
        drop(reservations);
        match reserved {
            Ok(()) => {
                self.replica.holdings.lock().keep(&case.request, data, market)?;
                Some(Opinion::Found(Finding::Batch(finding)))
            }
            Err(Denial::NoSpace) => {
                self.replica.activity.note_no_space();
                Some(Opinion::NoSpace)
            }
            Err(Denial::AtCap) => None,
            Err(Denial::TryAgain) => Some(Opinion::TryAgain),
        }
    }
}
