//! One prover's capacity and commitments.

use std::collections::BTreeSet;

use coppice_proof::{Address, Digest, SystemName};
use serde::{Deserialize, Serialize};

use crate::panel::Ticket;
use crate::schedule::Record;
use crate::{Amount, LeaseId, LeaseOutcome, LeaseTime, Market, Pot, Standing, Tally};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Prover {
    /// The serial and digest of its latest announcement.
    pub announced: Option<(u64, Digest)>,
    /// Its place in the lottery for panels, from its first announcement on.
    pub ticket: Option<Ticket>,
    pub slots: u32,
    pub systems: Vec<SystemName>,
    /// The latest offer that it let lapse, while that keeps it paused.
    pub paused_by: Option<LeaseId>,
    /// Offers and leases that lock a bond. An expired lease does until its slash settles.
    pub bonds: BTreeSet<LeaseId>,
    pub bonded: Amount,
    pub busy_slots: u32,
    /// The busy slots whose leases are overdue.
    pub overdue_slots: u32,
    pub joined_at: LeaseTime,
    /// Whether its free stake covers any bond that it could be asked for.
    pub solvent: bool,
    /// One for each system that it has ever announced, so that dropping one launders nothing.
    pub careers: Vec<(SystemName, Career)>,
    pub tally: Tally,
}

/// What a prover has done in one proof system. Speed or trust in one says nothing of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Career {
    pub record: Record,
    pub last_offer_at: Option<LeaseTime>,
    pub has_won: bool,
    /// Its open leases whose proofs cannot be checked. It gets no offers while there are any.
    pub stuck_leases: u32,
    /// How often its proof could not be checked although others' could.
    pub strikes: u8,
}

impl Prover {
    /// Runs `systems` from now on.
    pub(crate) fn take_up(&mut self, systems: Vec<SystemName>) {
        for &system in &systems {
            if self.careers.iter().all(|(known, _)| *known != system) {
                self.careers.reserve_exact(1);
                self.careers.push((system, Career::default()));
            }
        }
        self.systems = systems;
    }

    pub(crate) fn career(&self, system: SystemName) -> &Career {
        let career = self.careers.iter().find(|(known, _)| *known == system);
        &career.expect("a prover has announced every system that it works in").1
    }

    pub(crate) fn career_mut(&mut self, system: SystemName) -> &mut Career {
        let career = self.careers.iter_mut().find(|(known, _)| *known == system);
        &mut career.expect("a prover has announced every system that it works in").1
    }

    /// Its career in `system`, if it could be offered one of that system's jobs now.
    pub(crate) fn idle_in(&self, system: SystemName) -> Option<&Career> {
        let career = (self.standing() == Standing::Ready).then(|| self.career(system));
        career.filter(|career| career.stuck_leases == 0)
    }

    pub(crate) fn standing(&self) -> Standing {
        if self.slots == 0 {
            Standing::Stopped
        } else if self.paused_by.is_some() {
            Standing::Paused
        } else if self.busy_slots >= self.slots {
            Standing::Busy
        } else if !self.solvent {
            Standing::ShortOfStake
        } else {
            Standing::Ready
        }
    }

    /// The slots that it is using, or could be asked to.
    pub(crate) fn working_slots(&self) -> u32 {
        if self.standing() == Standing::Ready { self.slots } else { self.busy_slots }
    }
}

impl Tally {
    pub(crate) fn add(&mut self, outcome: LeaseOutcome) {
        let (count, total, amount) = match outcome {
            LeaseOutcome::Won { reward } => (&mut self.won, &mut self.rewards, reward),
            LeaseOutcome::Expired { slashed } => (&mut self.expired, &mut self.slashed, slashed),
            LeaseOutcome::Forged { slashed } => (&mut self.forged, &mut self.slashed, slashed),
            LeaseOutcome::Discharged
            | LeaseOutcome::Cancelled
            | LeaseOutcome::Lapsed
            | LeaseOutcome::Excused
            | LeaseOutcome::GivenBack => return,
        };
        *count += 1;
        total.0 = total.0.saturating_add(amount.0);
    }
}

impl Market {
    /// Changes a prover, and brings its place among the idle provers up to date. Whatever changes
    /// a prover's bonds or its stake goes through here.
    pub(crate) fn update_prover(&mut self, address: Address, change: impl FnOnce(&mut Prover)) {
        let stake = self.ledger.amount(Pot::Stake(address));
        let needed = self.rules.working_stake();
        self.fleet.update(address, &self.rules, |prover| {
            change(prover);
            prover.solvent = stake.saturating_sub(prover.bonded) >= needed;
            let lottery = &mut self.panels.lottery;
            let ticket = *prover.ticket.get_or_insert_with(|| lottery.issue_ticket(address));
            let is_in_service = prover.slots > 0 && prover.paused_by.is_none() && stake >= needed;
            for (system, _) in &prover.careers {
                let counts = is_in_service && prover.systems.contains(system);
                lottery.set_stake(*system, ticket, if counts { stake } else { Amount::ZERO });
            }
        });
        self.panels.prover_changed(address);
    }

    /// Notes that an account's stake has changed, if it is a prover's.
    pub(crate) fn stake_changed(&mut self, account: Address) {
        if self.fleet.find(account).is_some() {
            self.update_prover(account, |_| ());
        }
    }

    pub(crate) fn bonded(&self, account: Address) -> Amount {
        self.fleet.find(account).map_or(Amount::ZERO, |prover| prover.bonded)
    }

    /// The stake that no bond has locked.
    pub(crate) fn free_stake(&self, account: Address) -> Amount {
        self.ledger.amount(Pot::Stake(account)) - self.bonded(account)
    }
}
