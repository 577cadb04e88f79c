//! Registering a rollup.

use coppice_proof::Address;
use coppice_scheduler::RollupTerms;

use super::Movement;
use crate::rollup::Rollup;
use crate::{Market, Pot, Reason, Refusal, Registration, Span};

const MAX_WINDOW: Span = Span::seconds(30 * 24 * 60 * 60);

impl Market {
    pub(super) fn check_register(
        &self,
        operator: Address,
        registration: &Registration,
    ) -> Result<Movement, Refusal> {
        let Registration { name, profile, window, backlog_limit, .. } = registration;
        if let Some(taken) = self.rollups.namesake(*name) {
            return Err(Refusal::RollupExists(taken));
        }
        if !self.systems.contains(&profile.system) {
            return Err(Refusal::UnknownSystem(profile.system));
        }
        Refusal::check_range("the window, in milliseconds,", window.0, 1, MAX_WINDOW.0)?;
        let most = self.rules.max_backlog_limit.into();
        Refusal::check_range("the backlog limit", (*backlog_limit).into(), 1, most)?;
        let amount = self.rules.registration_fee;
        self.ledger.check_balance(operator, amount)?;
        Ok(Movement {
            from: Pot::Balance(operator),
            to: Pot::Burnt,
            amount,
            reason: Reason::Registration(*name),
        })
    }

    pub(super) fn register(&mut self, operator: Address, registration: Registration) {
        let Registration { name, ref profile, window, thrifty, .. } = registration;
        let terms = RollupTerms { system: profile.system, window, hurry: !thrifty, weight: 1 };
        self.scheduler.add_rollup(name, terms);
        self.rollups.insert(Rollup::new(registration, operator));
    }
}
