//! What coordinators sign.

use coppice_market::{
    Anchoring, ArrivalBatch, BatchFinding, Blob, BootId, Checkup, ClearanceVote, Custody,
    DeclarationVote, Hint, LeaseTime, ProofFinding, Readiness, Reading, Sighting, Verdict,
};
use coppice_proof::{Address, BatchId, Digest, Tree};
use serde::{Deserialize, Serialize};

use super::MAX_GROUP;
use crate::frequent_signers::FrequentSigners;
use crate::{Key, NetworkId, Opener, Purpose, Signature, SignedRequest, codec};

/// Something that a coordinator says under its own name.
pub trait Testimony: Serialize {
    /// Keeps its signature from passing for any other kind.
    const PURPOSE: Purpose;

    /// Whose word it claims to be.
    fn coordinator(&self) -> Address;
}

/// Testimony with its signature. The only way to the contents is to check it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSigned<T> {
    testimony: T,
    signature: Signature,
}

impl<T: Testimony> NodeSigned<T> {
    /// Signs `testimony` for this `network` alone.
    pub fn new(key: &Key, network: NetworkId, testimony: T) -> NodeSigned<T> {
        let signature = key.sign(T::PURPOSE, network, &codec::encode(&testimony));
        NodeSigned { testimony, signature }
    }

    /// The testimony, if whoever it names signed it. Whether that is a coordinator at all is for
    /// the market to say.
    pub fn open(self, network: NetworkId) -> Option<T> {
        self.open_among(&FrequentSigners::default(), network)
    }

    /// The same as [`NodeSigned::open`], and quicker for a coordinator that the `opener` often meets.
    pub(super) fn open_with(self, opener: &Opener) -> Option<T> {
        self.open_among(&opener.signers, opener.network())
    }

    fn open_among(self, signers: &FrequentSigners, network: NetworkId) -> Option<T> {
        let (signer, payload) = (self.testimony.coordinator(), codec::encode(&self.testimony));
        let is_genuine =
            signers.is_genuine(signer, &self.signature, (T::PURPOSE, network, &payload));
        is_genuine.then_some(self.testimony)
    }
}

impl Testimony for Reading {
    const PURPOSE: Purpose = Purpose("Coppice reading v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

impl Testimony for Readiness {
    const PURPOSE: Purpose = Purpose("Coppice readiness v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

impl Testimony for Anchoring {
    const PURPOSE: Purpose = Purpose("Coppice anchoring v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

impl Testimony for Hint {
    const PURPOSE: Purpose = Purpose("Coppice hint v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

impl Testimony for Checkup {
    const PURPOSE: Purpose = Purpose("Coppice checkup v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

impl Testimony for Sighting {
    const PURPOSE: Purpose = Purpose("Coppice sighting v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

impl Testimony for Custody {
    const PURPOSE: Purpose = Purpose("Coppice custody v1\n");

    fn coordinator(&self) -> Address {
        self.verdict.coordinator
    }
}

impl Testimony for ArrivalBatch<SignedRequest> {
    const PURPOSE: Purpose = Purpose("Coppice receipts v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

impl Testimony for ClearanceVote {
    const PURPOSE: Purpose = Purpose("Coppice clearance v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

impl Testimony for DeclarationVote {
    const PURPOSE: Purpose = Purpose("Coppice declaration v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

/// What a coordinator found in a request's bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// In a submission.
    Batch(Box<BatchFinding>),
    /// In a delivery.
    Proof(ProofFinding),
    /// In an upload there is nothing to find. The bytes have their digest, and are on the disk.
    Stored,
}

impl Finding {
    /// The tree of the batch that was found, if its leaves make one.
    pub fn tree(&self) -> Option<Tree> {
        let Finding::Batch(found) = self else { return None };
        Tree::new(found.manifest.leaves.len().try_into().ok()?)
    }

    /// What a verdict is about: this finding, in the bytes of the request with this digest. The
    /// request names the account, the lease or batch, and the bytes; the finding names the task.
    pub fn subject(&self, request: Digest) -> Digest {
        Digest::of_value("verdict", &(request, self))
    }
}

/// Many verdicts under one signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// Who gives them.
    pub coordinator: Address,
    /// See [`Verdict::boot`].
    pub boot: BootId,
    /// See [`Verdict::expires_at`].
    pub expires_at: LeaseTime,
    /// Each verdict's [subject](Finding::subject) and when its bytes first arrived.
    pub subjects: Vec<(Digest, LeaseTime)>,
}

impl Attestation {
    /// The subject by which a coordinator says that it has [custody](coppice_market::Custody) of a root
    /// `proof`, which will be the final proof of its `batch` if it wins.
    pub fn custody_subject(batch: BatchId, proof: Blob) -> Digest {
        Digest::of_value("custody", &(batch, proof))
    }

    pub(super) fn verdict(&self, subject: Digest) -> Option<Verdict> {
        let Attestation { coordinator, boot, expires_at, ref subjects } = *self;
        let &(_, received_at) = subjects.iter().find(|(attested, _)| *attested == subject)?;
        Some(Verdict { coordinator, boot, expires_at, received_at })
    }
}

impl NodeSigned<Attestation> {
    /// Whether it is short enough. One that was padded would make its record too large for the log, and sink the others.
    pub fn fits_a_record(&self) -> bool {
        self.testimony.subjects.len() <= MAX_GROUP
    }
}

impl Testimony for Attestation {
    const PURPOSE: Purpose = Purpose("Coppice verdicts v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}
