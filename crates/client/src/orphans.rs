//! Whether a rollup still builds on a final batch.
//!
//! A batch builds on the one before it, or on the one to which it rewinds. Nothing indexes rewinds, so this
//! follows the chain back from the rollup's latest batch, in time that grows with the batch's age.

use coppice_market::{Admission, BatchView, RollupView};
use coppice_proof::{BatchId, Sequence};
use coppice_protocol::BatchesQuery;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::{Client, Error};

/// So many pages of a list are read at once.
const PAGES_AT_ONCE: usize = 4;

/// The batch builds on the one before this number, or on the state at registration if that is 0.
fn resumes_at(Admission { batch, rewind, .. }: Admission) -> Sequence {
    rewind.map_or(batch.sequence, |it| it.after.map_or(Sequence(0), Sequence::next))
}

impl Client {
    /// Up to `count` of a `rollup`'s latest batches, newest first. Each comes with any batch that has
    /// rewound past it.
    pub fn latest_batches(
        &self,
        rollup: &RollupView,
        count: u64,
    ) -> impl Stream<Item = Result<(BatchView, Option<BatchId>), Error>> + use<'_> {
        let (end, rollup) = (rollup.next_sequence.0, rollup.registration.name);
        let (first, page) =
            (end.saturating_sub(count), BatchesQuery { rollup, before: None, limit: 0 });
        let read = move |before: u64| async move {
            let limit = (before - first).try_into().unwrap_or(u32::MAX);
            let query = BatchesQuery { before: Some(Sequence(before)), limit, ..page };
            let mut batches = self.recent_batches(query).await?;
            // After an abandon the page starts lower, and reaches into the next.
            let lowest = before.saturating_sub(query.page_size() as u64);
            batches.retain(|it| it.record.admission.batch.sequence.0 >= lowest);
            Ok::<_, Error>(batches)
        };
        let pages = stream::iter((first..end).rev().step_by(page.page_size()).map(|last| last + 1));
        let pages = pages.map(read).buffered(PAGES_AT_ONCE);
        // The oldest batch so far that the rollup builds on.
        let mut link = None::<Admission>;
        pages.map_ok(|page| stream::iter(page).map(Ok)).try_flatten().map_ok(
            move |view: BatchView| {
                let own = view.record.admission;
                let rewinder = link.filter(|&later| resumes_at(later) <= own.batch.sequence);
                link = rewinder.or(Some(own));
                (view, rewinder.map(|it| it.batch))
            },
        )
    }

    /// The batch that has rewound past the final `batch`, if that is an orphan. An abandon of that batch,
    /// or a later rewind, can make it count again.
    pub async fn orphaned_by(&self, batch: BatchId) -> Result<Option<BatchId>, Error> {
        // The chain goes on with the batch before this one.
        let mut before = None;
        loop {
            let limit = before.map_or(0, |Sequence(end)| end - batch.sequence.0 - 1);
            let limit = limit.try_into().unwrap_or(u32::MAX);
            let page = self.recent_batches(BatchesQuery { rollup: batch.rollup, before, limit });
            let page = page.await?;
            for view in &page {
                let later = view.record.admission.batch;
                if later.sequence <= batch.sequence {
                    return Ok(None);
                }
                if before.is_some_and(|end| later.sequence >= end) {
                    continue;
                }
                let end = resumes_at(view.record.admission);
                if end <= batch.sequence {
                    return Ok(Some(later));
                }
                before = Some(end);
            }
            if page.is_empty() || before == Some(batch.sequence.next()) {
                return Ok(None);
            }
        }
    }
}
