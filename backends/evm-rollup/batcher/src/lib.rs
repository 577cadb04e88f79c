//! Follows an EVM chain over JSON-RPC, and has a Coppice network prove its blocks.
//!
//! | module | |
//! |---|---|
//! | `node` | the JSON-RPC calls |
//! | `gather`, `sibling` | a leaf's witness |
//! | `batch`, `guest` | a batch's leaves, and the end states and budgets that the zkVM finds for them |
//! | `batcher`, `report` | submitting, verifying, reorgs and restarts |
//! | `proved_batch`, `settlement` | a verified batch's file, and the contract that settles it by its wrapped proof |
//! | `traffic`, `wallet` | transactions for anvil |

mod batch;
mod batcher;
mod gather;
mod guest;
mod node;
mod proved_batch;
mod report;
mod saved_proof;
mod settlement;
mod sibling;
mod traffic;
mod wallet;

pub use batch::{Shape, gather_leaves, write_leaves};
pub use batcher::{Batcher, Options};
pub use gather::{Leaf, gather};
pub use guest::Guest;
pub use node::{Archive, MinedBlock, Node};
pub use proved_batch::{ProvedBatch, WrappedProof};
pub use report::Report;
pub use settlement::{Settlement, deploy, settle};
pub use traffic::{Mined, Traffic};
pub use wallet::Wallet;
