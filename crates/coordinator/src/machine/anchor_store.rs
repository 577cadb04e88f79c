//! Where the trust anchor is kept. It must outlive the loss or rollback of the data directory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use async_trait::async_trait;
use coppice_market::{Proposal, Timestamp};
use coppice_proof::{Digest, MachineName};
use coppice_protocol::{Anchor, GenesisFile, Promotion, Rollback};
use parking_lot::Mutex;

/// What the seal on a trust anchor says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seal {
    /// The saved anchor has been sealed since the machine booted. No copy of it ever is.
    pub is_intact: bool,
    /// The volume could have been rolled back without breaking the seal.
    pub is_on_unknown_volume: bool,
    /// The anchor or the log has been copied since the seal was made. A restored image of a disk shows no sign of that.
    pub is_copy: bool,
    /// When the operator made it, unless the node did.
    pub word: Option<Timestamp>,
}

/// Holds one [`Anchor`], and beside it its seal, the changes that it has given up, at most two
/// [`Promotion`]s, at most one forewarning, at most one [`Rollback`] and the names of the node's workers.
#[async_trait]
pub trait AnchorStore: Send + Sync {
    /// The anchor that was saved last.
    fn saved(&self) -> Anchor;

    /// Replaces it, atomically and durably. That breaks its seal.
    async fn save(&self, anchor: &Anchor) -> io::Result<()>;

    /// Replaces it and seals it, with no moment between at which a crash would lose the seal.
    async fn save_sealed(&self, anchor: &Anchor) -> io::Result<()>;

    /// What its seal says.
    async fn read_seal(&self) -> Seal;

    /// Notes that the saved anchor names the present members, on the operator's `word` of that time or else on the node's own.
    async fn seal(&self, word: Option<Timestamp>) -> io::Result<()>;

    /// The digests of the changes that the anchor once proved, and has given up for rivals.
    fn overruled(&self) -> BTreeSet<Digest>;

    /// Replaces them, atomically and durably.
    async fn save_overruled(&self, changes: &BTreeSet<Digest>) -> io::Result<()>;

    /// The promotions that were saved last. The anchor may have passed them since.
    fn promotions(&self) -> Vec<Promotion>;

    /// Replaces them with one or two, durably. A crash may leave one of the old in place of one of the new.
    async fn save_promotions(&self, promotions: &[Promotion]) -> io::Result<()>;

    /// The last growth that was about to go joint. The anchor may have passed it since.
    fn forewarning(&self) -> Option<Proposal>;

    /// Replaces it, atomically and durably, or deletes it.
    async fn save_forewarning(&self, growth: Option<&Proposal>) -> io::Result<()>;

    /// The rollback that the node's operator has installed. A majority has signed it.
    fn rollback(&self) -> Option<Rollback>;

    /// The workers that may have blobs of this node's, each with the address that it last advertised.
    fn workers(&self) -> BTreeMap<MachineName, String>;

    /// Replaces them, atomically and durably.
    async fn save_workers(&self, roll: &BTreeMap<MachineName, String>) -> io::Result<()>;
}

/// A store for simulated machines.
pub struct MemoryAnchors {
    anchor: Mutex<Anchor>,
    overruled: Mutex<BTreeSet<Digest>>,
    seal: Mutex<Seal>,
    promotions: Mutex<Vec<Promotion>>,
    forewarning: Mutex<Option<Proposal>>,
    rollback: Option<Rollback>,
    workers: Mutex<BTreeMap<MachineName, String>>,
}

impl MemoryAnchors {
    /// A store that holds only `anchor`.
    pub fn new(anchor: Anchor) -> Self {
        let (overruled, seal, promotions, rollback, workers) = Default::default();
        Self {
            anchor: Mutex::new(anchor),
            overruled,
            seal,
            promotions,
            forewarning: Mutex::default(),
            rollback,
            workers,
        }
    }

    /// The same, restored file by file.
    pub fn copied(anchor: Anchor) -> Self {
        Self::new(anchor).with_seal(Seal { is_copy: true, ..Seal::default() })
    }

    /// The store of a founder that has yet to start.
    pub fn founded(genesis: &GenesisFile) -> Self {
        let seal = Seal { is_intact: true, word: Some(Timestamp::default()), ..Seal::default() };
        Self::new(Anchor::of_founders(genesis)).with_seal(seal)
    }

    /// The same store, with this `seal`.
    pub fn with_seal(self, seal: Seal) -> Self {
        Self { seal: seal.into(), ..self }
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
        self.seal.lock().is_intact = false;
        Ok(())
    }

    async fn save_sealed(&self, anchor: &Anchor) -> io::Result<()> {
        self.save(anchor).await?;
        self.seal(None).await
    }

    async fn read_seal(&self) -> Seal {
        *self.seal.lock()
    }

    async fn seal(&self, word: Option<Timestamp>) -> io::Result<()> {
        *self.seal.lock() = Seal { is_intact: true, word, ..Seal::default() };
        Ok(())
    }

    fn overruled(&self) -> BTreeSet<Digest> {
        self.overruled.lock().clone()
    }

    async fn save_overruled(&self, changes: &BTreeSet<Digest>) -> io::Result<()> {
        self.overruled.lock().clone_from(changes);
        Ok(())
    }

    fn promotions(&self) -> Vec<Promotion> {
        self.promotions.lock().clone()
    }

    async fn save_promotions(&self, promotions: &[Promotion]) -> io::Result<()> {
        *self.promotions.lock() = promotions.to_vec();
        Ok(())
    }

    fn forewarning(&self) -> Option<Proposal> {
        self.forewarning.lock().clone()
    }

    async fn save_forewarning(&self, growth: Option<&Proposal>) -> io::Result<()> {
        *self.forewarning.lock() = growth.cloned();
        Ok(())
    }

    fn rollback(&self) -> Option<Rollback> {
        self.rollback.clone()
    }

    fn workers(&self) -> BTreeMap<MachineName, String> {
        self.workers.lock().clone()
    }

    async fn save_workers(&self, roll: &BTreeMap<MachineName, String>) -> io::Result<()> {
        self.workers.lock().clone_from(roll);
        Ok(())
    }
}
