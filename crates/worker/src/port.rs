//! The public `Worker` service: long proofs, inputs and witnesses, which no coordinator carries.
//!
//! A stranger may only `Attend`, or begin an upload. The coordinator judges the signed request, and the
//! connection of a staked prover, or of an operator whose bytes are awaited, becomes a regular.
//! Every answer about the market is the coordinator's, and names its era.
//! A failure of the worker's own names no era, which tells the client to use the coordinator's port.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use axum::Router;
use bytes::Bytes;
use coppice_admission::http::{
    Handler, Intake, Outbox, SMALL_MESSAGE_BYTES, echo_ballast, open_upload, read_chunks,
};
use coppice_admission::{CALL, Class, Role, Visitor};
use coppice_market::Receipt;
use coppice_proof::JobId;
use coppice_protocol::proto::worker_server::{self, WorkerServer};
use coppice_protocol::tcp::BALLAST_BYTES;
use coppice_protocol::{
    ApiError, JobInputs, MAX_ENCLOSED_BYTES, PULSE, ProofUpload, PushedInputs, SignedRequest, Wire,
    era_header, held_header, proto, release,
};
use coppice_telemetry::Monitored;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use hyper::body::Incoming;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tonic::body::Body;
use tonic::{Request, Response, Status, Streaming};
use tower::ServiceExt;

use crate::{
    Answer, Cargo, Coordinator, Hop, LocalWorker, LocatedInputs, LocatedPush, Origin, Process,
    Screening,
};

/// The memory for uploads that have come whole, and that the market has yet to decide.
const UNDECIDED_BYTES: usize = 1 << 30;
/// What a question costs on top of its call, unless the market has a use for the answer. The
/// coordinator has had to recover a signer, and one coordinator serves the ports of many workers.
const REFUSAL_COST: u64 = 7 * CALL;
/// A worker sees no offers, which pay for a prover's bytes on a coordinator's port. So a prover pays
/// for one in so many of its useful bytes. That allows one source about 1 GB/s.
const DISCOUNT: u64 = 16;

/// Answers the calls on a worker's public port.
pub struct Port {
    process: Arc<Process>,
    probes: Router,
    undecided: Arc<Semaphore>,
}

impl Port {
    /// What the public port of this `process` answers.
    pub fn new(process: Arc<Process>) -> Port {
        let probes = coppice_telemetry::routes(process.clone());
        Port { process, probes, undecided: Semaphore::new(UNDECIDED_BYTES).into() }
    }
}

impl Handler for Port {
    /// Makes a regular a stranger again, if the key that vouched for it has been revoked.
    fn review(&self, visitor: &Arc<Visitor>) {
        let Some((account, signer)) = visitor.voucher_to_review() else { return };
        let (process, visitor) = (self.process.clone(), visitor.clone());
        tokio::spawn(async move {
            if process.uplink.is_revoked(account, signer).await {
                visitor.demote();
            }
        });
    }

    async fn grpc(
        &self,
        outbox: Arc<Outbox>,
        request: hyper::Request<Incoming>,
    ) -> hyper::Response<Body> {
        if let Err(refusal) = release::check_caller(request.headers()) {
            return Status::from(refusal).into_http();
        }
        let demand = request.headers().get(era_header::NAME);
        let call = Arc::new(Call {
            process: self.process.clone(),
            undecided: self.undecided.clone(),
            demand: demand.map(|it| it.to_str().unwrap_or_default().into()),
            era: OnceLock::new(),
            outbox,
        });
        let limit = match request.uri().path().rsplit('/').next() {
            Some("Deliver") if call.is_regular() => self.process.max_request_bytes(),
            Some("UploadBlob") => self.process.max_request_bytes(),
            Some("Warm") => SMALL_MESSAGE_BYTES + BALLAST_BYTES,
            _ => SMALL_MESSAGE_BYTES,
        };
        let request = request.map(|body| Intake::timed(body, call.outbox.visitor.clone()));
        let server = WorkerServer::from_arc(call.clone()).max_decoding_message_size(limit);
        let Ok(mut response) = server.oneshot(request).await;
        if let Some(era) = call.era.get().and_then(|era| era.parse().ok()) {
            response.headers_mut().insert(era_header::NAME, era);
        }
        response
    }

    async fn web(&self, _: Arc<Outbox>, request: hyper::Request<Body>) -> hyper::Response<Body> {
        let Ok(response) = self.probes.clone().oneshot(request).await;
        response.map(Body::new)
    }
}

/// One call, and the connection that pays for it.
struct Call {
    process: Arc<Process>,
    undecided: Arc<Semaphore>,
    outbox: Arc<Outbox>,
    /// The client's [`era_header`].
    demand: Option<String>,
    /// The coordinator's, once the answer is the coordinator's.
    era: OnceLock<String>,
}

/// Fails unless this worker takes the calls of `visitor` just now.
fn check_open(process: &Process, visitor: &Visitor) -> Result<(), ApiError> {
    process.readiness().map_err(ApiError::unavailable)?;
    let refusal = || ApiError::unavailable("a worker serves only staked provers that attend it");
    (visitor.class() == Class::Regular).then_some(()).ok_or_else(refusal)
}

