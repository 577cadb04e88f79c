//! How long a daemon's slots have been there, and how long they have been in use.

use std::collections::BTreeMap;

use coppice_market::LeaseId;
use coppice_prover::Step;
use coppice_telemetry::Scrape;
use tokio::time::Instant;

/// A lease has its slots from its claim until its proof is sent, or it ends in any other way.
#[derive(Default)]
pub(super) struct Usage {
    slots: u32,
    /// The slots of each offer or lease in hand, and whether it has them now.
    leases: BTreeMap<LeaseId, (u32, bool)>,
    counted_to: Option<Instant>,
    slot_seconds: f64,
    busy_seconds: f64,
}

impl Usage {
    pub(super) fn set_slots(&mut self, slots: u32) {
        self.count();
        self.slots = slots;
    }

    pub(super) fn note(&mut self, lease: LeaseId, step: Step<'_>) {
        self.count();
        match step {
            Step::Offered(it) => _ = self.leases.insert(lease, (it.slots(), false)),
            Step::Resumed(it) | Step::Retried(it) => {
                self.leases.insert(lease, (it.slots(), true));
            }
            Step::Claiming | Step::Leased { .. } => {
                self.leases.entry(lease).and_modify(|(_, is_held)| *is_held = true);
            }
            _ => _ = self.leases.remove(&lease),
        }
    }

    fn in_use(&self) -> u32 {
        self.leases.values().filter(|it| it.1).map(|it| it.0).sum::<u32>().min(self.slots)
    }

    fn count(&mut self) {
        let now = Instant::now();
        let seconds = self.counted_to.replace(now).map_or(0.0, |last| (now - last).as_secs_f64());
        self.slot_seconds += seconds * f64::from(self.slots);
        self.busy_seconds += seconds * f64::from(self.in_use());
    }

    pub(super) fn measure(&mut self, earned: f64, scrape: &mut Scrape) {
        self.count();
        scrape.gauge("coppice_prover_slots", "Its slots", self.slots.into());
        scrape.gauge("coppice_prover_busy_slots", "Its slots in use", self.in_use().into());
        scrape.counter("coppice_prover_slot_seconds", "Time of all its slots", self.slot_seconds);
        scrape.counter(
            "coppice_prover_busy_seconds",
            "Time of its slots in use",
            self.busy_seconds,
        );
        let (help, hours) =
            ("Rewards in this run, for each hour of a slot", self.slot_seconds / 3_600.0);
        let rate = if hours > 0.0 { earned / hours } else { 0.0 };
        scrape.gauge("coppice_prover_earned_per_slot_hour", help, rate);
    }
}
