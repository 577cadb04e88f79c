//! A machine of several slots leases a row of jobs and their merges as one.

use coppice_market::LeaseOutcome::{Discharged, Forged, Won};
use coppice_market::*;
use coppice_proof::{Address, Capabilities, Declaration, Digest, JobSpan, Position, ProofId, Tree};

use crate::amendments::set;
use crate::world::*;

/// Four leaves and three merges.
pub(crate) const TREE: Tree = Tree::new(4).expect("a valid tree");

/// A network on which both proof systems take spans.
pub(crate) fn genesis_with_spans(policy: Policy) -> Genesis {
    let genesis = genesis(policy);
    Genesis { span_systems: genesis.systems.clone(), ..genesis }
}

pub(crate) fn world_with_spans(levels: u8) -> World {
    World::starting_from(&genesis_with_spans(Policy::Race), levels)
}

impl World {
    /// Ada joins with four slots, and claims the whole of a batch of four leaves.
    pub(crate) fn lease_the_tree(&mut self) -> Assignment {
        self.join(ADA, 4);
        self.submit(kestrel(0)).unwrap();
        let lease = self.take(ADA);
        assert_eq!((lease.job_span(), lease.slots()), (JobSpan::subtree(TREE.root()), 4));
        lease
    }

    pub(crate) fn offers(&self) -> impl Iterator<Item = &Assignment> {
        self.events.iter().filter_map(|event| match event {
            Event::Offered(offer) => Some(&**offer),
            _ => None,
        })
    }

    /// Waits until `prover` has an offer that it has not claimed.
    pub(crate) fn await_offer(&mut self, prover: Address) -> Assignment {
        for _ in 0..4 * WINDOW.0 / 1_000 {
            if let Some(it) =
                self.assignments(prover).into_iter().find(|it| it.expires_at.is_none())
            {
                return it;
            }
            self.wait(Span(250));
        }
        panic!("{prover} gets no offer")
    }

    /// `prover` wins the next job that it is offered, and takes no other.
    pub(crate) fn win_one_job(&mut self, prover: Address) -> Assignment {
        self.join(prover, 1);
        let offer = self.await_offer(prover);
        self.claim(&offer).unwrap();
        self.announce(prover, 0).unwrap();
        assert_eq!(self.deliver(&offer), Ok(Receipt::Delivered(Won { reward: offer.reward })));
        offer
    }

    /// `prover` joins with so many `slots`, and proves what it is offered until the first batch is final.
    pub(crate) fn finish_with(&mut self, prover: Address, slots: u32) {
        self.join(prover, slots);
        while !self.story().contains(&(BatchChange::Final, 0)) {
            self.await_offer(prover);
            self.prove_everything(prover);
        }
    }
}

fn proved(world: &World) -> &ProvedBatch {
    let proved = world.events.iter().find_map(|event| match event {
        Event::Proved(proved) => Some(proved),
        _ => None,
    });
    proved.expect("a batch is final")
}

/// The offers of the same batch to a machine of one slot.
fn single_jobs() -> Vec<Assignment> {
    let mut world = world_with_spans(2);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    world.prove_everything(ADA);
    let mut offers = Vec::from_iter(world.offers().cloned());
    offers.sort_by_key(|it| it.lease.job.position);
    offers
}

