//! The coordinator's end of a link: a remote [`Worker`].

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::Blob;
use coppice_proof::MachineName;
use coppice_protocol::{NetworkId, codec};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use super::WORKER_TIMEOUT;
use super::rpc::{Caller, End, Server};
use super::{CoordinatorCall, Greeting, Refused, WorkerCall, hear, say};
use crate::blobs::{Content, Needs};
use crate::{Abstention, Coordinator, Store, Stored, Worker, WorkerStatus};

/// Serves the link of the worker that has proved to be called `name`, until it ends, and says why.
///
/// `attach` lists the worker and gives it its coordinator, which is dropped when the link ends. Or it
/// gives a reason for refusing, which the worker is told.
pub async fn accept(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    network: NetworkId,
    name: MachineName,
    attach: impl FnOnce(Arc<dyn Worker>) -> Result<Arc<dyn Coordinator>, String>,
) -> io::Error {
    let end = End::new();
    let welcome = async {
        let server = match timeout(WORKER_TIMEOUT, hear(&mut stream)).await?? {
            None => Err("the two run different versions of Coppice".into()),
            Some(Greeting { network: other, .. }) if other != network => {
                Err(format!("the coordinator is of network {network}; check the genesis file"))
            }
            Some(Greeting { status, .. }) => {
                let status = Mutex::new(WorkerStatus { name, ..status });
                let worker = Arc::new(RemoteWorker { caller: end.caller.clone(), status });
                attach(worker.clone()).map(|coordinator| CoordinatorServer { coordinator, worker })
            }
        };
        say(&mut stream, &server.as_ref().map(drop)).await?;
        server.map_err(io::Error::other)
    };
    match welcome.await {
        Ok(server) => end.run(stream, server).await,
        Err(error) => error,
    }
}

struct RemoteWorker {
    caller: Arc<Caller>,
    status: Mutex<WorkerStatus>,
}

#[async_trait]
impl Worker for RemoteWorker {
    async fn store(&self, store: Store, content: Option<Content>) -> Result<Stored, Abstention> {
        if content.as_ref().is_some_and(|content| content.blob() != store.blob) {
            return Err(Abstention::NoBytes);
        }
        let call = WorkerCall::Store { store: store.into(), has_content: content.is_some() };
        let attachment = content.map(Content::into_bytes).unwrap_or_default();
        self.caller.call(&call, attachment).await.ok_or(Abstention::Unreachable)?.0
    }

    async fn read(&self, blob: Blob, range: Range<usize>) -> Option<Bytes> {
        let call = WorkerCall::Read(blob, range);
        let (is_found, bytes) = self.caller.call::<bool>(&call, Bytes::new()).await?;
        is_found.then_some(bytes)
    }

    async fn sweep(&self, needs: Needs) -> Result<Vec<bool>, Abstention> {
        let count = needs.blobs.len();
        let reply = self.caller.call(&WorkerCall::Sweep(needs), Bytes::new()).await;
        let (held, _): (Result<Vec<bool>, Abstention>, _) = reply.ok_or(Abstention::Unreachable)?;
        Some(held?).filter(|held| held.len() == count).ok_or(Abstention::Unreachable)
    }

    fn status(&self) -> WorkerStatus {
        self.status.lock().clone()
    }
}

struct CoordinatorServer {
    coordinator: Arc<dyn Coordinator>,
    worker: Arc<RemoteWorker>,
}

impl Server for CoordinatorServer {
    const TIMEOUT: Duration = WORKER_TIMEOUT;

    type Call = CoordinatorCall;

    async fn answer(&self, call: CoordinatorCall, _: Bytes) -> (Bytes, Bytes) {
        let reply = match call {
            CoordinatorCall::Admit(request) => {
                codec::encode(&self.coordinator.admit(request).await.map_err(Refused::from))
            }
            CoordinatorCall::Received(request) => {
                codec::encode(&self.coordinator.received(request).await.map_err(Refused::from))
            }
        };
        (reply, Bytes::new())
    }

    /// The name stays that of the certificate.
    fn hear(&self, status: WorkerStatus) {
        let mut known = self.worker.status.lock();
        *known = WorkerStatus { name: known.name, ..status };
    }
}
