//! Both ends of a link, joined by a line that can be cut, in virtual time.

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, FarmSize, LeaseTime, Receipt, Span};
use coppice_proof::{Address, Digest, JobId, MachineName, SpanTask};
use coppice_protocol::{ApiError, NetworkId, Signature, SignedRequest};
use coppice_worker::blobs::Lookup;
use coppice_worker::blobs::{Content, Needs, clamp};
use coppice_worker::link::{self, Uplink};
use coppice_worker::{
    Abstention, Answer, Checked, Coordinator, Lane, LocatedInputs, LocatedPush, Origin, Source,
    Sweep, Worker, WorkerStatus,
};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::io::{DuplexStream, copy_bidirectional, duplex};
use tokio::sync::watch;
use tokio::time::{Instant, advance, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const NETWORK: NetworkId = NetworkId(Digest::ZERO);

fn name(text: &str) -> MachineName {
    text.parse().expect("a valid name")
}

/// A worker that keeps the latest blob, and reports a name that is not its certificate's.
#[derive(Default)]
struct Local {
    latest: Mutex<Bytes>,
    /// Each store without content holds a clone until the store is cancelled.
    waiting: Arc<()>,
}

#[async_trait]
impl Worker for Local {
    async fn fetch(&self, blob: Blob, origin: Origin) -> Result<(), Abstention> {
        let _waiting = self.waiting.clone();
        let Origin::Given(content) = origin else { return pending().await };
        (content.blob() == blob).then_some(()).ok_or(Abstention::NoBytes)?;
        *self.latest.lock() = content.into_bytes();
        Ok(())
    }

    async fn store(&self, blob: Blob, origin: Origin, _: LeaseTime) -> Result<(), Abstention> {
        self.fetch(blob, origin).await
    }

    async fn check(&self, _: Blob, _: Origin, _: Box<SpanTask>) -> Checked {
        Ok(None)
    }

    async fn push(&self, _: Blob, _: Source, _: Lane) -> Result<Span, Abstention> {
        Err(Abstention::NoBytes)
    }

    async fn introduce(&self, _: Vec<Source>) {}

    async fn keep_warm(&self) {}

    async fn read(&self, blob: Blob, range: Range<usize>) -> Lookup<Bytes> {
        let bytes = self.latest.lock();
        let found = (Blob::of(&bytes) == blob).then(|| bytes.slice(clamp(&range, bytes.len())));
        found.map_or(Lookup::Absent, Lookup::Held)
    }

    async fn sweep(&self, Sweep { needs, .. }: Sweep) -> Result<Vec<bool>, Abstention> {
        let latest = Blob::of(&self.latest.lock());
        Ok(needs.blobs.iter().map(|blob| *blob == latest).collect())
    }

    fn status(&self) -> WorkerStatus {
        let free_bytes = u64::MAX - self.latest.lock().len() as u64;
        WorkerStatus {
            name: name("elm"),
            address: None,
            is_draining: false,
            free_bytes,
            spare_bytes: 0,
            disk_delay: Span::ZERO,
            disk_load: None,
            pull_delay: Default::default(),
            checks: Vec::new(),
            backends: Vec::new(),
        }
    }
}

/// A coordinator that refuses every upload.
struct Refuser;

#[async_trait]
impl Coordinator for Refuser {
    async fn recognize(&self, _: SignedRequest) -> Option<(Address, FarmSize)> {
        None
    }

    async fn is_revoked(&self, _: Address, _: Address) -> bool {
        true
    }

    async fn screen_upload(
        &self,
        _: Option<String>,
        _: SignedRequest,
    ) -> Result<Answer<coppice_worker::Screening>, ApiError> {
        Err(ApiError::unavailable("no leader"))
    }

    async fn received(
        &self,
        demand: Option<String>,
        _: SignedRequest,
        _: Blob,
    ) -> Result<Answer<Receipt>, ApiError> {
        Ok(Answer { era: demand.unwrap_or_default(), outcome: Err(ApiError::misdirected()) })
    }

    async fn inputs(
        &self,
        _: Option<String>,
        _: JobId,
        _: bool,
    ) -> Result<Answer<LocatedInputs>, ApiError> {
        Err(ApiError::unavailable("no leader"))
    }

    async fn next_push(
        &self,
        _: Option<String>,
        _: SignedRequest,
        _: bool,
    ) -> Result<Answer<Option<LocatedPush>>, ApiError> {
        Err(ApiError::unavailable("no leader"))
    }
}

struct Scene {
    local: Arc<Local>,
    uplink: Uplink,
    attached: watch::Sender<Option<Arc<dyn Worker>>>,
    is_cut: watch::Sender<bool>,
}

impl Scene {
    /// Starts a worker whose genesis file is that of `network`.
    fn start(network: NetworkId) -> Arc<Scene> {
        let (local, uplink, attached, is_cut) = Default::default();
        let scene = Arc::new(Scene { local, uplink, attached, is_cut });
        let own = scene.clone();
        tokio::spawn(async move {
            own.uplink.run(own.local.clone(), network, || async { Ok(own.clone().dial()) }).await
        });
        scene
    }

    fn dial(self: Arc<Self>) -> DuplexStream {
        let ((near, mut left), (mut right, far)) = (duplex(1 << 16), duplex(1 << 16));
        let mut is_cut = self.is_cut.subscribe();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = async { drop(is_cut.wait_for(|it| *it).await) } => pending().await,
                _ = copy_bidirectional(&mut left, &mut right) => {}
            }
        });
        tokio::spawn(async move {
            let attach = |worker| {
                self.attached.send_replace(Some(worker));
                Ok(Arc::new(Refuser) as _)
            };
            link::accept(far, NETWORK, name("oak"), attach).await;
            self.attached.send_replace(None);
        });
        near
    }

    async fn remote(&self) -> Arc<dyn Worker> {
        sleep(10 * SECOND).await;
        self.attached.borrow().clone().expect("the link is up")
    }
}

