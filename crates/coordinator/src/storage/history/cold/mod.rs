//! Cold history: the pages and artifacts that a node has moved to an object store.
//!
//! | object | holds | is checked against |
//! |---|---|---|
//! | a [`volume`] | a range of pages, their pointers and their artifacts | a digest in its group, or in the catalog |
//! | a group | the descriptions of a few neighbouring volumes or groups | the same |
//! | the [`catalog`] | the descriptions that are in no group yet | this node's signature, and the chain of pages |
//! | the list of [`former`] parts | the descriptions that have left the catalog | the same |
//!
//! Only the last two ever change, and no object is deleted. The table has a copy of the catalog, so a
//! question about recent history never reaches the store. Each node has objects of its own.
//!
//! One task does all that changes the store, in turn:
//!
//! 1. [`adopt`], after each start and then each minute: make the store's catalog and the disk's the same.
//!    Then make good those of the volumes' [`omissions`] that have turned up.
//! 2. [`inventory`], after a start or a doubt: see that the store has all that the catalog names.
//! 3. [`mend`]: replace an object that has failed its check.
//! 4. [`pack`]: write a volume, from the table or from peers, and then a catalog that names it.
//! 5. [`evict`]: read an old volume back, see that it has a copy [`outside`] the bucket, and delete its rows from the table.
//!
//! An evicted range is a gap in the table's [coverage](super::Coverage). So whatever goes wrong with the store, a
//! read asks the peers or fails, and never answers that there is nothing. The log waits for none of this.

mod adopt;
mod catalog;
mod evict;
mod former;
mod gaps;
mod inventory;
mod mend;
mod objects;
mod omissions;
mod outline;
mod outside;
mod pack;
mod reads;
mod summary;
mod volume;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    num::NonZeroUsize,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coppice_market::Blob;
use coppice_proof::{Address, Digest};
use coppice_protocol::HistoryStoreStatus;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

pub(super) use self::outline::Outline;
use self::{catalog::Catalog, inventory::Inventory, objects::Objects};
use crate::machine::disk::HistoryStore;
use crate::storage::{Stopped, Storage, artifact::Artifact};

/// The wait when there is nothing to do.
const ROUND: Duration = Duration::from_secs(1);
/// The wait after a failure, since each attempt may read or make a whole volume.
const RETRY_PAUSE: Duration = Duration::from_secs(10);
/// How often the store's catalog is compared with the node's own.
const ADOPTION_INTERVAL: Duration = Duration::from_secs(60);
/// How often the members' buckets are compared.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(10);
/// Enough for a few paths from the catalog to a volume.
const CACHED_GROUPS: NonZeroUsize = NonZeroUsize::new(16).expect("it is not zero");

