//! Counts of what has happened while this node was in service.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use coppice_market::{BatchChange, Event, LeaseOutcome, RollupEvent};
use coppice_telemetry::{Counter, Histogram, Scrape};

const BATCH_SECONDS: [f64; 14] =
    [5., 10., 20., 30., 40., 45., 50., 60., 90., 120., 180., 300., 600., 1800.];
const LOG_SECONDS: [f64; 11] = [0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1., 2., 5.];

const CHANGES: [&str; 6] = ["admitted", "late", "final", "abandoned", "failing", "objected"];
const OUTCOMES: [&str; 8] =
    ["won", "discharged", "cancelled", "lapsed", "expired", "forged", "excused", "given_back"];

pub(crate) struct Activity {
    /// A node that replays the log must not count, and alert on, old events a second time.
    is_counting: AtomicBool,
    /// The market's time, in Unix milliseconds, when a batch was last marked late. A replay sets it
    /// too: the first readings after an outage mark batches late before this node is counting.
    last_late: AtomicU64,
    batches: [Counter; CHANGES.len()],
    leases: [Counter; OUTCOMES.len()],
    offers: Counter,
    final_jobs: Counter,
    rewards: Counter,
    slashed: Counter,
    no_space_votes: Counter,
    seal_to_final: Histogram,
    commit: Histogram,
}

impl Activity {
    pub(crate) fn new() -> Activity {
        Activity {
            is_counting: AtomicBool::new(false),
            last_late: AtomicU64::new(0),
            batches: Default::default(),
            leases: Default::default(),
            offers: Counter::default(),
            final_jobs: Counter::default(),
            rewards: Counter::default(),
            slashed: Counter::default(),
            no_space_votes: Counter::default(),
            seal_to_final: Histogram::new(BATCH_SECONDS),
            commit: Histogram::new(LOG_SECONDS),
        }
    }

    /// Says how long a reading of the clock took to go through the log. The first ends the replay.
    pub(crate) fn note_commit(&self, took: Duration) {
        if self.is_counting.swap(true, Ordering::Relaxed) {
            self.commit.observe(took.as_secs_f64());
        }
    }

    pub(crate) fn offers_and_endings(&self) -> (u64, u64) {
        (self.offers.get(), self.leases.iter().map(Counter::get).sum())
    }

    pub(crate) fn note_no_space(&self) {
        self.no_space_votes.inc();
    }

    pub(crate) fn note(&self, events: &[Event]) {
        let is_counting = self.is_counting.load(Ordering::Relaxed);
        for event in events {
            if let Event::Rollup(event) = event
                && event.change == BatchChange::Late
            {
                self.last_late.store(event.time.0, Ordering::Relaxed);
            }
            match event {
                _ if !is_counting => {}
                Event::Offered(_) => _ = self.offers.inc(),
                Event::Ended(record) => self.note_ending(record.outcome),
                Event::Rollup(event) => self.note_batch(event),
                _ => {}
            }
        }
    }

    fn note_ending(&self, outcome: LeaseOutcome) {
        let [won, discharged, cancelled, lapsed, expired, forged, excused, given_back] =
            &self.leases;
        match outcome {
            LeaseOutcome::Won { reward } => {
                self.rewards.inc_by(reward.0);
                won.inc()
            }
            LeaseOutcome::Discharged => discharged.inc(),
            LeaseOutcome::Cancelled => cancelled.inc(),
            LeaseOutcome::Lapsed => lapsed.inc(),
            LeaseOutcome::Unknown => return,
            LeaseOutcome::Excused => excused.inc(),
            LeaseOutcome::GivenBack => given_back.inc(),
            LeaseOutcome::Expired { slashed } => {
                self.slashed.inc_by(slashed.0);
                expired.inc()
            }
            LeaseOutcome::Forged { slashed } => {
                self.slashed.inc_by(slashed.0);
                forged.inc()
            }
        };
    }

    fn note_batch(&self, event: &RollupEvent) {
        let [admitted, late, finalized, abandoned, failing, objected] = &self.batches;
        match event.change {
            BatchChange::Admitted => admitted.inc(),
            BatchChange::Late => late.inc(),
            BatchChange::Abandoned => abandoned.inc(),
            BatchChange::Failing => failing.inc(),
            BatchChange::Objected => objected.inc(),
            BatchChange::Final => {
                let took = Duration::from(event.time - event.batch.sealed_at);
                self.seal_to_final.observe(took.as_secs_f64());
                self.final_jobs.inc_by(event.batch.admission.tree.jobs() as u64);
                finalized.inc()
            }
        };
    }

    pub(crate) fn measure(&self, scrape: &mut Scrape) {
        let batches = CHANGES.into_iter().zip(self.batches.iter().map(Counter::get));
        let leases = OUTCOMES.into_iter().zip(self.leases.iter().map(Counter::get));
        scrape.counters("coppice_batches", "Batches, by what happened to them", "change", batches);
        scrape.counters(
            "coppice_leases",
            "Offers and leases, by how they ended",
            "outcome",
            leases,
        );
        let last_late = self.last_late.load(Ordering::Relaxed) as f64 / 1000.0;
        let help = "The market's time when this process last saw a batch marked late, or zero";
        scrape.gauge("coppice_last_late_time_seconds", help, last_late);
        scrape.counter("coppice_offers", "Offers made, races included", self.offers.get() as f64);
        let help = "The jobs of final batches. One lease may have covered many";
        scrape.counter("coppice_final_jobs", help, self.final_jobs.get() as f64);
        scrape.counter("coppice_rewards", "Money paid to provers", self.rewards.get() as f64);
        scrape.counter("coppice_slashed", "Stake burnt", self.slashed.get() as f64);
        let help = "Batches for which it had no disk space";
        scrape.counter("coppice_no_space_votes", help, self.no_space_votes.get() as f64);
        let help = "From a batch's seal to its finality";
        scrape.histogram("coppice_seal_to_final_seconds", help, &self.seal_to_final);
        let help = "From proposing a record to applying it, which includes a majority's fsync";
        scrape.histogram("coppice_commit_seconds", help, &self.commit);
    }
}
