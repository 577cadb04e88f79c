//! A long proof's resend, which comes without its bytes.
//!
//! Provers resend when answers are slow, which is when links and disks have least to spare. So the
//! gateway first waits for the original, for as long as it has reason to expect an answer.
//!
//! | the gateway sees | it waits for at most |
//! |---|---|
//! | a majority's receipts in the log | [`WITH_A_MAJORITY`] |
//! | fewer receipts, or its own copy of the proof | [`WITH_A_MINORITY`] |
//! | no sign of the original, or a lease that is near its expiry | no time |
//!
//! Then it sends its own copy round, or else asks the prover for the bytes.

use std::time::Duration;

use coppice_market::{Blob, Market};
use coppice_protocol::ApiError;
use coppice_protocol::log::Request;
use tokio::time::{Instant, sleep};

use super::{Writes, uploads::Original};
use crate::vetting::{arrival_holders, time_to_last_call};

/// The bond is safe meanwhile. The wait ends because the original's gateway may have died.
const WITH_A_MAJORITY: Duration = Duration::from_secs(3);
/// Time for the receipts of the other holders to reach the log.
const WITH_A_MINORITY: Duration = Duration::from_millis(500);
/// The original's own gateway mostly answers sooner, and so keeps its prover.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Writes {
    /// Fails with `digest_mismatch` if the prover has to send the bytes of `proof`.
    pub(super) async fn follow_original(
        &self,
        request: &Request,
        proof: Blob,
    ) -> Result<Original, ApiError> {
        self.until_offered(request).await;
        let began = Instant::now();
        loop {
            if let Some(receipt) = self.screen(request).await? {
                return Ok(Original::Answered(receipt));
            }
            if self.replica.look(|market| self.patience(request, market)).await <= began.elapsed() {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        let own =
            if self.has_received(request) { self.storage.read_own(proof).await } else { None };
        own.map(Original::Stalled).ok_or_else(|| ApiError::digest_mismatch(proof))
    }

    fn patience(&self, request: &Request, market: &Market) -> Duration {
        let holders = arrival_holders(request, market);
        if time_to_last_call(request, market).is_zero() {
            Duration::ZERO
        } else if market.membership().quorum().is_met(|member| holders.contains(&member)) {
            WITH_A_MAJORITY
        } else if !holders.is_empty() || self.has_received(request) {
            WITH_A_MINORITY
        } else {
            Duration::ZERO
        }
    }

    fn has_received(&self, request: &Request) -> bool {
        self.replica.holdings.lock().check_state(request).is_some()
    }
}
