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
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

pub(super) use self::certificates::acceptor;
use super::service::Service;
use super::web;
use crate::{Limits, Node};
use coppice_admission::{self as admission, Metered, Visitor};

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

/// Serves the public port until it is dropped.
pub(super) async fn serve(
    node: Arc<Node>,
    listener: TcpListener,
    tls: TlsAcceptor,
    limits: Limits,
    probes: Router,
) -> Infallible {
    let web = web::router().merge(probes);
    admission::keep(admission::arrivals(listener), limits, |visitor, socket| {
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
        converse(Some(http2()), connection, Service::new(node.clone(), visitor), web.clone())
    };
    admission::keep(arrivals, limits, attend).await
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
        [TLS_HANDSHAKE] => {
            converse(Some(http2()), tls.accept(socket).await.ok()?, service, web).await
        }
        _ => converse(is_local.then(http2), socket, service, web).await,
    }
}

/// It is the door that ends a connection which is idle, or slow over its headers.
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
    service: Service,
    web: Router,
) -> Option<()> {
    let mut stream = BufReader::with_capacity(HTTP2_PREFACE.len(), stream);
    let start = stream.fill_buf().await.ok().filter(|start| !start.is_empty())?;
    let calls = service_fn(move |request| call::answer(&service, &web, request));
    match http2.filter(|_| HTTP2_PREFACE.starts_with(start)) {
        Some(http2) => http2.serve_connection(TokioIo::new(stream), calls).await.ok(),
        None => http1().serve_connection(TokioIo::new(stream), calls).await.ok(),
    }
}
