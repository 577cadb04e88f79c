//! What the members have seen of the contract, and what a quorum of them agrees on.
//!
//! Each member reads its own Ethereum node, at the `finalized` block. A quorum holds a member whose node
//! is true, so what a quorum has seen can never be undone. Only each member's latest word counts.

use std::collections::VecDeque;

use coppice_pages::PagedMap;
use coppice_proof::{Address, Keccak};
use serde::{Deserialize, Serialize};

use super::Inflow;
use crate::{Amount, Quorum, Refusal};

/// A member's signed word on the contract's state, at one block that its Ethereum node calls finalized.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// Who signed.
    pub coordinator: Address,
    /// Counts its sightings from 0, so that none can be logged again. The block's time would not do:
    /// a member that was once told one from the future could never correct it.
    pub serial: u64,
    /// The block's time.
    pub time: u64,
    /// The next inflows that the market has not credited, in order.
    pub inflows: VecDeque<Inflow>,
    /// The contract's latest sheet.
    pub posted: PostedSheet,
    /// Whether the contract is frozen.
    pub is_frozen: bool,
}

/// What the contract stores of its latest sheet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostedSheet {
    /// Its `checkpointCount`.
    pub number: u64,
    /// See [`BalanceSheet::short_hash`](crate::BalanceSheet::short_hash).
    pub short_hash: [u8; 27],
    /// Its `checkpointTime`, below which it takes no sheet. For sheet 0 that is the time of deployment.
    pub time: u64,
}

/// The contract at one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ContractState {
    /// The block's time.
    pub time: u64,
    /// Its latest sheet.
    pub posted: PostedSheet,
    /// Whether it is frozen.
    pub is_frozen: bool,
}

impl Sighting {
    /// The most inflows in one sighting, and so the most that one command credits.
    pub const MAX_INFLOWS: usize = 256;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Inbox {
    /// The number and the hash of the last inflow that was credited.
    pub count: u64,
    pub hash: Keccak,
    /// Without the inflows whose numbers have been credited.
    latest: PagedMap<Address, Sighting>,
}

impl Inbox {
    pub(super) fn new() -> Inbox {
        Inbox { count: 0, hash: Keccak::ZERO, latest: PagedMap::new() }
    }

    pub(super) fn sighting_of(&self, member: Address) -> Option<&Sighting> {
        self.latest.get(&member)
    }

    pub(super) fn next_serial(&self, member: Address) -> u64 {
        self.sighting_of(member).map_or(0, |it| it.serial + 1)
    }

    pub(super) fn check(&self, sighting: &Sighting) -> Result<(), Refusal> {
        let expected = self.next_serial(sighting.coordinator);
        if sighting.serial != expected {
            return Err(Refusal::StaleSighting { expected });
        }
        let (count, most) = (sighting.inflows.len() as u64, Sighting::MAX_INFLOWS as u64);
        Refusal::check_range("the number of inflows", count, 0, most)
    }

    pub(super) fn note(&mut self, mut sighting: Sighting) {
        let wanted = self.count + 1..=self.count + Sighting::MAX_INFLOWS as u64;
        sighting.inflows.retain(|it| wanted.contains(&it.number));
        self.latest.insert(sighting.coordinator, sighting);
    }

    pub(super) fn forget_all_but(&mut self, is_enrolled: impl Fn(Address) -> bool) {
        self.latest.retain(|&member, _| is_enrolled(member));
    }

    /// The one value that a quorum has seen, if there is one. Two quorums share a member.
    pub(super) fn agreed<T: Copy + PartialEq>(
        &self,
        quorum: &Quorum,
        seen: impl Fn(&Sighting) -> T,
    ) -> Option<T> {
        let seen_by = |member| self.sighting_of(member).map(&seen);
        let mut values = self.latest.values().map(&seen);
        values.find(|&value| quorum.is_met(|member| seen_by(member) == Some(value)))
    }

    /// A time that Ethereum has finalized. False members can make it earlier, but not later.
    pub(super) fn time(&self, quorum: &Quorum) -> u64 {
        quorum.reached(|member| self.sighting_of(member).map_or(0, |it| it.time))
    }

    /// Counts the next inflow as credited, if a quorum has seen it. The contract's inflows together fit
    /// the `mint`, so only a false majority meets that limit.
    pub(super) fn take_next(&mut self, quorum: &Quorum, mint: Amount) -> Option<Inflow> {
        let next = self.agreed(quorum, |it| it.inflows.front().copied())??;
        if (next.number, next.previous) != (self.count + 1, self.hash) || next.amount > mint {
            return None;
        }
        (self.count, self.hash) = (next.number, next.hash());
        for sighting in self.latest.values_mut() {
            sighting.inflows.pop_front_if(|it| it.number == next.number);
        }
        Some(next)
    }
}
