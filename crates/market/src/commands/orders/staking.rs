//! Stake goes in at once and comes out in two steps, so that nobody can leave ahead of a slash.

use coppice_proof::Address;

use super::{Movement, check_positive};
use crate::{AccountView, Amount, Bonded, Pot, Reason, Refusal, Span};

pub(super) fn stake(account: Address, amount: Amount) -> Result<Movement, Refusal> {
    check_positive(amount)?;
    let (from, to) = (Pot::Balance(account), Pot::Stake(account));
    Ok(Movement { from, to, amount, reason: Reason::Stake })
}

pub(super) fn unbond(
    account: Address,
    state: &AccountView,
    amount: Amount,
) -> Result<Movement, Refusal> {
    check_positive(amount)?;
    let free = state.stake - state.bonded;
    if amount > state.stake {
        return Err(Refusal::InsufficientStake { needed: amount, available: free });
    }
    if amount > free {
        return Err(Refusal::StakeBonded(Bonded::Unbond { free }));
    }
    let (from, to) = (Pot::Stake(account), Pot::Unbonding(account));
    Ok(Movement { from, to, amount, reason: Reason::Unbond })
}

/// What stays must cover `at_risk`: the slashes if every open offer and lease ended in a forgery.
pub(super) fn withdraw(
    account: Address,
    state: &AccountView,
    amount: Amount,
    delay_left: Span,
    at_risk: Amount,
) -> Result<Movement, Refusal> {
    check_positive(amount)?;
    if amount > state.unbonding {
        return Err(Refusal::NotUnbonded { unbonded: state.unbonding });
    }
    if delay_left > Span(0) {
        return Err(Refusal::StillUnbonding { retry_after: delay_left });
    }
    let free = (state.stake + state.unbonding).saturating_sub(at_risk);
    if amount > free {
        return Err(Refusal::StakeBonded(Bonded::Withdraw { at_risk, free }));
    }
    let (from, to) = (Pot::Unbonding(account), Pot::Balance(account));
    Ok(Movement { from, to, amount, reason: Reason::Withdrawal })
}
