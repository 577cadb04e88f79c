//! What a data directory lacks of all that its log calls for, if no peer and no worker can help.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use coppice_market::{Blob, Copies, Market};
use coppice_worker::blobs::{Blobs, Lookup};
use serde::{Deserialize, Serialize};

use super::history::{Shortfall, kept};
use super::{Artifact, Chapter, Content, Link};
use crate::machine::disk::{SegmentId, is_damage, open_segments, open_table_as_found};

/// The next release reads this as JSON, so a field is only ever added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Contents {
    /// What fails its checksums.
    pub damage: Vec<String>,
    /// The first and last log entry of each stretch whose history is missing.
    pub missing_history: Vec<(u64, u64)>,
    /// The final proofs and forgeries that are missing, each with its blob if history names one.
    pub(crate) missing_proofs: Vec<(Artifact, Option<Blob>)>,
    /// How many more of those the whole network had lost already.
    pub written_off: usize,
    /// How many open batches lack an input, which only workers or other members hold.
    pub batches_without_inputs: usize,
    /// How much of history is in the history store, and may be nowhere else.
    pub history_store_bytes: u64,
}

impl Contents {
    /// Holds the stores of `data_dir` against its log, which has led from `before` through the `chapters` to
    /// the `market`. Damage is a finding, and any other failure an error.
    pub(crate) async fn of(
        data_dir: &Path,
        has_store: bool,
        (before, chapters): (Option<Link>, Vec<(u64, Chapter)>),
        market: Option<&Market>,
    ) -> io::Result<Contents> {
        let mut contents = Contents::default();
        let read = async {
            Shortfall::of(&open_table_as_found(data_dir).await?, has_store, before, chapters).await
        };
        let Shortfall { gaps, artifacts, written_off, stored_bytes } = match read.await {
            Err(error) if is_damage(&error) => {
                contents.damage.push(format!("its history is damaged ({error})"));
                Shortfall::default()
            }
            read => read?,
        };
        contents.missing_history = gaps.into_iter().map(|gap| gap.into_inner()).collect();
        (contents.written_off, contents.history_store_bytes) = (written_off.len(), stored_bytes);

        let (blobs, _) = Blobs::open(open_segments(data_dir)?).await.map_err(io::Error::other)?;
        for (artifact, makings) in artifacts {
            if !has_all(&blobs, makings.whole.as_slice()).await?
                && !has_all(&blobs, &makings.parts).await?
            {
                contents.missing_proofs.push((artifact, makings.whole));
            }
        }
        if let Some(market) = market {
            contents.seek_inputs(&blobs, market).await?;
        }
        Ok(contents)
    }

    async fn seek_inputs(&mut self, blobs: &Blobs, market: &Market) -> io::Result<()> {
        // The others may have been pruned while they were copied, which looks like damage.
        let mut own =
            BTreeSet::from_iter(market.copies_of_open_blobs().filter_map(|(blob, copies)| {
                matches!(copies, Copies::Everywhere).then_some(blob.digest)
            }));
        own = &own & &blobs.digests();
        let (mut lacking, mut damaged) = (BTreeSet::new(), BTreeSet::new());
        for (batch, blob) in Vec::from_iter(market.open_blobs()) {
            if !has_all(blobs, &[blob]).await? {
                lacking.insert(batch);
                damaged.extend(own.contains(&blob.digest).then_some(batch));
            }
        }
        self.batches_without_inputs = lacking.len();
        self.damage.extend(damaged.iter().map(|batch| format!("an input of {batch} is damaged")));
        Ok(())
    }

    /// Adds to the blobs of `data_dir` those of the missing proofs that a `later` history of the same node has.
    /// A node takes a proof from there, as it does one of which it had custody. Says whether there were any.
    pub(crate) async fn complete(&mut self, data_dir: &Path, later: &Path) -> io::Result<bool> {
        let (table, segments) = (open_table_as_found(later).await?, open_segments(data_dir)?);
        let segment = SegmentId(segments.list().await?.last().map_or(0, |(last, _)| last.0 + 1));
        let (count, mut still_missing) = (self.missing_proofs.len(), Vec::new());
        for &(artifact, named) in &self.missing_proofs {
            match kept(&*table, artifact, named).await?.filter(|_| named.is_some()) {
                Some(bytes) => {
                    segments.append(segment, Content::new(bytes).stored().into()).await?
                }
                None => still_missing.push((artifact, named)),
            }
        }
        self.missing_proofs = still_missing;
        Ok(self.missing_proofs.len() < count)
    }
}

/// Whether there are `wanted` blobs, and each passes its checksums.
async fn has_all(blobs: &Blobs, wanted: &[Blob]) -> io::Result<bool> {
    for blob in wanted {
        match blobs.verify(blob.digest).await {
            Lookup::Held(_) => {}
            Lookup::Absent => return Ok(false),
            Lookup::Unknown => return Err(io::Error::other("the disk fails to read a segment")),
        }
    }
    Ok(!wanted.is_empty())
}
