//! Those who run the coordinators, amending the rules while the faults go on.

use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_client::{Client, Error, Signer};
use coppice_lab::cast::Draws;
use coppice_market::{AmendmentStatus, Change, NewSystem, RefusalCode, RuleValue};
use coppice_proof::Digest;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::plot::{Plot, pick};

const GLANCE: Duration = Duration::from_millis(500);

/// Ends when every amendment is in force, and every node says so.
pub(super) async fn amend(plot: &Plot, readers: &[Client]) -> Result<()> {
    if !plot.has_amendments() {
        return Ok(());
    }
    let draws = &mut first_draws(plot);
    let agenda = agenda(plot, draws)?;
    for (changes, client) in agenda.iter().zip(readers.iter().cycle()) {
        sleep(Duration::from_millis(draws.random_range(0..4_000))).await;
        agree(plot, client, changes.clone()).await?;
    }
    let amendments = loop {
        let amendments = readers[0].rulebook().await?.amendments;
        if amendments.iter().all(|it| it.status != AmendmentStatus::Pending) {
            break amendments;
        }
        sleep(GLANCE).await;
    };
    let in_force = amendments.iter().map(|it| it.changes_in_force());
    ensure!(in_force.eq(&agenda), "{agenda:?} was agreed, and the network has {amendments:?}");
    let rules = plot.genesis.first_rules().amended_by(&amendments).values();
    for reader in readers {
        let seen = reader.rulebook().await?;
        ensure!(seen.amendments == amendments && seen.rules == rules, "a node has {seen:?}");
    }
    tracing::info!("every amendment is in force");
    Ok(())
}

/// The audit must explain every amount by the rules of its time, and find each job of a span paid once.
pub(super) async fn audit(plot: &Plot, client: &Client) -> Result<()> {
    if plot.has_amendments() || plot.has_spans() && !plot.has_rollbacks() {
        let objections = coppice_audit::audit(client).await?.objections;
        ensure!(objections.is_empty(), "the audit objects: {objections:?}");
    }
    Ok(())
}

/// Whether `error` tells of a suspension, and this seed's agenda has one.
pub(super) fn is_planned_suspension(plot: &Plot, error: &Error) -> bool {
    let suspends = |change: &Change| matches!(change, Change::SuspendSystem(_));
    error.is(RefusalCode::SystemSuspended)
        && plot.has_amendments()
        && agenda(plot, &mut first_draws(plot)).is_ok_and(|it| it.iter().flatten().any(suspends))
}

fn first_draws(plot: &Plot) -> Draws {
    plot.seed.draws("amendments", 0)
}

fn agenda(plot: &Plot, draws: &mut Draws) -> Result<Vec<Vec<Change>>> {
    let set = |name: &str, value| Change::Set(RuleValue { name: name.into(), value });
    let (first, stand_in, name) = (&plot.genesis.rules, plot.system(), "added".parse()?);
    let mut agenda = vec![
        vec![
            set("price", first.price.0 * pick(draws, [1, 3, 4]) / 2),
            set("storage_price", first.storage_price.0 * 2),
        ],
        vec![set("minimum_stake", first.minimum_stake.0 * pick(draws, [1, 3]) / 2)],
        vec![set("scheduler.most_copies", 2), set("scheduler.miss_price", 2_000_000)],
        // No node has its program, so each must report that it cannot check it.
        vec![
            Change::AddSystem(NewSystem { name, identity: Digest::ZERO, seal_bytes: 0 }),
            set("max_proof_bytes", first.max_proof_bytes * 2),
        ],
    ];
    if plot.has_spans() {
        agenda.push(vec![set("max_span_height", pick(draws, [1, 2, 4]))]);
    }
    agenda.shuffle(draws);
    if draws.random() {
        let pause = [Change::SuspendSystem(stand_in), Change::ResumeSystem(stand_in)];
        agenda.extend(pause.map(|change| vec![change]));
    }
    Ok(agenda)
}

/// Has the members of the moment consent one by one, until that is enough.
async fn agree(plot: &Plot, client: &Client, changes: Vec<Change>) -> Result<()> {
    let amendment = client.rulebook().await?.propose(changes);
    for key in plot.keys.iter().cycle() {
        if client.rulebook().await?.amendments.len() as u64 >= amendment.serial {
            break;
        }
        if client.membership().await?.quorum().members().contains(&key.address())
            && let Err(error) =
                Signer::new(client.clone(), key.clone()).amend(amendment.clone()).await
        {
            tracing::info!(%error, "a consent to an amendment was refused");
            sleep(GLANCE).await;
        }
    }
    Ok(())
}
