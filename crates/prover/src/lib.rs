//! The prover daemon.
//!
//! A [`Daemon`] speaks for one machine of one account. It stakes, opens a work stream to any coordinator and
//! announces its slots. Each offer then goes the same way:
//!
//! ```text
//!            ┌─ claim ──────────── granted ─┐
//! offered ───┤                              ├─ deliver ─ won, or discharged
//!            └─ fetch, check, prove, check ─┘
//! ```
//!
//! The work starts while the claim is in flight, and stops as soon as the claim is declined or the
//! lease ends. Heartbeats name every lease that is still making progress. A job that cannot be proved
//! is given back, so that the market offers it again at once. A lease that has expired or was given back
//! late is still proved while that saves its bond: see `session/making_good.rs`.
//!
//! A daemon with [`Caution`] claims large
//! inputs only when they have come and have been checked.
//!
//! In a tight batch the inputs are pushed, and a merge starts on its notice: see `session/notices.rs`.
//!
//! The daemon keeps only large inputs on disk. Every work stream opens with the prover's present
//! offers and leases, so a restart and a change of coordinator are the same thing, and proofs under
//! way survive the latter.
//!
//! It announces only the proof systems that are fit for work, and claims no offer for any other. So
//! a backend that breaks can cost the bonds of the leases in hand, and no more.
//!
//! A lease is on a span, which may be one job. `span` runs its jobs on its slots, and delivers the top's proof.
//! How one job is done is up to an [`Executor`]. This crate has only the [`HonestExecutor`], whose
//! `device` decides when a job may run, and mends the backend after a failure.
//!
//! # Where things are
//!
//! `session` is the one loop, which asks three parts what to do: the `book` of leases in hand,
//! `risk_policy` about which offers to leave alone, and `promises`, which takes no one coordinator's
//! word that a lease has ended. Beside it, `upkeep` keeps the prover staked and announced.

mod book;
mod calibration;
mod config;
mod daemon;
mod decline_reason;
mod device;
mod error;
mod executor;
mod honest;
mod input_cache;
mod job;
mod observer;
mod programs;
mod promises;
mod pushed;
mod retry;
mod risk_policy;
mod session;
mod span;
mod stake_target;
mod upkeep;

pub use calibration::calibrate;
pub use config::Config;
pub use daemon::Daemon;
pub use decline_reason::DeclineReason;
pub use error::DaemonError;
pub use executor::Executor;
pub use honest::HonestExecutor;
pub use job::{GaveUp, Job, LeaseTimes};
pub use observer::{Observer, Step};
pub use retry::until_answered;
pub use risk_policy::Caution;
pub use span::HeldSpan;
