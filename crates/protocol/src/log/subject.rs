//! A coordinator's receipt or vote, as the log holds it.

use bytes::Bytes;
use coppice_market::{
    self as market, BatchFinding, Blob, BootId, Command, LeaseId, LeaseTime, Vote,
};
use coppice_proof::{Address, Digest, JobId, ProofId, RollupName};
use serde::{Deserialize, Serialize};

use super::{Attestation, Finding, Request, Sealed};
use crate::{Key, NetworkId, Opener, SignedRequest, codec};

/// A [`market::Subject`] whose signatures have not been checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant is the market's of the same name")]
pub enum Subject {
    Received { lease: LeaseId, proof: Blob },
    Valid { lease: LeaseId, proof: Blob, task: Digest, id: ProofId, seal: Bytes },
    Forged { delivery: SignedRequest, task: Digest, attestation: Sealed<Attestation> },
    Batch { submission: SignedRequest, finding: Box<BatchFinding>, expires_at: LeaseTime },
    Witness { job: JobId, witness: Blob },
    Program { rollup: RollupName, expires_at: LeaseTime },
    Discarded { lease: LeaseId, proof: Blob },
    InputsMissing { job: JobId },
}

impl Subject {
    /// The vote of `key`'s coordinator that the proof of `delivery` fails the `task` with this digest.
    pub fn forged(
        key: &Key,
        network: NetworkId,
        boot: BootId,
        delivery: SignedRequest,
        task: Digest,
    ) -> Subject {
        // The public format has two times, which no reader of it uses.
        let unused = LeaseTime::default();
        let subjects = vec![(Finding::failed(task).subject(Digest::of(&delivery.payload)), unused)];
        let attestation =
            Attestation { coordinator: key.address(), boot, expires_at: unused, subjects };
        Subject::Forged { delivery, task, attestation: Sealed::new(key, network, attestation) }
    }

    /// The market's command, given that `coordinator` has signed this during `boot`. It is nothing
    /// if a signature inside is wrong.
    pub fn open(self, coordinator: Address, boot: BootId, opener: &Opener) -> Option<Command> {
        let subject = match self {
            Subject::Received { lease, proof } => market::Subject::Received { lease, proof },
            Subject::Discarded { lease, proof } => market::Subject::Discarded { lease, proof },
            Subject::Valid { lease, proof, task, id, seal } => {
                market::Subject::Valid { lease, proof, task, id, seal }
            }
            Subject::Forged { delivery, task, attestation: sealed } => {
                let Ok(Request::Deliver(delivery)) = Request::open(&delivery, opener) else {
                    return None;
                };
                // Otherwise one liar among the voters could leave a slash without its evidence.
                let (attestation, opened) =
                    (codec::encode(&sealed), sealed.open(opener.network())?);
                let is_its_own = opened.coordinator == coordinator
                    && opened.subjects.len() == 1
                    && opened.covers(Finding::failed(task).subject(delivery.digest));
                let delivery = Box::new(delivery);
                is_its_own.then_some(market::Subject::Forged { delivery, task, attestation })?
            }
            Subject::Witness { job, witness } => market::Subject::Witness { job, witness },
            Subject::InputsMissing { job } => market::Subject::InputsMissing { job },
            Subject::Program { rollup, expires_at } => {
                market::Subject::Program { rollup, expires_at }
            }
            Subject::Batch { submission, finding, expires_at } => {
                let Ok(Request::Submit(submission)) = Request::open(&submission, opener) else {
                    return None;
                };
                market::Subject::Batch { submission: Box::new(submission), finding, expires_at }
            }
        };
        Some(Command::Vote(Vote { coordinator, boot, subject }))
    }
}

#[cfg(test)]
mod tests {
    use coppice_market::Delivery;

    use super::*;

    const NETWORK: NetworkId = NetworkId(Digest::ZERO);

    fn delivery(proof: &[u8]) -> SignedRequest {
        let (key, lease) = (Key::from_seed(b"prover"), "kestrel/0/0.0/0".parse().unwrap());
        let delivery = Delivery { lease, terms: None, proof: Blob::of(proof) };
        SignedRequest::new(&key, NETWORK, key.address(), delivery)
    }

    #[test]
    fn a_vote_against_a_proof_needs_its_voter_s_attestation_of_that_delivery_and_task() {
        let [oak, ash] = [b"oak", b"ash"].map(|seed| Key::from_seed(seed));
        let opens =
            |it: Subject| it.open(oak.address(), BootId(1), &Opener::new(NETWORK)).is_some();
        let by = |key| Subject::forged(key, NETWORK, BootId(1), delivery(b"bad"), Digest::ZERO);
        assert!(opens(by(&oak)) && !opens(by(&ash)));

        let Subject::Forged { attestation, .. } = by(&oak) else { unreachable!() };
        for (proof, task) in [(b"odd", Digest::ZERO), (b"bad", Digest::of(b"another task"))] {
            let attestation = attestation.clone();
            assert!(!opens(Subject::Forged { delivery: delivery(proof), task, attestation }));
        }
    }
}
