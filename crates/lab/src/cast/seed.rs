//! Independent streams of draws from one seed.

use rand::SeedableRng;
use serde::{Deserialize, Serialize};

/// A stream of draws that is the same on every platform.
pub type Draws = rand_chacha::ChaCha8Rng;

/// The scenario's seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed(pub u64);

impl Seed {
    /// Bytes that depend on the seed, what they are for and whose they are, such as a test key.
    pub fn bytes(self, purpose: &str, number: u64) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.0.to_le_bytes()).update(&number.to_le_bytes());
        hasher.update(purpose.as_bytes()).finalize().into()
    }

    /// The stream for one purpose of one actor.
    pub fn draws(self, purpose: &str, number: u64) -> Draws {
        Draws::from_seed(self.bytes(purpose, number))
    }
}
