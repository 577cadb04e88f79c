//! A job goes only to a machine that has announced all that the job needs.

use coppice_proof::{BatchId, Capabilities, LeaseTime, Span, SystemName, Timestamp};
use coppice_scheduler::*;

const NONE: Capabilities = Capabilities::NONE;
const ALL: Capabilities = Capabilities::ALL;

/// A scheduler whose machines have one slot each, and these capabilities.
struct Fleet(Scheduler, Vec<Capabilities>);

fn system() -> SystemName {
    "stand-in".parse().expect("a name")
}

impl Fleet {
    fn new(machines: Vec<Capabilities>) -> Fleet {
        let network =
            Network { policy: Policy::Race, tick: Span(250), lease_allowance: Span(10_000) };
        let mut scheduler = Scheduler::new(Params::DEFAULT, network, [system()]);
        for (prover, &has) in (0..).zip(&machines) {
            let id = MachineId { prover, index: 0 };
            scheduler.add_machine(system(), id);
            scheduler.set_slots(system(), id, Slots { busy: 0, free: 1 }, has);
        }
        Fleet(scheduler, machines)
    }

    /// Admits a batch of four leaves for a new rollup, and returns the provers that get offers.
    fn offers_for(&mut self, batch: &str, needs: Capabilities) -> Vec<u32> {
        let (Fleet(scheduler, machines), id) = (self, batch.parse::<BatchId>().expect("a batch"));
        let terms =
            RollupTerms { system: system(), window: Span(600_000), hurry: true, backlog_limit: 3 };
        scheduler.add_rollup(id.rollup, terms);
        let work = BatchWork {
            leaves: vec![Span(5_000); 4],
            merge: Span(2_000),
            needs,
            price: 0,
            max_height: 0,
        };
        scheduler.add_batch(id, work, Timestamp(600_000));
        let mut provers = Vec::new();
        while let Some(offer) = scheduler.next_offer(|_| true) {
            assert_eq!(offer.job.batch, id);
            scheduler.lease_started(&offer, 0, LeaseTime(0));
            let has = machines[offer.machine.prover as usize];
            scheduler.set_slots(system(), offer.machine, Slots { busy: 1, free: 0 }, has);
            provers.push(offer.machine.prover);
        }
        scheduler.assert_consistent();
        provers.sort_unstable();
        provers
    }
}

#[test]
fn the_few_capable_machines_of_a_large_fleet_are_found_and_the_rest_serve_other_rollups() {
    let mut fleet = Fleet::new((0..1_000).map(|prover| ALL.only_if(prover % 500 == 7)).collect());
    assert_eq!(fleet.offers_for("new/0", Capabilities::UNEVEN_TREES), [7, 507]);
    assert_eq!(fleet.offers_for("old/0", NONE).len(), 4);
}

#[test]
fn a_job_that_needs_nothing_goes_to_machines_of_every_kind() {
    let mut fleet = Fleet::new(vec![NONE, ALL, NONE, ALL]);
    assert_eq!(fleet.offers_for("old/0", NONE), [0, 1, 2, 3]);
}
