//! Attacks that start calls and do not see them through.

use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use coppice_market::{Blob, Submission, Timestamp};
use coppice_proof::{BatchId, Digest, Sequence};
use coppice_protocol::{BatchPiece, LedgerQuery, Member, SignedRequest, Wire, proto};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::line::{Line, declare, frame};
use super::{JUNK, Plot};

const WINDOW: u32 = 64 << 10;
const DRIP_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn reset(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    loop {
        let calls =
            try_join_all((0..100).map(|_| line.begin("GetMarket", declare(0, &[])))).await?;
        // A call that is reset before it has left is never sent.
        sleep(Duration::from_millis(1)).await;
        drop(calls);
        plot.blow();
    }
}

pub(super) async fn dribble(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    let methods = ["Send", "Deliver", "SubmitBatch", "Work"].repeat(4);
    let drip = |method| drip(plot, &line, method, declare(4_000, &[]), Bytes::from(vec![JUNK]));
    try_join_all(methods.into_iter().map(drip)).await.map(drop)
}

pub(super) async fn hoard(plot: &Plot, victim: &Member) -> Result<()> {
    let submission = Submission {
        rewind: None,
        start: None,
        tree: None,
        batch: BatchId::new(plot.rollup, Sequence(0)),
        data: Blob { digest: Digest::ZERO, size: plot.max_batch_bytes },
        sealed_at: Timestamp(0),
        max_fee: None,
        label: None,
    };
    let request =
        SignedRequest::new(&plot.insider, plot.network, plot.insider.address(), submission);
    let piece = |piece: BatchPiece| frame(&Wire::<proto::BatchPiece>::to_wire(piece));
    let (start, chunk) =
        (piece(BatchPiece::Request(request)), piece(BatchPiece::Chunk(vec![JUNK].into())));
    drip(plot, &Line::open(victim, WINDOW).await?, "SubmitBatch", start, chunk).await
}

/// Sends `start`, and then a `drop` now and then until the node loses patience.
async fn drip(plot: &Plot, line: &Line, method: &str, start: Bytes, drop: Bytes) -> Result<()> {
    let (mut response, mut body) = line.begin(method, start).await?;
    while timeout(DRIP_INTERVAL, &mut response).await.is_err() {
        body.send_data(drop.clone(), false)?;
        plot.blow();
    }
    bail!("the node ended the call")
}

pub(super) async fn never_read(plot: &Plot, victim: &Member) -> Result<()> {
    let (line, mut unread) = (Line::open(victim, 0).await?, Vec::new());
    let query = frame(&Wire::<proto::LedgerQuery>::to_wire(LedgerQuery::default()));
    loop {
        for method in ["GetLedger", "FollowLedger"] {
            unread.push(line.call(method, query.clone()).await?);
            plot.blow();
        }
    }
}
