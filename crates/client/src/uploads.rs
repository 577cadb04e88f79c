//! Uploading witnesses: ask a majority what is missing, send that, and ask again.
//!
//! So an upload resumes after any failure, and no one coordinator's receipt ends it. A witness is signed
//! with no look and no expiry, and can apply only while its batch is open. So a refusal leaves it in doubt until then.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_market::{Blob, Upload, UploadTarget};
use coppice_proof::{BatchId, BatchQuery, Transactions};
use coppice_protocol::ApiError;
use futures::StreamExt;
use futures::future::RemoteHandle;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;

use crate::finality::in_background;
use crate::sending::Acceptance;
use crate::upload_line::Room;
use crate::write::Pace;
use crate::{Error, Signer};

/// Enough to get past the largest minority of a seven-node network, with one to spare.
const MOST_ROUNDS: usize = 5;

/// What an upload has yet to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadProgress {
    /// How many witnesses are not stored yet.
    pub witnesses_left: usize,
    /// Their size.
    pub bytes_left: u64,
}

/// The witnesses of an accepted batch, on their way. Dropping this stops them.
#[derive(Debug)]
#[must_use]
pub struct WitnessUpload(Option<RemoteHandle<Result<(), Error>>>);

impl WitnessUpload {
    /// Waits until a majority has them all. After an error, resume with [`Signer::upload_witnesses`].
    pub async fn stored(self) -> Result<(), Error> {
        let Some(upload) = self.0 else { return Ok(()) };
        upload.await
    }

    /// The upload waits until the sender says that the `batch` is accepted. If the batch `is_hurried`,
    /// its witnesses follow right behind it, and are vetted in the same round.
    pub(crate) fn start(
        signer: &Signer,
        (batch, is_hurried): (BatchId, bool),
        transactions: &Transactions,
        witness: impl Fn(u16) -> Bytes + Send + Sync + 'static,
    ) -> (Self, watch::Sender<Acceptance>) {
        let (sender, mut acceptance) = watch::channel(Acceptance::Unknown);
        let (signer, transactions) = (signer.clone(), transactions.clone());
        let has_witnesses = !witnesses_of(&transactions).is_empty();
        // Witnesses that go to their batch's gateway reach the log after it.
        let pin = (is_hurried && has_witnesses).then(|| signer.client().transport.pin_calls());
        let (cue, pace) = match is_hurried {
            true => (Acceptance::Sent, Pace::Hurried),
            false => (Acceptance::Told, Pace::Usual),
        };
        let upload = async move {
            let stage = acceptance.wait_for(|it| *it >= cue).await.map(|it| *it);
            if stage.is_ok_and(|it| it < Acceptance::Agreed) {
                let witnesses = witnesses_of(&transactions);
                _ = signer.upload_round((batch, &witnesses), pace, &witness, |_| {}).await;
            }
            drop(pin);
            _ = acceptance.wait_for(|it| *it == Acceptance::Agreed).await;
            signer.upload_witnesses(batch, &transactions, witness, |_| {}).await
        };
        (Self(has_witnesses.then(|| in_background(upload))), sender)
    }
}

/// A witness, and a leaf that has it.
type Witness = (u16, Blob);

/// Each different witness of a batch's plan, from the left.
fn witnesses_of(transactions: &Transactions) -> Vec<Witness> {
    let planned = (0..).zip(transactions.plan().map_or(&[][..], |plan| &plan.leaves));
    distinct(planned.filter_map(|(index, leaf)| Some((index, leaf.witness?))))
}

/// They keep their order, so that a row of leaves is ready at once, and can be leased as a span.
fn distinct(witnesses: impl IntoIterator<Item = Witness>) -> Vec<Witness> {
    let mut seen = BTreeSet::new();
    witnesses.into_iter().filter(|(_, blob)| seen.insert(*blob)).collect()
}

