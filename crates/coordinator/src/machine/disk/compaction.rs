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
    compact_a_part(database, rows)
}

/// Uses fjall's own strategy, with no room in any level but the last. Deletions are so small that
/// they would stay in any level that has room.
fn compact_a_part(database: &Database, rows: &Keyspace) -> fjall::Result<Step> {
    let eager = Leveled::default().with_l0_threshold(0);
    let before = rows.tree.current_version().id();
    let unread = database.supervisor.snapshot_tracker.get_seqno_safe_to_gc();
    rows.tree.compact(Arc::new(eager), unread)?;
    Ok(if rows.tree.current_version().id() == before { Step::Nothing } else { Step::Part })
}

/// The long values are in files of their own, which a compaction only deletes.
fn table_bytes(rows: &Keyspace) -> u64 {
    rows.tree.current_version().iter_tables().map(|table| table.metadata.file_size).sum()
}

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn compaction_in_parts_frees_deleted_rows_and_keeps_the_others() {
        const ROWS: u64 = 8000;
        const ROW_BYTES: u64 = 1000;
        let value = |number| {
            let mut value = vec![0; ROW_BYTES as usize];
            SmallRng::seed_from_u64(number).fill_bytes(&mut value);
            value
        };
        let directory = tempfile::tempdir().unwrap();
        let database = Database::builder(&directory).open().unwrap();
        let rows = database.keyspace("rows", Default::default).unwrap();
        (0..ROWS).for_each(|it| rows.insert(it.to_be_bytes(), value(it)).unwrap());
        rows.rotate_memtable_and_wait().unwrap();
        rows.major_compact().unwrap();
        (0..ROWS).filter(|it| it % 10 != 0).for_each(|it| rows.remove(it.to_be_bytes()).unwrap());
        rows.rotate_memtable_and_wait().unwrap();

        while compact_a_part(&database, &rows).unwrap() == Step::Part {}
        assert!(table_bytes(&rows) < ROWS * ROW_BYTES / 5, "{} bytes", table_bytes(&rows));
        for number in 0..ROWS {
            let found = rows.get(number.to_be_bytes()).unwrap().map(|it| it.to_vec());
            assert!(found == (number % 10 == 0).then(|| value(number)), "row {number}");
        }
    }
}
