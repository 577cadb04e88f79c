//! `coppice ledger list`

use coppice_client::Client;
use coppice_market::Timestamp;
use coppice_proof::Address;
use coppice_protocol::{LedgerPage, LedgerQuery, RecentQuery};

use super::entry;
use super::search::first_serial_since;
use crate::failure::Outcome;
use crate::options::{KeystoreOptions, NetworkOptions};
use crate::output::Output;
use crate::time::parse_since;

const EXAMPLES: &str = "\
Without --from or --since it lists the latest entries. With --json it starts at the first entry
instead, so that a script which follows `next` misses none.

Examples:
  coppice ledger list default
  coppice ledger list default --since 24h
  coppice ledger list --from 1000 --json";

/// An account that has one in so many entries is read forwards, from where its latest should begin.
/// So at most that many are read for each that is listed.
const DENSE: u64 = 8;
/// So few entries are found sooner by short pages that go backwards.
const SHORT_LIST: u32 = 100;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Only the entries of this account: an address, or a wallet's name
    who: Option<String>,
    /// The first serial to list
    #[arg(long, value_name = "SERIAL")]
    from: Option<u64>,
    /// Start at this time, such as 2030-01-31, or so long ago, such as 24h
    #[arg(long, value_name = "TIME", value_parser = parse_since, conflicts_with = "from")]
    since: Option<Timestamp>,
    /// The most entries to list
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: u32,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { who, from, since, limit, keystore, network } = arguments;
    let account = who.map(|who| keystore.resolve(&who)).transpose()?;
    let client = network.client()?;
    let end = client.market().await?.supply.next_serial;
    let from = match since {
        Some(since) => Some(first_serial_since(&client, since, end).await?),
        None => from.or(output.json.then_some(0)),
    };
    let listed = match (from, account) {
        (None, Some(account)) => latest(&client, account, limit, end).await?,
        // Pages that go forwards are twenty times as long.
        _ => {
            let from = from.unwrap_or(end.saturating_sub(limit.into()));
            onwards(&client, LedgerQuery { from, account, limit }, end).await?
        }
    };

    let mut lines = vec![entry::header()];
    if !output.json && has_had_spans(&client).await? {
        lines.extend(entry::lines_with_spans(&client, &listed.entries).await);
    } else {
        lines.extend(listed.entries.iter().map(entry::line));
    }
    if listed.next < end {
        lines.push(format!("The ledger has {end} entries. Go on with --from {}.", listed.next));
    } else if from.is_none() && listed.entries.len() >= limit as usize {
        lines.push(format!("These are the latest {limit}. For others, give --since or --from."));
    }
    output.print(&listed, lines.join("\n"));
    Ok(())
}

async fn has_had_spans(client: &Client) -> Outcome<bool> {
    let (genesis, rulebook) = (client.genesis().await?, client.trusting_one().rulebook().await?);
    let rules_after = |count| genesis.first_rules().amended_by(&rulebook.amendments[..count]);
    Ok((0..=rulebook.amendments.len()).any(|count| rules_after(count).max_span_height > 0))
}

async fn onwards(client: &Client, query: LedgerQuery, end: u64) -> Outcome<LedgerPage> {
    let mut listed = LedgerPage { entries: Vec::new(), next: query.from };
    while listed.next < end && listed.entries.len() < query.limit as usize {
        let limit = query.limit - listed.entries.len() as u32;
        let page = client.ledger(LedgerQuery { from: listed.next, limit, ..query }).await?;
        listed.entries.extend(page.entries);
        listed.next = page.next;
    }
    Ok(listed)
}

/// An account's last entries before the serial `end`, oldest first.
async fn latest(client: &Client, account: Address, most: u32, end: u64) -> Outcome<LedgerPage> {
    let (mut entries, mut before) = (Vec::new(), Some(end));
    while let Some(stop @ 1..) = before.filter(|_| entries.len() < most as usize) {
        let limit = most - entries.len() as u32;
        let spacing = (end - stop).checked_div(entries.len() as u64);
        if let Some(spacing) = spacing.filter(|it| *it < DENSE && limit > SHORT_LIST) {
            let from = stop.saturating_sub(u64::from(limit) * spacing.max(1));
            let query = LedgerQuery { from, account: Some(account), limit: u32::MAX };
            let found = onwards(client, query, stop).await?.entries.into_iter().rev();
            entries.extend(found.filter(|entry| entry.serial < stop).take(limit as usize));
            before = Some(from);
            continue;
        }
        let page =
            client.recent_entries(RecentQuery { account: Some(account), before, limit }).await?;
        entries.extend(page.entries);
        before = page.next.filter(|&next| Some(next) < before);
    }
    entries.reverse();
    Ok(LedgerPage { entries, next: end })
}
