//! `coppice ledger list`

use coppice_protocol::{LedgerPage, LedgerQuery};

use super::entry;
use crate::failure::Outcome;
use crate::options::{KeystoreOptions, NetworkOptions};
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice ledger list default
  coppice ledger list --from 1000 --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Only the entries of this account: an address, or a wallet's name
    who: Option<String>,
    /// The first serial to list
    #[arg(long, value_name = "SERIAL", default_value_t = 0)]
    from: u64,
    /// The most entries to list
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: u32,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { who, from, limit, keystore, network } = arguments;
    let account = who.map(|who| keystore.resolve(&who)).transpose()?;
    let client = network.client()?;
    let end = client.market().await?.supply.next_serial;

    let mut listed = LedgerPage { entries: Vec::new(), next: from };
    while listed.next < end && listed.entries.len() < limit as usize {
        let limit = limit - listed.entries.len() as u32;
        let page = client.ledger(LedgerQuery { from: listed.next, account, limit }).await?;
        listed.entries.extend(page.entries);
        listed.next = page.next;
    }

    let mut lines = vec![entry::header()];
    lines.extend(listed.entries.iter().map(entry::line));
    if listed.next < end {
        lines.push(format!("The ledger has {end} entries. Go on with --from {}.", listed.next));
    }
    output.print(&listed, lines.join("\n"));
    Ok(())
}
