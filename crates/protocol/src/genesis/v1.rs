//! The keys of a genesis file, with their order and defaults, as release 0.1.0 fixed them.
//!
//! A network's id is the hash of these values, every signature is bound to the id, and released
//! clients refuse an unknown key. So nothing here may change. A rule that is added later starts at its
//! default. If it has a key, that is written and hashed only when it has another value. In `Rules`, but not in `Params`, `speedup` scales that default.

use std::collections::BTreeMap;

use coppice_backend::Pin;
use coppice_market::{Amount, Member, Params, Policy, Ratio, Rules, Span};
use coppice_proof::{Address, StandInConfig, SystemName};
use serde::{Deserialize, Serialize};

use super::GenesisFile;

/// A [`GenesisFile`] as it is written, served and hashed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct GenesisV1 {
    version: u32,
    name: String,
    faucet: Option<Amount>,
    coordinators: Vec<Member>,
    #[serde(default)]
    rules: RulesV1,
    #[serde(default = "default_stand_in")]
    stand_in: StandInConfig,
    #[serde(default)]
    balances: BTreeMap<Address, Amount>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    backends: BTreeMap<SystemName, Pin>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    old_disks: Option<u8>,
}

impl GenesisV1 {
    /// What clients are told of `file`, and hash for its id. They run no rules, so the format that
    /// they see is always 1.
    pub(super) fn for_clients(file: &GenesisFile) -> Self {
        Self { version: 1, ..file.clone().into() }
    }
}

fn default_stand_in() -> StandInConfig {
    StandInConfig { hashes_per_second: 100, max_padding_bytes: 1 << 20, max_check_hashes: 500_000 }
}

/// Converts both ways, field by field, but for a `$later` one that only `$live` has.
macro_rules! mirror {
    ($frozen:ident, $live:ident { $($name:ident),* } without $later:ident) => {
        impl From<$live> for $frozen {
            fn from(live: $live) -> Self {
                Self { $($name: live.$name.into(),)* }
            }
        }

        impl From<$frozen> for $live {
            fn from(frozen: $frozen) -> Self {
                Self { $($name: frozen.$name.into(),)* $later: None }
            }
        }
    };
}

mirror!(
    GenesisV1,
    GenesisFile {
        version,
        name,
        faucet,
        coordinators,
        rules,
        stand_in,
        balances,
        backends,
        old_disks
    } without bridge
);

/// A table of the file, whose keys all have defaults. `$rest` supplies the `later` ones, and the fields that only `$live` has.
macro_rules! table {
    ($frozen:ident for $live:ident { $($name:ident: $type:ty = $default:expr,)* }
     later { $($later:ident: $later_type:ty,)* } else $rest:expr) => {
        #[derive(Clone, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        struct $frozen {
            $($name: $type,)*
            $(#[serde(skip_serializing_if = "Option::is_none")] $later: Option<$later_type>,)*
        }

        impl Default for $frozen {
            fn default() -> Self {
                Self { $($name: $default,)* $($later: None,)* }
            }
        }

        impl From<$live> for $frozen {
            fn from(live: $live) -> Self {
                let first = Self { $($name: live.$name.into(),)* $($later: None,)* };
                Self { $($later: Some(live.$later).filter(|it| *it != $rest(&first).$later),)* ..first }
            }
        }

        #[allow(clippy::needless_update, reason = "the live type may gain fields")]
        impl From<$frozen> for $live {
            fn from(frozen: $frozen) -> Self {
                let rest = &$rest(&frozen);
                Self {
                    $($name: frozen.$name.into(),)*
                    $($later: frozen.$later.unwrap_or_else(|| Clone::clone(&rest.$later)),)*
                    ..Clone::clone(rest)
                }
            }
        }
    };
}

const fn percent(count: u64) -> Ratio {
    Ratio::of(count, 100)
}

