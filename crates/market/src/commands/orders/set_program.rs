//! A rollup's owner changes its program, for batches that have not been accepted yet.

use coppice_proof::{Address, MAX_PROGRAM_BYTES, RollupName, Settings};

use crate::{Amount, Market, Pot, ProgramChange, Reason, Refusal, Rules};

/// How many versions a rollup may have for its open and future batches. It bounds a rollup's state.
const MAX_VERSIONS: u64 = 4;

/// What the program in `settings` burns for its space, if they name one.
pub(super) fn program_fee(settings: &Settings, rules: &Rules) -> Result<Amount, Refusal> {
    let Some(program) = settings.program() else { return Ok(Amount::ZERO) };
    Refusal::check_range("the program's size", program.size, 1, MAX_PROGRAM_BYTES.into())?;
    Ok(rules.price_of_space(program.size))
}

impl Market {
    pub(super) fn check_program_change(
        &self,
        account: Address,
        &ProgramChange { rollup: name, from, ref settings }: &ProgramChange,
    ) -> Result<(), Refusal> {
        let rollup = self.rollups.find(name)?;
        rollup.check_operator(account)?;
        if rollup.programs.is_empty() || settings.program().is_none() {
            return Err(Refusal::NoProgram(name));
        }
        if from < rollup.next_sequence {
            return Err(Refusal::AlreadyAccepted { next: rollup.next_sequence });
        }
        let versions = 1 + rollup.programs.iter().filter(|it| it.from < from).count() as u64;
        if versions > MAX_VERSIONS {
            return Err(Refusal::TooManyPrograms { limit: MAX_VERSIONS });
        }
        let amount = program_fee(settings, &self.rules)?;
        self.ledger.check_balance_for_both(account, amount, self.rules.order_fee)
    }

    /// Burns the fee for the program in the `settings` of an order that has passed its check.
    pub(super) fn pay_for_program(
        &mut self,
        account: Address,
        name: RollupName,
        settings: &Settings,
    ) {
        let fee = program_fee(settings, &self.rules).expect("the order has passed its check");
        self.pay(Pot::Balance(account), Pot::Burnt, fee, Reason::ProgramFee(name));
    }
}
