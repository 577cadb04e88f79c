//! Naming and revoking hot keys. With two at once, a farm changes its key machine by machine.

use coppice_proof::Address;

use crate::{Instruction, MAX_HOT_KEYS, Market, Refusal};

impl Market {
    /// The hot keys that the account would have after this `instruction`.
    pub(super) fn hot_keys_after(
        &self,
        account: Address,
        instruction: &Instruction,
    ) -> Result<Vec<Address>, Refusal> {
        let mut keys = self.account(account).hot_keys();
        match *instruction {
            Instruction::Authorize(only) => keys = Vec::from_iter(only),
            Instruction::AddHotKey(key) if !keys.contains(&key) => keys.push(key),
            Instruction::RevokeHotKey(key) => {
                let place = keys.iter().position(|&it| it == key);
                keys.remove(place.ok_or(Refusal::UnknownHotKey(key))?);
            }
            _ => {}
        }
        if keys.len() > MAX_HOT_KEYS {
            return Err(Refusal::TooManyHotKeys { limit: MAX_HOT_KEYS });
        }
        Ok(keys)
    }

    pub(super) fn change_hot_keys(&mut self, account: Address, instruction: &Instruction) {
        let keys =
            self.hot_keys_after(account, instruction).expect("the order has passed its check");
        self.stop_machines_of_other_keys(account, &keys);
        let now = self.clock.lease_time();
        let remembered_since = self.provers.find(account).and_then(|prover| {
            // A withdrawn offer waits for a forgery's verdicts no longer than this.
            let lately = now.before(self.rules.longest_slash_delay());
            let withdrawn = prover.has_withdrawn_offers().then_some(lately);
            prover.oldest_offer(&self.rollups).into_iter().chain(withdrawn).min()
        });
        self.accounts.authorize(account, &keys, remembered_since, now);
    }
}
