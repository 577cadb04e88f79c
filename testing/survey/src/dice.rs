//! Seeded random draws.

use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, StandardNormal};

/// Each purpose has its own stream, so that a change to one leaves the others' draws as they were.
pub(crate) enum Purpose {
    Scenario,
    NewKeys,
    Reference,
    Variant,
    Gangs,
    Neighbours,
    Obstacle,
    Servers,
}

pub(crate) struct Dice(ChaCha8Rng);

impl Dice {
    pub(crate) fn new(seed: u32, purpose: Purpose) -> Dice {
        let mut generator = ChaCha8Rng::seed_from_u64(seed.into());
        generator.set_stream(purpose as u64);
        Dice(generator)
    }

    /// Log-uniform, rounded to three decimals.
    pub(crate) fn within(&mut self, range: Range<f64>) -> f64 {
        rounded(self.0.random_range(range.start.ln()..range.end.ln()).exp())
    }

    /// Log-uniform, rounded to a whole number.
    pub(crate) fn count(&mut self, least: u32, most: u32) -> u32 {
        self.within(least.into()..most.into()).round() as u32
    }

    pub(crate) fn uniform(&mut self, [least, most]: [f64; 2]) -> f64 {
        self.0.random_range(least..=most)
    }

    pub(crate) fn exponential(&mut self, mean: f64) -> f64 {
        mean * self.0.sample::<f64, _>(Exp1)
    }

    /// Lognormal with a mean of 1 and a standard deviation of `spread`.
    pub(crate) fn lognormal(&mut self, spread: f64) -> f64 {
        let variance = (spread * spread).ln_1p();
        (variance.sqrt() * self.0.sample::<f64, _>(StandardNormal) - variance / 2.0).exp()
    }

    pub(crate) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there is a choice")
    }

    pub(crate) fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }

    pub(crate) fn chance(&mut self, chance: f64) -> bool {
        self.0.random_bool(chance)
    }
}

/// To three decimals, which keeps a scenario's file readable.
pub(crate) fn rounded(value: f64) -> f64 {
    (value * 1_000.0).round() / 1_000.0
}
