//! A rollup changes its window, its backlog limit and its proof system from a batch number on.

use coppice_market::*;
use coppice_proof::{Address, BatchId, Digest, Epoch, Sequence, State, SystemName};

use crate::amendments::set;
use crate::world::*;

fn registered() -> BatchTerms {
    registration(kestrel(0).rollup, 0).terms()
}

fn moved() -> BatchTerms {
    BatchTerms { system: other_system(), ..registered() }
}

impl World {
    pub(crate) fn set_terms(&mut self, from: u64, terms: BatchTerms) -> Answer {
        let change = TermsChange { rollup: kestrel(0).rollup, from: Sequence(from), terms };
        self.order(OPERATOR, Instruction::SetTerms(change))
    }

    fn admit(&mut self, batch: BatchId) -> Admission {
        self.submit(batch).unwrap();
        self.market.batch(batch).unwrap().record.admission
    }

    fn join_only(&mut self, prover: Address, system: SystemName) {
        self.order(prover, Instruction::Stake(STAKE)).unwrap();
        self.announce_for(prover, 1, &[system]).unwrap();
    }
}

#[test]
fn open_batches_keep_their_window_and_the_limit_is_that_of_the_next_batch() {
    let (mut world, window) = (World::new(Policy::Race, 0), Span::seconds(20));
    let first = world.admit(kestrel(0));
    world.set_terms(2, BatchTerms { window, backlog_limit: 4, ..registered() }).unwrap();
    let later = [1, 2, 3].map(|number| world.admit(kestrel(number)).deadline - world.market.now());
    assert_eq!(later, [WINDOW, window, window]);
    assert_eq!(refused(world.submit(kestrel(4))), RefusalCode::BacklogFull);

    world.wait(window + Span::seconds(1));
    let late = world.story().into_iter().filter(|(change, _)| *change == BatchChange::Late);
    assert_eq!(Vec::from_iter(late.map(|(_, number)| number)), [2, 3]);
    assert_eq!(world.market.batch(kestrel(0)).unwrap().record.admission, first);

    world.set_terms(4, BatchTerms { backlog_limit: 1, ..registered() }).unwrap();
    world.join(ADA, 1);
    world.prove_everything(ADA);
    world.admit(kestrel(4));
    assert_eq!(refused(world.submit(kestrel(5))), RefusalCode::BacklogFull);
}

#[test]
fn batches_of_two_systems_are_proved_side_by_side_and_become_final_in_one_chain() {
    let mut world = World::new(Policy::Race, 1);
    world.join_only(ADA, system());
    world.join_only(BEN, other_system());
    let first = world.admit(kestrel(0));
    let stale = world.submission(kestrel(1), "described by the old system");
    world.set_terms(1, moved()).unwrap();
    assert_eq!(refused(world.apply(Command::Submit(stale))), RefusalCode::VerdictMismatch);
    let second = world.admit(kestrel(1));
    world.set_terms(2, registered()).unwrap();
    let third = world.admit(kestrel(2));
    assert_eq!((second.start, third.start), (first.end, second.end));

    let next_final = |world: &World| world.market.rollup(kestrel(0).rollup).unwrap().next_final.0;
    world.prove_everything(BEN);
    assert_eq!(next_final(&world), 0);
    world.prove_everything(ADA);
    assert_eq!(next_final(&world), 3);
    assert_eq!([ADA, BEN].map(|it| world.market.prover(it).unwrap().tally.won), [6, 3]);
    assert_eq!(world.market.supply().escrowed, Amount::ZERO);
}

#[test]
fn a_quote_goes_by_the_fleet_and_the_window_of_the_next_batch() {
    let (mut world, window) = (World::new(Policy::Race, 0), Span::seconds(90));
    world.join_only(BEN, other_system());
    let query = QuoteQuery::new(kestrel(0).rollup, 10);
    let query = QuoteQuery { leaf_work: Some(LEAF), merge_work: Some(MERGE), ..query };
    assert_eq!(world.market.quote(&query).unwrap().estimate, None);
    world.set_terms(0, BatchTerms { window, ..moved() }).unwrap();
    let quote = world.market.quote(&query).unwrap();
    assert!(quote.estimate.is_some() && quote.deadline == quote.time + window);
}

