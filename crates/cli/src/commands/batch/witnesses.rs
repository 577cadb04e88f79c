//! Uploading an accepted batch's witnesses, with progress on stderr.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use coppice_client::{Signer, UploadProgress};
use coppice_proof::{BatchId, Transactions};
use indicatif::HumanBytes;
use serde_json::json;

use crate::failure::{Failure, Outcome};
use crate::options::PlanFile;
use crate::output::Output;
use crate::runtime::unless_stopped;

/// A log gets a line this often at most, where a terminal is redrawn after every witness.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn upload(
    signer: &Signer,
    batch: BatchId,
    transactions: &Transactions,
    plan: &PlanFile,
    output: Output,
) -> Outcome {
    let is_watched = io::stderr().is_terminal() && !output.json;
    let (spinner, mut next_line_at) = (output.spinner("uploading witnesses"), Instant::now());
    let show = |UploadProgress { witnesses_left, bytes_left }| {
        let text =
            format!("uploading witnesses: {witnesses_left} left, {}", HumanBytes(bytes_left));
        if is_watched {
            spinner.set_message(text);
        } else if Instant::now() >= next_line_at {
            output
                .note(&json!({ "witnesses_left": witnesses_left, "bytes_left": bytes_left }), text);
            next_line_at = Instant::now() + LINE_INTERVAL;
        }
    };
    let upload = signer.upload_witnesses(batch, transactions, |leaf| plan.witness(leaf), show);
    let advice = format!(
        "The batch was accepted, and waits for its witnesses. To send the rest, run the same \
         command with --sequence {} --epoch {}.",
        batch.sequence, batch.epoch
    );
    let uploaded = unless_stopped(async { upload.await.map_err(Failure::from) }).await.flatten();
    uploaded.map_err(|failure| {
        failure.once_applied().if_unanswered(&advice).if_code("interrupted", &advice)
    })
}
