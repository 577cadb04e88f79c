//! What a prover does with a lease, as a plan made the moment that the offer arrives.
//!
//! A plan only says what happens when. The simulator turns it into events and the drill into
//! sleeps, so both face the same enemy. Each kind of misbehaviour is a file that changes the
//! honest plan.

mod drag;
mod forge;
mod give_back;
mod sandbag;
mod stall;

use std::sync::Arc;
use std::time::Duration;

use coppice_proof::JobSpan;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::LogNormal;
use serde::{Deserialize, Serialize};

pub use forge::Forgery;

use crate::cast::{Draws, Prover};
use crate::scenario::{ProverGroup, ProvingCosts};

/// How a prover treats one lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conduct {
    /// It proves and delivers.
    Honest,
    /// It goes silent about the lease partway.
    Stall,
    /// It reports progress and never delivers.
    Drag,
    /// It holds a valid proof back until just before expiry.
    Sandbag,
    /// It delivers a bad proof of this kind.
    Forge(Forgery),
    /// It reports that it cannot prove a sound job.
    GiveBack,
}

/// What the prover knows of a job when it is offered, in scenario time.
#[derive(Clone, Copy, Debug)]
pub struct Opportunity {
    /// The time since the run began.
    pub now: Duration,
    /// The job's level.
    pub level: u8,
    /// The job's mean proving time at speed 1.
    pub work: Duration,
    /// How long from now the lease would expire.
    pub expires_in: Duration,
    /// How long from now the lease falls due.
    pub due_in: Duration,
    /// Whether the job is a leaf that nobody can prove.
    pub is_poisoned: bool,
}

/// What will happen to a lease unless it ends first. Times count from the start of the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The outcome of the draw.
    pub conduct: Conduct,
    /// How long this attempt takes this prover.
    pub proving: Duration,
    /// When the proof is sent. If never, the slot stays busy until the lease ends.
    pub delivers_after: Option<Duration>,
    /// When heartbeats stop naming the lease.
    pub silent_after: Option<Duration>,
    /// When the job is given back, in place of a delivery.
    pub gives_back_after: Option<Duration>,
}

impl Plan {
    pub(crate) fn forgery(self) -> Option<Forgery> {
        if let Conduct::Forge(forgery) = self.conduct { Some(forgery) } else { None }
    }

    /// The plan of a prover that works for `delay` at most, and then gives the job back.
    pub(crate) fn given_back_after(self, conduct: Conduct, delay: Duration) -> Self {
        let (proving, gives_back_after) = (self.proving.min(delay), Some(delay));
        Self { conduct, proving, delivers_after: None, silent_after: None, gives_back_after }
    }
}

/// One prover's source of plans.
#[derive(Debug)]
pub struct Character {
    group: Arc<ProverGroup>,
    speed: f64,
    luck: LogNormal<f64>,
    draws: Draws,
}

impl Character {
    /// The character of `prover`, before its first lease.
    pub fn new(prover: &Prover, costs: &ProvingCosts) -> Self {
        let luck = LogNormal::from_mean_cv(1.0, costs.spread);
        Self {
            group: Arc::clone(&prover.group),
            speed: prover.speed,
            luck: luck.expect("the scenario's validation bounds the spread"),
            draws: prover.draws("leases"),
        }
    }

    /// A draw between 0 and 1, for an attack that strikes at random.
    pub(crate) fn chance(&mut self) -> f64 {
        self.draws.random()
    }

    /// Whether its plans depend on [`Opportunity::due_in`], which takes a call to find out.
    pub(crate) fn heeds_due_times(&self) -> bool {
        self.group.give_back > 0.0
    }

    /// Draws the proving time and the conduct for one lease. A poisoned leaf fails halfway.
    pub fn plan(&mut self, job: Opportunity) -> Plan {
        let plan = self.intend(job);
        match plan.conduct {
            Conduct::Honest | Conduct::Sandbag if job.is_poisoned => {
                plan.given_back_after(plan.conduct, plan.proving / 2)
            }
            _ => plan,
        }
    }

    /// Draws whether one try at a job inside a span hangs.
    pub fn stalls_inner(&mut self, now: Duration, level: u8) -> bool {
        let group = &self.group;
        group.stall_inner > 0.0
            && now >= group.from
            && group.levels().contains(&level)
            && self.draws.random_bool(group.stall_inner)
    }

    /// Makes a `plan` for a span. Half of its forgeries then lie inside the span.
    pub fn widen(&mut self, plan: Plan) -> Plan {
        if plan.forgery().is_none() || self.draws.random() {
            return plan;
        }
        let kind = Forgery::IN_SPANS.choose(&mut self.draws).expect("there are four");
        Plan { conduct: Conduct::Forge(*kind), ..plan }
    }

    /// The level by which its conduct on a `span` is drawn: the highest at which it misbehaves, if any.
    pub(crate) fn level_for(&self, span: JobSpan) -> u8 {
        let mut levels = span.row_level()..=span.top.level;
        levels.rfind(|level| self.group.levels().contains(level)).unwrap_or(span.top.level)
    }

    /// Draws the time of one job that has this much `work`.
    pub fn job_time(&mut self, work: Duration) -> Duration {
        work.mul_f64(self.draws.sample(self.luck) / self.speed)
    }

    fn intend(&mut self, job: Opportunity) -> Plan {
        let proving = self.job_time(job.work);
        let delivers_after = Some(proving);
        let honest = Plan {
            conduct: Conduct::Honest,
            proving,
            delivers_after,
            silent_after: None,
            gives_back_after: None,
        };

        let group = &self.group;
        if job.now < group.from || !group.levels().contains(&job.level) {
            return honest;
        }
        // The five chances lie end to end, so that one draw picks at most one of them.
        let mut draw: f64 = self.draws.random();
        let mut falls_in = |chance| {
            draw -= chance;
            draw < 0.0
        };
        if falls_in(group.stall) {
            stall::plan(honest, &mut self.draws)
        } else if falls_in(group.drag) {
            drag::plan(honest)
        } else if falls_in(group.sandbag) {
            sandbag::plan(honest, job)
        } else if falls_in(group.forge) {
            forge::plan(honest, job, &mut self.draws)
        } else if falls_in(group.give_back) {
            give_back::plan(honest, job)
        } else {
            honest
        }
    }
}

#[cfg(test)]
mod tests;
