//! `coppice batch status`

use std::time::Duration;

use coppice_market::{Abandonment, Amount, BatchRecord, BatchView};
use coppice_proof::BatchQuery;
use coppice_protocol::TimeSplit;
use serde::Serialize;
use tokio::time::timeout;

use super::standing::Standing;
use super::{progress, spans};
use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::table::Table;
use crate::time::date;

/// The status is complete without the times and the spans.
const TIMES_TIMEOUT: Duration = Duration::from_secs(3);

const EXAMPLES: &str = "\
Example:
  coppice batch status heron/12";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The batch, such as kestrel/12, or kestrel/12@0 for the one of epoch 0
    batch: BatchQuery,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    view: BatchView,
    #[serde(flatten)]
    standing: Standing,
    /// One coordinator's measurement.
    #[serde(skip_serializing_if = "Option::is_none")]
    critical_path_ms: Option<TimeSplit>,
    /// As one coordinator has them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    spans: Vec<spans::Listed>,
}

pub(crate) async fn run(Arguments { batch, network }: Arguments, output: Output) -> Outcome {
    let client = network.client()?;
    let view = client.agreed_progress(batch).await?;
    let standing = Standing::of(&client, &view.record, network.patience()).await;
    let mut critical_path_ms = None;
    if view.record.finality.is_some() {
        let times = client.batch_times(view.record.admission.batch);
        critical_path_ms = timeout(TIMES_TIMEOUT, times).await.ok().and_then(Result::ok);
    }
    let BatchRecord { admission, data, transaction_count, sealed_at, finality, .. } = view.record;
    let leases = timeout(TIMES_TIMEOUT, client.leases(admission.batch)).await;
    let spans = spans::list(&leases.ok().and_then(Result::ok).unwrap_or_default(), admission.tree);
    let refunded = |refund| format!("{}, of which {refund} was refunded", admission.fee);
    let fee = match (finality, view.record.abandonment) {
        (Some(finality), _) => refunded(finality.refund),
        (None, Some(Abandonment { refund, reserved: Amount::ZERO, .. })) => refunded(refund),
        (None, Some(Abandonment { refund, reserved, .. })) => {
            format!("{} and {reserved} was kept for held leases", refunded(refund))
        }
        (None, None) => format!("{} in escrow", admission.fee),
    };
    let rewound = admission.rewind.map(|it| format!(", {}", progress::rewound_to(it)));
    let mut table = Table::default();
    table.field("batch", admission.batch);
    if let Some(label) = view.record.label {
        table.field("label", label);
    }
    table
        .field("status", format!("{}{standing}", progress::outlook(&view)))
        .field("sealed", date(sealed_at))
        .field("transactions", format!("{transaction_count}, in {} bytes", data.size))
        .field("tree", format!("depth {}, {} jobs", admission.depth, admission.tree.jobs()))
        .field("leaves", admission.tree.leaves())
        .field("fee", fee)
        .field("handling fee", format!("{}, burnt", admission.handling_fee))
        .field("start state", format!("{}{}", admission.start, rewound.unwrap_or_default()))
        .field("end state", admission.end);
    if let Some(split) = critical_path_ms {
        let parts = split.parts().map(|(name, time)| format!("{name} {time}"));
        table.field("critical path", parts.join(", "));
    }
    spans::add_to(&mut table, &spans, admission.tree);
    let text = format!("{table}\n{}", progress::tree(&view.levels));
    output.print(&Status { view, standing, critical_path_ms, spans }, text);
    Ok(())
}
