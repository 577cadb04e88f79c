//! The public port: TLS, then HTTP/2, then each `call` to the gRPC `service`.

mod call;
mod certificates;
mod intake;
mod outflow;
mod service;

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

pub(super) use self::certificates::acceptor;
use self::service::Service;
use super::door::{self, Metered, Visitor};
use crate::{Limits, Node};

const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// A client that wants more waits for one to end.
const MAX_CALLS_PER_CONNECTION: u32 = 2_048;
const MAX_HEADER_BYTES: u32 = 8 << 10;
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
) -> Infallible {
    door::keep(door::arrivals(listener), limits, |visitor, socket| {
        attend(node.clone(), tls.clone(), visitor, socket)
    })
    .await
}

/// Serves clients without TLS on `connections` that are not sockets, as a simulation's are.
pub async fn serve_connections(
    node: Arc<Node>,
    connections: impl Stream<Item = impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
) -> Infallible {
    let arrivals = connections.map(|connection| (connection, Ipv4Addr::LOCALHOST.into()));
    let attend = |visitor: Arc<Visitor>, connection| {
        let connection = Metered::new(connection, visitor.clone());
        converse(connection, Arc::new(Service { node: node.clone(), visitor }))
    };
    door::keep(arrivals, Limits::default(), attend).await
}

/// Cleartext is for this machine alone: a proxy that has ended TLS, or a tool in a shell.
async fn attend(
    node: Arc<Node>,
    tls: TlsAcceptor,
    visitor: Arc<Visitor>,
    socket: TcpStream,
) -> Option<()> {
    let mut first = [0];
    socket.peek(&mut first).await.ok().filter(|count| *count > 0 && visitor.may_shake_hands())?;
    let is_local = socket.peer_addr().ok()?.ip().to_canonical().is_loopback();
    let socket = Metered::new(socket, visitor.clone());
    let service = Arc::new(Service { node, visitor });
    match first {
        [TLS_HANDSHAKE] => converse(tls.accept(socket).await.ok()?, service).await,
        _ if is_local => converse(socket, service).await,
        _ => None,
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    service: Arc<Service>,
) -> Option<()> {
    let calls = service_fn(|request| call::answer(service.clone(), request));
    http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_pending_accept_reset_streams(MAX_UNSEEN_RESETS)
        .keep_alive_interval(PING_INTERVAL)
        .serve_connection(TokioIo::new(stream), calls)
        .await
        .ok()
}
