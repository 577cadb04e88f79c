//! The holdings as anybody can rebuild them from the chain's logs, with no coordinator.
//!
//! The contract pays only by a sheet whose dispute period is over, and a market keeps only its latest
//! tree. So every proof is made here, for a cash-out as for an escape.

use coppice_pages::PagedMap;
use coppice_proof::{Address, Digest, Keccak};

use super::merkle::MerkleTree;
use super::{BalanceSheet, Holding, SheetPart};

/// All holdings as of one posted sheet. A copy takes constant time.
#[derive(Clone, Debug)]
pub struct PublishedHoldings {
    sheet: BalanceSheet,
    all: PagedMap<Address, (usize, Holding)>,
    tree: MerkleTree,
}

/// Why a sheet's holdings cannot be rebuilt. The contract does not see the last two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SheetFlaw {
    /// It is not the child of the last sheet that was read.
    #[error("the sheet does not follow the last one; read the chain's sheets in order")]
    NotNext,
    /// The parts are not those that it names.
    #[error("these are not the sheet's parts; read all of them from the chain, in order")]
    OtherParts,
    /// Its parts are no holdings, or do not make its root.
    #[error("the sheet is false: its holdings do not make its root. The guardian must freeze")]
    WrongRoot,
    /// It takes back what the contract may have paid.
    #[error("the sheet is false: it lowers what {0} has cashed out. The guardian must freeze")]
    TakesBack(Address),
}

impl PublishedHoldings {
    /// As of the contract's deployment.
    pub fn new(network: Digest) -> PublishedHoldings {
        let (sheet, all) = (BalanceSheet::first(network), PagedMap::new());
        PublishedHoldings { sheet, all, tree: MerkleTree::default() }
    }

    /// The holdings as of the next `sheet`, which was published in these `parts`.
    pub fn after(&self, sheet: BalanceSheet, parts: &[SheetPart]) -> Result<Self, SheetFlaw> {
        if sheet.previous != self.sheet.hash() {
            return Err(SheetFlaw::NotNext);
        }
        let follow = |link, part: &SheetPart| (part.previous == link).then(|| part.link());
        if parts.iter().try_fold(Keccak::ZERO, follow) != Some(sheet.changes) {
            return Err(SheetFlaw::OtherParts);
        }
        let mut next = PublishedHoldings { sheet, ..self.clone() };
        let mut nodes = std::collections::BTreeMap::new();
        for part in parts {
            for holding in part.holdings().ok_or(SheetFlaw::WrongRoot)? {
                let new = (next.all.len(), holding);
                let (place, known) = next.all.entry(holding.owner).or_insert_with(|| new);
                if holding.cashed_out < known.cashed_out {
                    return Err(SheetFlaw::TakesBack(holding.owner));
                }
                *known = holding;
                nodes.insert(*place, holding.hash());
            }
        }
        next.tree.update(nodes.into_iter().collect());
        (next.tree.root() == sheet.holdings_root).then_some(next).ok_or(SheetFlaw::WrongRoot)
    }

    /// The sheet that they are of.
    pub fn sheet(&self) -> BalanceSheet {
        self.sheet
    }

    /// In the order of their owners. Those of a true sheet add up to its inflows.
    pub fn iter(&self) -> impl Iterator<Item = Holding> {
        self.all.values().map(|&(_, holding)| holding)
    }

    /// An owner's holding and its Merkle proof, as the contract's `claim` and `escape` take them.
    pub fn proof(&self, owner: Address) -> Option<(Holding, Vec<Keccak>)> {
        self.all.get(&owner).map(|&(place, holding)| (holding, self.tree.path(place)))
    }
}
