//! Whole coordinators on one thread and a paused clock, where time and traffic can be counted.

#![cfg(test)]

mod alarms;
mod arrivals;
mod bridge;
mod capabilities;
mod certificates;
mod chain;
mod changing_clients;
mod claiming;
mod clocks;
mod confirmation;
mod copies;
mod crowding;
mod custody;
mod daemon;
mod damaged_memory;
mod debts_first;
mod divergence;
mod doubts;
mod drains;
mod early_witnesses;
mod endless_job;
mod every_order;
mod execution;
mod expiry;
mod expiry_of_disks;
mod false_arrivals;
mod forgotten_members;
mod full_lines;
mod gaps;
mod giving_back;
mod grace;
mod growth;
mod guises;
mod head_starts;
mod interruptions;
mod introductions;
mod last_outside;
mod last_report;
mod later_eras;
mod leavers;
mod line;
mod lying_gateway;
mod lying_holder;
mod making_good;
mod membership;
mod mishaps;
mod network;
mod new_disk;
mod no_room;
mod notices;
mod old_disks;
mod operating;
mod overload;
mod overruled;
mod own_stake;
mod programs;
mod punctual;
mod rates;
mod recollection;
mod removed_keys;
mod repeats;
mod rogue;
mod rollbacks;
mod round_trips;
mod second_tries;
mod seen_history;
mod shared_checks;
mod side_by_side;
mod silence;
mod slash_lists;
mod slow_disk;
mod slow_lines;
mod space;
mod span_daemon;
mod spans;
mod stage;
mod stamps;
mod standby;
mod stops;
mod stray_copies;
mod terms;
mod ticks;
mod tight_lane;
mod uneven_workers;
mod unread_answers;
mod unread_work;
mod vetting;
mod worker_host;
mod worker_space;
mod workers;

use std::time::Duration;

use crate::network::Manner;
use crate::stage::{Stage, first_batch, proof_for};

async fn one_job_proved() -> (Duration, network::Traffic) {
    let started = tokio::time::Instant::now();
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await.unwrap();
    (started.elapsed(), stage.network.traffic())
}

#[test]
fn a_run_repeats_exactly() {
    let run = || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.rng_seed(tokio::runtime::RngSeed::from_bytes(b"coppice"));
        runtime.enable_time().start_paused(true).build().unwrap().block_on(one_job_proved())
    };
    assert_eq!(run(), run());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_answers_no_read_even_of_a_final_batch() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await.unwrap();
    let node = &stage.nodes[0];
    assert!(node.reads.batch(first_batch()).await.unwrap().record.finality.is_some());

    stage.behave(0, Manner::CutOff);
    assert!(node.reads.batch(first_batch()).await.is_err());
}
