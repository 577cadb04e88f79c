//! An honest prover does not pay for a wrong estimate of a job, whoever made it wrong.

use coppice_market::*;
use coppice_proof::{BatchId, Work};

use crate::fleet::Fleet;
use crate::world::*;

/// Every job takes its declared work, and 0.2 s more to fetch, check and deliver. Ever smaller leaves
/// therefore raise the rollup's correction. Leaves of 0.5 s then seem very quick on their machine.
#[test]
fn true_work_of_one_rollup_does_not_shorten_the_leases_of_another() {
    let mut fleet = Fleet::of(150, Span(200));
    fleet.register("dust", WINDOW, false);
    for _ in 0..12 {
        fleet.prove("kestrel", 8, LEAF, MERGE);
    }
    for work in [250, 180, 128, 90, 64, 45, 32, 22, 16, 11, 8, 5, 3, 2] {
        for _ in 0..2 {
            fleet.prove("dust", 8, Work(work), Work(500));
        }
    }
    for _ in 0..150 {
        fleet.prove("dust", 0, Work(500), Work(500));
    }

    fleet.prove("kestrel", 8, Work(40_000), MERGE);
    fleet.wait(Span::seconds(30));
    let lost: Amount = fleet.world.slashes().iter().map(|slash| slash.amount).sum();
    assert_eq!(lost, Amount::ZERO, "honest provers had {} slashes", fleet.world.slashes().len());
}

fn announce_names(fleet: &mut Fleet, round: usize, slots: u32) {
    for number in 0..MAX_MACHINES {
        let machine = format!("{round}-{number}").parse().ok();
        let serial = (2 * round + usize::from(slots == 0) + 1) as u64;
        let said = Announcement { machine, ..Announcement::new(serial, slots, vec![system()]) };
        _ = fleet.apply(Command::Announce(signed(ADA, said)));
    }
}

/// Ada's new names deliver her own tiny jobs as late as their leases allow. That raises the pace that
/// is expected of a first proof to over a million, where a true time over it rounds down to nothing.
#[test]
fn slow_first_proofs_do_not_shorten_the_leases_of_honest_newcomers() {
    let mut fleet = Fleet::of(100, Span(1_000));
    fleet.register("decoy", Span::seconds(30 * 24 * 3_600), true);
    fleet.prove("kestrel", 8, LEAF, MERGE);
    fleet.world.order(ADA, Instruction::Stake(Rules::default().minimum_stake)).unwrap();
    for (round, work) in [100, 10, 1, 1, 1].into_iter().enumerate() {
        announce_names(&mut fleet, round, 1);
        let batches = [(); 2].map(|()| fleet.submit("decoy", 8, Work(work), Work(1)));
        let leases = fleet.world.assignments(ADA);
        leases.iter().for_each(|offer| fleet.claim(offer));
        announce_names(&mut fleet, round, 0);
        let BatchId { rollup, sequence: from, epoch } = batches[0];
        fleet
            .apply(Command::Abandon(signed(OPERATOR, Abandon { rollup, from, epoch, data: None })))
            .unwrap();
        let allowed = leases.iter().map(|lease| lease.time_allowed).min().unwrap_or_default();
        fleet.wait((allowed - Span::seconds(1)).min(Span::seconds(1_800)));
        leases.iter().for_each(|lease| fleet.deliver(lease));
    }

    (150..160).for_each(|number| fleet.hire(address(number)));
    for _ in 0..10 {
        fleet.prove("kestrel", 8, Work(15_000), MERGE);
    }
    fleet.wait(Span::seconds(30));
    let lost: Amount = fleet.world.slashes().iter().map(|slash| slash.amount).sum();
    assert_eq!(lost, Amount::ZERO, "honest provers had {} slashes", fleet.world.slashes().len());
}

/// Each new account delivers its first proof as late as its lease allows, so the next gets longer.
#[test]
fn many_accounts_do_not_compound_what_is_expected_of_a_newcomer() {
    late_newcomers_leave_first_leases_under(500);
}

#[test]
fn late_first_proofs_do_not_give_a_newcomer_minutes_for_a_job_of_a_second() {
    late_newcomers_leave_first_leases_under(150);
}

/// Returns the lease of a new account, which delivers its proof of a 10 s job after this many seconds.
fn first_proof(fleet: &mut Fleet, account: u8, seconds: u64) -> Span {
    fleet.world.join(address(account), 1);
    fleet.submit("kestrel", 0, Work(10_000), Work(10_000));
    let lease = fleet.world.take(address(account));
    fleet.world.announce(address(account), 0).unwrap();
    fleet.wait(Span::seconds(seconds));
    fleet.deliver(&lease);
    lease.time_allowed
}

