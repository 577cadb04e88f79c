//! A public port: TLS, then HTTP, then each call to a [`Handler`], priced and metered.

mod framing;
mod intake;
mod outflow;

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;

use coppice_protocol::ApiError;
use futures::{Stream, StreamExt};
use hyper::body::Incoming;
use hyper::header::CONTENT_TYPE;
use hyper::service::service_fn;
use hyper::{Request, Response, Version};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tonic::Status;
use tonic::body::Body;

pub use self::framing::PREFIX_BYTES;
pub use self::intake::{Intake, SMALL_MESSAGE_BYTES};
use self::outflow::Outflow;
use crate::timeouts::PING_INTERVAL;
use crate::{CALL, CALL_MEMORY, Limits, Metered, Visitor, arrivals, keep};

const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// Each frame wakes the call's task, and HTTP/2's default would make sixteen of them of one proof.
const FRAME_BYTES: u32 = 256 << 10;
/// A client that wants more waits for one to end.
const MAX_CALLS_PER_CONNECTION: u32 = 2_048;
const MAX_HEADER_BYTES: u32 = 8 << 10;
/// What HTTP/1.1 buffers, and so its longest head. A browser sends every cookie that it has for
/// `localhost`, whichever port it came from.
const HTTP1_BUFFER_BYTES: usize = 32 << 10;
/// A client drops the slower of two attempts as a matter of course. More than this is an attack.
const MAX_UNSEEN_RESETS: usize = 256;
/// The first byte of a TLS handshake.
const TLS_HANDSHAKE: u8 = 0x16;

/// Answers the calls of one connection.
pub trait Handler: Send + Sync + 'static {
    /// Answers a gRPC call. Its body must be read through an [`Intake`].
    fn grpc(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Result<Response<Body>, ApiError>> + Send;

    /// Answers any other request. Those only read, so the body has been dropped.
    fn web(self: Arc<Self>, request: Request<Body>) -> impl Future<Output = Response<Body>> + Send;
}

/// Serves a public port until it is dropped, with a `handler` for each connection.
pub async fn serve<H: Handler>(
    listener: TcpListener,
    tls: TlsAcceptor,
    limits: Limits,
    handler: impl Fn(Arc<Visitor>) -> H,
) -> Infallible {
    keep(arrivals(listener), limits, |visitor, socket| {
        attend(handler(visitor.clone()), visitor, tls.clone(), socket)
    })
    .await
}

/// Serves clients without TLS on `connections` that are not sockets, as a simulation's are.
pub async fn serve_connections<H: Handler>(
    connections: impl Stream<Item = impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
    handler: impl Fn(Arc<Visitor>) -> H,
) -> Infallible {
    let arrivals = connections.map(|connection| (connection, Ipv4Addr::LOCALHOST.into()));
    let attend = |visitor: Arc<Visitor>, connection| {
        let connection = Metered::new(connection, visitor.clone());
        converse(http(), connection, handler(visitor.clone()), visitor)
    };
    keep(arrivals, Limits::default(), attend).await
}

/// Anybody may read in cleartext, as probes and browsers do. But gRPC carries what a prover stakes
/// on, so it needs TLS unless it comes from this machine: from a proxy, or a tool in a shell.
async fn attend(
    handler: impl Handler,
    visitor: Arc<Visitor>,
    tls: TlsAcceptor,
    socket: TcpStream,
) -> Option<()> {
    let mut first = [0];
    socket.peek(&mut first).await.ok().filter(|count| *count > 0)?;
    // A client that tired of the queue has left its greeting behind, and a handshake would be wasted.
    let has_left = socket.ready(Interest::READABLE).await.ok()?.is_read_closed();
    if (has_left && first == [TLS_HANDSHAKE]) || !visitor.may_shake_hands() {
        return None;
    }
    let is_local = socket.peer_addr().ok()?.ip().to_canonical().is_loopback();
    let socket = Metered::new(socket, visitor.clone());
    match first {
        [TLS_HANDSHAKE] => converse(http(), tls.accept(socket).await.ok()?, handler, visitor).await,
        _ if is_local => converse(http(), socket, handler, visitor).await,
        _ => converse(http().http1_only(), socket, handler, visitor).await,
    }
}

/// HTTP/2 or HTTP/1.1, whichever the client begins to speak. It is the sweep that ends a connection
/// which is idle, or slow over its headers.
fn http() -> auto::Builder<TokioExecutor> {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().header_read_timeout(None).max_buf_size(HTTP1_BUFFER_BYTES);
    http.http2()
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_pending_accept_reset_streams(MAX_UNSEEN_RESETS)
        .keep_alive_interval(PING_INTERVAL);
    http
}

async fn converse(
    http: auto::Builder<TokioExecutor>,
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    handler: impl Handler,
    visitor: Arc<Visitor>,
) -> Option<()> {
    let handler = Arc::new(handler);
    let calls = service_fn(move |request| answer(handler.clone(), visitor.clone(), request));
    http.serve_connection(TokioIo::new(stream), calls).await.ok()
}

/// The call is charged before anything is awaited, so resetting it saves the caller nothing.
fn answer(
    handler: Arc<impl Handler>,
    visitor: Arc<Visitor>,
    request: Request<Incoming>,
) -> impl Future<Output = Result<Response<Outflow>, Infallible>> {
    let (debt, hold) = (visitor.charge(CALL), visitor.hold(CALL_MEMORY));
    async move {
        debt.await;
        let response = match is_grpc(&request) {
            true => handler.grpc(request).await.unwrap_or_else(|it| Status::from(it).into_http()),
            false => Box::pin(handler.web(request.map(|_| Body::empty()))).await,
        };
        Ok(response.map(|body| Outflow::new(body, visitor, hold)))
    }
}

fn is_grpc(request: &Request<Incoming>) -> bool {
    let kind = request.headers().get(CONTENT_TYPE);
    request.version() == Version::HTTP_2
        && kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
}
