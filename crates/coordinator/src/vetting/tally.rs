//! Counts the reports on one group.

use super::{Opinion, Report};
use crate::log::{Attestation, Finding, Sealed};

/// The reports so far. They are taken at their word: the market checks the signatures later, and
/// if it finds too few the gateway asks again, for more.
pub(super) struct Tally {
    majority: usize,
    reports: Vec<Report>,
}

/// What a majority says of one case.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Consensus {
    Found(Finding),
    Unprovable(String),
    Undecided,
}

impl Tally {
    pub(super) fn new(majority: usize) -> Tally {
        Tally { majority, reports: Vec::new() }
    }

    pub(super) fn add(&mut self, report: Report) {
        self.reports.push(report);
    }

    /// Whether a majority has reported, whatever they said.
    pub(super) fn is_quorate(&self) -> bool {
        self.reports.len() >= self.majority
    }

    /// Whether there is no need to wait longer: `wanted` agree on `case`, or a majority abstain.
    pub(super) fn is_settled(&self, case: usize, wanted: usize) -> bool {
        self.count(case, &Opinion::Abstain) >= self.majority
            || self.opinions(case).any(|opinion| self.count(case, opinion) >= wanted)
    }

    pub(super) fn consensus(&self, case: usize) -> Consensus {
        match self.opinions(case).find(|opinion| self.count(case, opinion) >= self.majority) {
            Some(Opinion::Found(finding)) => Consensus::Found(finding.clone()),
            Some(Opinion::Unprovable(reason)) => Consensus::Unprovable(reason.clone()),
            Some(Opinion::Abstain) | None => Consensus::Undecided,
        }
    }

    pub(super) fn attestations(&self) -> Vec<Sealed<Attestation>> {
        self.reports.iter().map(|report| report.attestation.clone()).collect()
    }

    fn opinions(&self, case: usize) -> impl Iterator<Item = &Opinion> {
        self.reports.iter().filter_map(move |report| report.opinions.get(case))
    }

    fn count(&self, case: usize, opinion: &Opinion) -> usize {
        self.opinions(case).filter(|other| *other == opinion).count()
    }
}

#[cfg(test)]
mod tests {
    use coppice_market::{BootId, ProofFinding, Timestamp};
    use coppice_proof::{Digest, ProofId};
    use coppice_protocol::{Key, NetworkId};

    use super::*;

    fn finding(is_valid: bool) -> Finding {
        let valid = is_valid.then_some(ProofId(Digest::ZERO));
        Finding::Proof(ProofFinding { task: Digest::ZERO, valid })
    }

    fn report(opinions: Vec<Opinion>) -> Report {
        let key = Key::random();
        let attestation = Attestation {
            coordinator: key.address(),
            boot: BootId(0),
            expires_at: Timestamp(0),
            subjects: Vec::new(),
        };
        Report { opinions, attestation: Sealed::new(&key, NetworkId(Digest::ZERO), attestation) }
    }

    #[test]
    fn only_matching_opinions_add_up() {
        let [good, bad] = [true, false].map(|is_valid| Opinion::Found(finding(is_valid)));
        let mut tally = Tally::new(2);
        tally.add(report(vec![good.clone(), Opinion::Abstain]));
        tally.add(report(vec![bad]));
        assert_eq!(tally.consensus(0), Consensus::Undecided);
        assert!(!tally.is_settled(1, 2), "a short report is not an abstention");

        tally.add(report(vec![good, Opinion::Abstain]));
        assert_eq!(tally.consensus(0), Consensus::Found(finding(true)));
        assert!(tally.is_settled(0, 2) && !tally.is_settled(0, 3));
        assert!(tally.is_settled(1, 3));
    }
}
