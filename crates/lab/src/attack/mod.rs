//! Attacks on the market's money and records, each measured against honest play.
//!
//! An attack adds an attacker to any scenario, and the simulator plays the result twice: once with
//! the attacker behaving, and once with it following its `scheme` from a fifth of the way in.
//! The difference is what the attack costs and what it buys. Both runs also have a few honest
//! newcomers at the minimum stake, who show whether the door stays open.
//!
//! A scheme is stronger than the habits that a scenario file can give a prover: one owner runs all
//! its provers, and sees every offer that the market makes to anyone.

mod arena;
mod books;
pub(crate) mod scheme;
mod schemes;
mod standings;

use coppice_market::Rules;
use rayon::prelude::*;
use serde::Serialize;

use self::arena::Arena;
use self::books::Books;
pub use self::books::{Outcome, Takings};
use self::scheme::Scheme;
pub use self::schemes::Attack;
pub use self::standings::Standings;
use crate::report::Judge;
use crate::scenario::Scenario;
use crate::sim;

/// One attack, beside the same attacker playing honestly.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    /// Which attack.
    pub attack: Attack,
    /// What happened when the attacker behaved.
    pub honest: Outcome,
    /// What happened when it attacked.
    pub hostile: Outcome,
}

impl Attack {
    /// Plays this attack on `scenario`, and the same cast without it.
    pub fn compare(self, scenario: &Scenario, rules: &Rules) -> Comparison {
        let scheme = self.scheme();
        let mut peaceful = Arena::new(scenario);
        scheme.enter(&mut peaceful);
        let mut armed = peaceful.clone();
        scheme.arm(&mut armed);
        let (honest, hostile) =
            rayon::join(|| play(&peaceful, rules, None), || play(&armed, rules, Some(scheme)));
        Comparison { attack: self, honest, hostile }
    }
}

/// Plays each of `attacks` on `scenario`.
pub fn compare_all(attacks: &[Attack], scenario: &Scenario, rules: &Rules) -> Standings {
    Standings {
        baseline: baseline(scenario, rules),
        attacks: attacks.par_iter().map(|attack| attack.compare(scenario, rules)).collect(),
    }
}

/// Plays `scenario` with the newcomers and no attacker.
pub fn baseline(scenario: &Scenario, rules: &Rules) -> Outcome {
    play(&Arena::new(scenario), rules, None)
}

fn play(arena: &Arena, rules: &Rules, scheme: Option<&'static dyn Scheme>) -> Outcome {
    let run = sim::conditions(&arena.scenario, rules);
    let (mut judge, mut books) = (Judge::new(run.clone()), Books::new(arena, rules));
    let attacker = scheme.map(|scheme| sim::Attacker::new(scheme, arena.start()));
    sim::play_against(&run, attacker, |parcel| {
        for observation in parcel {
            books.observe(&observation);
            judge.observe(observation);
        }
    });
    books.close(judge.finish())
}

#[cfg(test)]
mod tests;
