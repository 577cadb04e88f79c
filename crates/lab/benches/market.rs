//! What one command, or one read, costs the market alone, as provers and open batches grow.
//!
//! `cargo bench -p coppice-lab --bench market`. Each rollup seals a full tree every 30 s. Provers
//! take 0.8 to 1.25 times the reference time, and one lease in 32 stalls. Only the market is timed.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use coppice_market::*;
use coppice_proof::{
    Address, BatchId, Depth, Digest, Leaf, Manifest, Profile, ProofId, RollupName, Settings, State,
    SystemName, Work,
};

const TICK: Span = Span(100);
const TICKS_PER_SEAL: u64 = 300;
const PROVERS_PER_ROLLUP: u64 = 200;
const WARM_UP_TICKS: u64 = 900;
const TIMED_COMMANDS: u32 = 300_000;
const OPERATOR: Address = Address([255; 20]);
const COORDINATOR: Address = Address([254; 20]);

fn main() {
    println!(
        "| provers | open batches | mean per command | prover's report | 100 provers | tree |"
    );
    println!("|---|---|---|---|---|---|");
    let growing_fleets = [600, 2_000, 6_000, 20_000, 100_000].map(|provers| (provers, 0));
    for (provers, backlog) in
        growing_fleets.into_iter().chain([(600, 30), (600, 300), (600, 3_000)])
    {
        let mut world = World::new(provers, backlog);
        (0..WARM_UP_TICKS).for_each(|_| world.tick());
        (world.spent, world.commands) = (Duration::ZERO, 0);
        while world.commands < TIMED_COMMANDS {
            world.tick();
        }
        let open = world.market.headroom().open_batches;
        let (command, [report, page, tree]) = (world.spent / world.commands, time_reads(&world));
        println!("| {provers} | {open} | {command:.1?} | {report:.1?} | {page:.1?} | {tree:.1?} |");
    }
}

/// For how long each of the explorer's reads keeps the log waiting.
fn time_reads(World { market, rollups, .. }: &World) -> [Duration; 3] {
    let mean = |read: &dyn Fn(Address, BatchId)| {
        let started = Instant::now();
        for (number, &rollup) in (0..600_u64).zip(rollups.iter().cycle()) {
            let sequence = market.rollup(rollup).expect("it is registered").next_final;
            read(Address(bytes_of(&number)), BatchId::new(rollup, sequence));
        }
        started.elapsed() / 600
    };
    [
        mean(&|prover, _| drop(black_box(market.prover_report(prover)))),
        mean(&|prover, _| drop(black_box(market.provers(prover, 100)))),
        mean(&|_, batch| drop(black_box((market.batch(batch), market.tree(batch))))),
    ]
}

struct World {
    market: Market,
    rollups: Vec<RollupName>,
    ticks: u64,
    offers: Vec<Assignment>,
    deliveries: BTreeMap<(LeaseTime, LeaseId), Assignment>,
    spent: Duration,
    commands: u32,
}

impl World {
    /// Each rollup starts with `backlog` batches waiting.
    fn new(provers: u64, backlog: u64) -> World {
        let addresses: Vec<_> = (0..provers).map(|number| Address(bytes_of(&number))).collect();
        let rich = |&address| (address, Amount(1 << 44));
        let member =
            Member { address: COORDINATOR, rpc_url: "https://a:1".into(), peer: "a:2".into() };
        let genesis = Genesis {
            rules: Rules::default(),
            coordinators: vec![member],
            systems: [system()].into(),
            balances: addresses.iter().chain([&OPERATOR]).map(rich).collect(),
            faucet: None,
        };
        let mut world = World {
            market: Market::new(&genesis, &mut Vec::new()),
            rollups: Vec::new(),
            ticks: 0,
            offers: Vec::new(),
            deliveries: BTreeMap::new(),
            spent: Duration::ZERO,
            commands: 0,
        };
        world.tick();
        for prover in addresses {
            world.order(prover, Instruction::Stake(Amount(1 << 30)));
            let announcement = Announcement::new(1, 1, vec![system()]);
            world.apply(Command::Announce(signed(prover, announcement)));
        }
        for number in 0..provers / PROVERS_PER_ROLLUP {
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

    fn tick(&mut self) {
        self.ticks += 1;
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
            if number * TICKS_PER_SEAL / count == self.ticks % TICKS_PER_SEAL {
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
        let leaf = Leaf {
            transactions: Digest::ZERO,
            after: rollup.state,
            input_end: 0,
            work: Work(10_000),
        };
        let manifest = Manifest {
            start: rollup.state,
            leaves: vec![leaf; 256],
            merges: Vec::new(),
            inputs: Vec::new(),
            transaction_count: 1,
            merge_work: Work(4_000),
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
            self.deliveries.insert((offer.offered_at + taken, offer.lease), offer);
        }
    }

    fn deliver(&mut self, lease: &Assignment) {
        let task = lease.task.digest();
        let delivery = Claim::from(lease).deliver(Blob { digest: task, size: 1 });
        let finding = ProofFinding { task, valid: Some(ProofId(task)) };
        self.apply(Command::Deliver(self.vetted(lease.prover(), delivery, finding)));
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
        let (mut events, started) = (Vec::new(), Instant::now());
        if self.market.apply(command, &mut events).is_ok() {
            self.spent += started.elapsed();
            self.commands += 1;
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
        envelope: Bytes::new(),
        request,
    }
}

fn system() -> SystemName {
    "any".parse().expect("a valid name")
}

fn profile() -> Profile {
    Profile { system: system(), depth: Depth::DEFAULT, settings: Settings::default() }
}

/// Bytes that look random and depend only on `value`.
fn bytes_of<const N: usize>(value: &impl serde::Serialize) -> [u8; N] {
    *Digest::of_value("bench", value).as_bytes().first_chunk().expect("a digest is long enough")
}
