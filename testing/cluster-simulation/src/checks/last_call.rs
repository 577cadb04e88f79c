//! A proof that is undecided near its lease's expiry is offered to every member.
//!
//! So no lease expires while only a minority has arrivals for its proof, if one of those holders has been
//! in a sound majority throughout the last call.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_coordinator::Node;
use coppice_market::{LeaseId, LeaseTime, RequestKind, Span};
use coppice_proof::Digest;

use super::liveness::sound_majorities;
use crate::log_watch;
use crate::world::World;

const GLANCE: Duration = Duration::from_millis(100);
/// The last call is 5 s before the expiry. The other second covers the steps of the lease clock.
const SOUND_FOR: Span = Span::seconds(6);

#[derive(Default)]
pub(super) struct LastCalls {
    next_glance: Duration,
    /// The highest lease time that any node has shown. A holder that was cut off shows an old one.
    network_time: LeaseTime,
    /// By the holder's number and the delivery's digest.
    held: BTreeMap<(usize, Digest), Held>,
}

struct Held {
    lease: LeaseId,
    /// The process that received the proof.
    holder: Weak<Node>,
    soundness: Soundness,
    has_reached_last_call: bool,
}

/// Since when a process has held a proof within a sound majority.
#[derive(Default)]
struct Soundness(Option<LeaseTime>);

impl Soundness {
    /// Takes in one glance, and says whether the holder owes the last call before this `expiry`.
    fn owes(&mut self, is_sound: bool, clocks: Clocks, expiry: LeaseTime) -> bool {
        self.0 = is_sound.then(|| self.0.unwrap_or(clocks.network.max(clocks.own)));
        self.0.is_some_and(|since| since + SOUND_FOR <= expiry)
    }
}

struct Clocks {
    own: LeaseTime,
    network: LeaseTime,
}

impl LastCalls {
    pub(super) fn inspect(&mut self, world: &World) -> Result<()> {
        if !world.plot.strands_proofs() || world.now() < self.next_glance {
            return Ok(());
        }
        self.next_glance = world.now() + GLANCE;
        self.note_deliveries(world);
        let can_store = |it: &usize| {
            let host = world.host(*it);
            host.is_sound() && host.disks.storage.with(|disk| disk.size.is_none()) && !host.has_rot
        };
        let majorities = sound_majorities(world).filter(|nodes| nodes.iter().all(can_store));
        let sound: BTreeSet<_> = majorities.flatten().collect();
        for ((number, digest), mut held) in std::mem::take(&mut self.held) {
            let is_undecided =
                held.is_undecided(digest, sound.contains(&number), self.network_time);
            if is_undecided.with_context(|| format!("at node {number}"))? {
                self.held.insert((number, digest), held);
            }
        }
        Ok(())
    }

    fn note_deliveries(&mut self, world: &World) {
        for (number, node) in world.hosts().filter_map(|host| Some((host.number, host.node()?))) {
            self.network_time = node.inspect(|it, _| it.lease_time()).max(self.network_time);
            for (it, _) in
                node.unlogged_requests().iter().filter(|(it, _)| it.kind == RequestKind::Delivery)
            {
                self.held.entry((number, it.digest)).or_insert_with(|| Held {
                    lease: it.lease,
                    holder: Arc::downgrade(&node),
                    soundness: Soundness::default(),
                    has_reached_last_call: false,
                });
            }
        }
    }
}

impl Held {
    /// Fails if the lease has expired, and the holder has let the last call pass.
    fn is_undecided(&mut self, digest: Digest, is_sound: bool, network: LeaseTime) -> Result<bool> {
        let (Some(node), lease) = (self.holder.upgrade(), self.lease) else { return Ok(false) };
        node.inspect(|market, _| {
            let Some(expiry) = market.expiry(lease) else { return Ok(false) };
            let now = market.lease_time();
            let is_owed = self.soundness.owes(is_sound, Clocks { own: now, network }, expiry)
                && market.received_at(node.address(), lease, digest).is_some();
            if is_owed && now + SOUND_FOR >= expiry && !self.has_reached_last_call {
                self.has_reached_last_call = true;
                log_watch::count("last call: a sound holder had an undecided proof".into());
            }
            ensure!(
                now < expiry || !is_owed || market.has_majority_of_arrivals(lease, digest),
                "{lease} has expired, and a sound holder kept its proof from a majority"
            );
            Ok(now < expiry)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_that_was_cut_off_is_not_credited_with_the_time_that_it_then_catches_up() {
        for (cut_ends_at, owes) in [(19_900, false), (14_600, true)] {
            let mut soundness = Soundness::default();
            for own in [14_200, 17_000, 20_677] {
                let clocks =
                    Clocks { own: LeaseTime(own), network: LeaseTime(own.max(cut_ends_at)) };
                assert_eq!(soundness.owes(true, clocks, LeaseTime(20_677)), owes);
            }
        }
    }
}
