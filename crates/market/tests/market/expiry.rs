//! A request that was refused cannot be kept for later.

use coppice_market::*;
use coppice_proof::{BatchId, Digest, Epoch, Sequence};

use crate::world::*;

fn abandon(from: u64, data: Option<&str>) -> Signed<Abandon> {
    let (rollup, data) = (kestrel(0).rollup, data.map(|it| Digest::of(it.as_bytes())));
    signed(OPERATOR, Abandon { rollup, from: Sequence(from), epoch: Epoch(0), data })
}

#[test]
fn no_request_applies_from_its_expiry_on_and_a_repeat_still_gets_its_answer() {
    let mut world = World::new(Policy::Timeout, 1);
    world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    let (now, lease_time) = (world.market.now(), world.market.lease_time());
    let nonce = world.market.account(ADA).next_nonce;
    let order = Order { nonce, id: None, instruction: Instruction::Stake(Amount(1)) };
    let said = Announcement::new(1, 0, vec![]);
    let proposal = world.market.membership().propose(vec![member(COORDINATORS[0])]);
    let consent = Consent { proposal, signed_at: now, lease_time };
    let batch = world.submission(kestrel(0), "first");
    let commands = |expiry| {
        let expires_at = Some(expiry);
        [
            Command::Order(Signed { expires_at, ..signed(ADA, order.clone()) }),
            Command::Announce(Signed { expires_at, ..signed(ADA, said.clone()) }),
            Command::Consent(Signed { expires_at, ..signed(COORDINATORS[0], consent.clone()) }),
            Command::Submit(Vetted {
                signed: Signed { expires_at, ..batch.signed.clone() },
                ..batch.clone()
            }),
            Command::Abandon(Signed { expires_at, ..abandon(0, None) }),
        ]
    };
    for (late, timely) in commands(lease_time).into_iter().zip(commands(lease_time + Span(1))) {
        assert_eq!(world.apply(late.clone()), Err(Refusal::Expired), "{late:?}");
        let receipt = world.apply(timely).unwrap();
        let repeat = world.apply(late);
        assert!(repeat == Ok(receipt) || repeat == Err(Refusal::Forgotten), "{repeat:?}");
    }
}

#[test]
fn an_abandon_that_names_its_data_drops_no_other_batch() {
    let mut world = World::new(Policy::Timeout, 1);
    world.apply(Command::Submit(world.submission(kestrel(0), "first"))).unwrap();
    let record = world.market.batch(kestrel(0)).unwrap().record;
    let [other, meant] = ["other", "first"].map(|data| abandon(0, Some(data)));
    assert_eq!(world.apply(Command::Abandon(other.clone())), Err(Refusal::StaleAbandon));
    world.apply(Command::Abandon(meant)).unwrap();
    assert!(other.request.answer(&[record]).is_err(), "nor is it taken for a repeat");
}

#[test]
fn no_coordinator_can_make_a_timely_abandon_void() {
    let mut world = World::new(Policy::Timeout, 1);
    world.submit(kestrel(0)).unwrap();
    assert_eq!(world.apply(Command::VoidAbandon(abandon(0, None))), Ok(Receipt::NotNeeded));
    world.apply(Command::Abandon(abandon(0, None))).unwrap();
}

#[test]
fn after_more_early_abandons_than_it_remembers_a_rollup_must_name_its_batches() {
    let mut world = World::new(Policy::Timeout, 1);
    for from in (0..100).rev() {
        world.apply(Command::VoidAbandon(abandon(from, None))).unwrap();
    }
    assert!(!world.market.can_void(&abandon(0, None)));
    world.apply(Command::Submit(world.submission(kestrel(0), "first"))).unwrap();
    assert_eq!(world.apply(Command::Abandon(abandon(0, None))), Err(Refusal::StaleAbandon));
    world.apply(Command::Abandon(abandon(0, Some("first")))).unwrap();
}

fn void(world: &mut World, from: u64, epoch: u32) -> Signed<Abandon> {
    let (from, epoch) = (Sequence(from), Epoch(epoch));
    let early = signed(OPERATOR, Abandon { from, epoch, ..abandon(0, None).request });
    assert_eq!(world.apply(Command::VoidAbandon(early.clone())), Ok(Receipt::Applied));
    early
}

#[test]
fn early_abandons_of_other_batches_lock_no_operator_out() {
    let mut world = World::new(Policy::Timeout, 1);
    for epoch in 0..3 {
        (1..40).for_each(|from| _ = void(&mut world, from, epoch));
        let batch = BatchId { epoch: Epoch(epoch), ..kestrel(0) };
        world.apply(Command::Submit(world.submission(batch, "first"))).unwrap();
        let timely = Abandon { epoch: Epoch(epoch), ..abandon(0, None).request };
        world.apply(Command::Abandon(signed(OPERATOR, timely))).unwrap();
    }
}

#[test]
fn an_early_abandon_stays_void_when_nearer_ones_take_its_place() {
    let mut world = World::new(Policy::Timeout, 1);
    let early = void(&mut world, 0, 1);
    (1..40).for_each(|from| _ = void(&mut world, from, 0));
    world.apply(Command::Submit(world.submission(kestrel(0), "first"))).unwrap();
    world.apply(Command::Abandon(abandon(0, Some("first")))).unwrap();

    void(&mut world, 9, 1);
    let batch = BatchId { epoch: Epoch(1), ..kestrel(0) };
    world.apply(Command::Submit(world.submission(batch, "second"))).unwrap();
    assert_eq!(world.apply(Command::Abandon(early)), Err(Refusal::StaleAbandon));
}
