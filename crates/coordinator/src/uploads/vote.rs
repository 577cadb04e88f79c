//! A holder's work on one proof or witness: receipt, check, vote, and asking for more votes.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{Market, Preview, Space};
use coppice_proof::{Address, JobId};
use coppice_protocol::log::{Request, Subject, Terms};
use coppice_protocol::{ApiError, Holder};
use coppice_worker::{Content, Failure, Finding, Order};
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};

use super::outbox::Copy;
use super::{Upload, Uploads};
use crate::replica::{Answer, Holding};
use crate::storage::{Handle, Placed};
use crate::timeouts::{
    DECISION_TIMEOUT, LONGEST_UPLOAD_RETRY, RECEIPT_DELAY, RECEIPTS_TIMEOUT, UPLOAD_RETRY,
};

/// Where an upload's bytes are.
pub(crate) enum Source {
    /// In memory.
    Here(Content),
    /// At the worker to which the client sent them.
    Staged(Handle),
}

/// One upload, from its bytes' arrival to the market's decision.
struct Vote {
    uploads: Arc<Uploads>,
    upload: Arc<Upload>,
    holding: Arc<Holding>,
    job: JobId,
    order: Order,
    worker: Handle,
}

impl Uploads {
    /// Becomes a holder of a proof or witness that `sender` brought, unless it is one already.
    /// Without a `source` it only follows the upload. Gives nothing if the market no longer
    /// wants the bytes.
    pub(crate) async fn hold(
        self: &Arc<Self>,
        upload: &Arc<Upload>,
        source: Option<Source>,
        sender: Address,
    ) -> Result<Option<Arc<Holding>>, ApiError> {
        let Upload { request, blob, .. } = &**upload;
        let job = request.job().ok_or_else(ApiError::misdirected)?;
        let hold = |market: &Market| {
            let Ok(Preview::Check(terms)) = request.preview(market) else { return Ok(None) };
            let mut holdings = self.replica.holdings.lock();
            let holding = holdings.hold(request, sender, market)?;
            let is_new = source.is_some() && holdings.attend(request);
            drop(holdings);
            let (space, is_light) = (self.replica.reported_space(market), upload.is_light(market));
            Ok::<_, ApiError>(Some((holding, is_new, terms, market.lease_time(), space, is_light)))
        };
        let Some((holding, is_new, terms, keep_until, space, is_light)) =
            self.replica.look(hold).await?
        else {
            return Ok(None);
        };
        let Some(source) = source.filter(|_| is_new) else { return Ok(Some(holding)) };

        let task = if let Terms::Proof(task) = terms { Some(*task) } else { None };
        let (worker, content) = match source {
            Source::Staged(worker) => (worker, None),
            Source::Here(content) if is_light => (self.storage.workers.built_in(), Some(content)),
            Source::Here(content) => {
                let system = task.as_ref().map(|task| task.profile.system);
                (self.storage.workers.choose(Placed { job, blob: *blob }, system), Some(content))
            }
        };
        let is_first = |it: &&Holder| it.coordinator == self.replica.own;
        let is_read_first =
            !blob.is_short() && self.discovery.directory().rank(job).first().is_some_and(is_first);
        // A forgery is kept for good, in space that valid proofs may need.
        let order = Order {
            blob: *blob,
            task,
            keep_until,
            keeps_forgery: space == Space::Ample,
            is_read_first,
        };
        let (uploads, upload) = (self.clone(), upload.clone());
        let vote = Vote { uploads, upload, holding: holding.clone(), job, order, worker };
        self.tasks.spawn(async move {
            // A check that is still queued at the decision is skipped.
            tokio::select! {
                biased;
                _ = vote.holding.ended() => {}
                () = vote.run(content) => {}
                never = vote.see_to_receipts() => match never {},
            }
        });
        Ok(Some(holding))
    }
}

impl Vote {
    /// Ends when the market no longer wants the bytes, or this node has failed to keep them.
    async fn run(&self, content: Option<Content>) {
        let arrived = Instant::now();
        let mut voted = self.vote_or_give_receipt(content).await;
        if voted.is_ok() {
            // The other holders most likely have backlogs like ours. To ask more coordinators
            // because of that would add work just when there is too much.
            sleep(DECISION_TIMEOUT + 2 * arrived.elapsed()).await;
        }
        let mut pause = UPLOAD_RETRY;
        while matches!(voted, Ok(()) | Err(Failure::Checker(_))) && self.is_wanted().await {
            Box::pin(self.ask_the_rest()).await;
            sleep(pause).await;
            pause = LONGEST_UPLOAD_RETRY.min(2 * pause);
            if voted.is_err() {
                voted = Box::pin(self.vote(None)).await;
            }
        }
        let (replica, request) = (&self.uploads.replica, &self.upload.request);
        let leave = |market: &Market| match request.preview(market) {
            Ok(Preview::Check(_)) => {
                let expires_at = market.lease_time() + market.rules().verdict_lifetime;
                replica.holdings.lock().leave(request, expires_at);
            }
            _ => replica.holdings.lock().release(request),
        };
        replica.look(leave).await;
    }