#[test]
fn a_span_states_pays_and_bonds_what_its_jobs_would_and_stores_one_proof() {
    let (mut world, singles) = (world_with_spans(2), single_jobs());
    let lease = world.lease_the_tree();
    assert_eq!(lease.reward, singles.iter().map(|it| it.reward).sum());
    assert_eq!(lease.bond, singles.iter().map(|it| it.bond).sum());
    assert_eq!(lease.work.0, LEAF.0 + 2 * MERGE.0);
    let jobs = &lease.span.as_ref().unwrap().jobs;
    assert!(jobs.iter().map(|it| it.task.statement).eq(singles.iter().map(|it| it.task.statement)));
    let row = singles[..4].iter();
    assert_eq!(lease.input_bytes, row.clone().map(|it| it.input_bytes).sum());
    assert_eq!(
        lease.input_digest,
        Some(SpanTerms::input_digest(row.flat_map(|it| it.input_digest)))
    );
    assert_eq!(
        (world.market.account(ADA).bonded, world.market.headroom().busy_slots),
        (lease.bond, 4)
    );
    assert!(world.market.batch(kestrel(0)).unwrap().levels.iter().all(|it| it.leased == it.jobs));

    assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(Won { reward: lease.reward })));
    assert_eq!(world.market.account(ADA).balance, FUNDS - STAKE + lease.reward);
    assert_eq!(proved(&world).proofs, [proved(&world).proofs[6]; 7]);
    assert_eq!(world.ended(&lease).map(|it| it.job_span()), Some(lease.job_span()));
    assert_eq!(
        (world.market.headroom().busy_slots, world.market.supply().escrowed),
        (0, Amount::ZERO)
    );
}

#[test]
fn a_merge_above_a_span_gets_its_proof_with_the_children_that_its_prover_named() {
    let mut world = world_with_spans(3);
    world.join(ADA, 2);
    world.submit(kestrel(0)).unwrap();
    world.takes_custody = false;
    let mut delivered = Vec::new();
    while let Some(offer) = world.assignments(ADA).pop() {
        world.claim(&offer).unwrap();
        delivered.push((offer.job_span(), world.delivery(&offer, true).finding));
        world.deliver(&offer).unwrap();
    }
    let tree = Tree::new(8).unwrap();
    let inputs = tree.positions().filter_map(|it| world.market.inputs(kestrel(0).job(it)));
    let children = inputs.flat_map(|inputs| match inputs {
        Inputs::Merge(children) => Vec::from(*children),
        Inputs::Leaf { .. } => Vec::new(),
    });
    let mut spans_merged = 0;
    for Child { task, id, .. } in children {
        let top = task.statement.job.position;
        let (span, finding) =
            delivered.iter().find(|it| it.0.top == top).expect("it is not covered");
        assert_eq!(*finding, ProofFinding { task: task.digest(), valid: Some(id) });
        spans_merged += usize::from(!span.is_single());
    }
    assert!(spans_merged >= 2);
    // The batch's data, and one proof for each lease.
    assert_eq!(world.market.open_blobs().count(), 1 + delivered.len());
}

#[test]
fn children_that_are_missing_or_out_of_place_are_a_refusal_and_never_a_slash() {
    let other = Some([ProofId(Digest::ZERO); 2]);
    let mut world = world_with_spans(2);
    let span = world.lease_the_tree();
    let with_children = |world: &mut World, lease: &Assignment, children| {
        let mut forgery = world.delivery(lease, false);
        forgery.signed.request.children = children;
        refused(world.apply(Command::Deliver(forgery)))
    };
    assert_eq!(with_children(&mut world, &span, None), RefusalCode::WrongChildren);
    assert_eq!(with_children(&mut world, &span, other), RefusalCode::VerdictMismatch);
    assert!(world.slashes().is_empty() && world.deliver(&span).is_ok());

    let mut world = world_with_spans(0);
    world.join(ADA, 4);
    world.submit(kestrel(0)).unwrap();
    let single = world.take(ADA);
    assert_eq!(with_children(&mut world, &single, other), RefusalCode::WrongChildren);
    assert!(world.slashes().is_empty() && world.deliver(&single).is_ok());
}

#[test]
fn a_forged_span_costs_ten_times_the_bonds_of_all_its_jobs() {
    let mut genesis = genesis_with_spans(Policy::Race);
    genesis.rules.minimum_stake = Amount(500_000);
    let mut world = World::starting_from(&genesis, 2);
    let lease = world.lease_the_tree();
    let slashed = lease.bond.scaled(10, 1);
    assert!(slashed > genesis.rules.minimum_stake);
    assert_eq!(world.forge(&lease), Ok(Receipt::Delivered(Forged { slashed })));
    world.announce(ADA, 0).unwrap();
    world.finish_with(BEN, 1);
}

