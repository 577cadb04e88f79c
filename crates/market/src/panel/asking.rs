//! Offering each panel's job to its members, ahead of the scheduler's queue.
//!
//! A prover can change itself for nothing, and can sit on any number of panels. So a change costs
//! one search for an idle machine, and a seat is looked at only when it leaves the queue.

use std::collections::BTreeSet;

use coppice_pages::PagedSet;
use coppice_proof::{Address, BatchId, SystemName};
use coppice_scheduler::{Offer, Scheduler};
use serde::{Deserialize, Serialize};

use super::Panels;
use super::member::Turn;
use super::seats::Panel;
use crate::provers::Provers;
use crate::rollup::Rollups;
use crate::{Policy, Span};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Queue {
    /// The seats that need a slot. `None` serves only as the bound of a range.
    waiting: PagedSet<(Address, SystemName, Option<BatchId>)>,
    /// The members for which this command may have freed a slot. Empty between commands.
    #[serde(skip)]
    woken: BTreeSet<(Address, SystemName)>,
    /// The panels on whose jobs this command may have made room. Empty between commands.
    #[serde(skip)]
    woken_panels: BTreeSet<BatchId>,
}

impl Queue {
    pub(super) fn add(&mut self, prover: Address, system: SystemName, batch: BatchId) {
        self.waiting.insert((prover, system, Some(batch)));
        self.woken.insert((prover, system));
    }

    pub(super) fn remove(&mut self, batch: BatchId, panel: &Panel) {
        self.woken_panels.remove(&batch);
        for seat in &panel.seats {
            self.waiting.remove(&(seat.prover, panel.system, Some(batch)));
        }
    }

    pub(super) fn wake_prover(&mut self, prover: Address, system: SystemName) {
        if self.first(prover, system).is_some() {
            self.woken.insert((prover, system));
        }
    }

    pub(super) fn wake_panel(&mut self, batch: BatchId) {
        self.woken_panels.insert(batch);
    }

    fn first(&self, prover: Address, system: SystemName) -> Option<BatchId> {
        let next = self.waiting.range((prover, system, None)..).next();
        next.filter(|it| (it.0, it.1) == (prover, system))?.2
    }
}

impl Panels {
    /// Ordinary offers only take slots, so the members that they woke need no second look.
    pub(crate) fn forget_wakeups(&mut self) {
        self.queue.woken.clear();
        self.queue.woken_panels.clear();
    }

    /// The next waiting member that has a free slot, with its offer. It counts as
    /// asked, so the caller must make the offer.
    pub(crate) fn next_offer(
        &mut self,
        rollups: &Rollups,
        provers: &Provers,
        scheduler: &Scheduler,
        policy: Policy,
    ) -> Option<(Offer, Address)> {
        self.requeue_where_there_is_room(rollups);
        while let Some(&(prover, system)) = self.queue.woken.first() {
            let holder = provers.get(prover);
            let idle = holder.indexes().find(|&machine| holder.is_idle(machine, system));
            while let Some((machine, id)) = idle.zip(self.queue.first(prover, system)) {
                self.queue.waiting.remove(&(prover, system, Some(id)));
                let panel = self.open.get_mut(&id).expect("a member has a panel");
                let seat = panel.seats.iter_mut().find(|seat| seat.prover == prover);
                let seat = seat.expect("a member has a seat");
                let has_reported = panel.reports.contains_key(&prover);
                if has_reported && !seat.is_reminded {
                    seat.turn = Turn::Asked;
                }
                if matches!(seat.turn, Turn::Asked | Turn::Unwilling) {
                    continue;
                }
                let (batch, position, overtime) =
                    (rollups.batch(id), panel.position, panel.overtime);
                // A second search is made only in a farm whose machines differ.
                let may_take = |&it: &u16| {
                    holder.is_idle(it, system)
                        && !(has_reported && panel.tried_on.contains(&(prover, it)))
                        && scheduler.may_take(id.job(position), holder.id(it))
                };
                let Some(machine) = (machine..holder.indexes().end).find(may_take) else {
                    seat.turn = Turn::Barred;
                    continue;
                };
                let contest = batch.contest(position).expect("the job has been reported");
                let mut own = contest.leases.iter().filter(|lease| lease.prover == prover);
                let has_the_job = own.any(|lease| {
                    lease.terms.time_allowed >= overtime
                        && batch.involves(position, prover, lease.machine)
                });
                let terms = || match (id.job(position), holder.id(machine)) {
                    (job, machine) if overtime == Span::ZERO => scheduler.terms(job, machine),
                    (job, machine) => scheduler.overtime(job, machine, overtime),
                };
                if has_the_job {
                    seat.ask();
                    self.job_changed(id.job(position));
                } else if let Some(offer) = terms()
                    && let policy = policy.for_lease(offer.is_longest)
                    && batch.may_offer(&offer, prover, provers, scheduler, policy)
                {
                    seat.ask();
                    return Some((offer, prover));
                } else {
                    seat.turn = Turn::NeedsRoom;
                }
            }
            self.queue.woken.pop_first();
        }
        None
    }

    fn requeue_where_there_is_room(&mut self, rollups: &Rollups) {
        while let Some(id) = self.queue.woken_panels.pop_first() {
            let panel = self.open.get_mut(&id).expect("a woken panel is open");
            if rollups.batch(id).has_room(panel.position, Policy::Race) {
                let seats = panel.seats.iter_mut();
                for seat in seats.filter(|it| matches!(it.turn, Turn::NeedsRoom | Turn::Barred)) {
                    seat.turn = Turn::NeedsSlot;
                    self.queue.add(seat.prover, panel.system, id);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use coppice_proof::{Digest, Sequence};
    use coppice_scheduler::Network;

    use super::*;
    use crate::provers::{Prover, Voice};
    use crate::{Amount, Announcement, Rules};

    /// Each woken member costs one search of its machines. The seats here have no panels and no
    /// batches, so a look at any one of them panics.
    #[test]
    fn an_announcement_costs_one_search_and_no_look_at_the_seats_that_wait_for_its_prover() {
        let (ada, system) = (Address([1; 20]), "stand-in".parse().unwrap());
        let Rules { scheduler, policy, reading_interval: tick, lease_allowance, .. } =
            Rules::default();
        let network = Network { policy, tick, lease_allowance };
        let mut scheduler = Scheduler::new(scheduler, network, [system]);
        let (mut panels, mut provers, rollups) = <(Panels, Provers, Rollups)>::default();
        let first: BatchId = "tern/0".parse().unwrap();
        for number in 0..900 {
            panels.queue.add(ada, system, BatchId { sequence: Sequence(number), ..first });
        }
        panels.forget_wakeups();

        for serial in 0..200 {
            let (systems, machine) = (vec![system], format!("m{serial}").parse().ok());
            let said = Announcement { machine, ..Announcement::new(serial, 0, systems) };
            let announce = |prover: &mut Prover, scheduler: &mut Scheduler| {
                Some(prover.announce(
                    said,
                    Digest::ZERO,
                    Voice::Owner,
                    Default::default(),
                    scheduler,
                ))
            };
            let prover =
                provers.update(ada, Default::default(), |_| true, &mut scheduler, announce);
            panels.prover_changed(ada, prover, Amount(1));
            assert_eq!((panels.queue.woken.len(), panels.queue.woken_panels.len()), (1, 0));
            assert_eq!(panels.next_offer(&rollups, &provers, &scheduler, policy), None);
            assert_eq!((panels.queue.woken.len(), panels.queue.waiting.len()), (0, 900));
        }
    }
}
