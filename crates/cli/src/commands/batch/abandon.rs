//! `coppice batch abandon`

use coppice_market::{Abandon, AbandonReceipt, Amount};
use coppice_proof::{BatchQuery, Epoch};
use coppice_protocol::ApiError;

use crate::failure::{Failure, Outcome};
use crate::options::SignerOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Work that was accepted stays paid, and a prover that holds a lease can still earn its reward. The
rest of each fee is refunded. If the batch became final first, nothing is abandoned.

Examples:
  coppice batch abandon kestrel/12
  coppice batch abandon kestrel/12 --epoch 0 --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The first batch to give up, such as kestrel/12. Your next batch takes its number
    batch: BatchQuery,
    /// How many times the rollup has abandoned batches before. Giving it makes the command safe to
    /// repeat [default: what `coppice rollup show` says]
    #[arg(long, value_name = "N")]
    epoch: Option<Epoch>,
    #[command(flatten)]
    signing: SignerOptions,
}

pub(crate) async fn run(Arguments { batch, epoch, signing }: Arguments, output: Output) -> Outcome {
    let signer = signing.connect(epoch.is_some()).await?;
    let present_epoch = signer.client().agreed_rollup(batch.rollup).await?.next.epoch;
    let epoch = epoch.unwrap_or(present_epoch);
    // The request names only the number, which another batch may have taken.
    if batch.epoch.is_some() && epoch == present_epoch {
        let record = signer.client().agreed_batch(batch).await?;
        if record.abandonment.is_some_and(|it| it.next_epoch <= epoch) {
            let error = ApiError::abandoned(record.admission.batch);
            return Err(coppice_client::Error::from(error).into());
        }
    }
    let advice = format!("It may yet take effect. To repeat it safely, add --epoch {epoch}.");
    let receipt =
        signer.abandon(Abandon { rollup: batch.rollup, from: batch.sequence, epoch, data: None });
    let receipt = receipt.await.map_err(|error| Failure::from(error).if_unanswered(&advice))?;

    let AbandonReceipt { next, count, refund, reserved } = receipt;
    let mut text = match count {
        1 => format!("Abandoned {batch}, and refunded {refund}.\n"),
        _ => format!("Abandoned {count} batches from {batch} on, and refunded {refund}.\n"),
    };
    if reserved > Amount::ZERO {
        text +=
            &format!("Held leases can still earn {reserved}. The rest follows when they end.\n");
    }
    output.once_applied().print(&receipt, format!("{text}The next batch is {next}."));
    Ok(())
}
