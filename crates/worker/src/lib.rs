//! A worker: stores and checks proofs and witnesses for one coordinator.
//!
//! A worker holds no market, no log and no coordinator's key. The design is that of Narwhal's workers
//! (Danezis et al., 2022): bytes go to workers, and only digests and votes go through consensus.
//!
//! A coordinator knows each of its workers as a [`Worker`], and the worker knows it as a
//! [`Coordinator`]. A [`LocalWorker`] is a store of [`blobs`] and some [`Checkers`]. It reaches the
//! world only through a [`disk`] and a [`Pool`], so it also runs in a seeded simulation.
//!
//! Clients reach it through a [`Port`]. One worker is built into every coordinator. Any other is a
//! [`Process`] with a [`link`] to its coordinator, and [`run`] is that whole program.

mod api;
pub mod blobs;
mod check;
pub mod disk;
mod gauge;
pub mod link;
mod local;
mod pool;
mod port;
mod process;
mod server;
mod timeouts;

pub use self::api::{Admission, Coordinator, Failure, Finding, Needs, Order, Worker};
pub use self::blobs::Content;
pub use self::check::{Backends, Checkers};
pub use self::gauge::{Claim, Gauge, Watermark};
pub use self::local::{Listing, LocalWorker};
pub use self::pool::Pool;
pub use self::port::Port;
pub use self::process::Process;
pub use self::server::{Config, Threads, WorkerError, cores, run};
