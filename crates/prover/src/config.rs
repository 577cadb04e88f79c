//! What a daemon is told to do.

use coppice_client::Signer;
use coppice_market::Amount;
use std::path::PathBuf;
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

use crate::input_cache::InputCache;
use crate::risk_policy::RiskPolicy;
use crate::session::Session;
use crate::upkeep::Upkeep;
use crate::{Caution, Executor, Observer};

/// What a prover's owner decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// How many jobs to hold at once.
    pub slots: u32,
    /// Stake is topped up to this out of the balance: at the start, and again after a slash.
    pub stake_target: Option<Amount>,
}
