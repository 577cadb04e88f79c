//! Delivers again the proofs that a majority had in time, and that the log still lacks.
//!
//! Their prover may have stopped, and its bond would then stay locked until the lease was excused.

use std::time::Duration;

use coppice_market::Span;
use coppice_protocol::{ProofUpload, SignedRequest};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::Writes;

/// For this long after the expiry, the proof's own gateway may still be gathering verdicts.
const PATIENCE: Span = Span::seconds(30);
const INTERVAL: Duration = Duration::from_secs(5);
/// How many proofs are read from the disk and sent round at once.
const AT_ONCE: usize = 8;

impl Writes {
    /// Does that for ever.
    pub(crate) async fn relay_punctual_proofs(&self) {
        loop {
            sleep(INTERVAL).await;
            let stranded =
                self.replica.look(|market| self.replica.holdings.lock().stranded(market, PATIENCE));
            let relay = |(envelope, blob): (bytes::Bytes, _)| async move {
                let request = SignedRequest::decode(envelope).ok();
                if let Some((request, proof)) = request.zip(self.storage.read_own(blob).await) {
                    // If it fails, it is still stranded the next time.
                    let _ = self.deliver(ProofUpload { request, proof }).await;
                }
            };
            stream::iter(stranded.await).for_each_concurrent(AT_ONCE, relay).await;
        }
    }
}
