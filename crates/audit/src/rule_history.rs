//! The rules at each entry of the ledger, and whether a majority consented to each change of them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use coppice_market::{
    AgreedAmendment, AmendmentConsent, Change, Membership, NewSystem, Quorum, Rules, Span,
    Timestamp,
};
use coppice_proof::{Digest, Position, Systems};
use coppice_protocol::{GenesisFile, NetworkId, SignedRequest};

/// A network's rules through time.
#[derive(Clone, Debug)]
pub struct RuleHistory {
    pub(crate) network: NetworkId,
    /// The genesis file's rules and then each amendment's, with the first entry that they govern.
    periods: Vec<(u64, Rules)>,
    pub(crate) genesis: GenesisFile,
    amendments: Vec<AgreedAmendment>,
    /// Every proof system that the network has had, with no backend's program.
    pub(crate) systems: Systems,
}

impl RuleHistory {
    /// The history that these `amendments` make of a genesis file's rules.
    pub fn new(genesis: &GenesisFile, amendments: Vec<AgreedAmendment>) -> RuleHistory {
        let (mut rules, mut catalog) = (genesis.first_rules(), genesis.catalog());
        let mut periods = vec![(0, rules.clone())];
        // An urgent amendment overtakes pending ones, and sets no rule.
        for agreed in amendments.iter().filter(|it| !is_urgent(it)) {
            rules = rules.amended_by(std::slice::from_ref(agreed));
            periods.extend(agreed.first_entry().map(|entry| (entry, rules.clone())));
        }
        NewSystem::added_by(&amendments).into_iter().for_each(|system| catalog.add(system));
        let (network, systems) = (genesis.id(), catalog.systems());
        RuleHistory { network, periods, genesis: genesis.clone(), amendments, systems }
    }

    /// The rules under which the entry with this `serial` was made.
    pub(crate) fn at(&self, serial: u64) -> &Rules {
        let period = self.periods.iter().rfind(|(first_entry, _)| *first_entry <= serial);
        &period.expect("the first period starts at entry 0").1
    }

    fn during(&self, entries: RangeInclusive<u64>) -> impl Iterator<Item = &Rules> {
        let first = self.at(*entries.start());
        let later =
            self.periods.iter().filter(move |(first_entry, _)| entries.contains(first_entry));
        later.map(|(_, rules)| rules).chain([first])
    }

    /// Of all the rules that were in force during these `entries`, those that allow the largest slash.
    pub(crate) fn harshest_during(&self, entries: RangeInclusive<u64>) -> &Rules {
        self.during(entries)
            .max_by_key(|rules| rules.minimum_stake)
            .expect("some rules were in force")
    }

    /// The most jobs, and so bonds, that a lease with this `top` can have had, if its batch came during these `entries`.
    pub(crate) fn most_jobs_in_a_lease(&self, entries: RangeInclusive<u64>, top: Position) -> u64 {
        let height = self.during(entries).map(|rules| rules.max_span_height).max();
        2_u64.saturating_pow(u32::from(height.unwrap_or(0).min(top.level)) + 1) - 1
    }

    /// The least `make_good` that a lease can have had, if it was offered during these `entries` and
    /// slashed at that `time`. It is zero under the versions that lacked the rule.
    pub(crate) fn least_make_good(
        &self,
        entries: RangeInclusive<u64>,
        time: Timestamp,
        membership: &Membership,
    ) -> Span {
        let version = self.version_at(time, membership);
        let least = self.during(entries).map(|rules| rules.make_good).min();
        least.filter(|_| version >= Some(Rules::FIRST_VERSION_TO_MAKE_GOOD)).unwrap_or_default()
    }

    /// The version of the rules at that `time`.
    pub(crate) fn version_at(&self, time: Timestamp, membership: &Membership) -> Option<u32> {
        // Time moves in steps, so at the moment of a change the earlier era will do.
        let era = membership.eras.iter().rfind(|era| era.since < time).or(membership.eras.first());
        era.map(|era| self.genesis.rules_version(&era.agreement.proposal))
    }

    /// How many amendments have come into force.
    pub(crate) fn amendments_in_force(&self) -> usize {
        self.amendments.iter().filter_map(AgreedAmendment::first_entry).count()
    }

    /// Commits to the amendments that govern any entry before `end`.
    pub(crate) fn digest_before(&self, end: u64) -> Digest {
        let governing =
            self.amendments.iter().filter(|it| it.first_entry().is_some_and(|first| first < end));
        Digest::of_value("audited amendments", &Vec::from_iter(governing))
    }

    /// What is wrong with the amendments.
    pub(crate) fn flaws(&self, membership: &Membership) -> Vec<String> {
        let mut flaws = Vec::new();
        // An amendment does not say at which entry it was agreed, so any earlier delay may apply.
        let (mut rules, mut least_delay) = (self.periods[0].1.clone(), None);
        for (serial, agreed) in (1..).zip(&self.amendments) {
            let delay = least_delay.unwrap_or(rules.unbonding_delay).min(rules.unbonding_delay);
            let checks = [
                (agreed.amendment.serial == serial, "has another serial"),
                (self.is_signed(agreed, membership), "lacks the consents of a majority"),
                (
                    is_urgent(agreed) || agreed.due_at >= agreed.agreed_at + delay.scaled(2, 1),
                    "gave provers no time to leave",
                ),
            ];
            let failed = checks.into_iter().filter(|(holds, _)| !holds);
            flaws.extend(failed.map(|(_, flaw)| format!("amendment {serial} {flaw}")));
            (rules, least_delay) = (rules.amended_by(std::slice::from_ref(agreed)), Some(delay));
        }
        if !self.periods.is_sorted_by_key(|(first_entry, _)| *first_entry) {
            flaws.push("the amendments came into force out of order".into());
        }
        flaws
    }

    fn is_signed(&self, agreed: &AgreedAmendment, membership: &Membership) -> bool {
        let signers = BTreeSet::from_iter(agreed.consents.iter().filter_map(|envelope| {
            let sealed = SignedRequest::decode(envelope.clone()).ok()?;
            let signed = sealed.open::<AmendmentConsent>(self.network).ok()?;
            (signed.request.amendment == agreed.amendment).then_some(signed.signer)
        }));
        let mut eras = membership.eras.iter().map(|era| &era.agreement.proposal);
        eras.find(|era| era.serial == agreed.era).is_some_and(|era| {
            Quorum::of([era.addresses()]).is_met(|member| signers.contains(&member))
        })
    }
}

fn is_urgent(agreed: &AgreedAmendment) -> bool {
    agreed.amendment.changes.iter().all(Change::is_urgent)
}
