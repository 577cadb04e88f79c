//! An operator caps what it pays, and a prover says what it will not work for.

use coppice_market::*;
use coppice_proof::{Address, BatchId, RollupName, Sequence, Work};

use crate::amendments::set;
use crate::fleet::Fleet;
use crate::world::*;

impl World {
    fn submit_within(&mut self, batch: BatchId, most: Amount) -> Answer {
        let mut vetted = self.submission(batch, "payments");
        vetted.signed =
            signed(OPERATOR, Submission { max_fee: Some(most), ..vetted.signed.request });
        self.apply(Command::Submit(vetted))
    }

    pub(crate) fn join_on(
        &mut self,
        prover: Address,
        min_price: u64,
        refused: &[RollupName],
    ) -> Answer {
        self.order(prover, Instruction::Stake(STAKE)).unwrap();
        let serial = self.market.prover(prover).map_or(1, |view| view.announcement_serial + 1);
        let conditions =
            Conditions { min_price: Amount(min_price), refused_rollups: refused.into() };
        let said = Announcement { conditions, ..Announcement::new(serial, 1, vec![system()]) };
        self.apply(Command::Announce(signed(prover, said)))
    }
}

#[test]
fn a_batch_that_costs_more_than_its_operator_allows_is_refused_for_nothing() {
    let mut world = World::new(Policy::Race, 1);
    let admitted = world.submit_within(kestrel(0), FUNDS);
    let Ok(Receipt::Admitted(Admission { fee, handling_fee, .. })) = admitted else { panic!() };
    let exact = fee + handling_fee;
    let too_high = Refusal::FeeTooHigh { needed: exact, most: exact - Amount(1) };
    assert_eq!(world.submit_within(kestrel(1), exact - Amount(1)), Err(too_high));
    let admitted = world.submit_within(kestrel(1), exact).unwrap();

    world.amend(&[set("price", 2_000)]);
    let balance = world.market.account(OPERATOR).balance;
    assert_eq!(refused(world.submit_within(kestrel(2), exact)), RefusalCode::FeeTooHigh);
    assert_eq!(world.submit_within(kestrel(1), exact), Ok(admitted), "a repeat is answered");
    assert_eq!(world.market.account(OPERATOR).balance, balance);
}

#[test]
fn a_machine_gets_no_offer_below_its_floor_and_works_by_itself_once_the_price_is_there() {
    let mut world = World::new(Policy::Race, 0);
    world.join_on(ADA, 2_000, &[]).unwrap();
    world.submit(kestrel(0)).unwrap();
    let record = world.market.prover_report(ADA).performance;
    assert_eq!(world.market.headroom().slots, 0);
    assert!(world.market.prover_report(ADA).explanation.contains("below 2000"));

    world.amend(&[set("price", 2_000)]);
    let report = world.market.prover_report(ADA);
    assert_eq!((world.market.offers_made(), report.performance), (0, record));
    world.submit(kestrel(1)).unwrap();
    assert_eq!(world.offer_to(ADA).lease.job.batch, kestrel(1));
}

#[test]
fn a_batch_under_every_floor_is_named_and_leaves_later_ones_without_an_estimate() {
    let mut world = World::new(Policy::Race, 0);
    world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    let conditions = Conditions { min_price: Amount(2_000), ..Conditions::default() };
    let said =
        Announcement { conditions, ..Announcement::new(1, 4, vec![system(), other_system()]) };
    world.apply(Command::Announce(signed(ADA, said))).unwrap();
    world.submit(kestrel(0)).unwrap();
    world.amend(&[set("price", 2_000)]);
    let explanation = world.market.prover_report(ADA).explanation;
    assert!(explanation.contains("kestrel/0 was accepted at a price of 1000"), "{explanation}");

    world.submit(kestrel(1)).unwrap();
    let have_estimates = |market: &Market| {
        let (leaf_work, merge_work) = (Some(Work(1_000)), Some(Work(1_000)));
        let query = QuoteQuery { leaf_work, merge_work, ..QuoteQuery::new(kestrel(0).rollup, 100) };
        let quote = market.quote(&query).unwrap();
        [market.batch(kestrel(1)).unwrap().estimate, quote.estimate].map(|it| it.is_some())
    };
    assert_eq!(have_estimates(&world.market), [false; 2]);
    world.join_on(address(9), 0, &[]).unwrap();
    assert_eq!(have_estimates(&world.market), [true; 2]);
}

