//! A prover's connection to a worker, which is only another road to that worker's coordinator.
//!
//! Deliveries and reads of inputs take the road while the worker's `Attend` stream speaks. So hedges
//! and polls count a worker as its coordinator, and a worker that cannot be reached delays no call.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coppice_proof::{Address, MachineName};
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::{ApiError, RpcUrl, Security, SignedRequest, Wire, era_header};
use parking_lot::Mutex;
use tokio::sync::Notify;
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

/// The open road to each coordinator's worker.
pub(super) type Roads = Arc<Mutex<BTreeMap<Index, Weak<Road>>>>;

pub(super) struct Road {
    pub(super) channel: transport::Channel,
    pub(super) failed: Notify,
    /// One for each prompt answer, less [`RACE_COST`] for each lost race. At most [`MOST_CREDIT`].
    credit: Mutex<u32>,
}

impl Road {
    pub(super) fn new(channel: transport::Channel) -> Arc<Self> {
        Arc::new(Self { channel, failed: Notify::new(), credit: Mutex::new(0) })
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

    /// Only the coordinator's answers name an era. Any other outcome closes the road for a while.
    pub(super) fn call(
        self: Arc<Self>,
        request: Request<Body>,
    ) -> impl Future<Output = Response<Body>> {
        let (road, call) = (Arc::downgrade(&self), self.channel.clone().oneshot(request));
        async move {
            let failure = match call.await {
                Ok(answer) if answer.headers().contains_key(era_header::NAME) => return answer,
                Ok(answer) => Status::from_header_map(answer.headers()),
                Err(error) => Some(Status::from_error(error.into())),
            };
            road.upgrade().inspect(|road| road.failed.notify_one());
            let reason = failure.as_ref().map_or("no answer", Status::message);
            Status::from(ApiError::unavailable(format!("its worker failed: {reason}"))).into_http()
        }
    }
}

impl Transport {
    /// Keeps a road open to one `worker` of the coordinator at `index`, until that worker fails.
    pub(crate) async fn attend(
        &self,
        index: Index,
        worker: (Address, MachineName),
        address: &str,
        hello: SignedRequest,
    ) -> Result<Infallible, ApiError> {
        let channel = self.worker_channel(index, worker, address)?;
        let mut stub = WorkerClient::new(channel.clone());
        let mut pulses = stub.attend(tonic::Request::new(hello.to_wire())).await?.into_inner();
        let road = Road::new(channel);
        loop {
            let pulse = tokio::select! {
                biased;
                () = road.failed.notified() => None,
                pulse = waits::within(SILENCE, pulses.message()) => pulse.transpose()?.flatten(),
            };
            pulse.ok_or_else(|| ApiError::unavailable("the worker is silent, or has failed"))?;
            self.roads.lock().insert(index, Arc::downgrade(&road));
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

    /// Whether calls to the coordinator at `index` can take a road to its worker.
    pub(crate) fn has_road(&self, index: Index) -> bool {
        self.road(index).is_some()
    }

    fn road(&self, index: Index) -> Option<Arc<Road>> {
        self.roads.lock().get(&index)?.upgrade()
    }

    /// Notes that the coordinator at `index` has moved some bytes before any other did.
    pub(super) fn credit_road(&self, index: Index) {
        let Some(road) = self.road(index) else { return };
        let mut credit = road.credit.lock();
        *credit = MOST_CREDIT.min(*credit + 1);
    }

    /// Whether the coordinator at `index` stays preferred although another has answered sooner.
    /// A prover has only one road, so at any other coordinator all its bytes would miss the workers.
    pub(super) fn forgives_lost_race(&self, index: Index) -> bool {
        let Some(road) = self.road(index) else { return false };
        let mut credit = road.credit.lock();
        credit.checked_sub(RACE_COST).inspect(|&left| *credit = left).is_some()
    }
}
