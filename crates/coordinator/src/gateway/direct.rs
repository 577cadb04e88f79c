//! Uploads that a client sends straight to one of this coordinator's workers.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, FarmSize, Receipt};
use coppice_proof::Address;
use coppice_protocol::{ApiError, SignedRequest, WorkerStatus};
use coppice_worker::{Admission, Content, Coordinator, Failure, Finding, Needs, Order, Worker};

use super::Writes;
use crate::replica::Answer;
use crate::storage::{Handle, Storage};
use crate::uploads::{Source, Upload};

/// This coordinator, as one of its workers sees it. Dropping it detaches the worker.
pub(crate) struct Attachment {
    pub(crate) writes: Arc<Writes>,
    pub(crate) worker: Handle,
}

impl Attachment {
    /// A batch must go to every coordinator, so it is not taken here.
    fn open(&self, sealed: SignedRequest) -> Result<Arc<Upload>, ApiError> {
        let upload = Upload::open(sealed, &self.writes.opener)?;
        upload.request.job().map(|_| upload).ok_or_else(ApiError::misdirected)
    }
}

#[async_trait]
impl Coordinator for Attachment {
    async fn admit(&self, request: SignedRequest) -> Result<Admission, ApiError> {
        let (upload, replica) = (self.open(request)?, &self.writes.replica);
        if let Some(receipt) = replica.serve(self.writes.screen(&upload.request)).await? {
            return Ok(Admission::Answered(receipt));
        }
        let (account, holding) =
            (upload.request.account(), replica.holdings.lock().find(&upload.request));
        let farm = replica.look(|market| market.farm_size(account)).await;
        Ok(Admission::Open {
            account,
            farm,
            blob: holding.is_none_or(|it| !it.has_bytes()).then_some(upload.blob),
        })
    }

    async fn uploaded(&self, request: SignedRequest) -> Result<Receipt, ApiError> {
        let (upload, Writes { replica, uploads, .. }) = (self.open(request)?, &*self.writes);
        let decision = async {
            let source = Some(Source::Staged(self.worker.clone()));
            let Some(holding) = uploads.hold(&upload, source, replica.own).await? else {
                return self.writes.answer_upload(&upload, Ok(None)).await;
            };
            // A client that hears of no vote here sends its bytes to another coordinator.
            let result = tokio::select! {
                biased;
                record = holding.ended() => Ok(record),
                answer = holding.answered() => match answer {
                    Answer::Holds => Ok(holding.ended().await),
                    obstacle => Err(obstacle),
                },
            };
            self.writes.answer_upload(&upload, result).await
        };
        replica.serve(decision).await
    }

    async fn recognize(&self, request: SignedRequest) -> Option<(Address, FarmSize)> {
        self.writes.worker_behind(&request).map(|account| (account, self.writes.farm_size(account)))
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.writes.storage.workers.detach(&self.worker);
    }
}

/// The built-in worker as the coordinator's own port serves it: reads reach the remote ones too.
pub(crate) struct AllWorkers(pub(crate) Arc<Storage>);

#[async_trait]
impl Worker for AllWorkers {
    async fn store(&self, order: Order, content: Option<Content>) -> Result<Finding, Failure> {
        self.0.workers.store(&self.0.workers.built_in(), order, content).await
    }

    async fn read(&self, blob: Blob, range: Range<usize>) -> Option<Bytes> {
        self.0.workers.read(blob, range).await
    }

    /// Storage sweeps its own store.
    async fn sweep(&self, _: Needs) -> Result<Vec<bool>, Failure> {
        Err(Failure::Unreachable)
    }

    fn status(&self) -> WorkerStatus {
        self.0.workers.statuses().swap_remove(0)
    }
}
