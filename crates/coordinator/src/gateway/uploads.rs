//! Requests that bring bytes: batches, programs, witnesses and proofs.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coppice_admission::http::read_chunks;
use coppice_market::{Amount, Blob, LeaseTime, Market, Preview, Receipt, Refusal};
use coppice_proof::CheckError;
use coppice_protocol::log::Request;
use coppice_protocol::{ApiError, ProofUpload, SignedRequest};
use coppice_worker::Origin;
use futures::Stream;
use tokio::time::{Instant, timeout_at};

use super::Writes;
use super::doubt::unless_in_doubt;
use crate::machine::ThreadPool;
use crate::replica::CheckState;
use crate::storage::{Body, Content, WorkerHandle};
use crate::vetting::{Case, Ruling, Turn, cargo, has_majority_copies};

/// How long a delivery waits for the offer that its notice foretold. That outlasts an election.
const OFFER_PATIENCE: Duration = Duration::from_secs(2);
/// Hashing less than this takes less time than handing it to another thread.
const QUICK_TO_HASH_BYTES: usize = 16 << 10;

/// The bytes of an upload, once they have all come.
enum Arrival {
    Unhashed(Bytes),
    /// A worker has found that they match the request's digest.
    Hashed(Body),
}

/// What has become of the delivery that a resend repeats.
pub(super) enum Original {
    Answered(Receipt),
    /// It is still undecided. These are its bytes.
    Stalled(Bytes),
}

