//! Asking every member what it has of an artifact, or of blobs, that this node has failed to get.
//!
//! A member answers only if all its reads worked, so a failed read, like silence, leaves the census
//! incomplete. Nothing follows from an incomplete census but that something has been found.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use coppice_market::{Blob, ProvedBatch, is_long};
use coppice_proof::{Address, Digest};
use coppice_worker::blobs::Lookup;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::assemble::{MAX_PREFIXES, PARTS_READ_AT_ONCE};
use super::{Artifact, OBTAINED_AT_ONCE};
use crate::storage::lookup::Unknown;
use crate::storage::{Storage, peers::Request};

/// A member may have to read every part of a batch back.
const PATIENCE: Duration = Duration::from_secs(10);

/// What one member has of an artifact.
#[derive(Serialize, Deserialize)]
pub(in crate::storage) struct Trace {
    /// The digest of its whole copy.
    copy: Option<Digest>,
    /// Whether it has each of the blobs that it was asked about.
    blobs: Vec<bool>,
}

/// All the members' traces, added up.
struct Findings {
    copies: BTreeSet<Digest>,
    is_somewhere: Vec<bool>,
    is_complete: bool,
}

/// What the members have of an artifact between them.
pub(super) struct Census {
    copies: BTreeSet<Digest>,
    /// Whether they have the blobs from which it can be made again.
    has_makings: bool,
    is_complete: bool,
}

impl Census {
    pub(super) fn has_found_it(&self) -> bool {
        self.has_makings || !self.copies.is_empty()
    }

    pub(super) fn shows_loss(&self) -> bool {
        self.is_complete && !self.has_found_it()
    }

    /// The digest of the only version that is left. While a minority fails, an honest member has the
    /// true one or its makings, so a liar's is never the only one.
    pub(super) fn sole_copy(&self) -> Option<Digest> {
        let is_sole = self.is_complete && !self.has_makings && self.copies.len() == 1;
        self.copies.first().copied().filter(|_| is_sole)
    }
}

impl Storage {
    /// Names the members that have long been silent, and that the others have since agreed to remove. No
    /// census waits for them, or a dead member could never be replaced.
    pub fn note_dead_leavers(&self, members: BTreeSet<Address>) {
        self.losses.lock().dead_leavers = members;
    }

    /// Whether the `leavers` would take nothing with them that this node has written off. A write-off may
    /// rest on a worker that is only away, since it deletes nothing. A change of members cannot be undone.
    /// A member that stays takes nothing away, so it is not waited for if it is among the `silent`. Nor is a
    /// leaver that had denied it all before it fell silent.
    pub(crate) async fn can_do_without(
        &self,
        leavers: BTreeSet<Address>,
        silent: &BTreeSet<Address>,
    ) -> bool {
        let (blobs, artifacts, leavers) = {
            let mut losses = self.losses.lock();
            let (blobs, artifacts) = (losses.blobs(), BTreeSet::from_iter(losses.artifacts()));
            losses.denied.retain(|leaver, denied| {
                leavers.contains(leaver)
                    && blobs.is_subset(&denied.0)
                    && artifacts.is_subset(&denied.1)
            });
            let mut asked = &leavers - &losses.dead_leavers;
            asked.retain(|it| !(silent.contains(it) && losses.denied.contains_key(it)));
            (Vec::from_iter(blobs), artifacts, asked)
        };
        if leavers.is_empty() || blobs.is_empty() && artifacts.is_empty() {
            return true;
        }
        for &leaver in &leavers {
            let answer = timeout(PATIENCE, self.peers.ask::<()>(leaver, &Request::AwaitsNoWorker));
            if answer.await != Ok(Some(())) {
                tracing::warn!(%leaver, "the change of members waits for a worker that may have the only copy of a blob; mend that worker, or revoke it to give the blob up; if its coordinator has died, cancel the change and agree to it again, with a new key for any newcomer");
                sleep(PATIENCE).await;
                return false;
            }
        }
        // In this order, a worker that has just come back is not missed.
        let is_lost = |artifact| async move {
            let Ok(proved) = self.origin(artifact).await else { return false };
            self.census_without(silent, artifact, proved.as_ref()).await.shows_loss()
        };
        let censuses =
            stream::iter(artifacts.clone()).map(is_lost).buffer_unordered(OBTAINED_AT_ONCE);
        let are_denied = self.are_somewhere(silent, &blobs).await.iter().all(|it| *it == Ok(false))
            && censuses.all(ready).await;
        for leaver in leavers.difference(silent).filter(|_| are_denied) {
            let denied = (blobs.iter().copied().collect(), artifacts.clone());
            self.losses.lock().denied.insert(*leaver, denied);
        }
        are_denied
    }

