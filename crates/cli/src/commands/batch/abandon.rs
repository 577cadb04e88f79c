//! `coppice batch abandon`

use coppice_market::{AbandonReceipt, Amount, Rewind};
use coppice_proof::{BatchQuery, Epoch, State};
use serde::Serialize;

use crate::failure::{Failure, Outcome};
use crate::options::{MeantAbandon, SignerOptions};
use crate::output::Output;

const EXAMPLES: &str = "\
Work that was accepted stays paid, and a prover that holds a lease can still earn its reward. The
rest of each fee is refunded. If the batch became final first, nothing is abandoned.

It is safe to repeat. So once a number has been used again, name the batch in full, as kestrel/12@1.

The next batch starts where the last remaining batch ends. If an abandoned batch had rewound, that
rewind is undone, and the next `batch submit` needs --rewind-to or --start.

Examples:
  coppice batch abandon kestrel/12
  coppice batch abandon kestrel/12@1 --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The first batch to give up, such as kestrel/12. Your next batch takes its number
    batch: BatchQuery,
    /// The epoch that it ends: how many times the rollup has abandoned batches before [default: the
    /// last in which that batch is open]
    #[arg(long, value_name = "N")]
    epoch: Option<Epoch>,
    #[command(flatten)]
    signing: SignerOptions,
}

#[derive(Serialize)]
struct Abandoned {
    #[serde(flatten)]
    receipt: AbandonReceipt,
    /// The state from which the next batch starts, unless it rewinds.
    start: Option<State>,
    /// Set if the next batch has to name its start.
    undone_rewind: Option<Rewind>,
}

pub(crate) async fn run(Arguments { batch, epoch, signing }: Arguments, output: Output) -> Outcome {
    let signer = signing.connect(epoch.or(batch.epoch).is_some()).await?;
    let abandon = MeantAbandon::of(signer.client(), batch, epoch).await?;
    let epoch = abandon.request.epoch;
    let advice = format!("It may yet take effect. To repeat it safely, add --epoch {epoch}.");
    let receipt = abandon.send(&signer);
    let receipt = receipt.await.map_err(|error| Failure::from(error).if_unanswered(&advice))?;

    // The abandon has applied, so the command succeeds whether or not these can be read.
    let (client, next) = (signer.client(), receipt.next);
    let found = tokio::try_join!(client.start_of(next), client.undone_rewind(next));
    let found =
        found.inspect_err(|error| tracing::warn!("cannot say where {next} starts: {error}"));
    let (start, undone_rewind) = found.unwrap_or_default();
    let abandoned = Abandoned { receipt, start, undone_rewind };
    output.once_applied().print(&abandoned, abandoned.text(abandon.first()));
    Ok(())
}

impl Abandoned {
    fn text(&self, batch: BatchQuery) -> String {
        let AbandonReceipt { next, count, refund, reserved } = self.receipt;
        let mut text = match count {
            1 => format!("Abandoned {batch}, and refunded {refund}.\n"),
            _ => format!("Abandoned {count} batches from {batch} on, and refunded {refund}.\n"),
        };
        if reserved > Amount::ZERO {
            text += &format!(
                "Held leases can still earn {reserved}. The rest follows when they end.\n"
            );
        }
        text += &match self.start {
            Some(start) => format!("The next batch is {next}, and starts from the state {start}."),
            None => format!("The next batch is {next}."),
        };
        if let Some(Rewind { after, .. }) = self.undone_rewind {
            let target = after.map_or("start".into(), |sequence| sequence.to_string());
            text += &format!(
                "\nA REWIND IS UNDONE: that state is on the fork that you had left. Submit the next \
                 batch with --rewind-to {target}, or to stay on that fork with --start."
            );
        }
        text
    }
}
