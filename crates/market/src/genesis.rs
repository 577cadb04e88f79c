//! The state in which a market starts.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, SystemName};
use serde::{Deserialize, Serialize};

use crate::provers::MAX_MACHINES_KEPT;
use crate::{Amount, BridgeFounding, Member, Rules, Span};

/// The highest `max_slots`. A prover's slots are summed over its machines in 32 bits.
pub const MAX_SLOTS: u32 = 1 << 20;
const _: () = assert!(MAX_SLOTS.checked_mul(MAX_MACHINES_KEPT as u32).is_some());
/// The highest `max_span_height`. An offer lists every job of its span, and must fit in one message.
const MAX_SPAN_HEIGHT: u8 = 7;
/// The lowest `work_scale`. Paces are in millionths too, and need two digits to tell machines apart.
const LEAST_WORK_SCALE: u64 = 100;
/// The highest `price_ceiling`. It is all that bounds what false work can make others pay.
const MOST_PRICE_CEILING: u64 = 10 * Rules::FIXED_PRICE;
/// The longest time that a rule may name. The coordinators and the provers set timers by them.
const LONGEST_SPAN: Span = Span::seconds(366 * 24 * 60 * 60);

/// Everything that two markets must share in order to stay identical.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The rules until the first amendment.
    pub rules: Rules,
    /// The founding coordinators.
    pub coordinators: Vec<Member>,
    /// The proof systems that a rollup may pick.
    pub systems: BTreeSet<SystemName>,
    /// Those among them whose final proof is the root's proof, so that a span need deliver no other.
    pub span_systems: BTreeSet<SystemName>,
    /// Opening balances.
    pub balances: BTreeMap<Address, Amount>,
    /// What the faucet tops an account's balance up to, if there is a faucet.
    pub faucet: Option<Amount>,
    /// The contract whose tokens are the network's money. Without one, that is play money.
    pub bridge: Option<BridgeFounding>,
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
    /// A rule is so large that what is worked out from it could overflow.
    #[error("lower `{0}` to at most {1}")]
    TooLarge(&'static str, u64),
    /// A system's work scale is out of range.
    #[error("`work_scale.{0}` is in millionths, and must be between {LEAST_WORK_SCALE} and {most}", most = Rules::FULL_WORK_SCALE)]
    WorkScale(SystemName),
    /// The price ceiling is out of range.
    #[error("`price_ceiling` is a multiple of `price`, in millionths, and must be between {least} and {MOST_PRICE_CEILING}", least = Rules::FIXED_PRICE)]
    PriceCeiling,
    /// A work scale is for a system that the network lacks.
    #[error("`work_scale.{0}` is for no proof system of this network; check the name")]
    UnknownSystem(SystemName),
    /// The supply does not fit in an [`Amount`].
    #[error("the opening balances add up to more than {}; lower them", u64::MAX)]
    TooMuchMoney,
    /// A bridged network would have money that no tokens stand behind.
    #[error("a network with a bridge has only the money that comes through it; remove `{0}`")]
    PlayMoney(&'static str),
    /// One member's failure would end a bridged network, or one member could take its tokens.
    #[error("a network with a bridge needs at least three coordinators; list more")]
    TooFewForBridge,
}

impl Genesis {
    /// Checks what the market will take for granted.
    pub fn validate(&self) -> Result<(), GenesisError> {
        if self.coordinators.is_empty() {
            return Err(GenesisError::Missing("coordinators"));
        }
        if self.systems.is_empty() {
            return Err(GenesisError::Missing("systems"));
        }
        self.check_bridge()?;
        self.rules.validate()?;
        self.rules.check_systems(&self.systems)?;
        let supply = self.balances.values().try_fold(0u64, |sum, amount| sum.checked_add(amount.0));
        supply.map(drop).ok_or(GenesisError::TooMuchMoney)
    }
}

impl Rules {
    /// The highest `max_batch_bytes`. A job's inputs may be a whole batch, in one response.
    pub const MOST_BATCH_BYTES: u64 = (256 << 20) - (64 << 10);
    /// The highest `max_proof_bytes`. A merge's inputs are two proofs, in one response.
    pub const MOST_PROOF_BYTES: u64 = Self::MOST_BATCH_BYTES / 2;

    /// Checks that every batch and proof fits the API's messages. A market in a simulation sends none.
    pub fn check_message_sizes(&self) -> Result<(), GenesisError> {
        let sizes = [
            ("max_batch_bytes", self.max_batch_bytes, Self::MOST_BATCH_BYTES),
            ("max_proof_bytes", self.max_proof_bytes, Self::MOST_PROOF_BYTES),
        ];
        let excess = sizes.into_iter().find(|(_, value, most)| value > most);
        excess.map_or(Ok(()), |(name, _, most)| Err(GenesisError::TooLarge(name, most)))
    }

    /// Checks that the rules name only these proof `systems`.
    pub(crate) fn check_systems(&self, systems: &BTreeSet<SystemName>) -> Result<(), GenesisError> {
        let unknown = self.work_scale.keys().find(|it| !systems.contains(it));
        unknown.map_or(Ok(()), |&system| Err(GenesisError::UnknownSystem(system)))
    }

    /// Checks what the market takes for granted, of a genesis file's rules and of amended ones.
    pub(crate) fn validate(&self) -> Result<(), GenesisError> {
        let rules = self;
        let required = [
            ("max_slots", rules.max_slots > 0),
            ("max_backlog_limit", rules.max_backlog_limit > 0),
            ("max_batch_bytes", rules.max_batch_bytes > 0),
            ("max_proof_bytes", rules.max_proof_bytes > 0),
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
        if let Some((name, _, most)) =
            limits(rules).into_iter().find(|(_, value, most)| value > most)
        {
            return Err(GenesisError::TooLarge(name, most));
        }
        rules.scheduler.validate().map_err(|(name, most)| GenesisError::Scheduler(name, most))?;
        let allowed = LEAST_WORK_SCALE..=Rules::FULL_WORK_SCALE;
        if let Some((&system, _)) = rules.work_scale.iter().find(|(_, it)| !allowed.contains(it)) {
            return Err(GenesisError::WorkScale(system));
        }
        if !(Rules::FIXED_PRICE..=MOST_PRICE_CEILING).contains(&rules.price_ceiling) {
            return Err(GenesisError::PriceCeiling);
        }
        if rules.largest_leaf_bond() == Amount::ZERO {
            return Err(GenesisError::NothingAtStake);
        }
        Ok(())
    }
}

/// The name, the value and the upper limit of each rule that needs one. Every rule is named here, so
/// that a new one cannot be forgotten.
fn limits(rules: &Rules) -> Vec<(&'static str, u64, u64)> {
    let Rules {
        max_slots,
        max_span_height,
        reading_interval,
        heartbeat_interval,
        lease_clock_step,
        offer_lifetime,
        lease_allowance,
        make_good,
        slash_delay,
        verdict_lifetime,
        unbonding_delay,
        // Prices saturate, and no balance covers one that has.
        price: _,
        // It has a lower limit too.
        price_ceiling: _,
        // It has a limit for each system.
        work_scale: _,
        minimum_stake: _,
        registration_fee: _,
        order_fee: _,
        storage_price: _,
        check_price: _,
        // These are only compared with, or divided by.
        max_backlog_limit: _,
        speedup: _,
        policy: _,
        // `check_message_sizes` bounds these two, and the scheduler checks its own.
        max_batch_bytes: _,
        max_proof_bytes: _,
        scheduler: _,
    } = *rules;
    let spans = [
        ("reading_interval", reading_interval),
        ("heartbeat_interval", heartbeat_interval),
        ("lease_clock_step", lease_clock_step),
        ("offer_lifetime", offer_lifetime),
        ("lease_allowance", lease_allowance),
        ("make_good", make_good),
        ("slash_delay", slash_delay),
        ("verdict_lifetime", verdict_lifetime),
        ("unbonding_delay", unbonding_delay),
    ];
    let spans = spans.into_iter().map(|(name, span)| (name, span.0, LONGEST_SPAN.0));
    let height = ("max_span_height", max_span_height.into(), MAX_SPAN_HEIGHT.into());
    spans.chain([("max_slots", max_slots.into(), MAX_SLOTS.into()), height]).collect()
}
