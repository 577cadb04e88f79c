//! `coppice batch submit`

use std::path::PathBuf;

use coppice_client::{BatchOptions, Client, Error, Signer};
use coppice_market::{Admission, BatchRecord, QuoteQuery, RefusalCode, Rewind, Timestamp};
use coppice_proof::{
    BatchId, BatchQuery, Depth, Epoch, Label, RollupName, Sequence, State, Transactions, Tree,
};
use coppice_protocol::{ApiError, ErrorCode};
use futures::future::OptionFuture;
use serde::Serialize;

use super::quote::{DryRun, warn_if_at_risk};
use super::terms::Terms;
use super::{progress, proof, witnesses};
use crate::failure::{Failure, Outcome};
use crate::options::{
    BackendOptions, Format, LeafWorkOptions, NetworkOptions, PlanFile, SignerOptions,
};
use crate::output::Output;
use crate::runtime::unless_stopped;
use crate::shell;
use crate::time::{date, parse_moment};

/// How often the next number is read afresh because another submission took it first.
const MOST_CLASHES: usize = 16;

const START_ADVICE: &str = "Give --rewind-to, or to stay on this fork give --start with the state in `coppice rollup show`.";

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
    /// How the file sets its transactions apart
    #[arg(long, env = "COPPICE_FORMAT", default_value_t)]
    format: Format,
    /// The rollup [default: the only one that you operate]
    #[arg(long, env = "COPPICE_ROLLUP", value_name = "NAME")]
    rollup: Option<RollupName>,
    /// The batch's number. Giving it makes the command safe to repeat [default: the next]
    #[arg(long, value_name = "N")]
    sequence: Option<Sequence>,
    /// How many times the rollup has abandoned batches. With it, a repeat after another abandon
    /// submits nothing [default: what `coppice rollup show` says]
    #[arg(long, value_name = "N")]
    epoch: Option<Epoch>,
    /// Start from the state after this final batch, or with `start` from the state at
    /// registration. The batch still takes the next number [default: where the last batch ends]
    #[arg(long, value_name = "N|start", value_parser = parse_target)]
    rewind_to: Option<Target>,
    /// The state from which you expect the batch to start. Any other start is refused. After an
    /// abandon has undone a rewind, give this or --rewind-to
    #[arg(long, value_name = "STATE")]
    start: Option<State>,
    /// The most that the batch may take from your balance, escrow and handling fee together. If it
    /// needs more it is refused, and pays nothing. --dry-run gives both amounts
    #[arg(long, env = "COPPICE_MAX_FEE", value_name = "AMOUNT")]
    max_fee: Option<coppice_market::Amount>,
    /// What to call the batch, such as its range of blocks: up to 80 characters of printable ASCII.
    /// It is public, and comes back in the batch's status and events
    #[arg(long, value_name = "TEXT")]
    label: Option<Label>,
    /// Give this batch so many leaves, from 1 to 1024, and pay for that tree alone [default: 2^depth,
    /// by the rollup's depth]
    #[arg(long, value_name = "N")]
    leaves: Option<Tree>,
    /// Give this batch 2^N leaves
    #[arg(long, value_name = "N", conflicts_with = "leaves")]
    depth: Option<Depth>,
    /// For a zkVM: a JSON file with each leaf's count of transactions, end state, budget and witness.
    /// Witnesses are public. With --sequence, only those that are missing are uploaded
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    #[command(flatten)]
    leaf_work: LeafWorkOptions,
    /// When the window started: Unix seconds, or a time such as 2030-01-31T12:00:00+02:00. A time in
    /// the future counts as now [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    sealed_at: Option<Timestamp>,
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

/// The final batch after which to start, or nothing for the state at registration.
#[derive(Clone, Copy)]
struct Target(Option<Sequence>);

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

