//! A ledger entry on one line.

use coppice_market::{Entry, Pot};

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

fn columns([serial, time, amount, from, to, reason]: [String; 6]) -> String {
    format!("{serial:>8}  {time:20}  {amount:>10}  {from:23}  {to:23}  {reason}")
}

/// Cuts an address down to what the eye compares; `--json` has it whole.
fn short(pot: &Pot) -> String {
    let name = pot.to_string();
    let Some(address) = pot.account().map(|address| address.to_string()) else { return name };
    name.replace(&address, &format!("{}..", &address[..10]))
}
