//! What an operator says about one batch: flags of `batch submit`, and parameters of `rollup serve`.

use coppice_client::{BatchOptions, Client};
use coppice_market::{Amount, Rewind, Rulebook, Timestamp};
use coppice_proof::{
    BatchId, BatchQuery, Depth, Epoch, Label, RollupName, Sequence, State, Transactions, Tree,
};
use futures::future::OptionFuture;

use super::leaf_work::LeafWorkOptions;
use super::plan::PlanFile;
use super::repeats::{batch_meant, find, was_abandoned};
use super::transactions::Format;
use crate::failure::{Failure, Outcome};
use crate::time::parse_moment;

const START_ADVICE: &str = "Give --rewind-to, or to stay on this fork give --start with the state in `coppice rollup show`.";

/// None of these may name a file, since the service takes them from a request.
#[derive(clap::Args)]
pub(crate) struct BatchFlags {
    /// How the file sets its transactions apart
    #[arg(long, env = "COPPICE_FORMAT", default_value_t)]
    pub(crate) format: Format,
    /// How many times the rollup has abandoned batches. In any other epoch nothing new is submitted
    /// [default: that of the same batch under --sequence, or else the rollup's present one]
    #[arg(long, value_name = "N")]
    pub(crate) epoch: Option<Epoch>,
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
    max_fee: Option<Amount>,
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
    #[command(flatten)]
    pub(crate) leaf_work: LeafWorkOptions,
    /// When the window started: Unix seconds, or a time such as 2030-01-31T12:00:00+02:00. A time in
    /// the future counts as now [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    pub(crate) sealed_at: Option<Timestamp>,
}

/// The final batch after which to start, or nothing for the state at registration.
#[derive(Clone, Copy)]
struct Target(Option<Sequence>);

/// A batch that is ready to be signed.
pub(crate) struct PreparedBatch {
    /// The name that it has, or is to have.
    pub(crate) batch: BatchId,
    pub(crate) options: BatchOptions,
    /// Exactly the bytes that will be submitted.
    pub(crate) transactions: Transactions,
}

impl BatchFlags {
    /// The batch that `transactions` make under the number `sequence`, or else under the next.
    pub(crate) async fn prepare(
        &self,
        client: &Client,
        (rollup, sequence): (RollupName, Option<Sequence>),
        plan: Option<&PlanFile>,
        transactions: Transactions,
    ) -> Outcome<PreparedBatch> {
        let agreed = client.agreed_rollup(rollup).await?;
        let next = agreed.next;
        self.fail_if_abandoned(client, sequence, next).await?;
        let profile = client.profile_in(&agreed, sequence.unwrap_or(next.sequence)).await?;
        let tree = self.leaves.or(self.depth.map(Depth::tree)).or(plan.and_then(PlanFile::tree));
        let whole_tree = tree.unwrap_or(profile.depth.tree());
        let transactions = self.leaf_work.declare(profile.system, whole_tree, transactions)?;
        let transactions = plan.map_or(Ok(transactions.clone()), |it| it.apply(&transactions))?;
        let rewind = self.rewind_to.map(|target| rewind(client, rollup, target));
        let rewind = OptionFuture::from(rewind).await.transpose()?;
        let &Self { start, max_fee, label, .. } = self;
        let options = BatchOptions { rewind, start, tree, max_fee, label };
        let batch = match (sequence, self.epoch) {
            (Some(sequence), None) => {
                batch_meant(client, (sequence, next), options, &transactions).await?
            }
            (sequence, epoch) => BatchId {
                rollup,
                sequence: sequence.unwrap_or(next.sequence),
                epoch: epoch.unwrap_or(next.epoch),
            },
        };
        Ok(PreparedBatch { batch, options, transactions })
    }

    /// Adds what these flags have to do with a `refusal`.
    pub(crate) fn advise(&self, refusal: Failure) -> Failure {
        refusal.if_code("start_needed", START_ADVICE)
    }

    pub(crate) async fn seal_time(&self, client: &Client) -> Outcome<Timestamp> {
        match self.sealed_at {
            Some(time) => Ok(time),
            None => Ok(client.seal_time().await?),
        }
    }

    /// A repeat may name a batch that has been abandoned since, and whose terms nobody can tell any more.
    async fn fail_if_abandoned(
        &self,
        client: &Client,
        sequence: Option<Sequence>,
        next: BatchId,
    ) -> Outcome {
        let ended_epoch = self.epoch.filter(|epoch| *epoch < next.epoch);
        let Some((sequence, epoch)) = sequence.zip(ended_epoch) else { return Ok(()) };
        let batch = BatchId { sequence, epoch, ..next };
        match find(client, batch.into()).await?.and_then(|it| it.abandonment) {
            Some(_) => Err(was_abandoned(batch)),
            None => Ok(()),
        }
    }
}

/// The most bytes that a batch may have. A repeat may be of one that was accepted under a higher limit.
/// One coordinator's word will do if it allows the `wanted` size, since nothing is then refused by it.
pub(crate) async fn batch_size_limit(
    client: &Client,
    is_repeat: bool,
    wanted: u64,
) -> Outcome<u64> {
    let one = client.trusting_one();
    let (genesis, rulebook) = tokio::try_join!(one.genesis(), one.rulebook())?;
    let limit = |Rulebook { amendments, .. }| {
        let after = |count| genesis.first_rules().amended_by(&amendments[..count]).max_batch_bytes;
        let earliest = if is_repeat { 0 } else { amendments.len() };
        (earliest..=amendments.len()).map(after).max().expect("the range is not empty")
    };
    match limit(rulebook) {
        enough if enough >= wanted => Ok(enough),
        _ => Ok(limit(client.agreed_rulebook().await?)),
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
