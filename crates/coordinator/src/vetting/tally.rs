//! Counts the reports on one group.

use std::collections::BTreeMap;

use coppice_market::{Amount, Quorum};
use coppice_proof::Address;
use coppice_protocol::log::{Attestation, Finding, NodeSigned};

use super::Report;
use crate::replica::Opinion;

/// The reports so far. They are taken at their word: the market checks the signatures later, and
/// if it finds too few the gateway asks again, for more.
pub(super) struct Tally {
    quorum: Quorum,
    reports: BTreeMap<Address, Report>,
}

/// What a majority says of one case.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Agreement {
    Found(Finding),
    Unprovable(String),
    Unpaid(Amount),
    /// Some have no space for it, and the others who reported are no majority.
    NoSpace,
    /// Those who ask for a second try make a majority with those who have voted.
    TryAgain,
    Undecided,
}

impl Tally {
    pub(super) fn new(quorum: Quorum) -> Tally {
        Tally { quorum, reports: BTreeMap::new() }
    }

    pub(super) fn add(&mut self, author: Address, report: Report) {
        self.reports.insert(author, report);
    }

    /// Whether a majority has reported, whatever they said.
    pub(super) fn is_quorate(&self) -> bool {
        self.quorum.is_met(|member| self.reports.contains_key(&member))
    }

    /// Whether there is no need to wait longer: a majority and `spare` more agree on `case`, or a
    /// majority abstain.
    pub(super) fn is_settled(&self, case: usize, spare: usize) -> bool {
        self.is_held(case, &Opinion::Abstain, 0)
            || self.opinions(case).any(|opinion| self.is_held(case, opinion, spare))
    }

    pub(super) fn agreement(&self, case: usize) -> Agreement {
        match self.opinions(case).find(|opinion| self.is_held(case, opinion, 0)) {
            Some(Opinion::Found(finding)) => Agreement::Found(finding.clone()),
            Some(Opinion::Unprovable(reason)) => Agreement::Unprovable(reason.clone()),
            Some(Opinion::Unpaid(needed)) => Agreement::Unpaid(*needed),
            _ if self.would_pass_again(case) => Agreement::TryAgain,
            _ if self.lacks_space(case) => Agreement::NoSpace,
            Some(Opinion::NoSpace | Opinion::Abstain | Opinion::TryAgain) | None => {
                Agreement::Undecided
            }
        }
    }

    fn would_pass_again(&self, case: usize) -> bool {
        let said = |member| self.reports.get(&member)?.opinions.get(case);
        self.opinions(case).any(|opinion| *opinion == Opinion::TryAgain)
            && self
                .quorum
                .is_met(|it| matches!(said(it), Some(Opinion::Found(_) | Opinion::TryAgain)))
    }

    fn lacks_space(&self, case: usize) -> bool {
        let may_have_space = |member| {
            let report = self.reports.get(&member);
            report.is_some_and(|report| report.opinions.get(case) != Some(&Opinion::NoSpace))
        };
        self.is_quorate() && !self.quorum.is_met(may_have_space)
    }

    pub(super) fn attestations(&self) -> Vec<NodeSigned<Attestation>> {
        self.reports.values().map(|report| report.attestation.clone()).collect()
    }

    fn opinions(&self, case: usize) -> impl Iterator<Item = &Opinion> {
        self.reports.values().filter_map(move |report| report.opinions.get(case))
    }

    fn is_held(&self, case: usize, opinion: &Opinion, spare: usize) -> bool {
        let said = |member| self.reports.get(&member)?.opinions.get(case);
        self.quorum.is_exceeded_by(spare, |member| said(member) == Some(opinion))
    }
}

#[cfg(test)]
mod tests {
    use coppice_market::{BootId, LeaseTime, ProofFinding};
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
            expires_at: LeaseTime(0),
            subjects: Vec::new(),
        };
        Report {
            opinions,
            attestation: NodeSigned::new(&key, NetworkId(Digest::ZERO), attestation),
        }
    }

    #[test]
    fn only_matching_opinions_add_up() {
        let [good, bad] = [true, false].map(|is_valid| Opinion::Found(finding(is_valid)));
        let [oak, ash, elm, learner] = [1, 2, 3, 4].map(|number| Address([number; 20]));
        let mut tally = Tally::new(Quorum::of([[oak, ash, elm].into()]));
        tally.add(oak, report(vec![good.clone(), Opinion::Abstain]));
        tally.add(ash, report(vec![bad]));
        tally.add(learner, report(vec![good.clone(), Opinion::Abstain]));
        assert_eq!(tally.agreement(0), Agreement::Undecided);
        assert!(!tally.is_settled(1, 0), "a short report is not an abstention");

        tally.add(elm, report(vec![good, Opinion::Abstain]));
        assert_eq!(tally.agreement(0), Agreement::Found(finding(true)));
        assert!(tally.is_settled(0, 0) && !tally.is_settled(0, 1));
        assert!(tally.is_settled(1, 1));
    }
}