/// A link carries only short requests.
fn check_length(request: &SignedRequest) -> Result<(), ApiError> {
    let is_short = request.payload.len() <= SMALL_MESSAGE_BYTES;
    is_short.then_some(()).ok_or_else(|| ApiError::unavailable("no signed request is so long"))
}

/// Fills in the blobs that the coordinator left out. Each is checked against its digest.
async fn complete(
    worker: &LocalWorker,
    located: LocatedInputs,
    cargo: Cargo,
) -> Result<JobInputs, ApiError> {
    let mut inputs = located.inputs.ok_or_else(|| ApiError::unavailable("no inputs came"))?;
    let pull = |(blob, sources)| worker.obtain(blob, Origin::Pulled(sources, cargo.lane()));
    let pulled = try_join_all(located.blobs.into_iter().map(pull));
    let pulled =
        worker.hops.time(Some(cargo), Hop::Gather, pulled).await.map_err(ApiError::unavailable)?;
    inputs.blobs_mut().into_iter().zip(pulled).for_each(|(gap, bytes)| *gap = bytes);
    Ok(inputs)
}

/// One machine's stream of pushed inputs.
struct Pushes {
    process: Arc<Process>,
    outbox: Arc<Outbox>,
    hello: SignedRequest,
}

impl Pushes {
    async fn next(self) -> Result<Option<(LocatedPush, Pushes)>, ApiError> {
        loop {
            check_open(&self.process, &self.outbox.visitor)?;
            let answer = self.process.uplink.next_push(None, self.hello.clone(), true).await?;
            if let Some(push) = answer.outcome? {
                return Ok(Some((push, self)));
            }
        }
    }

    /// The prover fetches any inputs that cannot be read.
    fn read(self) -> impl Stream<Item = Result<proto::PushedInputs, ApiError>> {
        let (process, outbox) = (self.process.clone(), self.outbox.clone());
        let visitor = outbox.visitor.clone();
        let read = move |LocatedPush { job, inputs, notice }| {
            let (process, visitor, size) = (process.clone(), visitor.clone(), inputs.size);
            (size, async move {
                let inputs = complete(&process.worker, inputs, Cargo::PushedInputs).await?;
                visitor.credit(size - size / DISCOUNT);
                process.input_reads.inc();
                Ok(PushedInputs { job, inputs, notice }.to_wire())
            })
        };
        outbox.blob_reads(stream::try_unfold(self, Pushes::next).map_ok(read))
    }
}

impl Call {
    fn is_regular(&self) -> bool {
        self.outbox.visitor.class() == Class::Regular
    }

    async fn recognize(&self, hello: SignedRequest) -> Result<(), ApiError> {
        let (visitor, signer) = (&self.outbox.visitor, hello.signer);
        visitor.charge(REFUSAL_COST).await;
        if let Some((account, farm)) = self.process.uplink.recognize(hello).await {
            visitor.note_voucher(account, signer);
            visitor.promote(account, Role::Prover, || farm);
        }
        check_open(&self.process, visitor)
    }

    /// Reads the chunks of a program or a witness, if the market awaits them. Says for how long it has had them all.
    async fn take_blob(
        &self,
        pieces: Streaming<proto::BatchPiece>,
    ) -> Result<(Receipt, Duration), ApiError> {
        let (visitor, (request, chunks)) = (&self.outbox.visitor, open_upload(pieces).await?);
        check_length(&request)?;
        self.process.readiness().map_err(ApiError::unavailable)?;
        visitor.charge(REFUSAL_COST).await;
        let Answer { era, outcome } =
            self.process.uplink.screen_upload(self.demand.clone(), request.clone()).await?;
        match outcome {
            Ok(Screening::Awaited(blob, account, farm)) => {
                visitor.promote(account, Role::Operator, || farm);
                let bytes = read_chunks(chunks, blob).await?;
                let came_at = Instant::now();
                let receipt = self.upload(request, bytes, ApiError::busy).await?;
                visitor.credit(REFUSAL_COST);
                self.process.blob_uploads.inc();
                Ok((receipt, came_at.elapsed()))
            }
            // Anybody can repeat an upload that was applied, so that earns no credit.
            Ok(Screening::Answered(receipt)) => {
                Ok((receipt, Duration::ZERO)).inspect(|_| _ = self.era.set(era))
            }
            Err(refusal) => self.conclude(era, 0, Err(refusal)),
        }
    }

