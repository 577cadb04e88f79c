//! What the contract would owe each owner, kept up entry by entry.
//!
//! Every pot but the mint counts for exactly one owner, so the holdings always add up to the inflows.
//! A rollup's prepaid handling fees are in no pot: they are a discount for money that is burnt already.

use std::collections::BTreeMap;

use coppice_pages::PagedMap;
use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use super::Holding;
use crate::ledger::Ledger;
use crate::rollup::Rollups;
use crate::{Amount, Entry, Pot};

/// Burnt money counts as cashed out to `0x…dEaD`, for which nobody has a key. So its tokens can leave
/// the contract, and do not fill its cap for good.
pub const DEAD_ADDRESS: Address =
    Address([0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xde, 0xad]);

/// Holdings by their places in the tree.
pub(super) type Changes = PagedMap<usize, Holding>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Holdings {
    /// Each with its place. Places are given in turn and for good, so the chain's logs need not name them.
    all: PagedMap<Address, (usize, Holding)>,
    /// Those that have changed since the last sheet was cut.
    changes: Changes,
}

/// The figure of an owner's holding that a pot is part of.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Share {
    CashedOut(Address),
    Held(Address),
}

impl Share {
    fn of(pot: Pot, rollups: &Rollups) -> Option<Share> {
        match pot {
            Pot::Mint | Pot::Unknown => None,
            Pot::Balance(it) | Pot::Stake(it) | Pot::Unbonding(it) => Some(Share::Held(it)),
            // The rollup may have another operator by now, and a refund would not go to that one.
            Pot::Escrow(batch) => Some(Share::Held(rollups.batch(batch).payer)),
            Pot::CashedOut(it) => Some(Share::CashedOut(it)),
            Pot::Burnt => Some(Share::CashedOut(DEAD_ADDRESS)),
        }
    }

    fn owner(self) -> Address {
        let (Share::CashedOut(owner) | Share::Held(owner)) = self;
        owner
    }

    fn figure(self, holding: &mut Holding) -> &mut Amount {
        match self {
            Share::CashedOut(_) => &mut holding.cashed_out,
            Share::Held(_) => &mut holding.held,
        }
    }
}

impl Holdings {
    pub(super) fn get(&self, owner: Address) -> Holding {
        self.all.get(&owner).map_or(Holding::empty(owner), |&(_, holding)| holding)
    }

    pub(super) fn follow(&mut self, entry: &Entry, rollups: &Rollups) {
        let [from, to] = [entry.from, entry.to].map(|pot| Share::of(pot, rollups));
        assert!(!matches!(from, Some(Share::CashedOut(_))), "the contract may have paid that");
        if from == to {
            return;
        }
        if let Some(from) = from {
            self.change(from, |figure| *figure -= entry.amount);
        }
        self.change(to.expect("nothing returns to the mint"), |figure| *figure += entry.amount);
    }

    fn change(&mut self, share: Share, change: impl FnOnce(&mut Amount)) {
        let new = (self.all.len(), Holding::empty(share.owner()));
        let (place, holding) = self.all.entry(share.owner()).or_insert_with(|| new);
        change(share.figure(holding));
        self.changes.insert(*place, *holding);
    }

    /// Takes the changes as they stand, in constant time.
    pub(super) fn cut(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    /// Panics unless they are what the pots add up to.
    pub(super) fn assert_consistent(&self, ledger: &Ledger, rollups: &Rollups) {
        let mut counted = BTreeMap::from_iter(self.all.keys().map(|&it| (it, Holding::empty(it))));
        for (pot, amount) in ledger.pots() {
            let share = Share::of(pot, rollups).expect("the mint is not among the pots");
            *share.figure(counted.get_mut(&share.owner()).expect("it has a holding")) += amount;
        }
        assert!(counted.values().eq(self.all.values().map(|(_, holding)| holding)));
        assert!(self.changes.iter().all(|(&place, it)| self.all[&it.owner] == (place, *it)));
    }
}
