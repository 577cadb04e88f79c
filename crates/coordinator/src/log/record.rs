//! What the log holds: signed things, and nothing else.
//!
//! Whoever proposes a record is trusted with nothing. Every replica recovers every signer for
//! itself, and the market decides what each signer may do. A record that does not decode, or whose
//! request is not properly signed, is garbage, which every replica skips alike.

use bytes::Bytes;
use coppice_market::{Command, Hint, Reading};
use coppice_protocol::{NetworkId, SignedRequest};
use serde::{Deserialize, Serialize};

use super::{Attestation, Finding, Sealed};
use crate::codec;
use crate::machine::Workers;
use crate::request::Request;

/// The genesis file's version decides which format is in force, and a node does not start on a
/// version that it does not know. So any other format is garbage, and no reason to stop.
const FORMAT: &[u8] = &[1];

/// The most requests that are vetted together.
pub(crate) const MAX_GROUP: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// An order, an announcement or a claim.
    Request(SignedRequest),
    /// Submissions or deliveries, with the attestations that vouch for them.
    Vetted {
        findings: Vec<(SignedRequest, Finding)>,
        attestations: Vec<Sealed<Attestation>>,
    },
    Reading(Sealed<Reading>),
    Hint(Sealed<Hint>),
}

impl Record {
    pub(crate) fn encode(&self) -> Bytes {
        codec::encode(FORMAT, self)
    }

    /// The commands in an `encoded` record, or nothing if it is garbage.
    pub(crate) async fn recover(
        encoded: &[u8],
        network: NetworkId,
        workers: &Workers,
    ) -> Option<Vec<Command>> {
        let command = match codec::decode(FORMAT, encoded)? {
            Record::Request(sealed) => {
                workers.run(move || Request::open(&sealed, network).ok()?.plain()).await?
            }
            Record::Vetted { findings, attestations } => {
                return recover_vetted(findings, attestations, network, workers).await;
            }
            Record::Reading(sealed) => Command::Reading(sealed.open(network)?),
            Record::Hint(sealed) => Command::Hint(sealed.open(network)?),
        };
        Some(vec![command])
    }
}

async fn recover_vetted(
    findings: Vec<(SignedRequest, Finding)>,
    attestations: Vec<Sealed<Attestation>>,
    network: NetworkId,
    workers: &Workers,
) -> Option<Vec<Command>> {
    if findings.len() > MAX_GROUP {
        return None;
    }
    let (requests, attestations) = futures::join!(
        workers.map(findings, move |(sealed, finding)| {
            Some((Request::open(&sealed, network).ok()?, finding))
        }),
        workers.map(attestations, move |sealed| sealed.open(network)),
    );
    // One coordinator's bad signature must not spoil the verdicts of the others.
    let attestations: Vec<Attestation> = attestations.into_iter().flatten().collect();
    let command = |opened: Option<(Request, Finding)>| {
        let (request, finding) = opened?;
        let subject = finding.subject(request.digest());
        let verdicts = attestations.iter().filter_map(|attestation| attestation.verdict(subject));
        request.vetted(finding, verdicts.collect())
    };
    requests.into_iter().map(command).collect()
}
