//! `coppice ledger totals`

use std::collections::BTreeMap;

use coppice_market::{Amount, Entry, Timestamp};
use coppice_proof::Address;
use coppice_protocol::LedgerQuery;
use serde::Serialize;

use super::search::first_serial_since;
use crate::failure::Outcome;
use crate::options::{NetworkOptions, Whose};
use crate::output::Output;
use crate::table::Table;
use crate::time::{date, parse_since};

const EXAMPLES: &str = "\
Days are in UTC. Moves between an account's own balance and stake do not count. A batch's fee counts
as paid when it is held, and its refund as received.

Examples:
  coppice ledger totals
  coppice ledger totals 0x5aAe.. --since 2030-01-01 --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Start at this time, such as 2030-01-31, or so long ago
    #[arg(long, value_name = "TIME", value_parser = parse_since, default_value = "7days")]
    since: Timestamp,
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    network: NetworkOptions,
}

/// What one account's money did in one day.
#[derive(Default, Serialize)]
struct Day {
    received: Amount,
    paid: Amount,
}

impl Day {
    fn add(&mut self, account: Address, entry: &Entry) {
        match [&entry.from, &entry.to].map(|pot| pot.account() == Some(account)) {
            [false, true] => self.received = self.received.saturating_add(entry.amount),
            [true, false] => self.paid = self.paid.saturating_add(entry.amount),
            _ => {}
        }
    }
}

pub(crate) async fn run(Arguments { since, whose, network }: Arguments, output: Output) -> Outcome {
    let (account, client) = (whose.address()?, network.client()?);
    let end = client.market().await?.supply.next_serial;
    let mut from = first_serial_since(&client, since, end).await?;
    let mut days = BTreeMap::<String, Day>::new();
    while from < end {
        let query = LedgerQuery { from, account: Some(account), ..LedgerQuery::default() };
        let page = client.ledger(query).await?;
        for entry in page.entries.iter().filter(|entry| entry.made_at() >= since) {
            let day = date(entry.made_at())[.."2030-01-31".len()].to_owned();
            days.entry(day).or_default().add(account, entry);
        }
        from = page.next;
    }

    let mut table = Table::with_header(&["day", "received", "paid", "net"]);
    for (day, Day { received, paid }) in &days {
        table.row(&[day, received, paid, &(i128::from(received.0) - i128::from(paid.0))]);
    }
    output.print(&days, table);
    Ok(())
}
