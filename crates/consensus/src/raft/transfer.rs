//! Sends a snapshot in pieces, a few at a time, and puts them together at the other end.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt};
use openraft::raft::SnapshotResponse;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{LogId, SnapshotMeta, Types, Vote};
use crate::Member;
use crate::disk::SavedSnapshot;
use crate::peers::refusal::{Answer, Refusal};
use crate::peers::wire::Piece;
use crate::peers::wire::{Peers, Request};

const PIECE_BYTES: usize = 1 << 20;
const MAX_PIECES: u32 = 4096;
const PIECES_IN_FLIGHT: usize = 4;
/// How long a piece has at first. It has longer on a link that proves slow, and is not silent.
const PIECE_TIMEOUT: Duration = Duration::from_secs(5);
/// With the pieces in flight, this is a link of 3.5 kB a second.
const LONGEST_PIECE_TIMEOUT: Duration = Duration::from_mins(20);
/// A lost piece is sent again, or a large snapshot would never cross a lossy link.
const PIECE_ATTEMPTS: usize = 3;

pub(super) async fn send(
    peers: &Peers,
    to: &Member,
    vote: Vote,
    SavedSnapshot { meta, lineage, state }: SavedSnapshot,
) -> Answer<SnapshotResponse<Types>> {
    let pieces = state.len().div_ceil(PIECE_BYTES).max(1);
    let timeout = Mutex::new(least_timeout(peers));
    let sent = futures::stream::iter(0..pieces).map(|number| {
        let bytes = state.slice(number * PIECE_BYTES..state.len().min((number + 1) * PIECE_BYTES));
        send_piece(
            peers,
            to,
            Piece { vote, snapshot: meta.last_log_id, number: number as u32, bytes },
            &timeout,
        )
    });
    sent.buffered(PIECES_IN_FLIGHT).try_collect::<()>().await?;
    // The receiver must save and decode it all: allow for as little as 10 MB a second.
    let patience = least_timeout(peers) + Duration::from_millis(100) * pieces as u32;
    peers
        .ask(
            to,
            &Request::InstallSnapshot { vote, meta, lineage, length: state.len() as u64 },
            patience,
        )
        .await
}

/// A call needs a short limit only if nothing else would show that it is lost.
fn least_timeout(peers: &Peers) -> Duration {
    if peers.transport.notices_silence() { LONGEST_PIECE_TIMEOUT } else { PIECE_TIMEOUT }
}

/// The `timeout` is shared by all pieces, so that only the first few have to find it out.
async fn send_piece(
    peers: &Peers,
    to: &Member,
    piece: Piece,
    timeout: &Mutex<Duration>,
) -> Answer<()> {
    // This piece is refused at once, which shows whether this lane carries bytes at all.
    let empty = Request::SnapshotPiece(Piece { number: MAX_PIECES, bytes: Bytes::new(), ..piece });
    let (request, mut attempts) = (Request::SnapshotPiece(piece), 0);
    while attempts < PIECE_ATTEMPTS {
        let (patience, began) = (*timeout.lock(), Instant::now());
        let answer = peers.ask(to, &request, patience).await;
        let took = began.elapsed();
        let adapt =
            || *timeout.lock() = (took * 3).clamp(least_timeout(peers), LONGEST_PIECE_TIMEOUT);
        if !matches!(answer, Err(Refusal::Unreachable)) {
            adapt();
            return answer;
        }
        let may_be_slow = (patience..LONGEST_PIECE_TIMEOUT).contains(&took);
        if may_be_slow
            && !matches!(peers.ask::<()>(to, &empty, patience).await, Err(Refusal::Unreachable))
        {
            adapt();
        } else {
            attempts += 1;
        }
    }
    Err(Refusal::Unreachable)
}

/// The pieces of one snapshot: the latest, from the latest leader.
#[derive(Default)]
pub(crate) struct Incoming {
    source: Option<(Vote, Option<LogId>)>,
    pieces: BTreeMap<u32, Bytes>,
}

impl Incoming {
    pub(crate) fn add(&mut self, piece: Piece) -> Answer<()> {
        let source = Some((piece.vote, piece.snapshot));
        if source < self.source || piece.number >= MAX_PIECES || piece.bytes.len() > PIECE_BYTES {
            return Err(Refusal::OutOfOrder);
        }
        if source != self.source {
            *self = Self { source, pieces: BTreeMap::new() };
        }
        self.pieces.insert(piece.number, piece.bytes);
        Ok(())
    }

    pub(crate) fn take(&mut self, vote: Vote, meta: &SnapshotMeta, length: u64) -> Answer<Bytes> {
        let held: usize = self.pieces.values().map(Bytes::len).sum();
        if self.source != Some((vote, meta.last_log_id)) || held as u64 != length {
            return Err(Refusal::OutOfOrder);
        }
        let mut state = BytesMut::with_capacity(held);
        std::mem::take(&mut self.pieces)
            .into_values()
            .for_each(|piece| state.extend_from_slice(&piece));
        Ok(state.freeze())
    }
}
