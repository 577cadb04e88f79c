//! What a prover delivers.

use bytes::Bytes;
use coppice_market::{Blob, Claim, Delivery};
use coppice_proof::ProofId;

/// The proof of a lease's top job.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SpanProof {
    /// The proof itself.
    pub bytes: Bytes,
    /// The ids of the left and the right proof that it merges, if the lease covers more than one job.
    pub children: Option<[ProofId; 2]>,
}

impl SpanProof {
    pub(crate) fn delivery(&self, terms: Claim) -> Delivery {
        Delivery { children: self.children, ..terms.deliver(Blob::of(&self.bytes)) }
    }
}

/// The proof of a single job.
impl From<Bytes> for SpanProof {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, children: None }
    }
}
