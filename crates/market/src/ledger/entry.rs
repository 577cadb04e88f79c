//! The ledger as an auditor reads it.

use coppice_proof::{Address, BatchId, RollupName};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Amount, LeaseId, Timestamp};

/// One movement of money. Replaying every entry from serial 0 gives every balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Counts entries from 0, with no gaps.
    pub serial: u64,
    /// The latest that the market's time had ever been when it was made, so this never goes back.
    pub time: Timestamp,
    /// The market's time when it was made, if that was earlier: see [`Entry::made_at`].
    pub corrected_time: Option<Timestamp>,
    /// Where the money left.
    pub from: Pot,
    /// Where it arrived.
    pub to: Pot,
    /// How much.
    pub amount: Amount,
    /// Why.
    pub reason: Reason,
}

impl Entry {
    /// When it was made. After a majority's clocks were ahead, `time` stands still, and this does not.
    pub fn made_at(&self) -> Timestamp {
        self.corrected_time.unwrap_or(self.time)
    }
}

/// A place where money can be.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub enum Pot {
    /// The source of opening balances, the faucet's money and inflows. Nothing returns to it.
    #[display("mint")]
    Mint,
    /// What an account may spend.
    #[display("balance of {_0}")]
    Balance(Address),
    /// What a prover has at risk.
    #[display("stake of {_0}")]
    Stake(Address),
    /// Stake on its way out, and still at risk.
    #[display("unbonding stake of {_0}")]
    Unbonding(Address),
    /// A batch's fee, until it is earned or refunded.
    #[display("escrow of {_0}")]
    Escrow(BatchId),
    /// Slashes, and the fees for registrations, orders and handling. Nothing leaves it.
    #[display("burnt")]
    Burnt,
    /// One from a later version, as a client sees it. The market never makes it.
    #[display("unknown")]
    Unknown,
    /// All that the bridge's contract has been told to pay an address. Nothing leaves it.
    #[display("cash-outs to {_0}")]
    CashedOut(Address),
}

impl Pot {
    /// The account that owns it, if one does.
    pub fn account(&self) -> Option<Address> {
        match *self {
            Pot::Balance(account) | Pot::Stake(account) | Pot::Unbonding(account) => Some(account),
            Pot::Mint | Pot::Escrow(_) | Pot::Burnt | Pot::Unknown | Pot::CashedOut(_) => None,
        }
    }
}

/// Why money moved.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// An opening balance.
    #[display("genesis")]
    Genesis,
    /// The faucet.
    #[display("faucet")]
    Faucet,
    /// A payment between accounts.
    #[display("transfer")]
    Transfer,
    /// Stake was deposited.
    #[display("stake")]
    Stake,
    /// Stake began to unbond.
    #[display("unbond")]
    Unbond,
    /// Unbonded stake was withdrawn.
    #[display("withdrawal")]
    Withdrawal,
    /// A rollup was registered.
    #[display("registration of {_0}")]
    Registration(RollupName),
    /// A batch was admitted.
    #[display("fee")]
    Fee,
    /// What was left of a fee at finality. An abandoned batch has up to two refunds.
    #[display("refund")]
    Refund,
    /// A lease won its job.
    #[display("reward for {_0}")]
    Reward(LeaseId),
    /// A lease expired or forged. One slash makes two entries if it reaches unbonding stake.
    #[display("slash for {_0}")]
    Slash(LeaseId),
    /// An order had to be paid for.
    #[display("order fee")]
    OrderFee,
    /// A batch was admitted, and its bytes and checks were paid for.
    #[display("handling fee for {_0}")]
    HandlingFee(BatchId),
    /// One from a later version, as a client sees it. The market never makes it.
    #[display("unknown")]
    Unknown,
    /// The fee for the space of this rollup's program.
    ProgramFee(RollupName),
    /// The bridge's contract took tokens, as its deposit with this number.
    #[display("deposit {_0}")]
    Deposit(u64),
    /// Money left for the bridge's contract.
    #[display("cash-out")]
    CashOut,
}
