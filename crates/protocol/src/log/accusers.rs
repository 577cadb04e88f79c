//! The coordinators' signatures on a forgery, and how an outsider checks them.
//!
//! This is all of the log's format that is public: `docs/api/encodings.md` gives it to the byte.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_market::{Attested, BootId, Evidence, LeaseTime};
use coppice_proof::{Address, Digest};
use serde::{Deserialize, Serialize};

use super::{MAX_SIGNERS, Sealed, Testimony};
use crate::{NetworkId, Opener, Purpose, SignedRequest, SlashReport, codec};

const PREFIX: &[u8] = &[1, 1];

/// That a proof fails its task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding(u8, Digest, u8);

impl Finding {
    /// That a proof fails the task with this digest.
    pub fn failed(task: Digest) -> Finding {
        Finding(1, task, 0)
    }

    /// What an attestation lists: this finding, in the bytes of the request with this digest. The
    /// request names the account, the lease and the bytes, and the finding names the task.
    pub fn subject(&self, request: Digest) -> Digest {
        Digest::of_value("verdict", &(request, self))
    }
}

/// A coordinator's word against a delivery, in a form that can be shown by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// Who gives it.
    pub coordinator: Address,
    /// The boot in which it voted.
    pub boot: BootId,
    /// Unused.
    pub expires_at: LeaseTime,
    /// Each [subject](Finding::subject), with a time that is unused.
    pub subjects: Vec<(Digest, LeaseTime)>,
}

impl Attestation {
    pub(super) fn covers(&self, subject: Digest) -> bool {
        self.subjects.iter().any(|&(attested, _)| attested == subject)
    }
}

impl Testimony for Attestation {
    const PURPOSE: Purpose = Purpose("Coppice verdicts v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

/// What [`SlashReport::verdicts`] holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Accusation {
    /// The delivery, and the task that its proof failed.
    pub findings: Vec<(SignedRequest, Finding)>,
    /// One from each voter.
    pub attestations: Vec<Sealed<Attestation>>,
}

impl Accusation {
    /// Its public form.
    pub fn encode(&self) -> Bytes {
        codec::encode_after(PREFIX, self)
    }
}

/// The encoded [`Accusation`] of a forgery. It is nothing unless the votes came through
/// [`Subject::open`](super::Subject::open).
pub fn accusation(Attested { delivery, task, attestations }: &Attested) -> Option<Bytes> {
    let findings = vec![(SignedRequest::decode(delivery.clone()).ok()?, Finding::failed(*task))];
    let attestations = attestations.iter().map(|it| codec::decode(it)).collect::<Option<_>>()?;
    Some(Accusation { findings, attestations }.encode())
}

/// Everyone whose signature in `report` says that the slashed prover's delivery failed its check.
/// A slash for forgery was deserved only if these include a majority of the coordinators.
pub fn accusers(report: &SlashReport, network: NetworkId) -> BTreeSet<Address> {
    let accusers = || {
        let Evidence::Forgery { delivery, task, .. } = &report.slash.evidence else { return None };
        let Accusation { findings, attestations } =
            codec::decode_after(PREFIX, report.verdicts.as_ref()?)?;
        let failed = Finding::failed(task.digest());
        let (request, _) =
            findings.iter().find(|(it, found)| *found == failed && it.encode() == delivery)?;
        Opener::new(network).open(request).ok()?;
        let subject = failed.subject(Digest::of(&request.payload));
        let opened = attestations.into_iter().take(MAX_SIGNERS).filter_map(|it| it.open(network));
        Some(opened.filter(|it| it.covers(subject)).map(|it| it.coordinator).collect())
    };
    accusers().unwrap_or_default()
}
