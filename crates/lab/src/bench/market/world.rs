//! A market under a steady load, with no coordinator around it.
//!
//! Provers take 0.8 to 1.25 times the reference time, and one lease in 32 stalls.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use coppice_market::*;
use coppice_pages::{Page, words_hashed};
use coppice_proof::{
    Address, BatchId, Depth, Digest, Leaf, Manifest, Profile, ProofId, RollupName, StandInSettings,
    State, SystemName, Work,
};
use coppice_scheduler::steps;

use super::Size;

const LEAF_WORK: Work = Work(10_000);
const MERGE_WORK: Work = Work(4_000);
const TICK: Span = Span(100);
const LEAST_TICKS_PER_SEAL: u64 = 300;
/// A batch has 3,580 s of work, so this keeps nine tenths of a fleet busy.
const SLOT_TICKS_PER_BATCH: u64 = 40_000;
const TICKS_PER_COPY: u64 = 50;
/// A busy log has longer entries, whose commands share more of their pages.
const COMMANDS_PER_ENTRY: u32 = 16;
const OPERATOR: Address = Address([255; 20]);
const COORDINATOR: Address = Address([254; 20]);

/// What the accepted commands of some ticks cost.
#[derive(Clone, Copy, Default)]
pub(super) struct Costs {
    pub commands: u32,
    pub spent: Duration,
    pub longest_stall: Duration,
    pub longest_copy: Duration,
    /// In all, and in the dearest command.
    pub steps: u64,
    pub most_steps: u64,
    /// The words of eight bytes that were hashed for the pages' checksums.
    pub words: u64,
}

impl Costs {
    fn note_stall(&mut self, stall: Duration) {
        self.spent += stall;
        self.longest_stall = self.longest_stall.max(stall);
    }
}

pub(super) struct World {
    pub market: Page<Market>,
    pub rollups: Vec<RollupName>,
    /// The latest copy. While it lives, the market has to copy whatever it changes.
    copy: Option<Page<Market>>,
    ticks: u64,
    ticks_per_seal: u64,
    offers: Vec<Assignment>,
    deliveries: BTreeMap<(LeaseTime, LeaseId), Box<Assignment>>,
    costs: Costs,
}

pub(super) fn prover_address(number: u64) -> Address {
    Address(bytes_of(&number))
}

impl World {
    pub(super) fn new(Size { provers, rollups, backlog }: Size) -> World {
        let addresses: Vec<_> = (0..provers).map(prover_address).collect();
        let rich = |&address| (address, Amount(1 << 44));
        let member =
            Member { address: COORDINATOR, rpc_url: "https://a:1".into(), peer: "a:2".into() };
        let genesis = Genesis {
            rules: Rules::default(),
            coordinators: vec![member],
            systems: [system()].into(),
            span_systems: [].into(),
            balances: addresses.iter().chain([&OPERATOR]).map(rich).collect(),
            faucet: None,
            bridge: None,
        };
        let mut world = World {
            market: Market::new(&genesis, &mut Vec::new()).into(),
            rollups: Vec::new(),
            ticks: 0,
            offers: Vec::new(),
            deliveries: BTreeMap::new(),
            copy: None,
            ticks_per_seal: LEAST_TICKS_PER_SEAL.max(SLOT_TICKS_PER_BATCH * rollups / provers),
            costs: Costs::default(),
        };
        world.tick();
        for prover in addresses {
            world.order(prover, Instruction::Stake(Amount(1 << 30)));
            let announcement = Announcement::new(1, 1, vec![system()]);
            world.apply(Command::Announce(signed(prover, announcement)));
        }
        for number in 0..rollups {
            let name = format!("rollup-{number}").parse().expect("a valid name");
            let (start, window) = (State(Digest::ZERO), Span::seconds(600));
            let terms = Registration {
                name,
                profile: profile(),
                start,
                window,
                backlog_limit: 10_000,
                thrifty: false,
            };
            world.order(OPERATOR, Instruction::Register(terms));
            world.rollups.push(name);
            (0..backlog).for_each(|_| world.seal(name));
        }
        world
    }

    /// Plays for at least this `time`, and so many `commands`.
    pub(super) fn play(&mut self, time: Span, commands: u32) -> Costs {
        let last_tick = self.ticks + time.0 / TICK.0;
        self.costs = Costs::default();
        while self.ticks < last_tick || self.costs.commands < commands {
            self.tick();
        }
        self.costs
    }

    /// A coordinator drops its copies on another thread, so that is not timed.
    fn copy(&mut self) {
        self.copy = None;
        let started = Instant::now();
        Page::seal(&self.market);
        self.copy = Some(self.market.clone());
        self.costs.longest_copy = self.costs.longest_copy.max(started.elapsed());
        self.costs.note_stall(started.elapsed());
    }

