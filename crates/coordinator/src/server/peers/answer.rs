//! Answering the other coordinators. A stranger gets no further than the handshake.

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
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tonic::{Request, Response, Status};

use super::generated::peer_server::{Peer, PeerServer};
use super::{MAX_MESSAGE_BYTES, WINDOW_BYTES};
use crate::Node;
use crate::machine::Unreachable;

const FRAME_BYTES: u32 = 1 << 20;
const MAX_CALLS_PER_CONNECTION: u32 = 1024;
const PING_INTERVAL: Duration = Duration::from_secs(30);
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);

/// Serves the peer port until it is dropped.
pub(in crate::server) async fn serve(node: Arc<Node>, listener: TcpListener, own: Certificate) {
    let peers = node.peers.clone();
    let verifier = Verifier::new(move |holder| peers.may_connect(holder));
    let tls = tls::server(verifier, Arc::new(SingleCertAndKey::from(own.key())));
    let (tls, mut connections) = (TlsAcceptor::from(Arc::new(tls)), JoinSet::new());
    loop {
        match listener.accept().await {
            Ok((socket, _)) => _ = connections.spawn(attend(node.clone(), tls.clone(), socket)),
            Err(_) => sleep(Duration::from_millis(50)).await,
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn attend(node: Arc<Node>, tls: TlsAcceptor, socket: TcpStream) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    let stream = timeout(HANDSHAKE_PATIENCE, tls.accept(socket)).await.ok()?.ok()?;
    let sender = tls::holder(stream.get_ref().1.peer_certificates()?.first()?)?;
    let service = PeerServer::new(Line { node, sender });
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