#[test]
fn what_a_rival_wins_first_comes_off_the_reward_and_stays_accepted() {
    let mut world = world_with_spans(2);
    let lease = world.lease_the_tree();
    let leaf = world.win_one_job(BEN).lease.job.position;
    let reward = lease.reward - world.market.rules().reward(LEAF);
    assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(Won { reward })));
    let provers = TREE.positions().map(|job| if job == leaf { BEN } else { ADA });
    assert!(proved(&world).proofs.iter().map(|it| it.prover).eq(provers));
}

#[test]
fn a_span_that_wins_lets_the_rivals_under_it_go() {
    let mut world = world_with_spans(2);
    let lease = world.lease_the_tree();
    world.join(BEN, 1);
    let rival = world.await_offer(BEN);
    world.claim(&rival).unwrap();
    assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(Won { reward: lease.reward })));
    assert_eq!(world.outcome(&rival), Some(LeaseOutcome::Cancelled));
    assert!(world.events.contains(&Event::Closed(kestrel(0))));
}

#[test]
fn a_span_that_rivals_have_proved_keeps_the_inputs_of_its_row_and_earns_nothing() {
    let mut world = world_with_spans(2);
    let lease = world.lease_the_tree();
    world.finish_with(BEN, 1);
    let has_inputs = |job: Position| world.market.inputs(kestrel(0).job(job)).is_some();
    assert!(TREE.positions().all(|job| has_inputs(job) == job.is_leaf()));
    assert_eq!(world.market.open_blobs().count(), 1);
    assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(Discharged)));
    assert_eq!(world.market.account(ADA).balance, FUNDS - STAKE);
    assert!(world.events.contains(&Event::Closed(kestrel(0))));
}

#[test]
fn only_single_jobs_are_offered_without_the_rule_the_system_or_the_capability() {
    let highest = |change: fn(&mut Genesis), capabilities| {
        let mut genesis = genesis_with_spans(Policy::Race);
        change(&mut genesis);
        let mut world = World::starting_from(&genesis, 2);
        world.order(ADA, Instruction::Stake(STAKE)).unwrap();
        let said = Announcement { capabilities, ..Announcement::new(1, 4, vec![system()]) };
        world.apply(Command::Announce(signed(ADA, said))).unwrap();
        world.submit(kestrel(0)).unwrap();
        world.prove_everything(ADA);
        assert_eq!(world.market.account(ADA).balance, FUNDS - STAKE + Amount(52_000));
        world.offers().map(|it| it.job_span().height).max().unwrap()
    };
    let all = Capabilities::ALL;
    assert_eq!(highest(|_| (), all), 2);
    assert_eq!(highest(|it| it.rules.max_span_height = 1, all), 1);
    assert_eq!(highest(|it| it.rules.max_span_height = 0, all), 0);
    assert_eq!(highest(|it| it.span_systems.clear(), all), 0);
    assert_eq!(highest(|_| (), all.without(Capabilities::SPANS)), 0);
}

#[test]
fn a_span_s_bond_may_be_above_the_working_stake_and_leaves_no_slot_short_of_stake() {
    // A leaf's bond is 10,000, which is the most that this minimum allows. Those of four leaves' span are 90,000.
    let offered = |stake, machines: u64| {
        let mut genesis = genesis_with_spans(Policy::Race);
        genesis.rules.minimum_stake = Amount(100_000);
        let mut world = World::starting_from(&genesis, 1 + machines as u8);
        world.order(ADA, Instruction::Stake(Amount(stake))).unwrap();
        for number in 0..machines {
            let (machine, capabilities) = (format!("m{number}").parse().ok(), Capabilities::ALL);
            let said =
                Announcement { machine, capabilities, ..Announcement::new(1, 4, vec![system()]) };
            world.apply(Command::Announce(signed(ADA, said))).unwrap();
        }
        world.submit(kestrel(0)).unwrap();
        (world.market.headroom().busy_slots, world.offers().map(|it| it.bond.0).max().unwrap())
    };
    assert_eq!(offered(180_000, 1), (4, 90_000));
    assert_eq!(offered(170_000, 1), (4, 35_000));
    assert_eq!(offered(120_000, 2), (8, 10_000));
    assert_eq!(offered(180_000, 2), (8, 90_000));
}

