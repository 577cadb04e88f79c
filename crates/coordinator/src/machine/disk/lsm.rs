//! The table, on fjall.

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use fjall::{
    Database, Guard, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode,
    config::PartitioningPolicy,
};
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use xxhash_rust::xxh3::xxh3_128;

use super::{Change, Row, Table, blocking, idle_flush::IdleFlush, is_damage};

/// The operating system caches the files too, so a miss costs little more than a checksum.
const CACHE_BYTES: u64 = 1 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// Bounds what a restart replays. It is the least that fjall allows.
const JOURNAL_BYTES: u64 = 64 << 20;
/// Longer values, final proofs above all, are written once and never moved by compaction.
const SEPARATE_FROM_BYTES: u32 = 1 << 10;

pub(super) struct LsmTable(Arc<Shared>);

struct Shared {
    directory: PathBuf,
    store: RwLock<Option<Store>>,
}

/// One keyspace, so that whatever a crash leaves is a prefix of what was written.
struct Store {
    rows: Keyspace,
    database: Database,
    idle_flush: Mutex<IdleFlush>,
}

impl LsmTable {
    /// Touches nothing until it is first used, or told to [`open`](Self::open).
    pub(super) fn new(directory: PathBuf) -> Self {
        Self(Arc::new(Shared { directory, store: RwLock::default() }))
    }

    pub(super) fn open(&self) -> io::Result<()> {
        self.0.opened().map(drop)
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store) -> fjall::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let shared = self.0.clone();
        blocking(move || work(&*shared.opened()?).map_err(to_io)).await
    }
}

impl Shared {
    fn opened(&self) -> io::Result<MappedRwLockReadGuard<'_, Store>> {
        if let Ok(store) = RwLockReadGuard::try_map(self.store.read(), Option::as_ref) {
            return Ok(store);
        }
        let mut store = self.store.write();
        if store.is_none() {
            *store = Some(Store::open_or_replace(&self.directory)?);
        }
        let store = RwLockWriteGuard::downgrade(store);
        Ok(RwLockReadGuard::map(store, |store| store.as_ref().expect("it was just opened")))
    }
}

#[async_trait]
impl Table for LsmTable {
    async fn write(&self, changes: Vec<Change>) -> io::Result<()> {
        self.with(|store| {
            store.idle_flush.lock().note(&changes, Instant::now());
            let mut batch = store.database.batch();
            for change in changes {
                match change {
                    Change::Put(key, value) => batch.insert(&store.rows, key, &*value),
                    Change::Delete(key) => batch.remove(&store.rows, key),
                }
            }
            batch.commit().map_err(|error| store.explain(error))
        })
        .await
    }

    async fn sync(&self) -> io::Result<()> {
        self.with(|store| store.sync().map_err(|error| store.explain(error))).await
    }

    async fn get(&self, key: Vec<u8>) -> io::Result<Option<Bytes>> {
        self.with(|store| Ok(store.rows.get(key)?.map(Bytes::from_owner))).await
    }

    async fn scan(&self, keys: Range<Vec<u8>>, limit: usize) -> io::Result<Vec<Row>> {
        self.with(move |store| store.rows.range(keys).take(limit).map(row).collect()).await
    }

    async fn last(&self, keys: Range<Vec<u8>>) -> io::Result<Option<Row>> {
        self.with(|store| store.rows.range(keys).next_back().map(row).transpose()).await
    }

    async fn scrub(&self, from: Vec<u8>, mut bytes: usize) -> io::Result<Option<Vec<u8>>> {
        self.with(move |store| {
            for guard in store.rows.range(from..) {
                let (key, value) = guard.into_inner()?;
                if bytes == 0 {
                    return Ok(Some(key.to_vec()));
                }
                bytes = bytes.saturating_sub(key.len() + value.len());
            }
            Ok(None)
        })
        .await
    }