    fn tick(&mut self) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(TICKS_PER_COPY) {
            self.copy();
        }
        self.apply(Command::Reading(Reading {
            coordinator: COORDINATOR,
            boot: BootId(0),
            serial: self.ticks - 1,
            time: self.market.now() + TICK,
            market_time: self.market.now(),
            monotonic: MonotonicTime((self.market.now() + TICK).0),
            workload: Workload::idle(self.market.lease_time()),
        }));
        let count = self.rollups.len() as u64;
        for number in 0..count {
            if number * self.ticks_per_seal / count == self.ticks % self.ticks_per_seal {
                self.seal(self.rollups[number as usize]);
            }
        }
        std::mem::take(&mut self.offers).into_iter().for_each(|offer| self.claim(offer));
        while let Some(next) = self.deliveries.first_entry()
            && next.key().0 <= self.market.lease_time()
        {
            let lease = next.remove();
            self.deliver(&lease);
        }
    }

    fn seal(&mut self, name: RollupName) {
        let rollup = self.market.rollup(name).expect("it is registered");
        let leaf =
            Leaf { transactions: Digest::ZERO, after: rollup.state, input_end: 0, work: LEAF_WORK };
        let manifest = Manifest {
            start: rollup.state,
            leaves: vec![leaf; 256],
            merges: Vec::new(),
            inputs: Vec::new(),
            transaction_count: 1,
            merge_work: MERGE_WORK,
        };
        let batch = BatchId::new(name, rollup.next_sequence);
        let submission = Submission {
            batch,
            data: Blob::of(b"data"),
            sealed_at: self.market.now(),
            rewind: None,
            start: None,
            tree: None,
            max_fee: None,
            label: None,
        };
        self.apply(Command::Submit(self.vetted(
            OPERATOR,
            submission,
            BatchFinding { profile: profile(), manifest, plans: Default::default() },
        )));
    }

    fn claim(&mut self, offer: Assignment) {
        self.apply(Command::Claim(signed(offer.prover(), Claim::from(&offer))));
        let [luck] = bytes_of(&offer.lease);
        if luck >= 8 {
            let taken = Span(offer.work.0).scaled(455 + u64::from(offer.prover().0[0]), 569);
            self.deliveries.insert((offer.offered_at + taken, offer.lease), Box::new(offer));
        }
    }

    fn deliver(&mut self, lease: &Assignment) {
        let task = lease.task.digest();
        let delivery = Claim::from(lease).deliver(Blob { digest: task, size: 1 });
        let finding = ProofFinding { task, valid: Some(ProofId(task)) };
        self.apply(Command::Deliver(self.vetted(lease.prover(), delivery, finding)));
        self.market.ideal_custody().into_iter().for_each(|custody| self.apply(custody));
    }

    fn order(&mut self, account: Address, instruction: Instruction) {
        let nonce = self.market.account(account).next_nonce;
        self.apply(Command::Order(signed(account, Order { nonce, id: None, instruction })));
    }

    fn vetted<T, Finding>(
        &self,
        account: Address,
        request: T,
        finding: Finding,
    ) -> Vetted<T, Finding> {
        let (expires_at, received_at) = (self.market.lease_time() + TICK, self.market.lease_time());
        let verdict =
            Verdict { coordinator: COORDINATOR, boot: BootId(0), expires_at, received_at };
        Vetted { signed: signed(account, request), finding, verdicts: vec![verdict] }
    }

    /// The loser of a race is refused, and only what the market accepts is counted.
    fn apply(&mut self, command: Command) {
        let (mut events, steps_before, started) = (Vec::new(), steps::taken(), Instant::now());
        let words_before = words_hashed();
        if self.market.apply(command, &mut events).is_ok() {
            if self.costs.commands.is_multiple_of(COMMANDS_PER_ENTRY) {
                Page::seal(&self.market);
            }
            self.costs.words += words_hashed() - words_before;
            self.costs.note_stall(started.elapsed());
            self.costs.commands += 1;
            self.costs.steps += steps::taken() - steps_before;
            self.costs.most_steps = self.costs.most_steps.max(steps::taken() - steps_before);
        }
        self.offers.extend(events.into_iter().filter_map(|event| match event {
            Event::Offered(offer) => Some(*offer),
            _ => None,
        }));
    }
}

fn signed<T>(account: Address, request: T) -> Signed<T> {
    Signed {
        account,
        signer: account,
        digest: Digest::ZERO,
        expires_at: None,
        seen_nonce: None,
        envelope: Bytes::new(),
        request,
    }
}

fn system() -> SystemName {
    profile().system
}

fn profile() -> Profile {
    StandInSettings::new(LEAF_WORK, MERGE_WORK).profile(Depth::DEFAULT)
}

/// Bytes that look random and depend only on `value`.
fn bytes_of<const N: usize>(value: &impl serde::Serialize) -> [u8; N] {
    *Digest::of_value("bench", value).as_bytes().first_chunk().expect("a digest is long enough")
}
