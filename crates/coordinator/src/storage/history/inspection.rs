//! Finding, in a table that no node runs on, every page and artifact that a log calls for.
//!
//! The log names the head of the [chain](super::chain), and each page the one before it. So the pages are
//! all there if no link is broken, whatever the coverage and the pending rows say.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use coppice_disk::damaged;
use coppice_market::{Blob, ProvedBatch};
use coppice_proof::Digest;
use coppice_protocol::codec::decode;

use super::cold::Outline;
use super::page::{Page, first_page};
use super::stored::own_proofs;
use super::{Chapter, Key, Link, entry_of_page, writer};
use crate::machine::disk::Table;
use crate::storage::archive::MARK;
use crate::storage::artifact::Artifact;

const SCRUBBED_BYTES_PER_STEP: usize = 16 << 20;
/// They take 8 MB, if none is unusually long.
const PAGES_PER_STEP: usize = 256;

/// What the table and the history store lack between them.
#[derive(Default)]
pub(in crate::storage) struct Shortfall {
    /// The log entries among which pages are missing.
    pub(in crate::storage) gaps: Vec<RangeInclusive<u64>>,
    pub(in crate::storage) artifacts: BTreeMap<Artifact, Makings>,
    /// The artifacts that no member had any more. They are not among the others.
    pub(in crate::storage) written_off: BTreeSet<Artifact>,
    /// How much is in the history store.
    pub(in crate::storage) stored_bytes: u64,
}

/// The blobs from which a node can make an artifact.
pub(in crate::storage) struct Makings {
    /// The artifact itself, if history names it.
    pub(in crate::storage) whole: Option<Blob>,
    pub(in crate::storage) parts: Vec<Blob>,
}

impl Makings {
    fn of(artifact: Artifact, proved: Option<ProvedBatch>) -> Makings {
        let parts = proved.iter().flat_map(own_proofs).map(|(_, proof)| proof.blob).collect();
        match artifact {
            Artifact::Forgery(proof) => Makings { whole: Some(proof), parts },
            Artifact::FinalProof(_) => {
                Makings { whole: proved.and_then(|it| it.final_proof), parts }
            }
        }
    }
}

impl Shortfall {
    /// Reads the whole `table` through its checksums. The log has the `chapters`, and needs all that is `before`
    /// them. If it cannot be read, the table's own head stands in for that.
    pub(in crate::storage) async fn of(
        table: &Arc<dyn Table>,
        has_store: bool,
        before: Option<Link>,
        chapters: Vec<(u64, Chapter)>,
    ) -> io::Result<Shortfall> {
        let mut next = Some(Vec::new());
        while let Some(from) = next {
            next = table.scrub(from, SCRUBBED_BYTES_PER_STEP).await?;
        }
        let (coverage, _) = writer::load(&**table).await?.unwrap_or_default();
        let catalog = table.get(Key::Catalog.encode()).await?.filter(|_| has_store);
        let store = catalog.map(|it| Outline::of(&it)).transpose()?.unwrap_or_default();
        let pending = table.scan(Key::all_pending(), usize::MAX).await?;
        let marked = pending.into_iter().filter_map(|(key, value)| match decode(&key)? {
            Key::Pending(artifact) if value == MARK => Some(artifact),
            _ => None,
        });
        let (written_off, stored_bytes) = (marked.collect(), store.bytes());
        let mut shortfall = Shortfall { written_off, stored_bytes, ..Shortfall::default() };

        // A node writes only those chapters again that its table has not come to.
        let mut head = before.unwrap_or(coverage.head);
        for (index, chapter) in chapters {
            if first_page(index) < coverage.next {
                head = head.after(index, chapter);
            } else {
                for page in chapter.into_pages() {
                    shortfall.seek_artifacts(&**table, &page).await?;
                }
            }
        }
        shortfall.seek_pages(&**table, &store, head).await?;
        Ok(shortfall)
    }

    async fn seek_pages(
        &mut self,
        table: &dyn Table,
        store: &Outline,
        head: Link,
    ) -> io::Result<()> {
        let mut reached = Link::default();
        loop {
            let keys = Key::Page(reached.end()).encode()..Key::Page(head.end()).encode();
            let rows = table.scan(keys, PAGES_PER_STEP).await?;
            if rows.is_empty() {
                return self.join(reached, head, store);
            }
            for (key, row) in rows {
                let Some((Key::Page(number), page)) = decode(&key).zip(decode::<Page>(&row)) else {
                    return Err(damaged("a page does not decode"));
                };
                self.join(reached, page.previous, store)?;
                if !store.has_artifacts_of(number) {
                    self.seek_artifacts(table, &page).await?;
                }
                reached = Link::to(number, &row);
            }
        }
    }

    /// The table has `reached` one link, and goes on from the `next`.
    fn join(&mut self, reached: Link, next: Link, store: &Outline) -> io::Result<()> {
        let back = store.follow_back(next, reached.end());
        if back.end() > reached.end() {
            self.gaps.push(entry_of_page(reached.end())..=entry_of_page(back.end() - 1));
        } else if back != reached && (back == next || back.end() == reached.end()) {
            return Err(damaged("a page is not the one that its log has written"));
        }
        Ok(())
    }

    async fn seek_artifacts(&mut self, table: &dyn Table, page: &Page) -> io::Result<()> {
        for record in &page.records {
            let Some((artifact, _)) = record.artifact() else { continue };
            let makings = Makings::of(artifact, record.proved());
            if kept(table, artifact, makings.whole).await?.is_none()
                && !self.written_off.contains(&artifact)
            {
                self.artifacts.insert(artifact, makings);
            }
        }
        Ok(())
    }
}

/// The table's copy of an artifact, if a node would take it, and it is the one that is `named`.
pub(in crate::storage) async fn kept(
    table: &dyn Table,
    artifact: Artifact,
    named: Option<Blob>,
) -> io::Result<Option<Bytes>> {
    let Some(bytes) = table.get(Key::Kept(artifact).encode()).await? else { return Ok(None) };
    let noted = match table.get(Key::Shelved(artifact).encode()).await? {
        None => table.get(Key::Held(artifact).encode()).await?,
        shelved => shelved,
    };
    let digest = Digest::of(&bytes);
    let is_sound = noted.and_then(|row| decode(&row)) == Some(digest)
        && named.is_none_or(|it| it.digest == digest);
    Ok(is_sound.then_some(bytes))
}
