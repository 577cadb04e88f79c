//! The bytes that are kept for good: final proofs, and the forgeries for which provers were slashed.
//!
//! Each such *artifact* is made from blobs, which are pruned. The chapter that calls for one also
//! writes a pending row, and pins those blobs in memory. Every node then makes its own copy, or
//! takes a peer's if the blobs are not at hand. Only when it and a majority hold one does it delete
//! the row and leave the blobs to the rest of their retention.
//!
//! Pins do not survive a restart, and none are made for the chapters in a gap. So in both cases all
//! blobs are kept until the *backlog*, the pending rows without pins, has been worked off.
//! An artifact of which nothing is left is written off ([`losses`]).

mod assemble;
mod census;
mod losses;
mod obtain;
mod shelf;

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime};
use coppice_proof::{BatchId, Digest};
use coppice_protocol::codec::decode;
use futures::{StreamExt, future::ready, stream};
use tokio::time::{Instant, sleep, timeout_at};

pub(super) use self::assemble::MAX_PREFIX_BYTES;
pub(super) use self::losses::{Losses, MARK};
use super::{
    Stopped, Storage, Threshold, Unavailable, artifact::Artifact, history::Key, peers::Request,
};

const ROUND: Duration = Duration::from_millis(250);
const ARTIFACTS_PER_POLL: usize = 256;
const POLL_PATIENCE: Duration = Duration::from_secs(2);
const OBTAINED_AT_ONCE: usize = 16;

/// The blobs of an artifact that is not yet safe.
pub(super) struct Pin {
    pub(super) blobs: Vec<Blob>,
    /// The first page of the chapter that calls for the artifact.
    pub(super) page: u64,
    /// When the market called for the artifact.
    pub(super) since: LeaseTime,
    /// This node has its copy, and waits only for a majority.
    pub(super) is_held: bool,
}

impl Storage {
    /// A batch's final proof, if the batch is final. It is assembled now if it has not been yet.
    pub async fn final_proof(&self, batch: BatchId) -> Result<Option<Bytes>, Unavailable> {
        let proof = self.serve(Artifact::FinalProof(batch));
        if !self.doubt().await?.is_of_final_proofs {
            return proof.await;
        }
        let Some((proved, _)) = self.finality(batch).await? else { return Ok(None) };
        let proof = proof.await?.filter(|proof| self.is_final_proof_of(&proved, proof));
        proof.map(Some).ok_or(Unavailable::History)
    }

    /// The bytes that a slash's evidence names as forged.
    pub async fn forged_proof(&self, proof: Blob) -> Result<Bytes, Unavailable> {
        self.serve(Artifact::Forgery(proof)).await?.ok_or(Unavailable::Blob(proof.digest))
    }

    async fn serve(&self, artifact: Artifact) -> Result<Option<Bytes>, Unavailable> {
        self.obtain(artifact).await.map_err(|failure| {
            let is_lost = self.losses.lock().is_written_off(artifact);
            if is_lost { Unavailable::Lost(artifact.to_string()) } else { failure }
        })
    }

    /// The final proofs that the log has named, and that a majority is not yet known to have archived.
    pub(crate) fn fresh_final_proofs(&self) -> Vec<(BatchId, Blob)> {
        let named = |(artifact, pin): (&Artifact, &Pin)| match artifact {
            Artifact::FinalProof(batch) => Some((*batch, *pin.blobs.last()?)),
            Artifact::Forgery(_) => None,
        };
        self.pins.lock().iter().filter_map(named).collect()
    }

    /// The pinned artifacts of which this node has its copy, or those of which it has not.
    pub(super) fn pinned(&self, is_held: bool) -> Vec<Artifact> {
        self.pins.lock().iter().filter(|(_, pin)| pin.is_held == is_held).map(|it| *it.0).collect()
    }

    /// Gets a copy of each artifact soon after it is pinned. No poll, and so no silent peer, holds that up.
    pub(super) async fn archive(&self) -> Result<(), Stopped> {
        loop {
            sleep(ROUND).await;
            for artifacts in self.pinned(false).chunks(ARTIFACTS_PER_POLL) {
                let held = self.hold(artifacts.to_vec()).await?;
                self.note_unobtained(artifacts.iter().copied().filter(|it| !held.contains(it)));
            }
        }
    }

    /// Releases each pin soon after a majority has its copies.
    pub(super) async fn release_pins(&self) -> Result<(), Stopped> {
        loop {
            sleep(ROUND).await;
            for artifacts in self.pinned(true).chunks(ARTIFACTS_PER_POLL) {
                self.secure(artifacts.to_vec()).await?;
            }
        }
    }

