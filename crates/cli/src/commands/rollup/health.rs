//! How one rollup stands, as far as its operator would want to be woken.

use coppice_client::{Client, Error};
use coppice_market::{Amount, BatchRecord, BatchView, Span, Timestamp};
use coppice_proof::{BatchId, RollupName};
use coppice_protocol::BatchesQuery;
use coppice_telemetry::Scrape;
use serde::Serialize;

/// A late batch still counts for this long after it is final, so that no periodic check misses it.
const LATE_MEMORY: Span = Span::seconds(300);

#[derive(Clone, Serialize)]
pub(super) struct Health {
    pub(super) rollup: RollupName,
    pub(super) backlog: u64,
    pub(super) backlog_limit: u32,
    /// The operator's.
    pub(super) balance: Amount,
    /// How many more batches like the latest the balance pays for, before any refund.
    pub(super) funded_batches: Option<u64>,
    last_accepted_at: Option<Timestamp>,
    late: Vec<BatchId>,
    /// The open batches that are not late yet, and have no estimate within their deadlines.
    at_risk: Vec<BatchId>,
    failing: Vec<BatchId>,
}

impl Health {
    pub(super) async fn read(client: &Client, name: RollupName) -> Result<Self, Error> {
        let (rollup, market) = tokio::try_join!(client.rollup(name), client.market())?;
        let (account, batches) = tokio::try_join!(
            client.account(rollup.operator),
            latest_batches(client, name, market.time)
        )?;
        // The market marks a batch at its next reading of the clock.
        let is_late = |BatchView { record, .. }: &BatchView| {
            record.late || (record.is_open() && record.admission.deadline < market.time)
        };
        let those = |is_so: &dyn Fn(&BatchView) -> bool| {
            let current = batches.iter().rev().filter(|it| is_current(&it.record, market.time));
            current.filter(|it| is_so(it)).map(|it| it.record.admission.batch).collect()
        };
        let latest = batches.first().map(|it| it.record.admission);
        let cost = latest.map(|it| it.fee.saturating_add(it.handling_fee));
        Ok(Self {
            rollup: name,
            backlog: rollup.next_sequence.0.saturating_sub(rollup.next_final.0),
            backlog_limit: rollup.next_terms().backlog_limit,
            balance: account.balance,
            funded_batches: cost.and_then(|cost| account.balance.0.checked_div(cost.0)),
            last_accepted_at: latest.map(|it| it.admitted_at),
            late: those(&is_late),
            at_risk: those(&|it| it.is_at_risk() && !is_late(it)),
            failing: those(&|it| it.record.is_open() && it.record.failing.is_some()),
        })
    }

    /// A sentence for each thing that is wrong. The balance should pay for `least_funded` batches.
    pub(super) fn troubles(&self, least_funded: u64) -> Vec<String> {
        let states = [(&self.failing, "failing"), (&self.late, "late"), (&self.at_risk, "at risk")];
        let mut troubles = Vec::from_iter(states.iter().filter_map(|(batches, state)| {
            Some(match batches.split_first()? {
                (only, []) => format!("{only} is {state}"),
                (first, rest) => format!("{first} and {} more are {state}", rest.len()),
            })
        }));
        // With a limit of one, every open batch fills the backlog.
        if self.backlog >= u64::from(self.backlog_limit).max(2) {
            troubles.push("the backlog is full".into());
        }
        if let Some(funded) = self.funded_batches.filter(|&it| it < least_funded) {
            troubles.push(format!("the balance pays for only {funded} more batches"));
        }
        troubles
    }

    pub(super) fn measure(&self, scrape: &mut Scrape) {
        let count = |batches: &[BatchId]| Some(batches.len() as u64);
        let accepted_at = self.last_accepted_at.map(|it| it.0 / 1000);
        for (name, help, value) in [
            ("backlog", "Its open batches", Some(self.backlog)),
            ("backlog_limit", "The most that it may have", Some(self.backlog_limit.into())),
            ("late_batches", "Those late, and open or just final", count(&self.late)),
            ("at_risk_batches", "Those not expected in time", count(&self.at_risk)),
            ("failing_batches", "Those with a job that nobody can prove", count(&self.failing)),
            ("balance", "What its operator may spend", Some(self.balance.0)),
            ("funded_batches", "How many like the latest that pays for", self.funded_batches),
            ("last_accepted_time_seconds", "When its latest batch was accepted", accepted_at),
        ] {
            let value = value.map(|value| (self.rollup, value as f64));
            scrape.gauges(&format!("coppice_rollup_{name}"), help, "rollup", value);
        }
    }
}

fn is_current(record: &BatchRecord, now: Timestamp) -> bool {
    record.finality.is_none_or(|finality| now <= finality.at + LATE_MEMORY)
}

/// Every current batch and the latest one, newest first. Batches become final in order, so the first
/// that is not current ends the search.
async fn latest_batches(
    client: &Client,
    rollup: RollupName,
    now: Timestamp,
) -> Result<Vec<BatchView>, Error> {
    let (mut batches, mut before) = (Vec::new(), None);
    loop {
        let page = client.recent_batches(BatchesQuery { rollup, before, limit: 0 }).await?;
        let oldest = page.last().map(|it| it.record).filter(|it| is_current(it, now));
        batches.extend(page);
        match oldest.map(|it| it.admission.batch.sequence) {
            Some(oldest) if oldest.0 > 0 && before.is_none_or(|it| oldest < it) => {
                before = Some(oldest)
            }
            _ => return Ok(batches),
        }
    }
}
