//! Proof that the table lacks no write between two that it has.
//!
//! As in a cheque book, each write leaves a *stub*: an empty row under the next of a dense series of
//! numbers. fjall's own numbers have gaps, so they cannot show that an older journal is gone, or that
//! a write was skipped as if a table had it. Such a hole lies before or among the journals' writes.

use std::ops::Range;

use bytes::Buf;
use coppice_disk::damaged;
use fjall::{Guard, Keyspace};

/// It sorts after every key of the table's users.
const PREFIX: [u8; 16] = *b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffstubs";

pub(super) fn key(number: u64) -> Vec<u8> {
    [&PREFIX[..], &number.to_be_bytes()].concat()
}

/// The next write's number. Fails unless the `journalled` writes are in `rows`, and also the one
/// before them.
pub(super) fn check(rows: &Keyspace, journalled: u64) -> fjall::Result<u64> {
    let last = rows.prefix(PREFIX).next_back().map(number).transpose()?;
    let next = last.map_or(0, |last| last + 1);
    let first = first_checked(next, journalled);
    let mut stubs = rows.range(key(first)..key(u64::MAX));
    let found = stubs.try_fold(0, |found, row| row.key().map(|_| found + 1))?;
    if next < journalled || found < next - first {
        return Err(damaged("some writes are missing").into());
    }
    Ok(next)
}

/// The stubs that no later [`check`] reads, if at most `journalled` writes before `next` are in journals.
pub(super) fn obsolete(rows: &Keyspace, next: u64, journalled: u64) -> fjall::Result<Range<u64>> {
    let oldest = rows.prefix(PREFIX).next().map(number).transpose()?;
    Ok(oldest.unwrap_or(next)..first_checked(next, journalled))
}

fn first_checked(next: u64, journalled: u64) -> u64 {
    next.saturating_sub(journalled + 1)
}

fn number(stub: Guard) -> fjall::Result<u64> {
    Ok((&stub.key()?[PREFIX.len()..]).get_u64())
}
