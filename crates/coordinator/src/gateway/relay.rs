//! Sends again the deliveries and give-backs that came in time, and that the log still lacks.
//!
//! Their prover may have stopped, and its bond would then stay locked until the lease was excused.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::Blob;
use coppice_protocol::{ProofUpload, SignedRequest};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::Writes;
use crate::arrivals::Resends;
use crate::replica::JournalState;

const INTERVAL: Duration = Duration::from_secs(5);
const GLANCE: Duration = Duration::from_millis(50);
/// How many proofs are read from the disk and sent round at once.
const AT_ONCE: usize = 8;

impl Writes {
    /// Does that for ever, beginning with what this node had in hand when it last stopped.
    pub(crate) async fn relay_punctual_requests(&self) {
        while self.replica.holdings.lock().journal == JournalState::Unread {
            sleep(GLANCE).await;
        }
        let mut resends = Resends::default();
        loop {
            let stranded = self.replica.look(|market| resends.due(&self.replica, market)).await;
            let relay = |(envelope, proof)| async move { _ = self.relay(envelope, proof).await };
            stream::iter(stranded).for_each_concurrent(AT_ONCE, relay).await;
            sleep(INTERVAL).await;
        }
    }

    /// If it fails, the request is still stranded the next time.
    async fn relay(&self, envelope: Bytes, proof: Option<Blob>) -> Option<()> {
        let request = SignedRequest::decode(envelope).ok()?;
        let answer = match proof {
            Some(blob) => {
                self.deliver(ProofUpload { request, proof: self.storage.read_own(blob).await? })
                    .await
            }
            None => self.send(request).await,
        };
        answer.ok().map(drop)
    }
}
