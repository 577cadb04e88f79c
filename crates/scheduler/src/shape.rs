//! A span on some of a machine's slots.

use coppice_proof::{JobSpan, Position, Span};
use serde::{Deserialize, Serialize};

/// What a lease covers and holds. Its times are those of the reference prover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub span: JobSpan,
    pub slots: u32,
    /// Its time on those slots: as far as its jobs' work is known, and as declared.
    pub work: Span,
    pub declared: Span,
    /// The declared work of all its jobs.
    pub total: Span,
}

/// One job's part in a lease of several. Each job of the row has an attempt, so it is raced like any
/// job, and a span that fails falls apart by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub shape: Shape,
    /// Counted from the left. The first few hold one of the slots each, and the very first speaks for the lease.
    pub seat: u32,
}

/// The first job of the span's row.
pub(crate) fn lead(span: JobSpan) -> Position {
    Position { level: span.row_level(), index: span.top.index << span.height }
}
