//! Proof systems that share machines share one limit on overtime.

use coppice_proof::{BatchId, Capabilities, LeaseTime, Position, Span, SystemName, Timestamp};
use coppice_scheduler::*;

const MACHINES: u32 = 16;

/// How many machines two rollups get for overtime, one after the other. Each machine runs both `systems`.
fn in_overtime(systems: [&str; 2]) -> u32 {
    let systems = systems.map(|it| it.parse::<SystemName>().expect("a name"));
    let network = Network { policy: Policy::Race, tick: Span(250), lease_allowance: Span(10_000) };
    let mut scheduler = Scheduler::new(Params::DEFAULT, network, systems);
    let (machine, needs) = (|prover| MachineId { prover, index: 0 }, Capabilities::NONE);
    for system in systems {
        for id in (0..MACHINES).map(machine) {
            scheduler.add_machine(system, id);
            scheduler.set_slots(system, id, Slots { busy: 0, free: 1 }, needs);
        }
    }
    let mut taken = 0;
    for (system, batch) in systems.into_iter().zip(["tern/0", "heron/0"]) {
        let id = batch.parse::<BatchId>().expect("a batch");
        let terms = RollupTerms { system, window: Span(600_000), hurry: true, backlog_limit: 3 };
        scheduler.add_rollup(id.rollup, terms);
        let work = BatchWork {
            leaves: vec![Span(5_000); 16],
            merge: Span(2_000),
            needs,
            price: 0,
            max_height: 0,
        };
        scheduler.add_batch(id, work, Timestamp(600_000));
        for job in (0..16).map(|index| id.job(Position::leaf(index))) {
            if taken < MACHINES
                && let Some(offer) = scheduler.overtime(job, machine(taken), Span(3_600_000))
            {
                scheduler.lease_started(&offer, 0, LeaseTime(0));
                taken += 1;
            }
        }
    }
    taken
}

#[test]
fn a_second_system_adds_one_slot_to_the_half_of_the_fleet_that_works_overtime() {
    assert_eq!(in_overtime(["alpha", "omega"]), MACHINES / 2 + 2);
}
