//! A market with five coordinators, and plain words for what its clients do.

use std::collections::BTreeMap;

use bytes::Bytes;
use coppice_market::*;
use coppice_proof::{
    Address, BatchId, Capabilities, Declaration, Depth, Digest, Leaf, Manifest, Profile, ProofId,
    RollupName, Sequence, Settings, State, SystemName, Task, Work,
};

pub(crate) const OPERATOR: Address = address(1);
pub(crate) const ADA: Address = address(2);
pub(crate) const BEN: Address = address(3);
pub(crate) const STRANGER: Address = address(99);
pub(crate) const COORDINATORS: [Address; 5] =
    [address(201), address(202), address(203), address(204), address(205)];

pub(crate) const FUNDS: Amount = Amount(1_000_000_000);
pub(crate) const STAKE: Amount = Amount(10_000_000);
pub(crate) const LEAF: Work = Work(10_000);
pub(crate) const MERGE: Work = Work(4_000);
pub(crate) const WINDOW: Span = Span::seconds(600);

pub(crate) type Answer = Result<Receipt, Refusal>;

pub(crate) const fn address(number: u8) -> Address {
    Address([number; 20])
}

pub(crate) fn member(address: Address) -> Member {
    Member { address, rpc_url: "http://host:1".into(), peer: "host:2".into() }
}

pub(crate) fn system() -> SystemName {
    "stand-in".parse().expect("a valid name")
}

pub(crate) fn other_system() -> SystemName {
    "zeta".parse().expect("a valid name")
}

pub(crate) fn kestrel(sequence: u64) -> BatchId {
    BatchId::new("kestrel".parse().expect("a valid name"), Sequence(sequence))
}

pub(crate) fn signed<T: std::fmt::Debug>(account: Address, request: T) -> Signed<T> {
    let envelope = Bytes::from(format!("{account} {request:?}"));
    Signed {
        account,
        signer: account,
        digest: Digest::of(&envelope),
        expires_at: None,
        seen_nonce: None,
        envelope,
        request,
    }
}

pub(crate) fn registration(name: RollupName, levels: u8) -> Registration {
    let depth = Depth::new(levels).expect("a valid depth");
    let profile = Profile { system: system(), depth, settings: Settings::default() };
    Registration {
        name,
        profile,
        start: State(Digest::ZERO),
        window: WINDOW,
        backlog_limit: 3,
        thrifty: false,
    }
}

/// The expiry is the last moment for a proof, as it is in a late batch. So a story that finds no slash has
/// waited long enough for one. Those of `make_good.rs` have the usual rule.
pub(crate) fn genesis(policy: Policy) -> Genesis {
    Genesis {
        rules: Rules { policy, make_good: Span::ZERO, ..Rules::default() },
        coordinators: COORDINATORS.map(member).into(),
        systems: [system(), other_system()].into(),
        span_systems: [].into(),
        balances: (1..=90).map(|number| (address(number), FUNDS)).collect(),
        faucet: Some(STAKE),
        bridge: None,
    }
}

pub(crate) struct World {
    pub market: Market,
    pub events: Vec<Event>,
    /// What the coordinators that are not idle say in their readings.
    pub workloads: BTreeMap<Address, Workload>,
    /// The coordinators that have restarted.
    pub boots: BTreeMap<Address, BootId>,
    /// Whether the coordinators take custody of each final proof as soon as it is called for.
    pub takes_custody: bool,
}

impl World {
    /// Kestrel is registered with a tree of `levels`, and nobody proves yet.
    pub(crate) fn new(policy: Policy, levels: u8) -> World {
        World::starting_from(&genesis(policy), levels)
    }

    pub(crate) fn starting_from(genesis: &Genesis, levels: u8) -> World {
        let mut world = World::without_rollups(genesis);
        let terms = registration(kestrel(0).rollup, levels);
        world.order(OPERATOR, Instruction::Register(terms)).expect("the name is free");
        world
    }

    pub(crate) fn without_rollups(genesis: &Genesis) -> World {
        let mut events = Vec::new();
        let mut world = World {
            market: Market::new(genesis, &mut events),
            events,
            workloads: BTreeMap::new(),
            boots: BTreeMap::new(),
            takes_custody: true,
        };
        world.clocks_read(Timestamp(1_000_000));
        world
    }

    /// Applies a command, and holds the market to what it promises of every command.
    pub(crate) fn apply(&mut self, command: Command) -> Answer {
        let is_reading = matches!(command, Command::Reading(_));
        let before = (!is_reading).then(|| self.market.clone());
        let answer = self.market.apply(command, &mut self.events);
        if let (Some(before), Err(refusal)) = (before, &answer) {
            assert!(before == self.market, "\"{refusal}\" changed the market");
        }
        let supply = self.market.supply();
        assert_eq!(supply.minted, supply.held + supply.escrowed + supply.burnt + supply.cashed_out);
        if !is_reading {
            self.market.assert_consistent();
        }
        if self.takes_custody && answer.is_ok() {
            for custody in self.market.ideal_custody() {
                self.market.apply(custody, &mut self.events).expect("a member may testify");
            }
        }
        answer
    }