#[test]
fn an_amendment_turns_spans_on_for_the_batches_that_come_after_it() {
    let mut genesis = genesis_with_spans(Policy::Race);
    genesis.rules.max_span_height = 0;
    let mut world = World::starting_from(&genesis, 2);
    world.submit(kestrel(0)).unwrap();
    world.amend(&[set("max_span_height", 5)]);
    world.submit(kestrel(1)).unwrap();
    world.join(ADA, 4);
    world.prove_everything(ADA);
    let has_spans =
        |batch| world.offers().any(|it| it.lease.job.batch == batch && it.span.is_some());
    assert!(!has_spans(kestrel(0)) && has_spans(kestrel(1)));
    let too_high = world.consent_to(COORDINATORS[0], &[set("max_span_height", 8)]);
    assert!(world.apply(too_high).unwrap_err().to_string().contains("at most 7"));
}

/// A job burns 10,000 for its proof, and 10,000 for its check.
fn with_long_proofs(slots: u32) -> World {
    let mut world = World::without_rollups(&genesis_with_spans(Policy::Race));
    let mut terms = registration(kestrel(0).rollup, 2);
    terms.profile.system = other_system();
    let order =
        signed(OPERATOR, Order { nonce: 0, id: None, instruction: Instruction::Register(terms) });
    let declared =
        Declaration { proof_bytes: 1 << 20, max_proof_bytes: 1 << 20, check_micros: 62_500 };
    world.apply(with_votes(&world.market, order, |_| Some(Some(declared)))).unwrap();
    world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    world.announce_for(ADA, slots, &[other_system()]).unwrap();
    world
}

/// The handling fees of three batches that are proved one after another. Each is as quoted.
fn handling_fees(mut world: World) -> [u64; 3] {
    [0, 1, 2].map(|number| {
        let mut submission = world.submission(kestrel(number), "data");
        let query = QuoteQuery::new(kestrel(0).rollup, 4).with_work(&submission.finding.manifest);
        let quote = world.market.quote(&query).unwrap();
        let most = quote.fee + quote.handling_fee;
        submission.signed.request.max_fee = Some(most - Amount(1));
        assert_eq!(
            refused(world.apply(Command::Submit(submission.clone()))),
            RefusalCode::FeeTooHigh
        );
        submission.signed.request.max_fee = Some(most);
        let burnt = world.market.supply().burnt;
        world.apply(Command::Submit(submission)).unwrap();
        assert_eq!(world.market.supply().burnt - burnt, quote.handling_fee);
        world.prove_everything(ADA);
        quote.handling_fee.0
    })
}

#[test]
fn a_rollup_pays_beforehand_for_every_proof_and_again_only_for_those_that_were_stored() {
    assert_eq!(handling_fees(with_long_proofs(1)), [140_000; 3]);
    // One proof, and a KiB of records for each of the six jobs that it covers.
    assert_eq!(handling_fees(with_long_proofs(4)), [140_000, 20_059, 20_059]);
}

#[test]
fn a_span_that_wins_frees_the_space_of_the_jobs_that_it_covers() {
    let mut world = with_long_proofs(4);
    world.takes_custody = false;
    world.submit(kestrel(0)).unwrap();
    let mebibytes = |world: &World| {
        [world.market.space_reserved(), world.market.space_taken_by(OPERATOR)]
            .map(|it| it.all >> 20)
    };
    assert_eq!(mebibytes(&world), [8, 8]);
    world.prove_everything(ADA);
    assert_eq!(mebibytes(&world), [1, 2]);
}
