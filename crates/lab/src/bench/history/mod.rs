//! Takes one cluster through many batches, and examines it at milestones on the way.
//!
//! The rollups and provers are the same throughout, and every milestone is examined at rest, once
//! its batches' blobs have been pruned. So the milestones differ only in their history, and in
//! how long the load lasted. An allocator keeps much of what a long load needed, so memory is also
//! read after the same short load on restarted nodes. That alone would hide a leak.

mod returns;
mod weight;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_client::Client;
use coppice_market::{BatchChange, Rules};
use coppice_proof::{Depth, Digest, Sequence, State};
use futures::TryStreamExt;
use futures::future::try_join_all;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use self::returns::restart_all;
pub use self::returns::{Returns, Timing};
use self::weight::weigh;
use super::supervise;
use crate::live::cluster::Cluster;
use crate::live::fleet::Fleet;
use crate::live::operator::Operator;
use crate::live::{Clock, Pace, Recorder, RunDirectory, Stage};
use crate::scenario::{Overrides, Scenario};

const LOAD: &str = include_str!("load.toml");
const PROVERS_PER_PROCESS: usize = 50;
/// Longer than a node keeps blobs and its log.
const REST: Duration = Duration::from_secs(50);
const BATCHES_AFTER_RESTART: u64 = 1_000;

/// What to measure.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `coppice` binary, which the coordinators and provers are subcommands of.
    pub program: PathBuf,
    /// After how many final batches in all to examine the cluster, in rising order.
    pub milestones: Vec<u64>,
    /// How deep each batch's tree is.
    pub depth: Depth,
}

/// The cluster after some number of batches.
#[derive(Clone, Debug, Serialize)]
pub struct Milestone {
    /// How many are final: the number asked for, rounded up to a like number for each rollup.
    pub batches: u64,
    /// How fast those since the last milestone became final.
    pub batches_per_s: f64,
    /// Each coordinator's resident memory, in MiB, having run since the last milestone.
    pub memory_mb: Vec<u64>,
    /// The same, once all have been restarted and have seen a thousand more batches through.
    pub restarted_memory_mb: Vec<u64>,
    /// How long nodes take to come back.
    #[serde(flatten)]
    pub returns: Returns,
    /// The keys and values in one node's history, over the batches.
    pub history_bytes_per_batch: u64,
    /// The same for the disk's blocks, after compression. It leaves out the history's journal, and
    /// so the last few megabytes to be written.
    pub stored_bytes_per_batch: u64,
}

/// What was read back at the end, from a node that had lost its disk and one that had not.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReadBack {
    /// How many final proofs each gave, which is all, and all valid.
    pub proofs_checked: u64,
    /// How many ledger entries each gave, which is all. Both audits passed.
    pub entries_audited: u64,
}

/// Passes each milestone to `tell` as it is reached.
pub async fn run(options: &Options, tell: impl Fn(&Milestone)) -> Result<ReadBack> {
    let mut scenario = Scenario::parse(LOAD, Overrides::default())?;
    scenario.rollups[0].transactions = options.depth.tree().leaves().into();
    scenario.rollups[0].depth = Some(options.depth);
    let stage = Stage::new(scenario, Pace::REAL);
    let directory = RunDirectory::new("history")?;
    let outcome = age(&stage, options, directory.path(), tell).await;
    Ok(directory.keep_on_error(outcome)?.0)
}

