//! Where the trust anchor is kept. It must outlive the loss or rollback of the data directory.

use std::io;

use async_trait::async_trait;
use coppice_protocol::Anchor;
use parking_lot::Mutex;

/// Holds one [`Anchor`].
#[async_trait]
pub trait AnchorStore: Send + Sync {
    /// The anchor that was saved last.
    fn saved(&self) -> Anchor;

    /// Replaces it, atomically and durably.
    async fn save(&self, anchor: &Anchor) -> io::Result<()>;
}

/// A store for simulated machines.
#[async_trait]
impl AnchorStore for Mutex<Anchor> {
    fn saved(&self) -> Anchor {
        self.lock().clone()
    }

    async fn save(&self, anchor: &Anchor) -> io::Result<()> {
        self.lock().clone_from(anchor);
        Ok(())
    }
}
