//! Attacks made of whole calls, many at a time.

use anyhow::Result;
use bytes::Bytes;
use coppice_market::{Announcement, Blob, Delivery, Instruction, LeaseId, Order};
use coppice_proof::{BatchId, Digest, JobId, Position, Sequence};
use coppice_protocol::{
    Action, Hello, Key, Member, ProofUpload, SignedRequest, Wire, WorkReport, proto,
};
use futures::future::try_join_all;

use super::line::{Line, declare, frame};
use super::{JUNK, Plot};

const WINDOW: u32 = 64 << 10;
const CALLS_AT_ONCE: usize = 16;
const PROOF_BYTES: usize = 2 << 20;

fn sign(plot: &Plot, key: &Key, action: impl Into<Action>) -> SignedRequest {
    SignedRequest::new(key, plot.network, key.address(), action)
}

fn announcement(serial: u64) -> Announcement {
    Announcement { serial, slots: 0, systems: Vec::new() }
}

fn first_order() -> Order {
    Order { nonce: 0, instruction: Instruction::Faucet }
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

fn hello(plot: &Plot, key: &Key) -> Bytes {
    frame(&Wire::<proto::WorkReport>::to_wire(WorkReport::Hello(sign(plot, key, Hello {}))))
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

pub(super) async fn send_huge_messages(plot: &Plot, victim: &Member) -> Result<()> {
    let batch = BatchId { rollup: plot.rollup, sequence: Sequence(0) };
    let lease = LeaseId { job: JobId { batch, position: Position::leaf(0) }, attempt: 0 };
    let delivery = Delivery {
        lease,
        terms: None,
        proof: Blob { digest: Digest::ZERO, size: PROOF_BYTES as u64 },
    };
    let request = sign(plot, &Key::random(), delivery);
    let upload = ProofUpload { request, proof: vec![JUNK; PROOF_BYTES].into() };
    let signed = frame(&Wire::<proto::ProofUpload>::to_wire(upload));
    let junk = &signed[signed.len() - (64 << 10)..];
    let messages = [declare(PROOF_BYTES, junk), declare(u32::MAX as usize, junk), signed];
    let line = Line::open(victim, WINDOW).await?;
    hammer(plot, &line, "Deliver", |blow| messages[blow as usize % 3].clone()).await
}
