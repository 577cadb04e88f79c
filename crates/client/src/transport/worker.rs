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

/// The open road to each coordinator's worker.
pub(super) type Roads = Arc<Mutex<BTreeMap<Index, Weak<Road>>>>;

pub(super) struct Road {
    pub(super) channel: transport::Channel,
    pub(super) failed: Notify,
}

impl Road {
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
        let road = Arc::new(Road { channel, failed: Notify::new() });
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
        self.roads.lock().get(&index).is_some_and(|road| road.strong_count() > 0)
    }
}
