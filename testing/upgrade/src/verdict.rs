//! What must hold after every upgrade, judged by the public API alone.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_client::Client;
use coppice_lab::history::{Fact, Observation};
use coppice_lab::live::Stage;
use coppice_lab::report::Report;
use coppice_market::{Entry, Reason};
use coppice_proof::{Address, BatchId, BatchQuery, Digest, Sequence};
use coppice_protocol::{AttemptsQuery, LedgerQuery};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};

use crate::network::{MEMBERS, Network};
use crate::old_users::EARLY_BATCH;
use crate::trial::{Proofs, Switch};

/// Nothing acknowledged is lost, no job is redone, and every batch is final inside its window.
pub(crate) fn check_report(report: &Report) -> Result<()> {
    let service = report.service;
    let is_served = service.late == 0 && service.finalized == service.accepted;
    ensure!(report.passed() && is_served && report.redone_jobs == 0, "{report}");
    Ok(())
}

/// The provers that may deserve a slash.
pub(crate) fn cheats(stage: &Stage) -> BTreeSet<Address> {
    let provers = stage.cast.provers.iter();
    let cheats = provers.filter(|it| it.group.forge + it.group.stall + it.group.drag > 0.0);
    cheats.map(|prover| stage.address_of(prover)).collect()
}

pub(crate) fn check_slashes(ledger: &[Entry], cheats: &BTreeSet<Address>) -> Result<()> {
    for entry in ledger.iter().filter(|entry| matches!(entry.reason, Reason::Slash(_))) {
        let is_deserved = entry.from.account().is_some_and(|prover| cheats.contains(&prover));
        ensure!(is_deserved, "an honest prover was slashed: {entry:?}");
    }
    Ok(())
}

/// Returns the ledger, once each member alone has given all of it, the evidence for its slashes,
/// and the `early_proof` and all other `old_proofs` from before the upgrade.
pub(crate) async fn read_from_each_member(
    network: &Network,
    early_proof: &[u8],
    old_proofs: &Proofs,
) -> Result<Vec<Entry>> {
    let length = network.client.market().await?.supply.next_serial as usize;
    let read = async |member: usize| {
        let client = &network.nodes[member].client;
        let proof = client.final_proof(EARLY_BATCH.parse::<BatchId>()?).await?;
        ensure!(proof == early_proof, "node {member} has another proof of {EARLY_BATCH}");
        let proofs = final_proofs(client).await?;
        let altered = old_proofs.iter().find(|(batch, digest)| proofs.get(batch) != Some(digest));
        ensure!(altered.is_none(), "node {member} has another proof than {altered:?}");
        let ledger = client.follow_ledger(LedgerQuery::default()).take(length);
        let (ledger, mut evidence) = (ledger.try_collect::<Vec<_>>().await?, Vec::new());
        for entry in &ledger {
            if let Reason::Slash(lease) = entry.reason {
                evidence.push(client.slash(lease).await?);
            }
        }
        Ok((ledger, evidence, proofs))
    };
    let mut histories = try_join_all(MEMBERS.map(read)).await?;
    ensure!(histories.iter().all(|it| *it == histories[0]), "the members' histories differ");
    Ok(histories.swap_remove(0).0)
}

/// Reads every final proof.
pub(crate) async fn final_proofs(client: &Client) -> Result<Proofs> {
    let rollups = client.rollups().await?;
    let batches = rollups.iter().flat_map(|rollup| {
        (0..rollup.next_final.0).map(|number| (rollup.registration.name, Sequence(number)))
    });
    let read = async |(name, sequence)| {
        let proof = client.final_proof(BatchQuery::latest(name, sequence)).await?;
        anyhow::Ok(((name, sequence), Digest::of(&proof)))
    };
    futures::stream::iter(batches).map(read).buffer_unordered(16).try_collect().await
}

/// How many leases were claimed under the old rules and won under the new. None is a failure.
pub(crate) async fn leases_won_across(
    switch: &Switch,
    ledger: &[Entry],
    network: &Network,
) -> Result<usize> {
    let rewarded = ledger.iter().filter_map(|entry| match entry.reason {
        Reason::Reward(lease) if entry.time > switch.after => Some(lease),
        _ => None,
    });
    let counts = futures::stream::iter(rewarded).map(async |lease| {
        let attempts = network.client.attempts(AttemptsQuery { job: lease.job, from: 0 }).await?;
        let term = attempts.ended.iter().find(|it| it.lease == lease).and_then(|it| it.term);
        anyhow::Ok(usize::from(term.is_some_and(|it| it.claimed_at < switch.before)))
    });
    let won = counts.buffer_unordered(16).try_collect::<Vec<_>>().await?.into_iter().sum();
    ensure!(won > 0, "no lease that was held at a switch was won afterwards");
    Ok(won)
}

/// The longest time without an acknowledged write, of those that reach into `period`.
pub(crate) fn longest_pause(observations: &[Observation], period: &Range<Duration>) -> Duration {
    let is_write = |it: &&Observation| matches!(it.fact, Fact::Probed { .. } | Fact::ProbeStopped);
    let writes: Vec<_> = observations.iter().filter(is_write).map(|it| it.at).collect();
    let pauses = writes.windows(2).filter(|pair| pair[0] < period.end && period.start < pair[1]);
    pauses.map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}
