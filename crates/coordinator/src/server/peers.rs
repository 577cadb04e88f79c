//! The real [`Network`]: gRPC, with a connection of its own for each lane to each peer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::MAX_RESPONSE_BYTES;
use tonic::transport::server::Router;
use tonic::transport::{Channel, Endpoint, Server};
use tonic::{Request, Response, Status};

use self::generated::peer_client::PeerClient;
use self::generated::peer_server::{Peer, PeerServer};
use crate::machine::{Lane, Network, Unreachable};
use crate::{Node, NodeError};

#[allow(missing_docs, unreachable_pub, clippy::all, clippy::restriction, reason = "generated")]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/coppice.peer.Peer.rs"));
}

/// Room for the largest batch that any genesis file allows, and the rest of its group.
const MAX_MESSAGE_BYTES: usize = MAX_RESPONSE_BYTES + (8 << 20);
/// Enough to keep a fast link between distant sites full.
const WINDOW_BYTES: u32 = 16 << 20;
const FRAME_BYTES: u32 = 1 << 20;
const MAX_CALLS_PER_CONNECTION: u32 = 1024;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const PING_INTERVAL: Duration = Duration::from_secs(1);

/// Connections to the other coordinators, made on first use and again after every loss.
pub(super) struct Dialler(BTreeMap<(Address, Lane), PeerClient<Channel>>);

impl Dialler {
    /// Takes each peer's `host:port`.
    pub(super) fn new(peers: BTreeMap<Address, String>) -> Result<Dialler, NodeError> {
        let mut clients = BTreeMap::new();
        for (peer, place) in peers {
            let endpoint = Endpoint::from_shared(format!("http://{place}"))
                .map_err(|_| NodeError::BadPeerAddress { peer, place })?;
            for lane in [Lane::Control, Lane::Log, Lane::Proofs, Lane::Bulk] {
                clients.insert((peer, lane), connect(endpoint.clone(), lane));
            }
        }
        Ok(Dialler(clients))
    }
}

/// After a partition TCP may wait for minutes before it tries again, so a connection that stops
/// answering pings is replaced. A ping queues behind the data, so busy lanes are given longer.
fn connect(endpoint: Endpoint, lane: Lane) -> PeerClient<Channel> {
    let patience = match lane {
        Lane::Control | Lane::Log => Duration::from_secs(2),
        Lane::Proofs => Duration::from_secs(3),
        Lane::Bulk => Duration::from_secs(10),
    };
    let channel = endpoint
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(patience)
        .keep_alive_while_idle(true)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .connect_lazy();
    PeerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

#[async_trait]
impl Network for Dialler {
    async fn call(&self, peer: Address, lane: Lane, message: Bytes) -> Result<Bytes, Unreachable> {
        let unknown = || Unreachable(format!("no address is known for {peer}"));
        let mut client = self.0.get(&(peer, lane)).ok_or_else(unknown)?.clone();
        let answer = client.call(message).await;
        answer.map(Response::into_inner).map_err(|status| Unreachable(status.message().into()))
    }
}

/// The server that answers the other coordinators.
pub(super) fn router(node: Arc<Node>) -> Router {
    Server::builder()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        // Callers give up on slow answers as a matter of course, which is not an attack.
        .http2_max_pending_accept_reset_streams(Some(MAX_CALLS_PER_CONNECTION as usize))
        .http2_keepalive_interval(Some(Duration::from_secs(30)))
        .add_service(PeerServer::from_arc(node).max_decoding_message_size(MAX_MESSAGE_BYTES))
}

#[async_trait]
impl Peer for Node {
    async fn call(&self, request: Request<Bytes>) -> Result<Response<Bytes>, Status> {
        let answer = self.answer_peer(request.into_inner()).await;
        answer.map(Response::new).map_err(|Unreachable(reason)| Status::unavailable(reason))
    }
}
