//! How a node passes from one release to the next, at one entry of the log: the *switch*.
//!
//! An entry is only ever applied under its own rules. The newest program always starts first, and a
//! program that meets other rules executes the release that has them:
//!
//! | a node | does |
//! |---|---|
//! | has no state of its release, and its anchor shows earlier rules | executes the previous release |
//! | applies the switch | writes a [`handover_file`], and executes the next release |
//! | finds such a file | runs the [`migration`], and goes on after the switch |
//! | is offered a later release's snapshot | executes the next release, which takes that snapshot |
//! | has no state, and is sent earlier entries or an earlier snapshot | executes the previous release |
//!
//! Each release knows only the hand-over from the one before it, so a node that is further behind
//! goes down the chain of programs, and up again.
//!
//! The log, the vote and the watermark stay as they are throughout, so consensus sees only a restart.

pub(crate) mod handover_file;
mod migration;
mod previous;
mod releases;
pub(crate) mod settings;

pub use self::handover_file::{trial_handover, try_migration};
pub(crate) use self::previous::RELEASED_LAYOUTS;
pub use self::previous::{PREVIOUS, Release};
pub use self::releases::{Releases, inherited_key, is_followed, mark_as_followed};
pub use self::settings::own_config_file;
