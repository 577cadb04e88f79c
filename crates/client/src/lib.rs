//! The SDK for operators and provers.
//!
//! A [`Client`] talks to a network through whichever of its coordinators answers. A [`Signer`] adds
//! a key, and acts for one account. An [`Operator`] adds a rollup, and gets its batches proved.
//! A prover hears of its offers on a [`WorkStream`].
//!
//! Callers need no retry logic. Every request is safe to send twice, so the client sends the same
//! signed bytes to one coordinator after another until it has an answer, and streams resume from
//! their cursors with no gap and no repeat. An error is either the network's own answer or
//! [`Error::Unreachable`].
//!
//! ```no_run
//! # use coppice_client::{Client, Operator, Signer};
//! # use coppice_market::Registration;
//! # use coppice_proof::Transactions;
//! # async fn example(key: coppice_protocol::Key, terms: Registration) -> anyhow::Result<()> {
//! let client = Client::new(["https://oak.example:7400", "https://ash.example:7400"])?;
//! let start = terms.start;
//! let mut operator = Operator::register(Signer::new(client, key), terms).await?;
//!
//! let transactions = Transactions::new(["alice pays bob", "bob pays carol"])?;
//! let sequence = operator.submit(&transactions).await?.batch.sequence;
//! operator.wait_final(sequence).await?;
//! let proof = operator.verified_proof(sequence, start, &transactions).await?;
//! println!("{} bytes take the rollup to {}", proof.bytes.len(), proof.end);
//! # Ok(())
//! # }
//! ```

mod client;
mod errands;
mod error;
mod lists;
mod membership;
mod operator;
mod program;
mod quote;
mod read;
mod signer;
mod timeouts;
mod transport;
mod watch;
mod witness;
mod work;
mod workers;
mod write;

pub use client::{Builder, Client};
pub use error::Error;
pub use operator::{BatchOptions, Operator, VerifiedProof};
pub use signer::Signer;
pub use transport::{Connection, Dial, Roots, Tcp};
pub use work::WorkStream;
