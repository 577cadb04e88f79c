//! An operator's connections to workers, which take its witnesses past their coordinators.
//!
//! A coordinator's status lists its workers. Those that say that they are ready get a road, and uploads
//! are [shared](balance) among the roads by their pace. With no road, an upload goes to the coordinator's own port.
//!
//! A connection carries only a socket's buffer in each round trip. So more roads are opened as more bytes are on their way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_proof::Address;
use coppice_protocol::MAX_RESPONSE_BYTES;
use coppice_protocol::balance::{self, Load, Transfer};
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout_at};
use tonic::body::Body;
use tonic::codegen::http::Request;
use tower::ServiceExt;

use super::worker::{Place, Road};
use super::{Index, STATUS_TIMEOUT, Stub, Transport, waits};

/// How often a coordinator is asked for its workers, while uploads go there.
const SURVEY_INTERVAL: Duration = Duration::from_secs(5);
/// The first uploads wait this long for a road, which takes four round trips. Later ones never wait.
const FIRST_SURVEY_PATIENCE: Duration = Duration::from_secs(1);
/// A stock socket's buffer is 4 MB, and an upload takes about five round trips. So a road with this
/// many bytes of unanswered uploads is about half full.
const BYTES_PER_ROAD: u64 = 8 << 20;
/// TCP carries about 27 MB/s over 150 ms, so this many connections fill a line of 3 Gbit/s.
const MOST_ROADS: usize = 16;
/// A port keeps eight connections of one account.
const MOST_ROADS_PER_WORKER: usize = 4;

/// The roads to each coordinator's workers.
pub(super) type UploadRoads = Mutex<BTreeMap<Index, Junction>>;

/// The roads to one coordinator's workers.
#[derive(Default)]
pub(super) struct Junction {
    roads: Vec<((Place, Arc<Road>), Load)>,
    /// The bytes of the uploads that are on the roads, unanswered.
    load: u64,
    /// For how many roads the latest survey was made.
    wanted: usize,
    surveyed_at: Option<Instant>,
    surveying: Arc<tokio::sync::Mutex<()>>,
    /// Set when the first road opens, or the first survey ends with none.
    is_known: Arc<SetOnce<()>>,
}

impl Junction {
    /// Closes the roads that lead to none of these `workers`, and says where to open new ones. Each worker gets at least one.
    fn lacking_roads(&mut self, workers: &[Place]) -> Vec<Place> {
        self.roads.retain(|((place, _), _)| workers.contains(place));
        let each = self.wanted.div_ceil(workers.len().max(1)).min(MOST_ROADS_PER_WORKER);
        let open = |worker: &Place| self.roads.iter().filter(|((it, _), _)| it == worker).count();
        let rounds = (0..each).flat_map(|nth| workers.iter().filter(move |it| open(it) <= nth));
        rounds.take(MOST_ROADS.saturating_sub(self.roads.len())).cloned().collect()
    }
}

/// Counts an upload among its junction's load, until it is dropped.
pub(crate) struct Passage {
    transport: Arc<Transport>,
    index: Index,
    bytes: u64,
    /// Set once it has its road.
    transfer: Option<Transfer>,
}

impl Passage {
    /// Notes that its worker could not take it.
    pub(crate) fn fail(&self) {
        self.transfer.iter().for_each(Transfer::fail);
    }
}

impl Drop for Passage {
    fn drop(&mut self) {
        self.transport.with_junction(self.index, |junction| junction.load -= self.bytes);
    }
}

impl Transport {
    /// A client whose `UploadBlob` of so many `bytes` goes to a worker of the coordinator at `index`, if one is in reach.
    pub(crate) async fn upload_stub(
        self: &Arc<Self>,
        index: Index,
        bytes: u64,
    ) -> Option<(Stub, Passage)> {
        let mut passage = Passage { transport: self.clone(), index, bytes, transfer: None };
        let (is_known, surveyed_at) = self.with_junction(index, |junction| {
            junction.load += bytes;
            let needed = (junction.load / BYTES_PER_ROAD) as usize;
            let wanted = needed.next_power_of_two().min(MOST_ROADS);
            let is_crowded = wanted > junction.wanted.max(junction.roads.len());
            junction.surveyed_at.take_if(|at| is_crowded || at.elapsed() >= SURVEY_INTERVAL);
            let surveyed_at = junction.surveyed_at.get_or_insert_with(|| {
                junction.wanted = wanted;
                tokio::spawn(self.clone().survey(index));
                Instant::now()
            });
            (junction.is_known.clone(), *surveyed_at)
        });
        _ = timeout_at(surveyed_at + FIRST_SURVEY_PATIENCE, is_known.wait()).await;
        let road = self.with_junction(index, |Junction { roads, .. }| {
            roads.retain(|((_, road), _)| road.failed.notified().now_or_never().is_none());
            let ((_, road), transfer) = balance::choose(roads, bytes)?;
            passage.transfer = Some(transfer);
            Some(road.clone())
        })?;
        let channel = self.channel(index).uploading_by(road);
        Some((Stub::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES), passage))
    }

    fn with_junction<T>(&self, index: Index, act: impl FnOnce(&mut Junction) -> T) -> T {
        act(self.upload_roads.lock().entry(index).or_default())
    }

    /// Closes the roads to workers that have gone, and opens roads to others.
    async fn survey(self: Arc<Self>, index: Index) {
        let one_at_a_time = self.with_junction(index, |junction| junction.surveying.clone());
        let _turn = one_at_a_time.lock().await;
        if let Ok((coordinator, places)) = self.workers_of(index).await {
            let lacking = self.with_junction(index, |junction| junction.lacking_roads(&places));
            join_all(lacking.into_iter().map(|it| self.open_road(index, coordinator, it))).await;
        }
        self.with_junction(index, |junction| _ = junction.is_known.set(()));
    }

    async fn open_road(&self, index: Index, coordinator: Address, place: Place) -> Option<()> {
        let channel = self.worker_channel(index, (coordinator, place.0), &place.1).ok()?;
        let probe = channel.clone().oneshot(Request::get("/readyz").body(Body::empty()).ok()?);
        waits::within(STATUS_TIMEOUT, probe).await?.ok().filter(|it| it.status().is_success())?;
        self.with_junction(index, |junction| {
            junction.roads.push(((place, Road::new(channel)), Load::default()));
            junction.is_known.set(()).ok()
        })
    }
}
