//! A renewal costs no bond, so it must hold no job up for longer than a race would allow.

use std::collections::BTreeMap;

use coppice_market::*;
use coppice_proof::{Address, Work};

use crate::world::*;

pub(crate) const POLICIES: [Policy; 3] = [Policy::Race, Policy::Timeout, Policy::Duplicate];
/// A renewal for so many bytes lasts as long as the lease would.
const LARGE: u32 = 50_000_000;
const STEP: Span = Span(250);

fn submit_leaf(world: &mut World, sequence: u64, bytes: u32) {
    let mut batch = world.submission(kestrel(sequence), "data");
    batch.finding.manifest.leaves[0].input_end = bytes;
    world.apply(Command::Submit(batch)).unwrap();
}

fn renew(world: &mut World, offer: &Assignment) -> Answer {
    let renewal = Claim { is_renewal: true, ..Claim::from(offer) };
    world.apply(Command::Claim(signed(offer.prover(), renewal)))
}

/// Two provers renew their offers of the one job that is ready. Gives those, and Ben's that follows.
fn stall(world: &mut World, stallers: [Address; 2]) -> (Vec<Assignment>, Assignment) {
    let stalled: Vec<_> = stallers.into_iter().flat_map(|it| world.assignments(it)).collect();
    stalled.iter().for_each(|offer| assert_eq!(renew(world, offer), Ok(Receipt::Applied)));
    for staller in stallers {
        world.announce(staller, 0).unwrap();
    }
    let offer = offer_to_ben_when_due(world, &stalled);
    (stalled, offer)
}

/// Ben joins, and must be offered the job once all the `stalled` offers are due.
fn offer_to_ben_when_due(world: &mut World, stalled: &[Assignment]) -> Assignment {
    world.join(BEN, 1);
    let open = world.market.attempts(stalled[0].lease.job).unwrap().open;
    let due_at = open.iter().map(|it| it.due_at).max().unwrap();
    while world.assignments(BEN).is_empty() {
        assert!(world.market.lease_time() <= due_at + STEP, "the job is held up");
        world.wait(STEP);
    }
    world.offer_to(BEN)
}

fn with_two_provers(policy: Policy, levels: u8) -> (World, [Address; 2]) {
    let (mut world, provers) = (World::new(policy, levels), [ADA, address(4)]);
    provers.into_iter().for_each(|prover| world.join(prover, 1));
    (world, provers)
}

#[test]
fn a_renewed_leaf_is_offered_again_when_it_is_due_under_every_policy() {
    for policy in POLICIES {
        let (mut world, stallers) = with_two_provers(policy, 0);
        submit_leaf(&mut world, 0, LARGE);
        stall(&mut world, stallers);
    }
}

#[test]
fn a_renewed_root_is_offered_again_when_it_is_due_under_every_policy() {
    for policy in POLICIES {
        let (mut world, stallers) = with_two_provers(policy, 1);
        world.submit(kestrel(0)).unwrap();
        let leaf = |world: &World| {
            let mut offers = stallers.into_iter().flat_map(|it| world.assignments(it));
            offers.find(|it| it.lease.job.position.is_leaf())
        };
        while let Some(offer) = leaf(&world) {
            world.claim(&offer).unwrap();
            let mut delivery = world.delivery(&offer, true);
            delivery.signed.request.proof.size = world.market.rules().max_proof_bytes;
            world.apply(Command::Deliver(delivery)).unwrap();
        }
        stall(&mut world, stallers);
    }
}

#[test]
fn renewed_offers_let_no_more_leases_in_than_the_policy_allows() {
    let (mut world, stallers) = with_two_provers(Policy::Timeout, 0);
    submit_leaf(&mut world, 0, LARGE);
    let (stalled, offer) = stall(&mut world, stallers);
    assert!(matches!(world.claim(&offer), Ok(Receipt::Leased { .. })));
    assert_eq!(world.claim(&stalled[0]), Ok(Receipt::NotNeeded));
}

