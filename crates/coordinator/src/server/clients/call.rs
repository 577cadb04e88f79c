//! What surrounds every call: its price, its era, and how much it may send.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use coppice_protocol::era_header::{self, PresentEra};
use coppice_protocol::proto::coordinator_server::CoordinatorServer;
use coppice_protocol::{ApiError, MAX_ERRAND_PROOF_BYTES, SignedRequest};
use hyper::body::Incoming;
use hyper::header::CONTENT_TYPE;
use hyper::{Request, Response, Version};
use prost::encoding::decode_varint;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use super::framing::PREFIX_BYTES;
use super::intake::{Intake, SMALL_MESSAGE_BYTES};
use super::outflow::Outflow;
use super::{health, reflection};
use crate::server::service::{Outbox, Service};
use coppice_admission::{CALL, CALL_MEMORY, Class, Role};

/// The most that a heartbeat needs to name a lease.
const LEASE_BYTES: usize = 64;
/// Protobuf's key for `ProofUpload.request`.
const REQUEST_KEY: u64 = 0x0a;

/// The call is charged before anything is awaited, so resetting it saves the caller nothing.
pub(super) fn answer(
    service: &Service,
    web: &Router,
    request: Request<Incoming>,
) -> impl Future<Output = Result<Response<Outflow>, Infallible>> + use<> {
    let web = (!is_grpc(&request)).then(|| web.clone());
    service.review();
    let outbox = if web.is_some() { Outbox::for_json() } else { Outbox::for_grpc() };
    let service = Arc::new(Service { outbox, ..service.clone() });
    let (debt, hold) = (service.visitor.charge(CALL), service.visitor.hold(CALL_MEMORY));
    async move {
        debt.await;
        let refuse = |error| Status::from(error).into_http();
        let response = match web {
            Some(web) => Box::pin(browse(web, service.clone(), request)).await,
            None => {
                name_era(&service, route(service.clone(), request).await.unwrap_or_else(refuse))
            }
        };
        Ok(response.map(|body| Outflow::new(body, service, hold)))
    }
}

/// The era is read after the answer is made, so it is no earlier than any that the answer shows.
fn name_era(service: &Service, mut response: Response<Body>) -> Response<Body> {
    let proposal = service.node.core.replica.market().membership().present().digest();
    let era = PresentEra { network: service.node.core.identity.network, proposal }.to_string();
    let value = era.try_into().expect("digests are fit for a header");
    response.headers_mut().insert(era_header::NAME, value);
    response
}

fn is_grpc(request: &Request<Incoming>) -> bool {
    let kind = request.headers().get(CONTENT_TYPE);
    request.version() == Version::HTTP_2
        && kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
}

/// The web only reads, so a request's body is dropped unread.
async fn browse(web: Router, service: Arc<Service>, request: Request<Incoming>) -> Response<Body> {
    let mut request = request.map(|_| Body::empty());
    request.extensions_mut().insert(service);
    let Ok(response) = web.oneshot(request).await;
    response.map(Body::new)
}

async fn route(
    service: Arc<Service>,
    request: Request<Incoming>,
) -> Result<Response<Body>, ApiError> {
    let (head, body) = request.into_parts();
    if let Some(demand) = head.headers.get(era_header::NAME) {
        let market = service.node.core.replica.market();
        era_header::check(demand.to_str().unwrap_or_default(), market.membership())?;
    }
    let (genesis, visitor) = (service.node.genesis(), service.visitor.clone());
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
            let leases = genesis.rules.max_slots as usize * LEASE_BYTES;
            (
                SMALL_MESSAGE_BYTES + leases.max(MAX_ERRAND_PROOF_BYTES),
                Intake::endless(body, visitor),
            )
        }
        Some("Deliver") if visitor.class() == Class::Stranger => {
            let intake = screen_delivery(&service, Intake::timed(body, visitor)).await?;
            (genesis.max_request_bytes(), intake)
        }
        Some("Deliver" | "SubmitBatch" | "UploadBlob") => {
            (genesis.max_request_bytes(), Intake::timed(body, visitor))
        }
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
