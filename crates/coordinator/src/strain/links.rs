//! How long proofs wait for the links to the other coordinators.
//!
//! A proof needs only a majority, so a wait counts only if the peer's report was still needed when it
//! came. So neither a narrow link to a minority nor a dead peer is taken for a jam.
//!
//! In a bad jam hardly any wait ends before leases do. So pushes that are overdue count while they last,
//! if no majority can be had without their peers.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coppice_proof::Address;
use tokio::time::Instant;

use super::Waits;

/// A link that has carried nothing for this long has no known queue.
const MEMORY: Duration = Duration::from_secs(3);
/// For this long after a call to it has failed, a peer is no way round a jam. Each group tries it sooner.
const FAILURE_MEMORY: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Links {
    /// Each peer's recent waits, and when the last of them ended.
    ended: BTreeMap<Address, (Waits, Instant)>,
    /// The pushes that are under way, each with the time at which it is due.
    pushes: Vec<(Address, Weak<Instant>)>,
    failed_at: BTreeMap<Address, Instant>,
    overdue: Waits,
}

impl Links {
    pub(super) fn note(&mut self, peer: Address, wait: Duration) {
        self.note_answer(peer);
        self.ended.retain(|_, (_, last)| last.elapsed() < MEMORY);
        let (waits, last) = self.ended.entry(peer).or_insert((Waits::default(), Instant::now()));
        waits.note(wait);
        *last = Instant::now();
    }

    pub(super) fn note_answer(&mut self, peer: Address) {
        self.failed_at.remove(&peer);
    }

    pub(super) fn note_failure(&mut self, peer: Address) {
        self.failed_at.insert(peer, Instant::now());
    }

    pub(super) fn watch(&mut self, peer: Address, due_at: &Arc<Instant>) {
        self.pushes.push((peer, Arc::downgrade(due_at)));
    }

    /// Notes how far overdue the pushes are in the quickest majority of so many `members`.
    pub(super) fn sample(&mut self, members: usize) {
        self.pushes.retain(|(_, due_at)| due_at.strong_count() > 0);
        self.failed_at.retain(|_, at| at.elapsed() < FAILURE_MEMORY);
        let mut longest = BTreeMap::<Address, Duration>::new();
        for (peer, due_at) in self.pushes.iter().filter(|it| !self.failed_at.contains_key(&it.0)) {
            let wait = longest.entry(*peer).or_default();
            *wait = due_at.upgrade().map_or(*wait, |it| it.elapsed().max(*wait));
        }
        let mut waits = Vec::from_iter(longest.into_values());
        waits.sort_unstable();
        let spared = (members.saturating_sub(1) / 2).saturating_sub(self.failed_at.len());
        self.overdue.note(waits.into_iter().nth_back(spared).unwrap_or_default());
    }

    pub(super) fn delay(&self) -> Duration {
        let recent = self.ended.values().filter(|(_, last)| last.elapsed() < MEMORY);
        recent.map(|(waits, _)| waits.median()).fold(self.overdue.median(), Duration::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn overdue_pushes_count_only_if_every_majority_waits_for_one() {
        for (stuck, failed, is_jam) in [(2, 0, false), (3, 0, true), (1, 1, false), (1, 2, true)] {
            let (mut links, due_at) = (Links::default(), Arc::new(Instant::now()));
            (0..stuck).for_each(|peer| links.watch(Address([peer; 20]), &due_at));
            (0..failed).for_each(|peer| links.note_failure(Address([9 - peer; 20])));
            tokio::time::advance(MEMORY).await;
            (0..9).for_each(|_| links.sample(5));
            assert_eq!(links.delay(), MEMORY * is_jam.into(), "{stuck} stuck, {failed} failed");
        }
    }
}
