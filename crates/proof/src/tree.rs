//! The shape of a batch's tree: leaves at level 0, merged in pairs up to one root.
//!
//! Each level pairs its nodes from the left. An odd node at the end moves up unchanged, and keeps its
//! position, until a level has a partner for it. So `n` leaves have `n - 1` merges. With five leaves:
//!
//! ```text
//!             3.0
//!         2.0     \
//!     1.0     1.1  \
//!   0.0 0.1 0.2 0.3 0.4
//! ```

use std::{iter, ops::Range, str::FromStr};

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// A number that cannot be a tree's depth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a tree has 0 to {} levels of merges", Depth::MAX)]
pub struct InvalidDepth;

/// How many levels of merges a tree has. At depth 0 its one leaf is its root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Depth(u8);

impl Depth {
    /// The depth of a rollup that chooses none: 256 leaves and 255 merges.
    pub const DEFAULT: Self = Self(8);

    /// The depth of the largest tree.
    pub const MAX: Self = Self(10);

    /// A depth of `levels`, unless that is deeper than [`Depth::MAX`].
    pub const fn new(levels: u8) -> Option<Self> {
        if levels <= Self::MAX.0 { Some(Self(levels)) } else { None }
    }

    /// The number of levels of merges, which is also the root's level.
    pub const fn get(self) -> u8 {
        self.0
    }

    /// The full tree of this depth, which has `2^depth` leaves.
    pub const fn tree(self) -> Tree {
        Tree(1 << self.0)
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

/// A number that cannot be a tree's count of leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a tree has 1 to {} leaves", Tree::MAX.leaves())]
pub struct InvalidTree;

/// The tree that has a given number of leaves. It is written and stored as that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct Tree(u16);

impl Tree {
    /// The largest tree: 1,024 leaves and 1,023 merges.
    pub const MAX: Self = Depth::MAX.tree();

    /// The tree with so many `leaves`, unless that is none or more than [`Tree::MAX`] has.
    pub const fn new(leaves: u16) -> Option<Self> {
        if leaves > 0 && leaves <= Self::MAX.0 { Some(Self(leaves)) } else { None }
    }

    /// The number of leaves.
    pub const fn leaves(self) -> u16 {
        self.0
    }

    /// The number of jobs, leaves and merges together.
    pub const fn jobs(self) -> usize {
        2 * self.0 as usize - 1
    }

    /// The base-2 logarithm of the number of leaves, rounded up.
    pub const fn depth(self) -> Depth {
        Depth(self.0.next_power_of_two().ilog2() as u8)
    }

    /// Whether the number of leaves is other than 1, 2, 4, ... 256. Provers and backends that were
    /// written for release 0.1.0 know only those trees.
    pub const fn is_uneven(self) -> bool {
        !self.0.is_power_of_two() || self.0 > Depth::DEFAULT.tree().0
    }

    /// The number of jobs at `level`: at least one up to the root's level, and none above it.
    pub const fn width(self, level: u8) -> u16 {
        if level == 0 { self.0 } else { self.nodes(level - 1) / 2 }
    }

    /// The top of the tree.
    pub const fn root(self) -> Position {
        Position { level: self.depth().0, index: 0 }
    }

    /// Every position, level by level from the leaves, so children come before their parent.
    pub fn positions(self) -> impl Iterator<Item = Position> + Clone {
        (0..=self.depth().0).flat_map(move |level| {
            (0..self.width(level)).map(move |index| Position { level, index })
        })
    }

    /// Whether the tree has a job at `position`.
    pub const fn contains(self, position: Position) -> bool {
        position.index < self.width(position.level)
    }

    /// Where `position` comes in [`Tree::positions`], if the tree has it.
    pub const fn slot(self, position: Position) -> Option<usize> {
        if !self.contains(position) {
            return None;
        }
        // Each merge below this level has made one node out of two.
        let below =
            if position.is_leaf() { 0 } else { 2 * self.0 - self.nodes(position.level - 1) };
        Some((below + position.index) as usize)
    }

    /// The merge that takes in this job's proof, unless the job is the root or is not in the tree.
    pub fn parent(self, position: Position) -> Option<Position> {
        self.ancestors(position).next()
    }

    /// The merges on the way from a job to the root, the lowest first.
    pub fn ancestors(self, position: Position) -> impl Iterator<Item = Position> {
        let above = move |below: &Position| (below.level < self.depth().0).then(|| below.above());
        let places = iter::successors(self.contains(position).then_some(position), above);
        places.skip(1).filter(move |&place| self.contains(place))
    }

    /// The left and right child, unless the job is a leaf or is not in the tree. The left child is one
    /// level down. The right child is lower still if it has moved up.
    pub fn children(self, position: Position) -> Option<[Position; 2]> {
        let left = position.left_child().filter(|_| self.contains(position))?;
        let mut below = iter::successors(Some(left.sibling()), |place| place.left_child());
        Some([left, below.find(|&place| self.contains(place))?])
    }

    /// The indices of the leaves that the job at `position` covers.
    pub fn leaves_under(self, position: Position) -> Range<u16> {
        let width = 2_u16.saturating_pow(position.level.into());
        let first = position.index.saturating_mul(width);
        first..first.saturating_add(width).min(self.0)
    }

    /// The nodes that the level above `level` pairs: the jobs of `level`, and any that has moved up.
    const fn nodes(self, level: u8) -> u16 {
        if level < Depth::MAX.0 { ((self.0 - 1) >> level) + 1 } else { 1 }
    }
}

impl TryFrom<u16> for Tree {
    type Error = InvalidTree;

    fn try_from(leaves: u16) -> Result<Self, InvalidTree> {
        Self::new(leaves).ok_or(InvalidTree)
    }
}

impl FromStr for Tree {
    type Err = InvalidTree;

    fn from_str(text: &str) -> Result<Self, InvalidTree> {
        text.parse().ok().and_then(Self::new).ok_or(InvalidTree)
    }
}

/// A place in a tree. The job there covers the leaves from `index * 2^level` on: `2^level` of them, or
/// as many as the tree has left.
///
/// Positions arrive from strangers, so no method here or of [`Tree`] panics on one that no tree has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[display("{level}.{index}")]
pub struct Position {
    /// 0 for a leaf. A merge is one level above its left child.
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

    /// The merge whose children these are, if any tree has such a merge.
    pub fn merge(left: Self, right: Self) -> Option<Self> {
        let mut partners = iter::successors(Some(left.sibling()), |place| place.left_child());
        let is_pair = left.above().left_child() == Some(left) && partners.any(|it| it == right);
        is_pair.then(|| left.above())
    }

    /// The place on the same level that this one is paired with. A tree need not have a job there.
    #[must_use]
    pub const fn sibling(self) -> Self {
        Self { level: self.level, index: self.index ^ 1 }
    }

    /// The left child, unless this is a leaf. It is the same in every tree.
    pub fn left_child(self) -> Option<Self> {
        Some(Self { level: self.level.checked_sub(1)?, index: self.index.checked_mul(2)? })
    }

    const fn above(self) -> Self {
        Self { level: self.level.saturating_add(1), index: self.index / 2 }
    }
}
