//! `coppice audit`

use std::io;
use std::path::{Path, PathBuf};

use coppice_audit::{Audit, SavedAudit, Start, audit_against};
use coppice_ethereum::BridgeReader;
use coppice_market::PublishedHoldings;
use coppice_protocol::{NetworkId, durable};

use crate::failure::{Exit, Failure, Outcome};
use crate::files;
use crate::options::{BackendOptions, EthereumOptions, NetworkOptions};
use crate::output::Output;
use crate::table::Table;

const EXAMPLES: &str = "\
An audit that passes is saved, and the next reads only the entries since. It still compares every
balance, and fails unless the last 100 entries that it saw are still there. After an audit that
fails, the next reads everything.

If the network has a bridge, give an Ethereum node. Every deposit must then be the contract's, and the
latest balance sheet there must be the ledger's.

Examples:
  coppice audit
  coppice audit --full";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Read every entry and all evidence again, and fail if any entry differs from what the last audit saw
    #[arg(long)]
    full: bool,
    /// Resume from this file, and save the result there [default: in $COPPICE_HOME/audits]
    #[arg(long, value_name = "FILE")]
    saved: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    backends: BackendOptions,
    #[command(flatten)]
    ethereum: EthereumOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { full, saved, network, backends, ethereum } = arguments;
    let client = network.client()?;
    let genesis = client.genesis().await?;
    let id = genesis.id();
    let bridge = match genesis.bridge.is_some() && ethereum.is_given() {
        true => Some(with_latest_sheet(ethereum.bridge_of(&client).await?).await?),
        false => None,
    };
    let usual = network.notes_home().join("audits").join(id.to_string());
    let path = saved.as_ref().unwrap_or(&usual);
    let earlier = load(path, id, saved.is_some())?;
    let start = match earlier.clone() {
        Some(earlier) if full => Start::Repeating(earlier),
        Some(earlier) => Start::After(earlier),
        None => Start::Genesis,
    };
    let (systems, sheet) =
        (backends.checkers(&client, &[]).await?, bridge.as_ref().map(|it| &it.1));
    let (mut found, result) = audit_against(&client, &systems, start, sheet).await?;
    if let Some((reader, _)) = &bridge {
        let latest = reader.chain().latest().await?;
        let count = reader.live_state(latest).await?.inflow_count;
        found.compare_deposits(&reader.inflows(1..=count, latest).await?);
    }
    let result =
        result.filter(|_| found.objections.is_empty()).or(earlier.map(SavedAudit::dispute));
    if let Some(Err(error)) = result.map(|result| save(path, &result)) {
        tracing::warn!("the next audit cannot resume from this one: {}: {error}", path.display());
    }
    let sheet = sheet.map(|it| it.sheet().number);
    let mut data = serde_json::json!(found);
    data["balance_sheet"] = sheet.into();
    output.print(&data, summary(&found, genesis.bridge.map(|_| sheet)));
    if found.objections.is_empty() {
        return Ok(());
    }
    let message = match found.is_rewritten {
        true => format!(
            "the network has lost or changed what an earlier audit saw; if you know why, as after \
             a rollback, delete {}",
            path.display()
        ),
        false => {
            "the network's answers do not hold; audit each coordinator's URL alone to see whose"
                .into()
        }
    };
    Err(Failure::new(Exit::Failed, "audit_failed", message))
}

async fn with_latest_sheet(reader: BridgeReader) -> Outcome<(BridgeReader, PublishedHoldings)> {
    let latest = reader.chain().latest().await?;
    let holdings = reader.holdings(reader.live_state(latest).await?.posted.number, latest).await?;
    Ok((reader, holdings))
}

/// A file that the user has named may be anything, so it is replaced only if it holds this network's audit.
fn load(path: &Path, network: NetworkId, is_named: bool) -> Outcome<Option<SavedAudit>> {
    if !path.exists() {
        return Ok(None);
    }
    let flaw = match SavedAudit::decode(&files::read(path)?) {
        Some(saved) if saved.network() == network => return Ok(Some(saved)),
        Some(saved) => {
            format!("{} is an audit of another network, {}", path.display(), saved.network())
        }
        None => format!("{} is damaged, or is no audit by this release", path.display()),
    };
    if is_named {
        return Err(Failure::bad_input(
            "bad_saved_audit",
            format!("{flaw}; name another file, or delete it"),
        ));
    }
    tracing::warn!("{flaw}, so this audit starts at the first entry");
    Ok(None)
}

fn save(path: &Path, result: &SavedAudit) -> io::Result<()> {
    path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    durable::replace(path, &result.encode())
}

/// If there is a `bridge`, that has the number of the sheet that was compared, if any.
fn summary(found: &Audit, bridge: Option<Option<u64>>) -> Table {
    let mut table = Table::default();
    table
        .field("entries", found.supply.next_serial)
        .field("money", found.supply)
        .field("accounts", found.accounts)
        .field("jobs paid", found.rewards)
        .field("slashes", found.slashes)
        .field("amendments", found.amendments);
    if let Some(sheet) = bridge {
        let unchecked = "not compared; give --ethereum-url".into();
        let compared = |it| format!("compared with its deposits, and with balance sheet {it}");
        table
            .field("deposits", found.credits.len())
            .field("bridge", sheet.map_or(unchecked, compared));
    }
    if found.resumed_at > 0 {
        table.field(
            "resumed",
            format!("at entry {}; --full reads every entry again", found.resumed_at),
        );
        table.field(
            "not checked",
            "changes to earlier evidence, and to earlier entries but the last 100",
        );
    }
    for lease in &found.unconfirmed {
        table.field(
            "unconfirmed",
            format!("{lease} was claimed by a key that is not its prover's now"),
        );
    }
    for lease in &found.unchecked {
        table.field("unchecked", format!("{lease} rests on verdicts alone; give its --backend"));
    }
    for objection in &found.objections {
        table.field("objection", objection);
    }
    table.field("audit", if found.objections.is_empty() { "passed" } else { "failed" });
    table
}
