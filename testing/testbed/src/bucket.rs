//! An object store in memory, which a test can break and tamper with.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeSet, fmt, future::pending, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result, memory::InMemory, path::Path,
};
use parking_lot::Mutex;

/// How a [`Bucket`] treats every call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mood {
    /// It does as it is asked.
    #[default]
    Works,
    /// It refuses.
    Fails,
    /// It never answers.
    Hangs,
    /// It refuses writes.
    ReadOnly,
    /// It acknowledges every write, and stores nothing.
    DropsWrites,
    /// It acknowledges every write, and stores all but the last byte.
    CutsWrites,
    /// It changes the first byte of what it sends, and not what it has.
    GarblesReads,
}

/// Takes the place of an S3 bucket.
#[derive(Debug, Default)]
pub struct Bucket {
    objects: InMemory,
    /// How it behaves now.
    pub mood: Mutex<Mood>,
    /// How long each call waits before it takes effect.
    pub latency: Mutex<Duration>,
    /// Every read of these fails until they are written again, as with a server's bad sector.
    pub unreadable: Mutex<BTreeSet<Path>>,
    /// The same, and a request for their size fails too.
    pub failing: Mutex<BTreeSet<Path>>,
    /// It begins to hang after so many more calls.
    pub calls_left: Mutex<Option<u32>>,
    /// The length of all that was asked for.
    pub bytes_read: AtomicU64,
    /// The length of all that it was sent.
    pub bytes_written: AtomicU64,
}

impl Bucket {
    /// The catalog, and then every other object.
    pub async fn contents(&self) -> Vec<(Path, Bytes)> {
        let (mut contents, mut listed) = (Vec::new(), self.objects.list(None));
        while let Some(ObjectMeta { location, .. }) =
            listed.try_next().await.expect("it is in memory")
        {
            let bytes = self
                .objects
                .get(&location)
                .await
                .expect("it is in memory")
                .bytes()
                .await
                .expect("it is in memory");
            contents.push((location, bytes));
        }
        contents
    }

    async fn mood_for_call(&self) -> Mood {
        let latency = *self.latency.lock();
        if !latency.is_zero() {
            tokio::time::sleep(latency).await;
        }
        let mut calls_left = self.calls_left.lock();
        if *calls_left == Some(0) {
            *self.mood.lock() = Mood::Hangs;
        }
        *calls_left = calls_left.and_then(|calls| calls.checked_sub(1));
        *self.mood.lock()
    }

    /// Replaces an object, or deletes it, whatever the mood.
    pub async fn set(&self, path: &Path, bytes: Option<Bytes>) {
        match bytes {
            Some(bytes) => {
                drop(self.objects.put(path, bytes.into()).await.expect("it is in memory"))
            }
            None => self.objects.delete(path).await.expect("it is in memory"),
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
        let (mood, bytes) = (self.mood_for_call().await, Bytes::from(payload));
        self.bytes_written.fetch_add(bytes.len() as u64, Relaxed);
        match mood {
            Mood::Works | Mood::GarblesReads => {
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
        let mood = self.mood_for_call().await;
        let mut found = match mood {
            Mood::Fails => return Err(refusal()),
            Mood::Hangs => pending().await,
            _ if self.failing.lock().contains(path) => return Err(refusal()),
            _ if !options.head && self.unreadable.lock().contains(path) => return Err(refusal()),
            _ => self.objects.get_opts(path, options).await?,
        };
        self.bytes_read.fetch_add(found.range.end - found.range.start, Relaxed);
        if let (Mood::GarblesReads, GetResultPayload::Stream(body)) = (mood, &mut found.payload) {
            let garble = |bytes: Bytes| {
                let mut bytes = Vec::from(bytes);
                bytes.iter_mut().take(1).for_each(|byte| *byte ^= 1);
                Bytes::from(bytes)
            };
            *body =
                std::mem::replace(body, futures::stream::empty().boxed()).map_ok(garble).boxed();
        }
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
