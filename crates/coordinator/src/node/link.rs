//! A node, as one of its remote workers sees it.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_admission::Role;
use coppice_market::{Blob, FarmSize, Receipt};
use coppice_proof::{Address, JobId, MachineName};
use coppice_protocol::era_header::{self, PresentEra};
use coppice_protocol::log::Request;
use coppice_protocol::{ApiError, Hello, ProofUpload, SignedRequest};
use coppice_worker::{
    Answer, Cargo, Coordinator, Hop, LocatedInputs, LocatedPush, Screening, Worker, link,
};
use tokio::io::{AsyncRead, AsyncWrite};

use super::Node;
use crate::replica::Push;
use crate::storage::Attachment;

impl Node {
    /// Serves the link of the worker that has proved to be called `name`, until the link ends.
    ///
    /// A name has one link at a time, and the first stays. If the last stayed, two processes with one
    /// credential would displace each other for ever.
    pub async fn serve_worker(
        self: &Arc<Self>,
        name: MachineName,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) {
        let mut has_joined = false;
        let attach = |worker: Arc<dyn Worker>| {
            let attachment = self.workers().attach(worker)?;
            tracing::info!(worker = %name, "a worker has joined");
            has_joined = true;
            Ok(Arc::new(Linked { node: self.clone(), attachment }) as _)
        };
        let reason = link::accept(stream, self.core.identity.network, name, attach).await;
        match has_joined {
            true => tracing::warn!(worker = %name, %reason, "a worker has gone"),
            false => tracing::debug!(worker = %name, %reason, "refused a worker"),
        }
    }

    /// The era that an answer names. Read it after the answer is made, so that it is no earlier than
    /// any era that the answer shows.
    pub(crate) fn present_era(&self) -> PresentEra {
        let proposal = self.core.replica.market().membership().present().digest();
        PresentEra { network: self.core.identity.network, proposal }
    }

    /// Refuses a client whose `demand` names an era that this node lacks.
    pub(crate) fn check_era(&self, demand: Option<&str>) -> Result<(), ApiError> {
        demand.map_or(Ok(()), |it| era_header::check(it, self.core.replica.market().membership()))
    }
}

/// Dropping it detaches the worker.
struct Linked {
    node: Arc<Node>,
    attachment: Attachment,
}

impl Linked {
    async fn answer<T>(
        &self,
        demand: Option<String>,
        call: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<Answer<T>, ApiError> {
        let outcome = match self.node.check_era(demand.as_deref()) {
            Ok(()) => call.await,
            Err(refusal) => Err(refusal),
        };
        Ok(Answer { era: self.node.present_era().to_string(), outcome })
    }
}

#[async_trait]
impl Coordinator for Linked {
    async fn recognize(&self, hello: SignedRequest) -> Option<(Address, FarmSize)> {
        let Node { core, writes, .. } = &*self.node;
        let signed = hello.open::<Hello>(core.identity.network).ok()?;
        signed.check_expiry(core.replica.market().lease_time()).ok()?;
        let (account, _) = writes.account_behind(&hello).filter(|it| it.1 == Role::Prover)?;
        Some((account, writes.farm_size(account)))
    }

    async fn is_revoked(&self, account: Address, signer: Address) -> bool {
        self.node.core.replica.market().may_work(account, signer).is_err()
    }

    async fn screen_upload(
        &self,
        demand: Option<String>,
        request: SignedRequest,
    ) -> Result<Answer<Screening>, ApiError> {
        self.answer(demand, self.node.writes.screen_upload(request)).await
    }

    async fn received(
        &self,
        demand: Option<String>,
        request: SignedRequest,
        blob: Blob,
    ) -> Result<Answer<Receipt>, ApiError> {
        let deliver = async {
            let opened = Request::open(&request, &self.node.core.opener)?;
            match opened.blob() {
                // A delivery with no bytes asks whether they have come by another way.
                _ if blob.size == 0 && matches!(opened, Request::Deliver(_)) => {
                    let question = ProofUpload { request, proof: Bytes::new() };
                    Box::pin(self.node.writes.deliver_opened(opened, question)).await
                }
                Some(named) if named != blob => Err(ApiError::digest_mismatch(named)),
                _ => self.node.writes.deliver_at(request, self.attachment.handle()).await,
            }
        };
        self.answer(demand, deliver).await
    }

    async fn inputs(
        &self,
        demand: Option<String>,
        job: JobId,
        has_room: bool,
    ) -> Result<Answer<LocatedInputs>, ApiError> {
        let located = self.node.reads.locate_inputs(job, has_room);
        let located =
            self.node.workers().hops().time(Some(Cargo::FetchedInputs), Hop::Locate, located);
        let Answer { era, outcome } = self.answer(demand, located).await?;
        let too_long = || ApiError::unavailable("this leaf is too long for a link");
        Ok(Answer { era, outcome: outcome.transpose().ok_or_else(too_long)? })
    }

    async fn next_push(
        &self,
        demand: Option<String>,
        hello: SignedRequest,
        waits: bool,
    ) -> Result<Answer<Option<LocatedPush>>, ApiError> {
        let next = async {
            let queue = self.node.work.pushes(&hello)?;
            if !waits {
                return Ok(None);
            }
            let Push { job, inputs, row } = queue.next().await?;
            let inputs = self.node.reads.locate_pushed(inputs, &row);
            let hops = self.node.workers().hops();
            let inputs = hops.time(Some(Cargo::PushedInputs), Hop::Locate, inputs).await.ok();
            Ok(inputs.map(|inputs| LocatedPush { job, inputs, notice: row.notice.clone() }))
        };
        self.answer(demand, next).await
    }
}
