//! Money arriving in a balance: from the faucet, or from another account.

use coppice_proof::Address;

use super::{Movement, check_positive};
use crate::{Amount, Market, Pot, Reason, Refusal};

impl Market {
    pub(super) fn check_faucet(&self, account: Address) -> Result<Movement, Refusal> {
        let limit = self.faucet.ok_or(Refusal::NoFaucet)?;
        let to = Pot::Balance(account);
        let amount = limit.saturating_sub(self.ledger.amount(to));
        if amount == Amount::ZERO {
            return Err(Refusal::AlreadyFunded { limit });
        }
        if amount > self.ledger.amount(Pot::Mint) {
            return Err(Refusal::NoFaucet);
        }
        Ok(Movement { from: Pot::Mint, to, amount, reason: Reason::Faucet })
    }
}

pub(super) fn transfer(from: Address, to: Address, amount: Amount) -> Result<Movement, Refusal> {
    check_positive(amount)?;
    let (from, to) = (Pot::Balance(from), Pot::Balance(to));
    Ok(Movement { from, to, amount, reason: Reason::Transfer })
}
