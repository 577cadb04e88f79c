//! How a node with no space gets some back.
//!
//! A node keeps every blob until its own history and archive are whole, and making them whole takes
//! space. So a full node leaves to the others what a majority has without it.

use std::{collections::BTreeSet, future::ready, time::Duration};

use coppice_market::LeaseTime;
use coppice_proof::Digest;
use futures::StreamExt;
use tokio::time::{sleep, timeout};

use super::Needs;
use crate::storage::{Storage, Threshold, peers::Request};

/// Time for the peers to apply and archive as much as this node has seen.
const HEAD_START: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);

/// What was kept only for the sake of the history before one page, which is safe elsewhere.
pub(super) struct Surplus {
    before: u64,
    blobs: BTreeSet<Digest>,
}

impl Storage {
    /// The surplus, if this node is full and a majority is whole without it.
    pub(super) async fn find_surplus(&self, needs: &impl Fn() -> Option<Needs>) -> Option<Surplus> {
        self.gauge.is_below(Threshold::History).then_some(())?;
        // In this order, whatever made a blob unneeded is in the history that is asked about.
        let mut blobs = self.blobs.digests();
        let Needs { blobs: needed, placed, vouched, .. } = needs()?;
        for digest in needed.iter().chain(&placed).map(|blob| blob.digest).chain(vouched) {
            blobs.remove(&digest);
        }
        (!blobs.is_empty()).then_some(())?;
        let before = self.history.coverage().await.ok()?.next;

        sleep(HEAD_START).await;
        let (request, majority) = (Request::WholeBefore(before), self.peers.majority());
        let whole = self.peers.ask_all::<()>(&request).filter_map(ready).take(majority).count();
        (timeout(PATIENCE, whole).await == Ok(majority)).then_some(Surplus { before, blobs })
    }

    /// Lets the next sweep take it. Artifacts that lose their pins are copied later, as backlog.
    pub(super) fn give_up(&self, Surplus { before, blobs }: Surplus) {
        let unpinned = self.pins.lock().extract_if(.., |_, pin| pin.page < before).count();
        if unpinned > 0 {
            self.lose_track(LeaseTime::default());
        }
        self.blobs.disown(&blobs);
    }
}
