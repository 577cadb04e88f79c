//! An attacker's daemon that works under many machine names. Notices for all of them reach it.

use coppice_market::{Announcement, Command};
use coppice_proof::{Capabilities, MachineName};
use rustc_hash::FxHashSet;

use super::World;
use super::coordinators::signed;
use crate::attack::scheme::{Names, Renames};

/// The names that one daemon has used.
#[derive(Default)]
pub(super) struct Aliases {
    next: u32,
    dropped: FxHashSet<Option<MachineName>>,
}

impl World<'_> {
    /// Announces the names that the daemon starts its attack with.
    pub(super) fn stock_names(&mut self, prover: usize, names: Names) {
        for number in 0..names.in_stock {
            self.announce_as(prover, alias(prover, number), false);
        }
        (0..names.in_service).for_each(|_| self.take_next_name(prover));
        if names.renames == Renames::AfterEachJob {
            self.rename(prover, self.provers[prover].machine);
        }
    }

    /// Takes the name `old` out of service and the next one into it, unless that has been done.
    pub(super) fn rename(&mut self, prover: usize, old: Option<MachineName>) {
        if self.provers[prover].aliases.get_or_insert_default().dropped.insert(old) {
            self.announce_as(prover, old, false);
            self.take_next_name(prover);
        }
    }

    fn take_next_name(&mut self, prover: usize) {
        let aliases = self.provers[prover].aliases.get_or_insert_default();
        let name = alias(prover, aliases.next);
        aliases.next += 1;
        self.provers[prover].machine = name;
        self.announce_as(prover, name, true);
    }

    fn announce_as(&mut self, prover: usize, machine: Option<MachineName>, has_slots: bool) {
        let (daemon, slots) = (&mut self.provers[prover], self.cast.provers[prover].group.slots);
        daemon.announcements += 1;
        let (account, serial) = (daemon.account, daemon.announcements);
        self.prover_numbers.insert((account, machine), prover);
        let (slots, systems) = (
            if has_slots { slots.into() } else { 0 },
            vec![self.cast.provers[prover].group.system],
        );
        let announcement = Announcement {
            serial,
            slots,
            systems,
            machine,
            instance: 0,
            capabilities: self.cast.provers[prover].group.capabilities(Capabilities::ALL),
            conditions: self.cast.provers[prover].group.conditions(),
        };
        // A name that the market has no room for just gets no offers.
        self.apply(Command::Announce(signed(account, serial, announcement))).ok();
    }
}

fn alias(prover: usize, number: u32) -> Option<MachineName> {
    format!("alias-{prover}-{number}").parse().ok()
}
