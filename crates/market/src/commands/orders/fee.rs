//! What an order costs. Each stays in history for good, and a transfer can open an account that is
//! never forgotten, since forgetting its nonce would let its old orders be replayed.
//!
//! So a transfer always burns the order fee, which also pays for the first few orders of the account
//! that it may open. Looking after one's own stake is free, for as long as that cannot be done
//! without end.

use coppice_proof::Address;

use crate::{Amount, Instruction, Market, Pot, Space};

/// How many orders an account may give before it pays to stake or to name a hot key.
const FREE_ORDERS: u64 = 16;

impl Market {
    /// What `instruction` would burn from the account's balance, if it were its next order.
    pub(super) fn order_fee(&self, account: Address, instruction: &Instruction) -> Amount {
        // A faucet's money is worthless, and a registration has a fee of its own.
        let is_free = matches!(instruction, Instruction::Faucet | Instruction::Register(_))
            || self.is_free_upkeep(account, instruction);
        if is_free { Amount::ZERO } else { self.rules.order_fee }
    }

    /// The disk space that a majority must have for `instruction`. Provers need their free orders
    /// to finish the open batches, and no money buys more of those.
    pub(super) fn space_for_order(&self, account: Address, instruction: &Instruction) -> Space {
        if self.is_free_upkeep(account, instruction) { Space::Short } else { Space::Ample }
    }

    fn is_free_upkeep(&self, account: Address, instruction: &Instruction) -> bool {
        match instruction {
            Instruction::Faucet | Instruction::Register(_) | Instruction::Transfer { .. } => false,
            Instruction::Stake(_)
            | Instruction::Unbond(_)
            | Instruction::Withdraw(_)
            | Instruction::Authorize(_) => {
                self.is_a_way_out(account, instruction) || self.has_a_free_order(account)
            }
        }
    }

    /// An empty balance must never trap stake, or keep a stolen key in power. None of these can be
    /// given twice in a row, since each leaves nothing to undo.
    fn is_a_way_out(&self, account: Address, instruction: &Instruction) -> bool {
        match *instruction {
            Instruction::Unbond(amount) => amount == self.free_stake(account),
            Instruction::Withdraw(amount) => amount == self.ledger.amount(Pot::Unbonding(account)),
            Instruction::Authorize(None) => self.account_state(account).hot_key.is_some(),
            _ => false,
        }
    }

    /// Each reward and each slash adds one, since a prover may top its stake up after either.
    fn has_a_free_order(&self, account: Address) -> bool {
        let tally = self.provers.find(account).map(|prover| prover.tally).unwrap_or_default();
        let earned = tally.won + tally.expired + tally.forged;
        self.account_state(account).next_nonce < FREE_ORDERS + earned
    }
}
