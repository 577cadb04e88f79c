//! Reading a job's inputs from their holders.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use coppice_market::Blob;
use coppice_proof::{JobId, Position, Proof};
use coppice_protocol::{
    BlobQuery, Directory, HeldBlob, HeldProof, Hello, InputLocations, JobInputs, Locations,
    MAX_BLOB_BYTES, SignedRequest, Wire, proto,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::Target;
use crate::timeouts::{self, SILENT_WORKER};
use crate::{Client, Signer};

impl Signer {
    /// Reads an offered job's inputs from where they were said to be. Gives nothing if that fails,
    /// and [`Client::inputs`] should be tried. The caller must check them as it would those.
    pub async fn inputs_at(&self, Locations { job, inputs }: Locations) -> Option<JobInputs> {
        let client = self.client();
        let directory = client.directory().await.ok().filter(|_| !client.workers.is_unused)?;
        let hello = self.sign(Hello::default()).await.ok()?;
        let reader = Reader { client, directory: &directory, hello };
        match inputs {
            InputLocations::Leaf { data, start, end, witness } => {
                let (input, witness) = tokio::join!(
                    reader.range(data, start, end.checked_sub(start)?),
                    reader.whole(job, witness)
                );
                Some(JobInputs::Leaf { transactions: input?, witness: witness? })
            }
            InputLocations::Merge { left, right } => {
                let child = async |HeldProof { task, proof }| {
                    let position: Position = task.statement.job.position;
                    Some(Proof { bytes: reader.whole(job.batch.job(position), proof).await?, task })
                };
                let (left, right) = tokio::join!(child(*left), child(*right));
                Some(JobInputs::Merge(Box::new([left?, right?])))
            }
        }
    }
}

struct Reader<'a> {
    client: &'a Client,
    directory: &'a Directory,
    /// Lifts the limits on a stranger's connection.
    hello: SignedRequest,
}

impl Reader<'_> {
    /// The proof or witness of `job`. The best-ranked holder most likely has it in memory.
    /// A holder's coordinator finds one that is not where it was placed.
    async fn whole(&self, job: JobId, HeldBlob { blob, holders }: HeldBlob) -> Option<Bytes> {
        let mut ranked = self.directory.rank(job);
        ranked.retain(|holder| holders.contains(&holder.coordinator));
        let mut targets: Vec<_> =
            ranked.iter().filter_map(|holder| self.client.worker_of(holder, job)).collect();
        for own in ranked.iter().filter_map(|holder| self.client.coordinator_of(holder)) {
            targets.extend((!targets.contains(&own)).then_some(own));
        }
        self.read(targets, blob, 0, blob.size).await
    }

    /// Part of a batch's data, which every coordinator has.
    async fn range(&self, data: Blob, offset: u64, length: u64) -> Option<Bytes> {
        let all = self.directory.holders.iter().filter_map(|it| self.client.coordinator_of(it));
        let (mut targets, preferred) = (Vec::from_iter(all), self.client.coordinator());
        targets.sort_by_key(|target| target.url != preferred);
        self.read(targets, data, offset, length).await
    }

    /// Asks each target in turn: at once if the last has failed, and beside it if that is slow.
    async fn read(
        &self,
        mut targets: Vec<Target>,
        blob: Blob,
        offset: u64,
        length: u64,
    ) -> Option<Bytes> {
        if length > MAX_BLOB_BYTES {
            return None;
        }
        targets.sort_by_key(|target| self.client.workers.is_suspect(target));
        let query =
            BlobQuery { blob, offset, length: Some(length), hello: Some(self.hello.clone()) };
        let transfers = Arc::new(());
        let mut attempts = FuturesUnordered::new();
        for target in &targets {
            attempts.push(self.get(target, query.clone(), &transfers));
            let wait = timeouts::read(length as usize * attempts.len());
            match timeout(wait, attempts.next()).await {
                Ok(Some(Some(bytes))) => return Some(bytes),
                Ok(_) => tracing::debug!(at = %target.url, blob = %blob.digest, "a read failed"),
                Err(_) => {
                    tracing::debug!(at = %target.url, blob = %blob.digest, "a read is slow");
                    self.client.workers.suspect(target);
                }
            }
        }
        // If some lack the blob, one that has not begun to send it is more likely dead than busy.
        while attempts.len() == targets.len() || Arc::strong_count(&transfers) > 1 {
            if let Some(bytes) = attempts.next().await? {
                return Some(bytes);
            }
        }
        None
    }

    /// It holds a clone of `transfers` while bytes are coming.
    async fn get(&self, target: &Target, query: BlobQuery, transfers: &Arc<()>) -> Option<Bytes> {
        let (blob, length) = (query.blob, query.range().len());
        let mut stub = self.client.worker_stub(target);
        let opened = stub.get(Wire::<proto::BlobQuery>::to_wire(query));
        let mut chunks = timeout(SILENT_WORKER, opened).await.ok()?.ok()?.into_inner();
        let (mut bytes, _transfer) = (BytesMut::new(), Arc::clone(transfers));
        while bytes.len() < length {
            let chunk = timeout(SILENT_WORKER, chunks.message()).await.ok()?.ok()??.data;
            match chunk.len() {
                0 => return None,
                all if all == length => bytes = chunk.into(),
                _ => {
                    bytes.reserve(length - bytes.len());
                    bytes.extend_from_slice(&chunk);
                }
            }
        }
        // A range has no digest. Its prover checks it against the job's statement.
        let is_right =
            bytes.len() == length && (length as u64 != blob.size || Blob::of(&bytes) == blob);
        is_right.then(|| bytes.freeze())
    }
}
