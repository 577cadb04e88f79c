//! What stands between a network and its contracts, outside every coordinator.
//!
//! A [`Settler`] carries a rollup's certificates to its contract, a [`Relay`] carries balance sheets to
//! the bridge, and a [`Watcher`] checks those that arrive. None keeps a file. Each has a `step` that looks
//! at the chain once, and may be dropped, or fail and be called again, at any point.

mod deploy;
mod error;
mod lineage;
mod relay;
mod settler;
mod watcher;

pub use self::deploy::{Deployed, RollupParties, deploy_rollup};
pub use self::error::Error;
pub use self::relay::{Relay, RelayStep, Sheets};
pub use self::settler::{Settled, Settler, SettlerStep};
pub use self::watcher::{Findings, Testimony, Watcher, Witnesses, Word};
