//! The SDK for operators and provers.
//!
//! A [`Client`] talks to a network through whichever of its coordinators answers. A [`Signer`] adds
//! a key, and acts for one account. An [`Operator`] adds a rollup, and gets its batches proved.
//! A prover hears of its offers on a [`WorkStream`].
//!
//! It is the only crate of Coppice that a program needs. The types in its calls are in [`market`], [`proof`]
//! and [`protocol`], and [`protocol::keystore`] opens the wallets of the command line.
//!
//! Callers need no retry logic. Every request is safe to send twice, so the client sends the same
//! signed bytes to one coordinator after another until it has an answer, and streams resume from
//! their cursors with no gap and no repeat.
//!
//! Every amount that a read gives is a majority's word, unless the client is [trusting one](Client::trusting_one).
//!
//! An order, a batch, an abandon or a consent ends in one of three ways. No one coordinator decides
//! which.
//!
//! | result | meaning |
//! |---|---|
//! | `Ok` | A majority of the members says that this very request has applied |
//! | [`Error::Api`] | A majority refused it, and no copy of it can ever apply |
//! | [`Error::Unreachable`], [`Error::Unsettled`] | It may have applied, or may yet. Make the same call again, on the same signer or a clone, and it applies once |
//!
//! ```no_run
//! # use coppice_client::{Client, Operator, Signer};
//! # use coppice_client::market::Registration;
//! # use coppice_client::proof::Transactions;
//! # async fn example(key: coppice_client::protocol::Key, terms: Registration) -> anyhow::Result<()> {
//! let client = Client::new([
//!     "https://0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed@oak.example:7400",
//!     "https://0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359@ash.example:7400",
//!     "https://0xdbF03B407c01E7cD3CBea99509d93f8DDDC8C6FB@elm.example:7400",
//! ])?;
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

mod agreed_ledger;
mod attendance;
mod bridge;
mod certificate;
mod client;
mod doubts;
mod electorate;
mod eras;
mod error;
mod expiry;
mod fence;
mod finality;
mod lists;
mod lookahead;
mod majority;
mod membership;
mod news;
mod notes;
mod operator;
mod orders;
mod orphans;
mod own_batches;
mod pipeline;
mod programs;
mod pushes;
mod quote;
mod read;
mod refill;
mod rules;
mod seal_time;
mod seen_history;
mod sending;
mod settle;
mod signatures;
mod signer;
mod span_proof;
mod start;
mod stream_calls;
mod superseding;
mod terms;
mod transport;
mod trusted_profiles;
mod upload_line;
mod uploads;
mod watch;
mod work;
mod write;

pub use bytes::Bytes;
pub use client::{Builder, Client};
pub use coppice_market as market;
pub use coppice_proof as proof;
pub use coppice_protocol as protocol;
pub use error::Error;
pub use finality::ExpectedProof;
pub use lists::BatchLeases;
pub use majority::AgreedRollup;
pub use operator::{Operator, VerifiedProof};
pub use pushes::Pushes;
pub use refill::Refill;
pub use sending::BatchOptions;
pub use signer::Signer;
pub use span_proof::SpanProof;
pub use transport::{Connection, Dial, Roots, Tcp};
pub use uploads::{UploadProgress, WitnessUpload};
pub use work::WorkStream;
