//! Whether the pages before a gap are this log's history.
//!
//! A snapshot names only the head of the chain. A disk from a history that a restore has given up has
//! pages that are intact, and yet false. So each *edge*, the link at which a gap begins, must be on the
//! chain. If one is not, the node *disowns* all its history: it serves none of it, and fetches it again.

use std::{collections::BTreeMap, ops::Range};

use coppice_protocol::codec::decode;

use super::{Excerpt, Key, Link};
use crate::storage::{Stopped, Storage, lookup::Unknown};

/// By the first page of each one's gap.
pub(in crate::storage) type Edges = BTreeMap<u64, Link>;

impl Storage {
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
            let mut link = match self.link_in_store(start).await {
                Ok(Some(link)) => link,
                Ok(None) if edge.end() == 0 => continue,
                Ok(None)
                    if self.fetch_excerpt(&(edge.end() - 1..edge.end()), edge).await.is_some() =>
                {
                    continue;
                }
                Ok(None) | Err(Unknown) => self.history.coverage().await?.head,
            };
            while link.end() > start
                && let Some(before) = self.step_back_from(link, start).await
            {
                link = before;
            }
            if link.end() <= start && link != edge {
                return self.history.disown().await.map(|()| false);
            }
            is_known &= link == edge;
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

    /// The end of these `pages`, for which `link` stands, from the table or else from a peer.
    pub(super) async fn excerpt(
        &self,
        pages: &Range<u64>,
        link: Link,
    ) -> Result<Option<Excerpt>, Stopped> {
        let (own, range) = (self.history.view().await?.pages_back(pages).await, pages.clone());
        Ok(match self.pool.run(move || Excerpt::check(&range, link, own)).await {
            None => self.fetch_excerpt(pages, link).await,
            own => own,
        })
    }
}