    async fn upload(
        &self,
        request: SignedRequest,
        bytes: Bytes,
        if_full: fn(&'static str) -> ApiError,
    ) -> Result<Receipt, ApiError> {
        let (process, demand) = (self.process.clone(), self.demand.clone());
        let (token, size) = (process.uploads.token(), bytes.len());
        check_open(&process, &self.outbox.visitor)?;
        check_length(&request)?;
        let share = self.undecided.clone().try_acquire_many_owned((size as u64 + CALL) as u32);
        let share = share.map_err(|_| if_full("this worker has too many uploads in hand"))?;
        drop(self.outbox.visitor.charge(REFUSAL_COST));
        // A proof that has come whole saves its bond, even if its caller then gives up.
        let decision = tokio::spawn(async move {
            let content = process.worker.hash(bytes).await;
            let blob = content.blob();
            let _held = (token, share, process.worker.stage(content));
            process.uplink.received(demand, request, blob).await
        });
        let Answer { era, outcome } = decision.await.map_err(ApiError::unavailable)??;
        self.conclude(era, size as u64, outcome)
    }

    async fn download(&self, job: JobId) -> Result<JobInputs, ApiError> {
        check_open(&self.process, &self.outbox.visitor)?;
        drop(self.outbox.visitor.charge(REFUSAL_COST));
        let _short_inputs = self.outbox.visitor.hold(2 * MAX_ENCLOSED_BYTES);
        let (process, demand) = (self.process.clone(), self.demand.clone());
        let mut answer = process.uplink.inputs(demand.clone(), job, false).await?;
        let (size, is_withheld) = match answer.outcome {
            Ok(LocatedInputs { size, ref inputs, .. }) => (size, inputs.is_none()),
            Err(refusal) => return self.conclude(answer.era, 0, Err(refusal)),
        };
        let read = async move {
            if is_withheld {
                answer = process.uplink.inputs(demand, job, true).await?;
            }
            match answer.outcome {
                Ok(located) => Ok((
                    answer.era,
                    Ok(complete(&process.worker, located, Cargo::FetchedInputs).await?),
                )),
                Err(refusal) => Ok((answer.era, Err(refusal))),
            }
        };
        let (era, outcome) = self.outbox.blob_read(size, read).await?;
        self.conclude(era, size, outcome).inspect(|_| _ = self.process.input_reads.inc())
    }

    /// Passes the coordinator's `outcome` on. A success earns the discount on its `size` in bytes.
    fn conclude<T>(
        &self,
        era: String,
        size: u64,
        outcome: Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        _ = self.era.set(era);
        outcome.inspect(|_| self.outbox.visitor.credit(REFUSAL_COST + size - size / DISCOUNT))
    }
}

#[async_trait]
impl worker_server::Worker for Call {
    type AttendStream = BoxStream<'static, Result<(), Status>>;
    type WarmStream = BoxStream<'static, Result<proto::Ballast, Status>>;
    type WatchInputsStream = BoxStream<'static, Result<proto::PushedInputs, Status>>;

    async fn attend(
        &self,
        hello: Request<proto::SignedRequest>,
    ) -> Result<Response<Self::AttendStream>, Status> {
        self.recognize(Wire::from_wire(hello.into_inner())?).await?;
        let start = (self.process.clone(), self.outbox.visitor.clone());
        let pulses = stream::try_unfold(start, async |(process, visitor)| {
            sleep(PULSE).await;
            check_open(&process, &visitor).map(|()| Some(((), (process, visitor))))
        });
        Ok(Response::new(stream::iter([Ok(())]).chain(pulses).err_into().boxed()))
    }

    async fn deliver(
        &self,
        upload: Request<proto::ProofUpload>,
    ) -> Result<Response<proto::Receipt>, Status> {
        let ProofUpload { request, proof } = Wire::from_wire(upload.into_inner())?;
        // A busy worker would keep its prover, and only the coordinator's own port can set the proof aside.
        let receipt = self.upload(request, proof, ApiError::unavailable).await?;
        self.process.deliveries.inc();
        Ok(Response::new(receipt.to_wire()))
    }

    async fn upload_blob(
        &self,
        pieces: Request<Streaming<proto::BatchPiece>>,
    ) -> Result<Response<proto::Receipt>, Status> {
        let (receipt, held) = self.take_blob(pieces.into_inner()).await?;
        let mut answer = Response::new(receipt.to_wire());
        held_header::write(answer.metadata_mut(), held);
        Ok(answer)
    }

    async fn watch_inputs(
        &self,
        hello: Request<proto::SignedRequest>,
    ) -> Result<Response<Self::WatchInputsStream>, Status> {
        let (process, outbox) = (self.process.clone(), self.outbox.clone());
        let hello: SignedRequest = Wire::from_wire(hello.into_inner())?;
        check_open(&process, &outbox.visitor)?;
        drop(outbox.visitor.charge(REFUSAL_COST));
        let answer = process.uplink.next_push(self.demand.clone(), hello.clone(), false).await?;
        self.conclude(answer.era, 0, answer.outcome)?;
        Ok(Response::new(Pushes { process, outbox, hello }.read().err_into().boxed()))
    }

    async fn warm(
        &self,
        ballast: Request<Streaming<proto::Ballast>>,
    ) -> Result<Response<Self::WarmStream>, Status> {
        Ok(Response::new(echo_ballast(&self.outbox.visitor, ballast.into_inner())?))
    }

    async fn get_inputs(
        &self,
        job: Request<proto::JobId>,
    ) -> Result<Response<proto::JobInputs>, Status> {
        Ok(Response::new(self.download(Wire::from_wire(job.into_inner())?).await?.to_wire()))
    }
}