#[test]
fn after_the_price_falls_below_its_floor_a_machine_finishes_the_batches_at_the_old_price() {
    let mut world = World::new(Policy::Race, 1);
    world.submit(kestrel(0)).unwrap();
    world.amend(&[set("price", 500)]);
    world.submit(kestrel(1)).unwrap();
    world.join_on(ADA, 1_000, &[]).unwrap();
    world.prove_everything(ADA);
    assert_eq!(world.market.rollup(kestrel(0).rollup).unwrap().next_final, Sequence(1));
    assert_eq!((world.market.offers_made(), world.market.headroom().slots), (3, 0));
}

#[test]
fn a_machine_is_offered_every_rollup_but_those_that_it_refuses() {
    let (mut world, refusal) = (World::new(Policy::Race, 0), [kestrel(0).rollup]);
    let tern = BatchId::new("tern".parse().unwrap(), Sequence(0));
    world.order(OPERATOR, Instruction::Register(registration(tern.rollup, 0))).unwrap();
    world.join_on(ADA, 0, &refusal).unwrap();
    world.submit(kestrel(0)).unwrap();
    world.submit(tern).unwrap();
    world.prove_everything(ADA);
    world.wait(Span::seconds(30));
    assert_eq!(world.market.offers_made(), 1);
    assert!(world.market.prover_report(ADA).explanation.contains("refuses"));

    assert_eq!(refused(world.join_on(ADA, 0, &refusal.repeat(17))), RefusalCode::OutOfRange);
    world.announce(ADA, 1).unwrap();
    assert_eq!(world.offer_to(ADA).lease.job.batch, kestrel(0));
}

#[test]
fn the_one_willing_machine_is_found_among_many_idle_ones_that_refuse() {
    for willing in [2, 30, 60, 90] {
        let mut world = World::new(Policy::Race, 0);
        for number in 2..=90 {
            let refusal = Vec::from_iter((number != willing).then_some(kestrel(0).rollup));
            world.join_on(address(number), 0, &refusal).unwrap();
        }
        world.submit(kestrel(0)).unwrap();
        world.wait_in_steps(Span(1_900), Span(100));
        world.take(address(willing));
        assert_eq!(world.market.offers_made(), 1);
    }
}

#[test]
fn no_job_waits_for_faster_machines_that_refuse_it() {
    let mut fleet = Fleet::without_rollups(4, Span::ZERO);
    let (leaf, merge, slow) = (Work(4_000), Work(500), fleet.honest.clone());
    fleet.register("heron", WINDOW, false);
    fleet.register("tern", Span::seconds(105), false);
    fleet.prove("tern", 2, leaf, merge);
    slow.iter().for_each(|&prover| _ = fleet.world.announce(prover, 0).unwrap());
    for prover in (20..52).map(address) {
        fleet.world.join_on(prover, 0, &["tern".parse().unwrap()]).unwrap();
        fleet.honest.insert(prover);
        fleet.speeds.insert(prover, 2_000);
    }
    for second in 0..105 {
        fleet.submit("heron", 3, Work(40_000), merge);
        fleet.wait(Span::seconds(1));
        if second == 14 {
            slow.iter().for_each(|&prover| _ = fleet.world.announce(prover, 1).unwrap());
            fleet.submit("tern", 6, leaf, merge);
        }
    }
    // Its four provers need 72 s, and have had 90.
    assert_eq!(fleet.world.market.rollup("tern".parse().unwrap()).unwrap().next_final, Sequence(2));
}

fn quote(world: &World) -> Quote {
    let manifest = world.submission(kestrel(0), "payments").finding.manifest;
    world.market.quote(&QuoteQuery::new(kestrel(0).rollup, 8).with_work(&manifest)).unwrap()
}

fn posting(world: &mut World) {
    world.wait_in_steps(Span::seconds(60), Span(500));
}

