//! Money entering or leaving a balance: by the faucet, between accounts, or for the bridge.

use coppice_proof::Address;

use super::{Movement, check_positive};
use crate::ledger::Ledger;
use crate::{Amount, Bridge, Pot, Reason, Refusal};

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

/// Only a balance can leave. Stake comes back to that once nothing can slash it: see [`super::staking`].
pub(super) fn cash_out(
    from: Address,
    to: Address,
    amount: Amount,
    bridge: Option<&Bridge>,
) -> Result<Movement, Refusal> {
    bridge.ok_or(Refusal::NoBridge)?.check_payable(to)?;
    check_positive(amount)?;
    let (from, to) = (Pot::Balance(from), Pot::CashedOut(to));
    Ok(Movement { from, to, amount, reason: Reason::CashOut })
}

/// Nobody has a key to an address that the bridge cannot pay, so a balance there could never leave.
pub(super) fn transfer(
    from: Address,
    to: Address,
    amount: Amount,
    bridge: Option<&Bridge>,
) -> Result<Movement, Refusal> {
    bridge.map_or(Ok(()), |it| it.check_payable(to))?;
    check_positive(amount)?;
    let (from, to) = (Pot::Balance(from), Pot::Balance(to));
    Ok(Movement { from, to, amount, reason: Reason::Transfer })
}