#[test]
fn a_number_keeps_its_terms_through_an_abandon_and_a_held_lease_keeps_its_system() {
    let mut world = World::new(Policy::Race, 0);
    world.set_terms(1, moved()).unwrap();
    (0..2).for_each(|number| _ = world.admit(kestrel(number)));
    world.join_only(BEN, other_system());
    let lease = world.take(BEN);
    let abandon =
        Abandon { rollup: kestrel(0).rollup, from: Sequence(0), epoch: Epoch::FIRST, data: None };
    world.apply(Command::Abandon(signed(OPERATOR, abandon))).unwrap();

    let again = |number| BatchId { epoch: Epoch(1), ..kestrel(number) };
    world.admit(again(0));
    world.deliver(&lease).unwrap();
    assert!(matches!(world.outcome(&lease), Some(LeaseOutcome::Won { .. })));
    world.admit(again(1));
    let systems = [0, 1].map(|number| world.market.batch_profile(again(number)).unwrap().system);
    assert_eq!(systems, [system(), other_system()]);
}

#[test]
fn a_rewind_brings_back_a_state_and_no_terms() {
    let (mut world, state) = (World::new(Policy::Race, 0), State(Digest::ZERO));
    world.admit(kestrel(0));
    world.join(ADA, 1);
    world.prove_everything(ADA);
    world.set_terms(1, moved()).unwrap();
    let mut vetted = world.submission(kestrel(1), "another fork");
    vetted.signed.request.rewind = Some(Rewind { after: None, state });
    vetted.finding.manifest.start = state;
    world.apply(Command::Submit(vetted)).unwrap();
    assert_eq!(world.market.batch_profile(kestrel(1)).unwrap().system, other_system());
}

#[test]
fn terms_that_could_not_be_registered_are_refused() {
    let mut world = World::new(Policy::Race, 0);
    for (terms, code) in [
        (BatchTerms { window: Span::ZERO, ..registered() }, RefusalCode::OutOfRange),
        (BatchTerms { backlog_limit: 0, ..registered() }, RefusalCode::OutOfRange),
        (BatchTerms { backlog_limit: u32::MAX, ..registered() }, RefusalCode::OutOfRange),
        (BatchTerms { system: "nowhere".parse().unwrap(), ..moved() }, RefusalCode::UnknownSystem),
    ] {
        assert_eq!(refused(world.set_terms(0, terms)), code);
    }
}

#[test]
fn a_proved_batch_of_a_suspended_system_is_final_only_after_the_resumption() {
    let mut world = World::new(Policy::Race, 0);
    world.set_terms(1, moved()).unwrap();
    world.set_terms(2, registered()).unwrap();
    (0..3).for_each(|number| _ = world.admit(kestrel(number)));
    world.join_only(BEN, other_system());
    world.prove_everything(BEN);

    let next_final = |world: &World| world.market.rollup(kestrel(0).rollup).unwrap().next_final.0;
    world.agree_to(&[Change::SuspendSystem(other_system())]);
    world.join_only(ADA, system());
    world.prove_everything(ADA);
    assert_eq!(next_final(&world), 1);
    world.amend(&[Change::ResumeSystem(other_system())]);
    assert_eq!((next_final(&world), world.market.supply().escrowed), (3, Amount::ZERO));
}

#[test]
fn one_amendment_may_cut_the_price_and_make_a_dearer_batch_final() {
    let mut world = World::new(Policy::Race, 0);
    world.admit(kestrel(0));
    world.set_terms(1, moved()).unwrap();
    world.admit(kestrel(1));
    world.join_only(BEN, other_system());
    world.takes_custody = false;
    world.prove_everything(BEN);
    world.join_only(ADA, system());
    world.prove_everything(ADA);
    // Its custody has been called for, so the amendment itself makes the second batch final.
    world.agree_to(&[Change::SuspendSystem(other_system())]);
    world.takes_custody = true;
    assert!(world.market.awaits_custody(kestrel(1)));

    world.amend(&[set("price", 900), Change::ResumeSystem(other_system())]);
    let next_final = world.market.rollup(kestrel(0).rollup).unwrap().next_final.0;
    assert_eq!((next_final, world.market.supply().escrowed), (2, Amount::ZERO));
}

