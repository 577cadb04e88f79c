//! A public port: TLS, then HTTP, then each call to a [`Handler`], priced and metered.

mod ballast;
mod framing;
mod intake;
mod outbox;
mod outflow;
mod pieces;

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use hyper::body::Incoming;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper::{Request, Response, Version};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tonic::body::Body;

pub use self::ballast::echo_ballast;
pub use self::framing::PREFIX_BYTES;
pub use self::intake::{Intake, SMALL_MESSAGE_BYTES};
pub use self::outbox::{Made, Outbox};
use self::outflow::Outflow;
pub use self::pieces::{greeting, open_upload, read_chunks};
use crate::{CALL, CALL_MEMORY, Limits, Metered, ReadAhead, Visitor, arrivals, keep};

const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// A client that wants more waits for one to end.
const MAX_CALLS_PER_CONNECTION: u32 = 2_048;
const MAX_HEADER_BYTES: u32 = 8 << 10;
/// The longest head over HTTP/1.1. A browser sends every cookie that it has for
/// `localhost`, whichever port it came from.
const MAX_HTTP1_HEAD_BYTES: usize = 32 << 10;
/// A client drops the slower of two attempts as a matter of course. More than this is an attack.
const MAX_UNSEEN_RESETS: usize = 256;
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// The first byte of a TLS handshake.
const TLS_HANDSHAKE: u8 = 0x16;
/// How a client begins to speak HTTP/2.
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// A connection that has shaken hands.
pub type Secured = TlsStream<ReadAhead<Metered<TcpStream>>>;

/// Answers the calls of one port. Each call's [`Outbox`] names the connection that pays for it.
pub trait Handler: Send + Sync + 'static {
    /// Looks at a connection before each of its calls is charged.
    fn review(&self, _: &Arc<Visitor>) {}

    /// Answers a gRPC call. Its body must be read through an [`Intake`].
    fn grpc(
        &self,
        outbox: Arc<Outbox>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<Body>> + Send;

    /// Answers any other request. Those only read, so the body has been dropped unread.
    fn web(
        &self,
        outbox: Arc<Outbox>,
        request: Request<Body>,
    ) -> impl Future<Output = Response<Body>> + Send;
}

/// Serves a public port until it is dropped. A client that has shown a certificate goes to `for_peers`.
pub async fn serve<Visit: Future<Output = Option<()>> + Send + 'static>(
    handler: impl Handler,
    listener: TcpListener,
    tls: TlsAcceptor,
    limits: Limits,
    for_peers: impl FnOnce(Arc<Visitor>, Secured) -> Visit + Clone + Send + 'static,
) -> Infallible {
    let handler = Arc::new(handler);
    keep(arrivals(listener), limits, |visitor, socket| {
        attend(handler.clone(), visitor, tls.clone(), socket, for_peers.clone())
    })
    .await
}

/// Serves clients without TLS on `connections` that are not sockets, as a simulation's are.
pub async fn serve_connections(
    handler: impl Handler,
    connections: impl Stream<Item = impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
    limits: Limits,
) -> Infallible {
    let arrivals = connections.map(|connection| (connection, Ipv4Addr::LOCALHOST.into()));
    let handler = Arc::new(handler);
    let attend = |visitor: Arc<Visitor>, connection| {
        let connection = Metered::new(connection, visitor.clone());
        converse(Some(http2()), connection, handler.clone(), visitor)
    };
    keep(arrivals, limits, attend).await
}

/// Anybody may read in cleartext, as probes and browsers do. But gRPC carries what a prover stakes
/// on, so it needs TLS unless it comes from this machine: from a proxy, or a tool in a shell.
async fn attend<Visit: Future<Output = Option<()>>>(
    handler: Arc<impl Handler>,
    visitor: Arc<Visitor>,
    tls: TlsAcceptor,
    socket: TcpStream,
    for_peers: impl FnOnce(Arc<Visitor>, Secured) -> Visit,
) -> Option<()> {
    let mut first = [0];
    socket.peek(&mut first).await.ok().filter(|count| *count > 0)?;
    visitor.turn_to_shake_hands().await;
    // A client that tired of the queue has left its greeting behind, and a handshake would be wasted.
    let has_left = socket.ready(Interest::READABLE).await.ok()?.is_read_closed();
    if has_left && first == [TLS_HANDSHAKE] {
        return None;
    }
    let is_local = socket.peer_addr().ok()?.ip().to_canonical().is_loopback();
    let socket = Metered::new(socket, visitor.clone());
    if first != [TLS_HANDSHAKE] {
        return converse(is_local.then(http2), socket, handler, visitor).await;
    }
    let stream = tls.accept(ReadAhead::new(socket)).await.ok()?;
    match stream.get_ref().1.peer_certificates() {
        Some(_) => Box::pin(for_peers(visitor, stream)).await,
        None => converse(Some(http2()), stream, handler, visitor).await,
    }
}

/// It is the port that ends a connection which is idle, or slow over its headers.
fn http1() -> http1::Builder {
    let mut http = http1::Builder::new();
    // The buffer's size alone is no bound, since one read may go past it.
    http.header_read_timeout(None)
        .max_buf_size(MAX_HTTP1_HEAD_BYTES)
        .max_header_size(MAX_HTTP1_HEAD_BYTES);
    http
}

fn http2() -> http2::Builder<TokioExecutor> {
    let mut http = http2::Builder::new(TokioExecutor::new());
    http.timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_pending_accept_reset_streams(MAX_UNSEEN_RESETS)
        .keep_alive_interval(PING_INTERVAL);
    http
}

/// Speaks `http2` if that is allowed and the client begins to, and otherwise HTTP/1.1. No request
/// that could succeed over HTTP/1.1 begins with the same letter, so the first read decides.
async fn converse(
    http2: Option<http2::Builder<TokioExecutor>>,
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    handler: Arc<impl Handler>,
    visitor: Arc<Visitor>,
) -> Option<()> {
    let mut stream = BufReader::with_capacity(HTTP2_PREFACE.len(), stream);
    let start = stream.fill_buf().await.ok().filter(|start| !start.is_empty())?;
    let calls = service_fn(move |request| answer(handler.clone(), visitor.clone(), request));
    match http2.filter(|_| HTTP2_PREFACE.starts_with(start)) {
        Some(http2) => http2.serve_connection(TokioIo::new(stream), calls).await.ok(),
        None => http1().serve_connection(TokioIo::new(stream), calls).await.ok(),
    }
}

/// The call is charged before anything is awaited, so resetting it saves the caller nothing.
fn answer(
    handler: Arc<impl Handler>,
    visitor: Arc<Visitor>,
    request: Request<Incoming>,
) -> impl Future<Output = Result<Response<Outflow>, Infallible>> {
    handler.review(&visitor);
    let (debt, hold) = (visitor.charge(CALL), visitor.hold(CALL_MEMORY));
    async move {
        debt.await;
        let is_grpc = is_grpc(&request);
        let outbox = if is_grpc { Outbox::for_grpc(visitor) } else { Outbox::for_json(visitor) };
        let response = match is_grpc {
            true => handler.grpc(outbox.clone(), request).await,
            false => Box::pin(handler.web(outbox.clone(), request.map(|_| Body::empty()))).await,
        };
        Ok(response.map(|body| Outflow::new(body, outbox, hold)))
    }
}

fn is_grpc(request: &Request<Incoming>) -> bool {
    let kind = request.headers().get(CONTENT_TYPE);
    request.version() == Version::HTTP_2
        && kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
}
