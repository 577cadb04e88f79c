//! How soon a job gets a second machine, once the first has stalled or vanished.

use coppice_proof::{
    BatchId, Capabilities, LeaseId, Position, Sequence, Span, SystemName, Timestamp,
};
use coppice_scheduler::*;

const TICK: Span = Span(100);

/// Two machines, and small batches.
struct World {
    scheduler: Scheduler,
    now: Now,
    next: BatchId,
    work: Span,
    window: Span,
}

impl World {
    fn new(work: Span) -> World {
        World::with(work, Span(600_000), TICK)
    }

    fn unmeasured(work: Span, window: Span) -> World {
        let system: SystemName = "stand-in".parse().expect("a name");
        let network = Network { policy: Policy::Race, tick: TICK, lease_allowance: Span(10_000) };
        let mut scheduler = Scheduler::new(Params::DEFAULT, network, [system]);
        for id in [0, 1].map(|prover| MachineId { prover, index: 0 }) {
            scheduler.add_machine(system, id);
            scheduler.set_slots(system, id, Slots { busy: 0, free: 9 }, Capabilities::ALL);
        }
        let next = BatchId::new("tern".parse().expect("a name"), Sequence(0));
        let terms = RollupTerms { system, window, hurry: true, backlog_limit: 3 };
        scheduler.add_rollup(next.rollup, terms);
        World { scheduler, now: Now::default(), next, work, window }
    }

    /// The machines have proved enough jobs of this `work` to be measured.
    fn with(work: Span, window: Span, claim_delay: Span) -> World {
        let mut world = World::unmeasured(work, window);
        world.prove(60, claim_delay, work + claim_delay);
        world
    }

    /// Jobs of 200 ms in tight batches, at round trips of 150 ms.
    fn across_continents(window: Span) -> World {
        let mut world = World::unmeasured(Span(200), window);
        world.prove(1_000, Span(500), Span(400));
        world
    }

    fn prove(&mut self, jobs: usize, claim_delay: Span, claim_to_proof: Span) {
        for _ in 0..jobs {
            let lease = self.offer();
            self.answer_after(claim_delay, lease, LeaseEvent::Claimed);
            self.answer_after(claim_to_proof, lease, LeaseEvent::Ended(Ending::Proved));
            self.scheduler.remove_batch(lease.job.batch);
        }
    }

    fn offer(&mut self) -> LeaseId {
        self.add_batch(1);
        self.next_lease()
    }

    fn add_batch(&mut self, leaves: usize) {
        let work = BatchWork {
            leaves: vec![self.work; leaves],
            merge: self.work,
            needs: Capabilities::NONE,
            price: 0,
            max_height: 0,
        };
        self.scheduler.add_batch(self.next, work, self.now.time + self.window);
        self.next.sequence = self.next.sequence.next();
    }

    fn next_lease(&mut self) -> LeaseId {
        let offer = self.scheduler.next_offer(|_| true).expect("a machine is idle");
        self.scheduler.lease_started(&offer, 0, self.now.lease);
        LeaseId { job: offer.job, attempt: 0 }
    }

    fn tick(&mut self) {
        let lease = self.now.lease + TICK;
        self.now = Now { lease, time: Timestamp(lease.0), ..self.now };
        self.scheduler.tick(self.now);
    }

    fn answer_after(&mut self, wait: Span, lease: LeaseId, event: LeaseEvent) {
        (0..wait.0 / TICK.0).for_each(|_| self.tick());
        self.scheduler.lease_changed(lease, event);
    }

    /// From an offer, to which nothing comes but this `answer`, until the job's next offer.
    fn time_to_race(&mut self, answer: Option<LeaseEvent>) -> Span {
        let lease = self.offer();
        self.time_to_race_of(lease, answer)
    }

    fn time_to_race_of(&mut self, lease: LeaseId, answer: Option<LeaseEvent>) -> Span {
        let offered_at = self.now.lease;
        answer.into_iter().for_each(|event| self.answer_after(TICK, lease, event));
        while self.scheduler.next_offer(|_| true).is_none() {
            self.tick();
        }
        self.scheduler.assert_consistent();
        self.now.lease - offered_at
    }
}

