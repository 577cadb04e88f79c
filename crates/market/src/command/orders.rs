//! What an account's owner may order.

use coppice_proof::{Address, Profile, RollupName, Sequence, State};
use serde::{Deserialize, Serialize};

use crate::{Amount, Span};

/// An instruction that only an account's owner may give.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    /// Counts the account's orders from 0, so that each applies once.
    pub nonce: u64,
    /// A random number, which tells it from an equal order under the same nonce. An order that has
    /// none is taken to repeat any such order.
    pub id: Option<u64>,
    /// What to do.
    pub instruction: Instruction,
}

/// What an [`Order`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Instruction {
    /// Tops the balance up from the faucet.
    Faucet,
    /// Pays another account.
    Transfer {
        /// Who is paid.
        to: Address,
        /// How much.
        amount: Amount,
    },
    /// Moves money from the balance into stake.
    Stake(Amount),
    /// Starts the delay after which stake may be withdrawn.
    Unbond(Amount),
    /// Moves unbonded stake back to the balance.
    Withdraw(Amount),
    /// Names the only key that may work and submit batches for this account, or revokes them all.
    Authorize(Option<Address>),
    /// Registers a rollup that this account operates and pays for.
    Register(Registration),
    /// Changes the terms of a rollup that this account operates.
    SetTerms(TermsChange),
    /// Names one more hot key.
    AddHotKey(Address),
    /// Revokes one hot key, and leaves the others at work.
    RevokeHotKey(Address),
    /// Offers a rollup that this account operates to another, in place of any earlier offer.
    OfferRollup {
        /// The rollup.
        rollup: RollupName,
        /// Who may accept it. Leave it out to withdraw the offer.
        to: Option<Address>,
    },
    /// Becomes the operator of a rollup that has been offered to this account.
    AcceptRollup(RollupName),
    /// Takes money out of the balance for good, for the bridge's contract to pay as tokens.
    CashOut {
        /// Who is paid, on Ethereum.
        to: Address,
        /// How much.
        amount: Amount,
    },
}

/// A rollup's next terms. They replace every earlier change from the same number or a later one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TermsChange {
    /// The rollup.
    pub rollup: RollupName,
    /// The first batch that has the terms. It has not been accepted yet.
    pub from: Sequence,
    /// All the terms, with those that stay as they were.
    pub terms: crate::BatchTerms,
}

/// A rollup's terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// Its name, which is its id.
    pub name: RollupName,
    /// How its batches are proved.
    pub profile: Profile,
    /// The state before its first batch.
    pub start: State,
    /// From a batch's seal to its deadline.
    pub window: Span,
    /// The most batches that may be accepted and not yet final.
    pub backlog_limit: u32,
    /// Whether it wants its deadlines met at the least cost, and not the soonest finality.
    pub thrifty: bool,
}