impl Signer {
    /// Has a majority store every witness that an accepted batch still awaits. Call it again after
    /// any error or crash: it sends only what is missing.
    ///
    /// `transactions` has the batch's plan. `witness` gives the bytes of one leaf's witness, and is
    /// asked only when they are about to be sent. `progress` is told before the first and after each.
    pub async fn upload_witnesses(
        &self,
        batch: impl Into<BatchQuery>,
        transactions: &Transactions,
        witness: impl Fn(u16) -> Bytes,
        mut progress: impl FnMut(UploadProgress),
    ) -> Result<(), Error> {
        let batch: BatchQuery = batch.into();
        let missing = || async move {
            let (id, awaiting) = self.client().agreed_awaiting_witness(batch).await?;
            let named = |index| {
                let leaf = transactions.plan()?.leaves.get(usize::from(index))?;
                Some((index, leaf.witness?))
            };
            let awaited = awaiting.into_iter().map(named).collect::<Option<Vec<_>>>();
            let other_plan = || Error::malformed("the batch was accepted with another plan");
            Ok::<_, Error>((id, distinct(awaited.ok_or_else(other_plan)?)))
        };
        let ((mut id, mut uploads), mut failure) = (missing().await?, None);
        for round in 0..MOST_ROUNDS {
            if uploads.is_empty() {
                break;
            }
            let is_alone = matches!(failure, Some(Error::Unreachable { .. }));
            if round > 0 && !is_alone {
                self.client().move_on();
            }
            let pace = if is_alone { Pace::Alone } else { Pace::Usual };
            failure = self.upload_round((id, &uploads), pace, &witness, &mut progress).await?.err();
            (id, uploads) = missing().await?;
        }
        let unconfirmed = || ApiError::unavailable("no majority confirms that it has the upload");
        uploads
            .is_empty()
            .then_some(())
            .ok_or_else(|| failure.unwrap_or_else(|| Error::Unsettled(unconfirmed())))
    }

    /// Sends these witnesses of a batch, until one fails. The inner error is the network's, and may pass.
    async fn upload_round(
        &self,
        (batch, mut unsent): (BatchId, &[Witness]),
        pace: Pace,
        bytes_of: impl Fn(u16) -> Bytes,
        mut progress: impl FnMut(UploadProgress),
    ) -> Result<Result<(), Error>, Error> {
        let bytes_left = unsent.iter().map(|(_, blob)| blob.size).sum();
        let mut left = UploadProgress { witnesses_left: unsent.len(), bytes_left };
        progress(left);
        let line = &*self.client().upload_line;
        let mut place = Some(line.join(batch));
        let mut running = FuturesUnordered::new();
        while left.witnesses_left > 0 {
            let next = async {
                let (leaf, blob) = *unsent.first()?;
                Some((leaf, blob, place.as_ref()?.room_for(blob.size).await))
            };
            tokio::select! {
                biased;
                Some(ended) = running.next() => {
                    let blob: Blob = match ended {
                        Ok(blob) => blob,
                        Err(error) => {
                            line.narrow();
                            return Ok(Err(error));
                        }
                    };
                    left.witnesses_left -= 1;
                    left.bytes_left -= blob.size;
                    progress(left);
                }
                Some((leaf, blob, room)) = next => {
                    let bytes = bytes_of(leaf);
                    if Blob::of(&bytes) != blob {
                        return Err(ApiError::digest_mismatch(blob).into());
                    }
                    let upload = Upload { target: UploadTarget::Witness(batch), blob };
                    running.push(self.upload_one(upload, bytes, pace, room));
                    unsent = &unsent[1..];
                    place.take_if(|_| unsent.is_empty());
                }
            }
        }
        Ok(Ok(()))
    }

    /// Gives the blob once it is stored, on one coordinator's word.
    async fn upload_one(
        &self,
        upload: Upload,
        bytes: Bytes,
        pace: Pace,
        room: Room<'_>,
    ) -> Result<Blob, Error> {
        let request = self.sign(upload).await?;
        match self.client().upload_blob((upload, &request), &bytes, pace).await {
            Err(Error::Api(refusal)) => Err(Error::Unsettled(refusal)),
            answer => answer.map(|(_, held)| room.note_stored(held)).map(|()| upload.blob),
        }
    }
}
