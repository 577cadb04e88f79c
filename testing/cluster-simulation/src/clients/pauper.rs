//! An operator that spends all its money on a rollup's name, and then submits batches anyway.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_client::{Client, Signer};
use coppice_lab::cast::Seed;
use coppice_lab::live::Recorder;
use coppice_market::{Amount, Blob, Instruction, RefusalCode, Registration, Rules, Submission};
use coppice_proof::{Address, BatchId, Sequence, Transactions};
use coppice_protocol::Key;
use tokio::time::sleep;

use super::{amendments, until_there_is_space};
use crate::plot::{CHAOS, Plot, TIMELINE};

/// Three of these are more than the `short_disk` fault may leave free.
const BATCH_BYTES: usize = 256 << 10;
const INTERVAL: Duration = Duration::from_secs(5);

/// Its opening balance.
pub(crate) fn funds(seed: Seed, rules: &Rules) -> (Address, Amount) {
    (key(seed).address(), rules.registration_fee)
}

/// Submits until the chaos is over.
pub(super) async fn submit_unpaid(plot: &Plot, client: &Client, recorder: &Recorder) -> Result<()> {
    let (signer, rollup) = (Signer::new(client.clone(), key(plot.seed)), "pauper".parse()?);
    let terms = plot.stage.registration(&plot.stage.cast.rollups[0]);
    let register = Instruction::Register(Registration { name: rollup, ..terms });
    until_there_is_space(plot, || signer.order(register.clone()))
        .await
        .context("the pauper has no rollup")?;
    for fill in (0..=u8::MAX).take_while(|_| recorder.clock.now() < CHAOS) {
        let transactions = Transactions::new([vec![fill; BATCH_BYTES]])?;
        let batch = BatchId::new(rollup, Sequence(0));
        // The signer's own call would look first, and send nothing.
        let (data, sealed_at) = (Blob::of(transactions.bytes()), TIMELINE.epoch);
        let submission = Submission {
            batch,
            data,
            sealed_at,
            rewind: None,
            start: None,
            tree: None,
            max_fee: None,
            label: None,
        };
        let answer =
            client.submit(&signer.sign(submission).await?, transactions.bytes().clone()).await;
        let is_refused = answer.as_ref().is_err_and(|it| it.is(RefusalCode::InsufficientFunds));
        let is_suspended =
            answer.as_ref().is_err_and(|it| amendments::is_planned_suspension(plot, it));
        ensure!(is_refused || is_suspended, "an unpaid batch got {answer:?}");
        sleep(INTERVAL).await;
    }
    Ok(())
}

fn key(seed: Seed) -> Key {
    Key::from_seed(&seed.bytes("pauper", 0))
}
