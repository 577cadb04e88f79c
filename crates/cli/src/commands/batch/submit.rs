//! `coppice batch submit`

use std::path::PathBuf;

use coppice_client::{BatchOptions, Signer};
use coppice_market::{Admission, BatchRecord, QuoteQuery, RefusalCode};
use coppice_proof::{BatchId, RollupName, Sequence, Transactions};
use serde::Serialize;

use super::quote::{DryRun, warn_if_at_risk};
use super::terms::Terms;
use super::{progress, proof, witnesses};
use crate::failure::{Failure, Outcome};
use crate::options::{
    BackendOptions, BatchFlags, PlanFile, PreparedBatch, SignerOptions, batch_size_limit,
};
use crate::output::Output;
use crate::runtime::unless_stopped;
use crate::shell;
use crate::time::date;

/// How often the next number is read afresh because another submission took it first.
const MOST_CLASHES: usize = 16;

const EXAMPLES: &str = "\
Examples:
  seq 1000 > transactions.txt
  coppice batch submit --dry-run transactions.txt
  coppice batch submit --wait transactions.txt
  coppice batch submit --rollup demo --sequence 7 --format hex signed.txt --json
  coppice batch submit --leaves 3 --work-per-leaf 1s,9s,500ms --wait transactions.txt
  coppice batch submit --plan plan.json --wait transactions.txt
  coppice batch submit --rewind-to 4 after-the-reorganisation.txt";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Your transactions, one on each line, or - for standard input
    file: PathBuf,
    /// The rollup [default: the only one that you operate]
    #[arg(long, env = "COPPICE_ROLLUP", value_name = "NAME")]
    rollup: Option<RollupName>,
    /// The batch's number. Giving it makes the command safe to repeat [default: the next]
    #[arg(long, value_name = "N")]
    sequence: Option<Sequence>,
    #[command(flatten)]
    flags: BatchFlags,
    /// For a zkVM: a JSON file with each leaf's count of transactions, end state, budget and witness.
    /// Witnesses are public. With --sequence, only those that are missing are uploaded
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    /// Show the cost, when the batch should be final, and any refusal. Nothing is sent or paid
    #[arg(long, conflicts_with = "wait")]
    dry_run: bool,
    /// Show progress until the batch is final, then write its proof and check it
    #[arg(long)]
    wait: bool,
    /// Where to write the proof [default: ROLLUP-NUMBER.proof]
    #[arg(long, short, value_name = "FILE", requires = "wait")]
    out: Option<PathBuf>,
    #[command(flatten)]
    signing: SignerOptions,
    #[command(flatten)]
    backends: BackendOptions,
}

#[derive(Serialize)]
struct Accepted {
    #[serde(flatten)]
    admission: Admission,
    explorer: String,
}

#[derive(Serialize)]
struct Proved {
    #[serde(flatten)]
    record: BatchRecord,
    proof: String,
    /// False if that would have taken a backend that was not given.
    checked: bool,
    verify: String,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let plan = arguments.plan.as_deref().map(PlanFile::read).transpose()?;
    let (network, is_repeat) = (&arguments.signing.network, arguments.sequence.is_some());
    let limit = async { batch_size_limit(&network.client()?, is_repeat, u64::MAX).await };
    let transactions = arguments.flags.format.read_within(&arguments.file, limit).await?;
    let signer = arguments.signing.connect(is_repeat).await?;
    let rollup = match arguments.rollup {
        Some(rollup) => rollup,
        None => only_rollup(&signer).await?,
    };
    let name = (rollup, arguments.sequence);
    let PreparedBatch { batch, options, transactions } =
        arguments.flags.prepare(signer.client(), name, plan.as_ref(), transactions).await?;
    let advise = |failure: Failure| arguments.flags.advise(failure);
    if arguments.dry_run {
        return dry_run(&arguments, options, &signer, rollup, &transactions, output)
            .await
            .map_err(advise);
    }
    let admission =
        submit(&arguments, options, &signer, batch, &transactions).await.map_err(advise)?;
    let output = output.once_applied();
    if let Some(plan) = &plan {
        witnesses::upload(&signer, admission.batch, &transactions, plan, output).await?;
    }
    warn_if_at_risk(signer.client(), admission).await;