async fn age(
    stage: &Stage,
    options: &Options,
    directory: &Path,
    tell: impl Fn(&Milestone),
) -> Result<ReadBack> {
    let (program, size) = (&options.program, stage.scenario.coordinators);
    let genesis = stage.genesis("history", Rules::default());
    let cluster = Cluster::found(directory, genesis, size, 0, None).await?;
    cluster.start(program).await?;
    let client = |number: usize| cluster.client().seed(number as u64).build();
    let operators = Operator::open_all(stage, client).await?;

    let (rollups, mut each) = (operators.len() as u64, 0);
    let mut reach = async |batches: u64| {
        let sequences = each..batches.div_ceil(rollups).max(each);
        let more = (sequences.end - each) * rollups;
        each = sequences.end;
        let took = finalize(stage, &cluster, &operators, sequences, program, directory).await?;
        anyhow::Ok((each * rollups, more as f64 / took.as_secs_f64()))
    };
    for milestone in &options.milestones {
        let (batches, rate) = reach(*milestone).await?;
        sleep(REST).await;
        let memory_mb = cluster.memory_mb().await?;
        let (history_bytes, stored_bytes) = weigh(&cluster, program).await?;
        let returns = Returns::measure(&cluster, program).await?;
        restart_all(&cluster, program).await?;
        reach(batches + BATCHES_AFTER_RESTART).await?;
        tell(&Milestone {
            batches,
            batches_per_s: (rate * 10.0).round() / 10.0,
            memory_mb,
            restarted_memory_mb: cluster.memory_mb().await?,
            returns,
            history_bytes_per_batch: history_bytes / batches,
            stored_bytes_per_batch: stored_bytes / batches,
        });
    }
    read_back(&cluster, &operators, each).await
}

/// Has a fleet prove these `sequences` of every rollup, and says how long that took.
async fn finalize(
    stage: &Stage,
    cluster: &Cluster,
    operators: &[Operator],
    sequences: Range<u64>,
    program: &Path,
    directory: &Path,
) -> Result<Duration> {
    let genesis = cluster.genesis();
    let (fleet, recorder) =
        Fleet::start(program, directory, stage, genesis, PROVERS_PER_PROCESS).await?;
    recorder.clock.sleep_until(Duration::ZERO).await;

    let (started, backlog) = (Instant::now(), stage.scenario.rollups[0].backlog_limit.into());
    let feeds = operators.iter().map(|it| feed(it, sequences.clone(), backlog, &recorder));
    tokio::select! {
        fed = try_join_all(feeds) => fed?,
        Err(error) = supervise(cluster, &fleet, &recorder, |_| Ok(())) => return Err(error),
    };
    let took = started.elapsed();
    fleet.stop().await?;
    Ok(took)
}

/// Submits `sequences`, `backlog` at a time, and waits until the last is final.
async fn feed(
    operator: &Operator,
    sequences: Range<u64>,
    backlog: u64,
    recorder: &Recorder,
) -> Result<()> {
    let mut events = operator.watch();
    let (mut submitted, mut finalized) = (sequences.start, sequences.start);
    while finalized < sequences.end {
        if submitted < sequences.end.min(finalized + backlog) {
            let sealed = recorder.clock.now();
            ensure!(
                operator.submit(Sequence(submitted), sealed, recorder).await?,
                "a batch was refused"
            );
            submitted += 1;
        } else if let Some(event) = events.try_next().await?
            && event.change == BatchChange::Final
        {
            finalized = finalized.max(event.sequence().0 + 1);
        }
    }
    Ok(())
}

/// Checks every final proof offline and audits the whole ledger, at two nodes.
async fn read_back(cluster: &Cluster, operators: &[Operator], each: u64) -> Result<ReadBack> {
    let (urls, clock) = (cluster.urls(), Clock::starting_in(Duration::ZERO, 1));
    let mut entries_audited = 0;
    for url in [&urls[0], &urls[Returns::WIPED]] {
        let client =
            Client::builder([url]).trusting_one().network(cluster.genesis().id()).build()?;
        let chains = operators.iter().map(async |operator| {
            let mut state = State(Digest::ZERO);
            for sequence in (0..each).map(Sequence) {
                let checked = operator.check(&client, operator.batch(sequence), state, clock).await;
                state = checked.with_context(|| format!("{url} gave a bad proof"))?.end;
            }
            anyhow::Ok(())
        });
        try_join_all(chains).await?;
        let audit = coppice_audit::audit(&client).await?;
        ensure!(audit.objections.is_empty(), "{url} fails its audit: {:?}", audit.objections);
        entries_audited = audit.supply.next_serial;
    }
    Ok(ReadBack { proofs_checked: each * operators.len() as u64, entries_audited })
}