#[test]
fn a_stalled_job_of_200_ms_is_raced_within_a_second() {
    let wait = World::new(Span(200)).time_to_race(Some(LeaseEvent::Claimed));
    assert!((Span(400)..=Span(1_000)).contains(&wait), "{wait:?}");
}

#[test]
fn so_is_one_whose_machine_has_vanished() {
    let wait = World::new(Span(200)).time_to_race(None);
    assert!(wait <= Span(1_000), "{wait:?}");
}

/// Claims take 500 ms at round trips of 150 ms.
#[test]
fn in_a_short_window_a_vanished_machine_holds_no_job_for_over_a_second() {
    for (work, claim_delay) in [(200, 500), (700, 500), (3_000, 500), (3_000, 100)] {
        let world = || World::with(Span(work), Span(10_000), Span(claim_delay));
        let wait = world().time_to_race(None);
        assert!((Span(claim_delay + 300)..=Span(1_000)).contains(&wait), "{work}: {wait:?}");
        for answer in [LeaseEvent::Claimed, LeaseEvent::Renewed] {
            assert!(world().time_to_race(Some(answer)) > Span(work + claim_delay));
        }
    }
}

#[test]
fn an_outage_spares_a_lease_only_as_far_as_its_window_allows() {
    let [short, long] = [10_000, 600_000].map(|window| {
        let mut world = World::with(Span(200), Span(window), TICK);
        let lease = world.offer();
        world.answer_after(TICK, lease, LeaseEvent::Claimed);
        let back_at = world.now.lease;
        world.scheduler.spare_leases(back_at + Span(3_000));
        while world.scheduler.next_offer(|_| true).is_none() {
            world.tick();
        }
        world.now.lease - back_at
    });
    assert!((Span(1_000)..Span(1_500)).contains(&short) && long == Span(3_000), "{short:?}");
}

#[test]
fn that_window_is_its_batch_s_own_whatever_the_next_batch_has() {
    let mut world = World::with(Span(200), Span(10_000), TICK);
    let lease = world.offer();
    world.answer_after(TICK, lease, LeaseEvent::Claimed);
    let (system, window) = ("stand-in".parse().unwrap(), Span(600_000));
    let later = RollupTerms { system, window, hurry: true, backlog_limit: 3 };
    world.scheduler.set_terms(world.next.rollup, later);
    world.scheduler.spare_leases(world.now.lease + Span(3_000));
    let wait = world.time_to_race_of(lease, None);
    assert!(wait < Span(1_500), "{wait:?}");
}

#[test]
fn across_continents_a_brief_job_is_raced_once_its_round_trips_are_over() {
    let world = || World::across_continents(Span(3_000));
    assert_eq!(world().time_to_race(None), Span(600));
    assert_eq!(world().time_to_race(Some(LeaseEvent::Claimed)), Span(900));
}

#[test]
fn across_continents_a_merge_that_stalls_after_its_notice_is_raced_within_a_second() {
    let mut world = World::across_continents(Span(6_000));
    world.add_batch(2);
    let leaves = [(); 2].map(|()| world.next_lease());
    for event in [LeaseEvent::Claimed, LeaseEvent::Ended(Ending::Proved)] {
        world.answer_after(Span(500), leaves[0], event);
        world.answer_after(Span::ZERO, leaves[1], event);
    }
    let root = leaves[0].job.batch.job(Position { level: 1, index: 0 });
    world.scheduler.job_ready(root, world.now.lease);
    let merge = world.next_lease();
    let wait = world.time_to_race_of(merge, Some(LeaseEvent::Claimed));
    assert_eq!(wait, Span(600));
}

#[test]
fn a_network_s_first_claim_makes_no_other_offer_seem_unanswered() {
    let mut world = World::unmeasured(Span(700), Span(10_000));
    world.add_batch(8);
    let leaves = [(); 8].map(|()| world.next_lease());
    world.answer_after(Span(300), leaves[0], LeaseEvent::Claimed);
    world.answer_after(Span(300), leaves[1], LeaseEvent::Claimed);
    assert!(world.scheduler.next_offer(|_| true).is_none());
}
