//! The public port: TLS, then HTTP, then each `call` to the gRPC [`Service`] or to the [`web`].

mod call;
mod certificates;
mod framing;
mod health;
mod intake;
mod outflow;
mod reflection;

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::{Stream, StreamExt};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

pub(super) use self::certificates::acceptor;
use super::door::{self, Metered, Visitor};
use super::service::Service;
use super::web;
use crate::{Limits, Node};

const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// A client that wants more waits for one to end.
const MAX_CALLS_PER_CONNECTION: u32 = 2_048;
const MAX_HEADER_BYTES: u32 = 8 << 10;
/// What HTTP/1.1 buffers, and so its longest head. A browser sends every cookie that it has for
/// `localhost`, whichever port it came from.
const HTTP1_BUFFER_BYTES: usize = 32 << 10;
/// A client drops the slower of two attempts as a matter of course. More than this is an attack.
const MAX_UNSEEN_RESETS: usize = 256;
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// The first byte of a TLS handshake.
const TLS_HANDSHAKE: u8 = 0x16;

/// Serves the public port until it is dropped.
pub(super) async fn serve(
    node: Arc<Node>,
    listener: TcpListener,
    tls: TlsAcceptor,
    limits: Limits,
    probes: Router,
) -> Infallible {
    let web = web::router().merge(probes);
    door::keep(door::arrivals(listener), limits, |visitor, socket| {
        attend(Service::new(node.clone(), visitor), web.clone(), tls.clone(), socket)
    })
    .await
}

/// Serves clients without TLS on `connections` that are not sockets, as a simulation's are.
pub async fn serve_connections(
    node: Arc<Node>,
    connections: impl Stream<Item = impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
    limits: Limits,
) -> Infallible {
    let arrivals = connections.map(|connection| (connection, Ipv4Addr::LOCALHOST.into()));
    let web = web::router();
    let attend = |visitor: Arc<Visitor>, connection| {
        let connection = Metered::new(connection, visitor.clone());
        converse(http(), connection, Service::new(node.clone(), visitor), web.clone())
    };
    door::keep(arrivals, limits, attend).await
}

/// Anybody may read in cleartext, as probes and browsers do. But gRPC carries what a prover stakes
/// on, so it needs TLS unless it comes from this machine: from a proxy, or a tool in a shell.
async fn attend(service: Service, web: Router, tls: TlsAcceptor, socket: TcpStream) -> Option<()> {
    let (visitor, mut first) = (service.visitor.clone(), [0]);
    socket.peek(&mut first).await.ok().filter(|count| *count > 0)?;
    visitor.turn_to_shake_hands().await;
    // A client that tired of the queue has left its greeting behind, and a handshake would be wasted.
    let has_left = socket.ready(Interest::READABLE).await.ok()?.is_read_closed();
    if has_left && first == [TLS_HANDSHAKE] {
        return None;
    }
    let is_local = socket.peer_addr().ok()?.ip().to_canonical().is_loopback();
    let socket = Metered::new(socket, visitor);
    match first {
        [TLS_HANDSHAKE] => converse(http(), tls.accept(socket).await.ok()?, service, web).await,
        _ if is_local => converse(http(), socket, service, web).await,
        _ => converse(http().http1_only(), socket, service, web).await,
    }
}

/// HTTP/2 or HTTP/1.1, whichever the client begins to speak. It is the door that ends a connection
/// which is idle, or slow over its headers.
fn http() -> auto::Builder<TokioExecutor> {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().header_read_timeout(None).max_buf_size(HTTP1_BUFFER_BYTES);
    http.http2()
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_pending_accept_reset_streams(MAX_UNSEEN_RESETS)
        .keep_alive_interval(PING_INTERVAL);
    http
}

async fn converse(
    http: auto::Builder<TokioExecutor>,
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    service: Service,
    web: Router,
) -> Option<()> {
    let calls = service_fn(move |request| call::answer(&service, &web, request));
    http.serve_connection(TokioIo::new(stream), calls).await.ok()
}
