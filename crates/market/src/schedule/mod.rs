//! Which job goes to which prover, and when a job goes to another one as well.
//!
//! Whenever something happens to a job it is *reviewed*: the policy says whether it wants one more
//! prover, and it joins or leaves the [`Queue`]. After every command, waiting jobs are offered to
//! idle provers from the [`Fleet`] until one or the other runs out.
//!
//! - `race` says when a job wants another prover, within the rollup's `budget`. `strangers` has the
//!   exceptions for provers that have not been measured.
//! - `queue` says which job goes first, `choose` which prover gets it, and `time_limits` for how
//!   long. `room` keeps long jobs from taking every slot.
//! - `learn` keeps each prover's `record`, with the `doubt` that its misses have earned, and each
//!   rollup's `timing`. All of that rests on them.
//! - `report` and `outlook` tell a prover what has been measured, and what follows from it.
//!
//! Nothing here is told how long a proof takes or how provers behave. It is all measured, so the
//! constants are ratios, and the same ones serve proofs of a second and of five minutes.

mod budget;
mod choose;
mod doubt;
mod estimate;
mod fleet;
mod learn;
mod lots;
mod outlook;
mod pace;
mod pool;
mod queue;
mod race;
mod record;
mod report;
mod room;
mod strangers;
mod time_limits;
mod timing;

use coppice_proof::{Address, BatchId, JobId, Position, SystemName};

use self::choose::Choice;
pub(crate) use self::fleet::Fleet;
pub use self::outlook::Outlook;
pub(crate) use self::queue::Queue;
pub(crate) use self::race::Aim;
pub(crate) use self::record::Record;
pub use self::report::{Performance, ProverPage, ProverReport, ProverSummary};
pub(crate) use self::room::Length;
pub(crate) use self::time_limits::TimeLimits;
pub(crate) use self::timing::Timing;
use crate::batch::Batch;
use crate::{Amount, LeaseTime, Market, Policy, Span};

/// What a job wants, as things stand.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Want {
    Prover,
    /// No prover now, but perhaps one at this time.
    Review(LeaseTime),
    /// Nothing, until something happens to one of its leases.
    Nothing,
}

impl Policy {
    /// The most offers and unexpired leases that one job ever has at once.
    pub fn most_live_leases(self) -> usize {
        match self {
            Policy::Race => race::MAX_LIVE_LEASES,
            Policy::Timeout => 1,
            Policy::Duplicate => 2,
        }
    }
}

impl Market {
    /// Queues a new batch's leaves, without giving each a contest yet.
    pub(crate) fn enqueue_leaves(&mut self, id: BatchId) {
        let batch = self.rollups.batch(id);
        self.queue.set_leaf_length(id.rollup, batch.leaf_length());
        for index in 0..batch.depth().leaves() {
            self.queue.set(id.job(Position::leaf(index)), true);
        }
    }

    /// Takes a batch's jobs out of the queue, and leaves only the alarms of their leases.
    pub(crate) fn dequeue_jobs(&mut self, id: BatchId) {
        for job in self.rollups.batch(id).depth().positions().map(|position| id.job(position)) {
            match self.rollups.batch(id).contest(job.position) {
                Some(_) => self.grant(job, Want::Nothing),
                None => self.queue.set(job, false),
            }
        }
    }

    /// Brings a ready job's place in the queue, and its alarm, up to date.
    pub(crate) fn review(&mut self, job: JobId) {
        let batch = self.rollups.batch(job.batch);
        let is_over = !batch.needs_proof(job.position);
        let want = match (batch.contest(job.position), self.rules.policy) {
            _ if is_over => Want::Nothing,
            (None, _) => Want::Prover,
            (Some(contest), _) if self.clock.lease_time() < contest.retry_at => {
                Want::Review(contest.retry_at)
            }
            (Some(contest), policy) if contest.active().count() >= policy.most_live_leases() => {
                Want::Nothing
            }
            (Some(contest), Policy::Race) => self.race(batch, job.position, contest),
            (Some(_), Policy::Timeout | Policy::Duplicate) => Want::Prover,
        };
        self.grant(job, want);
        self.panels.job_changed(job);
        if is_over {
            self.close_if_settled(job.batch);
        }
    }