/// Why something could not be read from the store, or moved there.
///
/// Anybody may read a node's status, and a store's own messages name its address and its key. So those
/// are only in the `Debug` form, which goes to the node's log.
#[derive(Clone, Debug, thiserror::Error)]
pub(in crate::storage) enum Fault {
    #[error("the store does not answer, or refuses the credentials")]
    Outage(String),
    #[error("the store takes no writes")]
    Unwritable(String),
    #[error("the object {0} is missing or altered")]
    Damaged(String),
    /// The store works, but not for this object, which may be intact.
    #[error("the object {0} is unreadable")]
    Unreadable(String),
    #[error("the disk fails to read the catalog")]
    Table,
    #[error("the store has an object in a format that this release does not know")]
    UnknownFormat,
    #[error("neither this node nor any peer can supply some of the history")]
    NoSource,
    #[error(
        "every member that answers uses this bucket, so no history leaves the disk, and any that \
         has left would be lost with the bucket; give a member a bucket of another name, or none"
    )]
    SharedBucket,
    #[error(
        "a change of members waits, since old history would be left in this bucket alone; give a \
         member that stays or joins a bucket of another name, or none, and see that it runs; if the \
         leaver has died, cancel the change and agree to it again, with a new key for any newcomer"
    )]
    LastCopyLeaves,
    #[error("the local history cannot be compacted")]
    Compaction(String),
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// This node's history in its object store.
pub(in crate::storage) struct Cold {
    settings: HistoryStore,
    objects: Arc<Objects>,
    /// Nothing until the table's copy has been read.
    catalog: watch::Sender<Option<Catalog>>,
    /// The same, as this node has signed it.
    signed: Mutex<Bytes>,
    /// See [`former`].
    former: Mutex<Catalog>,
    /// The artifacts that have turned up, until a volume is seen to have them.
    latecomers: Mutex<BTreeSet<Artifact>>,
    groups: Mutex<LruCache<Digest, Catalog>>,
    /// Whether the first attempt at adoption has ended. Until then no gap is filled.
    has_looked: AtomicBool,
    /// Whether any has succeeded. From then on this node knows what the store's catalog should be.
    is_adopted: AtomicBool,
    /// Whether every peer that last answered has this node's bucket.
    is_bucket_shared: AtomicBool,
    /// The members that the change under way removes.
    leavers: Mutex<BTreeSet<Address>>,
    /// Whether that change waits, and none of its members is known to be outside this node's bucket.
    holds_up_change: AtomicBool,
    /// Held from a peer's word for a volume until its rows have gone.
    evicting: tokio::sync::Mutex<()>,
    inventory: Mutex<Inventory>,
    /// When each object was first found unreadable, since all was last well.
    unreadable_since: Mutex<BTreeMap<String, Instant>>,
    /// The first page of each volume or group that has failed a check, until it is mended.
    damaged: Mutex<BTreeSet<u64>>,
    /// What has been stored again so far, of the pages of each damaged group.
    rebuilt: Mutex<BTreeMap<Blob, Catalog>>,
    /// What failed in the latest round.
    trouble: Mutex<Option<Fault>>,
    /// What repair has put in the table since this node last lacked no page.
    filled_bytes: AtomicU64,
    table_bytes: AtomicU64,
}

impl Cold {
    pub(in crate::storage) fn new(settings: HistoryStore) -> Self {
        let folder = format!("{}/{:x}", settings.network, settings.key.address());
        Self {
            objects: Arc::new(Objects::new(settings.objects.clone(), folder)),
            settings,
            catalog: watch::Sender::new(None),
            groups: Mutex::new(LruCache::new(CACHED_GROUPS)),
            has_looked: AtomicBool::new(false),
            is_adopted: AtomicBool::new(false),
            is_bucket_shared: AtomicBool::new(false),
            leavers: Mutex::default(),
            holds_up_change: AtomicBool::new(false),
            evicting: tokio::sync::Mutex::default(),
            inventory: Mutex::new(Inventory::Inherited(Instant::now())),
            unreadable_since: Mutex::default(),
            damaged: Mutex::default(),
            former: Mutex::default(),
            latecomers: Mutex::default(),
            rebuilt: Mutex::default(),
            trouble: Mutex::default(),
            filled_bytes: AtomicU64::new(0),
            signed: Mutex::default(),
            table_bytes: AtomicU64::new(0),
        }
    }

    fn bucket(&self) -> &str {
        &self.settings.bucket
    }

    pub(in crate::storage) fn is_damaged(&self) -> bool {
        !self.damaged.lock().is_empty()
    }
}

impl Storage {
    /// The condition of this node's history store, if it has one.
    pub fn history_store(&self) -> Option<HistoryStoreStatus> {
        let cold = self.cold.as_ref()?;
        let trouble = cold.objects.outage().or_else(|| cold.trouble.lock().clone());
        let trouble =
            trouble.or(cold.holds_up_change.load(Relaxed).then_some(Fault::LastCopyLeaves));
        let trouble =
            trouble.or(cold.is_bucket_shared.load(Relaxed).then_some(Fault::SharedBucket));
        Some(HistoryStoreStatus {
            stored_bytes: cold.catalog.borrow().as_ref().map_or(0, Catalog::bytes),
            local_bytes: cold.table_bytes.load(Relaxed),
            local_bound: cold.settings.local_bytes,
            failed_checks: cold.objects.failed_checks.load(Relaxed),
            trouble: trouble.map(|fault| fault.to_string()),
        })
    }

