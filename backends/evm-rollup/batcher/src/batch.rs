//! Which blocks go into a batch, and into each of its leaves.

use std::fs;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use alloy_primitives::hex;
use anyhow::{Context, Result, ensure};
use coppice_proof::Tree;
use rayon::prelude::*;

use crate::{Leaf, Node, gather};

/// The largest batch.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Its tree.
    pub tree: Tree,
    /// The most blocks in a leaf. A block is never split.
    pub blocks_per_leaf: NonZeroU64,
}

impl Shape {
    /// How many blocks fill it.
    pub(crate) fn blocks(self) -> u64 {
        self.blocks_per_leaf.get().saturating_mul(self.tree.leaves().into())
    }

    /// How many of the `waiting` blocks the next batch takes, and its tree. No leaf is left empty,
    /// since an empty leaf costs a proof too.
    pub(crate) fn cut(self, waiting: NonZeroU64) -> (u64, Tree) {
        let blocks = self.blocks().min(waiting.get());
        let leaves = blocks.div_ceil(self.blocks_per_leaf.get());
        (blocks, Tree::new(leaves as u16).expect("it is no larger than another tree"))
    }

    /// The shape to try if a leaf of that [cut](Self::cut) is too much for the zkVM: half the blocks in
    /// each leaf, or else half the leaves, to stop short of a block that fits in none.
    pub(crate) fn finer(self, waiting: NonZeroU64) -> Option<Self> {
        let (blocks, tree) = self.cut(waiting);
        Some(match NonZeroU64::new(blocks.div_ceil(tree.leaves().into()) / 2) {
            Some(blocks_per_leaf) => Self { blocks_per_leaf, ..self },
            None => Self { tree: Tree::new(tree.leaves() / 2)?, blocks_per_leaf: NonZeroU64::MIN },
        })
    }
}

/// Shares `blocks` evenly among the leaves of a tree, and gathers each leaf's witness.
///
/// The same blocks and tree always give the same leaves, so a batch need not be stored.
pub fn gather_leaves(node: &Node, blocks: RangeInclusive<u64>, tree: Tree) -> Result<Vec<Leaf>> {
    let mined = blocks.into_par_iter().map(|number| node.block(number));
    let (mined, count) = (mined.collect::<Result<Vec<_>>>()?, usize::from(tree.leaves()));
    ensure!(mined.len() >= count, "{count} leaves need as many blocks");
    let is_chain = mined.windows(2).all(|it| it[1].header.parent_hash == it[0].header.hash());
    ensure!(is_chain, "the chain has reorganised");
    let boundary = |leaf: usize| leaf * mined.len() / count;
    let leaves = (0..count).into_par_iter();
    leaves.map(|leaf| gather(node, &mined[boundary(leaf)..boundary(leaf + 1)])).collect()
}

/// Writes the files that a zkVM backend's `prepare --format hex` takes: `leaf-N`, with a block on
/// each line, and `leaf-N.witness`. Returns the first kind.
pub fn write_leaves(leaves: &[Leaf], folder: &Path) -> Result<Vec<PathBuf>> {
    let write = |(index, leaf): (usize, &Leaf)| {
        let path = folder.join(format!("leaf-{index:03}"));
        fs::create_dir_all(folder)?;
        fs::write(&path, String::from_iter(leaf.blocks.iter().map(|it| hex::encode(it) + "\n")))?;
        fs::write(path.with_added_extension("witness"), &leaf.witness)?;
        anyhow::Ok(path)
    };
    let paths: Result<_> = leaves.iter().enumerate().map(write).collect();
    paths.with_context(|| format!("cannot write in {}", folder.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_takes_the_smallest_tree_whose_leaves_all_have_blocks() {
        let cut = |blocks_per_leaf: u64, waiting: u64| {
            let blocks_per_leaf = blocks_per_leaf.try_into().unwrap();
            let shape = Shape { tree: Tree::new(8).unwrap(), blocks_per_leaf };
            let (blocks, tree) = shape.cut(waiting.try_into().unwrap());
            (blocks, tree.leaves())
        };
        assert_eq!(
            [1, 2, 3, 7, 8, 99].map(|it| cut(1, it)),
            [(1, 1), (2, 2), (3, 3), (7, 7), (8, 8), (8, 8)]
        );
        assert_eq!(
            [1, 4, 5, 9, 17, 99].map(|it| cut(4, it)),
            [(1, 1), (4, 1), (5, 2), (9, 3), (17, 5), (32, 8)]
        );
    }
}
