//! Answering the other coordinators, and this one's workers. A stranger gets no further than the handshake.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use coppice_proof::{Address, Digest};
use coppice_protocol::tls::{self, Certificate, Verifier};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::CONTENT_LENGTH;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::sign::SingleCertAndKey;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::task::AbortOnDropHandle;

use super::{FRAME_BYTES, HEAVY_NAME, MAX_MESSAGE_BYTES, WINDOW_BYTES, buffered, read_message};
use crate::machine::Unreachable;
use crate::server::workers::serve_unless_revoked;
use crate::{Limits, Node, Revocations};
use coppice_admission::{CALL, Visitor};

use crate::timeouts::INCOMING_PING_INTERVAL;

const MAX_CALLS_PER_CONNECTION: u32 = 1024;
/// One that has been removed, or has yet to join, has only short questions, and few of them.
const MAX_QUESTION_BYTES: usize = 1 << 10;
const QUESTION_COST: u64 = 8 * CALL;
/// Strangers get no further than a handshake, so they need few seats and hold no memory.
const LIMITS: Limits =
    Limits { connections: 768, strangers: 512, stranger_memory: 0, regular_memory: u64::MAX };

/// Serves the peer port until it is dropped.
pub(in crate::server) async fn serve(
    node: Arc<Node>,
    listener: TcpListener,
    own: Certificate,
    revocations: Revocations,
    heavy: &Handle,
) -> Infallible {
    let (peers, address) = (node.core.peers.clone(), node.address());
    let verifier = Verifier::new(move |holder| peers.may_connect(holder));
    let verifier = verifier.or(Verifier::for_workers(move |owner, _| owner == address));
    let tls = tls::server(verifier, Arc::new(SingleCertAndKey::from(own.key())));
    let tls = TlsAcceptor::from(Arc::new(tls));
    coppice_admission::keep(coppice_admission::arrivals(listener), LIMITS, |visitor, socket| {
        attend(node.clone(), tls.clone(), heavy.clone(), revocations.clone(), visitor, socket)
    })
    .await
}

async fn attend(
    node: Arc<Node>,
    tls: TlsAcceptor,
    heavy: Handle,
    revocations: Revocations,
    visitor: Arc<Visitor>,
    socket: TcpStream,
) -> Option<()> {
    socket.peek(&mut [0]).await.ok().filter(|count| *count > 0 && visitor.may_shake_hands())?;
    let stream = tls.accept(buffered(socket)).await.ok()?;
    let certificate = stream.get_ref().1.peer_certificates()?.first()?;
    // A lane may be silent for hours. Pings tell whether it is alive.
    let _never_idle = visitor.hold(1);
    // One certificate can carry both kinds of voucher, so each is checked again where it is used.
    if let Some((_, name)) = tls::worker(certificate).filter(|(owner, _)| *owner == node.address())
    {
        let digest = Digest::of(name.as_str().as_bytes());
        visitor.promote(Address(*digest.as_bytes().first_chunk()?), Default::default);
        let link = heavy.spawn(serve_unless_revoked(node, name, stream, revocations));
        return AbortOnDropHandle::new(link).await.ok();
    }
    let sender = tls::holder(certificate).filter(|holder| node.core.peers.may_connect(*holder))?;
    visitor.promote(sender, Default::default);
    let is_heavy = stream.get_ref().1.server_name() == Some(HEAVY_NAME);
    let runtime = if is_heavy { heavy } else { Handle::current() };
    AbortOnDropHandle::new(runtime.spawn(converse(stream, node, sender, visitor))).await.ok()?
}

/// Serves one connection, whose other end has proved to be `sender`.
async fn converse(
    stream: TlsStream<BufReader<TcpStream>>,
    node: Arc<Node>,
    sender: Address,
    visitor: Arc<Visitor>,
) -> Option<()> {
    let service = service_fn(|call| answer(node.clone(), sender, visitor.clone(), call));
    http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        // Callers give up on slow answers as a matter of course, which is not an attack.
        .max_pending_accept_reset_streams(MAX_CALLS_PER_CONNECTION as usize)
        .keep_alive_interval(INCOMING_PING_INTERVAL)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .ok()
}

async fn answer(
    node: Arc<Node>,
    sender: Address,
    visitor: Arc<Visitor>,
    call: Request<Incoming>,
) -> Result<Response<Full<Bytes>>, hyper::http::Error> {
    let most = if node.core.peers.id_of(sender).is_some() {
        MAX_MESSAGE_BYTES
    } else {
        visitor.charge(QUESTION_COST).await;
        MAX_QUESTION_BYTES
    };
    let answer = match read_message(call.into_body(), most).await {
        Some(message) => node.answer_peer(sender, message).await,
        None => Err(Unreachable("the message was cut short, or is too long".into())),
    };
    let (status, body) = match answer {
        Ok(answer) => (StatusCode::OK, answer),
        Err(Unreachable(reason)) => (StatusCode::SERVICE_UNAVAILABLE, reason.into()),
    };
    Response::builder().status(status).header(CONTENT_LENGTH, body.len()).body(Full::new(body))
}
