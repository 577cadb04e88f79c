//! Double-entry money: every change takes from one pot exactly what it puts in another.

pub(crate) mod entry;

use coppice_pages::{Page, PagedMap};
use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::{Amount, Entry, Pot, Reason, Refusal, Supply};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// Empty pots are left out, so that a settled escrow costs no memory.
    pots: PagedMap<Pot, Amount>,
    /// Kept up entry by entry. Anybody can open a pot for a small fee, so nothing may read them all.
    supply: Page<Supply>,
}

impl Ledger {
    /// What `pot` holds. The mint holds all the money that has not been made yet.
    pub(crate) fn amount(&self, pot: Pot) -> Amount {
        match pot {
            Pot::Mint => Amount(u64::MAX) - self.supply.minted,
            _ => self.pots.get(&pot).copied().unwrap_or_default(),
        }
    }

    pub(crate) fn check_balance(&self, account: Address, needed: Amount) -> Result<(), Refusal> {
        let available = self.amount(Pot::Balance(account));
        if available >= needed {
            Ok(())
        } else {
            Err(Refusal::InsufficientFunds { needed, available })
        }
    }

    /// The sum of the two need not fit in an amount.
    pub(crate) fn check_balance_for_both(
        &self,
        account: Address,
        first: Amount,
        second: Amount,
    ) -> Result<(), Refusal> {
        // The greatest amount stands for a price that has saturated.
        let Some(needed) = first.0.checked_add(second.0).filter(|sum| *sum < u64::MAX) else {
            let available = self.amount(Pot::Balance(account));
            return Err(Refusal::InsufficientFunds { needed: Amount(u64::MAX), available });
        };
        self.check_balance(account, Amount(needed))
    }

    pub(crate) fn post(
        &mut self,
        clock: &Clock,
        from: Pot,
        to: Pot,
        amount: Amount,
        reason: Reason,
    ) -> Entry {
        let available = self.amount(from);
        assert!(
            amount <= available,
            "{reason} takes {amount} from the {from}, which has {available}"
        );
        if from == Pot::Mint {
            self.supply.minted += amount;
        } else if amount == available {
            self.pots.remove(&from);
        } else {
            self.pots.insert(from, available - amount);
        }
        *self.pots.entry(to).or_default() += amount;
        if from != Pot::Mint {
            *total_of(&mut self.supply, from) -= amount;
        }
        *total_of(&mut self.supply, to) += amount;

        let serial = self.supply.next_serial;
        self.supply.next_serial += 1;
        let time = clock.high_water();
        let corrected_time = clock.correction_of(time);
        Entry { serial, time, corrected_time, from, to, amount, reason }
    }

    pub(crate) fn supply(&self) -> Supply {
        *self.supply
    }

    /// Those that are not empty, but for the mint. It reads them all, so it is for fuzzers and tests.
    pub(crate) fn pots(&self) -> impl Iterator<Item = (Pot, Amount)> {
        self.pots.iter().map(|(&pot, &amount)| (pot, amount))
    }

    /// Panics unless the pots add up to the totals, and those to what was minted.
    pub(crate) fn assert_consistent(&self) {
        let Supply { next_serial, minted, .. } = *self.supply;
        let mut counted = Supply { next_serial, minted, ..Supply::default() };
        self.pots().for_each(|(pot, amount)| *total_of(&mut counted, pot) += amount);
        assert_eq!(*self.supply, counted);
        assert_eq!(minted, counted.held + counted.escrowed + counted.burnt + counted.cashed_out);
    }
}

fn total_of(supply: &mut Supply, pot: Pot) -> &mut Amount {
    match pot {
        Pot::Escrow(_) => &mut supply.escrowed,
        Pot::Burnt => &mut supply.burnt,
        Pot::CashedOut(_) => &mut supply.cashed_out,
        _ => &mut supply.held,
    }
}
