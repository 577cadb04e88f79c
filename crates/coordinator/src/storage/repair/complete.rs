//! Being sure of having everything, where [`super::Health`] allows for what is on its way.

use coppice_market::Blob;
use futures::{StreamExt, stream};

use super::survey::MENDED_AT_ONCE;
use crate::storage::Storage;

impl Storage {
    /// Fetches what is missing of `blobs` and `placed`, which are all that the market needed a moment ago. Says
    /// whether this node now has its own durable copy of all that was acknowledged by then.
    pub async fn gather_all(&self, blobs: &[Blob], placed: &[Blob]) -> bool {
        let mends = stream::iter(self.blobs.doubtful(blobs)).map(|blob| self.mend(blob));
        let mends = mends.buffer_unordered(MENDED_AT_ONCE);
        self.health().is_whole()
            && mends.all(async |mended| mended.is_ok()).await
            && self.restore(&self.workers.lacking(placed), &|_| true).await == 0
            && self.hold_all_pinned().await
            && self.reaches_all().await == Ok(true)
            && self.flush().await == Ok(true)
            && self.health().is_whole()
    }
}
