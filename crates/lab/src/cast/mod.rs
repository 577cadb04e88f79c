//! The rollups and provers of one run, drawn from the scenario's seed.
//!
//! The simulator and the drill play the same cast. Every actor draws from a stream of its own, so
//! what one does never changes another's luck, whichever process it lives in.

mod outbox;
mod prover;
mod rollup;
mod seed;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use outbox::{Outbox, Submission};
pub use prover::{Prover, Visit};
pub use rollup::Rollup;
pub(crate) use rollup::is_poisoned;
pub use seed::{Draws, Seed};

use crate::scenario::Scenario;

/// Everyone who takes part in a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cast {
    /// The source of every draw.
    pub seed: Seed,
    /// The rollups, in the order of the file.
    pub rollups: Vec<Rollup>,
    /// Every machine of every prover, in the order of the file. A machine's number is its index.
    pub provers: Vec<Prover>,
}

impl Cast {
    /// Draws the cast of a valid scenario.
    pub fn draw(scenario: &Scenario) -> Self {
        let seed = Seed(scenario.seed);
        let rollups = scenario.rollups.iter().flat_map(|group| Rollup::all_of(group, scenario));
        let machines = scenario
            .provers
            .iter()
            .flat_map(|group| std::iter::repeat_n(Arc::new(group.clone()), group.count as usize))
            .flat_map(|group| (0..group.machines).map(move |place| (place, Arc::clone(&group))));
        let provers = (0..).zip(machines);
        let provers =
            provers.map(|(number, (place, it))| Prover::draw(scenario, number, place, it));
        Self { seed, rollups: rollups.collect(), provers: provers.collect() }
    }

    /// The numbers, ascending, of the machines of the `share` of all provers that the scenario's
    /// `fault`th fault cuts off.
    pub(crate) fn provers_cut_by(&self, fault: usize, share: f64) -> Vec<usize> {
        let farms = Vec::from_iter(self.provers.chunk_by(|one, next| one.owner == next.owner));
        let count = (farms.len() as f64 * share).round() as usize;
        let mut draws = self.seed.draws("fault", fault as u64);
        let mut cut = rand::seq::index::sample(&mut draws, farms.len(), count).into_vec();
        cut.sort_unstable();
        cut.into_iter().flat_map(|farm| farms[farm]).map(|it| it.number as usize).collect()
    }
}

#[cfg(test)]
mod tests;