    async fn start_afresh(&self) -> io::Result<()> {
        let shared = self.0.clone();
        blocking(move || {
            let mut store = shared.store.write();
            // Closed first: its workers must not write under the old name once that is reused.
            *store = None;
            *store = Some(Store::replace(&shared.directory)?);
            Ok(())
        })
        .await
    }
}

impl Store {
    fn open_or_replace(directory: &Path) -> io::Result<Self> {
        match Self::open(directory).map_err(to_io) {
            // A creation that was cut short leaves files that the next one trips over.
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::AlreadyExists => {
                tracing::error!(%error, "the history on disk is damaged, and will be fetched again");
                Self::replace(directory)
            }
            opened => opened,
        }
    }

    fn open(directory: &Path) -> fjall::Result<Self> {
        check_manifests(directory)?;
        let database = Database::builder(directory)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .worker_threads(2)
            .open()?;
        let rows = database.keyspace("rows", || {
            let separation =
                KvSeparationOptions::default().separation_threshold(SEPARATE_FROM_BYTES);
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .with_kv_separation(Some(separation))
                // Paged through the cache, so that memory does not grow with history.
                .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        })?;
        let idle_flush = Mutex::new(IdleFlush::new(database.write_buffer_size(), Instant::now()));
        Ok(Self { rows, database, idle_flush })
    }

    /// Every snapshot syncs, so this is called even at rest. A flush is begun, and not waited for.
    fn sync(&self) -> fjall::Result<()> {
        self.database.persist(PersistMode::SyncData)?;
        if self.idle_flush.lock().claim_flush(Instant::now()) {
            self.rows.rotate_memtable()?;
        }
        Ok(())
    }

    /// A compaction that meets a corrupt block poisons the database, just as a full disk does, and
    /// would do so again after every restart. Only reading the blocks tells the two apart.
    fn explain(&self, error: fjall::Error) -> fjall::Error {
        match error {
            fjall::Error::Poisoned => self.rows.len().err().unwrap_or(error),
            other => other,
        }
    }

    /// The damaged files are kept, under a name of their own, in case no peer has their contents.
    fn replace(directory: &Path) -> io::Result<Self> {
        let mut names = (1..).map(|number| directory.with_extension(format!("damaged-{number}")));
        let aside = names.find(|name| !name.exists()).expect("numbers do not run out");
        fs::rename(directory, &aside)?;
        tracing::warn!(path = %aside.display(), "set the damaged history aside; delete it once this node is whole");
        Self::open(directory).map_err(to_io)
    }
}

/// fjall writes a checksum of each keyspace's list of tables, but does not check it, and one flipped
/// bit in that list can hide a table's rows without any error.
fn check_manifests(directory: &Path) -> io::Result<()> {
    let Ok(keyspaces) = fs::read_dir(directory.join("keyspaces")) else { return Ok(()) };
    for keyspace in keyspaces {
        let keyspace = keyspace?.path();
        // The manifest's number, its checksum, and 0 for XXH3. Anything else is for fjall to judge.
        let current = fs::read(keyspace.join("current")).unwrap_or_default();
        let Ok([fields @ .., 0]) = <[u8; 25]>::try_from(current) else { continue };
        let mut fields = fields.as_slice();
        let manifest = keyspace.join(format!("v{}", fields.get_u64_le()));
        if xxh3_128(&fs::read(&manifest)?) != fields.get_u128_le() {
            let message = format!("{} fails its checksum", manifest.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
    }
    Ok(())
}

fn row(guard: Guard) -> fjall::Result<Row> {
    let (key, value) = guard.into_inner()?;
    Ok((key.to_vec(), Bytes::from_owner(value)))
}

fn to_io(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(cause) | fjall::Error::Storage(fjall::LsmError::Io(cause)) => cause,
        fjall::Error::Locked => io::Error::other("another process is using the data directory"),
        fjall::Error::Poisoned => io::Error::other("an earlier write or compaction failed"),
        unsound => io::Error::new(io::ErrorKind::InvalidData, unsound),
    }
}
