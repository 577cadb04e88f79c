//! Writing off an artifact of which no copy is left, and taking one that turns up after all.
//!
//! That takes more than the faults allowed for, or a batch that an earlier release made final. A node
//! writes an artifact off when two [censuses](super::census), some time apart, show that nobody has it
//! or its makings. It then says what is lost, and no longer waits for it: not to be whole, to seal
//! history, or to change members. Nothing is deleted. The pending row stays, with a mark, and so do the
//! parts that are left. A blob of open work is written off likewise, but only until a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Blob, ProvedBatch};
use coppice_proof::Address;
use coppice_worker::blobs::Lookup;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{Artifact, OBTAINED_AT_ONCE};
use crate::machine::disk::Change;
use crate::storage::history::{Key, blobs_of};
use crate::storage::lookup::Unknown;
use crate::storage::{Stopped, Storage, Unavailable};

/// The value of the pending row of an artifact that is written off.
pub(in crate::storage) const MARK: Bytes = Bytes::from_static(&[1]);
/// The least time between the two censuses. It outlasts a restart of workers, and any copy on its way.
const SECOND_LOOK: Duration = Duration::from_secs(20);
/// How long a blob of open work must be nowhere before it is written off. Its
/// batch is shown as failing after as long.
const LONG_ABSENCE: Duration = Duration::from_secs(60);
/// A few of the artifacts that are written off are looked for so often.
const SEARCH_PAUSE: Duration = Duration::from_secs(5);
/// How many of them a node's status names. Its log names all.
const MOST_NAMED: usize = 8;

