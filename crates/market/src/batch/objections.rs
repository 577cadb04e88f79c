//! A batch's record of the [objections](crate::objection) to its leaves.

use coppice_pages::PagedMap;
use coppice_proof::{Address, Position};
use serde::{Deserialize, Serialize};

use crate::FailureCause;

/// How many provers' reasons are kept for one leaf. The most common of them is shown.
const REASONS_KEPT: usize = 16;

/// A backend's words on a failed job: at most [`FailureReason::MAX_BYTES`] of printable ASCII.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display, Serialize, Deserialize)]
pub struct FailureReason(String);

impl FailureReason {
    /// About three lines of a terminal.
    pub const MAX_BYTES: usize = 240;

    /// The start of a stranger's `text`, on one line, with `?` for each character that is not safe to print.
    pub fn new(text: &str) -> FailureReason {
        let safe = |character: char| match character {
            '!'..='~' => character,
            _ if character.is_whitespace() => ' ',
            _ => '?',
        };
        FailureReason(text.chars().take(Self::MAX_BYTES).map(safe).collect())
    }
}

/// What provers say of one unproved leaf. It is their word, which no coordinator has checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectionSummary {
    /// The leaf.
    pub position: Position,
    /// How many accounts object to it.
    pub provers: u32,
    /// The most common cause among the first of those.
    pub cause: FailureCause,
    /// The reason that came with that cause.
    pub reason: FailureReason,
}

/// The objections to one batch's unproved leaves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Objections {
    pub by_leaf: PagedMap<Position, LeafObjections>,
    /// Whether the rollup's readers have had the batch's one event about them.
    pub is_announced: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeafObjections {
    pub causes: PagedMap<Address, FailureCause>,
    /// Of the first [`REASONS_KEPT`] accounts, in the order of their objections.
    pub reasons: Vec<(FailureCause, FailureReason)>,
}

impl Objections {
    pub(crate) fn add(
        &mut self,
        leaf: Position,
        prover: Address,
        cause: FailureCause,
        reason: FailureReason,
    ) {
        let LeafObjections { causes, reasons } = self.by_leaf.entry(leaf).or_default();
        if causes.insert(prover, cause).is_none() && reasons.len() < REASONS_KEPT {
            reasons.push((cause, reason));
        }
    }

    /// That of the `failing` leaf, or else of the leaf with the most objectors.
    pub(crate) fn summary(&self, failing: Option<Position>) -> Option<ObjectionSummary> {
        let leaves = self.by_leaf.iter().rev();
        let (&position, leaf) =
            leaves.max_by_key(|(at, it)| (Some(**at) == failing, it.causes.len()))?;
        let count = |reason: &&_| leaf.reasons.iter().filter(|other| other == reason).count();
        let (cause, reason) = leaf.reasons.iter().rev().max_by_key(count)?.clone();
        Some(ObjectionSummary { position, provers: leaf.causes.len() as u32, cause, reason })
    }
}
