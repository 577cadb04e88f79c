//! Calls every good proof bad and every bad proof good, and signs for it.

use std::sync::Arc;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::ProofFinding;
use coppice_proof::{Digest, MachineName, ProofId};
use coppice_protocol::SignedRequest;
use coppice_protocol::log::{Attestation, Finding, NodeSigned};
use serde::{Deserialize, Serialize};

use super::{Rogue, Seat, trial};
use crate::network::{Tamper, body};

struct FalseVerdicts(Arc<Seat>);

/// The vetting messages, as far as a rogue needs to understand them.
type Parcel = (u64, Vec<(SignedRequest, Carriage)>);
type Report = (Vec<Opinion>, NodeSigned<Attestation>);

#[derive(Serialize, Deserialize)]
enum Carriage {
    PullFrom(Option<MachineName>),
    Enclosed(Bytes),
    PushedTo(Option<MachineName>),
}

#[derive(Serialize, Deserialize)]
enum Opinion {
    Found(Finding),
    Unprovable(String),
    Abstain,
}

impl Tamper for FalseVerdicts {
    fn answer(&self, lane: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        // The answer to a push is empty.
        if lane != Lane::Proofs || answer.is_empty() {
            return answer;
        }
        let (_, cases): Parcel = postcard::from_bytes(body(message)).unwrap();
        let (mut opinions, _): Report = postcard::from_bytes(&answer).unwrap();
        let mut lies = Vec::new();
        for ((request, _), opinion) in cases.into_iter().zip(&mut opinions) {
            if let Opinion::Found(Finding::Proof(finding)) = opinion {
                let valid = finding.valid.xor(Some(ProofId(Digest::ZERO)));
                *finding = ProofFinding { valid, ..*finding };
                lies.push((request, *finding));
            }
        }
        let report: Report = (opinions, self.0.seal(self.0.attestation(&lies)));
        postcard::to_stdvec(&report).unwrap().into()
    }
}

impl Rogue for FalseVerdicts {
    fn new(seat: Arc<Seat>) -> Self {
        Self(seat)
    }

    /// Its peers hear its verdicts only when one of them is the gateway.
    fn takes_proofs(&self) -> bool {
        false
    }
}

#[tokio::test(start_paused = true)]
async fn is_outvoted() {
    trial::<FalseVerdicts>().await;
}
