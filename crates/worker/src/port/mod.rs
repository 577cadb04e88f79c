//! The public `Worker` service, on a worker's port or on a coordinator's own.
//!
//! A connection pays for every byte that it moves (see [`coppice_admission`]). What the market wants
//! is refunded, so honest traffic is not held to the rates that strangers share:
//!
//! | | a stranger | a connection that acts for stake |
//! |---|---|---|
//! | `Put` | becomes the other kind when its request is admitted | free if the bytes match the digest |
//! | `Get` | pays in full, unless it shows a staked prover's hello | pays a sixteenth |

mod get;
mod put;

use std::sync::Arc;

use async_trait::async_trait;
use coppice_admission::http::{Intake, SMALL_MESSAGE_BYTES};
use coppice_admission::{CALL, Visitor};
use coppice_protocol::proto::worker_server::{self, WorkerServer};
use coppice_protocol::{ApiError, MAX_CHUNK_BYTES, Wire, proto};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use hyper::body::Incoming;
use tokio::sync::Semaphore;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::body::Body;
use tonic::{Request, Response, Status, Streaming};
use tower::ServiceExt;

use crate::blobs::Blobs;
use crate::{Coordinator, Pool, Worker};

/// The most bytes that have been received whole and are not synced yet: of blobs of usual length,
/// and as many again of longer ones. So a few huge witnesses cannot keep every proof out.
const STAGED_BYTES: usize = 256 << 20;
const LONGEST_USUAL_BYTES: u64 = 4 << 20;
/// What a request that shows nothing at stake costs on top of its call. The coordinator has had to
/// recover its signer, and one coordinator serves the ports of many workers.
const REFUSAL_COST: u64 = 7 * CALL;

/// What the connections of one port share. Dropping it ends the uploads that are under way.
pub struct Port {
    shared: Arc<Shared>,
    _open: DropGuard,
}

struct Shared {
    blobs: Arc<Blobs>,
    worker: Arc<dyn Worker>,
    coordinator: Arc<dyn Coordinator>,
    hash_pool: Pool,
    staged_bytes: [Semaphore; 2],
    closed: CancellationToken,
    draining: CancellationToken,
}

impl Port {
    /// Uploads are hashed on `hash_pool` if they are long, and staged in `blobs`. Reads go to `worker`.
    pub fn new(
        blobs: Arc<Blobs>,
        worker: Arc<dyn Worker>,
        coordinator: Arc<dyn Coordinator>,
        hash_pool: Pool,
    ) -> Port {
        let (closed, draining) = (CancellationToken::new(), CancellationToken::new());
        let (staged_bytes, _open) =
            ([STAGED_BYTES; 2].map(Semaphore::new), closed.clone().drop_guard());
        let shared =
            Shared { blobs, worker, coordinator, hash_pool, staged_bytes, closed, draining };
        Port { shared: Arc::new(shared), _open }
    }

    /// Refuses new uploads from now on.
    pub(crate) fn drain(&self) {
        self.shared.draining.cancel();
    }

    /// Whether a gRPC call with this `path` is one of this service's.
    pub fn serves(path: &str) -> bool {
        path.split('/').nth(1) == Some(worker_server::SERVICE_NAME)
    }

    /// Answers a gRPC call that came on the connection of `visitor`.
    pub async fn answer(
        &self,
        visitor: Arc<Visitor>,
        request: hyper::Request<Incoming>,
    ) -> hyper::Response<Body> {
        let chunk_bytes = if request.uri().path().ends_with("/Put") { MAX_CHUNK_BYTES } else { 0 };
        let request = request.map(|body| Intake::timed(body, visitor.clone()));
        let server = WorkerServer::new(Call { port: self.shared.clone(), visitor });
        let server = server.max_decoding_message_size(chunk_bytes + SMALL_MESSAGE_BYTES);
        let Ok(response) = server.oneshot(request).await;
        response
    }
}

/// One call, and the connection that pays for it.
#[derive(Clone)]
struct Call {
    port: Arc<Shared>,
    visitor: Arc<Visitor>,
}

#[async_trait]
impl worker_server::Worker for Call {
    type GetStream = BoxStream<'static, Result<proto::BlobChunk, Status>>;
    type PutStream = BoxStream<'static, Result<proto::PutProgress, Status>>;

    async fn put(
        &self,
        pieces: Request<Streaming<proto::PutPiece>>,
    ) -> Result<Response<Self::PutStream>, Status> {
        let pieces = pieces.into_inner().map(|piece| Ok::<_, ApiError>(Wire::from_wire(piece?)?));
        let progress = self.clone().upload(pieces.boxed()).await?;
        Ok(Response::new(progress.map_ok(Wire::to_wire).err_into().boxed()))
    }

    async fn get(
        &self,
        query: Request<proto::BlobQuery>,
    ) -> Result<Response<Self::GetStream>, Status> {
        let chunks = self.clone().download(Wire::from_wire(query.into_inner())?).await?;
        Ok(Response::new(chunks.map_ok(|data| proto::BlobChunk { data }).err_into().boxed()))
    }
}
