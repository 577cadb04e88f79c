//! Uploading witnesses: ask a majority what is missing, send that, and ask again.
//!
//! So an upload resumes after any failure, and no one coordinator's receipt ends it. A witness is signed
//! with no look and no expiry, and can apply only while its batch is open. So a refusal leaves it in doubt until then.

use std::collections::BTreeMap;

use bytes::Bytes;
use coppice_market::{Blob, Upload, UploadTarget};
use coppice_proof::{BatchId, BatchQuery, Transactions};
use coppice_protocol::ApiError;
use futures::StreamExt;
use futures::future::RemoteHandle;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;

use crate::finality::in_background;
use crate::upload_line::Room;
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

/// Who has said that a batch is accepted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Acceptance {
    Unknown,
    /// One coordinator has, and the batch is no repeat. So all of its witnesses are missing.
    Told,
    Agreed,
}

impl WitnessUpload {
    /// Waits until a majority has them all. After an error, resume with [`Signer::upload_witnesses`].
    pub async fn stored(self) -> Result<(), Error> {
        let Some(upload) = self.0 else { return Ok(()) };
        upload.await
    }

    /// The upload waits until the sender says that the `batch` is accepted.
    pub(crate) fn start(
        signer: &Signer,
        batch: BatchId,
        transactions: &Transactions,
        witness: impl Fn(u16) -> Bytes + Send + Sync + 'static,
    ) -> (Self, watch::Sender<Acceptance>) {
        let (sender, mut acceptance) = watch::channel(Acceptance::Unknown);
        let (signer, transactions) = (signer.clone(), transactions.clone());
        let has_witnesses = !witnesses_of(&transactions).is_empty();
        let upload = async move {
            _ = acceptance.changed().await;
            if *acceptance.borrow() == Acceptance::Told {
                signer.push_witnesses(batch, &transactions, &witness).await;
            }
            _ = acceptance.wait_for(|it| *it == Acceptance::Agreed).await;
            signer.upload_witnesses(batch, &transactions, witness, |_| {}).await
        };
        (Self(has_witnesses.then(|| in_background(upload))), sender)
    }
}

/// Each different witness of a batch's plan, with a leaf that has it.
fn witnesses_of(transactions: &Transactions) -> BTreeMap<Blob, u16> {
    let planned = (0..).zip(transactions.plan().map_or(&[][..], |plan| &plan.leaves));
    planned.filter_map(|(index, leaf)| Some((leaf.witness?, index))).collect()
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
        progress: impl FnMut(UploadProgress),
    ) -> Result<(), Error> {
        let batch: BatchQuery = batch.into();
        let leaves = &witnesses_of(transactions);
        let missing = || async move {
            let (id, awaiting) = self.client().agreed_awaiting_witness(batch).await?;
            let mut awaited = Vec::new();
            for index in awaiting {
                let leaf = transactions.plan().and_then(|plan| plan.leaves.get(usize::from(index)));
                let other_plan = || Error::malformed("the batch was accepted with another plan");
                let blob = leaf.and_then(|leaf| leaf.witness).ok_or_else(other_plan)?;
                let upload = Upload { target: UploadTarget::Witness(id), blob };
                awaited.extend(Some(upload).filter(|it| !awaited.contains(it)));
            }
            Ok(awaited)
        };
        self.upload_all(missing, |blob| witness(leaves[&blob]), progress).await
    }

    /// Sends the witnesses of a new batch without asking which are missing. Only
    /// [`Signer::upload_witnesses`] can say that they are stored, and it also reports any failure.
    async fn push_witnesses(
        &self,
        batch: BatchId,
        transactions: &Transactions,
        witness: impl Fn(u16) -> Bytes,
    ) {
        let (leaves, target) = (witnesses_of(transactions), UploadTarget::Witness(batch));
        let uploads = Vec::from_iter(leaves.keys().map(|&blob| Upload { target, blob }));
        _ = self.upload_round(uploads, false, |blob| witness(leaves[&blob]), |_| {}).await;
    }

    async fn upload_all<Missing: Future<Output = Result<Vec<Upload>, Error>>>(
        &self,
        missing: impl Fn() -> Missing,
        bytes_of: impl Fn(Blob) -> Bytes,
        mut progress: impl FnMut(UploadProgress),
    ) -> Result<(), Error> {
        let (mut uploads, mut failure) = (missing().await?, None);
        for round in 0..MOST_ROUNDS {
            if uploads.is_empty() {
                break;
            }
            // On a thin line the hedged copies of one upload starve each other.
            let is_alone = matches!(failure, Some(Error::Unreachable { .. }));
            if round > 0 && !is_alone {
                self.client().move_on();
            }
            failure = self.upload_round(uploads, is_alone, &bytes_of, &mut progress).await?.err();
            uploads = missing().await?;
        }
        let unconfirmed = || ApiError::unavailable("no majority confirms that it has the upload");
        uploads
            .is_empty()
            .then_some(())
            .ok_or_else(|| failure.unwrap_or_else(|| Error::Unsettled(unconfirmed())))
    }

    /// Sends each of `uploads`, until one fails. The inner error is the network's, and may pass.
    async fn upload_round(
        &self,
        uploads: Vec<Upload>,
        is_alone: bool,
        bytes_of: impl Fn(Blob) -> Bytes,
        mut progress: impl FnMut(UploadProgress),
    ) -> Result<Result<(), Error>, Error> {
        let bytes_left = uploads.iter().map(|upload| upload.blob.size).sum();
        let mut left = UploadProgress { witnesses_left: uploads.len(), bytes_left };
        progress(left);
        let Some(&Upload { target: UploadTarget::Witness(batch), .. }) = uploads.first() else {
            return Ok(Ok(()));
        };
        let line = &*self.client().upload_line;
        let (mut place, mut unsent) = (Some(line.join(batch)), &uploads[..]);
        let mut running = FuturesUnordered::new();
        while left.witnesses_left > 0 {
            let next = async {
                let upload = *unsent.first()?;
                Some((upload, place.as_ref()?.room_for(upload.blob.size).await))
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
                Some((upload, room)) = next => {
                    let bytes = bytes_of(upload.blob);
                    if Blob::of(&bytes) != upload.blob {
                        return Err(ApiError::digest_mismatch(upload.blob).into());
                    }
                    running.push(self.upload_one(upload, bytes, is_alone, room));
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
        is_alone: bool,
        room: Room<'_>,
    ) -> Result<Blob, Error> {
        let request = self.sign(upload).await?;
        match self.client().upload_blob((upload, &request), &bytes, is_alone).await {
            Err(Error::Api(refusal)) => Err(Error::Unsettled(refusal)),
            answer => answer.map(|_| room.note_stored()).map(|()| upload.blob),
        }
    }
}