#[test]
fn a_slow_start_lengthens_first_leases_a_little_and_slow_newcomers_still_have_time() {
    let mut fleet = Fleet::of(0, Span::ZERO);
    let usual = first_proof(&mut fleet, 20, 100);
    for (account, seconds) in (21..).zip([160, 70, 400, 100, 400]) {
        let allowed = first_proof(&mut fleet, account, seconds);
        assert!(allowed < usual.scaled(8, 1), "it grew from {usual:?} to {allowed:?}");
    }
    fleet.wait(Span::seconds(30));
    assert!(fleet.world.slashes().is_empty(), "a slow newcomer was slashed");
}

fn late_newcomers_leave_first_leases_under(multiple: u64) {
    let (mut fleet, work) = (Fleet::of(1, Span::ZERO), Work(1_000));
    fleet.prove("kestrel", 0, work, work);
    fleet.world.announce(address(10), 0).unwrap();
    for account in (20..30).map(address) {
        fleet.world.join(account, 1);
        fleet.submit("kestrel", 0, work, work);
        let lease = fleet.world.take(account);
        assert!(
            lease.time_allowed < Span(multiple * work.0),
            "it grew to {:?}",
            lease.time_allowed
        );
        fleet.world.announce(account, 0).unwrap();
        fleet.wait(lease.time_allowed - Span::seconds(1));
        fleet.deliver(&lease);
    }
}

/// Four measured provers meet a leaf that takes four times its declared work. With `gives_back` they
/// report "out of time" just before expiry, as the daemon does. Returns the leaf's longest lease, and
/// whether it was proved within an hour.
fn meet_a_hard_leaf(gives_back: bool) -> (Span, bool) {
    let (mut world, provers) = (World::new(Policy::Race, 0), [2, 3, 4, 5].map(address));
    provers.into_iter().for_each(|prover| world.join(prover, 1));
    let (mut longest, mut hard) = (Span::ZERO, None);
    for _ in 0..4 * 3_600 {
        let rollup = world.market.rollup(kestrel(0).rollup).unwrap();
        let is_measured = |&it| world.market.prover_report(it).performance[0].pace.is_some();
        if hard.is_some_and(|batch| rollup.next_final > batch) {
            assert!(!gives_back || world.slashes().is_empty(), "an honest prover was slashed");
            assert!(
                world.story().iter().all(|it| it.0 != BatchChange::Failing),
                "it can be proved"
            );
            return (longest, true);
        } else if hard.is_none() && rollup.next_final == rollup.next_sequence {
            hard = provers.iter().all(is_measured).then_some(rollup.next_sequence);
            world.submit(rollup.next_batch()).unwrap();
        }
        for lease in provers.map(|prover| world.assignments(prover)).concat() {
            let is_hard = Some(lease.lease.job.batch.sequence) == hard;
            let takes = Span(lease.work.0 * if is_hard { 4 } else { 1 });
            let elapsed = world.market.lease_time() - lease.offered_at;
            longest = longest.max(if is_hard { lease.time_allowed } else { Span::ZERO });
            if lease.expires_at.is_none() {
                _ = world.claim(&lease);
            } else if elapsed >= takes {
                _ = world.deliver(&lease);
            } else if gives_back && elapsed + Span::seconds(3) >= lease.time_allowed {
                let cause = FailureCause::OutOfTime;
                let report = GiveBack { lease: lease.lease, terms: None, cause, objection: None };
                _ = world.apply(Command::GiveBack(signed(lease.prover(), report)));
            }
        }
        world.wait(Span(250));
    }
    assert!(hard.is_some(), "the provers were never measured");
    (longest, false)
}

#[test]
fn a_job_that_runs_out_of_time_gets_a_longer_lease_whether_it_expires_or_is_given_back() {
    let [expired, given_back] = [false, true].map(meet_a_hard_leaf);
    assert!(expired.1 && given_back.1, "expired: {expired:?}, given back: {given_back:?}");
}

/// Ada reports "out of time" just before expiry, and Ben then proves the job in this time.
fn outcome_of_running_out_of_time(rescue_takes: impl Fn(&Assignment) -> Span) -> LeaseOutcome {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    world.wait(lease.time_allowed - Span::seconds(3));
    world.announce(ADA, 0).unwrap();
    let report = GiveBack {
        lease: lease.lease,
        terms: None,
        cause: FailureCause::OutOfTime,
        objection: None,
    };
    world.apply(Command::GiveBack(signed(ADA, report))).unwrap();
    world.join(BEN, 1);
    let rescue = world.take(BEN);
    world.wait(rescue_takes(&lease));
    world.deliver(&rescue).unwrap();
    world.wait(Span::seconds(30));
    let record = &world.market.prover_report(ADA).performance[0];
    assert!(record.reliability < 1_000, "it should count as a miss");
    world.outcome(&lease).unwrap()
}

