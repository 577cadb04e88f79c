//! What a dev network has to tell, all of it learnt through the public API.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_client::Client;
use coppice_market::{Amount, BatchChange, Headroom, LeaseId, Reason, RollupEvent};
use coppice_proof::{RollupName, Sequence};
use coppice_protocol::LedgerQuery;
use futures::TryStreamExt;
use serde::Serialize;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::live::Clock;
use crate::live::operator::Operator;

const PULSE_INTERVAL: Duration = Duration::from_secs(15);

/// One thing worth showing.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum News {
    /// The coordinators serve clients, and the cast is about to start.
    Ready {
        /// How many provers there are.
        provers: usize,
        /// The rollups.
        rollups: Vec<RollupName>,
    },
    /// A batch was accepted, is late, or is final with a proof that has passed the offline check.
    Batch(Box<RollupEvent>),
    /// A rollup's contract has taken a batch, in a finalized block.
    Settled {
        /// Whose batch.
        rollup: RollupName,
        /// Its number.
        sequence: Sequence,
        /// The block.
        block: u64,
    },
    /// The bridge has taken a balance sheet, in a finalized block.
    Posted {
        /// The sheet's number.
        sheet: u64,
        /// The block.
        block: u64,
    },
    /// How the fleet is doing.
    Pulse(Pulse),
    /// A coordinator's process ended, and will be started again.
    Restarting {
        /// Its number.
        coordinator: usize,
        /// How it ended.
        reason: String,
    },
}

/// The fleet now, and what it has done since the last pulse.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Pulse {
    /// The fleet against the load.
    pub headroom: Headroom,
    /// Jobs that were paid for.
    pub jobs: u64,
    /// Stake that was burnt.
    pub slashed: Amount,
    /// The latest lease to be slashed.
    pub latest_slash: Option<LeaseId>,
}

/// Tells of a rollup's batches from now on.
pub(super) async fn follow(
    operator: &Operator,
    client: &Client,
    clock: Clock,
    tell: &impl Fn(News),
) -> Result<()> {
    let mut events = operator.watch();
    while let Some(event) = events.try_next().await? {
        if event.change == BatchChange::Final {
            let admission = event.batch.admission;
            let checked = operator.check(client, admission.batch, admission.start, clock).await;
            checked.with_context(|| format!("the proof of {} fails its check", admission.batch))?;
        }
        tell(News::Batch(Box::new(event)));
    }
    Ok(())
}

/// Sums up the ledger as it grows.
pub(super) async fn take_pulse(client: &Client, tell: &impl Fn(News)) -> Result<Infallible> {
    let from = client.market().await?.supply.next_serial;
    let mut entries = client.follow_ledger(LedgerQuery { from, ..LedgerQuery::default() });
    let mut ticks = interval_at(Instant::now() + PULSE_INTERVAL, PULSE_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut pulse = Pulse::default();
    loop {
        tokio::select! {
            entry = entries.try_next() => {
                let entry = entry?.context("the ledger ended")?;
                match entry.reason {
                    Reason::Reward(_) => pulse.jobs += 1,
                    Reason::Slash(lease) => {
                        pulse.slashed += entry.amount;
                        pulse.latest_slash = Some(lease);
                    }
                    _ => {}
                }
            }
            _ = ticks.tick() => {
                pulse.headroom = client.market().await?.headroom;
                tell(News::Pulse(std::mem::take(&mut pulse)));
            }
        }
    }
}
