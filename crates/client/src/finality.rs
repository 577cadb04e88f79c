//! Waiting for a batch's end, and for its proof.
//!
//! The questions are asked ahead of time, and stay open. Each member sends the batch's record when the
//! batch ends, and one sends the proof too. So a majority's word, and the proof, cost no round trip.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::BatchRecord;
use coppice_proof::{BatchId, BatchQuery, Epoch};
use coppice_protocol::{ApiError, BatchSignature, ErrorCode, FinalityQuery, FinalityUpdate, Wire};
use futures::FutureExt;
use futures::future::{RemoteHandle, try_join};
use tokio::time::{sleep, timeout};

use crate::transport::{Haste, Stub, decode};
use crate::{Client, Error, seen_history};

/// A stream that is silent for so long is opened again. The other members are heard meanwhile.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);
/// The longest that a pushed proof shares the line with a download of the same proof.
const LONGEST_OVERLAP: Duration = Duration::from_secs(3);

impl Client {
    /// Waits until a majority says that `batch` is final, even if it has yet to be submitted. It
    /// fails with [`ErrorCode::Abandoned`] if the batch is abandoned instead.
    ///
    /// A query without an epoch means the batch that has the number now, or else the next to get it.
    pub async fn wait_final(&self, batch: impl Into<BatchQuery>) -> Result<BatchRecord, Error> {
        let query: BatchQuery = batch.into();
        let mut batch = match query.epoch {
            Some(epoch) => query.or_epoch(epoch),
            None => tokio::select! {
                biased;
                record = Box::pin(self.agreed_end(query)) => return record,
                batch = Box::pin(self.first_name_for(query)) => batch?,
            },
        };
        loop {
            match Box::pin(self.agreed_end(batch.into())).await {
                // That epoch has ended before any batch got the number.
                Err(error) if error.is(ErrorCode::NotFound) && query.epoch.is_none() => {
                    batch.epoch = Epoch(batch.epoch.0.checked_add(1).ok_or(error)?);
                }
                Ok(record) if record.finality.is_none() => {
                    return Err(ApiError::abandoned(batch).into());
                }
                answer => return answer,
            }
        }
    }

    /// The batch that has this number, or the name that the next would have if nothing were abandoned.
    async fn first_name_for(&self, query: BatchQuery) -> Result<BatchId, Error> {
        let next = self.agreed_rollup(query.rollup).await?.next;
        if query.sequence >= next.sequence {
            return Ok(query.or_epoch(next.epoch));
        }
        Ok(self.agreed_batch(query).await?.admission.batch)
    }

    async fn agreed_end(&self, batch: BatchQuery) -> Result<BatchRecord, Error> {
        let query = FinalityQuery { batch, with_proof: false, with_signature: false };
        self.poll((Haste::Wait, 0), |index, progress| async move {
            let stub = self.transport.stub(index);
            hear_end(stub, query, || progress.note()).await.map(|end| end.record)
        })
        .await
    }

    /// Has one coordinator send the proof of `batch` as soon as that batch is final.
    pub fn expect_proof(&self, batch: impl Into<BatchQuery>) -> ExpectedProof {
        let (transport, batch) = (self.transport.clone(), batch.into());
        let push = in_background(async move {
            loop {
                let index = transport.preferred();
                let query = FinalityQuery { batch, with_proof: true, with_signature: false };
                match hear_end(transport.stub(index), query, || {}).await {
                    Ok(end) => return Some((end.record.admission.batch.epoch, end.proof?)),
                    Err(error) if error.retryable => transport.leave(index),
                    Err(_) => return None,
                }
                sleep(transport.jitter(transport.slow_vote())).await;
            }
        });
        ExpectedProof { client: self.clone(), batch, push }
    }
}

/// A final proof that one coordinator will send unasked. Dropping this cancels that.
#[must_use]
pub struct ExpectedProof {
    client: Client,
    batch: BatchQuery,
    push: RemoteHandle<Option<(Epoch, Bytes)>>,
}

impl ExpectedProof {
    /// The batch's full name and its proof, unchecked and on one coordinator's word. Call it once the
    /// batch is final. If the proof is slow to come, this fetches it as [`Client::final_proof`] does.
    pub async fn take(self) -> Result<(BatchId, Bytes), Error> {
        let Self { client, batch, push } = self;
        let (head_start, mut push) = (client.transport.slow_vote(), push.fuse());
        let epoch = async {
            match batch.epoch {
                Some(epoch) => Ok(epoch),
                None => Ok(client.trusting_one().batch(batch).await?.record.admission.batch.epoch),
            }
        };
        let (epoch, proof) = match timeout(head_start, &mut push).await {
            Ok(Some(pushed)) => pushed,
            _ => tokio::select! {
                biased;
                Ok(Some(pushed)) = async { timeout(LONGEST_OVERLAP, push).await } => pushed,
                fetched = Box::pin(try_join(epoch, client.final_proof(batch))) => fetched?,
            },
        };
        Ok((batch.or_epoch(epoch), proof))
    }
}

impl fmt::Debug for ExpectedProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("ExpectedProof").field(&self.batch).finish()
    }
}

/// Runs `work` on a task of its own, until it ends or its handle is dropped.
pub(crate) fn in_background<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> RemoteHandle<T> {
    let (task, handle) = work.remote_handle();
    tokio::spawn(task);
    handle
}

/// One coordinator's word on how a batch has ended, with whatever else was asked for.
pub(crate) struct End {
    pub(crate) record: BatchRecord,
    proof: Option<Bytes>,
    pub(crate) signature: Option<BatchSignature>,
}

/// `pulse` is called while the coordinator says that the batch has not ended.
pub(crate) async fn hear_end(
    mut stub: Stub,
    query: FinalityQuery,
    pulse: impl Fn(),
) -> Result<End, ApiError> {
    let open = stub.watch_finality(tonic::Request::new(query.to_wire()));
    let mut updates = unless_silent(open).await??.into_inner();
    loop {
        let update = unless_silent(updates.message()).await??;
        match decode(update.ok_or_else(|| ApiError::unavailable("the stream ended"))?)? {
            FinalityUpdate { record: Some(record), proof, history, signature } => {
                history.into_iter().for_each(seen_history::hear_head);
                return Ok(End { record, proof, signature });
            }
            FinalityUpdate { record: None, .. } => pulse(),
        }
    }
}

async fn unless_silent<T>(answer: impl Future<Output = T>) -> Result<T, ApiError> {
    let silent = |_| ApiError::unavailable(format!("silent for {LONGEST_SILENCE:?}"));
    timeout(LONGEST_SILENCE, answer).await.map_err(silent)
}
