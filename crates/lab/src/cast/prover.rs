//! One prover daemon: whose it is, how fast it is, and when it is there.

use std::sync::Arc;
use std::time::Duration;

use coppice_proof::MachineName;
use rand::Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use super::{Draws, Seed};
use crate::scenario::{ProverGroup, Scenario, Site};

/// One machine of a prover. [`crate::adversary::Character`] decides what it does with a lease.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prover {
    /// Its place among all the machines of the run.
    pub number: u32,
    /// The number of its account's first machine. The others follow that one.
    pub owner: u32,
    /// Its slots, stake and habits.
    pub group: Arc<ProverGroup>,
    /// How many times faster it is than the reference prover.
    pub speed: f64,
    /// Where it is.
    pub site: Site,
    seed: Seed,
}

/// A stretch of time for which a prover is online.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Visit {
    /// When it connects.
    pub from: Duration,
    /// When it vanishes without notice, if it ever does.
    pub until: Option<Duration>,
}

impl Prover {
    pub(super) fn draw(
        scenario: &Scenario,
        number: u32,
        place: u16,
        group: Arc<ProverGroup>,
    ) -> Self {
        let seed = Seed(scenario.seed);
        let site = scenario.network.site_of_member(group.site.as_ref(), number as usize);
        let [slowest, fastest] = group.speed;
        let speed = seed.draws("speed", number.into()).random_range(slowest..=fastest);
        Self { number, owner: number - u32::from(place), group, speed, site, seed }
    }

    /// Its place among its account's machines.
    pub fn place(&self) -> u16 {
        (self.number - self.owner) as u16
    }

    /// Its name. An account's only machine has none.
    pub fn machine(&self) -> Option<MachineName> {
        let name = || format!("machine-{}", self.place()).parse().expect("it is short");
        (self.group.machines > 1).then(name)
    }

    /// Whether it acts for its account where one machine is enough, as in leaving.
    pub fn is_first(&self) -> bool {
        self.number == self.owner
    }

    /// This prover's own stream of draws for `purpose`.
    pub fn draws(&self, purpose: &str) -> Draws {
        self.seed.draws(purpose, self.number.into())
    }

    /// Its account's stake, in the units of the network's `minimum`.
    pub fn stake(&self, minimum: u64) -> u64 {
        (minimum as f64 * self.group.stake).round() as u64
    }

    /// Its visits in order, from `join` to `leave`: endless for one that comes and goes for ever.
    /// Times online and away are exponential.
    pub(crate) fn visits(&self) -> impl Iterator<Item = Visit> + Send + use<> {
        let ProverGroup { join, leave, uptime, downtime, .. } = *self.group;
        let mut draws = self.draws("presence");
        let mut next = Some(join);
        std::iter::from_fn(move || {
            let from = next.filter(|&from| leave.is_none_or(|leave| from < leave))?;
            let vanishes = uptime.map(|mean| from + mean.mul_f64(draws.sample(Exp1)));
            next = vanishes.map(|gone| gone + downtime.mul_f64(draws.sample(Exp1)));
            Some(Visit { from, until: vanishes.into_iter().chain(leave).min() })
        })
    }
}
