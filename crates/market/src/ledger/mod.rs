//! Double-entry money: every change takes from one pot exactly what it puts in another.

pub(crate) mod entry;

use std::collections::BTreeMap;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{Amount, Entry, Market, Pot, Reason, Refusal, Supply, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// Empty pots are left out, so that a settled escrow costs no memory.
    pots: BTreeMap<Pot, Amount>,
    minted: Amount,
    next_serial: u64,
}

impl Market {
    /// The serial that the next ledger entry will carry. Unlike [`Market::supply`], which adds up
    /// every account, this is cheap enough to ask after each command.
    pub fn next_serial(&self) -> u64 {
        self.ledger.next_serial
    }
}

impl Ledger {
    /// What `pot` holds. The mint holds all the money that has not been made yet.
    pub(crate) fn amount(&self, pot: Pot) -> Amount {
        match pot {
            Pot::Mint => Amount(u64::MAX) - self.minted,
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

    pub(crate) fn post(
        &mut self,
        time: Timestamp,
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
            self.minted += amount;
        } else if amount == available {
            self.pots.remove(&from);
        } else {
            self.pots.insert(from, available - amount);
        }
        *self.pots.entry(to).or_default() += amount;

        let serial = self.next_serial;
        self.next_serial += 1;
        Entry { serial, time, from, to, amount, reason }
    }

    /// Adds up the pots themselves, so that the totals would show money made or lost by mistake.
    pub(crate) fn supply(&self) -> Supply {
        let mut supply =
            Supply { next_serial: self.next_serial, minted: self.minted, ..Supply::default() };
        for (pot, &amount) in &self.pots {
            match pot {
                Pot::Escrow(_) => supply.escrowed += amount,
                Pot::Burnt => supply.burnt += amount,
                _ => supply.held += amount,
            }
        }
        supply
    }
}