    /// Moves history to the store for as long as storage runs, if there is a store.
    pub(in crate::storage) async fn keep_cold_history(&self) -> Result<(), Stopped> {
        let Some(cold) = &self.cold else { return Ok(()) };
        tokio::select! {
            biased;
            stopped = self.move_history(cold) => Err(stopped),
            never = cold.objects.probe() => match never {},
            never = cold.scrub() => match never {},
            never = self.compare_buckets(cold) => match never {},
        }
    }

    /// Finds a shared bucket also while no volume is due to be evicted.
    async fn compare_buckets(&self, cold: &Cold) -> Infallible {
        loop {
            sleep(COMPARISON_INTERVAL).await;
            self.outlive_bucket(cold, 0..0).await;
        }
    }

    async fn move_history(&self, cold: &Cold) -> Stopped {
        // An earlier run may have left a volume's worth unsealed, and deletions uncompacted.
        let (mut packed_at, mut evicted_bytes) = (None, u64::MAX);
        let (mut adopted_at, mut saved_doubt, mut is_disowned) = (None::<Instant>, None, false);
        while !self.load_catalog(cold).await {
            cold.has_looked.store(true, Relaxed);
            *cold.trouble.lock() = Some(Fault::Table);
            sleep(ROUND).await;
        }
        loop {
            if self.history.doubts.lock().has_false_catalog {
                // Adoption takes up again as much of the store as the chain vouches for.
                cold.catalog.send_replace(Some(Catalog::default()));
                cold.signed.lock().clear();
                cold.is_adopted.store(false, Relaxed);
                self.history.doubts.lock().has_false_catalog = false;
                (adopted_at, is_disowned) = (None, true);
                self.lose_track(Default::default());
            }
            if let Ok(bytes) = self.history.table.size().await {
                cold.table_bytes.store(bytes, Relaxed);
            }
            // Each step says whether it may have more to do. One that fails does not hold up the others.
            let mut steps = Vec::new();
            if adopted_at.is_none_or(|at| at.elapsed() >= ADOPTION_INTERVAL) {
                let adopted = self.adopt(cold, is_disowned).await;
                is_disowned &= adopted.is_err();
                adopted_at = adopted.is_ok().then(Instant::now);
                cold.is_adopted.fetch_or(adopted.is_ok(), Relaxed);
                cold.has_looked.store(true, Relaxed);
                steps.push(adopted.map(|()| false));
                if adopted_at.is_some() {
                    steps.push(cold.remember(Catalog::default()).await.map(|()| false));
                    steps.push(self.fill_omissions(cold).await);
                }
            }
            steps.push(cold.take_inventory(self.call_for_omissions(cold)).await);
            steps.push(self.save_doubt(cold, &mut saved_doubt).await.map_err(Fault::from));
            if cold.is_adopted.load(Relaxed) {
                steps.push(self.mend_next(cold).await);
                steps.push(self.pack_next(cold, &mut packed_at).await);
                steps.push(self.evict_old(cold, &mut evicted_bytes).await);
            }
            let is_busy = steps.iter().any(|step| matches!(step, Ok(true)));
            let fault = steps.into_iter().find_map(Result::err);
            let pause =
                if matches!(fault, None | Some(Fault::Outage(_))) { ROUND } else { RETRY_PAUSE };
            let earlier = std::mem::replace(&mut *cold.trouble.lock(), fault.clone());
            match (earlier, fault) {
                (_, Some(Fault::Stopped(stopped))) => return stopped,
                (None, Some(fault)) => tracing::warn!(?fault, "trouble with the history store"),
                (Some(_), None) => tracing::info!("the history store works again"),
                _ => {}
            }
            if !is_busy {
                sleep(pause).await;
            }
        }
    }
}