#[test]
fn eighteen_accounts_that_renew_keep_no_job_from_the_next_prover() {
    let mut world = World::new(Policy::Race, 0);
    let stallers = Vec::from_iter((10..28).map(address));
    stallers.iter().for_each(|&it| world.join(it, 1));
    submit_leaf(&mut world, 0, LARGE);
    let mut stalled = Vec::new();
    for _ in 0..4_000 {
        stalled = stallers.iter().flat_map(|&it| world.assignments(it)).collect();
        stalled.iter().for_each(|offer| _ = renew(&mut world, offer));
        if stalled.len() == stallers.len() {
            break;
        }
        world.wait(STEP);
    }
    assert_eq!(stalled.len(), stallers.len(), "they never held all places");

    offer_to_ben_when_due(&mut world, &stalled);
}

/// Ada renews after a `delay`, fetches for so long, and asks for a longer lease. Gives her next offer.
fn ask_for_more_time(world: &mut World, delay: Span, fetching: Span) -> Assignment {
    let offer = world.offer_to(ADA);
    world.wait(delay);
    renew(world, &offer).unwrap();
    world.wait(fetching);
    let Claim { lease, terms, .. } = Claim::from(&offer).unclaimed();
    let pass = GiveBack { lease, terms, cause: FailureCause::OutOfTime, objection: None };
    world.apply(Command::GiveBack(signed(ADA, pass))).unwrap();
    while world.assignments(ADA).is_empty() {
        world.wait(STEP);
    }
    world.offer_to(ADA)
}

fn with_a_leaf_for_ada(bytes: u32) -> World {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    submit_leaf(&mut world, 0, bytes);
    world
}

/// Claims `offer`, and gives the extra time that was granted.
fn claim_with(world: &mut World, offer: &Assignment, extra_time: Option<Span>) -> Span {
    let claim = Claim { extra_time, input_digest: offer.input_digest, ..Claim::from(offer) };
    let answer = world.apply(Command::Claim(signed(offer.prover(), claim)));
    let Ok(Receipt::Leased { expires_at }) = answer else { panic!("{answer:?} is no lease") };
    expires_at - world.market.lease_time() - offer.time_allowed
}

#[test]
fn a_claim_gets_the_extra_time_that_it_states_but_only_for_a_real_line() {
    let granted = |bytes, stated| {
        let mut world = with_a_leaf_for_ada(bytes);
        let offer = world.offer_to(ADA);
        claim_with(&mut world, &offer, stated).0
    };
    let minute = Some(Span::seconds(60));
    assert_eq!([900_000, 80_000, 0].map(|bytes| granted(bytes, minute)), [60_000, 10_000, 0]);
    assert_eq!(granted(900_000, None), 0);
}

/// Such a prover passes on the first offer, and claims the next whatever its length.
#[test]
fn a_prover_that_states_no_time_has_time_for_two_downloads_whether_or_not_its_renewal_came() {
    for delay in [STEP, Span::seconds(5)] {
        let granted = [900_000, 80_000].map(|bytes| {
            let mut world = with_a_leaf_for_ada(bytes);
            let offer = ask_for_more_time(&mut world, delay, Span::seconds(30));
            claim_with(&mut world, &offer, None)
        });
        // Two downloads at 16 kB a second, however long the daemon says that it fetched.
        assert_eq!(granted, [112, 10].map(Span::seconds));
    }
}

#[test]
fn extra_time_protects_the_bond_and_keeps_the_job_from_nobody() {
    for delivers in [true, false] {
        let mut world = World::new(Policy::Timeout, 0);
        world.join(ADA, 1);
        submit_leaf(&mut world, 0, LARGE);
        let (lease, extra_time) = (world.offer_to(ADA), Span::seconds(100));
        claim_with(&mut world, &lease, Some(extra_time));
        world.join(BEN, 1);
        world.wait(lease.time_allowed - STEP);
        assert_eq!(world.assignments(BEN), []);
        world.wait(STEP + STEP);
        let rival = world.take(BEN);
        world.deliver(&rival).unwrap();

        world.wait(extra_time - Span::seconds(1));
        if delivers {
            assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(LeaseOutcome::Discharged)));
        } else {
            world.wait(Span::seconds(15));
            assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Expired { slashed: lease.bond }));
        }
    }
}