table! {
    RulesV1 for Rules {
        policy: Policy = Policy::Race,
        price: Amount = Amount(1_000),
        minimum_stake: Amount = Amount(1_000_000),
        registration_fee: Amount = Amount(100_000),
        order_fee: Amount = Amount(1_000),
        storage_price: Amount = Amount(10_000),
        check_price: Amount = Amount(10_000),
        max_batch_bytes: u64 = 64 << 20,
        max_proof_bytes: u64 = 4 << 20,
        max_backlog_limit: u32 = 10_000,
        max_slots: u32 = 4_096,
        speedup: u32 = 1,
        reading_interval: Span = Span(100),
        heartbeat_interval: Span = Span(500),
        lease_clock_step: Span = Span::seconds(1),
        offer_lifetime: Span = Span::seconds(2),
        lease_allowance: Span = Span::seconds(10),
        slash_delay: Span = Span::seconds(10),
        verdict_lifetime: Span = Span::seconds(60),
        unbonding_delay: Span = Span::seconds(120),
        scheduler: ParamsV1 = ParamsV1::default(),
    } later {
        make_good: Span,
        max_span_height: u8,
        price_ceiling: u64,
        work_scale: BTreeMap<SystemName, u64>,
    } else |rules: &RulesV1| Rules::default().sped_up(rules.speedup.max(1))
}

table! {
    ParamsV1 for Params {
        machine_memory: u64 = 24,
        fleet_memory: u64 = 256,
        batch_memory: u64 = 12,
        quote_margin: Ratio = percent(106),
        held_back: Ratio = percent(200),
        misdeclared: Ratio = percent(125),
        most_correction: Ratio = percent(400),
        initial_deviation: Ratio = percent(10),
        due_linear: Ratio = percent(130),
        due_quadratic: Ratio = percent(500),
        first_due_deviations: Ratio = percent(250),
        unfinished: Ratio = percent(400),
        expiry: Ratio = percent(200),
        first_expiry: Ratio = percent(1_000),
        choked_expiry: Ratio = percent(150),
        choking_misses: Ratio = percent(8),
        timeout_expiry: Ratio = percent(130),
        duplicate_expiry: Ratio = percent(110),
        expiry_growth: Ratio = percent(50),
        most_expiry: Ratio = percent(1_600),
        stall_gain: Ratio = percent(20),
        level_gain: Ratio = percent(2),
        forgery_gain: Ratio = percent(70),
        recovery_gain: Ratio = percent(15),
        low_recovery_gain: Ratio = percent(1),
        forgiven: Ratio = percent(35),
        habit: Ratio = percent(50),
        miss_price: Ratio = percent(600),
        ignore_silence: u8 = 32,
        cushion: Ratio = Ratio::of(42, 1_000),
        hidden_stall: Ratio = percent(30),
        raced_time: Ratio = percent(97),
        well_past: Ratio = percent(16),
        negligible: Ratio = Ratio::of(2, 1_000),
        most_copies: usize = 3,
        overruns_if_hard: usize = 2,
        sound_overdue: Ratio = percent(25),
        useful_copy: Ratio = percent(150),
        budget: Ratio = Ratio::of(49, 1_000),
        most_ease: Ratio = percent(60),
        race_allowance: Ratio = percent(15),
        finish_by: Ratio = percent(85),
        lend_until: Ratio = percent(40),
        urgent_from: Ratio = percent(75),
        share_interval: Span = Span(250),
        usage_memory: Span = Span::seconds(120),
        standing_memory: Span = Span::seconds(900),
        standing_margin: Ratio = percent(125),
        most_standing: Ratio = Ratio::of(95, 300),
        most_booked: Ratio = percent(95),
        room_memory: Span = Span::seconds(900),
        most_headroom: Ratio = percent(25),
        idle_per_work: Ratio = percent(3_000),
        long_job: Ratio = percent(200),
        overlong_job: Ratio = percent(400),
        long_wait: Span = Span::seconds(30),
        very_long_wait: Span = Span::seconds(600),
        least_reserve: Ratio = percent(10),
        worth_waiting: Ratio = percent(85),
        thrift_margin: Ratio = percent(150),
        draws: usize = 32,
        failures_to_draw: usize = 3,
        far_slower: Ratio = percent(250),
        slack_machine: Ratio = percent(125),
        slack_margin: Ratio = percent(150),
        refund: Ratio = percent(100),
        leaves_per_trial: u64 = 8,
        trial_patience: Ratio = percent(75),
        trial_interval: Span = Span::seconds(120),
        outage_trial_interval: Span = Span::seconds(10),
        first_trial_interval: Span = Span::seconds(30),
        most_trial_backoff: Ratio = percent(3_000),
        search_limit: usize = 32,
    } later {} else |_| Params::DEFAULT
}
