//! A prover as its own machines see it: what each should be working on.

use std::collections::BTreeSet;

use coppice_proof::{Capabilities, MachineName};

use super::Prover;
use crate::rollup::Rollups;
use crate::{Amount, FarmSize, LeaseTime, ProverView, Rules, WaitingBond};

impl Prover {
    /// When its oldest open offer or lease was made. Even for one that has lapsed, a forgery may be under a check.
    pub(crate) fn oldest_offer(&self, rollups: &Rollups) -> Option<LeaseTime> {
        let open = self.bonds.iter().chain(self.machines.iter().flat_map(|it| &it.lapsed));
        open.filter_map(|&id| Some(rollups.find_lease(id).ok()?.1.terms.offered_at)).min()
    }

    /// Whether it has a withdrawn offer, which [`Prover::oldest_offer`] does not see.
    pub(crate) fn has_withdrawn_offers(&self) -> bool {
        let unlapsed = self.machines.iter().map(|it| it.open_leases as usize - it.lapsed.len());
        unlapsed.sum::<usize>() > self.bonds.len()
    }

    /// Whether it holds a job, and all that it holds are on overtime.
    pub(crate) fn works_only_overtime(&self, rollups: &Rollups) -> bool {
        let leases = self.bonds.iter().filter_map(|&id| Some(rollups.find_lease(id).ok()?.1));
        self.slots.busy > 0 && leases.filter(|it| it.takes_a_slot()).all(|it| it.terms.is_overtime)
    }

    /// What it would lose if every offer and lease that locks a bond ended in a forgery.
    pub(crate) fn at_risk(&self, rollups: &Rollups, rules: &Rules) -> Amount {
        let leases = self.bonds.iter().filter_map(|&id| rollups.find_lease(id).ok());
        leases
            .map(|(_, lease)| lease.terms.forgery_slash(rules))
            .fold(Amount::ZERO, Amount::saturating_add)
    }

    pub(crate) fn view(&self, rollups: &Rollups, now: LeaseTime) -> ProverView {
        self.view_of(&Vec::from_iter(self.indexes()), rollups, now)
    }

    pub(crate) fn machine_view(
        &self,
        name: Option<MachineName>,
        rollups: &Rollups,
        now: LeaseTime,
    ) -> ProverView {
        let index = self.index_of(name);
        let machine = index.map(|index| self.machine(index));
        let (tally, instance) = machine.map(|it| (it.tally, it.instance)).unwrap_or_default();
        ProverView { tally, instance, ..self.view_of(index.as_slice(), rollups, now) }
    }

    /// Its size, if it has so many minimum `stakes`.
    pub(crate) fn farm_size(&self, stakes: u64) -> FarmSize {
        FarmSize {
            staked_machines: stakes.min(self.machines.len() as u64) as usize,
            bonded_machines: self.bonds.len().min(self.machines.len()),
        }
    }

    fn view_of(&self, indexes: &[u16], rollups: &Rollups, now: LeaseTime) -> ProverView {
        let machines = || indexes.iter().map(|&index| self.machine(index));
        let leases = self.bonds.iter().filter_map(|&id| Some((id, rollups.find_lease(id).ok()?)));
        let own = leases.filter(|(_, (_, lease))| indexes.binary_search(&lease.machine).is_ok());
        let (mut assignments, mut waiting_bonds, mut expired_bonds) = (vec![], vec![], vec![]);
        let mut owed = Vec::new();
        for (id, (batch, lease)) in own {
            owed.extend(lease.owed(id, batch, now));
            if lease.takes_a_slot() {
                assignments.push(lease.assignment(id, batch));
            } else if lease.state.is_given_back() {
                waiting_bonds.push(WaitingBond { lease: id, bond: lease.terms.bond });
            } else {
                expired_bonds.push(WaitingBond { lease: id, bond: lease.terms.bond });
            }
        }
        let lapsed = machines().flat_map(|machine| &machine.lapsed).map(|&id| {
            let (_, offer) =
                rollups.find_lease(id).expect("a lapsed offer is listed until it ends");
            WaitingBond { lease: id, bond: offer.terms.bond }
        });
        let serials = machines().map(|machine| machine.announced.0).chain(self.replaced_serial);
        ProverView {
            announcement_serial: serials.max().unwrap_or(0),
            slots: machines().map(|machine| machine.slots).sum(),
            systems: Vec::from_iter(BTreeSet::from_iter(machines().flat_map(|it| it.systems()))),
            standing: self.best_standing(indexes.iter().copied()),
            tally: self.tally,
            assignments,
            waiting_bonds,
            expired_bonds,
            owed,
            lapsed_offers: lapsed.collect(),
            instance: 0,
            unannounced_capabilities: machines()
                .fold(Capabilities::ALL, |rest, it| rest.without(it.capabilities)),
        }
    }
}
