//! `coppice prover status`

use coppice_market::{
    Evidence, MachineReport, Outlook, Performance, ProverReport, ProverView, Slash, Tally,
    Timestamp,
};
use coppice_protocol::RecentQuery;
use futures::future::OptionFuture;
use serde::Serialize;

use super::settings::FileOption;
use super::speed::speed;
use super::takings::Takings;
use crate::account::Account;
use crate::failure::Outcome;
use crate::options::{NetworkOptions, Whose};
use crate::output::Output;
use crate::table::Table;
use crate::time::{date, length, parse_since};

const SLASHES_SHOWN: u32 = 5;

const EXAMPLES: &str = "\
Examples:
  coppice prover status
  coppice prover status --since 1h   busy time, and rewards for each slot-hour
  coppice prover status 0x5aAe.. --json
  coppice ledger list default      every reward and slash, one to a line";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Also add up each machine's busy time and rewards since this time, or for so long, such as 1h
    #[arg(long, value_name = "TIME", value_parser = parse_since)]
    since: Option<Timestamp>,
    #[command(flatten)]
    file: FileOption,
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    account: Account,
    prover: Option<ProverView>,
    performance: Vec<Performance>,
    outlook: Outlook,
    explanation: String,
    machines: Vec<MachineReport>,
    latest_slashes: Vec<Slash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    takings: Option<Takings>,
}

pub(crate) async fn run(
    Arguments { since, file, whose, mut network }: Arguments,
    output: Output,
) -> Outcome {
    let settings = file.load(&whose.keystore)?;
    network.fall_back_on(&settings.rpc_url, settings.network);
    let client = network.client()?;
    let address = whose.address_or(settings.owner, settings.keystore.as_deref())?;
    let ProverReport { account, prover, performance, outlook, explanation, machines, .. } =
        client.prover_report(address).await?;
    let query = RecentQuery { account: Some(address), before: None, limit: SLASHES_SHOWN };
    let latest_slashes = client.recent_slashes(query).await?.slashes;

    let takings = since.map(|since| Takings::read(&client, address, &machines, since));
    let takings = OptionFuture::from(takings).await.transpose()?;

    let sums = takings.as_ref().map(Takings::table).unwrap_or_default();
    let account = Account { address, view: account };
    let status = Status {
        account,
        prover,
        performance,
        outlook,
        explanation,
        machines,
        latest_slashes,
        takings,
    };
    output.print(
        &status,
        format!("{}\n{}{sums}{}", status.table(), status.machine_table(), status.explanation),
    );
    Ok(())
}

impl Status {
    fn table(&self) -> Table {
        let mut table = self.account.table();
        let Some(ProverView { slots, tally, assignments, .. }) = &self.prover else { return table };
        let Tally { won, expired, forged, rewards, slashed, .. } = tally;
        table.field("earned", format!("{rewards} for {won} leases"));
        table.field(
            "lost",
            format!("{slashed} for {expired} expired leases and {forged} bad proofs"),
        );
        for performance in &self.performance {
            table.field("record", record(performance));
        }
        table.field(
            "slots",
            slots_in_use(assignments.iter().map(|it| u64::from(it.slots())).sum(), (*slots).into())
                + " in use",
        );
        for job in assignments {
            let kind = if job.expires_at.is_some() { "lease" } else { "offer" };
            let on = job.machine.map(|machine| format!(" on {machine}")).unwrap_or_default();
            let span = job
                .span
                .as_ref()
                .map(|it| format!(", a span of {} jobs in {} slots", it.jobs.len(), it.slots));
            let span = span.unwrap_or_default();
            table.field(
                kind,
                format!("{}{on}{span}, reward {}, bond {}", job.lease, job.reward, job.bond),
            );
        }
        for slash in &self.latest_slashes {
            table.field("slash", reason(slash));
        }
        table
    }

    fn machine_table(&self) -> String {
        let header = ["machine", "outlook", "slots in use", "won", "earned", "lost", "record"];
        let mut table = Table::with_header(&header);
        for MachineReport { name, slots, busy_slots, performance, outlook, tally, .. } in
            &self.machines
        {
            let name = name.map_or("(no name)".into(), |name| name.to_string());
            let slots = slots_in_use((*busy_slots).into(), (*slots).into());
            let records = Vec::from_iter(performance.iter().map(record)).join("; ");
            let Tally { won, rewards, slashed, .. } = tally;
            table.row(&[&name, outlook, &slots, won, rewards, slashed, &records]);
        }
        if self.machines.is_empty() { String::new() } else { format!("{table}\n") }
    }
}

/// A daemon that is stopping announces no slots, and still fills one for each job in hand.
fn slots_in_use(busy: u64, announced: u64) -> String {
    format!("{busy} of {}", announced.max(busy))
}

fn record(Performance { system, pace, reliability, .. }: &Performance) -> String {
    let Some(pace) = pace else { return format!("{system}: none yet") };
    let (speed, reliability) = (speed(*pace as f64 / 1000.0), reliability / 10);
    format!("{system}: {speed}, {reliability}% reliable")
}

fn reason(slash @ Slash { lease, amount, evidence, .. }: &Slash) -> String {
    let why = match evidence {
        Evidence::Expiry { term, .. } => {
            format!("no proof in the {} allowed", length(term.expires_at - term.claimed_at))
        }
        Evidence::Forgery { .. } => "a bad proof".into(),
    };
    format!("{amount} at {}, for {why}: coppice ledger slash {lease}", date(slash.made_at()))
}
