//! A ledger entry on one line.

use std::collections::BTreeMap;

use coppice_client::Client;
use coppice_market::{Entry, LeaseId, LeaseRecord, Pot};

use super::statement::{lease_of, records_of};
use crate::time::date;

/// The columns have fixed widths, because a stream cannot know its widest row.
pub(super) fn header() -> String {
    columns(["SERIAL", "TIME", "AMOUNT", "FROM", "TO", "REASON"].map(String::from))
}

pub(super) fn line(entry: &Entry) -> String {
    let Entry { serial, from, to, amount, reason, .. } = entry;
    let (serial, amount) = (serial.to_string(), amount.to_string());
    columns([serial, date(entry.made_at()), amount, short(from), short(to), reason.to_string()])
}

/// The lines of these `entries`, each with the jobs that its lease covered if that was a span, and its
/// record can be read.
pub(super) async fn lines_with_spans(client: &Client, entries: &[Entry]) -> Vec<String> {
    let spans = describe_spans(client, entries.iter().filter_map(lease_of)).await;
    let span_of = |entry| Some(format!(", {}", spans.get(&lease_of(entry)?)?));
    entries.iter().map(|entry| line(entry) + &span_of(entry).unwrap_or_default()).collect()
}

/// Which jobs each of these `leases` covered, if it has ended and was a span.
pub(super) async fn describe_spans(
    client: &Client,
    leases: impl IntoIterator<Item = LeaseId>,
) -> BTreeMap<LeaseId, String> {
    let merges = leases.into_iter().filter(|it| !it.job.position.is_leaf());
    let records = records_of(client, merges).await.unwrap_or_default().into_values();
    let describe = |it: LeaseRecord| {
        (it.lease, format!("with every job under it down to level {}", it.job_span().row_level()))
    };
    records.filter(|it| it.height > 0).map(describe).collect()
}

fn columns([serial, time, amount, from, to, reason]: [String; 6]) -> String {
    format!("{serial:>8}  {time:20}  {amount:>10}  {from:23}  {to:23}  {reason}")
}

/// Cuts an address down to what the eye compares; `--json` has it whole.
fn short(pot: &Pot) -> String {
    let name = pot.to_string();
    let Some(address) = pot.account().map(|address| address.to_string()) else { return name };
    name.replace(&address, &format!("{}..", &address[..10]))
}
