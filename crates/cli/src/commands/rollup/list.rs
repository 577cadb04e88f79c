//! `coppice rollup list`

use coppice_market::RollupView;

use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::table::Table;
use crate::time::length;

const EXAMPLES: &str = "\
Example:
  coppice rollup list --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(Arguments { network }: Arguments, output: Output) -> Outcome {
    let rollups = network.client()?.rollups().await?;
    let mut table = Table::with_header(&["name", "final", "backlog", "window", "mode", "operator"]);
    for view @ RollupView { registration, operator, next_sequence, next_final, .. } in &rollups {
        let terms = view.next_terms();
        let open = next_sequence.0.saturating_sub(next_final.0);
        let backlog = format!("{open} of {}", terms.backlog_limit);
        let window = length(terms.window);
        let mode = if registration.thrifty { "thrifty" } else { "hurry" };
        table.row(&[&registration.name, next_final, &backlog, &window, &mode, operator]);
    }
    output.print(&rollups, table);
    Ok(())
}
