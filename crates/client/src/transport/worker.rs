//! A prover's connection to a worker, which is only another road to that worker's coordinator.
//!
//! Deliveries and reads of inputs take the road while the worker's `Attend` stream speaks. So hedges
//! and polls count a worker as its coordinator, and a worker that cannot be reached delays no call.
//!
//! A coordinator's line is far too thin for the bytes of all its workers, and a full line slows every
//! answer. So a prover keeps a fallback road at each coordinator, for hedges and for failover.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coppice_proof::{Address, JobId, MachineName};
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::{ApiError, ErrorCode, RpcUrl, Security, SignedRequest, Wire, era_header};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::{Notify, SetOnce};
use tonic::codegen::http::{Request, Response, Uri};
use tonic::{Status, body::Body, transport};
use tower::ServiceExt;

use super::{Index, Transport, dial, waits};

/// A worker's coordinator notices its death sooner. This is for a line that is cut only to the worker.
const SILENCE: Duration = Duration::from_secs(5);

/// In prompt answers. A coordinator that loses more than one race in five loses the prover.
const RACE_COST: u32 = 4;
/// Enough for one stall that strikes all eight slots of a machine.
const MOST_CREDIT: u32 = 8 * RACE_COST;

/// More jobs than a machine is offered before it has asked for their inputs.
const MOST_SOURCES: usize = 1_024;

/// Where some jobs' inputs are, the latest first.
pub(super) type InputSources = Mutex<VecDeque<(JobId, Index, MachineName)>>;

/// A worker's name and its public port.
pub(crate) type Place = (MachineName, String);

/// Why a prover attends a worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Duty {
    /// The work stream has named the worker, which therefore has the prover's inputs ready.
    Assigned,
    /// The prover has drawn the worker, for calls to a coordinator where no assigned road is open.
    Fallback,
    /// The work stream has said that this worker has some job's inputs.
    Source(MachineName),
}

/// A prover's open roads.
#[derive(Clone, Default)]
pub(super) struct Roads(Arc<Mutex<RoadMap>>);

type RoadMap = BTreeMap<(Index, Duty), Weak<Road>>;

impl Roads {
    /// The `road` stays open until it is dropped.
    pub(super) fn open(&self, index: Index, duty: Duty, road: &Arc<Road>) {
        self.0.lock().insert((index, duty), Arc::downgrade(road));
    }

    /// The road to the worker with this `name`, if it was opened for reading inputs.
    pub(super) fn to_source(&self, index: Index, name: MachineName) -> Option<Arc<Road>> {
        self.0.lock().get(&(index, Duty::Source(name)))?.upgrade()
    }

    /// The best road to a worker of the coordinator at `index`.
    pub(super) fn to(&self, index: Index) -> Option<Arc<Road>> {
        let road = |duty| self.0.lock().get(&(index, duty))?.upgrade();
        road(Duty::Assigned).or_else(|| road(Duty::Fallback))
    }
}

pub(super) struct Road {
    pub(super) channel: transport::Channel,
    pub(super) failed: Notify,
    /// Set when its worker's pulses stop. That fails its unanswered calls, each of which would keep
    /// a hedge from that coordinator.
    silent: Arc<SetOnce<()>>,
    /// One for each prompt answer, less [`RACE_COST`] for each lost race. At most [`MOST_CREDIT`].
    credit: Mutex<u32>,
}

impl Road {
    pub(super) fn new(channel: transport::Channel) -> Arc<Self> {
        let (failed, silent, credit) = Default::default();
        Arc::new(Self { channel, failed, silent, credit })
    }

    /// The worker's call that does what the coordinator's call at `uri` does.
    pub(super) fn translate(uri: &Uri) -> Option<Uri> {
        match uri.path().rsplit('/').next()? {
            "Deliver" => Some(Uri::from_static("/coppice.v1.Worker/Deliver")),
            "GetInputs" => Some(Uri::from_static("/coppice.v1.Worker/GetInputs")),
            "WatchInputs" => Some(Uri::from_static("/coppice.v1.Worker/WatchInputs")),
            _ => None,
        }
    }

    /// Only the coordinator's answers name an era. Any other outcome closes the road for a while,
    /// unless the worker is only busy.
    pub(super) fn call(
        self: Arc<Self>,
        request: Request<Body>,
    ) -> impl Future<Output = Response<Body>> {
        let (road, call) = (Arc::downgrade(&self), self.channel.clone().oneshot(request));
        let silent = self.silent.clone();
        async move {
            let answer = tokio::select! {
                biased;
                answer = call => Some(answer),
                () = silent.wait() => None,
            };
            let failure = match answer {
                Some(Ok(answer)) if answer.headers().contains_key(era_header::NAME) => {
                    return answer;
                }
                Some(Ok(answer)) => Status::from_header_map(answer.headers()),
                Some(Err(error)) => Some(Status::from_error(error.into())),
                None => None,
            };
            let is_busy = failure.clone().is_some_and(|it| ApiError::from(it).is(ErrorCode::Busy));
            road.upgrade().filter(|_| !is_busy).inspect(|road| road.failed.notify_one());
            let reason = failure.as_ref().map_or("no answer", Status::message);
            Status::from(ApiError::unavailable(format!("its worker failed: {reason}"))).into_http()
        }
    }
}

