//! What surrounds every call: its era and history, and how much it may send.

use std::sync::Arc;

use axum::Router;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use coppice_admission::http::{Handler, Intake, Outbox, PREFIX_BYTES, SMALL_MESSAGE_BYTES};
use coppice_admission::{Class, Role, Visitor};
use coppice_market::Span;
use coppice_protocol::proto::coordinator_server::CoordinatorServer;
use coppice_protocol::tcp::BALLAST_BYTES;
use coppice_protocol::{
    ApiError, MAX_STREAM_CALL_PROOF_BYTES, Malformed, SignedRequest, tick_header,
};
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::{Request, Response};
use prost::encoding::decode_varint;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use super::{health, reflection};
use crate::Node;
use crate::replica::Replica;
use crate::server::service::Service;

/// The most that a heartbeat needs to name a lease.
const LEASE_BYTES: usize = 64;
/// Protobuf's key for `ProofUpload.request`.
const REQUEST_KEY: u64 = 0x0a;

/// A coordinator's public port.
pub(super) struct Port {
    pub(super) node: Arc<Node>,
    pub(super) web: Router,
}

impl Handler for Port {
    /// Makes a regular a stranger again, if the key that vouched for it has been revoked.
    fn review(&self, visitor: &Arc<Visitor>) {
        if let Some((account, signer)) = visitor.voucher_to_review()
            && self.node.core.replica.market().may_work(account, signer).is_err()
        {
            visitor.demote();
        }
    }

    async fn grpc(&self, outbox: Arc<Outbox>, request: Request<Incoming>) -> Response<Body> {
        let service = Service::new(self.node.clone(), outbox);
        let answer = async {
            service.check_headers(request.headers())?;
            let unchecked = service.check_history(request.headers()).await?;
            let mut response = match awaited_tick(&request)? {
                None => route(service.clone(), request).await?,
                Some(period) => Box::pin(route_at_tick(service.clone(), request, period)).await?,
            };
            service.name_head(response.headers_mut(), unchecked);
            Ok(response)
        };
        let refuse = |error: ApiError| Status::from(error).into_http();
        service.name_era(answer.await.unwrap_or_else(refuse))
    }

    async fn web(&self, outbox: Arc<Outbox>, mut request: Request<Body>) -> Response<Body> {
        request.extensions_mut().insert(Service::new(self.node.clone(), outbox));
        let Ok(response) = self.web.clone().oneshot(request).await;
        response.map(Body::new)
    }
}

/// The period of the tick as of which `request` is to be answered, if any.
fn awaited_tick(request: &Request<Incoming>) -> Result<Option<Span>, Malformed> {
    let Some(header) = request.headers().get(tick_header::NAME) else { return Ok(None) };
    let method = request.uri().path().rsplit('/').next().unwrap_or_default();
    if !method.starts_with("Get") && !method.starts_with("List") {
        return Err(Malformed::new(format!("only reads take {}", tick_header::NAME)));
    }
    tick_header::period(header.to_str().unwrap_or_default()).map(Some)
}

/// The wait comes first, so that it holds no turn to read.
async fn route_at_tick(
    service: Arc<Service>,
    request: Request<Incoming>,
    period: Span,
) -> Result<Response<Body>, ApiError> {
    let reads = &service.node.reads;
    let market = reads.log.read_rollup(None, reads.replica.next_tick(period).map(Ok)).await?;
    Replica::as_of(market, route(service, request)).await
}

async fn route(
    service: Arc<Service>,
    request: Request<Incoming>,
) -> Result<Response<Body>, ApiError> {
    let (head, body) = request.into_parts();
    let (rules, visitor) = (*service.node.core.replica.call_limits.lock(), service.visitor.clone());
    let largest = coppice_protocol::max_request_bytes(rules.max_proof_bytes);
    let (limit, intake) = match head.uri.path().rsplit('/').next() {
        Some("Check" | "Watch") => {
            let request = Request::from_parts(head, Intake::timed(body, visitor));
            return Ok(health::answer(service.node.core.replica.clone(), request).await);
        }
        Some("ServerReflectionInfo") => {
            let request = Request::from_parts(head, Intake::endless(body, visitor));
            return Ok(reflection::answer(request).await);
        }
        Some("Work") => {
            let leases = rules.max_slots as usize * LEASE_BYTES;
            (
                SMALL_MESSAGE_BYTES + leases.max(MAX_STREAM_CALL_PROOF_BYTES),
                Intake::endless(body, visitor),
            )
        }
        Some("Warm") => (SMALL_MESSAGE_BYTES + BALLAST_BYTES, Intake::endless(body, visitor)),
        Some("Deliver") if visitor.class() == Class::Stranger => {
            let intake = screen_delivery(&service, Intake::timed(body, visitor)).await?;
            (largest, intake)
        }
        Some("Deliver" | "SubmitBatch" | "UploadBlob") => (largest, Intake::timed(body, visitor)),
        _ => (SMALL_MESSAGE_BYTES, Intake::timed(body, visitor)),
    };
    let server = CoordinatorServer::from_arc(service).max_decoding_message_size(limit);
    let Ok(response) = server.oneshot(Request::from_parts(head, intake)).await;
    Ok(response)
}

/// Judges a stranger's delivery by the signed request at its start, before any proof is read. If it
/// has its answer already, the request goes on alone to be given that again.
async fn screen_delivery(service: &Service, mut intake: Intake) -> Result<Intake, ApiError> {
    let start = intake.peek(SMALL_MESSAGE_BYTES).await?;
    let Some((field, sealed)) = first_field(start) else { return Ok(intake) };
    match service.node.writes.screen_delivery(&sealed).await? {
        Some(account) => service.promote(account, Role::Prover, sealed.signer),
        None => {
            let mut message = BytesMut::zeroed(1);
            message.put_u32(field.len() as u32);
            message.put(field);
            intake.replace(message.freeze());
        }
    }
    Ok(intake)
}

/// The first field of a `ProofUpload`, as it came and as it reads, if that is its request.
fn first_field(mut start: Bytes) -> Option<(Bytes, SignedRequest)> {
    let message = (start.len() > PREFIX_BYTES).then(|| start.split_off(PREFIX_BYTES))?;
    let mut rest = message.clone();
    decode_varint(&mut rest).ok().filter(|key| *key == REQUEST_KEY)?;
    let length = decode_varint(&mut rest).ok().filter(|length| *length <= rest.len() as u64)?;
    let sealed = SignedRequest::decode(rest.copy_to_bytes(length as usize)).ok()?;
    Some((message.slice(..message.len() - rest.len()), sealed))
}
