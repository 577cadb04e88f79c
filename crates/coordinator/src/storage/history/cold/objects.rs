//! The calls to the object store. Each has a time limit, and none takes the store's word.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use coppice_market::Blob;
use coppice_proof::Digest;
use lru::LruCache;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Fault;
use crate::storage::key_locks::KeyLocks;

/// A few bytes that are written and read back, to tell one unreadable object from an outage.
const CANARY: &str = "canary";
/// An object counts as unreadable after this many failed reads, each followed by a sound canary.
const READ_ATTEMPTS: usize = 2;
/// Enough for a million accounts in each level of groups.
const MOST_CATALOG_BYTES: u64 = 256 << 20;
/// A call may take this long, and a millisecond more for each so many bytes: 1 MB a second.
const PATIENCE: Duration = Duration::from_secs(3);
const BYTES_PER_MILLISECOND: u64 = 1_000;
const PROBE_PAUSE: Duration = Duration::from_secs(2);
const READS_AT_ONCE: usize = 64;
/// An index and two blocks of each of 200 volumes, so that a page's later passes find what its first has read.
const CACHE_BYTES: usize = 32 << 20;
/// About what an entry takes beside its bytes.
const ENTRY_BYTES: usize = 128;
const MOST_CACHED_EXTENT_BYTES: usize = 256 << 10;

/// An object that changes, and so has a fixed name and a signature.
#[derive(Clone, Copy)]
pub(super) enum Root {
    Catalog,
    Former,
}

impl Root {
    fn name(self) -> &'static str {
        match self {
            Root::Catalog => "catalog",
            Root::Former => "former",
        }
    }
}

/// Some of an object's bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Extent {
    pub(super) range: Range<u64>,
    pub(super) digest: Digest,
}

/// The extents that were read last, up to [`CACHE_BYTES`].
struct Cache {
    extents: LruCache<Digest, Bytes>,
    bytes: usize,
}

impl Cache {
    fn put(&mut self, digest: Digest, extent: Bytes) {
        let size = |extent: &Bytes| extent.len() + ENTRY_BYTES;
        self.bytes += size(&extent);
        self.bytes -= self.extents.put(digest, extent).as_ref().map_or(0, size);
        while self.bytes > CACHE_BYTES
            && let Some((_, oldest)) = self.extents.pop_lru()
        {
            self.bytes -= size(&oldest);
        }
    }
}

pub(super) struct Objects {
    store: Arc<dyn ObjectStore>,
    folder: String,
    /// While this is set every read fails at once, so that no reader waits for a store that is out.
    outage: Mutex<Option<Fault>>,
    reads: Semaphore,
    fetching: KeyLocks<Digest>,
    extents: Mutex<Cache>,
    pub(super) failed_checks: AtomicU64,
}

impl Objects {
    pub(super) fn new(store: Arc<dyn ObjectStore>, folder: String) -> Self {
        Self {
            store,
            folder,
            outage: Mutex::default(),
            reads: Semaphore::new(READS_AT_ONCE),
            fetching: KeyLocks::new(),
            extents: Mutex::new(Cache { extents: LruCache::unbounded(), bytes: 0 }),
            failed_checks: AtomicU64::new(0),
        }
    }

    pub(super) fn outage(&self) -> Option<Fault> {
        self.outage.lock().clone()
    }

    /// Finds the end of an outage, and its start if every reader gives up before a call's time limit.
    pub(super) async fn probe(&self) -> Infallible {
        let mut names = [CANARY, Root::Catalog.name()];
        loop {
            sleep(PROBE_PAUSE).await;
            let answer = attempt(0, self.store.head(&self.path(names[0]))).await;
            // One object that fails says nothing of the others.
            names.rotate_left(answer.is_err().into());
            *self.outage.lock() = answer.err().map(Fault::Outage);
        }
    }

    /// Stores `bytes`, which are `object`, and reads them back.
    pub(super) async fn put(&self, object: Blob, bytes: Bytes) -> Result<(), Fault> {
        self.write(&self.path_of(object), bytes).await?;
        self.get(object).await.map(drop)
    }

    /// A whole object, from the store itself and never from a cache.
    pub(super) async fn get(&self, object: Blob) -> Result<Bytes, Fault> {
        self.fetch(object, &Extent { range: 0..object.size, digest: object.digest }).await
    }

    /// Part of an object, in the same way.
    pub(super) async fn fetch(&self, object: Blob, extent: &Extent) -> Result<Bytes, Fault> {
        let path = self.path_of(object);
        match self.read_range(&path, extent.range.clone()).await {
            Ok(Some(bytes)) if Digest::of(&bytes) == extent.digest => Ok(bytes),
            Ok(_) => Err(self.damaged(&path)),
            Err(fault) => Err(fault),
        }
    }

    /// Sees that an object is there, at its full length. It reads the last byte, since a server may
    /// give the length from its records alone.
    pub(super) async fn find(&self, object: Blob) -> Result<(), Fault> {
        let (path, last) = (
            self.path_of(object),
            GetOptions::new().with_range(Some(object.size - 1..object.size)),
        );
        let length = || async {
            match self.store.get_opts(&path, last.clone()).await {
                Ok(found) => Ok((found.meta.size, found.bytes().await?).0),
                Err(error) => self.length_if_short(&path, object.size, error).await,
            }
        };
        let is_there = self.read(&path, 0, length).await? == Some(object.size);
        is_there.then_some(()).ok_or_else(|| self.damaged(&path))
    }

    /// Part of an object, which a crowd of readers fetches once.
    pub(super) async fn cached(
        self: &Arc<Self>,
        object: Blob,
        extent: &Extent,
    ) -> Result<Bytes, Fault> {
        // In a task of its own, so that a client's stalled stream holds no lock and no permit.
        let (objects, extent) = (self.clone(), extent.clone());
        let task = tokio::spawn(async move { objects.fetch_once(object, &extent).await });
        AbortOnDropHandle::new(task).await.map_err(|error| Fault::Outage(error.to_string()))?
    }

