//! The worker's end of a link: a remote [`Coordinator`], which it dials again whenever it is lost.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, FarmSize, Receipt};
use coppice_proof::{Address, JobId};
use coppice_protocol::{ApiError, JobInputs, NetworkId, SignedRequest, Wire, codec, proto};
use parking_lot::Mutex;
use prost::Message;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};

use super::notice::LinkedNotice;
use super::rpc::{Caller, End, Server};
use super::{CONNECT_TIMEOUT, COORDINATOR_TIMEOUT, REDIAL_INTERVAL};
use super::{CoordinatorCall, Greeting, Relayed, WorkerCall, hear, say};
use crate::blobs::Lookup;
use crate::{
    Answer, Coordinator, LocatedInputs, LocatedPush, Screening, Source, Worker, WorkerStatus,
};

/// The link that is up, or why there is none.
pub struct Uplink(Mutex<Result<Arc<Caller>, String>>);

impl Default for Uplink {
    fn default() -> Uplink {
        Uplink(Mutex::new(Err("the worker has only just started".into())))
    }
}

impl Uplink {
    /// Why the link is down, if it is.
    pub fn outage(&self) -> Option<String> {
        self.0.lock().as_ref().err().cloned()
    }

    /// Keeps a link up for `worker`, over the streams that `connect` gives.
    pub async fn run<Stream, Connecting>(
        &self,
        worker: Arc<dyn Worker>,
        network: NetworkId,
        mut connect: impl FnMut() -> Connecting,
    ) -> Infallible
    where
        Stream: AsyncRead + AsyncWrite + Unpin,
        Connecting: Future<Output = io::Result<Stream>>,
    {
        loop {
            let reason = match dial(connect(), &*worker, network).await {
                Ok(stream) => {
                    let end = End::new();
                    *self.0.lock() = Ok(end.caller.clone());
                    tracing::info!("linked to the coordinator");
                    end.run(stream, WorkerServer(worker.clone())).await.to_string()
                }
                Err(error) => error.to_string(),
            };
            if self.outage().as_ref() != Some(&reason) {
                tracing::warn!(reason, "no link to the coordinator; dialling again");
            }
            *self.0.lock() = Err(reason);
            sleep(REDIAL_INTERVAL).await;
        }
    }

    async fn call<T: DeserializeOwned>(
        &self,
        call: CoordinatorCall,
    ) -> Result<(T, Bytes), ApiError> {
        let down = || ApiError::unavailable("this worker has no link to its coordinator");
        let caller = self.0.lock().as_ref().ok().cloned().ok_or_else(down)?;
        caller.call(&call, Bytes::new()).await.ok_or_else(down)
    }
}

async fn dial<Stream: AsyncRead + AsyncWrite + Unpin>(
    connecting: impl Future<Output = io::Result<Stream>>,
    worker: &dyn Worker,
    network: NetworkId,
) -> io::Result<Stream> {
    let mut stream = timeout(CONNECT_TIMEOUT, connecting).await??;
    let greet = async {
        say(&mut stream, &Greeting::new(network, worker.status())).await?;
        hear::<Result<(), String>>(&mut stream).await
    };
    match timeout(COORDINATOR_TIMEOUT, greet).await?? {
        Some(Ok(())) => Ok(stream),
        Some(Err(reason)) => Err(io::Error::other(format!("refused: {reason}"))),
        None => Err(io::Error::other("the coordinator runs another version of Coppice")),
    }
}

#[async_trait]
impl Coordinator for Uplink {
    async fn recognize(&self, hello: SignedRequest) -> Option<(Address, FarmSize)> {
        self.call(CoordinatorCall::Recognize(hello)).await.ok()?.0
    }

    async fn is_revoked(&self, account: Address, signer: Address) -> bool {
        matches!(self.call(CoordinatorCall::IsRevoked { account, signer }).await, Ok((true, _)))
    }

    async fn screen_upload(
        &self,
        demand: Option<String>,
        request: SignedRequest,
    ) -> Result<Answer<Screening>, ApiError> {
        self.call::<Relayed<_>>(CoordinatorCall::ScreenUpload(demand, request)).await?.0.open(Some)
    }

    async fn received(
        &self,
        demand: Option<String>,
        request: SignedRequest,
        blob: Blob,
    ) -> Result<Answer<Receipt>, ApiError> {
        let call = CoordinatorCall::Received(demand, request, blob);
        self.call::<Relayed<_>>(call).await?.0.open(Some)
    }

    async fn inputs(
        &self,
        demand: Option<String>,
        job: JobId,
        has_room: bool,
    ) -> Result<Answer<LocatedInputs>, ApiError> {
        let (reply, inputs) =
            self.call::<Relayed<_>>(CoordinatorCall::Inputs(demand, job, has_room)).await?;
        reply.open(|located| unpack(located, inputs))
    }

    async fn next_push(
        &self,
        demand: Option<String>,
        hello: SignedRequest,
        waits: bool,
    ) -> Result<Answer<Option<LocatedPush>>, ApiError> {
        let call = CoordinatorCall::NextPush(demand, hello, waits);
        let (reply, inputs) = self.call::<Relayed<Option<(_, LinkedNotice, _)>>>(call).await?;
        reply.open(|push| {
            let Some((job, notice, located)) = push else { return Some(None) };
            Some(Some(LocatedPush { job, inputs: unpack(located, inputs)?, notice: notice.into() }))
        })
    }
}

fn unpack((blobs, size): (Vec<(Blob, Vec<Source>)>, u64), inputs: Bytes) -> Option<LocatedInputs> {
    let inputs = match inputs.is_empty() {
        true => None,
        false => Some(JobInputs::from_wire(proto::JobInputs::decode(inputs).ok()?).ok()?),
    };
    Some(LocatedInputs { inputs, blobs, size })
}

struct WorkerServer(Arc<dyn Worker>);

impl Server for WorkerServer {
    const TIMEOUT: Duration = COORDINATOR_TIMEOUT;

    type Call = WorkerCall;

    async fn answer(&self, call: WorkerCall, attachment: Bytes) -> (Bytes, Bytes) {
        let worker = &self.0;
        let reply = match call {
            WorkerCall::Fetch(blob, whence) => {
                codec::encode(&worker.fetch(blob, whence.with(attachment)).await)
            }
            WorkerCall::Store(blob, whence, until) => {
                codec::encode(&worker.store(blob, whence.with(attachment), until).await)
            }
            WorkerCall::Check(blob, whence, task) => {
                let task = Box::new((*task).into());
                codec::encode(&worker.check(blob, whence.with(attachment), task).await)
            }
            WorkerCall::CheckSpan(blob, whence, task) => {
                codec::encode(&worker.check(blob, whence.with(attachment), task).await)
            }
            WorkerCall::Push(blob, to, lane) => codec::encode(&worker.push(blob, to, lane).await),
            WorkerCall::Read(blob, range) => {
                return match worker.read(blob, range).await {
                    Lookup::Held(bytes) => (codec::encode(&true), bytes),
                    Lookup::Absent => (codec::encode(&false), Bytes::new()),
                    Lookup::Unknown => (codec::encode(&false), Bytes::from_static(b"?")),
                };
            }
            WorkerCall::Sweep(sweep) => codec::encode(&worker.sweep(sweep).await),
            WorkerCall::Introduce(peers) => codec::encode(&worker.introduce(peers).await),
            WorkerCall::KeepWarm => codec::encode(&worker.keep_warm().await),
        };
        (reply, Bytes::new())
    }

    fn status(&self) -> Option<WorkerStatus> {
        Some(self.0.status())
    }
}
