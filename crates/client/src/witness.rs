//! Uploading the witnesses of a batch that has been admitted.

use bytes::Bytes;
use coppice_market::{Admission, Blob, WitnessUpload};
use coppice_proof::{BatchId, JobId, Position, Transactions};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::{BatchOptions, Error, Operator, Signer};

/// The most uploads at once. Each waits two round trips and a sync, whatever its size.
const UPLOADS_AT_ONCE: usize = 32;
/// The most bytes on their way at once, or else one witness. Leaves are offered as their witnesses
/// come, so on a slow uplink a few that finish are worth more than many that have begun.
const BYTES_AT_ONCE: u32 = 16 << 20;

impl Signer {
    /// Uploads the witness of one `leaf` of an admitted batch, and waits until a majority has synced
    /// it. It is safe to repeat: one that is safe, or whose batch is over, is answered at once.
    pub async fn upload_witness(&self, leaf: JobId, witness: Bytes) -> Result<(), Error> {
        let request = self.sign(WitnessUpload { job: leaf, witness: Blob::of(&witness) }).await?;
        self.client().put_witness(&request, leaf, witness).await.map(drop)
    }

    /// Does the same for each leaf of a `batch`, from the left. An empty witness stands for none.
    pub async fn upload_witnesses(&self, batch: BatchId, witnesses: &[Bytes]) -> Result<(), Error> {
        self.upload_witness_stream(batch, stream::iter(witnesses.iter().cloned())).await
    }

    /// Does as [`Signer::upload_witnesses`], and asks for each witness only when its turn comes.
    pub async fn upload_witness_stream(
        &self,
        batch: BatchId,
        witnesses: impl Stream<Item = Bytes>,
    ) -> Result<(), Error> {
        let window = &Semaphore::new(BYTES_AT_ONCE as usize);
        let admitted =
            stream::iter(0..=u16::MAX).zip(witnesses).then(|(index, witness)| async move {
                let permit =
                    window.acquire_many(witness.len().min(BYTES_AT_ONCE as usize) as u32).await;
                Ok((batch.job(Position::leaf(index)), witness, permit))
            });
        let upload = |(leaf, witness, permit): (_, Bytes, _)| async move {
            let _permit = permit;
            if witness.is_empty() { Ok(()) } else { self.upload_witness(leaf, witness).await }
        };
        admitted.try_for_each_concurrent(UPLOADS_AT_ONCE, upload).await
    }
}

impl Operator {
    /// Does as [`Operator::submit_with`], and then uploads the `witnesses` that the transactions
    /// name: one for each leaf from the left, and an empty one for a leaf that has none.
    ///
    /// The number moves on only once all are safe, so after any error it is safe to call it again.
    pub async fn submit_with_witnesses(
        &mut self,
        options: BatchOptions,
        transactions: &Transactions,
        witnesses: &[Bytes],
    ) -> Result<Admission, Error> {
        let mut next = self.clone();
        let admission = next.submit_with(options, transactions).await?;
        self.signer.upload_witnesses(admission.batch, witnesses).await?;
        *self = next;
        Ok(admission)
    }
}
