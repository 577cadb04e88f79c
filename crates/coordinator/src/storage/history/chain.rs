//! Each page names the one before it by its digest, and the replicated state names the last.
//!
//! So a node knows what must be at the end of each of its gaps. It copies a gap from there backwards,
//! and checks every page by the one after it. Any one peer will do, and none can lie.

use std::ops::Range;

use coppice_protocol::codec::decode;

use super::page::{EncodedPage, Page, first_page};
use super::{Chapter, Link, View, keys::Key};
use crate::storage::Storage;

const EXCERPT_BYTES: usize = 1 << 20;

impl Link {
    /// What this becomes with the `chapter` of the log entry at `index`.
    pub fn after(mut self, index: u64, chapter: Chapter) -> Link {
        self.extend(index, chapter);
        self
    }

    /// Moves on as [`Link::after`] does, and gives the chapter's pages.
    pub(super) fn extend(&mut self, index: u64, chapter: Chapter) -> Vec<EncodedPage> {
        let mut pages = Vec::new();
        for (number, page) in (first_page(index)..).zip(chapter.into_pages()) {
            let page = EncodedPage::new(number, Page { previous: *self, ..page });
            *self = page.link();
            pages.push(page);
        }
        pages
    }
}

/// Every page in a range that is not empty.
pub(in crate::storage) struct Excerpt {
    pub(in crate::storage) range: Range<u64>,
    /// Stands for all earlier pages.
    pub(in crate::storage) before: Link,
    pub(super) pages: Vec<EncodedPage>,
}

impl Excerpt {
    /// The end of a `gap` that `link` leads into, if that is what `pages` are, newest first. It takes
    /// no pages to fill a gap that has none.
    pub(in crate::storage) fn check(
        gap: &Range<u64>,
        mut link: Link,
        pages: Vec<Page>,
    ) -> Option<Excerpt> {
        let mut checked = Vec::new();
        for page in pages {
            let (number, _) = link.0.filter(|(number, _)| gap.contains(number))?;
            let (previous, page) = (page.previous, EncodedPage::new(number, page));
            (page.link() == link).then_some(())?;
            link = previous;
            checked.push(page);
        }
        let is_progress = !checked.is_empty() || link.end() <= gap.start;
        let range = link.end().max(gap.start)..gap.end;
        is_progress.then_some(Excerpt { range, before: link, pages: checked })
    }
}

impl Storage {
    /// The last few pages of `wanted`, newest first, from the table or the store.
    pub(in crate::storage) async fn pages_back(&self, wanted: &Range<u64>) -> Option<Vec<Page>> {
        let pages = self.history.view().await.ok()?.pages_back(wanted).await;
        match &self.cold {
            Some(cold) if pages.is_empty() => cold.pages_back(wanted).await,
            _ => Some(pages),
        }
    }
}

impl View<'_> {
    /// What stands for all the pages before the end of `gap`, unless that is in a later gap.
    pub(in crate::storage) async fn link_into(&self, gap: &Range<u64>) -> Option<Link> {
        // The store may have the start of the table's gap, or its end.
        let gap = self.coverage.gaps.iter().find(|whole| whole.end == gap.end)?;
        let run = self.coverage.run_after(gap);
        let keys = Key::Page(run.start).encode()..Key::Page(run.end).encode();
        match self.read(|table| table.scan(keys, 1)).await.ok()?.pop() {
            Some((_, page)) => Some(decode::<Page>(&page)?.previous),
            None => (self.coverage.gaps.last() == Some(gap)).then_some(self.coverage.head),
        }
    }

    /// The last few pages of `wanted`, newest first, for as long as they are here.
    pub(in crate::storage) async fn pages_back(&self, wanted: &Range<u64>) -> Vec<Page> {
        let (mut pages, mut bytes, mut end) = (Vec::new(), 0, wanted.end);
        while end > wanted.start
            && bytes < EXCERPT_BYTES
            && let Ok(Some(row)) = self.get(Key::Page(end - 1)).await
            && let Some(page) = decode::<Page>(&row).filter(|page| page.previous.end() < end)
        {
            (bytes, end) = (bytes + row.len(), page.previous.end());
            pages.push(page);
        }
        pages
    }
}
