//! A majority changes the rules and the proof systems, and nobody's open terms change with them.

use coppice_market::*;
use coppice_proof::{Address, BatchId, Digest, Sequence, StandIn, SystemName};

use crate::world::*;

pub(crate) fn set(name: &str, value: u64) -> Change {
    Change::Set(RuleValue { name: name.into(), value })
}

fn new_system() -> SystemName {
    "omega".parse().unwrap()
}

fn add(name: SystemName) -> Change {
    Change::AddSystem(NewSystem { name, identity: Digest::of(b"keys"), seal_bytes: 0 })
}

fn tern(sequence: u64) -> BatchId {
    BatchId::new("tern".parse().unwrap(), Sequence(sequence))
}

impl World {
    pub(crate) fn consent_to(&self, coordinator: Address, changes: &[Change]) -> Command {
        let amendment = self.market.rulebook().propose(changes.into());
        let consent = AmendmentConsent { amendment, signed_at: self.market.lease_time() };
        Command::Amend(signed(coordinator, consent))
    }

    pub(crate) fn agree_to(&mut self, changes: &[Change]) {
        for coordinator in &COORDINATORS[..3] {
            self.apply(self.consent_to(*coordinator, changes)).unwrap();
        }
    }

    fn last_amendment(&self) -> &AgreedAmendment {
        self.market.amendments().last().unwrap()
    }

    /// Waits until the last amendment is due in so much `time`.
    fn wait_until_due_in(&mut self, time: Span) {
        let left = self.last_amendment().due_at - self.market.lease_time();
        self.wait_in_steps(left - time, Span::seconds(1));
    }

    pub(crate) fn amend(&mut self, changes: &[Change]) {
        self.agree_to(changes);
        self.wait_until_due_in(Span::ZERO);
        assert!(self.last_amendment().first_entry().is_some());
        self.market.assert_consistent();
    }

    fn register_tern(&mut self, system: SystemName) -> Answer {
        let mut terms = registration(tern(0).rollup, 1);
        terms.profile.system = system;
        self.order(OPERATOR, Instruction::Register(terms))
    }

    fn is_final(&self, batch: BatchId) -> bool {
        self.market.rollup(batch.rollup).unwrap().next_final > batch.sequence
    }
}

#[test]
fn a_late_claim_needs_its_old_bond_after_the_minimum_stake_has_fallen() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.agree_to(&[set("minimum_stake", 100)]);
    world.wait_until_due_in(Span::seconds(5));
    world.submit(kestrel(0)).unwrap();
    let offer = world.offer_to(ADA);
    world.wait_until_due_in(Span::ZERO);
    let left = world.market.rules().minimum_stake;
    assert!(left < offer.bond);
    world.order(ADA, Instruction::Unbond(STAKE - left)).unwrap();

    assert_eq!(world.claim(&offer), Ok(Receipt::NotNeeded));
    world.market.assert_consistent();
}

#[test]
fn it_takes_a_majority_of_matching_consents_and_then_the_notice_period() {
    let (mut world, double) = (World::new(Policy::Race, 0), [set("price", 2_000)]);
    assert_eq!(refused(world.apply(world.consent_to(ADA, &double))), RefusalCode::NotCoordinator);
    for (number, price) in [(0, 2_000), (0, 2_000), (1, 2_000), (2, 3_000), (3, 3_000)] {
        world.apply(world.consent_to(COORDINATORS[number], &[set("price", price)])).unwrap();
    }
    assert_eq!((world.market.amendments().len(), world.market.rulebook().pledges.len()), (0, 4));

    world.apply(world.consent_to(COORDINATORS[4], &double)).unwrap();
    assert_eq!(
        (world.last_amendment().consents.len(), world.market.rulebook().pledges),
        (3, vec![])
    );
    world.wait_until_due_in(Span(1));
    assert_eq!(world.market.rules().price, Amount(1_000));
    world.wait(Span(1));
    assert_eq!(world.market.rules().price, Amount(2_000));
    assert_eq!(world.last_amendment().first_entry(), Some(world.market.supply().next_serial));
    assert_eq!(
        genesis(Policy::Race).rules.amended_by(world.market.amendments()),
        *world.market.rules()
    );
}

