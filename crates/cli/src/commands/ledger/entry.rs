//! A ledger entry on one line.

use coppice_client::Client;
use coppice_market::{Entry, LeaseId, Pot, Reason};
use coppice_protocol::AttemptsQuery;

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

/// The same, with the jobs that its lease covered if that was a span.
pub(super) async fn line_with_span(client: &Client, entry: &Entry) -> String {
    let span = match entry.reason {
        Reason::Reward(lease) | Reason::Slash(lease) => describe_span(client, lease).await,
        _ => None,
    };
    line(entry) + &span.map(|it| format!(", {it}")).unwrap_or_default()
}

/// Which jobs a lease that has ended covered, if it was a span and one coordinator can tell.
pub(super) async fn describe_span(client: &Client, lease: LeaseId) -> Option<String> {
    (!lease.job.position.is_leaf()).then_some(())?;
    let query = AttemptsQuery { job: lease.job, from: lease.attempt };
    let page = client.trusting_one().attempts(query).await.ok()?;
    let span = page.ended.iter().find(|it| it.lease == lease && it.height > 0)?.job_span();
    Some(format!("with every job under it down to level {}", span.row_level()))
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
