//! Attacks made of whole calls, many at a time.

use std::future::poll_fn;

use anyhow::{Context, Result};
use bytes::Bytes;
use coppice_market::{
    Announcement, Blob, Delivery, Instruction, LeaseId, Order, Registration, Span, Submission,
    Timestamp,
};
use coppice_proof::{
    BatchId, Depth, Digest, JobId, Position, Sequence, StandInSettings, State, Transactions, Work,
};
use coppice_protocol::{
    Action, BatchPiece, Call, Errand, Hello, Key, LedgerQuery, MAX_STREAM_CALL_PROOF_BYTES, Member,
    ProofUpload, SignedRequest, Wire, WorkReport, proto,
};
use futures::future::try_join_all;
use tokio::task::JoinSet;

use super::line::{Line, declare, frame};
use super::{JUNK, Plot};

const WINDOW: u32 = 64 << 10;
const CALLS_AT_ONCE: usize = 16;
const PROOF_BYTES: usize = 2 << 20;
const BLOATED_STREAMS: usize = 500;
const BLOATED_BYTES: usize = 256 << 10;

fn sign(plot: &Plot, key: &Key, action: impl Into<Action>) -> SignedRequest {
    SignedRequest::new(key, plot.network, key.address(), action)
}

fn announcement(serial: u64) -> Announcement {
    Announcement::new(serial, 0, Vec::new())
}

fn first_order() -> Order {
    Order { nonce: 0, id: None, instruction: Instruction::Faucet }
}

/// Calls `method` for ever, with the `message` for each blow's number.
async fn hammer(
    plot: &Plot,
    line: &Line,
    method: &str,
    message: impl Fn(u64) -> Bytes,
) -> Result<()> {
    let caller = async |_| -> Result<()> {
        loop {
            drop(line.call(method, message(plot.blow())).await?);
        }
    };
    try_join_all((0..CALLS_AT_ONCE).map(caller)).await.map(drop)
}

async fn send(plot: &Plot, line: &Line, request: impl Fn(u64) -> SignedRequest) -> Result<()> {
    let message = |blow| frame(&Wire::<proto::SignedRequest>::to_wire(request(blow)));
    hammer(plot, line, "Send", message).await
}

pub(super) async fn announce_free_keys(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    let _work = line.call("Work", hello(plot, &Key::random())).await?;
    send(plot, &line, |_| sign(plot, &Key::random(), announcement(1))).await
}

pub(super) async fn announce_with_stake(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    let _work = line.call("Work", hello(plot, &plot.insider)).await?;
    send(plot, &line, |blow| sign(plot, &plot.insider, announcement(blow))).await
}