#[test]
fn a_consent_that_is_replaced_used_or_a_day_old_counts_no_more() {
    let mut world = World::new(Policy::Race, 0);
    let replaced = world.consent_to(COORDINATORS[0], &[set("price", 5)]);
    let overtaken = world.consent_to(COORDINATORS[0], &[set("price", 7)]);
    let withheld = world.consent_to(COORDINATORS[4], &[set("price", 5)]);
    world.apply(replaced.clone()).unwrap();
    world.wait(Span::seconds(1));
    world.apply(world.consent_to(COORDINATORS[0], &[set("price", 6)])).unwrap();
    world.repeat(replaced);
    assert_eq!(refused(world.apply(overtaken)), RefusalCode::StaleConsent);
    world.agree_to(&[set("price", 6)]);
    assert_eq!(refused(world.apply(withheld)), RefusalCode::StaleConsent);

    let old = world.consent_to(COORDINATORS[0], &[set("price", 7)]);
    let as_old = world.consent_to(COORDINATORS[4], &[set("price", 7)]);
    world.apply(old.clone()).unwrap();
    world.wait_in_steps(Span::seconds(24 * 3_600), Span::seconds(1));
    world.repeat(old);
    assert_eq!(refused(world.apply(as_old)), RefusalCode::StaleConsent);
    for coordinator in &COORDINATORS[1..3] {
        world.apply(world.consent_to(*coordinator, &[set("price", 7)])).unwrap();
    }
    assert_eq!(world.market.amendments().len(), 1);
}

