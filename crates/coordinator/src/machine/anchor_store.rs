//! Where the trust anchor is kept. It must outlive the loss or rollback of the data directory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use coppice_market::{Proposal, Timestamp};
use coppice_proof::{Digest, MachineName};
use coppice_protocol::{Anchor, Generation, GenesisFile, Promotion, Rollback};
use parking_lot::Mutex;

/// What the stamp on a trust anchor says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// The saved anchor has been stamped since the machine booted. No copy of it ever is.
    pub is_intact: bool,
    /// The volume could have been rolled back without breaking the stamp.
    pub is_on_unknown_volume: bool,
    /// The anchor or the log has been copied since the stamp was made. A restored image of a disk shows no sign of that.
    pub is_copy: bool,
    /// When the operator made it, unless the node did.
    pub word: Option<Timestamp>,
}

/// Holds one [`Anchor`], and beside it its stamp, at most two [`Promotion`]s, at most one forewarning,
/// the node's [`Generation`] and the names of its workers.
#[async_trait]
pub trait AnchorStore: Send + Sync {
    /// The anchor that was saved last.
    fn saved(&self) -> Anchor;

    /// Replaces it, atomically and durably. That breaks its stamp.
    async fn save(&self, anchor: &Anchor) -> io::Result<()>;

    /// Replaces it and stamps it, with no moment between at which a crash would lose the stamp.
    async fn save_stamped(&self, anchor: &Anchor) -> io::Result<()>;

    /// What its stamp says.
    async fn read_stamp(&self) -> Stamp;

    /// Notes that the saved anchor names the present members, on the operator's `word` of that time or else on the node's own.
    async fn stamp(&self, word: Option<Timestamp>) -> io::Result<()>;

    /// The digests of the changes that the anchor gave up for rivals, under release 0.3.0.
    fn overruled(&self) -> BTreeSet<Digest>;

    /// The promotions that were saved last. The anchor may have passed them since.
    fn promotions(&self) -> Vec<Promotion>;

    /// Replaces them with one or two, durably. A crash may leave one of the old in place of one of the new.
    async fn save_promotions(&self, promotions: &[Promotion]) -> io::Result<()>;

    /// The last growth that was about to go joint. The anchor may have passed it since.
    fn forewarning(&self) -> Option<Proposal>;

    /// Replaces it, atomically and durably, or deletes it.
    async fn save_forewarning(&self, growth: Option<&Proposal>) -> io::Result<()>;

    /// The last generation that was installed. A majority has signed it.
    fn generation(&self) -> Option<Generation>;

    /// That generation's rollback, or else one that an earlier release has installed.
    fn rollback(&self) -> Option<Rollback> {
        self.generation().map(|it| it.rollback().clone())
    }

    /// Whether the operator has installed that generation, and the node has yet to take part in it.
    fn awaits_entry(&self) -> bool;

    /// Makes that false, durably.
    async fn note_entry(&self) -> io::Result<()>;

    /// The workers that may have blobs of this node's, each with the address that it last advertised.
    fn workers(&self) -> BTreeMap<MachineName, String>;

    /// Replaces them, atomically and durably.
    async fn save_workers(&self, roll: &BTreeMap<MachineName, String>) -> io::Result<()>;
}

/// A store for simulated machines.
pub struct MemoryAnchors {
    anchor: Mutex<Anchor>,
    stamp: Mutex<Stamp>,
    overruled: BTreeSet<Digest>,
    promotions: Mutex<Vec<Promotion>>,
    forewarning: Mutex<Option<Proposal>>,
    generation: Option<Generation>,
    awaits_entry: AtomicBool,
    workers: Mutex<BTreeMap<MachineName, String>>,
}

impl MemoryAnchors {
    /// A store that holds only `anchor`.
    pub fn new(anchor: Anchor) -> Self {
        let (stamp, promotions, generation, awaits_entry, workers) = Default::default();
        Self {
            anchor: Mutex::new(anchor),
            stamp,
            overruled: BTreeSet::new(),
            promotions,
            forewarning: Mutex::default(),
            generation,
            awaits_entry,
            workers,
        }
    }

    /// The same, restored file by file.
    pub fn copied(anchor: Anchor) -> Self {
        Self::new(anchor).with_stamp(Stamp { is_copy: true, ..Stamp::default() })
    }

    /// The store of a founder that has yet to start.
    pub fn founded(genesis: &GenesisFile) -> Self {
        let stamp = Stamp { is_intact: true, word: Some(Timestamp::default()), ..Stamp::default() };
        Self::new(Anchor::of_founders(genesis)).with_stamp(stamp)
    }

    /// The same store, with this `stamp`.
    pub fn with_stamp(self, stamp: Stamp) -> Self {
        Self { stamp: stamp.into(), ..self }
    }

    /// The same store, as release 0.3.0 left it when it had given up these changes.
    pub fn with_overruled(self, overruled: BTreeSet<Digest>) -> Self {
        Self { overruled, ..self }
    }

    /// The same store, once the node has been shown `generation`.
    pub fn in_generation(self, generation: Generation) -> Self {
        assert!(generation.is_agreed());
        let anchor = generation.anchor_after(&self.saved()).into();
        Self { anchor, generation: Some(generation), ..self }
    }

    /// The same store, once the node's operator has installed `generation`.
    pub fn rolled_back(self, generation: Generation) -> Self {
        let word = Some(Timestamp(generation.serial()));
        let store = self.with_stamp(Stamp { is_intact: true, word, ..Stamp::default() });
        Self { awaits_entry: true.into(), ..store.in_generation(generation) }
    }
}

#[async_trait]
impl AnchorStore for MemoryAnchors {
    fn saved(&self) -> Anchor {
        self.anchor.lock().clone()
    }

    async fn save(&self, anchor: &Anchor) -> io::Result<()> {
        self.anchor.lock().clone_from(anchor);
        self.stamp.lock().is_intact = false;
        Ok(())
    }

    async fn save_stamped(&self, anchor: &Anchor) -> io::Result<()> {
        self.save(anchor).await?;
        self.stamp(None).await
    }

    async fn read_stamp(&self) -> Stamp {
        *self.stamp.lock()
    }

    async fn stamp(&self, word: Option<Timestamp>) -> io::Result<()> {
        *self.stamp.lock() = Stamp { is_intact: true, word, ..Stamp::default() };
        Ok(())
    }

    fn overruled(&self) -> BTreeSet<Digest> {
        self.overruled.clone()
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

    fn generation(&self) -> Option<Generation> {
        self.generation.clone()
    }

    fn awaits_entry(&self) -> bool {
        self.awaits_entry.load(Ordering::Relaxed)
    }

    async fn note_entry(&self) -> io::Result<()> {
        self.awaits_entry.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn workers(&self) -> BTreeMap<MachineName, String> {
        self.workers.lock().clone()
    }

    async fn save_workers(&self, roll: &BTreeMap<MachineName, String>) -> io::Result<()> {
        self.workers.lock().clone_from(roll);
        Ok(())
    }
}
