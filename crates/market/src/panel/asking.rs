//! Offering each panel's job to its members, ahead of the scheduler's queue.
//!
//! A prover can change itself for nothing, and can sit on any number of panels. So a change costs
//! one search for an idle machine, and a seat is looked at only when it leaves the queue.

use std::collections::BTreeSet;

use coppice_proof::{Address, BatchId, JobId, SystemName};
use serde::{Deserialize, Serialize};

use super::Panels;
use super::seats::{Panel, Turn};
use crate::Policy;
use crate::provers::Provers;
use crate::rollup::Rollups;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Queue {
    /// The seats that need a slot. `None` serves only as the bound of a range.
    waiting: BTreeSet<(Address, SystemName, Option<BatchId>)>,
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

    /// The next waiting member that has a free slot, with its job and its machine. It counts as
    /// asked, so the caller must make the offer.
    pub(crate) fn next_offer(
        &mut self,
        rollups: &Rollups,
        provers: &Provers,
        policy: Policy,
    ) -> Option<(JobId, Address, u16)> {
        self.requeue_where_there_is_room(rollups, policy);
        while let Some(&(prover, system)) = self.queue.woken.first() {
            let holder = provers.get(prover);
            let idle = holder.indexes().find(|&machine| holder.is_idle(machine, system));
            while let Some((machine, id)) = idle.zip(self.queue.first(prover, system)) {
                self.queue.waiting.remove(&(prover, system, Some(id)));
                let panel = self.open.get_mut(&id).expect("a member has a panel");
                let seat = panel.seats.iter_mut().find(|seat| seat.prover == prover);
                let seat = seat.expect("a member has a seat");
                if seat.turn == Turn::Asked || panel.reports.contains_key(&prover) {
                    continue;
                }
                let (batch, position) = (rollups.batch(id), panel.position);
                let contest = batch.contest(position).expect("the job has been reported");
                let mut own = contest.leases.iter().filter(|lease| lease.prover == prover);
                let has_the_job = own.any(|lease| contest.involves(prover, lease.machine));
                if has_the_job {
                    seat.ask();
                    self.job_changed(id.job(position));
                } else if batch.may_offer(position, prover, machine, provers, policy) {
                    seat.ask();
                    return Some((id.job(position), prover, machine));
                } else {
                    seat.turn = Turn::NeedsRoom;
                }
            }
            self.queue.woken.pop_first();
        }
        None
    }

    fn requeue_where_there_is_room(&mut self, rollups: &Rollups, policy: Policy) {
        while let Some(id) = self.queue.woken_panels.pop_first() {
            let panel = self.open.get_mut(&id).expect("a woken panel is open");
            let contest = rollups.batch(id).contest(panel.position).expect("it has been reported");
            if contest.active().count() < policy.most_live_leases() {
                for seat in panel.seats.iter_mut().filter(|seat| seat.turn == Turn::NeedsRoom) {
                    seat.turn = Turn::NeedsSlot;
                    self.queue.add(seat.prover, panel.system, id);
                }
            }
        }
    }
}
