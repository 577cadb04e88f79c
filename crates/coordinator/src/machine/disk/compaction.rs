//! Giving back the space of deleted rows.
//!
//! fjall compacts when a level has grown, and a deletion is much smaller than the row that it deletes.
//! So left to itself it may keep gigabytes of deleted final proofs.

use std::sync::Arc;

use fjall::{AbstractTree, Database, Keyspace, compaction::Leveled};

/// Tables up to this size are rewritten all at once. No other compaction runs meanwhile, and fjall
/// holds up writes after twenty flushes without one, so this must take well under a minute.
const MOST_AT_ONCE_BYTES: u64 = 1 << 30;

/// The most space that the next [`step`] needs, as far as that can be told.
pub(super) fn room_for_step(rows: &Keyspace) -> u64 {
    table_bytes(rows).min(MOST_AT_ONCE_BYTES)
}

/// What a [`step`] has done.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    Whole,
    Part,
    Nothing,
}

/// Merges all deletions with their rows, or some if the tables are large. This blocks.
pub(super) fn step(database: &Database, rows: &Keyspace) -> fjall::Result<Step> {
    if table_bytes(rows) <= MOST_AT_ONCE_BYTES {
        return rows.major_compact().map(|()| Step::Whole);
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
