//! `coppice batch status`

use coppice_market::BatchRecord;
use coppice_proof::BatchId;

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
    /// The batch, such as kestrel/12
    batch: BatchId,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(Arguments { batch, network }: Arguments, output: Output) -> Outcome {
    let view = network.client()?.batch(batch).await?;
    let BatchRecord { admission, data, transaction_count, sealed_at, finality, .. } = view.record;
    let fee = match finality {
        Some(finality) => format!("{}, of which {} was refunded", admission.fee, finality.refund),
        None => format!("{} in escrow", admission.fee),
    };
    let mut table = Table::default();
    table
        .field("batch", batch)
        .field("status", progress::outlook(&view))
        .field("sealed", date(sealed_at))
        .field("transactions", format!("{transaction_count}, in {} bytes", data.size))
        .field("fee", fee)
        .field("handling fee", format!("{}, burnt", admission.handling_fee))
        .field("start state", admission.start)
        .field("end state", admission.end);
    output.print(&view, format!("{table}\n{}", progress::tree(&view.levels)));
    Ok(())
}
