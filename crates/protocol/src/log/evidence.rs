//! The signed verdicts that prove a forgery, and how an outsider checks them.
//!
//! History keeps these bytes for good, and `docs/api/encodings.md` gives them to the byte. They have
//! their own decoder, so the log's records may change and old evidence still holds.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_market::{Evidence, ProofFinding};
use coppice_proof::{Address, Digest};
use serde::{Deserialize, Serialize};

use super::{Attestation, Finding, MAX_GROUP, NodeSigned};
use crate::{NetworkId, SignedRequest, SlashReport, codec};

const PREFIX: &[u8] = &[1, 1];
/// The byte that says that a finding is about a proof.
const OF_A_PROOF: u8 = 1;

/// Deliveries that failed their check, with the attestations that say so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accusation {
    failures: Vec<Failure>,
    /// Each covers any number of the failures.
    attestations: Vec<NodeSigned<Attestation>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Failure {
    delivery: SignedRequest,
    /// Always [`OF_A_PROOF`].
    kind: u8,
    finding: ProofFinding,
}

impl Accusation {
    /// Keeps those of `findings` which say that a proof is forged.
    pub fn new(
        findings: Vec<(SignedRequest, Finding)>,
        attestations: Vec<NodeSigned<Attestation>>,
    ) -> Accusation {
        let failures = findings.into_iter().filter_map(|(delivery, finding)| match finding {
            Finding::Proof(finding) if finding.valid.is_none() => {
                Some(Failure { delivery, kind: OF_A_PROOF, finding })
            }
            _ => None,
        });
        Accusation { failures: failures.collect(), attestations }
    }

    /// The bytes of [`SlashReport::verdicts`].
    pub fn encode(&self) -> Bytes {
        codec::encode_after(PREFIX, self)
    }

    /// The inverse of [`Accusation::encode`].
    pub fn decode(encoded: &[u8]) -> Option<Accusation> {
        codec::decode_after(PREFIX, encoded).filter(|Accusation { failures, attestations }| {
            failures.len().max(attestations.len()) <= MAX_GROUP
                && failures.iter().all(|failure| failure.kind == OF_A_PROOF)
        })
    }

    /// Keeps only what concerns the delivery with this `envelope`.
    pub fn against(mut self, envelope: &[u8]) -> Accusation {
        self.failures.retain(|failure| failure.delivery.encode() == envelope);
        self
    }
}

/// Everyone whose signature in `report` says that the slashed prover's delivery failed its check.
/// A slash for forgery was deserved only if these include a majority of the coordinators.
pub fn accusers(report: &SlashReport, network: NetworkId) -> BTreeSet<Address> {
    let (Evidence::Forgery { delivery, task, .. }, Some(accusation)) =
        (&report.slash.evidence, report.verdicts.as_deref().and_then(Accusation::decode))
    else {
        return BTreeSet::new();
    };
    let Accusation { failures, attestations } = accusation.against(delivery);
    let failed = ProofFinding { task: task.digest(), valid: None };
    let failure = failures.into_iter().find(|failure| failure.finding == failed);
    let Some(failure) = failure.filter(|it| it.delivery.authenticate(network).is_ok()) else {
        return BTreeSet::new();
    };
    let subject = Finding::Proof(failed).subject(Digest::of(&failure.delivery.payload));
    let genuine = attestations.into_iter().filter_map(|sealed| sealed.open(network));
    genuine.filter_map(|it| it.verdict(subject)).map(|verdict| verdict.coordinator).collect()
}
