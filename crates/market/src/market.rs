//! The state, and the one way to change it.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, BatchId, JobId, SystemName};
use coppice_scheduler::{Network, Scheduler};
use serde::{Deserialize, Serialize};

use crate::account::Account;
use crate::backpressure::{Checkers, Congestion, Pacer, Presence};
use crate::clock::Clock;
use crate::ledger::Ledger;
use crate::panel::Panels;
use crate::provers::Provers;
use crate::rollup::Rollups;
use crate::{
    Amount, Command, Event, Genesis, LeaseTime, Membership, Pot, Reason, Receipt, Refusal, Rules,
    Timestamp,
};

/// The replicated state machine. Its size depends on accounts and open work, never on history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Market {
    pub(crate) rules: Rules,
    pub(crate) systems: BTreeSet<SystemName>,
    pub(crate) faucet: Option<Amount>,
    pub(crate) membership: Membership,
    pub(crate) clock: Clock,
    pub(crate) ledger: Ledger,
    pub(crate) accounts: BTreeMap<Address, Account>,
    pub(crate) rollups: Rollups,
    pub(crate) provers: Provers,
    pub(crate) scheduler: Scheduler,
    pub(crate) panels: Panels,
    pub(crate) congestion: Congestion,
    pub(crate) pacer: Pacer,
    pub(crate) checkers: Checkers,
    pub(crate) presence: Presence,
    /// When each job with open leases next needs a look.
    pub(crate) alarms: BTreeSet<(LeaseTime, JobId)>,
    /// The batches that are open, and not late yet.
    pub(crate) deadlines: BTreeSet<(Timestamp, BatchId)>,
    /// What the command being applied has caused so far. Empty between commands.
    #[serde(skip)]
    pub(crate) events: Vec<Event>,
}

impl Market {
    /// Starts a market, and appends the ledger entries for its opening balances to `events`.
    ///
    /// # Panics
    ///
    /// If the genesis fails [`Genesis::validate`].
    pub fn new(genesis: &Genesis, events: &mut Vec<Event>) -> Market {
        genesis.validate().expect("the caller has validated the genesis");
        let membership = Membership::founded_by(genesis.coordinators.clone());
        let Rules { scheduler, policy, reading_interval: tick, lease_allowance, .. } =
            genesis.rules;
        let network = Network { policy, tick, lease_allowance };
        let mut market = Market {
            rules: genesis.rules.clone(),
            systems: genesis.systems.clone(),
            faucet: genesis.faucet,
            clock: Clock::new(membership.quorum()),
            membership,
            ledger: Ledger::default(),
            accounts: BTreeMap::new(),
            rollups: Rollups::default(),
            provers: Provers::default(),
            scheduler: Scheduler::new(scheduler, network, genesis.systems.iter().copied()),
            panels: Panels::default(),
            congestion: Congestion::default(),
            pacer: Pacer::default(),
            checkers: Checkers::default(),
            presence: Presence::default(),
            alarms: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            events: Vec::new(),
        };
        for (&account, &amount) in &genesis.balances {
            market.pay(Pot::Mint, Pot::Balance(account), amount, Reason::Genesis);
        }
        events.append(&mut market.events);
        market
    }

    /// Applies one command and appends what it caused to `events`.
    pub fn apply(&mut self, command: Command, events: &mut Vec<Event>) -> Result<Receipt, Refusal> {
        let answer = match command {
            Command::Order(order) => self.order(order),
            Command::Announce(announcement) => self.announce(announcement),
            Command::Claim(claim) => self.claim(claim),
            Command::Submit(submission) => self.submit(submission),
            Command::Abandon(abandon) => self.abandon(abandon),
            Command::Deliver(delivery) => self.deliver(delivery),
            Command::Reading(reading) => self.reading(reading),
            Command::Hint(hint) => self.hint(hint),
            Command::Consent(consent) => self.consent(consent),
            Command::Ready(readiness) => self.ready(readiness),
            Command::Checkup(checkup) => self.checkup(checkup),
            Command::GiveBack(report) => self.give_back(report),
        };
        match answer {
            Ok(_) => {
                self.ask_panels();
                self.make_offers();
                self.panels.forget_wakeups();
            }
            Err(_) => assert!(self.events.is_empty(), "a refusal changes nothing"),
        }
        events.append(&mut self.events);
        answer
    }

    /// Moves money that the caller knows to be there, and tells of it.
    pub(crate) fn pay(&mut self, from: Pot, to: Pot, amount: Amount, reason: Reason) {
        if amount > Amount::ZERO {
            let entry = self.ledger.post(self.clock.high_water(), from, to, amount, reason);
            self.events.push(Event::Entry(entry));
        }
    }
}