#[test]
fn a_renewal_lasts_as_long_as_it_states_but_a_first_one_no_longer_than_its_lease() {
    for stated in [Span::seconds(5), Span::seconds(100)] {
        let mut world = with_a_leaf_for_ada(900_000);
        let offer = world.offer_to(ADA);
        let renewal = Claim { is_renewal: true, extra_time: Some(stated), ..Claim::from(&offer) };
        world.apply(Command::Claim(signed(ADA, renewal))).unwrap();
        world.wait(world.market.rules().offer_lifetime + stated.min(offer.time_allowed) - STEP);
        assert_eq!(world.assignments(ADA), [offer]);
        world.wait(STEP + STEP);
        assert_eq!(world.assignments(ADA), []);
    }
}

/// The length of the next lease, after so long in which nobody was there to take the job.
fn lease_after_a_wait(is_claimed: bool, wait: Span) -> Span {
    let mut world = with_a_leaf_for_ada(10_000_000);
    let offer = world.offer_to(ADA);
    renew(&mut world, &offer).unwrap();
    world.wait(Span::seconds(1));
    if is_claimed {
        world.claim(&offer).unwrap();
    }
    world.announce(ADA, 0).unwrap();
    world.wait(wait);
    world.join(BEN, 1);
    world.wait(STEP);
    world.offer_to(BEN).time_allowed
}

#[test]
fn a_lease_does_not_grow_by_time_in_which_nobody_was_fetching() {
    for is_claimed in [true, false] {
        let [soon, late] = [200, 400].map(|it| lease_after_a_wait(is_claimed, Span::seconds(it)));
        assert_eq!(late, soon, "the wait was taken for a download");
    }
}

/// For how long three leases in a row keep a large leaf under `timeout`, after Ada's `prelude`.
fn three_stalls(prelude: fn(&mut World, &Assignment)) -> Span {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    submit_leaf(&mut world, 0, 10_000_000);
    let offer = world.offer_to(ADA);
    prelude(&mut world, &offer);
    let mut held = Span::ZERO;
    for _ in 0..3 {
        let is_new = |it: &Assignment| it.expires_at.is_none();
        while !world.assignments(ADA).iter().any(is_new) {
            world.announce(ADA, 1).unwrap();
            world.wait(STEP);
        }
        let lease = world.assignments(ADA).into_iter().find(is_new).unwrap();
        world.claim(&lease).unwrap();
        world.wait(lease.time_allowed);
        held = held + lease.time_allowed;
    }
    held
}

#[test]
fn one_renewal_does_not_make_each_stall_longer_than_the_last() {
    let plain = three_stalls(|_, _| ());
    let renewed = three_stalls(|world, offer| _ = renew(world, offer));
    assert!(renewed <= plain + Span::seconds(3), "{renewed} for {plain}");
}

#[test]
fn a_staller_that_feigns_a_slow_download_holds_a_job_no_longer_under_timeout() {
    let plain = three_stalls(|_, _| ());
    let feigned = three_stalls(|world, offer| {
        renew(world, offer).unwrap();
        world.wait(offer.time_allowed.scaled(2, 1));
    });
    assert!(feigned <= plain.scaled(2, 1), "it held the job for {feigned}, and not {plain}");
}

#[test]
fn asking_for_time_to_fetch_does_not_show_a_job_as_failing() {
    let mut world = with_a_leaf_for_ada(LARGE);
    for _ in 0..20 {
        ask_for_more_time(&mut world, STEP, Span::seconds(1));
    }
    assert!(!world.story().contains(&(BatchChange::Failing, 0)));
}

