//! When a prover's machines go out of service, or are forgotten, without a word from them.

use coppice_proof::{Address, MachineName};
use coppice_scheduler::Scheduler;

use super::{Prover, Voice};
use crate::{Market, Pot, Refusal};

impl Market {
    /// Stops the machines that a hot key announced which is not `kept`, so that a thief keeps no name.
    pub(crate) fn stop_machines_of_other_keys(&mut self, account: Address, kept: &[Address]) {
        let Some(prover) = self.provers.find(account) else { return };
        let is_revoked = |voice| matches!(voice, Voice::HotKey(key) if !kept.contains(&key));
        let theirs = prover.indexes().filter(|&it| is_revoked(prover.machine(it).voice));
        for index in Vec::from_iter(theirs) {
            self.update_prover(account, |prover, _| {
                let machine = prover.machine_mut(index);
                (machine.slots, machine.voice) = (0, Voice::RevokedKey);
                Some(index)
            });
        }
    }

    /// Refuses unless the account may have more machines than one. Each takes memory on every replica,
    /// so it must have stake that is locked, or have lost as much.
    pub(crate) fn check_farm_is_paid_for(&self, account: Address) -> Result<(), Refusal> {
        let (needed, stake) = (self.rules.working_stake(), self.ledger.amount(Pot::Stake(account)));
        let locked = stake + self.ledger.amount(Pot::Unbonding(account));
        match locked.saturating_add(self.provers.tally(account).slashed) < needed {
            true => Err(Refusal::InsufficientStake { needed, available: stake }),
            false => Ok(()),
        }
    }

    /// Whether a machine of this name may have been forgotten, and could now announce itself again.
    pub fn may_come_back(&self, account: Address, name: Option<MachineName>) -> bool {
        let is_forgotten =
            |prover: &Prover| prover.replaced_serial.is_some() && prover.index_of(name).is_none();
        self.provers.find(account).is_some_and(is_forgotten)
            && self.check_farm_is_paid_for(account).is_ok()
    }

    /// Forgets all but the first machine of a prover that has taken its stake away, once they hold nothing.
    pub(crate) fn forget_unpaid_machines(&mut self, account: Address) {
        let is_idle_farm = |prover: &Prover| {
            prover.machines.len() > 1 && prover.machines[1..].iter().all(|it| it.open_leases == 0)
        };
        if self.provers.find(account).is_some_and(is_idle_farm)
            && self.check_farm_is_paid_for(account).is_err()
        {
            self.update_prover(account, Prover::forget_all_but_the_first);
        }
    }
}

impl Prover {
    fn forget_all_but_the_first(&mut self, scheduler: &mut Scheduler) -> Option<u16> {
        // With too little stake for an offer, and no leases, they count no slots.
        for index in self.indexes().skip(1) {
            let (id, machine) = (self.id(index), self.machine(index));
            machine.known_systems().for_each(|system| scheduler.remove_machine(system, id));
            self.replaced_serial = self.replaced_serial.max(Some(machine.announced.0));
        }
        self.machines.truncate(1);
        self.machines.shrink_to_fit();
        None
    }
}