#[derive(Default)]
pub(in crate::storage) struct Losses {
    /// When a census first showed each to be lost, if none has doubted that since.
    suspected: BTreeMap<Artifact, Instant>,
    /// Each with the blobs that must stay, in case the rest come back.
    written_off: BTreeMap<Artifact, Vec<Blob>>,
    /// The blobs of open work that are nowhere.
    blobs: BTreeMap<Blob, Absence>,
    pub(super) dead_leavers: BTreeSet<Address>,
    /// For each leaver, what it last denied having while all of its workers were sound.
    pub(super) denied: BTreeMap<Address, (BTreeSet<Blob>, BTreeSet<Artifact>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Absence {
    /// Every census since then has shown it.
    Since(Instant),
    WrittenOff,
}

impl Losses {
    /// The blobs of open work that are written off.
    pub(in crate::storage) fn blobs(&self) -> BTreeSet<Blob> {
        self.blobs.iter().filter(|(_, it)| **it == Absence::WrittenOff).map(|it| *it.0).collect()
    }

    /// The artifacts that are written off.
    pub(super) fn artifacts(&self) -> Vec<Artifact> {
        self.written_off.keys().copied().collect()
    }

    pub(in crate::storage) fn is_written_off(&self, artifact: Artifact) -> bool {
        self.written_off.contains_key(&artifact)
    }

    pub(in crate::storage) fn remains(&self) -> impl Iterator<Item = &Blob> {
        self.written_off.values().flatten()
    }

    /// Says whether it was written off.
    pub(super) fn note_found(&mut self, artifact: Artifact) -> bool {
        self.suspected.remove(&artifact);
        self.written_off.remove(&artifact).is_some()
    }
}

impl Storage {
    /// What this node has written off, if anything.
    pub fn lost(&self) -> Option<String> {
        let losses = self.losses.lock();
        let (lost, blobs) = (&losses.written_off, losses.blobs().len());
        let mut names = Vec::from_iter(lost.keys().take(MOST_NAMED).map(Artifact::to_string));
        names
            .extend((lost.len() > MOST_NAMED).then(|| format!("{} more", lost.len() - MOST_NAMED)));
        names.extend((blobs > 0).then(|| format!("{blobs} blobs of open batches")));
        (!names.is_empty()).then(|| names.join(", "))
    }

    /// What a final proof's batch had proved. A forgery has nothing of the kind.
    pub(super) async fn origin(
        &self,
        artifact: Artifact,
    ) -> Result<Option<ProvedBatch>, Unavailable> {
        let Artifact::FinalProof(batch) = artifact else { return Ok(None) };
        Ok(Some(self.finality(batch).await?.ok_or(Unavailable::History)?.0))
    }

    /// To be called whenever nobody gives an artifact. Says whether it is written off.
    pub(in crate::storage) async fn is_lost(
        &self,
        artifact: Artifact,
        proved: Option<&ProvedBatch>,
    ) -> Result<bool, Stopped> {
        let (is_written_off, since) = {
            let losses = self.losses.lock();
            (losses.is_written_off(artifact), losses.suspected.get(&artifact).copied())
        };
        if is_written_off || since.is_some_and(|since| since.elapsed() < SECOND_LOOK) {
            return Ok(is_written_off);
        }
        match (self.census(artifact, proved).await.shows_loss(), since) {
            (false, _) => _ = self.losses.lock().suspected.remove(&artifact),
            (true, None) => _ = self.losses.lock().suspected.insert(artifact, Instant::now()),
            (true, Some(_)) => {
                let mark = Change::Put(Key::Pending(artifact).encode(), MARK);
                self.history.view().await?.change(vec![mark]).await?;
                self.history.sync().await?;
                self.write_off(artifact, proved).await;
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) async fn write_off(&self, artifact: Artifact, proved: Option<&ProvedBatch>) {
        let remains = match (artifact, proved) {
            (Artifact::Forgery(proof), _) => vec![proof],
            // Inner proofs are pruned with their batch's data, and thousands of batches may be lost.
            (_, Some(it)) if matches!(self.blobs.verify(it.data.digest).await, Lookup::Absent) => {
                it.proofs.last().map(|root| root.blob).into_iter().chain(it.final_proof).collect()
            }
            (_, proved) => proved.map(blobs_of).unwrap_or_default(),
        };
        tracing::error!(%artifact, "no member has this proof or its parts, so it is written off");
        // A sweep reads the pins first, and so finds the blobs in one place or the other.
        let mut losses = self.losses.lock();
        losses.suspected.remove(&artifact);
        losses.written_off.insert(artifact, remains);
        drop(losses);
        self.pins.lock().remove(&artifact);
    }

    /// Writes off the blobs of open work that nobody has had for a long time. Only their batch's operator
    /// can end the need for them, and no change of members may depend on that. Repair still looks for them.
    pub(in crate::storage) async fn write_off_blobs(&self) -> Result<(), Stopped> {
        loop {
            sleep(SEARCH_PAUSE).await;
            let (mut suspects, missing) = (self.unobtainable(), self.missing_blobs());
            suspects.extend(self.losses.lock().blobs.keys());
            let suspects = Vec::from_iter(&suspects & &missing);
            let answers = self.are_somewhere(&self.dead_leavers(), &suspects).await;
            let blobs = &mut self.losses.lock().blobs;
            let still_absent = |(blob, is_somewhere)| {
                let absence = match (is_somewhere, blobs.get(&blob).copied()) {
                    (Ok(true), _) | (Err(Unknown), None | Some(Absence::Since(_))) => return None,
                    (Ok(false), None) => Absence::Since(Instant::now()),
                    (Ok(false), Some(Absence::Since(at))) if at.elapsed() < LONG_ABSENCE => {
                        Absence::Since(at)
                    }
                    _ => Absence::WrittenOff,
                };
                Some((blob, absence))
            };
            *blobs = suspects.into_iter().zip(answers).filter_map(still_absent).collect();
        }
    }

    /// Keeps looking for what is written off.
    pub(in crate::storage) async fn search_for_lost(&self) -> Result<(), Stopped> {
        let if_found = async |artifact: Artifact| {
            let proved = self.origin(artifact).await.ok()?;
            let is_found = self.salvage(artifact, proved.as_ref()).await.is_some()
                || self.census(artifact, proved.as_ref()).await.has_found_it();
            is_found.then_some(artifact)
        };
        loop {
            sleep(SEARCH_PAUSE).await;
            let lost = self.losses.lock().artifacts();
            for artifacts in lost.chunks(OBTAINED_AT_ONCE) {
                let found = join_all(artifacts.iter().copied().map(if_found)).await;
                let found = Vec::from_iter(found.into_iter().flatten());
                if found.is_empty() {
                    sleep(SEARCH_PAUSE).await;
                } else {
                    self.secure(found).await?;
                }
            }
        }
    }
}
