//! The rules of one network, and the prices and times that follow from them.

use std::collections::BTreeMap;

use coppice_proof::{
    Declaration, Digest, Leaf, List, Manifest, Position, Profile, SystemName, Tree, Work, scale,
};
use coppice_scheduler::Network;
use serde::{Deserialize, Serialize};

use crate::clock::MAX_LEAD;
use crate::{Amount, Params, Policy, Span};

/// The market's numbers. The genesis file gives the first values, and amendments change them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    /// When a job goes to more than one prover.
    pub policy: Policy,
    /// The least reward for one second of work. [The price](crate::Market::price) rises from here with the load.
    pub price: Amount,
    /// The most that it rises to, as a multiple of that, in millionths.
    pub price_ceiling: u64,
    /// What a proof system's declared work counts as, in millionths, if not as all of it. It is for provers that
    /// are far faster than the reference. Rewards and bonds go by it, and so do times until machines are measured.
    pub work_scale: BTreeMap<SystemName, u64>,
    /// The stake with which a prover may start.
    pub minimum_stake: Amount,
    /// What registering a rollup costs. It is burnt, and keeps names from being free to hoard.
    pub registration_fee: Amount,
    /// What a transfer burns, as does any other order that is not free.
    pub order_fee: Amount,
    /// What a batch burns for each MiB of its data and proofs.
    pub storage_price: Amount,
    /// What a batch burns for each million hashes in the checks of its proofs. A backend's
    /// checks count as a million for each 62.5 ms that it declares.
    pub check_price: Amount,
    /// The largest batch, in bytes.
    pub max_batch_bytes: u64,
    /// The largest proof of one job, in bytes.
    pub max_proof_bytes: u64,
    /// The largest backlog limit that a rollup may register.
    pub max_backlog_limit: u32,
    /// The most jobs that one prover may hold at once.
    pub max_slots: u32,
    /// A lease covers a row of at most two to this power of jobs, and their merges. At zero each lease is one job.
    pub max_span_height: u8,
    /// How many times faster than the reference prover this network's time is meant to run. It is
    /// 1 except in sped-up drills, and only converts [`Work`] to time.
    pub speedup: u32,
    /// How often each coordinator commits a reading of its clock.
    pub reading_interval: Span,
    /// How often a prover tells its coordinator which leases it is working on.
    pub heartbeat_interval: Span,
    /// The most that the lease clock moves in one step.
    pub lease_clock_step: Span,
    /// How long an offer waits for its claim, or longer if claims have been slow to arrive.
    pub offer_lifetime: Span,
    /// What every lease is allowed for the network, on top of its time for proving.
    pub lease_allowance: Span,
    /// For how long after its expiry a valid proof still saves a lease's bond. A longer lease has its own
    /// length again. Zero gives no time at all, as in a late batch, so that a test need not wait for a slash.
    pub make_good: Span,
    /// How soon after that a slash may settle. It waits longer while proofs wait to be checked.
    pub slash_delay: Span,
    /// The longest that a verdict may vouch for stored bytes.
    pub verdict_lifetime: Span,
    /// How long unbonded stake stays within reach of a slash.
    pub unbonding_delay: Span,
    /// The scheduler's numbers.
    pub scheduler: Params,
}

impl Default for Rules {
    fn default() -> Rules {
        Rules {
            policy: Policy::default(),
            price: Amount(1_000),
            price_ceiling: 1_666_666,
            work_scale: BTreeMap::new(),
            minimum_stake: Amount(1_000_000),
            registration_fee: Amount(100_000),
            order_fee: Amount(1_000),
            storage_price: Amount(10_000),
            check_price: Amount(10_000),
            max_batch_bytes: 64 << 20,
            max_proof_bytes: 4 << 20,
            max_backlog_limit: 10_000,
            max_slots: 4_096,
            max_span_height: 5,
            speedup: 1,
            reading_interval: Span(100),
            heartbeat_interval: Span(500),
            lease_clock_step: Span::seconds(1),
            offer_lifetime: Span::seconds(2),
            lease_allowance: Span::seconds(10),
            make_good: Span::seconds(300),
            slash_delay: Span::seconds(10),
            verdict_lifetime: Span::seconds(60),
            unbonding_delay: Span::seconds(120),
            scheduler: Params::DEFAULT,
        }
    }
}

