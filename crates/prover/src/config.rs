//! What a daemon is told to do.

use coppice_market::Amount;

/// What a prover's owner decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// How many jobs to hold at once.
    pub slots: u32,
    /// Stake is topped up to this out of the balance: at the start, and again after a slash.
    /// It falls by what the owner unbonds.
    pub stake_target: Option<Amount>,
}
