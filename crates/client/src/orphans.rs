//! Whether a rollup still builds on a final batch.
//!
//! A batch builds on the one before it, or on the one to which it rewinds. Nothing indexes rewinds, so this
//! follows the chain back from the rollup's latest batch, in time that grows with the batch's age.

use coppice_market::Admission;
use coppice_proof::{BatchId, Sequence};
use coppice_protocol::BatchesQuery;

use crate::{Client, Error};

impl Client {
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
                let Admission { batch: later, rewind, .. } = view.record.admission;
                if later.sequence <= batch.sequence {
                    return Ok(None);
                }
                if before.is_some_and(|end| later.sequence >= end) {
                    continue;
                }
                let end = rewind
                    .map_or(later.sequence, |it| it.after.map_or(Sequence(0), Sequence::next));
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
