//! Whether the pages before a gap are this log's history.
//!
//! A snapshot names only the head of the chain. A disk from a history that a restore has given up has
//! pages that are intact, and yet false. So each *edge*, the link at which a gap begins, must be on the
//! chain. If one is not, the node *disowns* all its history: it serves none of it, and fetches it again.
//!
//! Whatever a node had before a snapshot is in *doubt* until the chain has been followed back to it, also
//! after a restart. Readers take it for a gap. Peers may copy it, since they check what they copy.

use std::{collections::BTreeMap, ops::Range};

use coppice_protocol::codec::decode;

use super::{Excerpt, Key, Link, page::Page, writer::Step};
use crate::storage::{Stopped, Storage, lookup::Unknown};

/// By the first page of each one's gap.
pub(in crate::storage) type Edges = BTreeMap<u64, Link>;

/// What this node has, and may not serve. Take it before the read that it is about.
#[derive(Clone, Copy)]
pub(in crate::storage) struct Doubt {
    /// The pages before this one.
    pub(super) end: u64,
    /// All the pages in the history store.
    pub(super) is_of_store: bool,
    /// Any final proof that is not shown to be its batch's, since a copy goes by the batch's name alone.
    pub(in crate::storage) is_of_final_proofs: bool,
}

impl Doubt {
    /// Whether the history store may answer for the pages from `start` on.
    pub(super) fn spares_store_from(self, start: u64) -> bool {
        !self.is_of_store && self.end <= start
    }
}

impl Storage {
    pub(in crate::storage) async fn doubt(&self) -> Result<Doubt, Stopped> {
        self.history.coverage().await?;
        // A sole node takes up no snapshot but its own, and nobody could fill its gap.
        let (is_sole, doubts) = (self.peers.all().is_empty(), self.history.doubts.lock());
        let end = doubts.unchecked.last().filter(|_| !is_sole).map_or(0, |(start, _)| *start);
        let is_of_store = doubts.has_false_catalog && self.cold.is_some();
        let is_of_final_proofs = end > 0 || is_of_store || doubts.has_false_table;
        Ok(Doubt { end, is_of_store, is_of_final_proofs })
    }

    /// Follows the chain back to each unchecked edge, and says whether all were on it. The newest goes
    /// first, since only the pages after that one are sure to be true.
    pub(in crate::storage) async fn settle_doubts(&self) -> Result<bool, Stopped> {
        loop {
            self.history.coverage().await?;
            let newest = self.history.doubts.lock().unchecked.last().copied();
            let Some((start, edge)) = newest else { return Ok(true) };
            let Ok(link) = self.nearest_link_after(start).await else { return Ok(false) };
            match self.follow_back(link, start).await {
                Some(link) if link == edge => self.history.perform(Step::Vouch(start)).await?,
                Some(_) => return self.history.disown().await.map(|()| false),
                None => return Ok(false),
            }
        }
    }

    /// The first link at hand that stands for all the pages before `start`, and perhaps for more.
    async fn nearest_link_after(&self, start: u64) -> Result<Link, Unknown> {
        let stored = self.link_in_store(start).await.unwrap_or(None);
        let view = self.history.view().await?;
        let keys = Key::Page(start).encode()..Key::Page(u64::MAX).encode();
        let own = match view.read(|table| table.scan(keys, 1)).await?.pop() {
            Some((_, row)) => decode::<Page>(&row).ok_or(Unknown)?.previous,
            None => view.coverage.head,
        };
        Ok(stored.filter(|stored| stored.end() < own.end()).unwrap_or(own))
    }

    /// What stands for the pages before `start` on the chain of `link`, if those in between can be had.
    async fn follow_back(&self, mut link: Link, start: u64) -> Option<Link> {
        while link.end() > start {
            link = self.step_back_from(link, start).await?;
        }
        Some(link)
    }

    /// The edges of the table and of the history store.
    async fn edges(&self) -> Result<Edges, Unknown> {
        let mut edges = self.edges_in_store().await?;
        let view = self.history.view().await?;
        for gap in view.coverage.gaps.iter().filter(|gap| gap.start > 0) {
            let keys = Key::Page(0).encode()..Key::Page(gap.start).encode();
            let last = view.read(|table| table.last(keys)).await?;
            if last.is_none() && view.coverage.covers(&(0..gap.start)) {
                edges.insert(gap.start, Link::default());
            } else if let Some((key, row)) = last
                && let Some(Key::Page(number)) = decode(&key)
                && view.coverage.covers(&(number..gap.start))
            {
                let saved = view.get(Key::Edge(number + 1)).await?.and_then(|row| decode(&row));
                edges.insert(gap.start, saved.unwrap_or_else(|| Link::to(number, &row)));
            }
        }
        Ok(edges)
    }

    /// Whether all the edges are known to be on the chain. A peer with the same page is enough for
    /// that until a fill or a volume closes the gap. Only the chain itself, followed back from the head, disowns one.
    pub(in crate::storage) async fn check_lineage(&self) -> Result<bool, Stopped> {
        let Ok(edges) = self.edges().await else { return Ok(false) };
        let mut is_known = true;
        for (&start, &edge) in &edges {
            let link = match self.link_in_store(start).await {
                Ok(Some(link)) => link,
                Ok(None) if edge.end() == 0 => continue,
                Ok(None)
                    if self.fetch_excerpt(&(edge.end() - 1..edge.end()), edge).await.is_some() =>
                {
                    continue;
                }
                Ok(None) | Err(Unknown) => self.history.coverage().await?.head,
            };
            match self.follow_back(link, start).await {
                Some(link) if link != edge => return self.history.disown().await.map(|()| false),
                link => is_known &= link.is_some(),
            }
        }
        Ok(is_known)
    }

    /// A link before `link`, by the pages from `start` on that this node or a peer has.
    async fn step_back_from(&self, link: Link, start: u64) -> Option<Link> {
        let pages = start..link.end();
        let (own, range) = (self.pages_back(&pages).await.unwrap_or_default(), pages.clone());
        match self.pool.run(move || Excerpt::check(&range, link, own)).await {
            Some(own) => Some(own.before),
            None => Some(self.fetch_excerpt(&pages, link).await?.before),
        }
    }

    /// Whether the `excerpt`, which is the last of its gap, joins the pages before it.
    pub(in crate::storage) async fn may_close_gap(
        &self,
        excerpt: &Excerpt,
    ) -> Result<bool, Stopped> {
        let Ok(edges) = self.edges().await else { return Ok(false) };
        match edges.get(&excerpt.range.start) {
            Some(&edge) if edge != excerpt.before => self.history.disown().await.map(|()| false),
            _ => Ok(true),
        }
    }

    /// The end of these `pages`, for which `link` stands, from the table, or else from a peer, or else from the store.
    pub(super) async fn excerpt(
        &self,
        pages: &Range<u64>,
        link: Link,
    ) -> Result<Option<Excerpt>, Stopped> {
        let (own, range) = (self.history.view().await?.pages_back(pages).await, pages.clone());
        if let Some(own) = self.pool.run(move || Excerpt::check(&range, link, own)).await {
            return Ok(Some(own));
        }
        let (fetched, wanted) = (self.fetch_excerpt(pages, link).await, pages.start..link.end());
        let (None, Some(cold)) = (&fetched, &self.cold) else { return Ok(fetched) };
        Ok(cold.pages_back(&wanted).await.and_then(|stored| Excerpt::check(pages, link, stored)))
    }
}