/// It sends as fast as the node will read, whatever its welcome allowed.
pub(super) async fn pour_stream_calls(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    let (response, mut reports) = line.begin("Work", hello(plot, &plot.insider)).await?;
    let read = read_on(response.await?.into_body());
    let junk = junk_upload(plot, &plot.insider, MAX_STREAM_CALL_PROOF_BYTES);
    let pour = async {
        loop {
            let number = plot.blow();
            let call = match number % 2 {
                0 => Call::Send(sign(plot, &plot.insider, announcement(number))),
                _ => Call::Deliver(junk.clone()),
            };
            let report: proto::WorkReport = WorkReport::Errand(Errand { number, call }).to_wire();
            let message = frame(&report);
            reports.reserve_capacity(message.len());
            while reports.capacity() < message.len() {
                poll_fn(|context| reports.poll_capacity(context)).await.context("it closed")??;
            }
            reports.send_data(message, false)?;
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        ended = read => ended,
        ended = pour => ended,
    }
}

fn hello(plot: &Plot, key: &Key) -> Bytes {
    frame(&Wire::<proto::WorkReport>::to_wire(WorkReport::Hello(sign(plot, key, Hello::default()))))
}

pub(super) async fn drain_faucet(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    send(plot, &line, |_| sign(plot, &Key::random(), first_order())).await
}

pub(super) async fn replay(plot: &Plot, victim: &Member) -> Result<()> {
    let (line, order) =
        (Line::open(victim, WINDOW).await?, sign(plot, &plot.insider, first_order()));
    send(plot, &line, |_| order.clone()).await
}

fn junk_upload(plot: &Plot, key: &Key, size: usize) -> ProofUpload {
    let batch = BatchId::new(plot.rollup, Sequence(0));
    let lease = LeaseId { job: JobId { batch, position: Position::leaf(0) }, attempt: 0 };
    let delivery = Delivery {
        lease,
        terms: None,
        proof: Blob { digest: Digest::ZERO, size: size as u64 },
        children: None,
    };
    ProofUpload { request: sign(plot, key, delivery), proof: vec![JUNK; size].into() }
}

pub(super) async fn send_huge_messages(plot: &Plot, victim: &Member) -> Result<()> {
    let upload = junk_upload(plot, &Key::random(), PROOF_BYTES);
    let signed = frame(&Wire::<proto::ProofUpload>::to_wire(upload));
    let junk = &signed[signed.len() - (64 << 10)..];
    let messages = [declare(PROOF_BYTES, junk), declare(u32::MAX as usize, junk), signed];
    let line = Line::open(victim, WINDOW).await?;
    hammer(plot, &line, "Deliver", |blow| messages[blow as usize % 3].clone()).await
}

pub(super) async fn send_junk_with_stake(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    let _work = line.call("Work", hello(plot, &plot.insider)).await?;
    let hello: proto::SignedRequest = sign(plot, &plot.insider, Hello::default()).to_wire();
    let _attendance = line.call("Attend", frame(&hello)).await?;
    let upload: proto::ProofUpload = junk_upload(plot, &plot.insider, PROOF_BYTES).to_wire();
    let upload = frame(&upload);
    hammer(plot, &line, "Deliver", |_| upload.clone()).await
}

pub(super) async fn rewind(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    let query = frame(&Wire::<proto::LedgerQuery>::to_wire(LedgerQuery::default()));
    let reader = async |_| -> Result<()> {
        loop {
            line.call("FollowLedger", query.clone()).await?.data().await.context("it ended")??;
            plot.blow();
        }
    };
    try_join_all((0..CALLS_AT_ONCE).map(reader)).await.map(drop)
}

/// Each job is a day's work, so a batch costs more than the faucet gives.
pub(super) async fn submit_unpaid(plot: &Plot, victim: &Member) -> Result<()> {
    let (line, pauper) = (Line::open(victim, WINDOW).await?, Key::from_seed(b"pauper"));
    let (rollup, day) = ("pauper".parse()?, Work(86_400_000));
    let instruction = Instruction::Register(Registration {
        name: rollup,
        profile: StandInSettings::new(day, day).profile(Depth::DEFAULT),
        start: State(Digest::ZERO),
        window: Span::seconds(600),
        backlog_limit: 1,
        thrifty: false,
    });
    for order in [first_order(), Order { nonce: 1, id: None, instruction }] {
        let request: proto::SignedRequest = sign(plot, &pauper, order).to_wire();
        drop(line.call("Send", frame(&request)).await?);
    }
    let data = Transactions::new(["unpaid"])?.bytes().clone();
    let batch = BatchId::new(rollup, Sequence(0));
    let submission = Submission {
        batch,
        data: Blob::of(&data),
        sealed_at: Timestamp(0),
        rewind: None,
        start: None,
        tree: None,
        max_fee: None,
        label: None,
    };
    let pieces = [BatchPiece::Request(sign(plot, &pauper, submission)), BatchPiece::Chunk(data)];
    let upload = pieces.map(|piece| frame(&Wire::<proto::BatchPiece>::to_wire(piece)));
    let upload = Bytes::from(upload.concat());
    hammer(plot, &line, "SubmitBatch", |_| upload.clone()).await
}

pub(super) async fn bloat(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    let (response, _reports) = line.begin("Work", hello(plot, &plot.insider)).await?;
    let mut readers = JoinSet::new();
    readers.spawn(read_on(response.await?.into_body()));
    let (unended, mut open) = (declare(BLOATED_BYTES + 1, &vec![JUNK; BLOATED_BYTES]), Vec::new());
    for _ in 0..BLOATED_STREAMS {
        let (response, mut reports) = line.begin("Work", hello(plot, &Key::random())).await?;
        readers.spawn(read_on(response.await?.into_body()));
        reports.send_data(unended.clone(), false)?;
        open.push(reports);
        plot.blow();
    }
    readers.join_next().await.expect("there are hundreds")?
}

async fn read_on(mut updates: h2::RecvStream) -> Result<()> {
    loop {
        let bytes = updates.data().await.context("the stream ended")??;
        updates.flow_control().release_capacity(bytes.len())?;
    }
}
