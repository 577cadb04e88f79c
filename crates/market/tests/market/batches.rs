//! Batches, from admission to finality.

use coppice_market::BatchChange::{Admitted, Final, Late};
use coppice_market::*;
use coppice_proof::BatchId;

use crate::world::*;

#[test]
fn a_full_tree_is_proved_paid_for_and_forgotten() {
    let mut world = World::new(Policy::Timeout, 8);
    world.join(ADA, 16);
    let before = world.market.account(OPERATOR).balance;

    world.submit(kestrel(0)).unwrap();
    world.prove_everything(ADA);

    assert_eq!(world.story(), [(Admitted, 0), (Final, 0)]);
    let earned = Amount(256 * 10_000 + 255 * 4_000);
    assert_eq!(world.market.prover(ADA).unwrap().tally.rewards, earned);
    let handling_fee = Amount(4_990);
    assert_eq!(
        world.market.account(OPERATOR).balance,
        before - earned - handling_fee,
        "the rest is refunded"
    );
    assert_eq!(world.market.supply().escrowed, Amount::ZERO);
    assert_eq!(world.market.batch(kestrel(0)), None);
}

#[test]
fn a_proved_batch_waits_for_the_one_before_it() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let first = world.take(ADA);
    world.join(BEN, 1);
    world.submit(kestrel(1)).unwrap();

    world.prove_everything(BEN);
    assert_eq!(world.story(), [(Admitted, 0), (Admitted, 1)]);

    world.deliver(&first).unwrap();
    assert_eq!(world.story()[2..], [(Final, 0), (Final, 1)]);
}

#[test]
fn a_late_batch_is_marked_at_its_deadline_and_goes_on_proving() {
    let mut world = World::new(Policy::Timeout, 1);
    world.submit(kestrel(0)).unwrap();

    world.wait(WINDOW);
    assert_eq!(world.story(), [(Admitted, 0)]);
    world.wait(Span(1));
    assert_eq!(world.story(), [(Admitted, 0), (Late, 0)]);

    world.join(ADA, 1);
    world.prove_everything(ADA);
    assert_eq!(world.story(), [(Admitted, 0), (Late, 0), (Final, 0)]);
}

#[test]
fn refusals_start_at_the_backlog_limit_and_stop_when_there_is_room() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    for sequence in 0..3 {
        world.submit(kestrel(sequence)).unwrap();
    }

    let retry_after = Span::seconds(10);
    assert_eq!(world.submit(kestrel(3)), Err(Refusal::BacklogFull { limit: 3, retry_after }));

    let oldest = world.take(ADA);
    world.deliver(&oldest).unwrap();
    world.submit(kestrel(3)).unwrap();
}

#[test]
fn a_resent_batch_gets_the_first_answer_whatever_its_seal_time() {
    let mut world = World::new(Policy::Timeout, 0);
    let first = world.submit(kestrel(0));
    let balance = world.market.account(OPERATOR).balance;

    world.wait(Span::seconds(5));
    assert_eq!(world.submit(kestrel(0)), first);
    assert_eq!(world.market.account(OPERATOR).balance, balance);
}

#[test]
fn bad_submissions_are_refused() {
    let mut world = World::new(Policy::Timeout, 0);
    world.submit(kestrel(0)).unwrap();
    let mut attempt = |sequence, data, change: fn(&mut Vetted<Submission, BatchFinding>)| {
        let mut submission = world.submission(kestrel(sequence), data);
        change(&mut submission);
        refused(world.apply(Command::Submit(submission)))
    };

    assert_eq!(attempt(0, "other", |_| ()), RefusalCode::BatchConflict);
    let advice = Refusal::BatchConflict(kestrel(0)).to_string();
    assert!(advice.contains("label, tree or start; only new transactions"), "{advice}");
    assert_eq!(attempt(2, "early", |_| ()), RefusalCode::SequenceGap);
    assert_eq!(attempt(1, "", |_| ()), RefusalCode::EmptyBatch);
    assert_eq!(
        attempt(1, "huge", |it| it.signed.request.data.size = 1 << 40),
        RefusalCode::TooLarge
    );
    assert_eq!(attempt(1, "forged", |it| it.signed.signer = ADA), RefusalCode::NotAuthorized);
    assert_eq!(
        attempt(1, "theirs", |it| it.signed = signed(ADA, it.signed.request)),
        RefusalCode::NotYourRollup
    );
    assert_eq!(
        attempt(1, "dear", |it| it.finding.manifest.leaves[0].work.0 = u64::MAX),
        RefusalCode::InsufficientFunds
    );
}

#[test]
fn rollups_take_turns_when_provers_are_short() {
    let mut world = World::new(Policy::Timeout, 4);
    let tern = BatchId { rollup: "tern".parse().unwrap(), ..kestrel(0) };
    world.order(OPERATOR, Instruction::Register(registration(tern.rollup, 4))).unwrap();
    for sequence in 0..3 {
        world.submit(kestrel(sequence)).unwrap();
    }
    world.submit(tern).unwrap();

    world.join(ADA, 10);

    let offers = world.assignments(ADA);
    let share = |batch| offers.iter().filter(|offer| offer.lease.job.batch == batch).count();
    assert_eq!((share(kestrel(0)), share(tern)), (5, 5));
}

#[test]
fn a_snapshot_restores_the_same_market() {
    let mut world = World::new(Policy::Race, 3);
    world.join(ADA, 3);
    world.submit(kestrel(0)).unwrap();
    world.wait(Span::seconds(1));

    let snapshot = postcard::to_stdvec(&world.market).unwrap();
    assert!(postcard::from_bytes::<Market>(&snapshot).unwrap() == world.market);
}

#[test]
fn a_batch_at_risk_is_found_among_any_number_of_rollups() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 100);
    let first = |number: u32| format!("rollup-{number:02}/0").parse::<coppice_proof::BatchId>();
    for number in 0..60 {
        let batch = first(number).unwrap();
        let window = if number == 57 { Span(LEAF.0 / 2) } else { WINDOW };
        let terms = Registration { window, ..registration(batch.rollup, 0) };
        world.order(OPERATOR, Instruction::Register(terms)).unwrap();
        world.submit(batch).unwrap();
    }
    let page = world.market.batches_at_risk(None);
    assert_eq!((page.batches.len(), page.rollups_checked), (0, 50));
    let page = world.market.batches_at_risk(page.next);
    assert_eq!(page.batches, [world.market.batch(first(57).unwrap()).unwrap()]);
    assert_eq!((page.rollups_checked, page.next), (10, None));
}

#[test]
fn a_batch_at_risk_is_found_in_the_middle_of_a_long_backlog() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    let terms = Registration { backlog_limit: 100, ..registration("tern".parse().unwrap(), 0) };
    let batch = |number| coppice_proof::BatchId { rollup: terms.name, ..kestrel(number) };
    world.order(OPERATOR, Instruction::Register(terms.clone())).unwrap();
    for number in 0..20 {
        let mut submission = world.submission(batch(number), "data");
        if number == 10 {
            submission.signed.request.sealed_at = Timestamp(world.market.now().0 - 550_000);
        }
        world.apply(Command::Submit(submission)).unwrap();
    }
    let views = (0..20).map(|number| world.market.batch(batch(number)).unwrap());
    let at_risk = Vec::from_iter(views.filter(BatchView::is_at_risk));
    assert_eq!(at_risk.len(), 1);
    assert_eq!(world.market.batches_at_risk(None).batches, at_risk);
}
