//! Being sure of having everything, where [`super::Health`] allows for what is on its way.

use futures::{StreamExt, stream};

use super::Needs;
use super::survey::MENDED_AT_ONCE;
use crate::storage::Storage;

impl Storage {
    /// Fetches what is missing of `needs`, which the market had a moment ago. Says
    /// whether this node now has its own durable copy of all that was acknowledged by then.
    pub async fn gather_all(&self, needs: &Needs) -> bool {
        let mends = stream::iter(self.absent(needs)).map(|blob| self.mend(blob));
        let mends = mends.buffer_unordered(MENDED_AT_ONCE);
        self.health().is_whole()
            && mends.all(async |mended| mended.is_ok()).await
            && self.hold_all_pinned().await
            && self.flush().await.is_ok()
            && self.health().is_whole()
    }
}
