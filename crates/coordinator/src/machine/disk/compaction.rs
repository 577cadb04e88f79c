//! Giving back the space of deleted rows.
//!
//! fjall compacts when a level has grown, and a deletion is much smaller than the row that it deletes.
//! So left to itself it may keep gigabytes of deleted final proofs.

use std::{io, sync::Arc};

use fjall::{AbstractTree, Database, Keyspace, compaction::Leveled};

use super::Ballast;

/// Tables up to this size are rewritten all at once. No other compaction runs meanwhile, and fjall
/// holds up writes after twenty flushes without one, so this must take well under a minute.
const MOST_AT_ONCE_BYTES: u64 = 1 << 30;
/// About the most that one of fjall's own compactions rewrites.
pub(super) const COMPACTION_BYTES: u64 = 256 << 20;

/// What a [`step`] has done.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    Whole,
    Part,
    Nothing,
}

/// Merges all deletions with their rows, or some if the tables are large or the disk is short. This blocks.
pub(super) fn step(database: &Database, rows: &Keyspace, ballast: &Ballast) -> fjall::Result<Step> {
    let bytes = table_bytes(rows);
    if bytes <= MOST_AT_ONCE_BYTES && ballast.is_spared_by(bytes) {
        return rows.major_compact().map(|()| Step::Whole);
    }
    if !ballast.is_spared_by(COMPACTION_BYTES) {
        return Err(io::Error::from(io::ErrorKind::StorageFull).into());
    }
    // fjall's own strategy, with levels so small that nearly everything sinks to the last.
    let eager = Leveled::default().with_l0_threshold(1).with_level_ratio_policy(vec![1.0]);
    let before = rows.tree.current_version().id();
    let unread = database.supervisor.snapshot_tracker.get_seqno_safe_to_gc();
    rows.tree.compact(Arc::new(eager), unread)?;
    Ok(if rows.tree.current_version().id() == before { Step::Nothing } else { Step::Part })
}

/// The long values are in files of their own, which a compaction only deletes.
fn table_bytes(rows: &Keyspace) -> u64 {
    rows.tree.current_version().iter_tables().map(|table| table.metadata.file_size).sum()
}
