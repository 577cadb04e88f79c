//! One prover's capacity and commitments.

use std::collections::BTreeSet;

use coppice_proof::{Address, Digest, SystemName};
use serde::{Deserialize, Serialize};

use crate::schedule::Record;
use crate::{Amount, LeaseId, LeaseOutcome, LeaseTime, Market, Pot, Standing, Tally};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Prover {
    /// The serial and digest of its latest announcement.
    pub announced: Option<(u64, Digest)>,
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
    pub last_offer_at: Option<LeaseTime>,
    /// Whether its free stake covers any bond that it could be asked for.
    pub solvent: bool,
    pub record: Record,
    pub tally: Tally,
}

impl Prover {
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
            LeaseOutcome::Discharged | LeaseOutcome::Cancelled | LeaseOutcome::Lapsed => return,
        };
        *count += 1;
        total.0 = total.0.saturating_add(amount.0);
    }
}

impl Market {
    /// Changes a prover, and brings its place among the idle provers up to date. Whatever changes
    /// a prover or its stake goes through here.
    pub(crate) fn update_prover(&mut self, address: Address, change: impl FnOnce(&mut Prover)) {
        let stake = self.ledger.amount(Pot::Stake(address));
        let needed = self.rules.working_stake();
        self.fleet.update(address, &self.rules, |prover| {
            change(prover);
            prover.solvent = stake.saturating_sub(prover.bonded) >= needed;
        });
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