    /// Sends again a request that has applied. It must get its answer, and change nothing.
    pub(crate) fn repeat(&mut self, command: Command) {
        let before = self.market.clone();
        assert_eq!(self.apply(command), Ok(Receipt::Applied));
        assert!(before == self.market, "a repeat changed the market");
    }

    /// The coordinator's next reading, with its monotonic clock as far on as its wall clock.
    pub(crate) fn reading(&self, coordinator: Address, time: Timestamp) -> Reading {
        let serial = self.market.coordinator(coordinator).expect("a member").next_serial;
        let idle = Workload::idle(self.market.lease_time());
        let workload = self.workloads.get(&coordinator).copied().unwrap_or(idle);
        let (market_time, monotonic) = (self.market.now(), MonotonicTime(time.0));
        let boot = self.boots.get(&coordinator).copied().unwrap_or(BootId(1));
        Reading { coordinator, boot, serial, time, market_time, monotonic, workload }
    }

    pub(crate) fn clock_reads(&mut self, coordinator: Address, time: Timestamp) {
        let reading = self.reading(coordinator, time);
        self.apply(Command::Reading(reading)).expect("the reading is the next one");
    }

    /// A step of the time takes more than one round of readings.
    pub(crate) fn clocks_read(&mut self, time: Timestamp) {
        for _ in 0..3 {
            COORDINATORS.into_iter().for_each(|coordinator| self.clock_reads(coordinator, time));
            if self.market.now() == time {
                break;
            }
        }
    }

    /// Lets time pass with the market in service.
    pub(crate) fn wait(&mut self, span: Span) {
        self.wait_in_steps(span, Span(250));
    }

    pub(crate) fn wait_in_steps(&mut self, span: Span, step: Span) {
        let end = self.market.now() + span;
        while self.market.now() < end {
            self.clocks_read((self.market.now() + step).min(end));
        }
    }

    pub(crate) fn order(&mut self, account: Address, instruction: Instruction) -> Answer {
        let nonce = self.market.account(account).next_nonce;
        let order = signed(account, Order { nonce, id: None, instruction });
        self.apply(with_votes(&self.market, order, |_| Some(None)))
    }

    pub(crate) fn announce(&mut self, prover: Address, slots: u32) -> Answer {
        self.announce_for(prover, slots, &[system()])
    }

    pub(crate) fn announce_for(
        &mut self,
        prover: Address,
        slots: u32,
        systems: &[SystemName],
    ) -> Answer {
        let serial = self.market.prover(prover).map_or(1, |view| view.announcement_serial + 1);
        let announcement = Announcement {
            serial,
            slots,
            systems: systems.into(),
            machine: None,
            instance: 0,
            capabilities: Capabilities::ALL,
            conditions: Default::default(),
        };
        self.apply(Command::Announce(signed(prover, announcement)))
    }

    pub(crate) fn join(&mut self, prover: Address, slots: u32) {
        self.order(prover, Instruction::Stake(STAKE)).expect("it has the money");
        self.announce(prover, slots).expect("it has the stake");
    }

    /// The first `count` coordinators say how many of kestrel's proofs they can check in a second.
    pub(crate) fn report(&mut self, count: usize, rate: u32, abstentions: &[Abstention]) {
        self.report_for(system(), count, rate, abstentions);
    }

    pub(crate) fn report_for(
        &mut self,
        system: SystemName,
        count: usize,
        rate: u32,
        abstentions: &[Abstention],
    ) {
        for &coordinator in &COORDINATORS[..count] {
            let (signed_at, rates) = (self.market.lease_time(), vec![(system, rate)]);
            let checkup = Checkup {
                coordinator,
                signed_at,
                rates,
                abstentions: abstentions.into(),
                missing_inputs: Vec::new(),
            };
            self.apply(Command::Checkup(checkup)).expect("a member may report");
        }
        self.market.assert_consistent();
    }

    pub(crate) fn verdicts(&self) -> Vec<Verdict> {
        let verdict = |&coordinator| Verdict {
            coordinator,
            boot: BootId(1),
            expires_at: self.market.lease_time() + self.market.rules().verdict_lifetime,
            received_at: self.market.lease_time(),
        };
        COORDINATORS[..3].iter().map(verdict).collect()
    }

    pub(crate) fn submission(
        &self,
        batch: BatchId,
        data: &str,
    ) -> Vetted<Submission, BatchFinding> {
        let rollup = self.market.rollup(batch.rollup).expect("it is registered");
        let profile = rollup.next_profile();
        let leaf = |index: u16| {
            let transactions = Digest::of(format!("{data} {index}").as_bytes());
            Leaf { transactions, after: State(transactions), input_end: index.into(), work: LEAF }
        };
        let manifest = Manifest {
            start: rollup.state,
            leaves: (0..profile.depth.tree().leaves()).map(leaf).collect(),
            merges: Vec::new(),
            inputs: Vec::new(),
            transaction_count: 1,
            merge_work: MERGE,
        };
        let data = Blob::of(data.as_bytes());
        Vetted {
            signed: signed(
                OPERATOR,
                Submission {
                    batch,
                    data,
                    sealed_at: self.market.now(),
                    rewind: None,
                    start: None,
                    tree: None,
                    max_fee: None,
                    label: None,
                },
            ),
            finding: BatchFinding { profile, manifest, plans: Default::default() },
            verdicts: self.verdicts(),
        }
    }