    /// Votes. Unless that is quick, a receipt goes first, so that the wait cannot cost a bond.
    async fn vote_or_give_receipt(&self, content: Option<Content>) -> Result<(), Failure> {
        let mut subject = pin!(self.check(content));
        let subject = match timeout(RECEIPT_DELAY, &mut subject).await {
            Ok(Ok(subject)) => Ok(subject),
            Ok(Err(failure @ (Failure::NoBytes | Failure::Discarded))) => Err(failure),
            Ok(Err(failure)) => Box::pin(self.give_receipt()).map(|()| Err(failure)).await,
            Err(_) => Box::pin(futures::future::join(self.give_receipt(), subject)).await.1,
        };
        self.cast(subject).await
    }

    async fn vote(&self, content: Option<Content>) -> Result<(), Failure> {
        self.cast(self.check(content).await).await
    }

    async fn cast(&self, subject: Result<Subject, Failure>) -> Result<(), Failure> {
        self.holding.answer.send_replace(Some(match &subject {
            Ok(_) => Answer::Holds,
            Err(Failure::NoSpace | Failure::Discarded) => Answer::NoSpace,
            Err(_) => Answer::Abstains,
        }));
        if let (Err(Failure::Discarded), Request::Deliver(delivery)) =
            (&subject, &self.upload.request)
        {
            // Its receipt must not save the lease's bond.
            let (lease, proof) = (delivery.request.lease, self.order.blob);
            self.uploads.log.vote(Subject::Discarded { lease, proof }).await;
        }
        self.uploads.log.vote(subject?).await;
        Ok(())
    }

    /// Has the bytes synced and checked, and gives the vote that follows.
    async fn check(&self, content: Option<Content>) -> Result<Subject, Failure> {
        let (Uploads { storage, identity, .. }, proof) = (&*self.uploads, self.order.blob);
        let finding = storage.workers.store(&self.worker, self.order.clone(), content).await?;
        // A root or a forgery cannot be replaced, so it must not depend on a remote worker. And
        // no remote worker is told to keep a short proof or witness once it has been accepted.
        let task = self.order.task.as_ref();
        let is_root = task.is_some_and(|task| self.job.position == task.profile.depth.root());
        if is_root || finding == Finding::Forged || proof.is_short() {
            storage.keep_own_copy(&self.worker, proof, self.order.keep_until).await?;
        }
        let Request::Deliver(delivery) = &self.upload.request else {
            return Ok(Subject::Witness { job: self.job, witness: proof });
        };
        let (lease, task) = (delivery.request.lease, task.expect("a delivery has a task").digest());
        match finding {
            Finding::Valid { id, seal } => {
                let seal = if proof.is_short() { Bytes::new() } else { seal };
                Ok(Subject::Valid { lease, proof, task, id, seal })
            }
            Finding::Forged => Ok(identity.accuse(self.upload.sealed.clone(), task)),
            Finding::Stored => Err(Failure::Checker("the worker made no check".into())),
        }
    }

    async fn give_receipt(&self) {
        if let Request::Deliver(delivery) = &self.upload.request {
            let (lease, proof) = (delivery.request.lease, self.order.blob);
            self.uploads.log.vote(Subject::Received { lease, proof }).await;
        }
    }

    /// Asks the rest for as long as the log shows too few receipts. It waits for nothing else: a
    /// leader may be keeping this node's own records out of the log.
    async fn see_to_receipts(&self) -> std::convert::Infallible {
        let Request::Deliver(delivery) = &self.upload.request else {
            return std::future::pending().await;
        };
        let is_short = |market: &Market| {
            let progress = market.delivery_progress(delivery).unwrap_or_default();
            !market.membership().quorum().is_met(|member| progress.received.contains(&member))
        };
        loop {
            sleep(RECEIPTS_TIMEOUT).await;
            if self.uploads.replica.look(is_short).await {
                Box::pin(self.ask_the_rest()).await;
            }
        }
    }

    async fn is_wanted(&self) -> bool {
        let preview = |market: &Market| self.upload.request.preview(market);
        matches!(self.uploads.replica.look(preview).await, Ok(Preview::Check(_)))
    }

    /// Asks every other member to be a holder. Those that are not fetch the bytes from here.
    async fn ask_the_rest(&self) {
        let Uploads { replica, storage, outboxes, .. } = &*self.uploads;
        let blob = self.order.blob;
        let bytes = if blob.is_short() { storage.workers.read_whole(blob).await } else { None };
        replica.activity.note_escalation();
        for peer in replica.colleagues() {
            let copy = Copy { request: self.upload.sealed.clone(), bytes: bytes.clone() };
            outboxes.tell(peer, &self.upload, copy);
        }
    }
}
