//! A coordinator: one of the few nodes that replicate the market and keep its data.
//!
//! [`run`] is the whole program. Inside it is a [`Node`], a plain async API that reaches the world
//! only through its [`Machine`]. A write passes through the modules in this order:
//!
//! | | module | what happens |
//! |---|---|---|
//! | take | `gateway` | the signature is checked, and the market asked whether it could succeed |
//! | vet | `vetting` | a majority check its bytes, sync them to `storage` and sign verdicts |
//! | order | `log` | the request and the verdicts, never the bytes, go through consensus |
//! | decide | `replica` | every node recovers every signer, and applies it to its own market |
//! | tell | `work`, `bulletin`, `storage` | provers and rollups hear what happened, and history is written |
//!
//! Beside these, `clock` commits this node's readings of the time, `membership` carries out changes
//! of members, `strain` asks for less work when queues grow, and `divergence` stops a node whose
//! market differs from the majority's.

mod bulletin;
mod clock;
mod config;
mod divergence;
mod error;
mod gateway;
mod layout;
mod log;
pub mod machine;
mod membership;
mod metrics;
mod node;
mod peers;
mod replica;
mod server;
pub mod storage;
mod strain;
mod vetting;
mod work;

pub use config::{Config, ConfigError, Limits, TlsFiles};
pub use divergence::Divergence;
pub use error::NodeError;
pub use gateway::Feed;
pub use machine::Machine;
pub use node::{Node, Settings};
pub use server::{found, run, serve_connections};