impl Transport {
    /// Keeps a road open to one `worker` of the coordinator at `index`, until that worker fails.
    pub(crate) async fn attend(
        &self,
        (index, duty): (Index, Duty),
        worker: (Address, MachineName),
        address: &str,
        hello: SignedRequest,
    ) -> Result<Infallible, ApiError> {
        let channel = self.worker_channel(index, worker, address)?;
        let mut stub = WorkerClient::new(channel.clone());
        let pulses = stub.attend(tonic::Request::new(hello.to_wire())).await?.into_inner();
        self.keep_open((index, duty), Road::new(channel), pulses).await
    }

    /// Keeps the `road` open for as long as its worker's `pulses` come.
    pub(super) async fn keep_open<Pulse>(
        &self,
        (index, duty): (Index, Duty),
        road: Arc<Road>,
        mut pulses: impl Stream<Item = Result<Pulse, Status>> + Unpin,
    ) -> Result<Infallible, ApiError> {
        loop {
            let pulse = tokio::select! {
                biased;
                () = road.failed.notified() => Some(None),
                pulse = waits::within(SILENCE, pulses.next()) => pulse,
            };
            let Some(pulse) = pulse else {
                _ = road.silent.set(());
                return Err(ApiError::unavailable("the worker is silent"));
            };
            pulse.ok_or_else(|| ApiError::unavailable("the worker has failed"))??;
            self.roads.open(index, duty, &road);
        }
    }

    /// A channel to one `worker` of the coordinator at `index`, which dials when it is first used.
    pub(super) fn worker_channel(
        &self,
        index: Index,
        worker: (Address, MachineName),
        address: &str,
    ) -> Result<transport::Channel, ApiError> {
        let mut url: RpcUrl =
            format!("https://{address}").parse().map_err(ApiError::unavailable)?;
        url.security = match self.state.lock().urls[index].security {
            Security::Cleartext => Security::Cleartext,
            _ => Security::Holder(worker.0),
        };
        Ok(dial::channel(&url, Some(worker.1), &self.connector))
    }

    /// Notes that the inputs of `job` are best read from the worker with this `name`, of the coordinator at `index`.
    pub(crate) fn note_source(&self, job: JobId, index: Index, name: MachineName) {
        let mut sources = self.input_sources.lock();
        sources.truncate(MOST_SOURCES - 1);
        sources.push_front((job, index, name));
    }

    /// The worker that was noted for `job`. It is given once, so a second try goes the usual way.
    pub(crate) fn take_source(&self, job: JobId) -> Option<(Index, MachineName)> {
        let mut sources = self.input_sources.lock();
        let at = sources.iter().position(|it| it.0 == job)?;
        sources.remove(at).map(|(_, index, name)| (index, name))
    }

    /// Whether calls to the coordinator at `index` can take a road to its worker.
    pub(crate) fn has_road(&self, index: Index) -> bool {
        self.roads.to(index).is_some()
    }

    /// The address of the coordinator at `index`, and its sound workers in a random order.
    pub(crate) async fn workers_of(&self, index: Index) -> Result<(Address, Vec<Place>), ApiError> {
        let status = self.status(index).await?;
        if !status.ready {
            return Err(ApiError::unavailable("its workers may have yet to link"));
        }
        let sound = status.workers.into_iter().filter(|worker| worker.trouble.is_none());
        let mut places = Vec::from_iter(sound.map(|worker| (worker.name, worker.address)));
        places.shuffle(&mut self.state.lock().random);
        Ok((status.coordinator, places))
    }

    /// Notes that the coordinator at `index` has moved some bytes before any other did.
    pub(super) fn credit_road(&self, index: Index) {
        let Some(road) = self.roads.to(index) else { return };
        let mut credit = road.credit.lock();
        *credit = MOST_CREDIT.min(*credit + 1);
    }

    /// Whether the coordinator at `index` stays preferred although another has answered sooner.
    /// The assigned worker pulls a prover's inputs ahead, and any other worker would pull them again.
    pub(super) fn forgives_lost_race(&self, index: Index) -> bool {
        let Some(road) = self.roads.to(index) else { return false };
        let mut credit = road.credit.lock();
        credit.checked_sub(RACE_COST).inspect(|&left| *credit = left).is_some()
    }
}
