//! An object store in memory, which a test can break and tamper with.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeSet, fmt, future::pending};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{TryStreamExt, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    memory::InMemory, path::Path,
};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Mood {
    #[default]
    Works,
    Fails,
    Hangs,
    ReadOnly,
    /// It acknowledges every write, and stores nothing.
    DropsWrites,
    /// It acknowledges every write, and stores all but the last byte.
    CutsWrites,
}

#[derive(Debug, Default)]
pub(super) struct Bucket {
    objects: InMemory,
    pub(super) mood: Mutex<Mood>,
    /// Every read of these fails until they are written again, as with a server's bad sector.
    pub(super) unreadable: Mutex<BTreeSet<Path>>,
    /// The same, and a request for their size fails too.
    pub(super) failing: Mutex<BTreeSet<Path>>,
    /// It begins to hang after so many more calls.
    pub(super) calls_left: Mutex<Option<u32>>,
    pub(super) bytes_read: AtomicU64,
    pub(super) bytes_written: AtomicU64,
}

impl Bucket {
    /// The catalog, and then every other object.
    pub(super) async fn contents(&self) -> Vec<(Path, Bytes)> {
        let (mut contents, mut listed) = (Vec::new(), self.objects.list(None));
        while let Some(ObjectMeta { location, .. }) = listed.try_next().await.unwrap() {
            let bytes = self.objects.get(&location).await.unwrap().bytes().await.unwrap();
            contents.push((location, bytes));
        }
        contents
    }

    fn mood_for_call(&self) -> Mood {
        let mut calls_left = self.calls_left.lock();
        if *calls_left == Some(0) {
            *self.mood.lock() = Mood::Hangs;
        }
        *calls_left = calls_left.and_then(|calls| calls.checked_sub(1));
        *self.mood.lock()
    }

    pub(super) async fn set(&self, path: &Path, bytes: Option<Bytes>) {
        match bytes {
            Some(bytes) => drop(self.objects.put(path, bytes.into()).await.unwrap()),
            None => self.objects.delete(path).await.unwrap(),
        }
    }
}

fn refusal() -> Error {
    Error::Generic { store: "test", source: "503".into() }
}

impl fmt::Display for Bucket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("bucket")
    }
}

#[async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, path: &Path, payload: PutPayload, _: PutOptions) -> Result<PutResult> {
        let (mood, bytes) = (self.mood_for_call(), Bytes::from(payload));
        self.bytes_written.fetch_add(bytes.len() as u64, Relaxed);
        match mood {
            Mood::Works => {
                self.unreadable.lock().remove(path);
                self.failing.lock().remove(path);
                self.objects.put(path, bytes.into()).await
            }
            Mood::Fails | Mood::ReadOnly => Err(refusal()),
            Mood::Hangs => pending().await,
            Mood::DropsWrites => InMemory::new().put(path, bytes.into()).await,
            Mood::CutsWrites => self.objects.put(path, bytes.slice(..bytes.len() - 1).into()).await,
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let mood = self.mood_for_call();
        let found = match mood {
            Mood::Fails => return Err(refusal()),
            Mood::Hangs => pending().await,
            _ if self.failing.lock().contains(path) => return Err(refusal()),
            _ if !options.head && self.unreadable.lock().contains(path) => return Err(refusal()),
            _ => self.objects.get_opts(path, options).await?,
        };
        self.bytes_read.fetch_add(found.range.end - found.range.start, Relaxed);
        Ok(found)
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("a node only gets and puts")
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        unreachable!("a node only gets and puts")
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        unreachable!("a node only gets and puts")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("a node only gets and puts")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("a node only gets and puts")
    }
}
