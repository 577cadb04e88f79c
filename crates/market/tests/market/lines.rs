//! Offers go out no faster than a majority says that the lines can carry their bytes.

use coppice_market::*;
use coppice_proof::{BatchId, Depth, Digest, Sequence, StandInSettings};

use crate::world::*;

/// With its three copies, a leaf's proof is a tenth of [`RATE`].
const PROOF_BYTES: u32 = 100_000;
const RATE: u64 = 3_050_000;

fn report(world: &mut World, coordinators: usize, limit: impl FnOnce(&mut Workload)) {
    let mut workload = Workload::idle(LeaseTime(u64::MAX));
    limit(&mut workload);
    world.workloads.extend(COORDINATORS[..coordinators].iter().map(|&it| (it, workload)));
    world.wait(Span::seconds(1));
}

/// Registers a rollup with long proofs, and submits a batch.
fn submit(world: &mut World, name: &str, depth: u8) {
    submit_within(world, name, depth, WINDOW);
}

fn submit_within(world: &mut World, name: &str, depth: u8, window: Span) {
    let batch = BatchId::new(name.parse().unwrap(), Sequence(0));
    let settings =
        StandInSettings { proof_bytes: PROOF_BYTES, ..StandInSettings::new(LEAF, MERGE) };
    let profile = settings.profile(Depth::new(depth).unwrap());
    let terms = Registration { profile, window, ..registration(batch.rollup, depth) };
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    world.submit(batch).unwrap();
}

/// 256 leaves wait for 512 slots, after a quiet hour in which so many `coordinators` have reported a `limit`.
fn flooded(coordinators: usize, limit: impl FnOnce(&mut Workload)) -> World {
    let mut world = World::without_rollups(&genesis(Policy::Race));
    report(&mut world, coordinators, limit);
    world.wait(Span::seconds(3_600));
    [ADA, BEN].into_iter().for_each(|prover| world.join(prover, 256));
    submit(&mut world, "flood", 8);
    world
}

fn thin(workload: &mut Workload) {
    workload.bytes_per_second = Some(RATE);
}

/// Claims every offer for so many `seconds`, and gives the leases that are then held.
fn claim_for(world: &mut World, seconds: u64) -> Vec<Assignment> {
    let all = |world: &World| [ADA, BEN].map(|prover| world.assignments(prover)).concat();
    for _ in 0..4 * seconds {
        all(world).iter().filter(|it| it.expires_at.is_none()).for_each(|it| _ = world.claim(it));
        world.wait(Span(250));
    }
    all(world)
}

#[test]
fn a_burst_starts_with_a_second_of_the_lines_however_long_the_quiet_and_a_minority_bounds_nothing()
{
    assert_eq!(claim_for(&mut flooded(3, thin), 0).len(), 11);
    assert_eq!(claim_for(&mut flooded(3, thin), 2).len(), 31);
    assert_eq!(claim_for(&mut flooded(2, thin), 0).len(), 256);
}

#[test]
fn while_no_proof_comes_offers_slow_to_a_quarter() {
    let mut world = flooded(5, thin);
    assert_eq!(claim_for(&mut world, 11).len(), 117, "a leaf's 10 s of the lines, and 1.5 s");
    let before = claim_for(&mut world, 14).len();
    let trickled = claim_for(&mut world, 10).len() - before;
    assert!((15..=26).contains(&trickled), "{trickled} offers, where the lines carry 101");
}

#[test]
fn proofs_make_room_in_the_window_at_once() {
    let mut world = flooded(5, thin);
    let held = claim_for(&mut world, 11);
    held[..5].iter().for_each(|lease| _ = world.deliver(lease).unwrap());
    // They make room for at least one merge, and for at most 14 leaves that seem three times as long.
    assert!((1..=14).contains(&(world.market.offers_made() - 117)));
}

