//! A coordinator says how its checkers are doing. Only what a majority says has any effect.

use crate::{Checkup, Market, Receipt, Refusal};

impl Market {
    pub(crate) fn checkup(&mut self, checkup: Checkup) -> Result<Receipt, Refusal> {
        let Checkup { coordinator, signed_at, rates, abstentions } = checkup;
        self.check_enrolled(coordinator)?;
        if let Some(&(unknown, _)) = rates.iter().find(|(system, _)| !self.systems.contains(system))
        {
            return Err(Refusal::UnknownSystem(unknown));
        }
        for (system, rate) in rates {
            self.checkers.report(system, coordinator, signed_at, rate);
        }
        self.checkers.take_stock(&self.clock, &self.presence);
        abstentions.into_iter().for_each(|abstention| self.abstain(coordinator, abstention));
        Ok(Receipt::Applied)
    }
}
