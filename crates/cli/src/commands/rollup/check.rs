//! `coppice rollup check`

use coppice_proof::RollupName;

use super::health::Health;
use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::table::Table;
use crate::time::length;

const EXAMPLES: &str = "\
It exits with 1 if a batch is failing, late or at risk, if the backlog is full, or if the operator's
balance is low. A late batch counts until five minutes after it is final. It needs no key.
It exits with 5 if it finds nothing wrong but cannot read all that it needs.

Example:
  coppice rollup check heron --min-funded 100 || echo 'wake somebody'";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup
    name: RollupName,
    /// The balance is low if it pays for fewer batches than this, each like the latest
    #[arg(long, value_name = "BATCHES", default_value_t = 10)]
    min_funded: u64,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(
    Arguments { name, min_funded, network }: Arguments,
    output: Output,
) -> Outcome {
    let health = Health::read(&network.client()?, name).await?;
    let funded = health.funded_batches.map(|it| format!(", which pays for {it} more batches"));
    let mut table = Table::default();
    table
        .field("rollup", health.rollup)
        .field("backlog", format!("{} of {}", health.backlog, health.backlog_limit))
        .field("balance", format!("{}{}", health.balance, funded.unwrap_or_default()));
    if let Some(number) = health.last_final {
        let figures = health.last_final_cost.zip(health.last_final_latency_ms);
        let figures =
            figures.map(|(cost, it)| format!(", which cost {cost} and took {}", length(it)));
        table.field("last final", format!("{number}{}", figures.unwrap_or_default()));
    }
    if health.lacks_history {
        table.field("history", "cannot be read now, so final batches may be left out");
    }
    output.print(&health, table);
    health.verdict(min_funded)
}
