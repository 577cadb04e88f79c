//! Proof that the table lacks no write between two that it has.
//!
//! As in a cheque book, each write leaves a *stub*: an empty row under the next of a dense series of
//! numbers. fjall's own numbers have gaps, so they cannot show that an older journal is gone, or that
//! a write was skipped as if a table had it. Such a hole lies before or among the journals' writes.

use bytes::Buf;
use coppice_disk::damaged;
use fjall::Keyspace;

/// It sorts after every key of the table's users.
const PREFIX: [u8; 16] = *b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffstubs";

pub(super) fn key(number: u64) -> Vec<u8> {
    [&PREFIX[..], &number.to_be_bytes()].concat()
}

/// The next write's number. Fails unless the `journalled` writes are in `rows`, and also the one
/// before them.
pub(super) fn check(rows: &Keyspace, journalled: u64) -> fjall::Result<u64> {
    let last = rows.prefix(PREFIX).next_back().map(|row| row.key()).transpose()?;
    let next = last.map_or(0, |key| (&key[PREFIX.len()..]).get_u64() + 1);
    let first = next.saturating_sub(journalled + 1);
    let mut stubs = rows.range(key(first)..key(u64::MAX));
    let found = stubs.try_fold(0, |found, row| row.key().map(|_| found + 1))?;
    if next < journalled || found < next - first {
        return Err(damaged("some writes are missing").into());
    }
    Ok(next)
}
