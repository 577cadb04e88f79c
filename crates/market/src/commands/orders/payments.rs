//! Money arriving in a balance: from the faucet, or from another account.

use coppice_proof::Address;

use super::{Movement, check_positive};
use crate::ledger::Ledger;
use crate::{Amount, Pot, Reason, Refusal};

pub(super) fn faucet(
    account: Address,
    limit: Option<Amount>,
    ledger: &Ledger,
) -> Result<Movement, Refusal> {
    let limit = limit.ok_or(Refusal::NoFaucet)?;
    let to = Pot::Balance(account);
    let amount = limit.saturating_sub(ledger.amount(to));
    if amount == Amount::ZERO {
        return Err(Refusal::AlreadyFunded { limit });
    }
    if amount > ledger.amount(Pot::Mint) {
        return Err(Refusal::NoFaucet);
    }
    Ok(Movement { from: Pot::Mint, to, amount, reason: Reason::Faucet })
}

pub(super) fn transfer(from: Address, to: Address, amount: Amount) -> Result<Movement, Refusal> {
    check_positive(amount)?;
    let (from, to) = (Pot::Balance(from), Pot::Balance(to));
    Ok(Movement { from, to, amount, reason: Reason::Transfer })
}