#[test]
fn the_price_meets_the_floor_of_most_of_the_stake_and_a_batch_keeps_its_own() {
    let mut world = World::new(Policy::Race, 0);
    (0..2).for_each(|_| _ = world.join_on(ADA, 1_300, &[]).unwrap());
    let before = quote(&world);
    posting(&mut world);
    let raised = quote(&world);
    assert_eq!([before.price, raised.price], [1_000, 1_300].map(Amount));
    assert_eq!((raised.fee, raised.highest_fee), (before.fee.scaled(13, 10), before.highest_fee));
    let old_cap = before.fee + before.handling_fee;
    assert_eq!(refused(world.submit_within(kestrel(0), old_cap)), RefusalCode::FeeTooHigh);

    world.announce(ADA, 0).unwrap();
    posting(&mut world);
    assert_eq!(quote(&world).price, Amount(1_300), "the floor stands while no prover is there");
    world.submit_within(kestrel(0), before.highest_fee).unwrap();
    // He has half of her stake, and leaves the batch to her.
    world.join_on(BEN, 0, &[kestrel(0).rollup]).unwrap();
    posting(&mut world);
    assert_eq!(quote(&world).price, Amount(1_000), "a stopped machine's floor does not count");
    world.announce(BEN, 0).unwrap();
    world.join_on(ADA, 1_300, &[]).unwrap();
    world.prove_everything(ADA);
    assert_eq!(world.market.prover(ADA).unwrap().tally.rewards, raised.least_cost);
    assert_eq!(world.market.headroom().slots, 0, "it is priced out again");
}

#[test]
fn a_floor_beyond_the_ceiling_or_of_less_than_half_the_stake_moves_nothing() {
    let mut world = World::new(Policy::Race, 0);
    world.join_on(ADA, 1_667, &[]).unwrap();
    posting(&mut world);
    assert_eq!(quote(&world).price, Amount(1_000));
    world.join_on(ADA, 1_500, &[]).unwrap();
    (0..2).for_each(|_| _ = world.join_on(BEN, 0, &[]).unwrap());
    posting(&mut world);
    assert_eq!(quote(&world).price, Amount(1_000));
}

#[test]
fn the_price_is_fixed_until_an_amendment_raises_the_ceiling_and_again_once_one_lowers_it() {
    let mut genesis = genesis(Policy::Race);
    genesis.rules.price_ceiling = Rules::FIXED_PRICE;
    let mut world = World::starting_from(&genesis, 0);
    world.join_on(ADA, 1_300, &[]).unwrap();
    posting(&mut world);
    let fixed = quote(&world);
    assert_eq!((fixed.price, fixed.highest_fee), (Amount(1_000), fixed.fee + fixed.handling_fee));

    for beyond in [999_999, 10_000_001] {
        let consent = world.consent_to(COORDINATORS[0], &[set("price_ceiling", beyond)]);
        assert_eq!(refused(world.apply(consent)), RefusalCode::BadAmendment);
    }
    world.amend(&[set("price_ceiling", 1_500_000)]);
    posting(&mut world);
    assert_eq!((quote(&world).price, world.market.headroom().slots), (Amount(1_300), 1));
    world.amend(&[set("price_ceiling", 1_000_000)]);
    assert_eq!((quote(&world).price, world.market.headroom().slots), (Amount(1_000), 0));
}

#[test]
fn a_price_is_for_billed_work_and_a_floor_for_declared_work() {
    let mut genesis = genesis(Policy::Race);
    genesis.rules.work_scale.insert(system(), 300_000);
    let mut world = World::starting_from(&genesis, 0);
    world.join_on(ADA, 400, &[]).unwrap();
    posting(&mut world);
    assert_eq!([system(), other_system()].map(|it| world.market.price(it).0), [1_334, 1_000]);
    world.submit(kestrel(0)).unwrap();
    assert_eq!(world.offer_to(ADA).lease.job.batch, kestrel(0));
}

#[test]
fn submitting_and_abandoning_moves_no_price() {
    let mut world = World::new(Policy::Race, 8);
    world.join(ADA, 1);
    for _ in 0..5 {
        let batch = world.market.rollup(kestrel(0).rollup).unwrap().next_batch();
        world.submit(batch).unwrap();
        let BatchId { rollup, sequence: from, epoch } = batch;
        let abandon = Abandon { rollup, from, epoch, data: None };
        world.apply(Command::Abandon(signed(OPERATOR, abandon))).unwrap();
        posting(&mut world);
    }
    assert_eq!(quote(&world).price, Amount(1_000));
}
