//! Follows an EVM chain over JSON-RPC, and has a Coppice network prove its blocks.
//!
//! | module | |
//! |---|---|
//! | `node` | the JSON-RPC calls |
//! | `gather`, `sibling` | a leaf's witness |
//! | `batch`, `guest` | a batch's leaves, and the end states and budgets that the zkVM finds for them |
//! | `batcher`, `report` | submitting, verifying, reorgs and restarts |
//! | `traffic`, `wallet` | transactions for anvil |

mod batch;
mod batcher;
mod gather;
mod guest;
mod node;
mod report;
mod saved_proof;
mod sibling;
mod traffic;
mod wallet;

pub use batch::{Shape, gather_leaves, write_leaves};
pub use batcher::{Batcher, Options};
pub use gather::{Leaf, gather};
pub use guest::Guest;
pub use node::{Archive, MinedBlock, Node};
pub use report::Report;
pub use traffic::{Mined, Traffic};
pub use wallet::Wallet;