#[test]
fn running_out_of_time_is_slashed_only_if_the_winner_shows_that_there_was_enough() {
    let quick = outcome_of_running_out_of_time(|lease| Span(lease.work.0));
    assert!(matches!(quick, LeaseOutcome::Expired { .. }));
    let slow = outcome_of_running_out_of_time(|lease| Span(3 * lease.work.0));
    assert_eq!(slow, LeaseOutcome::GivenBack);
}

#[test]
fn a_report_of_running_out_of_time_that_an_election_held_up_counts_like_one_in_time() {
    for (slowdown, is_slashed) in [(1, true), (3, false)] {
        let mut world = World::new(Policy::Race, 0);
        world.join(ADA, 1);
        world.submit(kestrel(0)).unwrap();
        let lease = world.take(ADA);
        world.announce(ADA, 0).unwrap();
        world.wait(lease.time_allowed + Span::seconds(2));
        let mut report = |cause| {
            let report = GiveBack { lease: lease.lease, terms: None, cause, objection: None };
            world.apply(Command::GiveBack(signed(ADA, report)))
        };
        assert!(report(FailureCause::Other).is_err(), "no other report comes at the last moment");
        report(FailureCause::OutOfTime).unwrap();
        world.join(BEN, 1);
        let rescue = world.take(BEN);
        world.wait(Span(slowdown * lease.work.0));
        world.deliver(&rescue).unwrap();
        world.wait(Span::seconds(30));
        let outcome = world.outcome(&lease).unwrap();
        assert_eq!(matches!(outcome, LeaseOutcome::Expired { .. }), is_slashed, "{outcome:?}");
    }
}

#[test]
fn a_job_that_runs_out_of_the_longest_leases_is_failing() {
    let (mut world, provers) = (World::new(Policy::Race, 0), [2, 3, 4, 5].map(address));
    provers.into_iter().for_each(|prover| world.join(prover, 1));
    world.submit(kestrel(0)).unwrap();
    for _ in 0..3_600 {
        for lease in provers.map(|prover| world.assignments(prover)).concat() {
            let Some(expires_at) = lease.expires_at else {
                _ = world.claim(&lease);
                continue;
            };
            if world.market.lease_time() + Span::seconds(3) >= expires_at {
                let cause = FailureCause::OutOfTime;
                let report = GiveBack { lease: lease.lease, terms: None, cause, objection: None };
                _ = world.apply(Command::GiveBack(signed(lease.prover(), report)));
            }
        }
        world.wait(Span(500));
    }
    assert!(world.story().contains(&(BatchChange::Failing, 0)) && world.slashes().is_empty());
}

/// Each prover lets its offers lapse unless they allow `needed`, and then says why, as the daemon does.
fn pass_on_short_leases(needed: impl Fn(Span) -> Span) -> Vec<(BatchChange, u64)> {
    let (mut world, provers) = (World::new(Policy::Race, 0), [2, 3, 4, 5].map(address));
    provers.into_iter().for_each(|prover| world.join(prover, 1));
    world.submit(kestrel(0)).unwrap();
    let offers = |world: &World| provers.map(|prover| world.assignments(prover)).concat();
    let needed = needed(offers(&world)[0].time_allowed);
    for _ in 0..60 {
        if let Some(offer) = offers(&world).iter().find(|offer| offer.time_allowed >= needed) {
            world.claim(offer).unwrap();
            world.deliver(offer).unwrap();
            break;
        }
        world.wait(world.market.rules().offer_lifetime);
        let all = world.events.iter().filter_map(|event| match event {
            Event::Offered(offer) => Some((**offer).clone()),
            _ => None,
        });
        let standing = offers(&world);
        let has_lapsed = |it: &Assignment| {
            world.outcome(it).is_none() && standing.iter().all(|other| other.lease != it.lease)
        };
        for offer in Vec::from_iter(all.filter(has_lapsed)) {
            let report = GiveBack {
                lease: offer.lease,
                terms: None,
                cause: FailureCause::OutOfTime,
                objection: None,
            };
            _ = world.apply(Command::GiveBack(signed(offer.prover(), report)));
        }
    }
    world.story()
}

