//! Naming a hot key, which lives on the proving machine and cannot take money off it.

use coppice_proof::Address;

use crate::{Amount, Market, Refusal};

impl Market {
    /// An account takes memory on every replica, so a key that never had money cannot open one.
    pub(super) fn check_authorize(&self, account: Address) -> Result<(), Refusal> {
        if self.accounts.contains_key(&account) {
            return Ok(());
        }
        self.ledger.check_balance(account, Amount(1))
    }

    pub(super) fn authorize(&mut self, account: Address, hot_key: Option<Address>) {
        self.accounts.entry(account).or_default().hot_key = hot_key;
    }
}