#[test]
fn a_prover_that_uses_all_of_its_lease_can_still_leave_before_an_amendment() {
    let mut genesis = genesis(Policy::Race);
    genesis.rules.unbonding_delay = Span::seconds(5);
    let mut world = World::starting_from(&genesis, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    world.agree_to(&[set("unbonding_delay", 1_000_000_000)]);

    world.wait(lease.time_allowed - Span(1));
    world.deliver(&lease).unwrap();
    world.order(ADA, Instruction::Unbond(STAKE)).unwrap();
    world.wait(Span::seconds(5));
    world.order(ADA, Instruction::Withdraw(STAKE)).unwrap();
    assert_eq!(world.last_amendment().status, AmendmentStatus::Pending);
}

#[test]
fn a_value_that_makes_no_sense_is_refused_by_name() {
    let mut world = World::new(Policy::Race, 0);
    let values = [
        ("prize", 1),
        ("price", 0),
        ("price", 1_000),
        ("order_fee", u64::MAX),
        ("minimum_stake", 3),
        ("max_batch_bytes", 0),
        ("max_batch_bytes", 1 << 30),
        ("max_proof_bytes", 1 << 20),
        ("max_slots", 1 << 40),
        ("unbonding_delay", u64::MAX),
        ("slash_delay", 1),
        ("offer_lifetime", 1),
        ("lease_allowance", 5),
        ("scheduler.expiry", 2),
        ("scheduler.most_expiry", 1_000_000),
        ("scheduler.draws", 0),
        ("scheduler.draws", 1 << 30),
        ("scheduler.raced_time", 0),
        ("scheduler.raced_time", 97),
        ("scheduler.share_interval", 0),
        ("scheduler.most_correction", 0),
        ("scheduler.stall_gain", 2_000_000),
        ("scheduler.least_reserve", 1_000_000),
        ("scheduler.most_copies", 0),
        ("scheduler.ignore_silence", 256),
        ("scheduler.lend_until", 900_000),
    ];
    let others = [
        ("nothing", vec![]),
        ("zeta", vec![add(other_system())]),
        ("omega", vec![Change::RetireSystem(new_system())]),
        ("omega", vec![Change::SuspendSystem(new_system())]),
        ("zeta", vec![Change::ResumeSystem(other_system())]),
        ("last", [system(), other_system()].map(Change::RetireSystem).into()),
        ("pending", vec![Change::CancelPending]),
        ("at once", vec![Change::SuspendSystem(system()), set("price", 5)]),
    ];
    let values = values.map(|(name, value)| (name, vec![set(name, value)]));
    for (name, changes) in values.into_iter().chain(others) {
        match world.apply(world.consent_to(COORDINATORS[0], &changes)) {
            Err(Refusal::BadAmendment(advice)) => assert!(advice.contains(name), "{advice}"),
            answer => panic!("{changes:?} got {answer:?}"),
        }
    }
}

#[test]
fn amendments_queue_up_in_order_and_are_cancelled_together() {
    let mut world = World::new(Policy::Race, 0);
    world.agree_to(&[add(new_system())]);
    world.agree_to(&[Change::RetireSystem(new_system()), set("price", 5)]);
    let again = world.consent_to(COORDINATORS[0], &[add(new_system())]);
    assert_eq!(refused(world.apply(again)), RefusalCode::BadAmendment);
    world.agree_to(&[Change::CancelPending]);

    world.agree_to(&[set("order_fee", 7)]);
    world.amend(&[set("order_fee", 8)]);
    assert_eq!(
        *world.market.rules(),
        Rules { order_fee: Amount(8), ..genesis(Policy::Race).rules }
    );
    assert_eq!(refused(world.register_tern(new_system())), RefusalCode::UnknownSystem);
}

/// What a batch of tern's pays and refunds, if these `changes` come into force after its admission.
fn accounts_of_an_open_batch(changes: &[Change], is_abandoned: bool) -> Vec<(Reason, Amount)> {
    let mut world = World::new(Policy::Race, 0);
    world.register_tern(other_system()).unwrap();
    world.submit(tern(0)).unwrap();
    world.amend(changes);
    world.join(ADA, 1);
    world.announce_for(ADA, 1, &[other_system()]).unwrap();
    if is_abandoned {
        world.take(ADA);
        let BatchId { rollup, sequence: from, epoch } = tern(0);
        let abandon = Abandon { rollup, from, epoch, data: None };
        world.apply(Command::Abandon(signed(OPERATOR, abandon))).unwrap();
    }
    world.prove_everything(ADA);
    assert_eq!(world.market.supply().escrowed, Amount::ZERO);
    let paid = world.events.iter().filter_map(|event| match event {
        Event::Entry(it) if it.from == Pot::Escrow(tern(0)) => Some((it.reason, it.amount)),
        _ => None,
    });
    paid.collect()
}

#[test]
fn an_open_batch_keeps_its_price_and_its_deposit() {
    let dearer =
        [set("price", 9_000), set("storage_price", 90_000), set("max_proof_bytes", 1 << 24)];
    let cheaper = [set("price", 1), set("storage_price", 0)];
    for is_abandoned in [false, true] {
        let unchanged = accounts_of_an_open_batch(&[set("registration_fee", 1)], is_abandoned);
        assert_eq!(accounts_of_an_open_batch(&dearer, is_abandoned), unchanged);
        assert_eq!(accounts_of_an_open_batch(&cheaper, is_abandoned), unchanged);
    }
}

#[test]
fn a_new_batch_has_the_new_price_limits_and_lease_times() {
    let mut world = World::new(Policy::Race, 0);
    world.amend(&[set("price", 2_000), set("scheduler.first_expiry", 15_000_000)]);
    let mut unamended = World::new(Policy::Race, 0);
    let [new, old] = [&mut world, &mut unamended].map(|world| {
        world.join(ADA, 1);
        world.submit(kestrel(0)).unwrap();
        world.offer_to(ADA)
    });
    assert_eq!(new.reward, old.reward + old.reward);
    assert!(new.time_allowed > old.time_allowed);
    world.amend(&[set("max_batch_bytes", 1)]);
    assert_eq!(refused(world.submit(kestrel(1))), RefusalCode::TooLarge);
}

#[test]
fn a_lease_keeps_the_cost_of_a_forgery_and_a_prover_needs_the_new_stake_for_the_next() {
    let mut world = World::new(Policy::Race, 1);
    world.agree_to(&[set("minimum_stake", 100_000_000)]);
    world.wait_until_due_in(Span::seconds(1));
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    world.wait(Span::seconds(1));
    world.market.assert_consistent();
    let slashed = Rules::default().minimum_stake;
    assert_eq!(world.forge(&lease), Ok(Receipt::Delivered(LeaseOutcome::Forged { slashed })));
    assert_eq!(world.market.prover(ADA).unwrap().standing, Standing::ShortOfStake);
}

#[test]
fn an_added_system_takes_rollups_and_provers_and_a_retired_one_finishes_its_batches() {
    let mut world = World::new(Policy::Race, 0);
    world.agree_to(&[add(new_system())]);
    assert_eq!(refused(world.register_tern(new_system())), RefusalCode::UnknownSystem);
    world.wait_until_due_in(Span::ZERO);
    world.register_tern(new_system()).unwrap();
    world.submit(tern(0)).unwrap();

    world.amend(&[Change::RetireSystem(new_system())]);
    assert_eq!(refused(world.submit(tern(1))), RefusalCode::SystemRetired);
    world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    world.announce_for(ADA, 1, &[new_system()]).unwrap();
    world.prove_everything(ADA);
    assert!(world.is_final(tern(0)));
}

#[test]
fn a_suspension_excuses_every_lease_at_once_and_its_batches_wait_for_the_resumption() {
    let mut world = World::new(Policy::Race, 1);
    world.register_tern(other_system()).unwrap();
    world.join(ADA, 1);
    world.join(BEN, 1);
    world.submit(kestrel(0)).unwrap();
    let (held, offered) = (world.take(ADA), world.offer_to(BEN));
    let records = |world: &World| [ADA, BEN].map(|it| world.market.prover_report(it).performance);
    let before = records(&world);

    world.agree_to(&[Change::SuspendSystem(system())]);
    assert_eq!(world.outcome(&held), Some(LeaseOutcome::Excused));
    assert_eq!(world.outcome(&offered), Some(LeaseOutcome::Cancelled));
    assert_eq!(records(&world), before);
    assert_eq!(refused(world.deliver(&held)), RefusalCode::Forgotten);
    assert_eq!(refused(world.submit(kestrel(1))), RefusalCode::SystemSuspended);
    assert_eq!(world.market.batch(kestrel(0)).unwrap().estimate, None);
    assert!(world.market.prover_report(ADA).explanation.contains("suspended"));

    world.announce_for(BEN, 1, &[other_system()]).unwrap();
    world.submit(tern(0)).unwrap();
    world.prove_everything(BEN);
    assert!(world.is_final(tern(0)));

    world.agree_to(&[Change::ResumeSystem(system())]);
    world.wait_until_due_in(Span(1));
    assert_eq!(world.market.prover(ADA).unwrap().standing, Standing::Ready);
    world.wait(Span(1));
    world.prove_everything(ADA);
    assert!(world.is_final(kestrel(0)) && world.slashes().is_empty());
}

#[test]
fn a_batch_of_a_suspended_system_is_listed_as_at_risk() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    assert_eq!(world.market.batches_at_risk(None).batches, []);
    world.agree_to(&[Change::SuspendSystem(system())]);
    let view = world.market.batch(kestrel(0)).unwrap();
    assert_eq!(world.market.batches_at_risk(None).batches, [view]);
}

