//! Registering a rollup.

use coppice_proof::Address;
use coppice_scheduler::RollupTerms;

use super::Movement;
use super::set_program::program_fee;
use crate::{Market, Pot, Reason, Refusal, Registration, Span};

const MAX_WINDOW: Span = Span::seconds(30 * 24 * 60 * 60);

pub(super) fn check(
    operator: Address,
    registration: &Registration,
    market: &Market,
) -> Result<Movement, Refusal> {
    let Market { rollups, rules, ledger, .. } = market;
    let Registration { name, profile, window, backlog_limit, .. } = registration;
    if let Some(taken) = rollups.namesake(*name) {
        return Err(Refusal::RollupExists(taken));
    }
    market.check_takes_work(profile.system)?;
    Refusal::check_range("the window, in milliseconds,", window.0, 1, MAX_WINDOW.0)?;
    let most = rules.max_backlog_limit.into();
    Refusal::check_range("the backlog limit", (*backlog_limit).into(), 1, most)?;
    let amount = rules.registration_fee;
    ledger.check_balance_for_both(operator, amount, program_fee(&profile.settings, rules)?)?;
    Ok(Movement {
        from: Pot::Balance(operator),
        to: Pot::Burnt,
        amount,
        reason: Reason::Registration(*name),
    })
}

/// What the scheduler knows of a rollup.
pub(super) fn terms(registration: &Registration) -> RollupTerms {
    let &Registration { ref profile, window, backlog_limit, thrifty, .. } = registration;
    RollupTerms { system: profile.system, window, hurry: !thrifty, backlog_limit }
}