/// Ada takes what she can of a batch with this `witness` for each leaf, and claims it or only `renews` it.
/// Gives the seconds until Ben, who comes later with a small rollup, has an offer of its.
fn seconds_held_up(rate: u64, depth: u8, witness: u64, slots: u32, renews: bool) -> u64 {
    let mut world = World::starting_from(&crate::spans::genesis_with_spans(Policy::Race), depth);
    report(&mut world, 5, |it| it.bytes_per_second = Some(rate));
    world.join(ADA, slots);
    let blob = |leaf| Blob { digest: Digest([leaf; 32]), size: witness };
    let blobs = Vec::from_iter((0..1_u8 << depth).map(blob));
    let mut vetted = world.submission(kestrel(0), "planned");
    let plans = blobs.iter().map(|&it| LeafPlan { budget: 7, witness: Some(it) });
    vetted.finding.plans = LeafPlans(plans.collect());
    world.apply(Command::Submit(vetted)).unwrap();
    blobs.iter().for_each(|&it| _ = world.upload(UploadTarget::Witness(kestrel(0)), it).unwrap());
    let mut served = None;
    for tick in 0..1_000 {
        for offer in world.assignments(ADA).iter().filter(|it| it.expires_at.is_none()) {
            let extra_time = renews.then_some(Span::seconds(3_600));
            let claim = Claim { is_renewal: renews, extra_time, ..Claim::from(offer) };
            _ = world.apply(Command::Claim(signed(ADA, claim)));
        }
        if tick == 100 {
            world.join(BEN, 256);
            submit(&mut world, "small", 2);
        }
        for offer in if tick >= 100 { world.assignments(BEN) } else { Vec::new() } {
            if offer.lease.job.batch.rollup.as_str() == "small" {
                served.get_or_insert((tick - 100) / 4);
            }
        }
        if served.is_some() {
            break;
        }
        world.wait(Span(250));
    }
    served.unwrap_or(u64::MAX)
}

#[test]
fn a_silent_or_renewed_lease_holds_other_rollups_up_only_while_one_leaf_s_bytes_would_move() {
    let cases = [
        (RATE, 0, 64 << 20, 1),
        (12_500_000, 2, 64 << 20, 4),
        (RATE, 4, 8 << 20, 8),
        (RATE, 7, 1_300_000, 64),
        (500_000, 4, 1_300_000, 8),
    ];
    for (rate, depth, witness, slots) in cases {
        for renews in [false, true] {
            let seconds = seconds_held_up(rate, depth, witness, slots, renews);
            // The bucket holds at most 5 s, and a full window waits for 10.
            assert!(
                seconds <= (witness / rate + 15).min((witness << depth) / rate),
                "{seconds} s at {rate}, depth {depth}"
            );
        }
    }
}

#[test]
fn leases_that_are_well_overdue_leave_the_window() {
    let mut world = World::without_rollups(&genesis(Policy::Race));
    report(&mut world, 5, thin);
    world.join(ADA, 100);
    submit(&mut world, "flood", 8);
    let mut wait = |seconds: u64| {
        for _ in 0..4 * seconds {
            let offers = world.assignments(ADA).into_iter().filter(|it| it.expires_at.is_none());
            offers.for_each(|it| _ = world.claim(&it));
            world.wait(Span(250));
        }
        (world.assignments(ADA).len(), world.market.are_lines_busy())
    };
    assert_eq!([wait(11), wait(80)], [(100, true), (100, false)]);
}

#[test]
fn a_small_rollup_does_not_wait_behind_a_flood_of_the_lines_or_of_the_coordinators() {
    let few_offers = |workload: &mut Workload| workload.checks_per_second = 10;
    for mut world in [flooded(5, thin), flooded(5, few_offers)] {
        claim_for(&mut world, 1);
        submit(&mut world, "small", 2);
        let leases = claim_for(&mut world, 1);
        assert_eq!(
            leases.iter().filter(|it| it.lease.job.batch.rollup.as_str() == "small").count(),
            4
        );
    }
}

fn held_by(world: &mut World, rollup: &str, seconds: u64) -> usize {
    let leases = claim_for(world, seconds);
    leases.iter().filter(|it| it.lease.job.batch.rollup.as_str() == rollup).count()
}

#[test]
fn a_tight_batch_passes_the_queue_for_offers_but_only_with_a_quarter_of_them() {
    for (depth, at_once) in [(3, 8), (7, 21)] {
        let mut world = flooded(5, |workload| workload.checks_per_second = 40);
        let before = held_by(&mut world, "flood", 1);
        submit_within(&mut world, "block", depth, Span::seconds(12));
        assert_eq!(held_by(&mut world, "block", 0), at_once);
        let others = held_by(&mut world, "flood", 3) - before;
        assert!(others >= 3 * 40 / 4, "{others}");
    }
}

#[test]
fn a_tight_batch_does_not_wait_for_the_lines_that_a_loose_one_has_filled_unless_it_is_large() {
    for (depth, at_once) in [(2, 4), (7, 6)] {
        let mut world = flooded(5, thin);
        assert_eq!(held_by(&mut world, "flood", 1), 21, "the bucket is full");
        submit_within(&mut world, "block", depth, Span::seconds(9));
        assert_eq!(held_by(&mut world, "block", 0), at_once);
    }
}
