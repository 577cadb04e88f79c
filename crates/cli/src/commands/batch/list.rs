//! `coppice batch list`

use coppice_market::{Amount, BatchRecord, BatchView, Span};
use coppice_proof::{BatchId, RollupName, Sequence};
use futures::TryStreamExt;
use serde::Serialize;

use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::table::Table;
use crate::time::{date, length};

const EXAMPLES: &str = "\
A batch's cost is its fee less the refund, and its handling fee. Its latency runs from its seal until
it is final. Abandoned batches are left out; `coppice ledger totals` has what they cost.

Examples:
  coppice batch list heron
  coppice batch list heron --limit 1000 --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup
    rollup: RollupName,
    /// Show so many of its latest batches, up to 100,000
    #[arg(long, value_name = "N", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100_000))]
    limit: u32,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Serialize)]
struct List {
    /// Every batch up to this one is final.
    last_final: Option<Sequence>,
    /// Newest first.
    batches: Vec<Listed>,
}

#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    record: BatchRecord,
    cost: Amount,
    latency_ms: Option<Span>,
    orphaned_by: Option<BatchId>,
    #[serde(skip)]
    state: &'static str,
}

pub(crate) async fn run(
    Arguments { rollup, limit, network }: Arguments,
    output: Output,
) -> Outcome {
    let client = network.client()?;
    let standing = client.rollup(rollup).await?;
    let latest = client.latest_batches(&standing, limit.into()).map_ok(Listed::new);
    let batches: Vec<_> = latest.try_collect().await?;
    // A batch may have become final between the two reads.
    let listed = batches.iter().find(|it| it.latency_ms.is_some());
    let listed = listed.map(|it| it.record.admission.batch.sequence);
    let last_final = listed.max(standing.next_final.0.checked_sub(1).map(Sequence));
    let list = List { last_final, batches };
    output.print(&list, format!("{}{}", list.table(), list.summary()));
    Ok(())
}

impl Listed {
    fn new((view, orphaned_by): (BatchView, Option<BatchId>)) -> Self {
        let record = view.record;
        let orphaned_by = record.finality.and(orphaned_by);
        let state = match (record.finality, record.late) {
            _ if orphaned_by.is_some() => "ORPHANED",
            (Some(_), false) => "final",
            (Some(_), true) => "final, LATE",
            (None, _) if record.failing.is_some() => "FAILING",
            (None, true) => "LATE",
            (None, false) if view.is_at_risk() => "AT RISK",
            (None, false) => "proving",
        };
        Self { record, cost: record.cost(), latency_ms: record.latency(), orphaned_by, state }
    }
}

impl List {
    fn table(&self) -> Table {
        let header = ["batch", "sealed", "state", "transactions", "cost", "latency", "label"];
        let mut table = Table::with_header(&header);
        for Listed { record, cost, latency_ms, state, .. } in &self.batches {
            let BatchRecord { admission, sealed_at, transaction_count, label, .. } = record;
            table.row(&[
                &admission.batch,
                &date(*sealed_at),
                state,
                transaction_count,
                &if record.is_open() { format!("up to {cost}") } else { cost.to_string() },
                &latency_ms.map(length).unwrap_or_default(),
                &label.as_ref().map_or("", |it| it.as_str()),
            ]);
        }
        table
    }

    fn summary(&self) -> String {
        let Some(last_final) = self.last_final else { return "No batch is final yet.".into() };
        let finals = self.batches.iter().filter_map(|it| Some((it.cost, it.latency_ms?)));
        let (costs, mut latencies): (Vec<_>, Vec<_>) = finals.unzip();
        latencies.sort();
        let figures = latencies.last().map(|&worst| {
            format!(
                " Final above: {}, for {} in all. Their median latency is {}, and the worst {}.",
                costs.len(),
                costs.into_iter().fold(Amount::ZERO, Amount::saturating_add),
                length(latencies[latencies.len() / 2]),
                length(worst),
            )
        });
        format!("The last final batch is {last_final}.{}", figures.unwrap_or_default())
    }
}
