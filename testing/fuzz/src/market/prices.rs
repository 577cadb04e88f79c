//! Nobody pays more than it has allowed, no machine is offered what it has declined, and a lease earns
//! what its jobs would one by one.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::*;
use coppice_proof::{Address, BatchId, Capabilities, JobId, MachineName, SystemName};

use super::spans::jobs_of;

#[derive(Default)]
pub(super) struct Prices {
    /// The rules under which each open batch was accepted.
    batches: BTreeMap<BatchId, Rules>,
    machines: BTreeMap<(Address, Option<MachineName>), Announcement>,
    /// What each open offer pays for each of its jobs.
    offers: BTreeMap<LeaseId, Vec<(JobId, Amount)>>,
    paid: BTreeSet<JobId>,
}

/// What a second of the system's declared work pays.
pub(super) fn declared_price(rules: &Rules, system: SystemName) -> Amount {
    rules.price.scaled(rules.work_scale_of(system), Rules::FULL_WORK_SCALE)
}

impl Prices {
    /// Takes in a `command` that has been accepted, and its `events`.
    pub(super) fn follow(&mut self, command: &Command, events: &[Event], market: &Market) {
        match command {
            Command::Announce(Signed { account, request, .. }) => {
                self.machines.insert((*account, request.machine), request.clone());
            }
            Command::Submit(Vetted { signed, finding, .. }) if !events.is_empty() => {
                let Submission { batch, max_fee, .. } = signed.request;
                let terms = market.batch(batch).expect("it is open").record.admission;
                assert!(max_fee.is_none_or(|most| terms.fee + terms.handling_fee <= most));
                let (rules, system) = (market.rules(), finding.profile.system);
                assert!((rules.price..=rules.highest_price()).contains(&market.price(system)));
                self.batches.insert(batch, market.priced_rules(system));
            }
            _ => {}
        }
        for event in events {
            match event {
                Event::Offered(offer) => self.check(offer),
                Event::Ended(record) => self.end(record),
                Event::Closed(batch) => _ = self.batches.remove(batch),
                _ => {}
            }
        }
    }

    fn check(&mut self, offer: &Assignment) {
        let (batch, system) = (offer.lease.job.batch, offer.task.profile.system);
        let rules = &self.batches[&batch];
        let Announcement { conditions, capabilities, .. } =
            &self.machines[&(offer.prover(), offer.machine)];
        let is_allowed = conditions.allow(batch.rollup, declared_price(rules, system));
        assert!(is_allowed, "{offer:?} is against {conditions:?}");
        assert!(offer.span.is_none() || capabilities.contains(Capabilities::SPANS));
        let with_premiums = |count| {
            let pay = |work| rules.reward(work) + rules.premium(work).scaled(count, 1);
            Vec::from_iter(
                jobs_of(offer)
                    .into_iter()
                    .map(|(job, work)| (job, pay(rules.billed(system, work)))),
            )
        };
        let adds_up =
            |jobs: &Vec<(JobId, Amount)>| offer.reward == jobs.iter().map(|it| it.1).sum();
        let jobs = [0, 1].map(with_premiums).into_iter().find(adds_up);
        self.offers
            .insert(offer.lease, jobs.unwrap_or_else(|| panic!("{batch} has lost its price")));
    }

    fn end(&mut self, record: &LeaseRecord) {
        let jobs = self.offers.remove(&record.lease).expect("a lease ends once");
        if let LeaseOutcome::Won { reward } = record.outcome {
            let new = jobs.into_iter().filter(|&(job, _)| self.paid.insert(job));
            assert_eq!(reward, new.map(|it| it.1).sum(), "{} is not paid job by job", record.lease);
        }
    }
}