#[test]
fn a_prover_whose_bond_waits_on_an_unproved_job_can_leave_before_an_amendment_too() {
    for gives_back_first in [true, false] {
        let mut world = World::new(Policy::Race, 0);
        world.join(ADA, 1);
        world.submit(kestrel(0)).unwrap();
        let (lease, cause) = (world.take(ADA).lease, FailureCause::Other);
        let report = signed(ADA, GiveBack { lease, terms: None, cause, objection: None });
        world.announce(ADA, 0).unwrap();
        world.wait(Span::seconds(30));
        for gives_back in [gives_back_first, !gives_back_first] {
            match gives_back {
                true => _ = world.apply(Command::GiveBack(report.clone())).unwrap(),
                false => world.agree_to(&[set("price", 5)]),
            }
        }
        while world.market.account(ADA).bonded > Amount::ZERO {
            world.wait(Span::seconds(10));
        }
        world.order(ADA, Instruction::Unbond(STAKE)).unwrap();
        world.wait(world.market.rules().unbonding_delay);
        world.order(ADA, Instruction::Withdraw(STAKE)).unwrap();
        assert_eq!(world.market.rules().price, Rules::default().price);
    }
}

#[test]
fn a_suspension_cancels_a_pending_resumption_and_the_amendments_behind_it() {
    let mut world = World::new(Policy::Race, 0);
    let (suspend, resume) = ([Change::SuspendSystem(system())], [Change::ResumeSystem(system())]);
    world.agree_to(&suspend);
    for changes in [&[set("price", 5)], &resume, &[set("price", 6)]] {
        world.agree_to(changes);
    }
    let cancelled = |world: &World| {
        let all = world.market.amendments().iter();
        let cancelled = all.filter(|it| it.status == AmendmentStatus::Cancelled);
        Vec::from_iter(cancelled.map(|it| it.amendment.serial))
    };
    world.agree_to(&[Change::SuspendSystem(other_system())]);
    assert!(cancelled(&world).is_empty());
    world.agree_to(&suspend);
    assert_eq!(cancelled(&world), [3, 4]);
    let needless = world.consent_to(COORDINATORS[0], &suspend);
    assert_eq!(refused(world.apply(needless)), RefusalCode::BadAmendment);

    world.amend(&[Change::ResumeSystem(other_system())]);
    assert_eq!(world.market.rules().price, Amount(5));
    assert_eq!(refused(world.submit(kestrel(0))), RefusalCode::SystemSuspended);
    world.amend(&resume);
    world.submit(kestrel(0)).unwrap();
}

