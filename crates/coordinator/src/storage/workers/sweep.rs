//! Tells each remote worker what to keep, and learns what that worker has.
//!
//! A sweep states all that is needed. So a lost message, or a restart of either end, needs no protocol.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use coppice_market::{Blob, LeaseTime, Span};
use coppice_proof::Digest;
use coppice_worker::Sweep;
use coppice_worker::blobs::Needs;
use futures::future::join_all;
use tokio::time::timeout;

use super::{HUNG_DISK, Place, State, WorkerHandle, Workers};

/// How long a worker may take over a sweep. The survey of the coordinator's own disk waits meanwhile.
const PATIENCE: Duration = Duration::from_secs(5);

/// What a worker has yet to hear, or has heard, besides the needs.
#[derive(Default)]
pub(super) struct Told {
    /// The [`Memory::skips`] of the latest sweep, if that sweep was answered.
    skips: Option<u64>,
    retained: Vec<(Vec<Blob>, LeaseTime)>,
}

/// How far the coordinator knows why its workers hold their blobs.
#[derive(Clone, Copy)]
pub(in crate::storage) struct Memory {
    /// Counts the times that the coordinator has lost track.
    pub(in crate::storage) skips: u64,
    /// Whether the coordinator has learnt every reason again since then.
    pub(in crate::storage) is_whole: bool,
    /// Whether it also has a copy of all that those reasons call for.
    pub(in crate::storage) lacks_nothing: bool,
    pub(in crate::storage) retention: Span,
}

impl State {
    /// Those of `blobs` that are on this worker, or may be by the time that it hears of them. A blob
    /// that is leaving a `draining` worker may arrive on any other, which must not prune it.
    fn share_of(&self, number: u64, blobs: &[Blob], draining: &BTreeSet<u64>) -> Vec<Blob> {
        let place = |blob: &Blob| self.places.get(&blob.digest).filter(|place| place.is_synced);
        let may_be_here = |at: &Place| at.number == number || draining.contains(&at.number);
        blobs.iter().filter(|it| place(it).is_none_or(may_be_here)).copied().collect()
    }
}

impl Workers {
    /// Keeps whichever of `blobs` any worker has, at least `until` then.
    pub(in crate::storage) fn keep(&self, blobs: &[Blob], until: LeaseTime) {
        self.built_in.blobs.keep(blobs, until);
        for remote in self.state.lock().remote.values_mut() {
            remote.told.retained.push((blobs.to_vec(), until));
        }
    }

    /// Sweeps every remote worker, but for those that [drain](super::drain) and may not go yet.
    pub(in crate::storage) async fn sweep(&self, needs: &Needs, memory: Memory) {
        {
            // What is on the coordinator's own disk needs no other place.
            let vouched = needs.vouched.iter().zip(self.built_in.blobs.look_up(&needs.vouched));
            let vouched = vouched.filter(|(_, own)| !own.is_held()).map(|(digest, _)| digest);
            let named = needs.blobs.iter().map(|blob| &blob.digest).chain(vouched);
            let (named, state): (BTreeSet<&Digest>, _) = (named.collect(), &mut *self.state.lock());
            // A blob that came after the market was read is named by the next sweep.
            state.places.retain(|digest, place| {
                place.age = place.age.saturating_add(1);
                place.age == 1 || named.contains(digest)
            });
        }
        join_all(self.remote().map(|(at, _)| self.sweep_one(at, needs, memory))).await;
    }

    async fn sweep_one(&self, at: WorkerHandle, needs: &Needs, memory: Memory) -> Option<()> {
        let (number, duty, draining) = (at.number?, self.duty_of_each(), self.draining());
        let sweep = {
            let mut state = self.state.lock();
            let mut vouched = needs.vouched.clone();
            if draining.contains(&number) {
                (memory.lacks_nothing && state.can_do_without(number)).then_some(())?;
                // Each verdict's bytes had a place, and so are elsewhere by now.
                vouched.clear();
            }
            let Told { skips, mut retained } = mem::take(&mut state.remote.get_mut(&number)?.told);
            retained
                .iter_mut()
                .for_each(|(blobs, _)| *blobs = state.share_of(number, blobs, &draining));
            let blobs = state.share_of(number, &needs.blobs, &draining);
            Sweep {
                needs: Needs { now: needs.now, blobs, vouched },
                retained,
                inherits: (skips != Some(memory.skips)).then_some(memory.retention),
                releases: memory.is_whole,
                duty,
                amended: self.built_in.checkers.amended(),
            }
        };
        self.roll.set(&*at.worker, !draining.contains(&number)).await;
        let blobs = sweep.needs.blobs.clone();
        let held = timeout(PATIENCE, at.worker.sweep(sweep)).await.ok()?.ok()?;
        (at.worker.status().disk_delay < HUNG_DISK).then_some(())?;

        let state = &mut *self.state.lock();
        state.remote.get_mut(&number)?.told.skips = Some(memory.skips);
        for (blob, is_held) in blobs.into_iter().zip(held) {
            match state.places.get(&blob.digest).filter(|place| place.is_synced) {
                None if is_held => state.note(&at, blob, true).ok()?,
                Some(place) if !is_held && place.age > 0 => state.forget(&at, blob.digest),
                _ => {}
            }
        }
        Some(())
    }

    /// Those of `placed` that no worker has synced.
    pub(in crate::storage) fn lacking(&self, placed: &[Blob]) -> Vec<Blob> {
        let (mut missing, state) = (self.built_in.blobs.doubtful(placed), self.state.lock());
        missing.retain(|blob| !state.places.get(&blob.digest).is_some_and(|it| it.is_synced));
        missing
    }

    /// The blobs that went with a worker, and that are not stored again yet.
    pub(in crate::storage) fn lost(&self) -> BTreeSet<Blob> {
        self.state.lock().lost.clone()
    }

    /// Stops counting these blobs as lost, because nothing needs them or they have another copy.
    pub(in crate::storage) fn write_off(&self, blobs: impl Iterator<Item = Blob>) {
        let state = &mut self.state.lock();
        blobs.for_each(|blob| state.stop_missing(blob));
    }
}
