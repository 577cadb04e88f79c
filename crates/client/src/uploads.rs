//! Uploading programs and witnesses: ask a majority what is missing, send that, and ask again.
//!
//! So an upload resumes after any failure, and no one coordinator's receipt ends it.

use std::collections::BTreeMap;

use bytes::Bytes;
use coppice_market::{Blob, RefusalCode, Upload, UploadTarget};
use coppice_proof::{BatchQuery, MAX_WITNESS_BYTES, Transactions};
use coppice_protocol::ApiError;
use futures::{StreamExt, stream};

use crate::write::upload_blob;
use crate::{Error, Signer};

/// How many uploads run side by side, and how many bytes they may have together. The second is what
/// a coordinator lets any account have on its way.
const MOST_IN_FLIGHT: u64 = 32;
const BYTES_IN_FLIGHT: u64 = 2 * MAX_WITNESS_BYTES as u64;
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
        let planned = (0..).zip(transactions.plan().map_or(&[][..], |plan| &plan.leaves));
        let leaves: &BTreeMap<Blob, u16> =
            &planned.filter_map(|(index, leaf)| Some((leaf.witness?, index))).collect();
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

    pub(crate) async fn upload_all<Missing: Future<Output = Result<Vec<Upload>, Error>>>(
        &self,
        missing: impl Fn() -> Missing,
        bytes_of: impl Fn(Blob) -> Bytes,
        mut progress: impl FnMut(UploadProgress),
    ) -> Result<(), Error> {
        let (mut uploads, mut refusal) = (missing().await?, None);
        for round in 0..MOST_ROUNDS {
            let sizes = || uploads.iter().map(|upload| upload.blob.size);
            let Some(largest) = sizes().max() else { break };
            if round > 0 {
                self.client().move_on();
            }
            let mut left =
                UploadProgress { witnesses_left: uploads.len(), bytes_left: sizes().sum() };
            progress(left);
            let width = (BYTES_IN_FLIGHT / largest.max(1)).clamp(1, MOST_IN_FLIGHT) as usize;
            let sends = stream::iter(uploads).map(|it| self.upload_one(it, bytes_of(it.blob)));
            let mut sends = sends.buffer_unordered(width);
            while let Some(sent) = sends.next().await {
                match sent? {
                    Ok(blob) => {
                        left.witnesses_left -= 1;
                        left.bytes_left -= blob.size;
                        progress(left);
                    }
                    Err(error) => {
                        refusal = Some(error);
                        break;
                    }
                }
            }
            drop(sends);
            uploads = missing().await?;
        }
        let unconfirmed = || ApiError::unavailable("no majority confirms that it has the upload");
        uploads.is_empty().then_some(()).ok_or_else(|| match refusal.unwrap_or_else(unconfirmed) {
            refusal if refusal.is(RefusalCode::OutOfSpace) || refusal.retryable => {
                Error::Unsettled(refusal)
            }
            refusal => Error::Api(refusal),
        })
    }

    /// The inner result is one coordinator's word.
    async fn upload_one(
        &self,
        upload: Upload,
        bytes: Bytes,
    ) -> Result<Result<Blob, ApiError>, Error> {
        if Blob::of(&bytes) != upload.blob {
            return Err(ApiError::digest_mismatch(upload.blob).into());
        }
        // It needs no expiry: it can only ever store bytes that its operator has named and paid for.
        let request = self.sign(upload).await?;
        let attempt =
            |_, stub, progress| upload_blob(stub, request.clone(), bytes.clone(), progress);
        match self.client().transport.hedge(bytes.len(), attempt).await {
            Ok(_) => Ok(Ok(upload.blob)),
            Err(Error::Api(refusal)) => Ok(Err(refusal)),
            Err(error) => Err(error),
        }
    }
}
