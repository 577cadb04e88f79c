//! What must hold after every upgrade, judged by the public API alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_client::Client;
use coppice_lab::history::{Fact, Observation};
use coppice_lab::live::Stage;
use coppice_lab::report::Report;
use coppice_market::{Entry, LeaseTime, Reason, Timestamp};
use coppice_proof::{Address, BatchQuery, Digest, RollupName, Sequence};
use coppice_protocol::{AttemptsQuery, LedgerQuery, SlashReport};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};

use crate::network::{MEMBERS, Network};

/// Bounds on the moment at which the rules changed.
pub(crate) struct Switch {
    /// By the load's clock.
    pub(crate) during: Range<Duration>,
    /// The last reading of the lease clock under the old rules.
    pub(crate) before: LeaseTime,
    /// An entry with a later date than this was made under the new rules.
    pub(crate) after: Timestamp,
}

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

/// What a network has to keep for good.
#[derive(PartialEq)]
pub(crate) struct Past {
    pub(crate) ledger: Vec<Entry>,
    slashes: Vec<SlashReport>,
    /// The digest of each batch's final proof.
    proofs: BTreeMap<(RollupName, Sequence), Digest>,
}

impl Past {
    pub(crate) async fn read(client: &Client) -> Result<Past> {
        Past::read_until(client, client.market().await?.supply.next_serial).await
    }

    async fn read_until(client: &Client, serial: u64) -> Result<Past> {
        let ledger = client.follow_ledger(LedgerQuery::default()).take(serial.try_into()?);
        let (ledger, mut slashes) = (ledger.try_collect::<Vec<_>>().await?, Vec::new());
        for entry in &ledger {
            if let Reason::Slash(lease) = entry.reason {
                slashes.push(client.slash(lease).await?);
            }
        }
        Ok(Past { ledger, slashes, proofs: final_proofs(client).await? })
    }

    /// Returns it once each member alone has given the same, with all of each `earlier` one in it.
    pub(crate) async fn read_from_each_member(network: &Network, earlier: &[Past]) -> Result<Past> {
        let serial = network.client.market().await?.supply.next_serial;
        let read = |member: usize| Past::read_until(&network.nodes[member].client, serial);
        let mut pasts = try_join_all(MEMBERS.map(read)).await?;
        ensure!(pasts.iter().all(|it| *it == pasts[0]), "the members' histories differ");
        let whole = pasts.swap_remove(0);
        for Past { ledger, slashes, proofs } in earlier {
            ensure!(!slashes.is_empty() && !proofs.is_empty(), "there was too little to keep");
            ensure!(whole.ledger.starts_with(ledger), "the ledger has changed");
            ensure!(whole.slashes.starts_with(slashes), "the evidence for a slash has changed");
            let altered = proofs.iter().find(|(batch, it)| whole.proofs.get(batch) != Some(it));
            ensure!(altered.is_none(), "a final proof is no longer {altered:?}");
        }
        Ok(whole)
    }
}

async fn final_proofs(client: &Client) -> Result<BTreeMap<(RollupName, Sequence), Digest>> {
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
