//! The answer to "is this node whole?".

use std::fmt;

/// What this node lacks, as of a few seconds ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Health {
    /// It has not yet been through everything since it started, or since it skipped part of the log.
    pub is_reconciling: bool,
    /// Part of its history failed a checksum, and has not been replaced yet.
    pub is_damaged: bool,
    /// The disk fails to read part of its history.
    pub is_unreadable: bool,
    /// Blobs that open work needs.
    pub missing_blobs: usize,
    /// Log entries whose history it has yet to copy.
    pub missing_chapters: u64,
    /// Final proofs and forgeries from recent entries. Older ones count as reconciling.
    pub missing_artifacts: usize,
}

impl Health {
    /// Whether this node has its own copy of everything that it has not written off.
    pub fn is_whole(&self) -> bool {
        !(self.is_reconciling || self.is_damaged || self.is_unreadable)
            && self.missing_blobs + self.missing_artifacts == 0
    }
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Health { missing_blobs, missing_chapters, missing_artifacts, .. } = *self;
        let lacks = [
            (self.is_damaged, "damaged history".into()),
            (self.is_unreadable, "history that the disk cannot read".into()),
            (missing_chapters > 0, format!("the history of {missing_chapters} log entries")),
            (missing_blobs > 0, format!("{missing_blobs} blobs of open batches")),
            (missing_artifacts > 0, format!("{missing_artifacts} recent final proofs")),
            (self.is_reconciling, "whatever it missed while it was away".into()),
        ];
        let lacks: Vec<_> =
            lacks.into_iter().filter_map(|(is_so, what)| is_so.then_some(what)).collect();
        if lacks.is_empty() {
            formatter.write_str("nothing")
        } else {
            formatter.write_str(&lacks.join(", "))
        }
    }
}
