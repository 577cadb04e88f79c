//! What a quorum of the members has seen of the contract at one and the same moment.
//!
//! Each member reads its own Ethereum node, at the `finalized` block. At any moment a quorum holds a
//! member whose node is true, so what a quorum has seen at once can never be undone.

use coppice_pages::PagedMap;
use coppice_proof::{Address, Keccak};
use serde::{Deserialize, Serialize};

use super::sighting::{Held, Run};
use super::{Inflow, PostedSheet, Sighting};
use crate::{Amount, Quorum, Refusal};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Inbox {
    /// The number and the hash of the last inflow that was credited.
    pub count: u64,
    pub hash: Keccak,
    /// How many sightings have been noted.
    pub moment: u64,
    runs: PagedMap<Address, Run>,
}

impl Inbox {
    pub(super) fn new() -> Inbox {
        Inbox { count: 0, hash: Keccak::ZERO, moment: 0, runs: PagedMap::new() }
    }

    pub(super) fn sighting_of(&self, member: Address) -> Option<&Sighting> {
        self.runs.get(&member).map(|it| &it.latest)
    }

    pub(super) fn next_serial(&self, member: Address) -> u64 {
        self.sighting_of(member).map_or(0, |it| it.serial + 1)
    }

    pub(super) fn check(&self, sighting: &Sighting) -> Result<(), Refusal> {
        let expected = self.next_serial(sighting.coordinator);
        if sighting.serial != expected {
            return Err(Refusal::StaleSighting { expected });
        }
        // A word for moments that are still to come would outlast its signer's fault.
        Refusal::check_range("the moment", sighting.read_after.unwrap_or(0), 0, self.moment)?;
        let (count, most) = (sighting.inflows.len() as u64, Sighting::MAX_INFLOWS as u64);
        Refusal::check_range("the number of inflows", count, 0, most)
    }

    pub(super) fn note(&mut self, mut sighting: Sighting) {
        let wanted = self.count + 1..=self.count + Sighting::MAX_INFLOWS as u64;
        sighting.inflows.retain(|it| wanted.contains(&it.number));
        self.moment += 1;
        let member = sighting.coordinator;
        let run = Run::after(self.runs.get(&member), sighting, self.moment);
        self.runs.insert(member, run);
    }

    pub(super) fn forget_all_but(&mut self, is_enrolled: impl Fn(Address) -> bool) {
        self.runs.retain(|&member, _| is_enrolled(member));
    }

    /// The contract's latest sheet, and whether it is frozen.
    pub(super) fn state(&self, quorum: &Quorum) -> Option<(PostedSheet, bool)> {
        self.agreed(quorum, Run::state)
    }

    /// A time that Ethereum has finalized, or zero. False members can make it earlier, but not later.
    pub(super) fn time(&self, quorum: &Quorum) -> u64 {
        let reached =
            |Held { since, .. }| quorum.reached(|member| self.runs.get(&member)?.time()?.at(since));
        self.runs.values().filter_map(Run::time).filter_map(reached).max().unwrap_or(0)
    }

    /// Counts the next inflow as credited, if a quorum has seen it. The contract's inflows together fit
    /// the `mint`, so only a false majority meets that limit.
    pub(super) fn take_next(&mut self, quorum: &Quorum, mint: Amount) -> Option<Inflow> {
        let next = self.agreed(quorum, Run::next_inflow)?;
        if (next.number, next.previous) != (self.count + 1, self.hash) || next.amount > mint {
            return None;
        }
        (self.count, self.hash) = (next.number, next.hash());
        self.runs.values_mut().for_each(|run| run.note_credit(next.number));
        Some(next)
    }

    /// The one value that a quorum has held at once, if there is one. Two quorums share a member, and
    /// runs that share any moment share one at which a run began.
    fn agreed<T: Copy + PartialEq>(
        &self,
        quorum: &Quorum,
        held: impl Fn(&Run) -> Option<Held<T>>,
    ) -> Option<T> {
        let held_at = |member, moment| held(self.runs.get(&member)?)?.at(moment);
        let is_agreed =
            |it: &Held<T>| quorum.is_met(|member| held_at(member, it.since) == Some(it.value));
        self.runs.values().filter_map(&held).find(is_agreed).map(|it| it.value)
    }
}
