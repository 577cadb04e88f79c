//! `coppice ledger export`

use std::collections::BTreeMap;

use coppice_market::{Amount, Entry, Pot, Reason, Timestamp};
use coppice_proof::{MachineName, RollupName};
use heck::ToSnakeCase;
use serde::Serialize;

use super::statement::read_statement;
use super::totals::{Day, day_of, start_of_day};
use crate::failure::Outcome;
use crate::options::{NetworkOptions, Whose};
use crate::output::Output;
use crate::time::{date, parse_since};

const EXAMPLES: &str = "\
It has a row for each day, machine, rollup and reason, and counts as `ledger totals` does. Each name
begins with an apostrophe, so that a spreadsheet never takes it for a number, a date or a formula.
With --json the names are bare.

Example:
  coppice ledger export --since 2030-01-01 > january.csv";

const HEADER: [&str; 7] = ["day", "machine", "rollup", "reason", "entries", "received", "paid"];

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The first day, such as 2030-01-31, or the day so long ago
    #[arg(long, value_name = "TIME", value_parser = parse_since, default_value = "7days")]
    since: Timestamp,
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Heading {
    day: String,
    machine: Option<MachineName>,
    rollup: Option<RollupName>,
    reason: String,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    heading: Heading,
    entries: u64,
    received: Amount,
    paid: Amount,
}

pub(crate) async fn run(Arguments { since, whose, network }: Arguments, output: Output) -> Outcome {
    let (account, client) = (whose.address()?, network.client()?);
    let (progress, mut sums) = (output.spinner("reading the ledger"), BTreeMap::new());
    read_statement(&client, account, start_of_day(since), |entry, lease| {
        if entry.from.account() != entry.to.account() {
            let (day, machine) = (day_of(entry.made_at()), lease.and_then(|it| it.machine));
            let heading = Heading { day, machine, rollup: rollup_of(entry), reason: kind(entry) };
            let (count, sum): &mut (u64, Day) = sums.entry(heading).or_default();
            *count += 1;
            sum.add(account, entry);
            progress.set_message(format!("reading the ledger, at {}", date(entry.time)));
        }
    })
    .await?;
    drop(progress);
    let row =
        |(heading, (entries, Day { received, paid }))| Row { heading, entries, received, paid };
    let rows = Vec::from_iter(sums.into_iter().map(row));
    output.print(&rows, to_csv(&rows).map_err(anyhow::Error::from)?);
    Ok(())
}

fn rollup_of(entry: &Entry) -> Option<RollupName> {
    match (entry.reason, entry.from, entry.to) {
        (Reason::Reward(lease) | Reason::Slash(lease), ..) => Some(lease.job.batch.rollup),
        (Reason::Registration(rollup) | Reason::ProgramFee(rollup), ..) => Some(rollup),
        (Reason::HandlingFee(batch), ..)
        | (_, Pot::Escrow(batch), _)
        | (.., Pot::Escrow(batch)) => Some(batch.rollup),
        _ => None,
    }
}

/// The reason without what it was for, as the JSON API spells it.
fn kind(entry: &Entry) -> String {
    let reason = serde_json::to_value(entry.reason).expect("a reason is plain data");
    let tag = reason.as_object().and_then(|it| it.keys().next().map(String::as_str));
    tag.or(reason.as_str()).expect("an enum has a tag").to_snake_case()
}

fn to_csv(rows: &[Row]) -> csv::Result<String> {
    fn as_text(name: Option<impl std::fmt::Display>) -> String {
        name.map(|name| format!("'{name}")).unwrap_or_default()
    }
    let mut file = csv::Writer::from_writer(Vec::new());
    file.write_record(HEADER)?;
    for Row { heading: Heading { day, machine, rollup, reason }, entries, received, paid } in rows {
        let (machine, rollup) = (as_text(*machine), as_text(*rollup));
        file.serialize((day, machine, rollup, reason, entries, received.0, paid.0))?;
    }
    let bytes = file.into_inner().map_err(csv::IntoInnerError::into_error)?;
    Ok(String::from_utf8(bytes).expect("every cell is text"))
}