    async fn fetch_once(&self, object: Blob, extent: &Extent) -> Result<Bytes, Fault> {
        let _turn = self.fetching.lock(extent.digest).await;
        let cached = self.extents.lock().extents.get(&extent.digest).cloned();
        if let Some(bytes) = cached.filter(|bytes| Digest::of(bytes) == extent.digest) {
            return Ok(bytes);
        }
        let bytes = self.fetch(object, extent).await?;
        if bytes.len() <= MOST_CACHED_EXTENT_BYTES {
            // The answer may be a slice of a much larger buffer.
            self.extents.lock().put(extent.digest, Bytes::copy_from_slice(&bytes));
        }
        Ok(bytes)
    }

    /// Replaces a root, and reads it back.
    pub(super) async fn put_root(&self, root: Root, bytes: &Bytes) -> Result<(), Fault> {
        self.write(&self.path(root.name()), bytes.clone()).await?;
        let is_there = self.get_root(root).await?.as_ref() == Some(bytes);
        is_there.then_some(()).ok_or_else(|| self.damaged_root(root))
    }

    /// What the store has in a root's place, which the caller checks. It gives nothing only if
    /// the store says that there is no such object.
    pub(super) async fn get_root(&self, root: Root) -> Result<Option<Bytes>, Fault> {
        let path = self.path(root.name());
        let Some(found) = self.read(&path, 0, || self.store.get(&path)).await? else {
            return Ok(None);
        };
        if found.meta.size > MOST_CATALOG_BYTES {
            return Ok(Some(Bytes::new()));
        }
        match attempt(found.meta.size, found.bytes()).await {
            Ok(Some(bytes)) => Ok(Some(bytes)),
            Ok(None) | Err(_) => Err(self.unreadable(&path)),
        }
    }

    pub(super) fn damaged_root(&self, root: Root) -> Fault {
        self.damaged(&self.path(root.name()))
    }

    fn damaged(&self, path: &Path) -> Fault {
        self.failed_checks.fetch_add(1, Relaxed);
        Fault::Damaged(path.to_string())
    }

    fn unreadable(&self, path: &Path) -> Fault {
        self.failed_checks.fetch_add(1, Relaxed);
        Fault::Unreadable(path.to_string())
    }

    /// Nothing, if the store says that the object is missing or too short.
    async fn read_range(&self, path: &Path, range: Range<u64>) -> Result<Option<Bytes>, Fault> {
        let read = || async {
            match self.store.get_range(path, range.clone()).await {
                Ok(bytes) => Ok(Some(bytes)),
                Err(error) => self.length_if_short(path, range.end, error).await.map(|_| None),
            }
        };
        Ok(self.read(path, range.end - range.start, read).await?.flatten())
    }

    /// A store refuses a range beyond an object's `end` with an `error` like any other.
    async fn length_if_short(
        &self,
        path: &Path,
        end: u64,
        error: object_store::Error,
    ) -> object_store::Result<u64> {
        Some(self.store.head(path).await?.size).filter(|length| *length < end).ok_or(error)
    }

    /// A server answers for an object on a bad sector with the same errors as in an outage.
    async fn read<T, F>(
        &self,
        path: &Path,
        bytes: u64,
        call: impl Fn() -> F,
    ) -> Result<Option<T>, Fault>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        self.outage().map_or(Ok(()), Err)?;
        let _permit = self.reads.acquire().await;
        self.outage().map_or(Ok(()), Err)?;
        for _ in 0..READ_ATTEMPTS {
            let outage = match attempt(bytes, call()).await {
                Ok(answer) => return Ok(answer),
                Err(message) => Fault::Outage(message),
            };
            let is_known = self.outage.lock().replace(outage.clone()).is_some();
            if is_known || !self.returns_canary().await {
                return Err(outage);
            }
            *self.outage.lock() = None;
        }
        Err(self.unreadable(path))
    }

    async fn returns_canary(&self) -> bool {
        let (path, bytes) = (self.path(CANARY), CANARY.len() as u64);
        let round_trip = async {
            self.store.put(&path, CANARY.into()).await?;
            self.store.get_range(&path, 0..bytes).await
        };
        attempt(bytes, round_trip).await == Ok(Some(CANARY.into()))
    }

    /// A store that is full or read-only still serves reads, so a failure here begins no outage.
    async fn write(&self, path: &Path, bytes: Bytes) -> Result<(), Fault> {
        let written = attempt(bytes.len() as u64, self.store.put(path, bytes.into())).await;
        let written = written.and_then(|it| it.ok_or_else(|| "there is no such bucket".into()));
        written.map(drop).map_err(Fault::Unwritable)
    }

    fn path_of(&self, object: Blob) -> Path {
        self.path(&format!("objects/{:x}", object.digest))
    }

    fn path(&self, name: &str) -> Path {
        format!("{}/{name}", self.folder).into()
    }
}

/// The outcome of a `call` that carries so many `bytes`. It is nothing if the object is not found.
async fn attempt<T>(
    bytes: u64,
    call: impl Future<Output = object_store::Result<T>>,
) -> Result<Option<T>, String> {
    match timeout(PATIENCE + Duration::from_millis(bytes / BYTES_PER_MILLISECOND), call).await {
        Ok(Ok(answer)) => Ok(Some(answer)),
        Ok(Err(object_store::Error::NotFound { .. })) => Ok(None),
        Ok(Err(error)) => Err(error.to_string()),
        Err(_) => Err("a call timed out".into()),
    }
}
