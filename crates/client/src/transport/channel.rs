//! A connection that takes no answer from outside its client's [fence](crate::fence), or from before the
//! era or the history that its client has confirmed.
//!
//! Each call names those, as [`era_header`] and [`history_header`] describe. A coordinator that answers from an earlier
//! or a rival one is sent the proofs of the changes. A proof stops a coordinator that was restored from a
//! backup, for the sake of clients that never saw the change, and does nothing to one that lags.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use coppice_market::{Membership, Span};
use coppice_proof::MachineName;
use coppice_protocol::era_header::{self, PresentEra};
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::{
    ApiError, ErrorCode, GenesisFile, Promotion, Wire, history_header, tick_header,
};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tonic::codegen::http::{HeaderMap, HeaderValue, Request, Response, StatusCode, Uri};
use tonic::{Status, body::Body, transport};
use tower::Service;

use super::worker::{Road, Roads};
use super::{Chains, Index, Objection, Transport, decode, no_answer};
use crate::seen_history;

/// The least time between two rounds of proofs on one connection.
const PROOF_INTERVAL: Duration = Duration::from_millis(500);
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);
/// These calls ask about the coordinator itself, so its answer counts in any era.
const CALLS_FOR_ANY_ERA: [&str; 3] = ["/GetNetwork", "/GetNodeStatus", "/GetCluster"];
/// This call demands no history. A coordinator that is cut off must take a proof, to vouch for its time.
const DELIVERY: &str = "/Deliver";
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
    /// Set on a channel that was made for reading inputs which this worker has.
    source: Option<MachineName>,
    tick: Option<Span>,
    chains: Arc<Mutex<Chains>>,
    /// Rung when the coordinator's era changes, so that the client soon confirms the new one.
    new_era: Arc<Notify>,
    heard: Arc<Mutex<Heard>>,
    objection: Arc<Mutex<Option<Objection>>>,
}