#[test]
fn a_rollup_takes_the_recursive_stand_in_only_while_spans_are_on_and_then_keeps_it() {
    let (mut genesis, recursive) = (genesis(Policy::Race), StandIn::recursive_name());
    genesis.systems.insert(recursive);
    genesis.rules.max_span_height = 0;
    let mut world = World::starting_from(&genesis, 1);
    let terms = BatchTerms { system: recursive, ..registration(tern(0).rollup, 1).terms() };
    let change = |BatchId { rollup, .. }, backlog_limit| {
        let terms = BatchTerms { backlog_limit, ..terms.clone() };
        Instruction::SetTerms(TermsChange { rollup, from: Sequence(0), terms })
    };
    assert_eq!(refused(world.register_tern(recursive)), RefusalCode::SpansAreOff);
    assert_eq!(refused(world.order(OPERATOR, change(kestrel(0), 3))), RefusalCode::SpansAreOff);
    assert_eq!(world.market.rulebook().preferred_stand_in(), system());

    world.amend(&[set("max_span_height", 3)]);
    assert_eq!(world.market.rulebook().preferred_stand_in(), recursive);
    world.register_tern(recursive).unwrap();

    world.amend(&[set("max_span_height", 0)]);
    world.order(OPERATOR, change(tern(0), 9)).unwrap();
}

#[test]
fn a_batch_is_refused_if_its_root_must_carry_more_seals_than_can_be_delivered() {
    let (mut genesis, recursive) = (genesis(Policy::Race), StandIn::recursive_name());
    genesis.systems.insert(recursive);
    genesis.rules.max_proof_bytes = StandIn::most_carried_bytes(160);
    let mut world = World::starting_from(&genesis, 1);
    let mut terms = registration(tern(0).rollup, 1);
    terms.profile = coppice_proof::StandInSettings::new(LEAF, MERGE).profile(terms.profile.depth);
    terms.profile.system = recursive;
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    let refusal = |rollup, leaves| {
        let query =
            QuoteQuery { tree: coppice_proof::Tree::new(leaves), ..QuoteQuery::new(rollup, 1) };
        world.market.quote(&query).unwrap().refusal.filter(|it| it.code == "out_of_range")
    };
    assert!(refusal(tern(0).rollup, 161).unwrap().message.contains("between 1 and 160"));
    assert_eq!(refusal(tern(0).rollup, 160), None);
}
