//! Registering a rollup.

use coppice_proof::Address;

use super::Movement;
use crate::{Market, Pot, Reason, Refusal, Registration};

pub(super) fn check(
    operator: Address,
    registration: &Registration,
    market: &Market,
) -> Result<Movement, Refusal> {
    let (name, amount) = (registration.name, market.rules.registration_fee);
    if let Some(taken) = market.rollups.namesake(name) {
        return Err(Refusal::RollupExists(taken));
    }
    let program_fee = market.check_terms(name, &registration.terms())?;
    market.ledger.check_balance_for_both(operator, amount, program_fee)?;
    Ok(Movement {
        from: Pot::Balance(operator),
        to: Pot::Burnt,
        amount,
        reason: Reason::Registration(name),
    })
}
