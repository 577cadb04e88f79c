//! The public gRPC service: [`Node`]'s methods, with their messages converted at the door.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coppice_protocol::proto::coordinator_server::{Coordinator, CoordinatorServer};
use coppice_protocol::{ApiError, BatchPiece, Malformed, Wire, WorkReport, proto};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use tonic::transport::Server;
use tonic::transport::server::Router;
use tonic::{Request, Response, Status, Streaming};

use crate::{Feed, Node};

const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// Many provers may share one connection, and each holds a stream open.
const MAX_CALLS_PER_CONNECTION: u32 = 16_384;
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// How long a stream may take to say who it is from.
const GREETING_PATIENCE: Duration = Duration::from_secs(10);

/// The server that answers clients.
pub fn router(node: Arc<Node>) -> Router {
    let limit = node.genesis().max_request_bytes();
    Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .http2_max_pending_accept_reset_streams(Some(1_024))
        .http2_keepalive_interval(Some(PING_INTERVAL))
        .add_service(CoordinatorServer::new(Service(node)).max_decoding_message_size(limit))
}

struct Service(Arc<Node>);

type Answer<W> = Result<Response<W>, Status>;
type Answers<W> = BoxStream<'static, Result<W, Status>>;

fn take<T: Wire<W>, W>(request: Request<W>) -> Result<T, Malformed> {
    T::from_wire(request.into_inner())
}

fn give<T: Wire<W>, W>(value: T) -> Answer<W> {
    Ok(Response::new(value.to_wire()))
}

fn take_each<T: Wire<W>, W>(
    request: Request<Streaming<W>>,
) -> impl Stream<Item = Result<T, ApiError>> + Unpin {
    request.into_inner().map(|message| Ok(T::from_wire(message?)?))
}

fn give_each<T: Wire<W> + 'static, W: 'static>(feed: Feed<T>) -> Answer<Answers<W>> {
    Ok(Response::new(feed.map_ok(T::to_wire).err_into().boxed()))
}

async fn greeting<T>(
    messages: &mut (impl Stream<Item = Result<T, ApiError>> + Unpin),
) -> Result<T, ApiError> {
    let first = tokio::time::timeout(GREETING_PATIENCE, messages.next()).await;
    first
        .ok()
        .flatten()
        .ok_or_else(|| ApiError::unavailable("the stream's first message is late"))?
}

#[async_trait]
impl Coordinator for Service {
    type FollowLedgerStream = Answers<proto::LedgerPage>;
    type WatchRollupStream = Answers<proto::RollupEvents>;
    type WorkStream = Answers<proto::WorkUpdate>;

    async fn get_network(&self, _: Request<()>) -> Answer<proto::Network> {
        give(self.0.genesis().clone())
    }

    async fn get_node_status(&self, _: Request<()>) -> Answer<proto::NodeStatus> {
        give(self.0.status())
    }

    async fn get_market(&self, _: Request<()>) -> Answer<proto::MarketStatus> {
        give(self.0.market().await?)
    }

    async fn get_membership(
        &self,
        query: Request<proto::MembershipQuery>,
    ) -> Answer<proto::Membership> {
        let is_local: bool = take(query)?;
        give(if is_local { self.0.local_membership() } else { self.0.membership().await? })
    }

    async fn send(&self, request: Request<proto::SignedRequest>) -> Answer<proto::Receipt> {
        give(self.0.send(take(request)?).await?)
    }

    async fn get_account(&self, query: Request<proto::AccountQuery>) -> Answer<proto::Account> {
        give(self.0.account(take(query)?).await?)
    }

    async fn get_ledger(&self, query: Request<proto::LedgerQuery>) -> Answer<proto::LedgerPage> {
        give(self.0.ledger(take(query)?).await?)
    }

    async fn follow_ledger(
        &self,
        query: Request<proto::LedgerQuery>,
    ) -> Answer<Self::FollowLedgerStream> {
        give_each(self.0.follow_ledger(take(query)?).await?)
    }

    async fn get_slash(&self, lease: Request<proto::LeaseId>) -> Answer<proto::SlashReport> {
        give(self.0.slash(take(lease)?).await?)
    }

    async fn get_rollup(&self, query: Request<proto::RollupQuery>) -> Answer<proto::Rollup> {
        give(self.0.rollup(take(query)?).await?)
    }

    async fn list_rollups(&self, query: Request<proto::RollupsQuery>) -> Answer<proto::RollupPage> {
        give(self.0.rollups(take(query)?).await?)
    }

    async fn submit_batch(
        &self,
        pieces: Request<Streaming<proto::BatchPiece>>,
    ) -> Answer<proto::Receipt> {
        let disorder = || Malformed::new("the signed request comes first, and only once");
        let mut pieces = take_each(pieces);
        let BatchPiece::Request(request) = greeting(&mut pieces).await? else {
            return Err(disorder().into());
        };
        let chunks = pieces.map(|piece| match piece? {
            BatchPiece::Chunk(chunk) => Ok(chunk),
            BatchPiece::Request(_) => Err(disorder().into()),
        });
        give(self.0.submit_batch(request, chunks).await?)
    }

    async fn get_batch(&self, batch: Request<proto::BatchId>) -> Answer<proto::BatchStatus> {
        give(self.0.batch(take(batch)?).await?)
    }

    async fn watch_rollup(
        &self,
        query: Request<proto::WatchQuery>,
    ) -> Answer<Self::WatchRollupStream> {
        give_each(self.0.watch_rollup(take(query)?).await?)
    }

    async fn get_final_proof(&self, batch: Request<proto::BatchId>) -> Answer<proto::FinalProof> {
        give(self.0.final_proof(take(batch)?).await?)
    }

    async fn get_prover(&self, query: Request<proto::AccountQuery>) -> Answer<proto::Prover> {
        give(self.0.prover(take(query)?).await?)
    }

    async fn work(
        &self,
        reports: Request<Streaming<proto::WorkReport>>,
    ) -> Answer<Self::WorkStream> {
        let mut reports = take_each(reports);
        let WorkReport::Hello(hello) = greeting(&mut reports).await? else {
            return Err(Malformed::new("the hello comes first").into());
        };
        let heartbeats = reports.scan((), |(), report| match report {
            Ok(WorkReport::Heartbeat(heartbeat)) => ready(Some(heartbeat)),
            Ok(WorkReport::Hello(_)) | Err(_) => ready(None),
        });
        give_each(self.0.work(hello, heartbeats).await?)
    }

    async fn get_inputs(&self, job: Request<proto::JobId>) -> Answer<proto::JobInputs> {
        give(self.0.inputs(take(job)?).await?)
    }

    async fn deliver(&self, upload: Request<proto::ProofUpload>) -> Answer<proto::Receipt> {
        give(self.0.deliver(take(upload)?).await?)
    }
}
