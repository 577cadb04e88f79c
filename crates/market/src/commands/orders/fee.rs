//! What an order costs. Each stays in history for good, and a transfer can open an account that is
//! never forgotten, since forgetting its nonce would let its old orders be replayed.
//!
//! So a transfer always burns the order fee, which also pays for the first few orders of the account
//! that it may open. Looking after one's own stake is free, for as long as that cannot be done
//! without end.

use crate::{AccountView, Amount, Instruction, Rules, Space, Tally};

/// How many orders an account may give before it pays to stake or to name a hot key.
const FREE_ORDERS: u64 = 16;

/// What `instruction` would burn from the account's balance if it were its next order, and the disk
/// space that a majority must have for it. `tally` is the account's record as a prover.
pub(super) fn cost(
    instruction: &Instruction,
    account: &AccountView,
    tally: Tally,
    rules: &Rules,
) -> (Amount, Space) {
    match instruction {
        // A faucet's money is worthless, and a registration has a fee of its own.
        Instruction::Faucet | Instruction::Register(_) => (Amount::ZERO, Space::Ample),
        Instruction::CashOut { .. } if is_a_way_out(instruction, account) => {
            (Amount::ZERO, Space::Short)
        }
        Instruction::Transfer { .. }
        | Instruction::CashOut { .. }
        | Instruction::SetTerms(_)
        | Instruction::OfferRollup { .. }
        | Instruction::AcceptRollup(_) => (rules.order_fee, Space::Ample),
        // A thief must never keep its power. This happens once for each key that was named.
        Instruction::Authorize(None) if account.hot_key.is_some() => (Amount::ZERO, Space::Full),
        Instruction::RevokeHotKey(_) => (Amount::ZERO, Space::Full),
        // An amendment's notice runs on while the disks are full, and lets every prover leave first. Staking
        // needs space, so this happens once for each account, and again only after a bond has come back.
        Instruction::Unbond(_) if is_a_way_out(instruction, account) => (Amount::ZERO, Space::Full),
        Instruction::Stake(_)
        | Instruction::Unbond(_)
        | Instruction::Withdraw(_)
        | Instruction::AddHotKey(_)
        | Instruction::Authorize(_) => {
            // Provers need their free orders to finish the open batches, and no money buys more.
            let is_free = is_a_way_out(instruction, account) || has_a_free_order(account, tally);
            if is_free { (Amount::ZERO, Space::Short) } else { (rules.order_fee, Space::Ample) }
        }
    }
}

/// No fee, however it is amended, may trap money. None of these can be given twice in a row,
/// since each leaves nothing to undo.
fn is_a_way_out(instruction: &Instruction, account: &AccountView) -> bool {
    match *instruction {
        Instruction::Unbond(amount) => amount == account.stake - account.bonded,
        Instruction::Withdraw(amount) => amount == account.unbonding,
        Instruction::CashOut { amount, .. } => amount == account.balance,
        _ => false,
    }
}

/// Each reward and each slash adds one, since a prover may top its stake up after either.
fn has_a_free_order(account: &AccountView, tally: Tally) -> bool {
    account.next_nonce < FREE_ORDERS + tally.won + tally.expired + tally.forged
}