/// What an operator pays for one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchFees {
    /// The escrow: every job's reward and premium, and [`Rules::deposit`]. What is not earned is refunded.
    pub fee: Amount,
    /// What is burnt: see [`Rules::handling_fee`].
    pub handling_fee: Amount,
}

/// The rules by which a batch's escrow was worked out. The batch keeps them through any amendment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tariff {
    pub price: Amount,
    /// Of the batch's proof system.
    work_scale: u64,
    storage_price: Amount,
    check_price: Amount,
    max_proof_bytes: u64,
    /// It is zero if the batch's proof system takes no spans.
    pub max_span_height: u8,
}

impl Tariff {
    pub(crate) fn at_price(self, price: Amount) -> Tariff {
        Tariff { price, ..self }
    }

    /// What `declared` work is billed as.
    pub(crate) fn billed(&self, declared: Work) -> Work {
        Work(scale(declared.0, self.work_scale, Rules::FULL_WORK_SCALE))
    }

    /// What a second of declared work pays. A machine's floor is for that, so no new scale gets round it.
    pub(crate) fn declared_price(&self) -> Amount {
        self.price.scaled(self.work_scale, Rules::FULL_WORK_SCALE)
    }
}

/// The share of a job's reward that is escrowed on top of it, in case it earns the premium.
const PREMIUM_DIVISOR: u64 = 2;
/// The least work that a job is billed as. However small, it holds a slot for a few round trips.
const LEAST_BILLED: Work = Work(200);
/// The fewest bytes that a job is billed as. However short its proof, it leaves records in history.
pub(crate) const LEAST_BILLED_BYTES: u64 = 1 << 10;

impl Rules {
    /// The same rules with every duration divided by `factor`.
    ///
    /// Readings and heartbeats stop at 10 ms, below which they would only load the machine. A
    /// verdict's lifetime and the slash delay cover Raft's own delays, so they keep some real time.
    pub fn sped_up(self, factor: u32) -> Rules {
        let divide =
            |span: Span, floor: u64| span.scaled(1, factor.into()).max(Span(floor).min(span));
        Rules {
            speedup: self.speedup.saturating_mul(factor),
            reading_interval: divide(self.reading_interval, 10),
            heartbeat_interval: divide(self.heartbeat_interval, 10),
            lease_clock_step: divide(self.lease_clock_step, 20),
            offer_lifetime: divide(self.offer_lifetime, 1),
            lease_allowance: divide(self.lease_allowance, 1),
            make_good: divide(self.make_good, 1),
            slash_delay: divide(self.slash_delay, 2_000),
            verdict_lifetime: divide(self.verdict_lifetime, 10_000),
            unbonding_delay: divide(self.unbonding_delay, 1),
            scheduler: self.scheduler.sped_up(factor),
            ..self
        }
    }

    /// The [`price_ceiling`](Rules::price_ceiling) at which the price never moves.
    pub const FIXED_PRICE: u64 = 1_000_000;

    /// The most that a second of work can pay.
    pub fn highest_price(&self) -> Amount {
        self.price.scaled(self.price_ceiling, Self::FIXED_PRICE)
    }

    /// The rules for the fee and the rewards of a batch that is admitted at this `price`.
    #[must_use]
    pub fn at_price(&self, price: Amount) -> Rules {
        Rules { price, price_ceiling: Self::FIXED_PRICE, ..self.clone() }
    }

    /// The [`work_scale`](Rules::work_scale) of a system whose work counts as it is declared.
    pub const FULL_WORK_SCALE: u64 = 1_000_000;
    /// What the name of a system's [`work_scale`](Rules::work_scale) starts with, in an amendment.
    pub const WORK_SCALE_PREFIX: &str = "work_scale.";

    /// One system's [`work_scale`](Rules::work_scale).
    pub fn work_scale_of(&self, system: SystemName) -> u64 {
        self.work_scale.get(&system).copied().unwrap_or(Self::FULL_WORK_SCALE)
    }

