//! The reads that the disk has yet to answer.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// When each began, oldest first.
#[derive(Default)]
pub(super) struct OpenReads(Arc<Mutex<BTreeMap<u64, Instant>>>);

impl OpenReads {
    /// Sees `read` through even if its caller gives up, as every caller does before a disk counts as hung.
    pub(super) async fn watch<T: Send + 'static>(
        &self,
        read: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let number = {
            let mut open = self.0.lock();
            let number = open.last_key_value().map_or(0, |(last, _)| last + 1);
            open.insert(number, Instant::now());
            number
        };
        let open = self.0.clone();
        let task = tokio::spawn(async move {
            let outcome = read.await;
            open.lock().remove(&number);
            outcome
        });
        task.await?
    }

    /// How long the oldest has waited.
    pub(super) fn delay(&self) -> Duration {
        self.0.lock().first_key_value().map_or(Duration::ZERO, |(_, since)| since.elapsed())
    }
}
