//! Well-formed commands, as honest clients and coordinators would send them.

use std::fmt::Debug;

use bytes::Bytes;
use coppice_market::*;
use coppice_proof::{
    Address, BatchId, Capabilities, Digest, Leaf, Manifest, ProofId, Sequence, State, Work,
};

use super::genesis::{ACCOUNTS, RESCUER, account};
use super::referee::{Referee, data_of};
use super::spans::{children_of, task_of};

pub(super) struct Clients {
    pub(super) referee: Referee,
}

pub(super) fn signed<T: Debug>(account: Address, request: T) -> Signed<T> {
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

impl Clients {
    pub(super) fn new(genesis: &Genesis) -> Clients {
        Clients { referee: Referee::new(genesis) }
    }

    pub(super) fn market(&self) -> &Market {
        &self.referee.market
    }

    pub(super) fn reading(&self, coordinator: Address, time: Timestamp) -> Reading {
        let view = self.market().coordinator(coordinator).unwrap_or_default();
        let boot = view.boot.unwrap_or(BootId(0));
        let workload = Workload::idle(self.market().lease_time());
        let (serial, market_time) = (view.next_serial, self.market().now());
        let monotonic = view.monotonic + self.market().silence(coordinator) + (time - market_time);
        Reading { coordinator, boot, serial, time, market_time, monotonic, workload }
    }

    /// Every clock moves on by `span` at once, which if it is long is an outage.
    pub(super) fn tick(&mut self, span: Span) {
        self.tick_under(Workload::idle(self.market().lease_time()), span);
    }

    pub(super) fn tick_under(&mut self, workload: Workload, span: Span) {
        let time = self.market().now() + span;
        self.read_clocks(workload, time);
    }

    /// Every wall clock is stepped, and no monotonic clock.
    pub(super) fn set_clocks(&mut self, time: Timestamp) {
        self.read_clocks(Workload::idle(self.market().lease_time()), time);
    }

    /// A step of the time takes up to three rounds of readings.
    fn read_clocks(&mut self, workload: Workload, time: Timestamp) {
        let reading = |coordinator| Reading { workload, ..self.reading(coordinator, time) };
        let first: Vec<_> = self.coordinators().into_iter().map(reading).collect();
        for round in 0..3 {
            let again = |it: &Reading| Reading { serial: it.serial + round, ..*it };
            self.referee.apply_sound_readings(first.iter().map(again).collect());
            if self.market().now() == time {
                break;
            }
        }
    }

    pub(super) fn coordinators(&self) -> Vec<Address> {
        self.market().membership().enrolled().map(|member| member.address).collect()
    }

    pub(super) fn order(&self, account: Address, instruction: Instruction) -> Signed<Order> {
        signed(
            account,
            Order { nonce: self.market().account(account).next_nonce, id: None, instruction },
        )
    }

    pub(super) fn announcement(&self, prover: Address, slots: u32) -> Announcement {
        let latest = self.market().prover(prover).map_or(0, |view| view.announcement_serial);
        Announcement {
            serial: latest.saturating_add(1),
            slots,
            systems: self.systems(),
            machine: None,
            instance: 0,
            capabilities: Capabilities::ALL,
            conditions: Default::default(),
        }
    }

    pub(super) fn join(&mut self, prover: Address, stake: Amount, slots: u32) {
        self.referee.apply(Command::Order(self.order(prover, Instruction::Stake(stake))));
        self.referee.apply(Command::Announce(signed(prover, self.announcement(prover, slots))));
    }

    pub(super) fn verdicts(&self) -> Vec<Verdict> {
        let market = self.market();
        let verdict = |coordinator| Verdict {
            coordinator,
            boot: self.reading(coordinator, market.now()).boot,
            expires_at: market.lease_time() + market.rules().verdict_lifetime,
            received_at: market.lease_time(),
        };
        // No more than it takes, so that spoiling one matters.
        let mut signers = self.coordinators();
        let quorum = market.membership().quorum();
        while quorum.is_met(|member| signers[1..].contains(&member)) {
            signers.remove(0);
        }
        signers.into_iter().map(verdict).collect()
    }

    pub(super) fn submission(
        &self,
        rollup: RollupView,
        [leaf_work, merge_work]: [Work; 2],
    ) -> Vetted<Submission, BatchFinding> {
        let (batch, profile) = (rollup.next_batch(), rollup.next_profile());
        let data = Blob::of(batch.to_string().as_bytes());
        let leaf = Leaf {
            transactions: data.digest,
            after: State(data.digest),
            input_end: 200_000,
            work: leaf_work,
        };
        let leaves = vec![leaf; profile.depth.tree().leaves().into()];
        let manifest = Manifest {
            start: rollup.state,
            leaves,
            merges: Vec::new(),
            inputs: Vec::new(),
            transaction_count: 1,
            merge_work,
        };
        let submission = Submission {
            batch,
            data,
            sealed_at: self.market().now(),
            rewind: None,
            start: rollup.undone.and_then(|it| it.rewind).map(|_| rollup.state),
            tree: None,
            max_fee: None,
            label: None,
        };
        Vetted {
            signed: signed(rollup.operator, submission),
            finding: BatchFinding { profile, manifest, plans: Default::default() },
            verdicts: self.verdicts(),
        }
    }

    pub(super) fn claim(&mut self, offer: &Assignment) {
        self.referee.apply(Command::Claim(signed(offer.prover(), Claim::from(offer))));
    }

    pub(super) fn delivery(
        &self,
        lease: &Assignment,
        is_valid: bool,
    ) -> Vetted<Delivery, ProofFinding> {
        let proof = Blob::of(format!("{} {is_valid}", lease.lease).as_bytes());
        let valid = is_valid.then_some(ProofId(proof.digest));
        // The proof chooses whether the delivery is its claim too, so that no die is spent.
        let claims = [Claim::from(lease), Claim::by_delivery_of(lease)];
        let claim = claims[usize::from(proof.digest.as_bytes()[0] % 2)];
        let children = children_of(lease);
        Vetted {
            signed: signed(lease.prover(), Delivery { children, ..claim.deliver(proof) }),
            finding: ProofFinding { task: task_of(lease, children).digest(), valid },
            verdicts: self.verdicts(),
        }
    }

    pub(super) fn prove(&mut self, lease: &Assignment) {
        self.claim(lease);
        self.referee.apply(Command::Deliver(self.delivery(lease, true)));
        self.take_custody();
    }

    pub(super) fn take_custody(&mut self) {
        self.market().ideal_custody().into_iter().for_each(|it| self.referee.apply(it));
    }

    /// Every offer and lease that some prover should be working on.
    pub(super) fn assignments(&self) -> Vec<Assignment> {
        let provers = (0..=ACCOUNTS).filter_map(|number| self.market().prover(account(number)));
        provers.flat_map(|prover| prover.assignments).collect()
    }

    /// Whatever came before, honest provers must be able to finish every batch that was accepted.
    pub(super) fn finish_every_batch(&mut self) {
        const IDLE_SECONDS: usize = 5;
        const LONGEST_WAIT: Span = Span::seconds(60);
        let members = self.coordinators().into_iter();
        // A new member has no reading yet, and its first starts from the market's monotonic clock.
        let times = members.filter_map(|member| {
            let view = self.market().coordinator(member)?;
            Some(view.time.0.max((view.monotonic + self.market().silence(member)).0))
        });
        // No lease clock runs beyond the end of time.
        if times.chain([self.market().now().0]).max() > Some(u64::MAX / 2) {
            return;
        }
        // The market rightly offers nothing while a majority says that its checkers are out.
        for coordinator in self.coordinators() {
            let (signed_at, rates) = (
                self.market().lease_time(),
                self.systems().into_iter().map(|it| (it, 1_000)).collect(),
            );
            let checkup = Checkup {
                coordinator,
                signed_at,
                rates,
                abstentions: Vec::new(),
                missing_inputs: Vec::new(),
            };
            self.referee.apply(Command::Checkup(checkup));
        }
        // Nor does it take a stake while they say that their disks are full.
        self.tick(Span::seconds(1));
        self.upload_every_witness();
        self.join(RESCUER, self.market().account(RESCUER).balance, 4);
        let mut idle = 0;
        while self.market().headroom().open_batches > 0 {
            self.tick(Span::seconds(1));
            self.take_custody();
            let assignments = self.assignments();
            assignments.iter().for_each(|lease| self.prove(lease));
            idle = if assignments.is_empty() { idle + 1 } else { 0 };
            let longest = self.backoffs().max();
            if let Some((backoff, batch)) = longest
                && idle >= IDLE_SECONDS
                && backoff > LONGEST_WAIT
            {
                // That is too long to wait for, but every other batch must still be finished.
                self.abandon_from(batch);
                continue;
            }
            let backoff = longest.map_or(0, |(backoff, _)| backoff.0 as usize / 1_000);
            let is_stuck = idle >= IDLE_SECONDS + backoff;
            assert!(!is_stuck, "a batch is open, a prover is idle, and nothing happens");
        }
        // An abandoned batch keeps in escrow what its leases can still earn.
        let reserved = self.referee.stories.reserved();
        assert!(self.market().supply().escrowed <= reserved, "money is left in escrow");
    }

    /// A job that is failing after its deadline is offered only once in each window, at the least.
    fn backoffs(&self) -> impl Iterator<Item = (Span, BatchId)> {
        let market = self.market();
        market.rollups().flat_map(move |rollup| {
            let name = rollup.registration.name;
            let numbers = (rollup.next_final.0..rollup.next_sequence.0).map(Sequence);
            let open = numbers.filter_map(move |it| market.batch(market.batch_id(name, it)?));
            let failing = open.filter(|it| it.record.late && it.record.failing.is_some());
            failing.map(move |it| {
                (it.record.admission.deadline - it.record.sealed_at, it.record.admission.batch)
            })
        })
    }

    fn abandon_from(&mut self, batch: BatchId) {
        let rollup = self.market().rollup(batch.rollup).expect("it has a batch");
        let data = data_of(self.market(), batch.rollup, batch.sequence);
        let abandon =
            Abandon { rollup: batch.rollup, from: batch.sequence, epoch: rollup.epoch, data };
        self.referee.apply(Command::Abandon(signed(rollup.operator, abandon)));
        let epoch = self.market().rollup(batch.rollup).map(|it| it.epoch);
        assert!(epoch > Some(rollup.epoch), "an operator cannot abandon a failing batch");
    }
}
