//! A worker: stores and checks proofs for one coordinator.
//!
//! A worker has no market, no log and no coordinator's key. It is a store of [`blobs`], a [`Gauge`] of
//! free space, and [`Checkers`]. It reaches the world only through a [`disk`] and a [`ThreadPool`],
//! so it also runs in a seeded simulation. One worker is built into every coordinator.
//!
//! Any other worker is a [`Process`], which [`server`] runs on a real machine. Its [`link`] carries the
//! calls of [`Worker`] and [`Coordinator`], and its [`Port`] serves provers.

mod api;
pub mod blobs;
mod check;
pub mod disk;
mod gauge;
mod hops;
pub mod link;
mod local;
mod port;
mod process;
pub mod server;
mod staging;
mod thread_pool;
mod transfers;

pub use self::api::{
    Abstention, Answer, Checked, Coordinator, Lane, LocatedInputs, LocatedPush, Origin, Screening,
    Source, Sweep, Transport, Worker, WorkerStatus,
};
pub use self::check::{Amended, Backends, CheckLoad, Checker, Checkers, Customer};
pub use self::gauge::{Claim, Duty, Gauge, Threshold};
pub use self::hops::{Cargo, Hop, Hops};
pub use self::local::{LocalWorker, Parts};
pub use self::port::Port;
pub use self::process::Process;
pub use self::staging::Staged;
pub use self::thread_pool::{ThreadPool, stop_in_background};
pub use self::transfers::until_sent;