    /// A final proof comes with what its batch had `proved`.
    pub(super) async fn census(&self, artifact: Artifact, proved: Option<&ProvedBatch>) -> Census {
        self.census_without(&self.dead_leavers(), artifact, proved).await
    }

    pub(in crate::storage) fn dead_leavers(&self) -> BTreeSet<Address> {
        self.losses.lock().dead_leavers.clone()
    }

    async fn census_without(
        &self,
        excused: &BTreeSet<Address>,
        artifact: Artifact,
        proved: Option<&ProvedBatch>,
    ) -> Census {
        let (whole, parts) = match (artifact, proved) {
            (Artifact::Forgery(proof), _) => (Some(proof), Vec::new()),
            (_, proved) => (
                proved.and_then(|it| it.final_proof),
                Vec::from_iter(proved.iter().flat_map(|it| self.parts_of(it)).map(|it| it.0)),
            ),
        };
        let blobs = Vec::from_iter(parts.iter().copied().chain(whole));
        let Findings { copies, is_somewhere, is_complete } =
            self.canvass(excused, Some(artifact), &blobs).await;
        let (of_parts, of_whole) = is_somewhere.split_at(parts.len());
        // Of a final proof whose system is unknown here, nothing can be said.
        let is_complete = is_complete && !blobs.is_empty();
        let has_parts = !parts.is_empty() && !of_parts.contains(&false);
        Census { copies, has_makings: has_parts || of_whole == [true], is_complete }
    }

    /// For each of `blobs`, whether any member has it. The `excused` are not asked.
    pub(super) async fn are_somewhere(
        &self,
        excused: &BTreeSet<Address>,
        blobs: &[Blob],
    ) -> Vec<Result<bool, Unknown>> {
        let mut answers = Vec::new();
        for blobs in blobs.chunks(MAX_PREFIXES) {
            let Findings { is_somewhere, is_complete, .. } =
                self.canvass(excused, None, blobs).await;
            let answer = |is_had: bool| (is_had || is_complete).then_some(is_had).ok_or(Unknown);
            answers.extend(is_somewhere.into_iter().map(answer));
        }
        answers
    }

    async fn canvass(
        &self,
        excused: &BTreeSet<Address>,
        artifact: Option<Artifact>,
        blobs: &[Blob],
    ) -> Findings {
        // A market that is out of date may name other members.
        let (is_current, mut peers) = (self.has_caught_up(), self.peers.all());
        peers.retain(|peer| !excused.contains(peer));
        let request = &Request::Trace(artifact, blobs.to_vec());
        let ask = |peer| timeout(PATIENCE, self.peers.ask::<Trace>(peer, request));
        let (own, others) =
            futures::join!(self.trace(artifact, blobs), join_all(peers.into_iter().map(ask)));
        let traces = others.into_iter().map(|it| it.ok().flatten()).chain([own.ok()]);
        let is_somewhere = vec![false; blobs.len()];
        let mut all = Findings { copies: BTreeSet::new(), is_somewhere, is_complete: is_current };
        for trace in traces.map(|trace| trace.filter(|it| it.blobs.len() == blobs.len())) {
            all.is_complete &= trace.is_some();
            let Some(Trace { copy, blobs }) = trace else { continue };
            all.copies.extend(copy);
            all.is_somewhere.iter_mut().zip(blobs).for_each(|(anywhere, here)| *anywhere |= here);
        }
        all
    }

    /// The blobs are looked for first, since they are pruned once there is a copy.
    pub(in crate::storage) async fn trace(
        &self,
        artifact: Option<Artifact>,
        blobs: &[Blob],
    ) -> Result<Trace, Unknown> {
        let has = |blob: Blob| async move {
            let found = match self.blobs.verify(blob.digest).await {
                Lookup::Absent if is_long(blob) => self.workers.read_remote(blob, 0..1).await,
                own => own,
            };
            match found {
                Lookup::Held(_) => Ok(true),
                Lookup::Absent => Ok(false),
                Lookup::Unknown => Err(Unknown),
            }
        };
        let blobs = stream::iter(blobs.to_vec()).take(MAX_PREFIXES).map(has);
        let blobs = blobs.buffered(PARTS_READ_AT_ONCE).try_collect().await?;
        let Some(artifact) = artifact else { return Ok(Trace { copy: None, blobs }) };
        Ok(Trace { copy: self.kept(artifact).await?.map(|bytes| Digest::of(&bytes)), blobs })
    }
}