    /// What the `declared` work of a job of this `system` is billed as.
    pub fn billed(&self, system: SystemName, declared: Work) -> Work {
        self.tariff(system, false).billed(declared)
    }

    pub(crate) fn tariff(&self, system: SystemName, takes_spans: bool) -> Tariff {
        let &Rules { price, storage_price, check_price, max_proof_bytes, .. } = self;
        let work_scale = self.work_scale_of(system);
        let max_span_height = if takes_spans { self.max_span_height } else { 0 };
        Tariff { price, work_scale, storage_price, check_price, max_proof_bytes, max_span_height }
    }

    /// The rules for the rewards, bonds and deposit of a batch with this `tariff`, once that has [billed](Tariff::billed) its work.
    pub(crate) fn at(&self, tariff: Tariff) -> Rules {
        let Tariff { price, storage_price, check_price, max_proof_bytes, .. } = tariff;
        let work_scale = BTreeMap::new();
        Rules { price, work_scale, storage_price, check_price, max_proof_bytes, ..*self }
    }

    pub(crate) fn for_scheduler(&self) -> Network {
        let &Rules { policy, reading_interval: tick, lease_allowance, .. } = self;
        Network { policy, tick, lease_allowance }
    }

    /// The first version of the rules under which a lease can be made good.
    pub const FIRST_VERSION_TO_MAKE_GOOD: u32 = 8;

    /// For how long after a give-back abstentions on its lease count. It outlasts a check that hangs.
    pub const ABSTENTION_WAIT: Span = Span::seconds(120);

    /// How long after expiry a lease is excused at the latest, if a request of its may have come in
    /// time and is still not in the log.
    pub fn longest_slash_delay(&self) -> Span {
        self.slash_delay.scaled(60, 1).max(self.time_to_report())
    }

    /// Ample time for the coordinators' word on an expiry to reach the log. A lease that was excused
    /// any sooner might be a staller's.
    ///
    /// That word takes a few rounds of the log. However many members there are, the lease clock moves
    /// in one round by no more than a reading may be ahead of it.
    pub(crate) fn time_to_report(&self) -> Span {
        let round = MAX_LEAD + self.reading_interval.scaled(2, 1);
        round.scaled(10, 1).max(self.lease_clock_step.scaled(30, 1))
    }

    /// How long provers are given to return after an outage, before their jobs are raced or their
    /// offers lapse. By default it is a client's longest pause between tries, which is 2 s, and a
    /// second to claim and deliver.
    pub(crate) fn time_to_return(&self) -> Span {
        self.lease_clock_step.scaled(3, 1)
    }

    /// How much of the coordinators' time for checks may be offered at once.
    pub fn check_burst(&self) -> Span {
        self.slash_delay.scaled(1, 5)
    }

    /// How long a check may wait for its turn before its coordinator asks for no more work.
    pub fn check_backlog_limit(&self) -> Span {
        self.check_burst().scaled(6, 1)
    }

    /// For how long a prover that has gone out of service can still be drawn for a panel. It
    /// outlasts a partition or a restart, and provers that have gone for good stop counting.
    pub fn longest_absence(&self) -> Span {
        self.time_for(Work(600_000))
    }

    /// The last stretch of a batch's `window`, in which its panel outvotes members that have stalled on
    /// the job. A panel that is drawn for a late batch waits this long for any member.
    pub fn panel_patience(&self, window: Span) -> Span {
        window.scaled(1, 2).clamp(self.longest_absence().scaled(1, 10), self.longest_absence())
    }

    /// How long the bond of a late give-back waits for somebody to prove the job. The operator
    /// chooses the `window`, so beyond ten minutes the bond waits only as long as a rescue takes.
    pub fn bond_wait(&self, window: Span, time_to_due: Span) -> Span {
        window.min(self.time_for(Work(600_000)).max(time_to_due.scaled(2, 1)))
    }

    /// How long the reference prover takes over `work`.
    pub fn time_for(&self, work: Work) -> Span {
        Span(work.0).scaled(1, self.speedup.into())
    }

    /// The reward for a job of this [billed](Rules::billed) `work`, which is never nothing.
    pub fn reward(&self, work: Work) -> Amount {
        self.price.scaled(work.max(LEAST_BILLED).0, 1_000).max(Amount(1))
    }

