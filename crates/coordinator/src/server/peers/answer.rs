//! Answering the other coordinators. A stranger gets no further than the handshake.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::tls::{self, Certificate, Verifier};
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::sign::SingleCertAndKey;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Response, Status};

use super::generated::peer_server::{Peer, PeerServer};
use super::{HEAVY_NAME, MAX_MESSAGE_BYTES, WINDOW_BYTES};
use crate::machine::Unreachable;
use crate::server::door::{self, Visitor};
use crate::{Limits, Node};

const FRAME_BYTES: u32 = 1 << 20;
const MAX_CALLS_PER_CONNECTION: u32 = 1024;
const PING_INTERVAL: Duration = Duration::from_secs(30);
/// Strangers get no further than a handshake, so they need few seats and hold no memory.
const LIMITS: Limits =
    Limits { connections: 768, strangers: 512, stranger_memory: 0, regular_memory: u64::MAX };

/// Serves the peer port until it is dropped.
pub(in crate::server) async fn serve(
    node: Arc<Node>,
    listener: TcpListener,
    own: Certificate,
    heavy: &Handle,
) -> Infallible {
    let peers = node.peers.clone();
    let verifier = Verifier::new(move |holder| peers.may_connect(holder));
    let tls = tls::server(verifier, Arc::new(SingleCertAndKey::from(own.key())));
    let tls = TlsAcceptor::from(Arc::new(tls));
    door::keep(door::arrivals(listener), LIMITS, |visitor, socket| {
        attend(node.clone(), tls.clone(), heavy.clone(), visitor, socket)
    })
    .await
}

async fn attend(
    node: Arc<Node>,
    tls: TlsAcceptor,
    heavy: Handle,
    visitor: Arc<Visitor>,
    socket: TcpStream,
) -> Option<()> {
    socket.peek(&mut [0]).await.ok().filter(|count| *count > 0 && visitor.may_shake_hands())?;
    let stream = tls.accept(socket).await.ok()?;
    let sender = tls::holder(stream.get_ref().1.peer_certificates()?.first()?)?;
    visitor.promote(sender);
    // A lane may be silent for hours. Pings tell whether it is alive.
    let _never_idle = visitor.hold(1);
    let is_heavy = stream.get_ref().1.server_name() == Some(HEAVY_NAME);
    let runtime = if is_heavy { heavy } else { Handle::current() };
    AbortOnDropHandle::new(runtime.spawn(converse(stream, Line { node, sender }))).await.ok()?
}

async fn converse(stream: TlsStream<TcpStream>, line: Line) -> Option<()> {
    let service = PeerServer::new(line);
    let service = TowerToHyperService::new(service.max_decoding_message_size(MAX_MESSAGE_BYTES));
    http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        // Callers give up on slow answers as a matter of course, which is not an attack.
        .max_pending_accept_reset_streams(MAX_CALLS_PER_CONNECTION as usize)
        .keep_alive_interval(PING_INTERVAL)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .ok()
}

/// One connection, whose other end has proved to be `sender`.
struct Line {
    node: Arc<Node>,
    sender: Address,
}

#[async_trait]
impl Peer for Line {
    async fn call(&self, request: Request<Bytes>) -> Result<Response<Bytes>, Status> {
        let answer = self.node.answer_peer(self.sender, request.into_inner()).await;
        answer.map(Response::new).map_err(|Unreachable(reason)| Status::unavailable(reason))
    }
}
