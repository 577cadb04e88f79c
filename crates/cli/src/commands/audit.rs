//! `coppice audit`

use coppice_audit::{Audit, audit_with};
use coppice_market::Supply;

use crate::failure::{Exit, Failure, Outcome};
use crate::options::{BackendOptions, NetworkOptions};
use crate::output::Output;
use crate::table::Table;

const EXAMPLES: &str = "\
Example:
  coppice audit";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    backends: BackendOptions,
}

pub(crate) async fn run(Arguments { network, backends }: Arguments, output: Output) -> Outcome {
    let client = network.client()?;
    let found = audit_with(&client, &backends.checkers(&client, &[]).await?).await?;
    output.print(&found, summary(&found));
    if found.objections.is_empty() {
        return Ok(());
    }
    let message =
        "the network's answers do not hold; audit each coordinator's URL alone to see whose";
    Err(Failure::new(Exit::Failed, "audit_failed", message))
}

fn summary(found: &Audit) -> Table {
    let Supply { next_serial, minted, held, escrowed, burnt } = found.supply;
    let mut table = Table::default();
    table
        .field("entries", next_serial)
        .field("money", format!("{minted} = {held} held + {escrowed} in escrow + {burnt} burnt"))
        .field("accounts", found.accounts)
        .field("jobs paid", found.rewards)
        .field("slashes", found.slashes)
        .field("amendments", found.amendments);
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
