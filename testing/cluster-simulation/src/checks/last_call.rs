//! A proof that is undecided near its lease's expiry is offered to every member.
//!
//! So no lease expires while only a minority has receipts for its proof, if one of those holders has been
//! in a sound majority throughout the last call.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Result, ensure};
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
    /// By the holder's number and the delivery's digest.
    held: BTreeMap<(usize, Digest), Held>,
}

struct Held {
    lease: LeaseId,
    /// The process that received the proof.
    holder: Weak<Node>,
    /// Since when that process has held the proof within a sound majority.
    sound_since: Option<LeaseTime>,
    has_reached_last_call: bool,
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
            if held.is_undecided(digest, sound.contains(&number))? {
                self.held.insert((number, digest), held);
            }
        }
        Ok(())
    }

    fn note_deliveries(&mut self, world: &World) {
        for (number, node) in world.hosts().filter_map(|host| Some((host.number, host.node()?))) {
            for it in node.unlogged_requests().iter().filter(|it| it.kind == RequestKind::Delivery)
            {
                self.held.entry((number, it.digest)).or_insert_with(|| Held {
                    lease: it.lease,
                    holder: Arc::downgrade(&node),
                    sound_since: None,
                    has_reached_last_call: false,
                });
            }
        }
    }
}

impl Held {
    /// Fails if the lease has expired, and the holder has let the last call pass.
    fn is_undecided(&mut self, digest: Digest, is_sound: bool) -> Result<bool> {
        let (Some(node), lease) = (self.holder.upgrade(), self.lease) else { return Ok(false) };
        node.inspect(|market, _| {
            let Some(expiry) = market.expiry(lease) else { return Ok(false) };
            let now = market.lease_time();
            self.sound_since = is_sound.then(|| self.sound_since.unwrap_or(now));
            let is_owed = self.sound_since.is_some_and(|since| since + SOUND_FOR <= expiry)
                && market.received_at(node.address(), lease, digest).is_some();
            if is_owed && now + SOUND_FOR >= expiry && !self.has_reached_last_call {
                self.has_reached_last_call = true;
                log_watch::count("last call: a sound holder had an undecided proof".into());
            }
            ensure!(
                now < expiry || !is_owed || market.has_majority_of_receipts(lease, digest),
                "{lease} has expired, and a sound holder kept its proof from a majority"
            );
            Ok(now < expiry)
        })
    }
}
