//! A market with a fleet of honest provers, for stories that take many batches.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::*;
use coppice_proof::{Address, BatchId, Depth, Work};

use crate::world::*;

/// Honest provers claim every offer at once, and deliver after its work and `extra`. But the jobs of
/// a rollup named `poisoned` run out of memory halfway, and are given back then.
pub(crate) struct Fleet {
    pub world: World,
    pub honest: BTreeSet<Address>,
    /// The speed of each prover that is not the reference prover, in hundredths of that one's.
    pub speeds: BTreeMap<Address, u64>,
    extra: Span,
    stake: Amount,
    seen: usize,
    proving: BTreeMap<(Timestamp, LeaseId), Assignment>,
}

impl Fleet {
    pub(crate) fn of(provers: u8, extra: Span) -> Fleet {
        Fleet::with_stake(provers, extra, STAKE)
    }

    pub(crate) fn under(policy: Policy, provers: u8, extra: Span) -> Fleet {
        let mut genesis = Fleet::genesis();
        genesis.rules.policy = policy;
        Fleet::in_world(World::starting_from(&genesis, 8), provers, extra, STAKE)
    }

    pub(crate) fn with_stake(provers: u8, extra: Span, stake: Amount) -> Fleet {
        Fleet::in_world(World::starting_from(&Fleet::genesis(), 8), provers, extra, stake)
    }

    fn genesis() -> Genesis {
        let mut genesis = genesis(Policy::Race);
        genesis.balances = (1..=200).map(|number| (address(number), FUNDS)).collect();
        genesis
    }

    pub(crate) fn without_rollups(provers: u8, extra: Span) -> Fleet {
        Fleet::in_world(World::without_rollups(&Fleet::genesis()), provers, extra, STAKE)
    }

    /// It has no rollup and no prover yet.
    pub(crate) fn with_spans() -> Fleet {
        let genesis = Genesis { span_systems: [system()].into(), ..Fleet::genesis() };
        Fleet::in_world(World::without_rollups(&genesis), 0, Span::ZERO, STAKE)
    }

    fn in_world(world: World, provers: u8, extra: Span, stake: Amount) -> Fleet {
        let mut fleet = Fleet {
            world,
            honest: BTreeSet::new(),
            speeds: BTreeMap::new(),
            extra,
            stake,
            seen: 0,
            proving: BTreeMap::new(),
        };
        (10..10 + provers).for_each(|number| fleet.hire(address(number)));
        fleet
    }

    pub(crate) fn hire(&mut self, prover: Address) {
        self.world.order(prover, Instruction::Stake(self.stake)).unwrap();
        self.world.announce(prover, 1).unwrap();
        self.honest.insert(prover);
    }

    /// Skips the checks of `World::apply`, which copy the market each time.
    pub(crate) fn apply(&mut self, command: Command) -> Answer {
        self.world.market.apply(command, &mut self.world.events)
    }

    pub(crate) fn claim(&mut self, offer: &Assignment) {
        _ = self.apply(Command::Claim(signed(offer.prover(), Claim::from(offer))));
    }

    pub(crate) fn deliver(&mut self, lease: &Assignment) {
        _ = self.apply(Command::Deliver(self.world.delivery(lease, true)));
    }

    pub(crate) fn wait(&mut self, span: Span) {
        for _ in 0..span.0.div_ceil(100) {
            while let Some(event) = self.world.events.get(self.seen).cloned() {
                self.seen += 1;
                if let Event::Offered(offer) = event
                    && self.honest.contains(&offer.prover())
                {
                    self.claim(&offer);
                    let work = Span(offer.work.0 / if is_poisoned(&offer) { 2 } else { 1 });
                    let speed = self.speeds.get(&offer.prover()).copied().unwrap_or(100);
                    let done = self.world.market.now() + work.scaled(100, speed) + self.extra;
                    self.proving.insert((done, offer.lease), *offer);
                }
            }
            self.world.wait(Span(100));
            while let Some(next) = self.proving.first_entry()
                && next.key().0 <= self.world.market.now()
            {
                let lease = next.remove();
                if is_poisoned(&lease) {
                    let cause = FailureCause::OutOfMemory;
                    let report =
                        GiveBack { lease: lease.lease, terms: None, cause, objection: None };
                    _ = self.apply(Command::GiveBack(signed(lease.prover(), report)));
                } else {
                    self.deliver(&lease);
                }
            }
        }
    }

    pub(crate) fn register(&mut self, name: &str, window: Span, thrifty: bool) {
        let usual = registration(name.parse().unwrap(), 8);
        let terms = Registration { window, thrifty, backlog_limit: 100, ..usual };
        self.world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    }

    pub(crate) fn submit(&mut self, name: &str, levels: u8, leaf: Work, merge: Work) -> BatchId {
        let batch = self.world.market.rollup(name.parse().unwrap()).unwrap().next_batch();
        let (mut vetted, depth) =
            (self.world.submission(batch, "data"), Depth::new(levels).unwrap());
        let BatchFinding { profile, manifest, .. } = &mut vetted.finding;
        (vetted.signed.request.tree, profile.depth, manifest.merge_work) =
            (Some(depth.tree()), depth, merge);
        manifest.leaves.truncate(depth.tree().leaves().into());
        manifest.leaves.iter_mut().for_each(|it| it.work = leaf);
        self.apply(Command::Submit(vetted)).unwrap();
        batch
    }

    /// Submits a batch, and returns how long it took to become final.
    pub(crate) fn prove(&mut self, name: &str, levels: u8, leaf: Work, merge: Work) -> Span {
        let (start, batch) = (self.world.market.now(), self.submit(name, levels, leaf, merge));
        while self.world.market.rollup(batch.rollup).unwrap().next_final <= batch.sequence {
            self.wait(Span(100));
        }
        self.world.market.now() - start
    }

    /// How many of a rollup's batches have been marked late.
    pub(crate) fn late(&self, name: &str) -> usize {
        let is_late = |it: &RollupEvent| {
            it.change == BatchChange::Late && it.batch.admission.batch.rollup.as_str() == name
        };
        self.world
            .events
            .iter()
            .filter(|event| matches!(event, Event::Rollup(it) if is_late(it)))
            .count()
    }
}

fn is_poisoned(offer: &Assignment) -> bool {
    offer.lease.job.batch.rollup.as_str() == "poisoned"
}
