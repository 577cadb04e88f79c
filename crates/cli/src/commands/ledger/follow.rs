//! `coppice ledger follow`

use coppice_protocol::LedgerQuery;
use futures::TryStreamExt;
use serde_json::json;

use super::entry;
use crate::failure::Outcome;
use crate::options::{KeystoreOptions, NetworkOptions};
use crate::output::Output;

const EXAMPLES: &str = "\
Example:
  coppice ledger follow default";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Only the entries of this account: an address, or a wallet's name
    who: Option<String>,
    /// The first serial to print [default: the next to be made]
    #[arg(long, value_name = "SERIAL")]
    from: Option<u64>,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { who, from, keystore, network } = arguments;
    let account = who.map(|who| keystore.resolve(&who)).transpose()?;
    let client = network.lasting_client()?;
    let from = from.unwrap_or(client.market().await?.supply.next_serial);

    output.note(&json!({ "from": from }), entry::header());
    let mut entries = client.follow_ledger(LedgerQuery { from, account, ..LedgerQuery::default() });
    while let Some(entry) = entries.try_next().await? {
        if output.print_item(&entry, entry::line(&entry)).is_break() {
            break;
        }
    }
    Ok(())
}
