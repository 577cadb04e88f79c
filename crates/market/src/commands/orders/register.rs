//! Registering a rollup.

use std::collections::BTreeSet;

use coppice_proof::{Address, Declaration, MAX_PROGRAM_BYTES, SystemName};
use coppice_scheduler::RollupTerms;

use super::Movement;
use crate::ledger::Ledger;
use crate::rollup::Rollups;
use crate::{
    Declared, Instruction, Market, Pot, Reason, Receipt, Refusal, Registration, Rules, Span,
};

const MAX_WINDOW: Span = Span::seconds(30 * 24 * 60 * 60);

impl Market {
    pub(crate) fn register(&mut self, declared: Declared) -> Result<Receipt, Refusal> {
        let Declared { signed, declaration, voters } = declared;
        let Instruction::Register(registration) = signed.request.instruction.clone() else {
            return Err(Refusal::VerdictMismatch);
        };
        let (fee, movement) = self.check_order(&signed)?;
        self.check_voters(&voters)?;
        let (declaration, operator) = (within_limits(declaration, &self.rules)?, signed.account);
        let program_fee = self.rules.program_fee(&declaration);
        self.ledger.check_balance_for_both(operator, self.rules.registration_fee, program_fee)?;
        self.execute(signed, fee, movement);
        let reason = Reason::ProgramFee(registration.name);
        self.pay(Pot::Balance(operator), Pot::Burnt, program_fee, reason);
        self.scheduler.add_rollup(registration.name, terms(&registration));
        self.rollups.register(registration, declaration, operator);
        Ok(Receipt::Applied)
    }

    /// A declaration follows from its profile alone, so a vote for one never goes stale.
    pub(super) fn check_voters(&self, voters: &[Address]) -> Result<(), Refusal> {
        match self.clock.quorum().shortfall(0, |member| voters.contains(&member)) {
            None => Ok(()),
            Some((live, needed)) => Err(Refusal::TooFewVerdicts { live, needed }),
        }
    }
}

/// A proof that the network would refuse for its size would cost an honest prover its bond.
fn within_limits(mut declaration: Declaration, rules: &Rules) -> Result<Declaration, Refusal> {
    let limit = rules.max_proof_bytes;
    if declaration.max_proof_bytes == Declaration::NETWORK_LIMIT {
        declaration.max_proof_bytes = limit;
    }
    Refusal::check_range("a proof's size, in bytes,", declaration.max_proof_bytes, 0, limit)?;
    declaration.proof_bytes = declaration.proof_bytes.min(declaration.max_proof_bytes);
    if let Some(program) = declaration.program {
        Refusal::check_range("a program's size, in bytes,", program.size, 1, MAX_PROGRAM_BYTES)?;
    }
    Ok(declaration)
}

pub(super) fn check(
    operator: Address,
    registration: &Registration,
    rollups: &Rollups,
    systems: &BTreeSet<SystemName>,
    rules: &Rules,
    ledger: &Ledger,
) -> Result<Movement, Refusal> {
    let Registration { name, profile, window, backlog_limit, .. } = registration;
    if let Some(taken) = rollups.namesake(*name) {
        return Err(Refusal::RollupExists(taken));
    }
    if !systems.contains(&profile.system) {
        return Err(Refusal::UnknownSystem(profile.system));
    }
    Refusal::check_range("the window, in milliseconds,", window.0, 1, MAX_WINDOW.0)?;
    let most = rules.max_backlog_limit.into();
    Refusal::check_range("the backlog limit", (*backlog_limit).into(), 1, most)?;
    let amount = rules.registration_fee;
    ledger.check_balance(operator, amount)?;
    Ok(Movement {
        from: Pot::Balance(operator),
        to: Pot::Burnt,
        amount,
        reason: Reason::Registration(*name),
    })
}

/// What the scheduler knows of a rollup.
fn terms(registration: &Registration) -> RollupTerms {
    let &Registration { ref profile, window, backlog_limit, thrifty, .. } = registration;
    RollupTerms { system: profile.system, window, hurry: !thrifty, backlog_limit, weight: 1 }
}
