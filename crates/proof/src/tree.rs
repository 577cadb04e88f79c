//! The shape of a batch's tree: leaves at level 0, merged in pairs up to one root.

use std::{ops::Range, str::FromStr};

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// A number that cannot be a tree's depth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a tree has 0 to {} levels of merges", Depth::FULL)]
pub struct InvalidDepth;

/// How many levels of merges a tree has. At depth 0 its one leaf is its root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Depth(u8);

impl Depth {
    /// The deepest tree: 256 leaves and 255 merges.
    pub const FULL: Self = Self(8);

    /// A depth of `levels`, unless that is deeper than [`Depth::FULL`].
    pub const fn new(levels: u8) -> Option<Self> {
        if levels <= Self::FULL.0 { Some(Self(levels)) } else { None }
    }

    /// The number of levels of merges, which is also the root's level.
    pub const fn get(self) -> u8 {
        self.0
    }

    /// The number of leaves.
    pub const fn leaves(self) -> u16 {
        1 << self.0
    }

    /// The number of jobs, leaves and merges together.
    pub const fn jobs(self) -> usize {
        2 * self.leaves() as usize - 1
    }

    /// The number of jobs at `level`, which is none above the root.
    pub const fn width(self, level: u8) -> u16 {
        if level <= self.0 { self.leaves() >> level } else { 0 }
    }

    /// The top of the tree.
    pub const fn root(self) -> Position {
        Position { level: self.0, index: 0 }
    }

    /// Every position, level by level from the leaves, so children come before their parent.
    pub fn positions(self) -> impl Iterator<Item = Position> + Clone {
        (0..=self.0).flat_map(move |level| {
            (0..self.width(level)).map(move |index| Position { level, index })
        })
    }

    /// Where `position` comes in [`Depth::positions`], if the tree has it.
    pub const fn slot(self, position: Position) -> Option<usize> {
        let width = self.width(position.level);
        if position.index >= width {
            return None;
        }
        let below = 2 * (self.leaves() - width);
        Some((below + position.index) as usize)
    }
}

impl TryFrom<u8> for Depth {
    type Error = InvalidDepth;

    fn try_from(levels: u8) -> Result<Self, InvalidDepth> {
        Self::new(levels).ok_or(InvalidDepth)
    }
}

impl FromStr for Depth {
    type Err = InvalidDepth;

    fn from_str(text: &str) -> Result<Self, InvalidDepth> {
        text.parse().ok().and_then(Self::new).ok_or(InvalidDepth)
    }
}

/// A place in a tree.
///
/// Positions arrive from strangers, so no method here panics on one that no tree has.
/// [`Depth::slot`] says whether a tree has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[display("{level}.{index}")]
pub struct Position {
    /// 0 for a leaf, and one more for each merge above it.
    pub level: u8,
    /// Counted from the left of its level.
    pub index: u16,
}

impl Position {
    /// The leaf that is `index` from the left.
    pub const fn leaf(index: u16) -> Self {
        Self { level: 0, index }
    }

    /// Whether the job here proves transactions, as against merging proofs.
    pub const fn is_leaf(self) -> bool {
        self.level == 0
    }

    /// The merge that takes in this job's proof.
    #[must_use]
    pub const fn parent(self) -> Self {
        Self { level: self.level.saturating_add(1), index: self.index / 2 }
    }

    /// The other child of this job's parent.
    #[must_use]
    pub const fn sibling(self) -> Self {
        Self { level: self.level, index: self.index ^ 1 }
    }

    /// The indices of the leaves that the job here covers.
    pub fn leaves(self) -> Range<u16> {
        let width = 2_u16.saturating_pow(self.level.into());
        let first = self.index.saturating_mul(width);
        first..first.saturating_add(width)
    }

    /// The left and right child, unless this is a leaf.
    pub fn children(self) -> Option<[Self; 2]> {
        let left = Self { level: self.level.checked_sub(1)?, index: self.index.checked_mul(2)? };
        Some([left, left.sibling()])
    }
}
