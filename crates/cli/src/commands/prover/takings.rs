//! What each of a farm's machines has earned lately, for the time of its slots.

use std::collections::BTreeMap;

use coppice_client::Client;
use coppice_market::{Amount, MachineReport, Reason, Span, Timestamp};
use coppice_proof::{Address, MachineName};
use serde::Serialize;

use crate::commands::ledger::read_statement;
use crate::failure::Outcome;
use crate::table::Table;
use crate::time::{date, length};

const HOUR_MS: u128 = 3_600_000;

#[derive(Serialize)]
pub(super) struct Takings {
    since: Timestamp,
    machines: Vec<Row>,
}

#[derive(Default, Serialize)]
struct Row {
    name: Option<MachineName>,
    earned: Amount,
    lost: Amount,
    /// The time of the leases that it won, for each slot that they held.
    busy_ms: Span,
    /// Over all that time and its present slots, unless it has none.
    earned_per_slot_hour: Option<u128>,
    /// Over its busy time alone.
    earned_per_busy_slot_hour: Option<u128>,
}

impl Takings {
    pub(super) async fn read(
        client: &Client,
        account: Address,
        machines: &[MachineReport],
        since: Timestamp,
    ) -> Outcome<Takings> {
        let slots = BTreeMap::from_iter(machines.iter().map(|it| (it.name, u64::from(it.slots))));
        let slots_of = |name| slots.get(&name).copied().filter(|slots| *slots > 0);
        let mut rows = BTreeMap::from_iter(slots.keys().map(|&name| (name, Row::default())));
        let period = client.market().await?.time - since;
        read_statement(client, account, since, |entry, lease| {
            let Some(lease) = lease else { return };
            let row = rows.entry(lease.machine).or_default();
            if let (Reason::Reward(_), Some(term)) = (entry.reason, lease.term) {
                // A span holds a slot for each job of its row, as far as the machine has them.
                let held = slots_of(lease.machine).unwrap_or(u64::MAX).min(1 << lease.height);
                row.busy_ms = row.busy_ms + Span((lease.ended_at - term.claimed_at).0 * held);
            }
            let is_reward = matches!(entry.reason, Reason::Reward(_));
            let sum = if is_reward { &mut row.earned } else { &mut row.lost };
            *sum = sum.saturating_add(entry.amount);
        })
        .await?;
        let finish = |(name, row): (_, Row)| {
            let per_hour = |ms: u128| (u128::from(row.earned.0) * HOUR_MS).checked_div(ms);
            let offered = u128::from(period.0) * u128::from(slots_of(name).unwrap_or(0));
            let (all, busy) = (per_hour(offered), per_hour(row.busy_ms.0.into()));
            Row { name, earned_per_slot_hour: all, earned_per_busy_slot_hour: busy, ..row }
        };
        Ok(Takings { since, machines: rows.into_iter().map(finish).collect() })
    }

    pub(super) fn table(&self) -> String {
        let header = ["machine", "earned", "lost", "busy", "per slot-hour", "per busy slot-hour"];
        let mut table = Table::with_header(&header);
        for row in &self.machines {
            let name = row.name.map_or("(no name)".into(), |name| name.to_string());
            let [all, busy] = [row.earned_per_slot_hour, row.earned_per_busy_slot_hour]
                .map(|rate| rate.map_or("-".into(), |rate| rate.to_string()));
            table.row(&[&name, &row.earned, &row.lost, &length(row.busy_ms), &all, &busy]);
        }
        format!("Since {}:\n{table}\n", date(self.since))
    }
}