    let Admission { batch, fee, handling_fee, deadline, .. } = admission;
    let (count, deadline) = (transactions.count(), date(deadline));
    let explorer = signer.client().coordinator().explorer_of(batch);
    let accepted = format!(
        "Accepted {batch}: {count} transactions, fee {fee}, due by {deadline}.\n\
         Its bytes and checks cost {handling_fee} more, which is burnt.\n\
         See its tree fill in: {explorer}"
    );
    let admission = Accepted { admission, explorer };
    let watch = format!("{} batch watch {}", shell::program(), shell::quote(batch));
    if !arguments.wait {
        output.print(&admission, format!("{accepted}\nNext: {watch}"));
        return Ok(());
    }
    let advice = format!(
        "The batch was accepted, so do not submit it again, unless with --sequence {} --epoch {}. \
         Next: {watch}",
        batch.sequence, batch.epoch
    );
    let collected = unless_stopped(async {
        output.note(&admission, accepted);
        collect(arguments, &signer, batch, &transactions, output).await
    });
    let collected = collected.await.flatten();
    collected.map_err(|failure| {
        failure.once_applied().if_unanswered(&advice).if_code("interrupted", &advice)
    })
}

async fn submit(
    arguments: &Arguments,
    options: BatchOptions,
    signer: &Signer,
    mut batch: BatchId,
    transactions: &Transactions,
) -> Outcome<Admission> {
    let sealed_at = arguments.flags.seal_time(signer.client()).await?;

    let mut clashes_left = if arguments.sequence.is_some() { 0 } else { MOST_CLASHES };
    loop {
        let BatchId { rollup, sequence, epoch } = batch;
        match signer.submit_with(options, batch, transactions, sealed_at).await {
            Err(error) if error.is(RefusalCode::BatchConflict) && clashes_left > 0 => {
                clashes_left -= 1;
                let next = signer.client().agreed_rollup(rollup).await?.next;
                batch = BatchId { epoch: arguments.flags.epoch.unwrap_or(next.epoch), ..next };
            }
            answer => {
                let advice = format!(
                    "It may yet be accepted. To repeat it safely, add --sequence {sequence} \
                     --epoch {epoch}."
                );
                return answer.map_err(|error| Failure::from(error).if_unanswered(&advice));
            }
        }
    }
}

async fn dry_run(
    arguments: &Arguments,
    options: BatchOptions,
    signer: &Signer,
    rollup: RollupName,
    transactions: &Transactions,
    output: Output,
) -> Outcome {
    let query = QuoteQuery {
        sealed_at: arguments.flags.sealed_at,
        ..options.query(rollup, transactions.bytes().len() as u64)
    };
    let (name, backends) = ((arguments.sequence, arguments.flags.epoch), &arguments.backends);
    DryRun { query, name, options, transactions, backends }.run(signer, output).await
}

async fn only_rollup(signer: &Signer) -> Outcome<RollupName> {
    let rollups = signer.client().agreed_rollups_of(signer.account()).await?;
    let advice = match rollups.as_slice() {
        [only] => return Ok(*only),
        [] => "you operate no rollup; make one with `coppice rollup register NAME`".into(),
        several => {
            let names: Vec<_> = several.iter().map(|it| it.as_str()).collect();
            format!("you operate {}; choose one with --rollup", names.join(" and "))
        }
    };
    Err(Failure::bad_input("rollup_needed", advice))
}

/// Waits for the proof, writes it and checks it.
async fn collect(
    arguments: Arguments,
    signer: &Signer,
    batch: BatchId,
    transactions: &Transactions,
    output: Output,
) -> Outcome {
    let client = signer.client();
    let pushed = client.expect_proof(batch);
    let (record, terms) =
        tokio::join!(progress::follow(client, batch.into(), output), Terms::ask(client, batch));
    let (record, terms) = (record?, terms?);
    let checked = !terms.lacks_a_backend(&arguments.backends);
    let check = |proof: &[u8]| terms.check(&arguments.backends, transactions, proof);
    // A proof that passes speaks for itself. Any other has to be a majority's word.
    let pushed = if checked { pushed.take().await.ok() } else { None };
    let path = match pushed.filter(|(_, proof)| check(proof).is_ok()) {
        Some((_, proof)) => proof::write(batch, arguments.out.clone(), &proof)?,
        None => {
            let (path, proof) = proof::download(client, batch, arguments.out.clone()).await?;
            checked.then(|| check(&proof)).transpose()?;
            path
        }
    };
    let finding = if checked {
        "and covers exactly your transactions"
    } else {
        "and has NOT been checked here, since no --backend was given"
    };

    let verify = terms.command(&arguments.backends, &path, &arguments.file, arguments.flags.format)
        + &arguments.flags.leaf_work.flag();
    let proof = path.display().to_string();
    let text = format!(
        "{batch} is final. Its proof is in {proof}, {finding}.\n\
         Anyone can check that offline:\n\n  {verify}"
    );
    output.print(&Proved { record, proof, checked, verify }, text);
    progress::require_on_time(&record)
}
