//! Who may act for an account. Its money is in the ledger.

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{LeaseTime, Market, Refusal, Timestamp};

/// What the market remembers of an account that has given an order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub next_nonce: u64,
    pub hot_key: Option<Address>,
    /// Each unbonding restarts the delay for all of the account's unbonding stake.
    pub withdrawable_at: LeaseTime,
    /// The time that this was expected to be.
    pub withdrawable_date: Timestamp,
}

impl Market {
    /// Whether `signer` may prove and submit batches for `account`.
    pub fn may_work(&self, account: Address, signer: Address) -> Result<(), Refusal> {
        if signer == account || self.account_state(account).hot_key == Some(signer) {
            Ok(())
        } else {
            Err(Refusal::NotAuthorized { account, signer })
        }
    }

    pub(crate) fn account_state(&self, account: Address) -> Account {
        self.accounts.get(&account).copied().unwrap_or_default()
    }
}
