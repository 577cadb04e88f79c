//! A rollup's owner changes its terms, for batches that have not been accepted yet.

use coppice_proof::{Address, MAX_PROGRAM_BYTES, RollupName, Settings, StandIn};

use crate::{Amount, BatchTerms, Market, Pot, Reason, Refusal, Span, TermsChange};

/// How many versions a rollup may have for its open and future batches. It bounds a rollup's state.
const MAX_VERSIONS: u64 = 4;
const MAX_WINDOW: Span = Span::seconds(30 * 24 * 60 * 60);

impl Market {
    /// Checks the `terms` that a rollup registers or changes to. Returns the fee for their program.
    pub(super) fn check_terms(
        &self,
        name: RollupName,
        terms: &BatchTerms,
    ) -> Result<Amount, Refusal> {
        self.check_takes_work(terms.system)?;
        // The workers of an upgraded network may not know it yet. A rollup that has it keeps it.
        let has_it =
            || self.rollups.find(name).is_ok_and(|it| it.next_profile().system == terms.system);
        if terms.system == StandIn::recursive_name() && self.rules.max_span_height == 0 && !has_it()
        {
            return Err(Refusal::SpansAreOff);
        }
        Refusal::check_range("the window, in milliseconds,", terms.window.0, 1, MAX_WINDOW.0)?;
        let most = self.rules.max_backlog_limit.into();
        Refusal::check_range("the backlog limit", terms.backlog_limit.into(), 1, most)?;
        if let Some(program) = terms.settings.program() {
            Refusal::check_range("the program's size", program.size, 1, MAX_PROGRAM_BYTES.into())?;
        }
        Ok(self.program_fee(name, &terms.settings))
    }

    /// What the program in `settings` burns for its space. One that the rollup still has is paid for.
    fn program_fee(&self, name: RollupName, settings: &Settings) -> Amount {
        let rollup = self.rollups.find(name).ok();
        let is_new = |&program: &_| rollup.and_then(|it| it.is_program_stored(program)).is_none();
        settings
            .program()
            .filter(is_new)
            .map_or(Amount::ZERO, |it| self.rules.price_of_space(it.size))
    }

    pub(super) fn check_terms_change(
        &self,
        account: Address,
        change @ &TermsChange { rollup: name, from, ref terms }: &TermsChange,
    ) -> Result<(), Refusal> {
        let rollup = self.rollups.find(name)?;
        rollup.check_operator(account)?;
        if self.rollups.is_in_force(change) {
            return Ok(());
        }
        if from < rollup.next_sequence {
            return Err(Refusal::AlreadyAccepted { next: rollup.next_sequence });
        }
        let versions = 1 + rollup.versions.iter().filter(|it| it.from < from).count() as u64;
        if versions > MAX_VERSIONS {
            return Err(Refusal::TooManyVersions { limit: MAX_VERSIONS });
        }
        let amount = self.check_terms(name, terms)?;
        self.ledger.check_balance_for_both(account, amount, self.rules.order_fee)
    }

    /// Burns the fee for the program in the `settings` of an order, before the rollup takes those.
    pub(super) fn pay_for_program(
        &mut self,
        account: Address,
        name: RollupName,
        settings: &Settings,
    ) {
        let fee = self.program_fee(name, settings);
        self.pay(Pot::Balance(account), Pot::Burnt, fee, Reason::ProgramFee(name));
    }
}