impl Writes {
    /// Submits a batch. Its `chunks` are read only if the market has a place for it, and its
    /// operator may be able to pay.
    pub async fn submit_batch(
        &self,
        sealed: SignedRequest,
        chunks: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<Receipt, ApiError> {
        let request = Request::open(&sealed, &self.opener)?;
        let Request::Submit(signed) = &request else { return Err(ApiError::misdirected()) };
        let data = signed.request.data;
        self.replica.answer(self.upload(sealed, request, data, receive(chunks, data))).await
    }

    /// Stores a program or a witness. Its `chunks` are read only if the market awaits them.
    pub async fn upload_blob(
        &self,
        sealed: SignedRequest,
        chunks: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<Receipt, ApiError> {
        let request = Request::open(&sealed, &self.opener)?;
        let Request::Upload(signed) = &request else { return Err(ApiError::misdirected()) };
        let blob = signed.request.blob;
        self.replica.answer(self.upload(sealed, request, blob, receive(chunks, blob))).await
    }

    /// Delivers a proof. A [resend](super::resend) may leave its bytes out.
    pub async fn deliver(&self, upload: ProofUpload) -> Result<Receipt, ApiError> {
        self.deliver_opened(Request::open(&upload.request, &self.opener)?, upload).await
    }

    /// The same for a caller that has opened the upload's `request` already.
    pub(crate) async fn deliver_opened(
        &self,
        request: Request,
        upload: ProofUpload,
    ) -> Result<Receipt, ApiError> {
        let Request::Deliver(signed) = &request else { return Err(ApiError::misdirected()) };
        let (job, proof, mut bytes) =
            (signed.request.lease.job, signed.request.proof, upload.proof);
        let deliver = async {
            if bytes.is_empty() && has_majority_copies(&request) {
                match Box::pin(self.follow_original(&request, proof)).await? {
                    Original::Answered(receipt) => return Ok(receipt),
                    Original::Stalled(own) => bytes = own,
                }
            }
            self.upload(upload.request, request, proof, async { Ok(Arrival::Unhashed(bytes)) })
                .await
        };
        self.replica.answer(self.and_finality(Some(job), deliver)).await
    }

    /// Takes a proof, a program or a witness whose bytes have all come to the worker `at`, and match their digest.
    pub async fn deliver_at(
        &self,
        sealed: SignedRequest,
        at: WorkerHandle,
    ) -> Result<Receipt, ApiError> {
        let request = Request::open(&sealed, &self.opener)?;
        let (Request::Deliver(_) | Request::Upload(_), Some(blob)) = (&request, request.blob())
        else {
            return Err(ApiError::misdirected());
        };
        let is_placed = has_majority_copies(&request);
        let arrival = async {
            let (workers, lost) =
                (&self.storage.workers, || ApiError::unavailable("the worker lost the bytes"));
            if is_placed {
                // The worker now keeps the bytes even if their sender hangs up.
                return workers
                    .fetch(at, blob, Origin::NONE)
                    .await
                    .map(Arrival::Hashed)
                    .ok_or_else(lost);
            }
            let content = workers.content(&Body::At(at, blob)).await.ok_or_else(lost)?;
            Ok(Arrival::Hashed(Body::Here(content)))
        };
        let job = request.for_lease().map(|it| it.lease.job);
        let upload = self.upload(sealed, request, blob, arrival);
        self.replica.answer(self.and_finality(job, upload)).await
    }

    /// Holds back a delivery that was made on a notice, until the log has made its offer.
    pub(super) async fn until_offered(&self, request: &Request) {
        let Request::Deliver(signed) = request else { return };
        if !self.replica.has_short_window.load(Ordering::Relaxed) {
            return;
        }
        let is_early = |market: &Market| market.has_notice(signed.account, signed.request.lease);
        let give_up_at = Instant::now() + OFFER_PATIENCE;
        loop {
            let next = self.replica.applied() + 1;
            if !self.replica.look(is_early).await
                || timeout_at(give_up_at, self.replica.reached(next)).await.is_err()
            {
                return;
            }
        }
    }

    async fn upload(
        &self,
        sealed: SignedRequest,
        request: Request,
        named: Blob,
        arrival: impl Future<Output = Result<Arrival, ApiError>>,
    ) -> Result<Receipt, ApiError> {
        self.until_offered(&request).await;
        if let Some(receipt) = self.screen_unless_early(&request).await? {
            return Ok(receipt);
        }
        let call = Arc::new(());
        let charge = |market: &Market| {
            let held = self.charge_account(&request, named, &call, market);
            held.map(|held| (held, cargo(&request, market)))
        };
        let (held, cargo) = self.replica.look(charge).await?;
        let arrival = arrival.await?;
        if let Request::Submit(signed) = &request
            && !self.room.tries.take(signed.request.batch)
        {
            return Err(ApiError::busy("this batch has just been vetted several times"));
        }
        let body = match arrival {
            Arrival::Unhashed(bytes) => {
                Body::Here(identify(bytes, named, held.clone(), &self.quick_pool).await?)
            }
            Arrival::Hashed(body) => {
                held.iter().for_each(|(check_state, time)| _ = check_state.receive(*time));
                body
            }
        };
        let mut case = Arc::new(Case { sealed, request, body, cargo });
        let place = match self.room.uploads.enter(case.clone()) {
            Ok(place) => place,
            Err(reason) => return Err(self.queues.turn_away(case, reason).await),
        };
        // A copy lets go of its own bytes.
        case = place.case.clone();
        // The case may stay in its queue after the caller has given up.
        held.iter().for_each(|(check_state, _)| check_state.keep_queued(&case));
        let is_copy = self.queues.give_way_to_original(&case.request).await;
        let (turn, has_waited) = place.turn().await;
        if (is_copy || has_waited)
            && let Some(receipt) = self.screen_unless_early(&case.request).await?
        {
            return Ok(receipt);
        }
        if self.replica.is_early(&case.request).await {
            return Box::pin(self.vet_early(case, turn)).await;
        }
        self.vet_until_answered(case, turn).await
    }

    /// An early batch may find no room for its votes, or overtake the one ahead on the way to the log. It then
    /// goes round again in its turn, when the others have its bytes.
    async fn vet_early(&self, case: Arc<Case>, turn: Arc<Turn>) -> Result<Receipt, ApiError> {
        let has_copies = match self.queues.vet(case.clone(), 0, turn.clone()).await? {
            Ruling::Applied { outcome: Ok(receipt), .. } => return Ok(receipt),
            ruling => matches!(ruling, Ruling::Applied { has_copies: true, .. }),
        };
        tracing::debug!("an early batch waits for its turn");
        self.replica.until_its_turn(&case.request).await;
        let answer = match self.screen(&case.request).await.transpose() {
            Some(answer) => answer,
            None => self.vet_until_answered(case, turn).await,
        };
        unless_in_doubt(answer, has_copies)
    }

    /// Verdicts that the market will not count have gone stale, or come from a coordinator that is
    /// quick to sign nonsense. So ask for fresh ones, and after that for one more each time.
    async fn vet_until_answered(
        &self,
        case: Arc<Case>,
        turn: Arc<Turn>,
    ) -> Result<Receipt, ApiError> {
        let largest_minority = self.replica.membership.lock().enrolled().count() / 2;
        let (mut failure, mut has_copies) = (Ruling::NoMajority, false);
        for spare in iter::once(0).chain(0..=largest_minority) {
            let ruling = self.queues.vet(case.clone(), spare, turn.clone()).await?;
            has_copies |= matches!(ruling, Ruling::Applied { has_copies: true, .. });
            match ruling {
                Ruling::Applied {
                    outcome: Err(Refusal::TooFewVerdicts { .. } | Refusal::VerdictMismatch),
                    ..
                }
                | Ruling::TryAgain => {}
                Ruling::Applied { outcome: Err(Refusal::NotAwaited), .. }
                    if self.replica.until_batch_is_accepted(&case.request).await =>
                {
                    tracing::debug!(
                        "an early witness has overtaken its batch on the way to the log"
                    );
                }
                Ruling::Applied { outcome, .. } => {
                    return unless_in_doubt(
                        self.conclude(&case.request, outcome).await,
                        has_copies,
                    );
                }
                Ruling::Unprovable(reason) => return Err(CheckError::Rejected(reason).into()),
                ruling @ (Ruling::Unpaid(_) | Ruling::NoSpace | Ruling::NoMajority) => {
                    failure = ruling;
                    break;
                }
            }
        }
        unless_in_doubt(self.answer_without_a_majority(&case, failure).await, has_copies)
    }

    async fn answer_without_a_majority(
        &self,
        case: &Case,
        failure: Ruling,
    ) -> Result<Receipt, ApiError> {
        if let Some(check_state) = self.replica.holdings.lock().check_state(&case.request) {
            check_state.lacks_majority.store(true, Ordering::Relaxed);
        }
        // Most likely the others know something that this node has yet to apply.
        self.log.barrier().await?;
        if let Some(receipt) = self.screen(&case.request).await? {
            return Ok(receipt);
        }
        if let (Ruling::Unpaid(needed), Request::Submit(signed)) = (&failure, &case.request) {
            Refusal::check_max_fee(signed.request.max_fee, *needed, Amount::ZERO)?;
        }
        let account = case.request.account();
        let available = self.replica.look(|market| market.account(account).balance).await;
        Err(match failure {
            Ruling::Unpaid(needed) if available < needed => {
                Refusal::InsufficientFunds { needed, available }.into()
            }
            Ruling::NoSpace => Refusal::OUT_OF_SPACE.into(),
            _ => ApiError::unavailable("no majority would vouch for the bytes"),
        })
    }

    /// Charges an upload to its account before it is read. Gives its check state, and the time.
    /// A punctual delivery holds the frontier at that time, for as long as its `call` lasts.
    fn charge_account(
        &self,
        request: &Request,
        blob: Blob,
        call: &Arc<()>,
        market: &Market,
    ) -> Result<Option<(Arc<CheckState>, LeaseTime)>, ApiError> {
        // A request that has been applied meanwhile would never be released from the charge.
        let Ok(Preview::Vet(_)) = self.replica.preview(request, market) else { return Ok(None) };
        let at_its_limit =
            || ApiError::busy("too much that this account sent is still uncommitted");
        let check_state = self.replica.holdings.lock().take_in(request, blob, market);
        let check_state = check_state.ok_or_else(at_its_limit)?;
        if let Request::Deliver(signed) = request
            && market.make_good_until(signed.request.lease) > Some(market.lease_time())
        {
            check_state.note_queued(market.lease_time(), call);
        }
        Ok(Some((check_state, market.lease_time())))
    }
}

/// Checks that `bytes` are those that were `named`, and notes their arrival on the check state that is
/// `held`. Naming a proof in time saves no bond. Bringing it does, even if its caller then gives up.
async fn identify(
    bytes: Bytes,
    named: Blob,
    held: Option<(Arc<CheckState>, LeaseTime)>,
    pool: &ThreadPool,
) -> Result<Content, ApiError> {
    let is_quick = bytes.len() < QUICK_TO_HASH_BYTES;
    let hash = move || {
        let content = Some(Content::new(bytes)).filter(|content| content.blob() == named)?;
        held.iter().for_each(|(check_state, time)| _ = check_state.receive(*time));
        Some(content)
    };
    let content = if is_quick { hash() } else { pool.run(hash).await };
    content.ok_or_else(|| ApiError::digest_mismatch(named))
}

/// Reads as many bytes as were `named`.
async fn receive(
    chunks: impl Stream<Item = Result<Bytes, ApiError>>,
    named: Blob,
) -> Result<Arrival, ApiError> {
    read_chunks(chunks, named).await.map(Arrival::Unhashed)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const HASHING: Duration = Duration::from_secs(10);

    #[tokio::test(start_paused = true)]
    async fn a_proof_s_arrival_is_noted_though_its_call_is_cancelled_and_that_of_junk_is_not() {
        let (proof, pool) = (vec![1; QUICK_TO_HASH_BYTES], ThreadPool::simulated(HASHING));
        for (bytes, first_had) in [(proof.clone(), 1), (vec![2; QUICK_TO_HASH_BYTES], 9)] {
            let check_state = Arc::new(CheckState::default());
            let held = Some((check_state.clone(), LeaseTime(1)));
            let call = identify(bytes.into(), Blob::of(&proof), held, &pool);
            assert!(call.now_or_never().is_none());
            tokio::time::sleep(HASHING).await;
            assert_eq!(check_state.receive(LeaseTime(9)), LeaseTime(first_had));
        }
    }
}