#[test]
fn a_job_that_all_pass_on_for_lack_of_time_gets_longer_leases_or_is_failing() {
    let story = pass_on_short_leases(|first| first.scaled(5, 4));
    assert_eq!(story, [(BatchChange::Admitted, 0), (BatchChange::Final, 0)]);
    let story = pass_on_short_leases(|first| first.scaled(100, 1));
    assert_eq!(story, [(BatchChange::Admitted, 0), (BatchChange::Failing, 0)]);
}

/// Ada's gateway keeps her report, has her take the offer after all, and sends it when it is late.
#[test]
fn a_pass_that_is_held_back_until_after_the_claim_costs_no_bond() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let pass = |offer: &Assignment| {
        let Claim { lease, terms, .. } = Claim::from(offer).unclaimed();
        Command::GiveBack(signed(
            ADA,
            GiveBack { lease, terms, cause: FailureCause::OutOfTime, objection: None },
        ))
    };
    let first = world.assignments(ADA).remove(0);
    world.apply(pass(&first)).unwrap();
    assert_eq!(world.outcome(&first), Some(LeaseOutcome::GivenBack));
    world.wait(Span::seconds(1));

    let lease = world.take(ADA);
    world.announce(ADA, 0).unwrap();
    world.wait(lease.time_allowed.scaled(1, 2));
    let answer = world.apply(pass(&lease));
    _ = world.deliver(&lease);
    world.join(BEN, 1);
    for rescue in world.assignments(BEN) {
        _ = world.claim(&rescue);
        _ = world.deliver(&rescue);
    }
    world.wait(lease.time_allowed + Span::seconds(30));
    assert!(world.slashes().is_empty(), "an honest prover was slashed");
    assert_eq!(answer, Err(Refusal::WrongTerms(lease.lease)));
}

#[test]
fn a_lease_has_the_allowance_for_the_network_under_every_policy() {
    for policy in [Policy::Race, Policy::Timeout, Policy::Duplicate] {
        let mut world = World::new(policy, 0);
        world.join(ADA, 1);
        let mut tiny = world.submission(kestrel(0), "data");
        tiny.finding.manifest.leaves[0].work = Work(1);
        world.apply(Command::Submit(tiny)).unwrap();
        let allowance = world.market.rules().lease_allowance;
        assert!(world.offer_to(ADA).time_allowed >= allowance, "under {policy}");
    }
}

#[test]
fn a_leaf_of_a_backend_has_time_to_deliver_the_longest_proof() {
    let time_allowed = |max_proof_bytes| {
        let mut genesis = genesis(Policy::Race);
        genesis.rules.max_proof_bytes = max_proof_bytes;
        let mut world = World::starting_from(&genesis, 0);
        let mut terms = registration("tern".parse().unwrap(), 0);
        terms.profile.system = other_system();
        world.order(OPERATOR, Instruction::Register(terms)).unwrap();
        world.order(ADA, Instruction::Stake(STAKE)).unwrap();
        world.announce_for(ADA, 1, &[other_system()]).unwrap();
        world.submit("tern/0".parse().unwrap()).unwrap();
        world.offer_to(ADA).time_allowed
    };
    assert_eq!(time_allowed(31_000_000) - time_allowed(1_000_000), Span::seconds(30));
}

/// Every job takes 0.2 s more than its work, to fetch, check and deliver.
#[test]
fn the_tiny_jobs_of_one_rollup_do_not_ruin_the_records_of_honest_provers() {
    let mut fleet = Fleet::of(4, Span(200));
    fleet.register("dust", WINDOW, false);
    fleet.prove("kestrel", 4, LEAF, MERGE);
    fleet.prove("dust", 6, Work(1), Work(1));
    for &prover in &fleet.honest {
        let reliability = fleet.world.market.prover_report(prover).performance[0].reliability;
        assert!(reliability > 650, "{prover} is left with {reliability}");
    }
}

/// Ada takes her time over nine jobs, and then as long as her lease allows over one. Returns her
/// pace then, in thousandths.
fn pace_after_holding_back() -> u64 {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    for number in 0..10 {
        world.submit(kestrel(number)).unwrap();
        let lease = world.take(ADA);
        world.wait(if number < 9 { Span(LEAF.0) } else { lease.time_allowed - Span(250) });
        world.deliver(&lease).unwrap();
    }
    world.market.prover_report(ADA).performance[0].pace.unwrap()
}

#[test]
fn a_proof_that_was_held_back_buys_at_most_a_tenth_more() {
    assert!(pace_after_holding_back() <= 1_100, "it bought over a tenth");
}
