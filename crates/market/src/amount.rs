//! Money.

use derive_more::{Add, AddAssign, Display, FromStr, Sub, SubAssign, Sum};
use serde::{Deserialize, Serialize};

use coppice_proof::scale;

/// An amount of the network's money, in its smallest unit.
///
/// The whole supply fits in one `Amount`, so sums of money that exists cannot overflow. Amounts
/// that a request merely names are compared with a balance before any arithmetic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Add, AddAssign, Sub, SubAssign, Sum, Display, FromStr, Serialize, Deserialize)]
pub struct Amount(pub u64);

impl Amount {
    /// No money.
    pub const ZERO: Amount = Amount(0);

    /// This amount times `numerator / denominator`, rounded down and saturating.
    pub fn scaled(self, numerator: u64, denominator: u64) -> Amount {
        Amount(scale(self.0, numerator, denominator))
    }

    /// The sum of amounts that a stranger names, which need not be money that exists.
    pub fn saturating_add(self, other: Amount) -> Amount {
        Amount(self.0.saturating_add(other.0))
    }

    /// What is left after taking `other`, or nothing.
    pub fn saturating_sub(self, other: Amount) -> Amount {
        Amount(self.0.saturating_sub(other.0))
    }
}