fn needs(blobs: Vec<Blob>) -> Sweep {
    let needs = Needs { now: LeaseTime(0), blobs, vouched: Vec::new() };
    Sweep {
        needs,
        retained: Vec::new(),
        inherits: None,
        releases: false,
        duty: None,
        amended: Default::default(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_remote_worker_stores_reads_sweeps_and_reports_under_its_certified_name() {
    let remote = Scene::start(NETWORK).remote().await;
    let bytes = Bytes::from_iter((0..9u32 << 18).flat_map(u32::to_le_bytes));
    let blob = Blob::of(&bytes);
    assert_eq!(remote.read(blob, 0..1).await, Lookup::Absent);
    let store = |blob| remote.store(blob, Origin::Given(Content::new(bytes.clone())), LeaseTime(0));
    assert_eq!(store(Blob::of(b"other")).await, Err(Abstention::NoBytes));
    assert_eq!(store(blob).await, Ok(()));
    assert!(remote.read(blob, 7..usize::MAX).await == Lookup::Held(bytes.slice(7..)));
    assert_eq!(remote.sweep(needs(vec![Blob::of(b"other"), blob])).await, Ok(vec![false, true]));
    sleep(SECOND).await;
    let status = remote.status();
    assert_eq!((status.name, status.free_bytes), (name("oak"), u64::MAX - blob.size));
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_is_longer_than_any_message_can_be_read_from_its_worker() {
    let scene = Scene::start(NETWORK);
    let bytes = Bytes::from_iter((0..17_500_000u32).flat_map(u32::to_le_bytes));
    *scene.local.latest.lock() = bytes.clone();
    let remote = scene.remote().await;
    let read = timeout(60 * SECOND, remote.read(Blob::of(&bytes), 0..usize::MAX)).await;
    assert!(read == Ok(Lookup::Held(bytes)));
}

#[tokio::test(start_paused = true)]
async fn a_coordinators_refusal_reaches_its_worker_unchanged() {
    let scene = Scene::start(NETWORK);
    scene.remote().await;
    let request = || SignedRequest {
        network: NETWORK,
        payload: Bytes::new(),
        signer: coppice_protocol::Key::random().address(),
        signature: Signature([0; 65]),
    };
    let deliver = async |to: &dyn Coordinator| {
        to.received(Some("era".into()), request(), Blob::of(b"")).await
    };
    assert_eq!(deliver(&scene.uplink).await, deliver(&Refuser).await);
    assert!(scene.uplink.is_revoked(request().signer, request().signer).await);
}

#[tokio::test(start_paused = true)]
async fn giving_up_a_call_cancels_it_at_the_other_end() {
    let scene = Scene::start(NETWORK);
    let remote = scene.remote().await;
    let waiting = || Arc::strong_count(&scene.local.waiting) - 1;
    let mut stores = join_all((0..50).map(|_| remote.fetch(Blob::of(b"slow"), Origin::Pushed)));
    assert!(timeout(SECOND, &mut stores).await.is_err());
    assert_eq!(waiting(), 50);
    drop(stores);
    sleep(SECOND).await;
    assert_eq!(waiting(), 0);
    assert_eq!(remote.sweep(needs(Vec::new())).await, Ok(Vec::new()), "the link is still up");
}

#[tokio::test(start_paused = true)]
async fn a_silent_worker_is_dropped_after_two_seconds_and_comes_back() {
    let scene = Scene::start(NETWORK);
    let (remote, cut_at) = (scene.remote().await, Instant::now());
    scene.is_cut.send_replace(true);
    assert_eq!(remote.sweep(needs(Vec::new())).await, Err(Abstention::Unreachable));
    assert!((SECOND * 7 / 4..=SECOND * 9 / 4).contains(&cut_at.elapsed()));
    sleep(10 * SECOND).await;
    assert!(scene.attached.borrow().is_none() && scene.uplink.outage().is_some());

    scene.is_cut.send_replace(false);
    assert_eq!(scene.remote().await.sweep(needs(Vec::new())).await, Ok(Vec::new()));
    assert_eq!(remote.sweep(needs(Vec::new())).await, Err(Abstention::Unreachable));
}

#[tokio::test(start_paused = true)]
async fn time_for_which_neither_end_ran_is_no_silence() {
    let remote = Scene::start(NETWORK).remote().await;
    for _ in 0..20 {
        advance(10 * SECOND).await;
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(remote.sweep(needs(Vec::new())).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_worker_of_another_network_is_told_so() {
    let scene = Scene::start(NetworkId(Digest::of(b"other")));
    sleep(SECOND).await;
    assert!(scene.uplink.outage().is_some_and(|it| it.contains("check the genesis file")));
    assert!(scene.attached.borrow().is_none());
}
