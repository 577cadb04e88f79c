//! An account's money, as every command that reads or changes it shows it.

use std::fmt::{self, Display};

use coppice_client::Client;
use coppice_market::{AccountView, Amount};
use coppice_proof::Address;
use serde::Serialize;

use crate::failure::Outcome;
use crate::table::Table;
use crate::time::date;

#[derive(Serialize)]
pub(crate) struct Account {
    pub(crate) address: Address,
    #[serde(flatten)]
    pub(crate) view: AccountView,
}

impl Account {
    pub(crate) async fn read(client: &Client, address: Address) -> Outcome<Self> {
        Ok(Self { address, view: client.account(address).await? })
    }

    /// Leaves out what the account has never used.
    pub(crate) fn table(&self) -> Table {
        let AccountView { balance, stake, bonded, unbonding, withdrawable_at, .. } = self.view;
        let mut table = Table::default();
        table.field("account", self.address).field("balance", balance);
        if stake > Amount::ZERO {
            table.field("stake", format!("{stake}, of which leases have bonded {bonded}"));
        }
        if unbonding > Amount::ZERO {
            let from = date(withdrawable_at);
            table.field("unbonding", format!("{unbonding}, which may be withdrawn from {from}"));
        }
        for hot_key in self.view.hot_keys() {
            table.field("hot key", hot_key);
        }
        table
    }
}

impl Display for Account {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.table().fmt(formatter)
    }
}
