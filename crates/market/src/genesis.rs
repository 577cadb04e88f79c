//! The state in which a market starts.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, SystemName};
use serde::{Deserialize, Serialize};

use crate::{Amount, Member, Rules, Span};

/// Everything that two markets must share in order to stay identical.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The network's constants.
    pub rules: Rules,
    /// The founding coordinators.
    pub coordinators: Vec<Member>,
    /// The proof systems that a rollup may pick.
    pub systems: BTreeSet<SystemName>,
    /// Opening balances.
    pub balances: BTreeMap<Address, Amount>,
    /// What the faucet tops an account's balance up to, if there is a faucet.
    pub faucet: Option<Amount>,
}

/// Why a genesis cannot start a market.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    /// A list is empty, or a rule is zero.
    #[error("`{0}` must not be empty or zero")]
    Missing(&'static str),
    /// A share of the minimum stake caps every bond, and here it rounds down to nothing.
    #[error("`minimum_stake` is too small for a lease to have a bond; raise it")]
    NothingAtStake,
    /// A count of the scheduler is zero, or above this limit.
    #[error("`rules.scheduler.{0}` must be between 1 and {1}")]
    Scheduler(&'static str, u64),
    /// The supply does not fit in an [`Amount`].
    #[error("the opening balances add up to more than {}; lower them", u64::MAX)]
    TooMuchMoney,
}

impl Genesis {
    /// Checks what the market will take for granted.
    pub fn validate(&self) -> Result<(), GenesisError> {
        let rules = &self.rules;
        let required = [
            ("coordinators", !self.coordinators.is_empty()),
            ("systems", !self.systems.is_empty()),
            ("speedup", rules.speedup > 0),
            ("reading_interval", rules.reading_interval > Span::ZERO),
            ("heartbeat_interval", rules.heartbeat_interval > Span::ZERO),
            ("lease_clock_step", rules.lease_clock_step > Span::ZERO),
            ("offer_lifetime", rules.offer_lifetime > Span::ZERO),
            ("verdict_lifetime", rules.verdict_lifetime > Span::ZERO),
        ];
        if let Some((name, _)) = required.into_iter().find(|(_, present)| !present) {
            return Err(GenesisError::Missing(name));
        }
        rules.scheduler.validate().map_err(|(name, most)| GenesisError::Scheduler(name, most))?;
        if rules.largest_leaf_bond() == Amount::ZERO {
            return Err(GenesisError::NothingAtStake);
        }
        let supply = self.balances.values().try_fold(0u64, |sum, amount| sum.checked_add(amount.0));
        supply.map(drop).ok_or(GenesisError::TooMuchMoney)
    }
}
