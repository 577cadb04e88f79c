//! What an operator is told before it pays.

use coppice_market::*;
use coppice_proof::{Capabilities, Tree, Work};

use crate::world::*;

fn usual() -> QuoteQuery {
    let (leaf_work, merge_work) = (Some(LEAF), Some(MERGE));
    QuoteQuery { leaf_work, merge_work, ..QuoteQuery::new(kestrel(0).rollup, 25) }
}

fn time_quoted(world: &World, query: &QuoteQuery) -> Span {
    let quote = world.market.quote(query).unwrap();
    quote.estimate.unwrap() - quote.time
}

#[test]
fn a_quote_has_the_terms_of_the_admission_and_the_least_that_is_paid() {
    let mut world = World::new(Policy::Timeout, 3);
    let quote = world.market.quote(&usual()).unwrap();
    assert!(quote.estimate.is_none() && quote.is_at_risk() && quote.refusal.is_none());

    world.join(ADA, 8);
    assert!(!world.market.quote(&usual()).unwrap().is_at_risk());
    let Ok(Receipt::Admitted(terms)) = world.submit(kestrel(0)) else { panic!("refused") };
    assert_eq!(
        (quote.batch, quote.fee, quote.handling_fee, quote.deadline),
        (terms.batch, terms.fee, terms.handling_fee, terms.deadline)
    );
    world.prove_everything(ADA);
    assert_eq!(world.market.prover(ADA).unwrap().tally.rewards, quote.least_cost);
    assert_eq!(world.market.quote(&usual()).unwrap().likely_cost, quote.least_cost);
}

#[test]
fn a_quote_follows_the_tree_the_leaves_and_the_backlog() {
    let mut world = World::new(Policy::Race, 3);
    world.join(ADA, 8);
    let small = QuoteQuery { tree: Tree::new(2), ..usual() };
    let uneven = QuoteQuery { leaves: vec![Work(1_000), Work(900_000)], ..small.clone() };
    assert_eq!(world.market.quote(&small).unwrap().least_cost, Amount(24_000));
    assert_eq!(world.market.quote(&uneven).unwrap().least_cost, Amount(905_000));
    assert!(world.market.quote(&uneven).unwrap().is_at_risk());

    let alone = time_quoted(&world, &usual());
    assert!(time_quoted(&world, &small) < alone);
    (0..3).for_each(|number| _ = world.submit(kestrel(number)).unwrap());
    assert!(time_quoted(&world, &usual()) > alone + Span::seconds(30), "three batches are ahead");
}

#[test]
fn a_quote_names_the_refusal_that_the_batch_would_meet() {
    let mut world = World::new(Policy::Race, 8);
    world.join(ADA, 1);
    let refusal = |world: &World, query| world.market.quote(&query).unwrap().refusal.unwrap();
    assert_eq!(refusal(&world, QuoteQuery { data_bytes: u64::MAX, ..usual() }).code, "too_large");
    let dear =
        QuoteQuery { leaf_work: Some(Work(u64::MAX)), merge_work: Some(Work(u64::MAX)), ..usual() };
    assert_eq!(refusal(&world, dear).code, "insufficient_funds");
    let full = (0..).find_map(|number| world.submit(kestrel(number)).err()).unwrap();
    assert_eq!(full.code(), RefusalCode::BacklogFull);
    assert_eq!(refusal(&world, usual()), full.into());
}

#[test]
fn a_query_that_fits_no_tree_of_the_rollup_has_no_quote() {
    let world = World::new(Policy::Race, 1);
    let too_few = QuoteQuery { tree: Tree::new(5), leaves: vec![LEAF; 2], ..usual() };
    for query in [too_few, QuoteQuery { leaves: vec![LEAF; 3], ..usual() }] {
        assert_eq!(world.market.quote(&query).unwrap_err().code(), RefusalCode::OutOfRange);
    }
}

#[test]
fn a_backends_work_is_taken_from_its_latest_final_batch() {
    let mut world = World::new(Policy::Race, 1);
    let unstated = QuoteQuery::new(kestrel(0).rollup, 25);
    assert_eq!(world.market.quote(&unstated).unwrap_err().code(), RefusalCode::UnknownWork);
    world.join(ADA, 2);
    world.submit(kestrel(0)).unwrap();
    world.prove_everything(ADA);
    assert_eq!(world.market.quote(&unstated), world.market.quote(&usual()));
}

#[test]
fn a_quote_counts_only_the_machines_that_would_take_the_batch() {
    let mut world = World::with_program_and_tree(5);
    let refusal = Conditions { refused_rollups: vec![kestrel(0).rollup], ..Conditions::default() };
    let others = [(Capabilities::ALL, refusal), (Capabilities::NONE, Conditions::default())];
    for (prover, (capabilities, conditions)) in (10..).map(address).zip(others) {
        world.order(prover, Instruction::Stake(STAKE)).unwrap();
        let said =
            Announcement { capabilities, conditions, ..Announcement::new(1, 32, vec![system()]) };
        world.apply(Command::Announce(signed(prover, said))).unwrap();
        assert_eq!(world.market.quote(&usual()).unwrap().estimate, None);
    }
    world.join(ADA, 1);
    assert!(time_quoted(&world, &usual()) > Span(32 * LEAF.0));
}
