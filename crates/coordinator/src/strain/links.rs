//! How long proofs wait for the links to the other coordinators.
//!
//! A proof needs only a majority, so a wait counts only if the peer's report was still needed when it
//! came. So neither a narrow link to a minority nor a dead peer is taken for a jam.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_proof::Address;
use tokio::time::Instant;

use super::Waits;

/// A link that has carried nothing for this long has no known queue.
const MEMORY: Duration = Duration::from_secs(3);

/// Each peer's recent waits, and when the last of them ended.
#[derive(Default)]
pub(super) struct Links(BTreeMap<Address, (Waits, Instant)>);

impl Links {
    pub(super) fn note(&mut self, peer: Address, wait: Duration) {
        self.0.retain(|_, (_, last)| last.elapsed() < MEMORY);
        let (waits, last) = self.0.entry(peer).or_insert((Waits::default(), Instant::now()));
        waits.note(wait);
        *last = Instant::now();
    }

    pub(super) fn delay(&self) -> Duration {
        let recent = self.0.values().filter(|(_, last)| last.elapsed() < MEMORY);
        recent.map(|(waits, _)| waits.median()).max().unwrap_or_default()
    }
}
