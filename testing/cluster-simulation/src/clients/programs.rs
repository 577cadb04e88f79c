//! An operator whose rollup has a program and witnesses, on the SDK's own calls. It changes its
//! program while batches are open, and now and then crashes in the middle of an upload.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use coppice_client::{Client, Operator, Signer};
use coppice_lab::cast::{Draws, Seed};
use coppice_lab::live::Clock;
use coppice_market::{Amount, Blob, Registration, Span, Timestamp};
use coppice_proof::{Address, BatchId, GuestProgram, Plan, Sequence, Settings, Transactions};
use coppice_protocol::Key;
use rand::{Rng, RngCore};
use tokio::time::{sleep, timeout};

use super::until_there_is_space;
use crate::plot::{CHAOS, Plot};

const FUNDS: Amount = Amount(1_000_000_000);
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// About as long as an upload takes, so that a crash comes at any step of it.
const LATEST_CRASH: Duration = Duration::from_millis(400);
/// The time that an operator is given to look ahead at its next batch.
const LOOKAHEAD: Duration = Duration::from_secs(1);
/// Both short and long blobs, which are stored in different ways.
const LONGEST_BLOB_BYTES: usize = 24 << 10;

/// The operator's opening balance.
pub(crate) fn funds(seed: Seed) -> (Address, Amount) {
    (key(seed).address(), FUNDS)
}

/// Operates until the chaos is over, then checks each proof under its own program.
pub(super) async fn operate(plot: &Plot, nodes: &[Client], clock: Clock) -> Result<()> {
    if !plot.has_programs() {
        return Ok(());
    }
    let (signer, draws) =
        (Signer::new(nodes[0].clone(), key(plot.seed)), &mut plot.seed.draws("programs", 0));
    let usual = plot.stage.registration(&plot.stage.cast.rollups[0]);
    let (name, own) = ("guest".parse()?, usual.profile.settings.clone());
    let mut terms = Registration { name, window: Span::seconds(20), backlog_limit: 40, ..usual };
    let mut program = GuestProgram::new(blob(draws));
    terms.profile.settings = Settings::with_program(program.blob(), own.own())?;
    let register = || Operator::register_with_program(signer.clone(), terms.clone(), &program);
    let operator =
        until_there_is_space(plot, register).await.context("cannot register a program")?;

    let mut batches = Vec::new();
    while clock.now() < CHAOS {
        let batch = BatchId::new(name, Sequence(batches.len() as u64));
        if draws.random_ratio(1, 3) {
            // A rollup may have only a few programs in use.
            if let Some(older) = batch.sequence.0.checked_sub(3) {
                operator.wait_final(Sequence(older)).await?;
            }
            program = GuestProgram::new(blob(draws));
            let change = || signer.set_program(name, batch.sequence, &program, own.own());
            until_there_is_space(plot, change).await.context("cannot change the program")?;
        }
        let leaves = draws.random_range(1..=5);
        let submitted = submit(plot, &signer, batch, leaves, draws).await;
        batches
            .push((submitted.with_context(|| format!("cannot submit {batch}"))?, program.blob()));
        sleep(draws.random_range(Duration::ZERO..LONGEST_WAIT)).await;
    }

    let mut start = terms.start;
    for (sequence, (transactions, program)) in (0..).map(Sequence).zip(batches) {
        operator.wait_final(sequence).await?;
        let proof = operator.verified_proof(sequence, start, &transactions).await?;
        ensure!(
            proof.profile.settings.program() == Some(program),
            "batch {sequence} had another program"
        );
        start = proof.end;
    }
    for node in nodes {
        node.program(name, program.blob()).await.context("the latest program is lost")?;
    }
    Ok(())
}

async fn submit(
    plot: &Plot,
    signer: &Signer,
    batch: BatchId,
    leaves: u16,
    draws: &mut Draws,
) -> Result<Transactions> {
    let bare = Transactions::new((0..5).map(|number| format!("{batch} {number}")))?;
    let witnesses = Vec::from_iter((0..leaves).map(|_| blob(draws)));
    let planned = bare.with_plan(Plan::even(5, witnesses.iter().map(|it| Some(Blob::of(it)))))?;
    let (mut left_at_crash, mut resumed_with) = (witnesses.len(), 0);
    let witness = move |leaf: u16| witnesses[usize::from(leaf)].clone();
    if batch.sequence.0 % 2 == 1 {
        // Its window is short, so an operator that has looked ahead sends the witnesses right behind the batch.
        let early = || async {
            let mut operator = Operator::open(signer.clone(), batch.rollup).await?;
            sleep(LOOKAHEAD).await;
            let (sealed_at, options) = (Timestamp(u64::MAX), Default::default());
            if operator.next_sequence() == batch.sequence {
                drop(operator.submit_sealed(sealed_at, options, &planned, witness.clone()).await?);
            }
            anyhow::Ok(())
        };
        until_there_is_space(plot, early).await?;
    } else {
        until_there_is_space(plot, || signer.submit(batch, &planned, Timestamp(u64::MAX))).await?;
    }

    let first =
        signer.upload_witnesses(batch, &planned, &witness, |it| left_at_crash = it.witnesses_left);
    _ = timeout(draws.random_range(Duration::ZERO..LATEST_CRASH), first).await;
    let note =
        |it: coppice_client::UploadProgress| resumed_with = it.witnesses_left.max(resumed_with);
    signer.upload_witnesses(batch, &planned, witness, note).await?;
    ensure!(resumed_with <= left_at_crash, "a witness that had its receipt was sent again");
    Ok(planned)
}

fn blob(draws: &mut Draws) -> Bytes {
    let mut bytes = vec![0; draws.random_range(32..LONGEST_BLOB_BYTES)];
    draws.fill_bytes(&mut bytes);
    bytes.into()
}

fn key(seed: Seed) -> Key {
    Key::from_seed(&seed.bytes("programs", 0))
}
