//! Flags that several commands share, each with what it takes to act on it.

mod backend;
mod backend_names;
mod batch;
mod card;
mod ethereum;
mod keystore;
mod leaf_work;
mod network;
mod node;
mod password;
mod plan;
mod profile;
mod repeats;
mod report;
mod scenario;
mod signer;
mod transactions;

use coppice_market::Span;

pub(crate) use backend::BackendOptions;
pub(crate) use backend_names::misnamed_backend;
pub(crate) use batch::{BatchFlags, PreparedBatch, batch_size_limit};
pub(crate) use card::parse_card;
pub(crate) use ethereum::{BridgeOptions, EthereumOptions, GasOptions, bridge_in, safe_to_repeat};
pub(crate) use keystore::{KeystoreOptions, Wallets, Whose};
pub(crate) use leaf_work::LeafWorkOptions;
pub(crate) use network::NetworkOptions;
pub(crate) use node::NodeOptions;
pub(crate) use password::{PasswordOptions, guard_secrets};
pub(crate) use plan::PlanFile;
pub(crate) use profile::{ProfileOptions, parse_settings, read_program};
pub(crate) use repeats::MeantAbandon;
pub(crate) use report::{ReportOptions, conclude};
pub(crate) use scenario::ScenarioOptions;
pub(crate) use signer::{NOTHING_SENT, OrderOptions, SignerOptions};
pub(crate) use transactions::{FILE_BYTES_PER_BATCH_BYTE, Format, SMALL_FILE_BYTES};

/// Reads `3500ms`, `90s` or `7m30s`.
pub(crate) fn parse_span(text: &str) -> Result<Span, humantime::DurationError> {
    humantime::parse_duration(text).map(Span::from)
}

/// The same in whole seconds, as contracts keep a length of time.
pub(crate) fn parse_seconds(text: &str) -> Result<u32, String> {
    let length = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let seconds =
        u32::try_from(length.as_secs()).ok().filter(|&it| it > 0 && length.subsec_nanos() == 0);
    seconds.ok_or_else(|| "give whole seconds, from 1s to 136 years".into())
}