/// What a request has demanded.
#[derive(Clone, Copy)]
struct Demands {
    era: bool,
    /// Whether the notes had been read, or did not matter.
    notes: bool,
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
            source: None,
            tick: None,
            chains,
            new_era,
            heard: Arc::default(),
            objection: transport.objection.clone(),
        }
    }

    /// The same channel, for one `UploadBlob` that takes this `road`.
    pub(super) fn uploading_by(self, road: Arc<Road>) -> Self {
        Self { upload_road: Some(road), ..self }
    }

    /// The same channel, for inputs that the `source` has, which may be a worker of another coordinator.
    pub(crate) fn reading_from(self, source: Option<(Index, MachineName)>) -> Self {
        Self { source: source.filter(|it| it.0 == self.index).map(|it| it.1), ..self }
    }

    /// The same channel, for reads as of the next tick of this `period`.
    pub(super) fn at_tick(self, period: Option<Span>) -> Self {
        Self { tick: period, ..self }
    }

    /// Sends `request` to the coordinator, or to its worker if that takes the call.
    fn send(&mut self, mut request: Request<Body>) -> <Self as Service<Request<Body>>>::Future {
        if let Some(road) = self.upload_road.take() {
            *request.uri_mut() = Uri::from_static("/coppice.v1.Worker/UploadBlob");
            return road.call(request).map(Ok).boxed();
        }
        let to_source = self.source.and_then(|name| self.roads.to_source(self.index, name));
        let road = || to_source.or_else(|| self.roads.to(self.index));
        match Road::translate(request.uri()).and_then(|uri| Some((uri, road()?))) {
            Some((uri, road)) => {
                *request.uri_mut() = uri;
                road.call(request).map(Ok).boxed()
            }
            None => self.inner.call(request).boxed(),
        }
    }

    /// Adds to `request` what the client has confirmed. Gives nothing if its answer counts in any era.
    fn demand(&self, request: &mut Request<Body>) -> Option<Demands> {
        let is_named = |name: &&str| request.uri().path().ends_with(name);
        if request.extensions().get::<AnyEra>().is_some() || CALLS_FOR_ANY_ERA.iter().any(is_named)
        {
            return None;
        }
        let (chains, is_delivery) = (self.chains.lock(), is_named(&DELIVERY));
        let (era, history) = (chains.demand(), chains.history.demand().filter(|_| !is_delivery));
        let demands = Demands { era: era.is_some(), notes: chains.has_recalled() || is_delivery };
        let tick = (tick_header::NAME, self.tick.map(|period| period.0.to_string()));
        for (name, value) in [(era_header::NAME, era), (history_header::NAME, history), tick] {
            if let Some(value) = value {
                let value = HeaderValue::try_from(value).expect("digests are fit for a header");
                request.headers_mut().insert(name, value);
            }
        }
        Some(demands)
    }

    /// Fails unless an answer with this `status` and these `headers` counts.
    async fn judge(
        &self,
        status: StatusCode,
        headers: &HeaderMap,
        demands: Option<Demands>,
    ) -> Result<(), ApiError> {
        if status == StatusCode::PAYLOAD_TOO_LARGE {
            return Err(ApiError::new(ErrorCode::Unsupported, BODY_LIMIT));
        }
        let header = |name| headers.get(name)?.to_str().ok();
        let error = Status::from_header_map(headers);
        let Some(era) = header(era_header::NAME).and_then(PresentEra::parse) else {
            if demands.is_some() && status.is_success() {
                self.check_unnamed_era().await?;
                if error.is_none() && !self.chains.lock().fence.is_open() {
                    Box::pin(self.check_fence()).await?;
                }
            }
            return Ok(());
        };
        let says = |refusal| {
            error.as_ref().is_some_and(|it| it.message() == Status::from(refusal).message())
        };
        let is_outdated = self.is_outdated(era, says(era_header::refusal()));
        let Some(demands) = demands else { return Ok(()) };
        // The answer may have been the first to say which network's notes apply.
        if is_outdated || !demands.era && !self.chains.lock().ends_at(era.proposal) {
            return Err(self.object(era_header::refusal()));
        }
        if !demands.notes && self.chains.lock().history.demand().is_some() {
            return Err(ApiError::unavailable("it was asked before the client's notes were read"));
        }
        if says(history_header::refusal()) {
            return Err(self.object(history_header::refusal()));
        }
        if !self.chains.lock().fence.has_admitted(era.proposal) {
            Box::pin(self.check_fence()).await?;
        }
        seen_history::hear_report(header(history_header::NAME).and_then(|it| it.parse().ok()));
        Ok(())
    }

    /// Fails unless the coordinator's chain is inside the fence. Polls check that chain's signatures,
    /// which would not keep one coordinator from lying.
    async fn check_fence(&self) -> Result<(), ApiError> {
        let mut stub = CoordinatorClient::new(self.inner.clone());
        let answer = stub.get_membership(tonic::Request::new(true.to_wire())).await;
        let chain: Membership = decode(answer.map_err(no_answer)?.into_inner())?;
        if chain.eras.is_empty() {
            return Err(ApiError::unavailable("a bad answer, with no members"));
        }
        let verdict = self.chains.lock().fence.admit(&chain);
        verdict.map_err(|refusal| self.object(refusal))
    }

    /// Keeps the `reason` for the message of a call that fails.
    fn object(&self, reason: ApiError) -> ApiError {
        *self.objection.lock() = Some((Instant::now(), reason.clone()));
        reason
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
        let demands = self.demand(&mut request);
        let (answer, channel) = (self.send(request), self.clone());
        Box::pin(async move {
            let response = answer.await?;
            Ok(match channel.judge(response.status(), response.headers(), demands).await {
                Ok(()) => response,
                Err(refusal) => Status::from(refusal).into_http(),
            })
        })
    }
}
