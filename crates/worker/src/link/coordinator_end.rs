//! The coordinator's end of a link: a remote [`Worker`].

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, LeaseTime, Rules, Span};
use coppice_proof::{MachineName, SpanTask};
use coppice_protocol::{NetworkId, Wire, codec, proto};
use parking_lot::Mutex;
use prost::Message;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use super::WORKER_TIMEOUT;
use super::notice::LinkedNotice;
use super::rpc::{Caller, End, Server};
use super::{CoordinatorCall, Greeting, Relayed, Whence, WorkerCall, hear, say};
use crate::blobs::Lookup;
use crate::{
    Abstention, Checked, Coordinator, Lane, LocatedInputs, LocatedPush, Origin, Source, Sweep,
    Worker, WorkerStatus,
};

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
            Some(greeting) if !greeting.states_release() => {
                Err("the worker runs a release before 0.4; upgrade the worker".into())
            }
            Some(greeting) => {
                let knows_the_tight_lane = greeting.knows_the_tight_lane();
                let status = Mutex::new(WorkerStatus { name, ..greeting.status });
                let worker = Arc::new(RemoteWorker {
                    caller: end.caller.clone(),
                    status,
                    knows_the_tight_lane,
                });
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
    knows_the_tight_lane: bool,
}

impl RemoteWorker {
    async fn call<T: DeserializeOwned>(
        &self,
        call: WorkerCall,
        attachment: Bytes,
    ) -> Result<T, Abstention> {
        self.ask(call, attachment).await.ok_or(Abstention::Unreachable)?
    }

    async fn ask<T: DeserializeOwned>(&self, call: WorkerCall, attachment: Bytes) -> Option<T> {
        let call = if self.knows_the_tight_lane { call } else { call.without_the_tight_lane()? };
        Some(self.caller.call(&call, attachment).await?.0)
    }
}

#[async_trait]
impl Worker for RemoteWorker {
    async fn fetch(&self, blob: Blob, origin: Origin) -> Result<(), Abstention> {
        let (whence, attachment) = Whence::split(origin);
        self.call(WorkerCall::Fetch(blob, whence), attachment).await
    }

    async fn store(&self, blob: Blob, origin: Origin, until: LeaseTime) -> Result<(), Abstention> {
        let (whence, attachment) = Whence::split(origin);
        self.call(WorkerCall::Store(blob, whence, until), attachment).await
    }

    async fn check(&self, blob: Blob, origin: Origin, task: Box<SpanTask>) -> Checked {
        let (whence, attachment) = Whence::split(origin);
        let call = match task.inner.is_empty() {
            true => WorkerCall::Check(blob, whence, Box::new(task.top)),
            false => WorkerCall::CheckSpan(blob, whence, task),
        };
        self.call(call, attachment).await
    }

    async fn push(&self, blob: Blob, to: Source, lane: Lane) -> Result<Span, Abstention> {
        self.call(WorkerCall::Push(blob, to, lane), Bytes::new()).await
    }

    /// A reply that is longer than a message would be dropped, so a long range is read in pieces.
    async fn read(&self, blob: Blob, mut range: Range<usize>) -> Lookup<Bytes> {
        let mut earlier = Vec::new();
        loop {
            let end = range.end.min(range.start.saturating_add(Rules::MOST_PLACED_BYTES as usize));
            let call = WorkerCall::Read(blob, range.start..end);
            let piece = match self.caller.call::<bool>(&call, Bytes::new()).await {
                Some((true, piece)) => piece,
                Some((false, failure)) if failure.is_empty() => return Lookup::Absent,
                _ => return Lookup::Unknown,
            };
            let is_last = end == range.end || range.start + piece.len() < end;
            if is_last && earlier.is_empty() {
                return Lookup::Held(piece);
            }
            earlier.extend_from_slice(&piece);
            if is_last {
                return Lookup::Held(earlier.into());
            }
            range.start = end;
        }
    }

    async fn sweep(&self, sweep: Sweep) -> Result<Vec<bool>, Abstention> {
        let count = sweep.needs.blobs.len();
        let held: Vec<bool> = self.call(WorkerCall::Sweep(sweep), Bytes::new()).await?;
        Some(held).filter(|held| held.len() == count).ok_or(Abstention::Unreachable)
    }

    async fn introduce(&self, peers: Vec<Source>) {
        self.ask::<()>(WorkerCall::Introduce(peers), Bytes::new()).await;
    }

    async fn keep_warm(&self) {
        self.ask::<()>(WorkerCall::KeepWarm, Bytes::new()).await;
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
        let (coordinator, mut attachment) = (&self.coordinator, Bytes::new());
        let mut pack = |LocatedInputs { inputs, blobs, size }| {
            let inputs = inputs.map(Wire::<proto::JobInputs>::to_wire);
            attachment = inputs.unwrap_or_default().encode_to_vec().into();
            (blobs, size)
        };
        let reply = match call {
            CoordinatorCall::Recognize(hello) => codec::encode(&coordinator.recognize(hello).await),
            CoordinatorCall::IsRevoked { account, signer } => {
                codec::encode(&coordinator.is_revoked(account, signer).await)
            }
            CoordinatorCall::ScreenUpload(demand, request) => {
                let answer = coordinator.screen_upload(demand, request).await;
                codec::encode(&Relayed::new(answer, |screening| screening))
            }
            CoordinatorCall::Received(demand, request, blob) => {
                let answer = coordinator.received(demand, request, blob).await;
                codec::encode(&Relayed::new(answer, |receipt| receipt))
            }
            CoordinatorCall::Inputs(demand, job, has_room) => {
                codec::encode(&Relayed::new(coordinator.inputs(demand, job, has_room).await, pack))
            }
            CoordinatorCall::NextPush(demand, hello, waits) => {
                let pack = |push: Option<LocatedPush>| {
                    push.map(|it| (it.job, LinkedNotice::from(it.notice), pack(it.inputs)))
                };
                codec::encode(&Relayed::new(
                    coordinator.next_push(demand, hello, waits).await,
                    pack,
                ))
            }
        };
        (reply, attachment)
    }

    /// The name stays that of the certificate.
    fn hear(&self, status: WorkerStatus) {
        let mut known = self.worker.status.lock();
        *known = WorkerStatus { name: known.name, ..status };
    }
}
