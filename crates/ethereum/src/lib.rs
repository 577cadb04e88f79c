//! Reads and calls the contracts of `contracts/` on an Ethereum chain.
//!
//! A [`Chain`] is one Ethereum node, and every read names its [`Block`]. A [`Poster`] sends every
//! transaction. Nothing here keeps a file: what is still to do is read from the chain.
//!
//! What a node does not show may still exist. So an outcome comes from state, or from logs that were
//! checked against it, or else it is unknown.

mod abi;
mod bridge;
mod chain;
mod deploy;
mod deposit;
mod error;
mod freeze;
mod local;
mod logs;
mod node;
mod observe;
mod offer;
mod payout;
mod poster;
mod rollup;
mod sheets;
mod token;
mod transaction;
mod url;

pub use self::bridge::{BridgeReader, BridgeState, BridgeTerms};
pub use self::chain::{Block, Chain};
pub use self::deploy::{deploy_bridge, next_address};
pub use self::deposit::{Deposited, deposit, deposit_each};
pub use self::error::Error;
pub use self::freeze::freeze;
pub use self::local::LocalChain;
pub use self::logs::{Events, lacking};
pub use self::observe::Observer;
pub use self::payout::{PaidOut, Payment, Payout, pay_out};
pub use self::poster::{Draft, Poster, Progress};
pub use self::rollup::{FinalHead, RollupHead, RollupReader, deploy_rollup, deploy_roster};
pub use self::sheets::Posting;
pub use self::token::{deploy_test_token, give_ether, mint, token_balance, token_decimals};
pub use self::transaction::Transaction;
pub use self::url::{InvalidUrl, NodeUrl};