/// Thirty provers only renew, and get the job's first offers. The others need three dues to fetch it.
#[test]
fn a_gang_that_renews_leaves_the_next_prover_time_to_fetch_and_no_job_has_over_eighteen_offers() {
    for policy in POLICIES {
        let mut world = World::new(policy, 0);
        let (gang, fetch) = (Vec::from_iter((10..40).map(address)), Span::seconds(40));
        gang.iter().for_each(|&it| world.join(it, 1));
        submit_leaf(&mut world, 0, LARGE);
        let (mut seen, mut offers, mut fetching) = (0, 0, None);
        while fetching.as_ref().is_none_or(|(until, _)| world.market.now() < *until) {
            while let Some(event) = world.events.get(seen).cloned() {
                seen += 1;
                let Event::Offered(offer) = event else { continue };
                renew(&mut world, &offer).unwrap();
                offers += 1;
                if offer.prover() == BEN {
                    fetching = Some((world.market.now() + fetch, offer));
                } else if offers == 18 {
                    world.join(BEN, 1);
                }
            }
            let live = gang.iter().chain([&BEN]).flat_map(|&it| world.assignments(it)).count();
            assert!(live <= 18 && offers < 100, "{live} offers of {offers} under {policy}");
            world.wait(STEP);
        }
        let claim = world.claim(&fetching.unwrap().1);
        assert!(matches!(claim, Ok(Receipt::Leased { .. })), "{claim:?} under {policy}");
    }
}

/// How reliable Ada seems after she has let a job down, and has then proved the next.
fn reliability_after(is_renewed: bool) -> u64 {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    submit_leaf(&mut world, 0, LARGE);
    let offer = world.offer_to(ADA);
    if is_renewed {
        renew(&mut world, &offer).unwrap();
    }
    world.wait(offer.time_allowed.scaled(9, 10));
    world.join(BEN, 1);
    world.prove_everything(BEN);
    world.announce(BEN, 0).unwrap();
    world.announce(ADA, 1).unwrap();
    submit_leaf(&mut world, 1, 0);
    world.prove_everything(ADA);
    world.market.prover_report(ADA).machines[0].performance[0].reliability
}

#[test]
fn a_renewed_offer_that_is_overdue_costs_a_miss_though_a_rival_ends_it() {
    assert!(reliability_after(true) <= reliability_after(false));
}

#[test]
fn a_renewal_that_is_sent_again_binds_nobody_and_keeps_no_lapsed_offer() {
    let (mut world, [prover, _]) = with_two_provers(Policy::Duplicate, 0);
    submit_leaf(&mut world, 0, 500_000);
    let offer = world.offer_to(prover);
    for _ in 0..10 {
        renew(&mut world, &offer).unwrap();
        world.wait(Span::seconds(1));
    }
    assert_eq!(world.assignments(prover), []);
    assert!(!world.events.iter().any(|event| matches!(event, Event::Claimed { .. })));
}

/// How long a large fleet takes to claim a leaf, if each prover needs so long to `fetch` it.
fn time_to_claim(policy: Policy, bytes: u32, fetch: Span) -> Span {
    let mut world = World::new(policy, 0);
    (10..90).for_each(|number| world.join(address(number), 1));
    let mut batch = world.submission(kestrel(0), "data");
    let leaf = &mut batch.finding.manifest.leaves[0];
    (leaf.input_end, leaf.work) = (bytes, Work(1_000));
    world.apply(Command::Submit(batch)).unwrap();
    let (began, mut seen, mut fetching) = (world.market.now(), 0, BTreeMap::new());
    loop {
        let now = world.market.now();
        while let Some(event) = world.events.get(seen).cloned() {
            seen += 1;
            if let Event::Offered(offer) = event {
                renew(&mut world, &offer).unwrap();
                fetching.insert((now + fetch, offer.lease), offer);
            }
        }
        while let Some(next) = fetching.first_entry().filter(|it| it.key().0 <= now) {
            if let Ok(Receipt::Leased { .. }) = world.claim(&next.remove()) {
                return now - began;
            }
        }
        assert!(now - began < WINDOW, "nobody could claim it under {policy}");
        world.wait(STEP);
    }
}

/// Each download outlasts the time to due, and the longer ones outlast the first lease too.
#[test]
fn a_leaf_that_everybody_fetches_slowly_is_claimed_all_the_same() {
    for policy in POLICIES {
        for (bytes, seconds) in [(3_000_000, 25), (10_000_000, 95), (20_000_000, 150)] {
            let fetch = Span::seconds(seconds);
            let took = time_to_claim(policy, bytes, fetch);
            assert!(took <= fetch + Span::seconds(10), "{took} for {fetch} under {policy}");
        }
    }
}