    /// Tries once to secure the whole backlog, and says whether that is now empty.
    pub(super) async fn work_off_backlog(&self) -> Result<bool, Stopped> {
        let (mut keys, mut is_empty) = (Key::all_pending(), true);
        loop {
            let view = self.history.view().await?;
            let rows = view.read(|table| table.scan(keys.clone(), ARTIFACTS_PER_POLL)).await;
            drop(view);
            let Ok(rows) = rows else { return Ok(false) };
            let Some((last, _)) = rows.last() else { return Ok(is_empty) };
            keys.start = [last.as_slice(), &[0]].concat();
            let mut backlog = Vec::new();
            for (key, value) in rows {
                let Some(Key::Pending(artifact)) = decode(&key) else { continue };
                if self.losses.lock().is_written_off(artifact) {
                    continue;
                }
                if value == MARK
                    && let Ok(proved) = self.origin(artifact).await
                {
                    self.write_off(artifact, proved.as_ref()).await;
                } else if !self.pins.lock().contains_key(&artifact) {
                    backlog.push(artifact);
                }
            }
            is_empty &= backlog.len() == self.secure(backlog).await?;
        }
    }

    /// Gets a copy of each artifact, releases those that a majority holds, and counts them.
    async fn secure(&self, artifacts: Vec<Artifact>) -> Result<usize, Stopped> {
        let (held, enough) = (self.hold(artifacts).await?, self.peers.short_of_majority());
        let holders = self.poll(&held, enough).await;
        let safe = held.into_iter().zip(holders).filter(|(_, holders)| *holders >= enough);
        let released = self.settle(safe.map(|(artifact, _)| artifact).collect()).await?;
        for artifact in &released {
            // Under the lock, or a sweep in between would find no reason to keep the blobs.
            let mut pins = self.pins.lock();
            if let Some(pin) = pins.remove(artifact) {
                self.workers.keep(&pin.blobs, pin.since + self.settings.retention);
            }
            if self.losses.lock().note_found(*artifact) {
                tracing::info!(%artifact, "a proof that was lost has turned up");
                self.cold.iter().for_each(|cold| cold.note_latecomer(*artifact));
            }
        }
        Ok(released.len())
    }

    /// Gets a copy of every pinned artifact, and says whether that worked.
    pub(super) async fn hold_all_pinned(&self) -> bool {
        let pinned: Vec<Artifact> = self.pins.lock().keys().copied().collect();
        for artifacts in pinned.chunks(ARTIFACTS_PER_POLL) {
            if self.hold(artifacts.to_vec()).await.map(|held| held.len()) != Ok(artifacts.len()) {
                return false;
            }
        }
        true
    }

    /// Returns those of the artifacts that this node holds, or can now. They share one sync.
    async fn hold(&self, artifacts: Vec<Artifact>) -> Result<Vec<Artifact>, Stopped> {
        let digests = self.holdings(&artifacts).await;
        let (mut held, mut lacking) = (Vec::new(), Vec::new());
        for (artifact, digest) in artifacts.into_iter().zip(digests) {
            if matches!(digest, Ok(Some(_))) { &mut held } else { &mut lacking }.push(artifact);
        }
        // Without space, it can only vouch for the copies that it has made already.
        let is_full = self.gauge.is_below(Threshold::History);
        let obtained = stream::iter(lacking).map(|artifact| async move {
            if is_full {
                return Some(artifact);
            }
            let error = match self.obtain(artifact).await {
                Ok(bytes) => return bytes.and(Some(artifact)),
                Err(error) => error,
            };
            tracing::debug!(?artifact, %error, "could not archive");
            if let Unavailable::Blob(_) = error {
                _ = self.is_lost(artifact, self.origin(artifact).await.ok()?.as_ref()).await;
            }
            None
        });
        let obtained = obtained.buffer_unordered(OBTAINED_AT_ONCE).filter_map(ready).collect();
        held.extend(self.vouch(obtained.await).await?);
        for artifact in &held {
            self.pins.lock().entry(*artifact).and_modify(|pin| pin.is_held = true);
        }
        Ok(held)
    }

    /// Counts the peers that hold each artifact, until all have answered or each has `enough`.
    async fn poll(&self, artifacts: &[Artifact], enough: usize) -> Vec<usize> {
        let mut tally = vec![0; artifacts.len()];
        let request = Request::Holdings(artifacts.to_vec());
        let mut answers = self.peers.ask_all::<Vec<Option<Digest>>>(&request);
        let give_up_at = Instant::now() + POLL_PATIENCE;
        while tally.iter().any(|holders| *holders < enough)
            && let Ok(Some(digests)) = timeout_at(give_up_at, answers.next()).await
        {
            for (holders, digest) in tally.iter_mut().zip(digests.unwrap_or_default()) {
                *holders += usize::from(digest.is_some());
            }
        }
        tally
    }
}
