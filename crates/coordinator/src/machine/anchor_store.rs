//! Where the trust anchor is kept. It must outlive the loss or rollback of the data directory.

use std::collections::BTreeSet;
use std::io;

use async_trait::async_trait;
use coppice_proof::Digest;
use coppice_protocol::{Anchor, Promotion, Rollback};
use parking_lot::Mutex;

/// Holds one [`Anchor`], and beside it the changes that it has given up, at most one [`Promotion`]
/// and at most one [`Rollback`].
#[async_trait]
pub trait AnchorStore: Send + Sync {
    /// The anchor that was saved last.
    fn saved(&self) -> Anchor;

    /// Replaces it, atomically and durably.
    async fn save(&self, anchor: &Anchor) -> io::Result<()>;

    /// The digests of the changes that the anchor once proved, and has given up for rivals.
    fn overruled(&self) -> BTreeSet<Digest>;

    /// Replaces them, atomically and durably.
    async fn save_overruled(&self, changes: &BTreeSet<Digest>) -> io::Result<()>;

    /// The promotion that was saved last. The anchor may have passed it since.
    fn promotion(&self) -> Option<Promotion>;

    /// Replaces it, atomically and durably.
    async fn save_promotion(&self, promotion: &Promotion) -> io::Result<()>;

    /// The rollback that the node's operator has installed. A majority has signed it.
    fn rollback(&self) -> Option<Rollback>;
}

/// A store for simulated machines.
pub struct MemoryAnchors {
    anchor: Mutex<Anchor>,
    overruled: Mutex<BTreeSet<Digest>>,
    promotion: Mutex<Option<Promotion>>,
    rollback: Option<Rollback>,
}

impl MemoryAnchors {
    /// A store that holds only `anchor`.
    pub fn new(anchor: Anchor) -> Self {
        let (overruled, promotion) = Default::default();
        Self { anchor: Mutex::new(anchor), overruled, promotion, rollback: None }
    }

    /// The same store, with `rollback` installed.
    pub fn with_rollback(self, rollback: Rollback) -> Self {
        assert!(rollback.fits(&self.saved()) && rollback.is_agreed());
        Self { rollback: Some(rollback), ..self }
    }
}

#[async_trait]
impl AnchorStore for MemoryAnchors {
    fn saved(&self) -> Anchor {
        self.anchor.lock().clone()
    }

    async fn save(&self, anchor: &Anchor) -> io::Result<()> {
        self.anchor.lock().clone_from(anchor);
        Ok(())
    }

    fn overruled(&self) -> BTreeSet<Digest> {
        self.overruled.lock().clone()
    }

    async fn save_overruled(&self, changes: &BTreeSet<Digest>) -> io::Result<()> {
        self.overruled.lock().clone_from(changes);
        Ok(())
    }

    fn promotion(&self) -> Option<Promotion> {
        self.promotion.lock().clone()
    }

    async fn save_promotion(&self, promotion: &Promotion) -> io::Result<()> {
        *self.promotion.lock() = Some(promotion.clone());
        Ok(())
    }

    fn rollback(&self) -> Option<Rollback> {
        self.rollback.clone()
    }
}
