//! Spans and single jobs that overlap at random pay exactly what a ledger of single jobs would.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::*;
use coppice_proof::{Address, Position, Tree, Work};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::spans::genesis_with_spans;
use crate::world::*;

const SEEDS: u64 = 60;

/// A ledger that knows only single jobs. Each is paid once, to the first lease that proves it.
#[derive(Default)]
struct Ledger {
    work: BTreeMap<Position, Work>,
    paid: BTreeSet<Position>,
    earned: BTreeMap<Address, Amount>,
    /// How many spans won after a rival had proved some of their jobs, without a premium and with one.
    overlaps: [usize; 2],
}

impl Ledger {
    /// Enters a valid proof under this `lease`, and gives what it should have earned.
    fn enter(&mut self, lease: &Assignment, tree: Tree) -> Amount {
        let (rules, jobs) = (Rules::default(), lease.job_span().jobs(tree));
        let plain: Amount = jobs.clone().map(|job| rules.reward(self.work[&job])).sum();
        let premium: Amount = jobs.clone().map(|job| rules.premium(self.work[&job])).sum();
        assert!([plain, plain + premium].contains(&lease.reward));
        let has_premium = lease.reward > plain;
        let new = Vec::from_iter(jobs.clone().filter(|&job| self.paid.insert(job)));
        self.overlaps[usize::from(has_premium)] +=
            usize::from((1..jobs.count()).contains(&new.len()));
        let pay = |work| rules.reward(work) + rules.premium(work).scaled(has_premium.into(), 1);
        let amount = new.iter().map(|job| pay(self.work[job])).sum();
        *self.earned.entry(lease.prover()).or_default() += amount;
        amount
    }
}

/// A batch of any size and uneven work, on a fleet of any sizes.
fn open(random: &mut StdRng, provers: &[Address]) -> (World, Tree, Ledger) {
    let policy = [Policy::Race, Policy::Race, Policy::Duplicate][random.random_range(0..3)];
    let mut genesis = genesis_with_spans(policy);
    genesis.rules.make_good = Rules::default().make_good;
    let mut world = World::starting_from(&genesis, 5);
    provers.iter().for_each(|&it| world.join(it, [1, 1, 2, 4, 8][random.random_range(0..5)]));
    let (mut vetted, tree) =
        (world.submission(kestrel(0), "data"), Tree::new(random.random_range(4..=32)).unwrap());
    let BatchFinding { profile, manifest, .. } = &mut vetted.finding;
    manifest.leaves.truncate(tree.leaves().into());
    manifest.leaves.iter_mut().for_each(|leaf| leaf.work = Work(random.random_range(1..3_000)));
    manifest.merge_work = Work(random.random_range(1..1_000));
    (vetted.signed.request.tree, profile.depth) = (Some(tree), tree.depth());
    let work = tree.positions().map(|job| (job, manifest.work(job))).collect();
    world.apply(Command::Submit(vetted)).unwrap();
    (world, tree, Ledger { work, ..Ledger::default() })
}

/// No job is in more live leases than the policy allows, whether in their rows or above them.
fn check_bound(world: &World, provers: &[Address], tree: Tree, ledger: &Ledger) {
    let live = provers.iter().flat_map(|&it| world.assignments(it));
    let spans = Vec::from_iter(live.filter(|it| it.expires_at.is_some()).map(|it| it.job_span()));
    for job in tree.positions().filter(|job| !ledger.paid.contains(job)) {
        let count = spans.iter().filter(|span| span.contains(job)).count();
        assert!(count <= world.market.rules().policy.most_live_leases(), "{job} is in {spans:?}");
    }
}

fn play(seed: u64) -> [usize; 2] {
    let (random, provers) =
        (&mut StdRng::seed_from_u64(seed), Vec::from_iter((2..14).map(address)));
    let (mut world, tree, mut ledger) = open(random, &provers);
    let abandon_at = seed.is_multiple_of(4).then(|| random.random_range(0..60));
    let mut at_work: Vec<(LeaseTime, Assignment)> = Vec::new();
    for step in 0.. {
        assert!(step < 4_000, "seed {seed} never ends");
        let now = world.market.lease_time();
        for offer in provers.iter().flat_map(|&it| world.assignments(it)).collect::<Vec<_>>() {
            if offer.expires_at.is_none()
                && matches!(world.claim(&offer), Ok(Receipt::Leased { .. }))
            {
                let percent = [50, 100, 100, 300, 600][random.random_range(0..5)];
                at_work.push((now + Span(offer.work.0).scaled(percent, 100), offer));
            }
        }
        check_bound(&world, &provers, tree, &ledger);
        for (_, lease) in Vec::from_iter(at_work.extract_if(.., |(done_at, _)| *done_at <= now)) {
            match world.deliver(&lease) {
                Ok(Receipt::Delivered(LeaseOutcome::Won { reward })) => {
                    assert_eq!(reward, ledger.enter(&lease, tree), "seed {seed}");
                }
                Ok(_) => assert_eq!(ledger.enter(&lease, tree), Amount::ZERO, "seed {seed}"),
                Err(_) => assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Cancelled)),
            }
        }
        if abandon_at == Some(step) {
            _ = world.abandon(0);
        }
        if world.events.contains(&Event::Closed(kestrel(0))) {
            break;
        }
        world.wait(Span(250));
    }
    assert!(abandon_at.is_some() || ledger.paid.len() == tree.jobs());
    for prover in provers {
        let earned = ledger.earned.get(&prover).copied().unwrap_or_default();
        assert_eq!(world.market.account(prover).balance, FUNDS - STAKE + earned, "seed {seed}");
    }
    assert_eq!(world.market.supply().escrowed, Amount::ZERO);
    ledger.overlaps
}

#[test]
fn overlapping_spans_and_single_jobs_pay_what_a_ledger_of_single_jobs_would() {
    let overlaps = (0..SEEDS).map(play).fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(overlaps.iter().all(|&count| count >= 5), "too few spans met a rival: {overlaps:?}");
}
