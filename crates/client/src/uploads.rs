//! Uploading witnesses: ask a majority what is missing, send that, and ask again.
//!
//! So an upload resumes after any failure, and no one coordinator's receipt ends it. A witness is signed
//! with no look and no expiry, and can apply only while its batch is open. So a refusal leaves it in doubt until then.
//!
//! Uploads share the client's line, and a coordinator drops one that is too slow. So their number
//! starts at one, and grows only while they end quickly, as in TCP's slow start. The next batch goes on from there.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Blob, Upload, UploadTarget};
use coppice_proof::{BatchId, BatchQuery, MAX_WITNESS_BYTES, Transactions};
use coppice_protocol::ApiError;
use futures::StreamExt;
use futures::future::RemoteHandle;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::finality::in_background;
use crate::upload_line::{Place, UploadLine};
use crate::{Error, Signer};

/// How many uploads run side by side, and how many bytes they may have together. The second is what
/// a coordinator lets any account have on its way.
const MOST_IN_FLIGHT: u64 = 256;
const BYTES_IN_FLIGHT: u64 = 2 * MAX_WITNESS_BYTES as u64;
/// An upload that ends within this time shows that the line has room for one more. A coordinator
/// waits 10 s for any upload, however slow.
const QUICK: Duration = Duration::from_secs(3);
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
        let sizes = || uploads.iter().map(|upload| upload.blob.size);
        let largest = sizes().fold(1, u64::max);
        let widest = (BYTES_IN_FLIGHT / largest).clamp(1, MOST_IN_FLIGHT) as usize;
        let mut left = UploadProgress { witnesses_left: uploads.len(), bytes_left: sizes().sum() };
        let line @ UploadLine { window, .. } = &*self.client().upload_line;
        let width = || ((window.load(Ordering::Relaxed) / largest) as usize).clamp(1, widest);
        let mut place = uploads.first().and_then(|upload| match upload.target {
            UploadTarget::Witness(batch) => Some(line.join(batch)),
            UploadTarget::Program(_) => None,
        });
        let (mut unsent, mut running) = (uploads.into_iter(), FuturesUnordered::new());
        loop {
            progress(left);
            if let Some(place) = &place
                && running.is_empty()
            {
                place.wait_for_turn().await;
            }
            while running.len() < width()
                && (running.is_empty() || place.as_ref().is_none_or(Place::has_turn))
                && let Some(upload) = unsent.next()
            {
                let bytes = bytes_of(upload.blob);
                if Blob::of(&bytes) != upload.blob {
                    return Err(ApiError::digest_mismatch(upload.blob).into());
                }
                running.push(self.upload_one(upload, bytes, is_alone));
            }
            place.take_if(|_| unsent.len() == 0);
            let (blob, took) = match running.next().await {
                Some(Ok(sent)) => sent,
                ended => {
                    let ended =
                        ended.transpose().inspect_err(|_| window.store(0, Ordering::Relaxed));
                    return Ok(ended.map(drop));
                }
            };
            let width = if took < QUICK { width() + 1 } else { width() - 1 }.clamp(1, widest);
            window.store(width as u64 * largest, Ordering::Relaxed);
            left.witnesses_left -= 1;
            left.bytes_left -= blob.size;
        }
    }

    /// Gives the blob and the time that it took, on one coordinator's word.
    async fn upload_one(
        &self,
        upload: Upload,
        bytes: Bytes,
        is_alone: bool,
    ) -> Result<(Blob, Duration), Error> {
        let (request, began) = (self.sign(upload).await?, Instant::now());
        match self.client().upload_blob((upload, &request), &bytes, is_alone).await {
            Err(Error::Api(refusal)) => Err(Error::Unsettled(refusal)),
            answer => answer.map(|_| (upload.blob, began.elapsed())),
        }
    }
}
