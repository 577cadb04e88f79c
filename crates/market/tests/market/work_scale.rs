//! A proof system's declared work is billed, and first timed, by a scale that the members can amend.

use coppice_market::*;
use coppice_proof::{Address, Work};

use crate::amendments::set;
use crate::spans::genesis_with_spans;
use crate::world::*;

/// GPUs are so many times faster than the machine for which the work was declared.
const SPEED: u64 = 170;
const DECLARED_LEAF: Work = Work(2_200_000);
const DECLARED_MERGE: Work = Work(500_000);
const SCALE: u64 = Rules::FULL_WORK_SCALE / SPEED;
const STEP: Span = Span(250);

fn scaled(policy: Policy, scale: u64) -> Genesis {
    let mut genesis = genesis_with_spans(policy);
    genesis.rules.work_scale.insert(system(), scale);
    genesis
}

/// Submits a batch that is declared for CPUs, and gives the quote that it had.
fn submit(world: &mut World, number: u64) -> Quote {
    let mut vetted = world.submission(kestrel(number), "blocks");
    let manifest = &mut vetted.finding.manifest;
    manifest.leaves.iter_mut().for_each(|leaf| leaf.work = DECLARED_LEAF);
    manifest.merge_work = DECLARED_MERGE;
    let quote =
        world.market.quote(&QuoteQuery::new(kestrel(0).rollup, 6).with_work(manifest)).unwrap();
    let Ok(Receipt::Admitted(admission)) = world.apply(Command::Submit(vetted)) else {
        panic!("it can be paid for")
    };
    assert_eq!(admission.fee, quote.fee);
    quote
}

/// The `fleet` works until the batch is final, and gives the time. The lease that `stalls` is never delivered.
fn prove(
    world: &mut World,
    fleet: &[Address],
    number: u64,
    stalls: impl Fn(&Assignment) -> bool,
) -> Span {
    let start = world.market.now();
    while !world.story().contains(&(BatchChange::Final, number))
        && world.market.now() - start <= WINDOW
    {
        for lease in Vec::from_iter(fleet.iter().flat_map(|&it| world.assignments(it))) {
            let done_at = lease.offered_at + Span(lease.work.0 / SPEED);
            if lease.expires_at.is_none() {
                _ = world.claim(&lease);
            } else if done_at <= world.market.lease_time() && !stalls(&lease) {
                _ = world.deliver(&lease);
            }
        }
        world.wait(STEP);
    }
    world.market.now() - start
}

fn fleet_of_gpus(genesis: &Genesis, slots: u32) -> (World, Vec<Address>) {
    let (mut world, fleet) =
        (World::starting_from(genesis, 3), Vec::from_iter((2..12).map(address)));
    fleet.iter().for_each(|&prover| world.join(prover, slots));
    (world, fleet)
}

#[test]
fn a_first_batch_on_a_far_faster_fleet_is_forecast_within_a_factor_of_two() {
    for slots in [1, 8] {
        let (mut world, fleet) = fleet_of_gpus(&scaled(Policy::Race, SCALE), slots);
        let quote = submit(&mut world, 0);
        let (forecast, taken) =
            (quote.estimate.unwrap() - quote.time, prove(&mut world, &fleet, 0, |_| false));
        assert!(
            forecast <= taken.scaled(2, 1) && taken <= forecast.scaled(2, 1),
            "{forecast:?}, {taken:?}"
        );
        assert!(
            quote.least_cost.0.abs_diff((8 * DECLARED_LEAF.0 + 7 * DECLARED_MERGE.0) / SPEED) < 50
        );
    }
    let (mut unscaled, _) = fleet_of_gpus(&genesis(Policy::Race), 1);
    assert!(submit(&mut unscaled, 0).is_at_risk());
}

#[test]
fn a_stall_in_a_first_batch_ends_inside_the_window_even_before_any_proof_has_come() {
    let ends_in_time = |genesis: &Genesis, slots| {
        let (mut world, fleet) = fleet_of_gpus(genesis, slots);
        submit(&mut world, 0);
        let first = Vec::from_iter(world.offers().map(|it| it.lease));
        prove(&mut world, &fleet, 0, |it| first.contains(&it.lease)) < WINDOW
    };
    for (policy, slots) in [(Policy::Race, 1), (Policy::Race, 8), (Policy::Timeout, 1)] {
        assert!(ends_in_time(&scaled(policy, SCALE), slots), "{policy:?} on {slots} slots");
        assert!(!ends_in_time(&genesis_with_spans(policy), slots));
    }
}

#[test]
fn an_open_batch_keeps_its_scale_and_a_new_scale_cuts_no_measured_machine_s_lease_short() {
    let (mut world, fleet) = fleet_of_gpus(&genesis(Policy::Race), 1);
    submit(&mut world, 0);
    prove(&mut world, &fleet, 0, |_| false);
    fleet.iter().for_each(|&prover| _ = world.announce(prover, 0).unwrap());
    world.agree_to(&[set("work_scale.stand-in", 10_000)]);
    submit(&mut world, 1);
    while world.market.rules().work_scale_of(system()) != 10_000 {
        world.wait_in_steps(Span::seconds(1), Span::seconds(1));
    }
    submit(&mut world, 2);
    fleet.iter().for_each(|&prover| _ = world.announce(prover, 1).unwrap());
    prove(&mut world, &fleet, 2, |_| false);

    let least = |number| {
        let own = world.offers().filter(|it| it.lease.job.batch == kestrel(number));
        own.filter(|it| it.work == DECLARED_LEAF).map(|it| (it.reward.0, it.bond.0)).min()
    };
    assert_eq!([1, 2].map(least), [Some((2_200_000, 100_000)), Some((22_000, 22_000))]);
    assert!(world.offers().all(|it| it.time_allowed > Span(2 * it.work.0 / SPEED)));
    assert!(!world.story().iter().any(|it| it.0 == BatchChange::Late));
}

#[test]
fn a_floor_is_for_a_second_of_declared_work_so_a_scale_does_not_get_round_it() {
    let mut world = World::starting_from(&scaled(Policy::Race, 10_000), 1);
    for (prover, floor) in [(ADA, 11), (BEN, 10)] {
        world.order(prover, Instruction::Stake(STAKE)).unwrap();
        let conditions = Conditions { min_price: Amount(floor), ..Conditions::default() };
        let said = Announcement { conditions, ..Announcement::new(1, 1, vec![system()]) };
        world.apply(Command::Announce(signed(prover, said))).unwrap();
    }
    submit(&mut world, 0);
    assert_eq!([ADA, BEN].map(|it| world.assignments(it).len()), [0, 1]);
}

#[test]
fn a_scale_is_refused_out_of_range_or_for_a_system_that_the_network_lacks() {
    let mut world = World::new(Policy::Race, 0);
    for (name, value, advice) in [
        ("work_scale.stand-in", 99, "between 100 and 1000000"),
        ("work_scale.stand-in", 1_000_001, "between 100 and 1000000"),
        ("work_scale.stand-in", 1_000_000, "already"),
        ("work_scale.omega", 10_000, "no proof system"),
        ("work_scale.", 10_000, "no rule"),
    ] {
        let consent = world.consent_to(COORDINATORS[0], &[set(name, value)]);
        let refusal = world.apply(consent).unwrap_err().to_string();
        assert!(refusal.contains(advice), "{refusal}");
    }
    assert_eq!(scaled(Policy::Race, 0).validate(), Err(GenesisError::WorkScale(system())));
}