    /// What a job pays on top of its reward, if it is offered as a race, which it will probably lose.
    pub fn premium(&self, work: Work) -> Amount {
        self.reward(work).scaled(1, PREMIUM_DIVISOR)
    }

    /// What a batch of `data_bytes` costs, given its own `profile`, its `tree` and each job's declared `work`.
    pub fn fees(
        &self,
        profile: &Profile,
        tree: Tree,
        declaration: Option<Declaration>,
        work: impl Fn(Position) -> Work,
        data_bytes: u64,
    ) -> BatchFees {
        let most = |work| self.reward(work).0.saturating_add(self.premium(work).0);
        let billed = tree.positions().map(|job| self.billed(profile.system, work(job)));
        let escrow = billed.map(most).fold(0, u64::saturating_add);
        let deposit = self.deposit(profile, declaration, tree.jobs() as u64);
        BatchFees {
            fee: Amount(escrow).saturating_add(deposit),
            handling_fee: self.handling_fee(profile, tree, declaration, data_bytes),
        }
    }

    /// What a batch of `data_bytes` burns, for what it costs the coordinators to store and check.
    /// Nobody earns it, so an operator that proves its own batches does not get it back.
    /// It pays for a proof of every job. What spans save of that is taken off the rollup's next fees.
    pub fn handling_fee(
        &self,
        profile: &Profile,
        tree: Tree,
        declaration: Option<Declaration>,
        data_bytes: u64,
    ) -> Amount {
        let (jobs, costs) = (tree.jobs() as u64, self.proof_costs(profile, declaration));
        let proof_bytes = jobs * LEAST_BILLED_BYTES.max(costs.billed_bytes);
        let storage = self.price_of_space(data_bytes.saturating_add(proof_bytes));
        storage.saturating_add(self.price_of_checks(costs, jobs))
    }

    /// What a backend's batch keeps in escrow while so many of its `jobs` may yet store a proof. Its
    /// handling fee pays for usual proofs, but the coordinators reserve space for the longest.
    pub fn deposit(
        &self,
        profile: &Profile,
        declaration: Option<Declaration>,
        jobs: u64,
    ) -> Amount {
        let unbilled_bytes = self.proof_costs(profile, declaration).unbilled_bytes;
        self.price_of_space(unbilled_bytes.saturating_mul(jobs))
    }

    pub(crate) fn price_of_space(&self, bytes: u64) -> Amount {
        self.storage_price.scaled(bytes, 1 << 20)
    }

    /// The stake below which a prover gets no offers. It is less than the minimum, so that one
    /// stall does not end a newcomer's career.
    pub fn working_stake(&self) -> Amount {
        self.minimum_stake.scaled(1, 2)
    }

    /// The bond for a job at the full scale: the greatest reward among a merge and the leaves that the job covers.
    /// It is that at a leaf, five times that from level 8, and at most what the working stake covers.
    pub fn bond(
        &self,
        manifest: &Manifest<impl List<Leaf>, impl List<Digest>>,
        position: Position,
    ) -> Amount {
        self.billed_bond(manifest, position, |work| work)
    }

    pub(crate) fn billed_bond(
        &self,
        manifest: &Manifest<impl List<Leaf>, impl List<Digest>>,
        position: Position,
        billed: impl Fn(Work) -> Work,
    ) -> Amount {
        let leaves = manifest
            .tree()
            .leaves_under(position)
            .map(|index| manifest.work(Position::leaf(index)));
        let dearest = self.reward(billed(leaves.fold(manifest.merge_work, Work::max)));
        let base = dearest.min(self.largest_leaf_bond());
        base.scaled(u64::from(position.level.min(8)) + 2, 2)
    }

    /// The most that a leaf's bond can be, however dear the job.
    pub fn largest_leaf_bond(&self) -> Amount {
        self.working_stake().scaled(1, 5)
    }

    /// What a forgery costs, where an expiry would have cost `bond`.
    pub fn forgery_slash(&self, bond: Amount) -> Amount {
        bond.scaled(10, 1).max(self.minimum_stake)
    }
}
