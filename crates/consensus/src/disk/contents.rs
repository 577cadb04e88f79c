//! A log in memory, and what each change does to it.

use std::collections::BTreeMap;

use super::{Change, Summary};
use crate::gate::Incarnations;
use crate::raft::Entry;

#[derive(Clone, Default)]
pub(super) struct Contents {
    pub(super) summary: Summary,
    pub(super) entries: BTreeMap<u64, Entry>,
    pub(super) incarnations: Incarnations,
}

impl Contents {
    pub(super) fn apply(&mut self, change: Change) {
        let summary = &mut self.summary;
        match change {
            Change::Vote(vote) => summary.vote = Some(vote),
            Change::Append(entry) => {
                summary.last = Some(entry.log_id);
                self.entries.insert(entry.log_id.index, entry);
            }
            Change::TruncateAfter(last) => {
                summary.last = summary.last.min(last).max(summary.purged);
                self.entries.split_off(&last.map_or(0, |last| last.index + 1));
            }
            Change::Commit(through) => summary.committed = Some(through),
            Change::Incarnations(table) => {
                (summary.attested, self.incarnations) = (table.total(), table);
            }
            Change::Purge(through) => {
                summary.purged = summary.purged.max(Some(through));
                summary.last = summary.last.max(summary.purged);
                self.entries = self.entries.split_off(&(through.index + 1));
            }
        }
    }
}