#[test]
fn a_batch_that_was_signed_under_other_terms_has_expired() {
    let mut world = World::new(Policy::Race, 0);
    let submit = |world: &mut World, seen_nonce| {
        let mut vetted = world.submission(kestrel(0), "payments");
        vetted.signed.seen_nonce = Some(seen_nonce);
        world.apply(Command::Submit(vetted))
    };
    let seen = world.market.account(OPERATOR).next_nonce;
    world.set_terms(0, BatchTerms { backlog_limit: 2, ..registered() }).unwrap();
    assert_eq!(submit(&mut world, seen), Err(Refusal::Expired));

    world.order(OPERATOR, Instruction::Transfer { to: ADA, amount: Amount(1) }).unwrap();
    let admitted = submit(&mut world, seen + 1).unwrap();
    assert_eq!(submit(&mut world, seen), Ok(admitted), "a repeat is answered");
}

#[test]
fn estimates_wait_for_the_open_batches_of_the_former_proof_system() {
    let (mut world, long) = (World::new(Policy::Race, 0), coppice_proof::Work(300_000));
    world.join_only(BEN, other_system());
    let mut first = world.submission(kestrel(0), "a long job");
    first.finding.manifest.leaves[0].work = long;
    world.apply(Command::Submit(first)).unwrap();
    world.set_terms(1, moved()).unwrap();
    world.admit(kestrel(1));
    let query = QuoteQuery::new(kestrel(0).rollup, 10);
    let query = QuoteQuery { leaf_work: Some(LEAF), merge_work: Some(MERGE), ..query };
    let estimates = |World { market, .. }: &World| {
        let [first, second] = [0, 1].map(|it| market.batch(kestrel(it)).unwrap().estimate);
        [first, second, market.quote(&query).unwrap().estimate]
    };
    assert_eq!(estimates(&world), [None; 3], "nobody runs the former system");

    world.join_only(ADA, system());
    assert!(estimates(&world)[0] > Some(world.market.now() + Span(long.0 / 2)));
    assert!(estimates(&world).is_sorted(), "{:?}", estimates(&world));

    let amendment = world.market.rulebook().propose(vec![Change::SuspendSystem(system())]);
    let consent = AmendmentConsent { amendment, signed_at: world.market.lease_time() };
    for &member in &COORDINATORS[..3] {
        world.apply(Command::Amend(signed(member, consent.clone()))).unwrap();
    }
    assert_eq!(estimates(&world), [None; 3], "the former system is suspended");
}

#[test]
fn a_batch_that_only_another_system_s_batch_makes_late_is_listed_as_at_risk() {
    let slow = BatchTerms { window: WINDOW.scaled(10, 1), ..moved() };
    for (window, is_at_risk) in [(slow.window, false), (Span::seconds(120), true)] {
        let mut world = World::new(Policy::Race, 0);
        world.join_only(ADA, system());
        world.join_only(BEN, other_system());
        world.submit(kestrel(0)).unwrap();
        world.set_terms(1, slow.clone()).unwrap();
        let mut long = world.submission(kestrel(1), "a long job");
        long.finding.manifest.leaves[0].work = coppice_proof::Work(300_000);
        world.apply(Command::Submit(long)).unwrap();
        world.set_terms(2, BatchTerms { window, ..registered() }).unwrap();
        world.admit(kestrel(2));

        let views = [0, 1, 2].map(|it| world.market.batch(kestrel(it)).unwrap());
        assert_eq!(views.each_ref().map(BatchView::is_at_risk), [false, false, is_at_risk]);
        let at_risk = Vec::from_iter(views.into_iter().filter(BatchView::is_at_risk));
        assert_eq!(world.market.batches_at_risk(None).batches, at_risk);
    }
}
