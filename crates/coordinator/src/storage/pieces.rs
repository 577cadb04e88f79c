//! Downloads that end over any line that carries bytes.
//!
//! What does not come whole in time comes from one peer, in *pieces*. A piece's length follows the
//! time that the last one took, so downloads that share a line need not know of each other.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use coppice_market::Rules;
use coppice_proof::Address;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{Instant, timeout};

use super::peers::{Neighbours, PROBE_PATIENCE, Request};

/// Repair has 64 downloads at once, which then need 4 kB a second together.
const LEAST_PIECE_BYTES: usize = 1 << 10;
const MOST_PIECE_BYTES: usize = 1 << 20;
/// The time that a piece should take. It is long beside any round trip.
const PIECE_TIME: Duration = Duration::from_secs(2);
/// An answer that is lost holds its download up for this long, even if the path has healed.
const PIECE_PATIENCE: Duration = Duration::from_secs(15);
/// After this long another holder is asked as well, since it may be the peer that is slow, and not the line.
const HEAD_START: Duration = Duration::from_secs(60);

impl Neighbours {
    /// The first bytes from `peers` that pass the `check`. `request` names them, and they may have to
    /// queue behind so many that are `on_the_way`.
    pub(super) async fn download<T, F: Future<Output = Option<T>>>(
        &self,
        peers: Vec<Address>,
        request: &Request,
        on_the_way: u64,
        check: impl Fn(Address, Bytes) -> F,
    ) -> Option<T> {
        let (began, check) = (Instant::now(), &check);
        let whole =
            |peer| async move { check(peer, self.ask_for_bytes(peer, request).await?).await };
        let found = self.hedge(peers.clone(), on_the_way, whole).await;
        let is_one_piece = on_the_way <= LEAST_PIECE_BYTES as u64;
        if found.is_some() || is_one_piece || began.elapsed() < PROBE_PATIENCE {
            return found;
        }
        let if_holder = |peer| async move {
            timeout(PROBE_PATIENCE, self.piece(peer, request, 0..1)).await.ok()?.map(|_| peer)
        };
        let mut holders = join_all(peers.into_iter().map(if_holder)).await;
        let mut attempts = FuturesUnordered::new();
        holders.retain(Option::is_some);
        while let Some(Some(peer)) = holders.pop() {
            attempts.push(async move { check(peer, self.in_pieces(peer, request).await?).await });
            if let Ok(Some(Some(found))) = timeout(HEAD_START, attempts.next()).await {
                return Some(found);
            }
        }
        while let Some(found) = attempts.next().await {
            if found.is_some() {
                return found;
            }
        }
        None
    }

    async fn in_pieces(&self, peer: Address, request: &Request) -> Option<Bytes> {
        let (mut bytes, mut length) = (Vec::new(), LEAST_PIECE_BYTES);
        while bytes.len() as u64 <= Rules::MOST_BATCH_BYTES {
            let (began, range) = (Instant::now(), bytes.len()..bytes.len() + length);
            match timeout(PIECE_PATIENCE, self.piece(peer, request, range)).await {
                Ok(piece) => {
                    let piece = piece?;
                    bytes.extend_from_slice(&piece);
                    if piece.len() < length {
                        return Some(bytes.into());
                    }
                }
                Err(_) if length > LEAST_PIECE_BYTES => {}
                Err(_) => return None,
            }
            let growth = PIECE_TIME.div_duration_f64(began.elapsed()).min(4.0);
            length = ((length as f64 * growth) as usize).clamp(LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
        }
        None
    }

    async fn piece(&self, peer: Address, whole: &Request, range: Range<usize>) -> Option<Bytes> {
        let request = match *whole {
            Request::Blob(digest) => Request::BlobPiece(digest, range),
            Request::Artifact(artifact) => Request::ArtifactPiece(artifact, range),
            _ => return None,
        };
        self.ask_for_bytes(peer, &request).await
    }
}
