//! The Merkle tree over the holdings, as OpenZeppelin's `MerkleProof` verifies it: a pair is sorted and
//! then hashed. A node without a sibling goes up as it is.

use coppice_pages::PagedVec;
use coppice_proof::Keccak;
use serde::{Deserialize, Serialize};

/// Every row, from the holdings' hashes up to the root. It only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MerkleTree(Vec<PagedVec<Keccak>>);

impl MerkleTree {
    pub(super) fn root(&self) -> Keccak {
        self.0.last().map_or(Keccak::ZERO, |row| row[0])
    }

    /// Sets these `nodes` of the lowest row, and hashes each node above them once. Their places
    /// ascend, and new ones leave no gap.
    pub(super) fn update(&mut self, mut nodes: Vec<(usize, Keccak)>) {
        let mut height = 0;
        while !nodes.is_empty() {
            if height == self.0.len() {
                self.0.push(PagedVec::default());
            }
            let row = &mut self.0[height];
            for &(place, hash) in &nodes {
                if place == row.len() {
                    row.push(hash);
                } else {
                    row[place] = hash;
                }
            }
            if row.len() == 1 {
                return;
            }
            nodes.dedup_by_key(|(place, _)| *place / 2);
            for (place, hash) in &mut nodes {
                *hash = row.get(*place ^ 1).map_or(*hash, |&sibling| join(*hash, sibling));
                *place /= 2;
            }
            height += 1;
        }
    }

    /// The siblings on the way from a `place` of the lowest row to the root.
    pub(super) fn path(&self, place: usize) -> Vec<Keccak> {
        let rows = self.0.iter().enumerate();
        rows.filter_map(|(height, row)| row.get((place >> height) ^ 1).copied()).collect()
    }
}

fn join(one: Keccak, other: Keccak) -> Keccak {
    Keccak::of([one.min(other).word(), one.max(other).word()].as_flattened())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn root_of(row: &[Keccak]) -> Keccak {
        let parent = |pair: &[Keccak]| pair.iter().copied().reduce(join).expect("it has a node");
        match row {
            [] => Keccak::ZERO,
            [root] => *root,
            _ => root_of(&Vec::from_iter(row.chunks(2).map(parent))),
        }
    }

    #[test]
    fn any_updates_give_the_tree_that_is_built_afresh_and_every_path_leads_to_its_root() {
        for seed in 0..200 {
            let random = &mut StdRng::seed_from_u64(seed);
            let (mut tree, mut row) = (MerkleTree::default(), Vec::new());
            for _ in 0..8 {
                let old = row.len();
                row.resize(old + random.random_range(0..=seed as usize % 10), Keccak::ZERO);
                let mut nodes = Vec::new();
                for (place, node) in row.iter_mut().enumerate() {
                    if place >= old || random.random_ratio(1, 5) {
                        *node = Keccak::of(random.random::<[u8; 8]>());
                        nodes.push((place, *node));
                    }
                }
                tree.update(nodes);
                assert_eq!(tree.root(), root_of(&row));
                for (place, &node) in row.iter().enumerate() {
                    assert_eq!(tree.path(place).into_iter().fold(node, join), tree.root());
                }
            }
        }
    }
}
