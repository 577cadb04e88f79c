//! A connection that takes no answer from before the era that its client has confirmed.
//!
//! Each call names that era, as [`era_header`] describes. A coordinator that answers from an earlier
//! or a rival one is sent the proofs of the changes. A proof stops a coordinator that was restored from a
//! backup, for the sake of clients that never saw the change, and does nothing to one that lags.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use coppice_protocol::era_header::{self, PresentEra};
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::{ApiError, ErrorCode, GenesisFile, Promotion, Wire};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tonic::codegen::http::{HeaderValue, Request, Response, StatusCode, Uri};
use tonic::{Status, body::Body, transport};
use tower::Service;

use super::worker::{Road, Roads};
use super::{Index, Transport, decode};
use crate::electorate::Chains;

/// The least time between two rounds of proofs on one connection.
const PROOF_INTERVAL: Duration = Duration::from_millis(500);
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);
/// These calls ask about the coordinator itself, so its answer counts in any era.
const CALLS_FOR_ANY_ERA: [&str; 3] = ["/GetNetwork", "/GetNodeStatus", "/GetCluster"];
/// This is not `too_large`, which promises that no copy applies. Another coordinator may have no proxy.
const BODY_LIMIT: &str = "a proxy before the coordinator refuses a request of this size (HTTP 413); \
    lift its limit, as with `client_max_body_size 0` in nginx";

/// In a request's extensions, marks one more such call.
#[derive(Clone, Copy)]
pub(crate) struct AnyEra;

/// A channel to one coordinator.
#[derive(Clone)]
pub(crate) struct Channel {
    inner: transport::Channel,
    index: Index,
    roads: Roads,
    /// Set on a channel that was made for one upload.
    upload_road: Option<Arc<Road>>,
    chains: Arc<Mutex<Chains>>,
    /// Rung when the coordinator's era changes, so that the client soon confirms the new one.
    new_era: Arc<Notify>,
    heard: Arc<Mutex<Heard>>,
}

#[derive(Default)]
struct Heard {
    era: Option<PresentEra>,
    proof_sent_at: Option<Instant>,
}

impl Channel {
    pub(super) fn new(inner: transport::Channel, index: Index, transport: &Transport) -> Self {
        let (chains, new_era) = (transport.chains.clone(), transport.trouble.clone());
        Self {
            inner,
            index,
            roads: transport.roads.clone(),
            upload_road: None,
            chains,
            new_era,
            heard: Arc::default(),
        }
    }

    /// The same channel, for one `UploadBlob` that takes this `road`.
    pub(super) fn uploading_by(self, road: Arc<Road>) -> Self {
        Self { upload_road: Some(road), ..self }
    }

    /// Sends `request` to the coordinator, or to its worker if that takes the call.
    fn send(&mut self, mut request: Request<Body>) -> <Self as Service<Request<Body>>>::Future {
        if let Some(road) = self.upload_road.take() {
            *request.uri_mut() = Uri::from_static("/coppice.v1.Worker/UploadBlob");
            return road.call(request).map(Ok).boxed();
        }
        match Road::translate(request.uri()).and_then(|uri| Some((uri, self.roads.to(self.index)?)))
        {
            Some((uri, road)) => {
                *request.uri_mut() = uri;
                road.call(request).map(Ok).boxed()
            }
            None => self.inner.call(request).boxed(),
        }
    }

    /// Takes in the `era` of an answer, and says whether a confirmed chain has left it behind.
    fn is_outdated(&self, era: PresentEra, is_refusal: bool) -> bool {
        let proofs = {
            let mut chains = self.chains.lock();
            chains.recall_once(era.network);
            let later = chains.promotions_after(era.proposal);
            // An unknown era is a rival if its coordinator lacks the confirmed one.
            if later.is_empty() && is_refusal { chains.promotions() } else { later }
        };
        let mut heard = self.heard.lock();
        if heard.era.replace(era).is_some_and(|last| last != era) {
            self.new_era.notify_one();
        }
        if proofs.is_empty() {
            return false;
        }
        if heard.proof_sent_at.is_none_or(|it| it.elapsed() >= PROOF_INTERVAL) {
            heard.proof_sent_at = Some(Instant::now());
            tokio::spawn(show(self.inner.clone(), proofs));
        }
        true
    }

    /// Release 0.1 names no era. So its answers count only until the client has confirmed an upgrade.
    async fn check_unnamed_era(&self) -> Result<(), ApiError> {
        if self.chains.lock().may_have_unread_notes() {
            let asked = CoordinatorClient::new(self.inner.clone()).get_network(()).await;
            let network = asked.map_err(|status| ApiError::unavailable(status.message()))?;
            let genesis: GenesisFile = decode(network.into_inner())?;
            self.chains.lock().recall_once(genesis.id());
        }
        if self.chains.lock().has_upgrade() { Err(era_header::refusal()) } else { Ok(()) }
    }
}

async fn show(channel: transport::Channel, proofs: Vec<Promotion>) {
    tracing::debug!("showing a coordinator a change of members that it lacks");
    let mut stub = CoordinatorClient::new(channel);
    let show_each = async {
        for proof in proofs {
            _ = stub.show_promotion(tonic::Request::new(proof.to_wire())).await;
        }
    };
    _ = timeout(PROOF_TIMEOUT, show_each).await;
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Body>;
    type Error = transport::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        let is_for_any_era = request.extensions().get::<AnyEra>().is_some()
            || CALLS_FOR_ANY_ERA.iter().any(|name| request.uri().path().ends_with(name));
        let demand = self.chains.lock().demand().filter(|_| !is_for_any_era);
        if let Some(demand) = &demand {
            let value = HeaderValue::from_str(demand).expect("digests are fit for a header");
            request.headers_mut().insert(era_header::NAME, value);
        }
        let (answer, channel) = (self.send(request), self.clone());
        Box::pin(async move {
            let response = answer.await?;
            if response.status() == StatusCode::PAYLOAD_TOO_LARGE {
                return Ok(
                    Status::from(ApiError::new(ErrorCode::Unsupported, BODY_LIMIT)).into_http()
                );
            }
            let header = response.headers().get(era_header::NAME);
            let Some(era) = header.and_then(|it| PresentEra::parse(it.to_str().ok()?)) else {
                if !is_for_any_era
                    && response.status().is_success()
                    && let Err(refusal) = channel.check_unnamed_era().await
                {
                    return Ok(Status::from(refusal).into_http());
                }
                return Ok(response);
            };
            let is_refusal = Status::from_header_map(response.headers())
                .is_some_and(|it| it.message() == Status::from(era_header::refusal()).message());
            let refusal = if channel.is_outdated(era, is_refusal) {
                Some(era_header::refusal())
            } else {
                // The answer may have been the first to say which network's notes apply.
                let is_unchecked = demand.is_none() && !channel.chains.lock().ends_at(era.proposal);
                is_unchecked.then(era_header::refusal)
            };
            let refusal = refusal.filter(|_| !is_for_any_era);
            Ok(refusal.map_or(response, |it| Status::from(it).into_http()))
        })
    }
}
