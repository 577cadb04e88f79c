//! What a coordinator tells Prometheus. `deploy/prometheus` has alerts on it.
//!
//! Every replica counts the same events, so take the `max` over coordinators, never the `sum`. No
//! metric is labelled by prover, and only so many by rollup, since anyone may register those.

mod bridge;
mod deadlines;

use coppice_market::{Headroom, Market, Space, Span};
use coppice_protocol::HistoryStoreStatus;
use coppice_telemetry::{Monitored, Scrape};

use super::{Core, Node};
use crate::machine::disk::Capacity;
use crate::membership::explain_wait;
use crate::replica::{Fitness, spare_bytes};

impl Monitored for Node {
    fn readiness(&self) -> Result<(), String> {
        let Core { replica, log, peers, anchor, .. } = &self.core;
        let fitness = replica.fitness();
        let Some(lack) = fitness.lack() else { return Ok(()) };
        if fitness > Fitness::OutOfService && replica.lacked_change().is_none() {
            return Err(lack.into());
        }
        let wait = explain_wait(replica, log, peers, &**anchor);
        Err(wait.unwrap_or_else(|| "out of touch with the majority, or stopping".into()))
    }

    fn measure(&self, scrape: &mut Scrape) {
        self.measure_condition(scrape);
        self.measure_disk(scrape);
        let bytes = coppice_admission::port_bytes() as f64;
        scrape.counter(
            "coppice_port_bytes",
            "Both ways, on the connections that it accepted",
            bytes,
        );
        if let Some(store) = self.core.storage.history_store() {
            measure_history_store(&store, scrape);
        }
        self.core.checkers.built_in.measure(&self.genesis().rules, scrape);
        self.core.replica.activity.measure(scrape);
        self.workers().hops().measure(scrape);
        bridge::measure(&self.core.replica, scrape);
        // A market that is out of date would raise alarms about batches that are long final.
        if self.core.replica.is_in_service() {
            let market = self.core.replica.market();
            let time = seconds(Span(market.now().0));
            scrape.gauge("coppice_market_time_seconds", "Unix time by a majority's clocks", time);
            measure_members(&market, scrape);
            measure_headroom(&market, scrape);
            let is_short = market.space() < Space::Ample;
            scrape.flag("coppice_out_of_space", "A majority is short of disk space", is_short);
            deadlines::measure(&market, scrape);
        }
    }
}

impl Node {
    fn measure_disk(&self, scrape: &mut Scrape) {
        let Core { storage, replica, .. } = &self.core;
        let Capacity { size, free, .. } = storage.gauge.capacity();
        let (reserved, spare) = {
            let market = replica.market();
            (market.space_reserved().all, spare_bytes(&storage.workers, &market).all)
        };
        let uncommitted = replica.reservations.lock().bytes().all;
        for (name, help, bytes) in [
            ("coppice_disk_size_bytes", "The data directory's file system", size),
            ("coppice_disk_free_bytes", "What is left of it", free),
            ("coppice_disk_reserved_bytes", "What open batches have yet to store", reserved),
            ("coppice_disk_spare_bytes", "What is left for new batches", spare),
            ("coppice_disk_uncommitted_bytes", "Reserved by votes not yet in the log", uncommitted),
        ] {
            scrape.gauge(name, help, bytes as f64);
        }
    }

    fn measure_condition(&self, scrape: &mut Scrape) {
        let status = self.status();
        let is_leader = status.leader == Some(status.coordinator);
        scrape.flag("coppice_ready", "It is caught up, and hears a majority", status.ready);
        scrape.flag("coppice_leader", "It leads the log", is_leader);
        scrape.flag(
            "coppice_repairing",
            "It lacks a copy of something",
            status.repairing.is_some(),
        );
        scrape.flag("coppice_fork", "It has lately refused a fork", status.fork.is_some());
        scrape.gauge(
            "coppice_anchor",
            "The last change of members in its trust anchor",
            status.anchor as f64,
        );
        let delay = self.core.strain.delay().as_secs_f64();
        scrape.gauge("coppice_queue_delay_seconds", "Above 0.3 it asks for less work", delay);
        let out = status.backends.iter().filter(|backend| backend.outage.is_some()).count();
        scrape.gauge("coppice_backends_out", "Proof systems on which it abstains", out as f64);
        let help = "How far its wall clock is ahead of the market's time";
        scrape.gauge("coppice_clock_skew_seconds", help, status.clock_skew_ms as f64 / 1000.0);
        let troubled = status.workers.iter().filter(|it| it.trouble.is_some()).count() as f64;
        scrape.gauge("coppice_workers", "Its linked worker processes", status.workers.len() as f64);
        scrape.gauge("coppice_workers_in_trouble", "Those that cannot do all their work", troubled);
        scrape.gauge("coppice_term", "Rises with every election", status.term as f64);
        scrape.gauge("coppice_applied_index", "The last log entry applied", status.applied as f64);
    }
}

fn measure_history_store(store: &HistoryStoreStatus, scrape: &mut Scrape) {
    for (name, help, value) in [
        ("coppice_history_stored_bytes", "History in the S3 store", store.stored_bytes),
        ("coppice_history_local_bytes", "History on the local disk", store.local_bytes),
        ("coppice_history_local_bound_bytes", "The most that it should be", store.local_bound),
        (
            "coppice_history_failed_checks",
            "Reads of missing or altered objects",
            store.failed_checks,
        ),
    ] {
        scrape.gauge(name, help, value as f64);
    }
    let help = "History cannot be moved to the store, or read from it";
    scrape.flag("coppice_history_store_in_trouble", help, store.trouble.is_some());
}

/// Seen through the log, so each operator learns of an absent member without scraping its machine.
fn measure_members(market: &Market, scrape: &mut Scrape) {
    let members = market.membership().quorum().members().into_iter();
    let readings = members.filter_map(|it| Some((it, market.coordinator(it)?.next_serial as f64)));
    let help = "A member's clock readings in the log. It stands still while the member is away";
    scrape.gauges("coppice_member_readings", help, "member", readings);
}

fn measure_headroom(market: &Market, scrape: &mut Scrape) {
    let Headroom { provers, slots, busy_slots, waiting_jobs, open_batches } = market.headroom();
    for (name, help, count) in [
        ("coppice_provers", "Provers that hold a job or could be offered one", provers),
        ("coppice_slots", "Their slots", slots),
        ("coppice_busy_slots", "The slots that are taken", busy_slots),
        ("coppice_waiting_jobs", "Jobs that could start, and wait for a prover", waiting_jobs),
        ("coppice_open_batches", "Batches accepted and not yet final", open_batches),
    ] {
        scrape.gauge(name, help, count as f64);
    }
}

fn seconds(span: Span) -> f64 {
    span.0 as f64 / 1000.0
}
