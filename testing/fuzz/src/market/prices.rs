//! Nobody pays more than it has allowed, and no machine is offered what it has declined.

use std::collections::BTreeMap;

use coppice_market::*;
use coppice_proof::{Address, BatchId, MachineName};

#[derive(Default)]
pub(super) struct Prices {
    /// The rules under which each open batch was accepted.
    batches: BTreeMap<BatchId, Rules>,
    machines: BTreeMap<(Address, Option<MachineName>), Conditions>,
}

impl Prices {
    /// Takes in a `command` that has been accepted, and its `events`.
    pub(super) fn follow(&mut self, command: &Command, events: &[Event], market: &Market) {
        match command {
            Command::Announce(Signed { account, request, .. }) => {
                self.machines.insert((*account, request.machine), request.conditions.clone());
            }
            Command::Submit(Vetted { signed, .. }) if !events.is_empty() => {
                let Submission { batch, max_fee, .. } = signed.request;
                let terms = market.batch(batch).expect("it is open").record.admission;
                assert!(max_fee.is_none_or(|most| terms.fee + terms.handling_fee <= most));
                self.batches.insert(batch, market.rules().clone());
            }
            _ => {}
        }
        for event in events {
            match event {
                Event::Offered(offer) => self.check(offer),
                Event::Closed(batch) => _ = self.batches.remove(batch),
                _ => {}
            }
        }
    }

    fn check(&self, offer: &Assignment) {
        let batch = offer.lease.job.batch;
        let rules = &self.batches[&batch];
        let conditions = &self.machines[&(offer.prover(), offer.machine)];
        assert!(conditions.allow(batch.rollup, rules.price), "{offer:?} is against {conditions:?}");
        let (reward, premium) = (rules.reward(offer.work), rules.premium(offer.work));
        assert!([reward, reward + premium].contains(&offer.reward), "{batch} has lost its price");
    }
}
