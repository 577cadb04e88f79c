//! The hash that Ethereum's contracts compute.

use derive_more::{Display, FromStr};
use serde::{Deserialize, Serialize};
use sha3::{Digest as _, Keccak256};

use crate::Digest;

/// A Keccak-256 hash.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct Keccak(pub Digest);

impl Keccak {
    /// All zeroes, which contracts take for no hash.
    pub const ZERO: Keccak = Keccak(Digest::ZERO);

    /// Hashes raw bytes.
    pub fn of(bytes: impl AsRef<[u8]>) -> Keccak {
        Keccak(Digest(Keccak256::digest(bytes).into()))
    }

    /// The raw bytes, which are one word of the EVM.
    pub const fn word(self) -> [u8; 32] {
        self.0.0
    }
}
