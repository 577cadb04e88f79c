//! `coppice ledger totals`
//!
//! A busy account has millions of entries a week, and a coordinator serves some thousands a second.
//! So the sums are saved, and the next run reads only the entries since.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use coppice_client::Client;
use coppice_market::{Amount, Entry, Timestamp};
use coppice_proof::Address;
use coppice_protocol::LedgerQuery;
use serde::{Deserialize, Serialize};

use super::scan::Scan;
use super::search::first_serial_since;
use crate::failure::Outcome;
use crate::files;
use crate::options::{NetworkOptions, Whose};
use crate::output::Output;
use crate::table::Table;
use crate::time::{date, parse_since};

const EXAMPLES: &str = "\
Days are in UTC. Moves between an account's own balance and stake do not count. A batch's fee counts
as paid when it is held, and its refund as received. The sums are saved in $COPPICE_HOME/totals, so the
next run reads only new entries.

Examples:
  coppice ledger totals
  coppice ledger totals 0x5aAe.. --since 2030-01-01 --json";

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The first day, such as 2030-01-31, or the day so long ago
    #[arg(long, value_name = "TIME", value_parser = parse_since, default_value = "7days")]
    since: Timestamp,
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    network: NetworkOptions,
}

/// What one account's money did in one day.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Day {
    pub(super) received: Amount,
    pub(super) paid: Amount,
}

impl Day {
    pub(super) fn add(&mut self, account: Address, entry: &Entry) {
        match [&entry.from, &entry.to].map(|pot| pot.account() == Some(account)) {
            [false, true] => self.received = self.received.saturating_add(entry.amount),
            [true, false] => self.paid = self.paid.saturating_add(entry.amount),
            _ => {}
        }
    }
}

/// The sums of an account's entries, from the start of a day up to its `last` entry.
#[derive(Serialize, Deserialize)]
struct Totals {
    since: Timestamp,
    last: Option<Entry>,
    days: BTreeMap<String, Day>,
}

impl Totals {
    /// The sums at `path`, if they cover `since`. After a rollback the ledger may lack their last
    /// entry, and then they do not count.
    async fn load(client: &Client, path: &Path, since: Timestamp) -> Outcome<Option<Self>> {
        let saved = fs::read(path).ok().and_then(|it| serde_json::from_slice::<Self>(&it).ok());
        let saved = saved.filter(|it| it.since <= since);
        let Some(last) = saved.as_ref().and_then(|it| it.last).filter(|it| it.time >= since) else {
            return Ok(None);
        };
        let page =
            client.ledger(LedgerQuery { from: last.serial, account: None, limit: 1 }).await?;
        Ok(saved.filter(|_| page.entries == [last]))
    }

    fn save(&self, folder: &Path, path: &Path) -> Outcome {
        files::create_folder(folder)?;
        files::write(path, serde_json::to_vec(self).expect("its keys are strings"))
    }
}

pub(super) fn start_of_day(time: Timestamp) -> Timestamp {
    Timestamp(time.0 - time.0 % DAY_MS)
}

pub(super) fn day_of(time: Timestamp) -> String {
    date(time)[.."2030-01-31".len()].to_owned()
}

pub(crate) async fn run(Arguments { since, whose, network }: Arguments, output: Output) -> Outcome {
    let (account, client) = (whose.address()?, network.client()?);
    let since = start_of_day(since);
    let folder = network.notes_home().join("totals");
    let path = folder.join(format!("{}-{account}", client.network().await?));
    let saved = Totals::load(&client, &path, since).await?;
    let mut totals = saved.unwrap_or(Totals { since, last: None, days: BTreeMap::new() });

    let end = client.market().await?.supply.next_serial;
    let from = match totals.last {
        Some(last) => last.serial + 1,
        None => first_serial_since(&client, since, end).await?,
    };
    let progress = output.spinner("reading the ledger");
    let mut scan = Scan::new(&client, account, from, end);
    while let Some(entries) = scan.next_page().await? {
        for entry in entries.iter().filter(|entry| entry.made_at() >= totals.since) {
            totals.days.entry(day_of(entry.made_at())).or_default().add(account, entry);
            totals.last = Some(*entry);
        }
        if let Some(last) = totals.last {
            progress.set_message(format!("reading the ledger, at {}", date(last.time)));
        }
    }
    drop(progress);
    if totals.last.is_some()
        && let Err(failure) = totals.save(&folder, &path)
    {
        tracing::warn!("the next run cannot resume from this one: {}", failure.message);
    }

    let days = totals.days.split_off(&day_of(since));
    let mut table = Table::with_header(&["day", "received", "paid", "net"]);
    for (day, Day { received, paid }) in &days {
        table.row(&[day, received, paid, &(i128::from(received.0) - i128::from(paid.0))]);
    }
    output.print(&days, table);
    Ok(())
}
