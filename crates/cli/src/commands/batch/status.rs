//! `coppice batch status`

use coppice_market::{Abandonment, Amount, BatchRecord};
use coppice_proof::BatchQuery;

use super::progress;
use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::table::Table;
use crate::time::date;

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

pub(crate) async fn run(Arguments { batch, network }: Arguments, output: Output) -> Outcome {
    let view = network.client()?.agreed_progress(batch).await?;
    let BatchRecord { admission, data, transaction_count, sealed_at, finality, .. } = view.record;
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
    table
        .field("batch", admission.batch)
        .field("status", progress::outlook(&view))
        .field("sealed", date(sealed_at))
        .field("transactions", format!("{transaction_count}, in {} bytes", data.size))
        .field("tree", format!("depth {}, {} jobs", admission.depth, admission.tree.jobs()))
        .field("leaves", admission.tree.leaves())
        .field("fee", fee)
        .field("handling fee", format!("{}, burnt", admission.handling_fee))
        .field("start state", format!("{}{}", admission.start, rewound.unwrap_or_default()))
        .field("end state", admission.end);
    output.print(&view, format!("{table}\n{}", progress::tree(&view.levels)));
    Ok(())
}