/// The most bytes that a batch may have. A repeat may be of one that was accepted under a higher limit.
async fn size_limit(network: &NetworkOptions, is_repeat: bool) -> Outcome<u64> {
    let client = network.client()?.trusting_one();
    let (genesis, rulebook) = tokio::try_join!(client.genesis(), client.rulebook())?;
    let amendments = &rulebook.amendments;
    let after = |count| genesis.first_rules().amended_by(&amendments[..count]).max_batch_bytes;
    let earliest = if is_repeat { 0 } else { amendments.len() };
    Ok((earliest..=amendments.len()).map(after).max().expect("the range is not empty"))
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let plan = arguments.plan.as_deref().map(PlanFile::read).transpose()?;
    let limit = size_limit(&arguments.signing.network, arguments.sequence.is_some());
    let transactions = arguments.format.read_within(&arguments.file, limit).await?;
    let signer = arguments.signing.connect(arguments.sequence.is_some()).await?;
    let rollup = match arguments.rollup {
        Some(rollup) => rollup,
        None => only_rollup(&signer).await?,
    };
    let agreed = signer.client().agreed_rollup(rollup).await?;
    let next = agreed.next;
    fail_if_abandoned(signer.client(), &arguments, next).await?;
    let profile =
        signer.client().profile_in(&agreed, arguments.sequence.unwrap_or(next.sequence)).await?;
    let tree = arguments
        .leaves
        .or(arguments.depth.map(Depth::tree))
        .or(plan.as_ref().and_then(PlanFile::tree));
    let transactions = arguments.leaf_work.declare(
        profile.system,
        tree.unwrap_or(profile.depth.tree()),
        transactions,
    )?;
    let transactions =
        plan.as_ref().map_or(Ok(transactions.clone()), |it| it.apply(&transactions))?;
    let rewind = arguments.rewind_to.map(|target| rewind(signer.client(), rollup, target));
    let rewind = OptionFuture::from(rewind).await.transpose()?;
    let Arguments { start, max_fee, label, .. } = arguments;
    let options = BatchOptions { rewind, start, tree, max_fee, label };
    let advise = |failure: Failure| failure.if_code("start_needed", START_ADVICE);
    if arguments.dry_run {
        return dry_run(&arguments, options, &signer, rollup, &transactions, output)
            .await
            .map_err(advise);
    }
    let admission =
        submit(&arguments, options, &signer, next, &transactions).await.map_err(advise)?;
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

/// A repeat may name a batch that has been abandoned since, and whose terms nobody can tell any more.
async fn fail_if_abandoned(client: &Client, arguments: &Arguments, next: BatchId) -> Outcome {
    let ended_epoch = arguments.epoch.filter(|epoch| *epoch < next.epoch);
    let Some((sequence, epoch)) = arguments.sequence.zip(ended_epoch) else { return Ok(()) };
    let batch = BatchId { sequence, epoch, ..next };
    match client.agreed_batch(batch).await {
        Ok(record) if record.abandonment.is_some() => {
            Err(Failure::from(Error::from(ApiError::abandoned(batch))).once_applied())
        }
        Err(error) if !error.is(ErrorCode::NotFound) => Err(error.into()),
        _ => Ok(()),
    }
}

fn parse_target(text: &str) -> Result<Target, &'static str> {
    match text {
        "start" => Ok(Target(None)),
        _ => Ok(Target(Some(text.parse().or(Err("give a final batch's number, or `start`"))?))),
    }
}

async fn rewind(client: &Client, rollup: RollupName, Target(after): Target) -> Outcome<Rewind> {
    let state = match after {
        Some(sequence) => {
            client.agreed_batch(BatchQuery::latest(rollup, sequence)).await?.admission.end
        }
        None => client.agreed_rollup(rollup).await?.registration.start,
    };
    Ok(Rewind { after, state })
}

async fn submit(
    arguments: &Arguments,
    options: BatchOptions,
    signer: &Signer,
    mut next: BatchId,
    transactions: &Transactions,
) -> Outcome<Admission> {
    let rollup = next.rollup;
    let sealed_at = match arguments.sealed_at {
        Some(time) => time,
        None => signer.client().seal_time().await?,
    };

    let mut clashes_left = if arguments.sequence.is_some() { 0 } else { MOST_CLASHES };
    loop {
        let sequence = arguments.sequence.unwrap_or(next.sequence);
        let epoch = match arguments.epoch {
            Some(epoch) => epoch,
            // A repeat names the epoch in which the batch was accepted.
            None if sequence < next.sequence => {
                let accepted = signer.client().agreed_batch(BatchQuery::latest(rollup, sequence));
                accepted.await?.admission.batch.epoch
            }
            None => next.epoch,
        };
        match signer
            .submit_with(options, BatchId { rollup, sequence, epoch }, transactions, sealed_at)
            .await
        {
            Err(error) if error.is(RefusalCode::BatchConflict) && clashes_left > 0 => {
                clashes_left -= 1;
                next = signer.client().agreed_rollup(rollup).await?.next;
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
        sealed_at: arguments.sealed_at,
        ..options.query(rollup, transactions.bytes().len() as u64)
    };
    let (name, backends) = ((arguments.sequence, arguments.epoch), &arguments.backends);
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

    let verify = terms.command(&arguments.backends, &path, &arguments.file, arguments.format)
        + &arguments.leaf_work.flag();
    let proof = path.display().to_string();
    let text = format!(
        "{batch} is final. Its proof is in {proof}, {finding}.\n\
         Anyone can check that offline:\n\n  {verify}"
    );
    output.print(&Proved { record, proof, checked, verify }, text);
    progress::require_on_time(&record)
}
