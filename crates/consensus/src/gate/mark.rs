//! What is saved of a [watermark](super::watermark).

use serde::{Deserialize, Serialize};

use super::{Floor, Incarnation};
use crate::raft::LogId;

/// What the log's owner says of its other files. It means nothing here.
pub type Footnote = [u64; 3];

/// The contents of a watermark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub(crate) synced: Floor,
    /// It may be ahead of `synced`, since the others' disks can commit an entry.
    pub(crate) applied: Option<LogId>,
    pub(crate) incarnation: Incarnation,
    /// The total of the incarnations that are synced.
    pub(crate) attested: u64,
    pub(crate) footnote: Option<Footnote>,
}

/// A mark, and what later releases keep behind it. Earlier ones leave zeros there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(crate) mark: Mark,
    /// The log's owner has checked against an outside record that its state is not from an old disk.
    pub(crate) is_cross_checked: bool,
}
