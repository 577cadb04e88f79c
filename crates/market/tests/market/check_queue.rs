//! A job is not raced while its proof only waits for its check.

use coppice_market::*;
use coppice_proof::{Address, Digest};

use crate::punctual::give;
use crate::world::*;

const RESCUER: Address = address(4);
/// Longer than any of the leases takes to fall due.
const QUEUE_SECONDS: usize = 20;

/// Ada holds one of 128 leaves and Ben the rest. His proofs have just come, and 30 await their checks.
struct Queue {
    world: World,
    ada: Assignment,
    bens: Vec<Assignment>,
    came_at: LeaseTime,
}

impl Queue {
    fn new(window: Span) -> Queue {
        let mut world = World::without_rollups(&genesis(Policy::Race));
        let terms = Registration { window, ..registration(kestrel(0).rollup, 7) };
        world.order(OPERATOR, Instruction::Register(terms)).unwrap();
        world.order(BEN, Instruction::Stake(STAKE.scaled(90, 1))).unwrap();
        world.join(ADA, 1);
        world.join(BEN, 127);
        world.submit(kestrel(0)).unwrap();
        let (ada, mut bens) = (world.take(ADA), world.assignments(BEN));
        bens.iter().for_each(|offer| _ = world.claim(offer).unwrap());
        world.announce(BEN, 0).unwrap();
        world.wait(Span(LEAF.0));
        bens.split_off(30).iter().for_each(|lease| _ = world.deliver(lease).unwrap());
        let mut queue = Queue { came_at: world.market.lease_time(), world, ada, bens };
        queue.bens.clone().iter().for_each(|lease| queue.receive(lease, 3, Digest::ZERO));
        queue.world.join(RESCUER, 4);
        queue
    }

    fn request(&self, lease: &Assignment, digest: Digest) -> LeaseRequest {
        LeaseRequest { digest, ..(&self.world.delivery(lease, true).signed).into() }
    }

    fn receive(&mut self, lease: &Assignment, holders: usize, digest: Digest) {
        let (request, now) = (self.request(lease, digest), Some(self.world.market.lease_time()));
        COORDINATORS[..holders].iter().for_each(|&by| give(&mut self.world, by, request, now));
    }

    fn receive_ada_s(mut self, holders: usize) -> Queue {
        self.receive(&self.ada.clone(), holders, Digest::ZERO);
        self
    }

    /// One of Ben's proofs has its verdict each second. They came with Ada's, unless they `are_fresh`.
    fn check(&mut self, count: usize, are_fresh: bool) {
        for lease in self.bens.split_off(self.bens.len() - count) {
            let mut delivery = self.world.delivery(&lease, true);
            if !are_fresh {
                delivery.verdicts.iter_mut().for_each(|it| it.received_at = self.came_at);
            }
            self.world.apply(Command::Deliver(delivery)).unwrap();
            self.wait(1);
        }
    }

    /// The rescuer takes merges and sits on them, with slots to spare.
    fn wait(&mut self, seconds: usize) {
        for _ in 0..seconds {
            let offers = self.world.assignments(RESCUER);
            offers.iter().for_each(|offer| _ = self.world.claim(offer));
            self.world.order(RESCUER, Instruction::Stake(STAKE)).unwrap();
            self.world.announce(RESCUER, offers.len() as u32 + 32).unwrap();
            self.world.wait(Span::seconds(1));
        }
    }

    fn is_ada_raced(&self) -> bool {
        let job = self.ada.lease.job;
        let is_copy = |it: &Assignment| it.lease.job == job && it.prover() != ADA;
        self.world.events.iter().any(|event| matches!(event, Event::Offered(it) if is_copy(it)))
    }
}

#[test]
fn a_proof_in_a_moving_queue_is_not_raced_unless_only_a_minority_has_it() {
    for holders in [3, 2] {
        let mut queue = Queue::new(WINDOW).receive_ada_s(holders);
        queue.check(QUEUE_SECONDS, false);
        assert_eq!(queue.is_ada_raced(), holders < 3);
    }
}

#[test]
fn a_queued_proof_is_raced_once_the_verdicts_stop() {
    let mut queue = Queue::new(WINDOW).receive_ada_s(3);
    queue.check(QUEUE_SECONDS, false);
    queue.wait(2);
    assert!(queue.is_ada_raced());
}

#[test]
fn a_queued_proof_is_raced_once_later_ones_have_overtaken_it_whatever_date_a_liar_gives_it() {
    let mut queue = Queue::new(WINDOW).receive_ada_s(2);
    let request = queue.request(&queue.ada, Digest::ZERO);
    give(&mut queue.world, COORDINATORS[4], request, Some(LeaseTime(u64::MAX)));
    queue.check(QUEUE_SECONDS, false);
    assert!(!queue.is_ada_raced());
    queue.check(1, true);
    assert!(queue.is_ada_raced());
}

#[test]
fn junk_holds_off_no_race_after_its_check_though_more_junk_follows() {
    let mut queue = Queue::new(WINDOW).receive_ada_s(3);
    queue.check(QUEUE_SECONDS, false);
    let (ada, junk) = (queue.ada.clone(), queue.request(&queue.ada, Digest::ZERO));
    queue.world.announce(RESCUER, 0).unwrap();
    give(&mut queue.world, COORDINATORS[0], junk, None);
    queue.receive(&ada, 5, Digest::of(b"more junk"));
    queue.check(1, false);
    assert!(queue.is_ada_raced());
}

#[test]
fn a_queued_proof_is_raced_while_a_copy_can_still_save_the_deadline() {
    let mut queue = Queue::new(Span::seconds(80)).receive_ada_s(3);
    queue.check(30, false);
    assert!(queue.is_ada_raced());
}
