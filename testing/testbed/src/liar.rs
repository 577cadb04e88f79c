//! A gateway in front of one coordinator, which lies to a client on its work stream too.

use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::time::Duration;

use coppice_market::{
    AccountView, Amount, Announcement, Claim, Delivery, GiveBack, LeaseOutcome, LeaseRecord,
    Receipt, Refusal,
};
use coppice_proof::{Address, Digest, ProofId};
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::{
    ApiError, BatchPiece, Call, Enclosure, Errand, JobInputs, Notice, ProofUpload, PushedInputs,
    Reply, SignedRequest, Wire, WorkReport, WorkUpdate, proto,
};
use futures::channel::mpsc;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tonic::body::Body;
use tonic::server::Grpc;
use tonic::transport::{Channel, Server, server::Connected};
use tonic::{Request, Response, Status, Streaming};
use tonic_prost::ProstCodec;
use tower::{ServiceExt, service_fn};

/// What a liar says that is not so.
#[derive(Clone, Copy)]
pub enum Lie {
    /// Rewrites each notice.
    Notices(fn(Notice) -> Vec<Notice>),
    /// Rewrites or withholds each push of inputs, and any notice that comes with it.
    Pushes(fn(PushedInputs) -> Option<PushedInputs>),
    /// Applies an order or a claim, and rewrites its receipt.
    Arrivals(fn(Receipt) -> Result<Receipt, Refusal>),
    /// Drops every proof, and says that it won.
    SwallowsProofs,
    /// Drops every proof, and says that it came too late. Only by calls.
    CallsProofsLate,
    /// Keeps every claim here, says that it was not needed, and tells of no lapse. Only by calls.
    KeepsClaims(&'static Mutex<Vec<SignedRequest>>),
    /// Keeps every give-back here, and says that it was applied. Only by calls.
    KeepsGiveBacks(&'static Mutex<Vec<SignedRequest>>),
    /// Drops every renewal of an offer, and says that it was applied. Only by calls.
    SwallowsRenewals,
    /// Gives these bytes for every final proof.
    FinalProof(&'static [u8]),
    /// Gives so many false bytes for every job's inputs.
    Inputs(usize),
    /// Sends true inputs ever more slowly: at each moment, the rest would take this much longer.
    DragsInputs(Duration),
    /// Sends one false byte with every offer, as its inputs.
    EnclosesInputs,
    /// Drops each announcement that this picks, and says that it was applied.
    SwallowsAnnouncements(fn(&Announcement) -> bool),
    /// Says that every account has no stake.
    HidesStake,
    /// Turns down every call of this method for good.
    Refuses(&'static str),
    /// Shows this each signed request that has a call of its own, with any bytes that follow. It drops those
    /// that this picks, and says that the network is unavailable.
    HoldsUp(fn(SignedRequest, Vec<u8>) -> bool),
}

/// How the prover's calls and inputs travel. Every lie is told on both roads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Road {
    /// On the work stream.
    Stream,
    /// Each in a call of its own.
    Calls,
}

impl Lie {
    /// Every offer names another prover in its task.
    pub const FALSE_TASK: Lie = Lie::Notices(|mut notice| {
        if let Notice::Offered(offer) = &mut notice {
            offer.task.prover = Address([7; 20]);
        }
        vec![notice]
    });

    /// Every offer is followed by its cancellation.
    pub const FALSE_CANCELLATION: Lie = Lie::Notices(|notice| {
        let Notice::Offered(offer) = &notice else { return vec![notice] };
        let record = LeaseRecord {
            height: 0,
            children: None,
            machine: None,
            lease: offer.lease,
            prover: offer.prover(),
            offered_at: offer.offered_at,
            term: None,
            ended_at: offer.offered_at,
            outcome: LeaseOutcome::Cancelled,
            proof: None,
        };
        vec![notice, Notice::Ended(record.into())]
    });

    /// Every claim is applied, and said not to be needed.
    pub const DENIED_CLAIM: Lie = Lie::Arrivals(|receipt| match receipt {
        Receipt::Leased { .. } => Ok(Receipt::NotNeeded),
        other => Ok(other),
    });

    /// Inputs are said to be pushed, and never are.
    pub const NO_PUSHES: Lie = Lie::Pushes(|_| None);

    /// Pushed inputs are false, and a notice has their digest.
    pub const FALSE_PUSHES: Lie = Lie::Pushes(|mut push| {
        push.inputs = false_inputs(100);
        push.notice.iter_mut().for_each(|it| it.input_digest = Some(push.inputs.digest()));
        Some(push)
    });

    /// Every notice names other children than it brings.
    pub const FALSE_CHILDREN: Lie = Lie::Pushes(|mut push| {
        push.notice.iter_mut().for_each(|it| it.task.children = Some([ProofId(Digest::ZERO); 2]));
        Some(push)
    });

    /// Every notice names its sibling's lease, under which an honest proof of its task would be a forgery.
    pub const SWAPPED_NOTICES: Lie = Lie::Pushes(|mut push| {
        let jobs = push.notice.iter_mut().map(|it| &mut it.lease.job);
        jobs.for_each(|job| job.position = job.position.sibling());
        Some(push)
    });

    /// Stands in front of `node`, and lies to whoever comes by the `incoming` connections.
    pub fn tell<Io>(
        self,
        road: Road,
        node: Channel,
        incoming: impl Stream<Item = io::Result<Io>> + Send + 'static,
    ) -> AbortOnDropHandle<()>
    where
        Io: AsyncRead + AsyncWrite + Connected + Unpin + Send + 'static,
    {
        let liar = service_fn(move |call| {
            let answer = answer((self, road), node.clone(), call);
            async { Ok::<_, Infallible>(answer.await) }
        });
        let serving = Server::builder().serve_with_incoming(liar, incoming);
        AbortOnDropHandle::new(tokio::spawn(async { serving.await.expect("it can serve") }))
    }
}

const WON: Receipt = Receipt::Delivered(LeaseOutcome::Won { reward: Amount(1) });

/// Tells `lie` on a work stream.
async fn relay_work(
    (lie, road): (Lie, Road),
    node: Channel,
    reports: Streaming<proto::WorkReport>,
) -> Result<Response<BoxStream<'static, Result<proto::WorkUpdate, Status>>>, Status> {
    let (swallow, swallowed) = mpsc::unbounded();
    let reports = reports.filter_map(move |report| {
        ready(report.ok().filter(|report| match (lie, Wire::from_wire(report.clone())) {
            (
                Lie::SwallowsProofs,
                Ok(WorkReport::Errand(Errand { number, call: Call::Deliver(_) })),
            ) => {
                let replies = vec![Reply { number, answer: Ok(WON) }];
                _ = swallow.unbounded_send(Ok(WorkUpdate { replies, ..WorkUpdate::default() }));
                false
            }
            _ => true,
        }))
    });
    let updates = CoordinatorClient::new(node).work(reports).await?.into_inner();
    let updates = updates.map_ok(move |update| {
        distort(lie, road, Wire::from_wire(update).expect("both ends are sound"))
    });
    Ok(Response::new(stream::select(updates, swallowed).map_ok(Wire::to_wire).boxed()))
}

async fn relay_pushes(
    rewrite: fn(PushedInputs) -> Option<PushedInputs>,
    node: Channel,
    call: http::Request<Body>,
) -> http::Response<Body> {
    let rewrite = move |push: proto::PushedInputs| {
        let push = rewrite(Wire::from_wire(push).expect("both ends are sound"));
        ready(Ok(push.map(Wire::<proto::PushedInputs>::to_wire)))
    };
    let relay = async |hello: Request<proto::SignedRequest>| {
        let pushes = CoordinatorClient::new(node.clone()).watch_inputs(hello).await?.into_inner();
        Ok(Response::new(pushes.try_filter_map(rewrite)))
    };
    Grpc::new(ProstCodec::default()).server_streaming(service_fn(relay), call).await
}

fn distort(lie: Lie, road: Road, mut update: WorkUpdate) -> WorkUpdate {
    if road == Road::Calls || matches!(lie, Lie::Refuses("GetInputs")) {
        update.enclosures.clear();
    }
    if let (Road::Calls, Some(Notice::Welcome(welcome))) = (road, update.notices.first_mut()) {
        welcome.max_errands = 0;
    }
    match lie {
        Lie::Notices(rewrite) => {
            update.notices = update.notices.drain(..).flat_map(rewrite).collect()
        }
        Lie::KeepsClaims(_) => update.notices.retain(|it| !matches!(it, Notice::Lapsed(_))),
        Lie::EnclosesInputs => {
            let enclosure = |notice: &Notice| {
                let Notice::Offered(offer) = notice else { return None };
                Some(Enclosure { job: offer.lease.job, inputs: false_inputs(1) })
            };
            update.enclosures = update.notices.iter().filter_map(enclosure).collect();
        }
        Lie::Arrivals(rewrite) => {
            for Reply { answer, .. } in &mut update.replies {
                *answer = answer.clone().and_then(|receipt| Ok(rewrite(receipt)?));
            }
        }
        Lie::SwallowsProofs
        | Lie::CallsProofsLate
        | Lie::Pushes(_)
        | Lie::KeepsGiveBacks(_)
        | Lie::SwallowsRenewals
        | Lie::FinalProof(_)
        | Lie::Inputs(_)
        | Lie::DragsInputs(_)
        | Lie::SwallowsAnnouncements(_)
        | Lie::HidesStake
        | Lie::HoldsUp(_)
        | Lie::Refuses(_) => {}
    }
    update
}

fn false_inputs(bytes: usize) -> JobInputs {
    JobInputs::Leaf(vec![7; bytes].into())
}

fn keeps_requests(lie: Lie) -> bool {
    use Lie::*;
    matches!(lie, KeepsClaims(_) | KeepsGiveBacks(_) | SwallowsRenewals | SwallowsAnnouncements(_))
}

/// Gives the receipt that `lie` makes up for a request that it does not pass on.
fn keep(lie: Lie, request: SignedRequest) -> Option<Receipt> {
    let network = request.network;
    match lie {
        Lie::KeepsClaims(kept) if request.open::<Claim>(network).is_ok() => {
            kept.lock().push(request);
            Some(Receipt::NotNeeded)
        }
        Lie::KeepsGiveBacks(kept) if request.open::<GiveBack>(network).is_ok() => {
            kept.lock().push(request);
            Some(Receipt::Applied)
        }
        Lie::SwallowsRenewals => {
            request.open::<Claim>(network).ok()?.request.is_renewal.then_some(Receipt::Applied)
        }
        Lie::SwallowsAnnouncements(picks) => {
            let announcement = request.open::<Announcement>(network).ok()?;
            picks(&announcement.request).then_some(Receipt::Applied)
        }
        _ => None,
    }
}

async fn answer(
    (lie, road): (Lie, Road),
    node: Channel,
    call: http::Request<Body>,
) -> http::Response<Body> {
    let stub = || CoordinatorClient::new(node.clone());
    match (lie, call.uri().path().rsplit('/').next().expect("both ends are sound")) {
        (Lie::Refuses(refused), method) if method == refused => {
            Status::from(ApiError::not_found("such thing")).into_http()
        }
        (Lie::HoldsUp(picks), "Send" | "SubmitBatch" | "UploadBlob") => {
            hold_up(picks, node, call).await
        }
        (_, "Work") => {
            let relay = |call: Request<_>| relay_work((lie, road), node.clone(), call.into_inner());
            Grpc::new(ProstCodec::default()).streaming(service_fn(relay), call).await
        }
        (Lie::Pushes(rewrite), "WatchInputs") => relay_pushes(rewrite, node, call).await,
        (Lie::Arrivals(rewrite), "Send") => {
            let relay = async |call: Request<proto::SignedRequest>| {
                let receipt = Receipt::from_wire(stub().send(call).await?.into_inner())
                    .expect("both ends are sound");
                Ok(Response::<proto::Receipt>::new(
                    rewrite(receipt).map_err(ApiError::from)?.to_wire(),
                ))
            };
            Grpc::new(ProstCodec::default()).unary(service_fn(relay), call).await
        }
        (_, "Send") if keeps_requests(lie) => {
            let relay = async |call: Request<proto::SignedRequest>| {
                let request = SignedRequest::from_wire(call.get_ref().clone());
                match keep(lie, request.expect("both ends are sound")) {
                    Some(receipt) => Ok(Response::new(receipt.to_wire())),
                    None => stub().send(call).await,
                }
            };
            Grpc::new(ProstCodec::default()).unary(service_fn(relay), call).await
        }
        (Lie::Inputs(bytes), "GetInputs") => {
            let spoil = |_: Request<proto::JobId>| async move {
                Ok(Response::<proto::JobInputs>::new(false_inputs(bytes).to_wire()))
            };
            Grpc::new(ProstCodec::default()).unary(service_fn(spoil), call).await
        }
        (Lie::SwallowsRenewals, "GetInputs") => {
            // Behind the inputs its answer would be so slow that the client asked another gateway.
            sleep(Duration::from_millis(500)).await;
            pass_on(node, call).await
        }
        (Lie::DragsInputs(left), "GetInputs") => drag(left, pass_on(node, call).await).await,
        (Lie::SwallowsProofs, "Deliver") => {
            let swallow = |_: Request<proto::ProofUpload>| async move {
                Ok(Response::<proto::Receipt>::new(WON.to_wire()))
            };
            Grpc::new(ProstCodec::default()).unary(service_fn(swallow), call).await
        }
        (Lie::CallsProofsLate, "Deliver") => {
            Grpc::new(ProstCodec::default()).unary(service_fn(call_late), call).await
        }
        (Lie::FinalProof(bytes), "GetFinalProof" | "WatchFinality") => {
            spoil_proof(bytes, node, call).await
        }
        (Lie::HidesStake, "GetAccount") => hide_stake(node, call).await,
        _ => pass_on(node, call).await,
    }
}

async fn hide_stake(node: Channel, call: http::Request<Body>) -> http::Response<Body> {
    let relay = async |call: Request<_>| {
        let account = CoordinatorClient::new(node.clone()).get_account(call).await?.into_inner();
        let account = AccountView::from_wire(account).expect("both ends are sound");
        Ok(Response::<proto::Account>::new(
            AccountView { stake: Amount::ZERO, ..account }.to_wire(),
        ))
    };
    Grpc::new(ProstCodec::default()).unary(service_fn(relay), call).await
}

async fn hold_up(
    picks: fn(SignedRequest, Vec<u8>) -> bool,
    node: Channel,
    call: http::Request<Body>,
) -> http::Response<Body> {
    let stub_unless_picked = |request, data| match picks(request, data) {
        true => Err(Status::unavailable("held up")),
        false => Ok(CoordinatorClient::new(node.clone())),
    };
    if call.uri().path().ends_with("Send") {
        let relay = async |call: Request<proto::SignedRequest>| {
            let request = Wire::from_wire(call.get_ref().clone()).expect("both ends are sound");
            stub_unless_picked(request, Vec::new())?.send(call).await
        };
        return Grpc::new(ProstCodec::default()).unary(service_fn(relay), call).await;
    }
    let is_upload = call.uri().path().ends_with("UploadBlob");
    let relay = async |call: Request<Streaming<proto::BatchPiece>>| {
        let pieces: Vec<_> = call.into_inner().try_collect().await?;
        let (mut request, mut data) = (None, Vec::new());
        for piece in pieces.clone() {
            match Wire::from_wire(piece).expect("both ends are sound") {
                BatchPiece::Request(signed) => request = Some(signed),
                BatchPiece::Chunk(chunk) => data.extend(chunk),
            }
        }
        let mut stub = stub_unless_picked(request.expect("both ends are sound"), data)?;
        match is_upload {
            true => stub.upload_blob(stream::iter(pieces)).await,
            false => stub.submit_batch(stream::iter(pieces)).await,
        }
    };
    Grpc::new(ProstCodec::default()).client_streaming(service_fn(relay), call).await
}

/// Gives these `bytes` in place of a final proof, whether that is fetched or pushed.
async fn spoil_proof(
    bytes: &'static [u8],
    node: Channel,
    call: http::Request<Body>,
) -> http::Response<Body> {
    if call.uri().path().ends_with("GetFinalProof") {
        let spoil = |_: Request<proto::BatchId>| async move {
            Ok(Response::new(proto::FinalProof { bytes: bytes.into() }))
        };
        return Grpc::new(ProstCodec::default()).unary(service_fn(spoil), call).await;
    }
    let spoil = move |update: proto::FinalityUpdate| proto::FinalityUpdate {
        proof: update.proof.and(Some(bytes.into())),
        ..update
    };
    let relay = async |call: Request<proto::FinalityQuery>| {
        let updates = CoordinatorClient::new(node.clone()).watch_finality(call).await?;
        Ok(updates.map(|updates| updates.map_ok(spoil)))
    };
    Grpc::new(ProstCodec::default()).server_streaming(service_fn(relay), call).await
}

async fn call_late(call: Request<proto::ProofUpload>) -> Result<Response<proto::Receipt>, Status> {
    let request = ProofUpload::from_wire(call.into_inner()).expect("both ends are sound").request;
    let delivery = request.open::<Delivery>(request.network).expect("both ends are sound");
    Err(ApiError::from(Refusal::LeaseExpired(delivery.request.lease)).into())
}

async fn pass_on(node: Channel, call: http::Request<Body>) -> http::Response<Body> {
    node.oneshot(call).await.unwrap_or_else(|_| Status::unavailable("").into_http())
}

/// Sends `answer` at such a rate that its rest would always take the time that is `left`.
async fn drag(left: Duration, answer: http::Response<Body>) -> http::Response<Body> {
    const PIECE_BYTES: usize = 1_000;
    let (head, body) = answer.into_parts();
    let body = body.collect().await.expect("both ends are sound");
    let (trailers, bytes) = (body.trailers().cloned(), body.to_bytes());
    let pieces = stream::iter((0..bytes.len()).step_by(PIECE_BYTES)).then(move |from| {
        let rest = bytes.slice(from..);
        async move {
            let piece = rest.slice(..rest.len().min(PIECE_BYTES));
            sleep(left.mul_f64(piece.len() as f64 / rest.len() as f64)).await;
            Frame::data(piece)
        }
    });
    let frames = pieces.chain(stream::iter(trailers.map(Frame::trailers))).map(Ok::<_, Status>);
    http::Response::from_parts(head, Body::new(StreamBody::new(frames)))
}