    fn grant(&mut self, job: JobId, want: Want) {
        self.queue.set(job, want == Want::Prover);
        self.set_alarm(job, if let Want::Review(at) = want { Some(at) } else { None });
    }

    pub(crate) fn make_offers(&mut self) {
        let mut systems = self.queue.systems_waiting();
        while let Some(system) = self.queue.least_served(&systems) {
            if self.fleet.pool(system).is_empty()
                || !self.can_check(system)
                || !self.make_offer(system)
            {
                systems.retain(|&other| other != system);
            }
        }
    }

    /// Whether the coordinators could check one more of this system's proofs.
    fn can_check(&self, system: SystemName) -> bool {
        let horizon = || self.clock.lease_time() + self.rules.check_burst();
        self.has_time_to_check() && self.checkers.have_time(system, horizon)
    }

    /// Deals with the job at the head of the queue, and says whether to go on to the next.
    fn make_offer(&mut self, system: SystemName) -> bool {
        let slots = self.fleet.totals_for(system).slots;
        let Some(job) = self.queue.next(system, slots) else { return false };
        let mut lots = self.fleet.lots;
        let choice = self.choose(job, &mut lots);
        self.fleet.lots = lots;
        let (prover, on_merit) = match choice {
            Choice::Prover(prover) => (prover, true),
            Choice::Trial(prover) => (prover, false),
            Choice::Wait => return false,
            Choice::Pass => {
                self.rollups.contest_mut(job).passes += 1;
                self.step_aside(job, Span(1));
                return true;
            }
            Choice::Nobody => {
                self.step_aside(job, self.rules.heartbeat_interval);
                return true;
            }
        };

        let batch = self.rollups.batch(job.batch);
        let contest = batch.contest(job.position);
        let is_first_leaf = job.position.is_leaf() && contest.is_none_or(|it| it.next_attempt == 0);
        let is_alone = contest.is_none_or(|contest| contest.trusted().next().is_none());
        let slot_time = self.timing(batch).slot_time(self.reference_time(job));
        self.queue.charge(job.batch.rollup, slot_time);
        let reward = self.reward_for(job, prover);
        self.learn_from_offer(job, is_first_leaf, on_merit.then_some(prover));
        if is_alone {
            self.take_aim(job, is_first_leaf);
        }
        self.offer(job, prover, self.time_limits(job, prover), reward);
        self.review(job);
        true
    }

    /// Offers a job to a prover that the scheduler did not choose, out of its rollup's share.
    pub(crate) fn offer_to(&mut self, job: JobId, prover: Address) {
        let timing = self.timing(self.rollups.batch(job.batch));
        self.queue.charge(job.batch.rollup, timing.slot_time(self.reference_time(job)));
        self.offer(job, prover, self.time_limits(job, prover), self.reward_for(job, prover));
        self.review(job);
    }

    /// Takes a job out of the queue for `span`, so that it does not hold up those behind it.
    fn step_aside(&mut self, job: JobId, span: Span) {
        self.grant(job, Want::Review(self.clock.lease_time() + span));
    }

    /// The reserve waits for races and often loses them, so its jobs pay a premium, or it would pay
    /// to be slower. The premium is fixed with the offer: nothing done to a job can raise it.
    fn reward_for(&self, job: JobId, prover: Address) -> Amount {
        let batch = self.rollups.batch(job.batch);
        let work = batch.manifest.work(job.position);
        let is_in_reserve = self.fleet.pool(batch.profile.system).is_in_reserve(prover);
        self.rules.reward(work)
            + if is_in_reserve { self.rules.premium(work) } else { Amount::ZERO }
    }

    fn timing(&self, batch: &Batch) -> &Timing {
        &self.rollups.get(batch.id().rollup).timing
    }
}