    pub(crate) fn submit(&mut self, batch: BatchId) -> Answer {
        self.apply(Command::Submit(self.submission(batch, &format!("transactions of {batch}"))))
    }

    pub(crate) fn assignments(&self, prover: Address) -> Vec<Assignment> {
        self.market.prover(prover).map_or_else(Vec::new, |view| view.assignments)
    }

    /// The one offer that `prover` has not claimed.
    pub(crate) fn offer_to(&self, prover: Address) -> Assignment {
        let mut offers = self.assignments(prover);
        offers.retain(|assignment| assignment.expires_at.is_none());
        assert_eq!(offers.len(), 1, "{prover} should have one offer");
        offers.remove(0)
    }

    pub(crate) fn claim(&mut self, offer: &Assignment) -> Answer {
        self.apply(Command::Claim(signed(offer.prover(), Claim::from(offer))))
    }

    /// Claims the one offer that `prover` has.
    pub(crate) fn take(&mut self, prover: Address) -> Assignment {
        let offer = self.offer_to(prover);
        self.claim(&offer).expect("the offer is open");
        offer
    }

    pub(crate) fn delivery(
        &self,
        lease: &Assignment,
        valid: bool,
    ) -> Vetted<Delivery, ProofFinding> {
        let proof = Blob::of(format!("{} {valid}", lease.lease).as_bytes());
        let own = |side: u8| ProofId(Digest::of_value("child", &(lease.lease, side)));
        let children = lease.span.is_some().then(|| [0, 1].map(own));
        let task = Task { children: children.or(lease.task.children), ..lease.task.clone() };
        Vetted {
            signed: signed(
                lease.prover(),
                Delivery { children, ..Claim::from(lease).deliver(proof) },
            ),
            finding: ProofFinding {
                task: task.digest(),
                valid: valid.then_some(ProofId(proof.digest)),
            },
            verdicts: self.verdicts(),
        }
    }

    pub(crate) fn deliver(&mut self, lease: &Assignment) -> Answer {
        self.apply(Command::Deliver(self.delivery(lease, true)))
    }

    pub(crate) fn forge(&mut self, lease: &Assignment) -> Answer {
        self.apply(Command::Deliver(self.delivery(lease, false)))
    }

    /// Has `prover` claim and prove whatever it is offered, until nothing is left.
    pub(crate) fn prove_everything(&mut self, prover: Address) {
        while let Some(offer) = self.assignments(prover).pop() {
            self.claim(&offer).expect("the offer is open");
            self.deliver(&offer).expect("the lease is open");
        }
    }

    /// What a reader of the rollups' streams has seen.
    pub(crate) fn story(&self) -> Vec<(BatchChange, u64)> {
        let told = |event: &Event| match event {
            Event::Rollup(event) => Some((event.change, event.sequence().0)),
            _ => None,
        };
        self.events.iter().filter_map(told).collect()
    }

    pub(crate) fn slashes(&self) -> Vec<&Slash> {
        let slashes = self.events.iter().filter_map(|event| match event {
            Event::Slashed(slash) => Some(&**slash),
            _ => None,
        });
        slashes.collect()
    }

    /// What history would hold about a lease.
    pub(crate) fn ended(&self, lease: &Assignment) -> Option<LeaseRecord> {
        self.events.iter().find_map(|event| match event {
            Event::Ended(record) if record.lease == lease.lease => Some(**record),
            _ => None,
        })
    }

    pub(crate) fn outcome(&self, lease: &Assignment) -> Option<LeaseOutcome> {
        self.ended(lease).map(|record| record.outcome)
    }
}

/// The code of a refusal, for stories that do not care about its details.
/// An order, with the votes of the members that have an `opinion` on its declaration.
pub(crate) fn with_votes(
    market: &Market,
    order: Signed<Order>,
    opinion: impl Fn(Address) -> Option<Option<Declaration>>,
) -> Command {
    let Some(profile) = market.profile_set_by(&order.request.instruction) else {
        return Command::Order(order);
    };
    let vote = |coordinator| {
        let (profile, declaration) = (profile.clone(), opinion(coordinator)?);
        Some(DeclarationVote { coordinator, order: order.digest, profile, declaration })
    };
    let votes = market.membership().quorum().members().into_iter().filter_map(vote).collect();
    Command::Declared(order, votes)
}

pub(crate) fn refused(answer: Answer) -> RefusalCode {
    answer.expect_err("the command should be refused").code()
}
