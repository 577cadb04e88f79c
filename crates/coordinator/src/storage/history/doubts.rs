//! What this node has yet to find out, or to put right, about the [lineage](super::lineage) of its history.

use super::Link;

/// The writer changes it in step with the table's coverage.
#[derive(Default)]
pub(super) struct Doubts {
    /// How far history had come at each snapshot, and its head then, until the chain vouches for that. Oldest first.
    pub(super) unchecked: Vec<(u64, Link)>,
    /// The table has been disowned, and not yet replaced.
    pub(super) has_false_table: bool,
    /// The same of the history store's catalog.
    pub(super) has_false_catalog: bool,
}
