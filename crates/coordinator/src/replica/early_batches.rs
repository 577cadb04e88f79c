//! Batches that come before the log has accepted the one ahead of them, and so are vetted beside it.
//!
//! Such a batch names its start. A node takes it once it has voted for the batch ahead, and found that this ends
//! there. So nothing is read or stored for it unless a batch that pays is on its way. The market still accepts a
//! batch only in its turn, and only with verdicts on the start that the rollup then has.

use std::time::Duration;

use coppice_market::{BatchTask, Market};
use coppice_protocol::log::Request;
use tokio::time::timeout;

use super::Replica;

/// How long a batch waits for the one ahead. That outlasts an election, or a long batch's way round.
const TURN_PATIENCE: Duration = Duration::from_secs(5);

/// What an early batch is vetted against, whatever has become of the one ahead.
fn early_task(request: &Request, market: &Market) -> Option<BatchTask> {
    let Request::Submit(signed) = request else { return None };
    market.preview_early_submission(signed)
}

impl Replica {
    /// What a batch is vetted against, if it is early and this node has voted for the one ahead.
    pub(crate) fn follows_vote(&self, request: &Request, market: &Market) -> Option<BatchTask> {
        let Request::Submit(signed) = request else { return None };
        let leads_to = |task: &BatchTask| {
            self.reservations.lock().leads_to(signed.account, signed.request.batch, task.start)
        };
        early_task(request, market).filter(leads_to)
    }

    pub(crate) async fn is_early(&self, request: &Request) -> bool {
        matches!(request, Request::Submit(_))
            && self.look(|market| early_task(request, market).is_some()).await
    }

    /// Holds an early batch back for a while, until the one ahead has this node's vote or is accepted.
    /// Says whether it is still early, and may be vetted.
    pub(crate) async fn may_vet_early(&self, request: &Request) -> bool {
        let decide = |market: &Market| match early_task(request, market) {
            Some(_) => self.follows_vote(request, market).map(|_| true),
            None => Some(false),
        };
        matches!(request, Request::Submit(_)) && self.hold(TURN_PATIENCE, decide).await
    }

    /// The same until the one ahead is accepted.
    pub(crate) async fn until_its_turn(&self, request: &Request) {
        let decide = |market: &Market| early_task(request, market).is_none().then_some(true);
        self.hold(TURN_PATIENCE, decide).await;
    }

    /// Asks `decide` after each vote and each entry of the log. With no answer in time, it is no.
    pub(super) async fn hold(
        &self,
        patience: Duration,
        decide: impl Fn(&Market) -> Option<bool>,
    ) -> bool {
        let decided = async {
            loop {
                let (voted, next) = (self.voted.notified(), self.applied() + 1);
                if let Some(answer) = self.look(&decide).await {
                    return answer;
                }
                tokio::select! {
                    biased;
                    () = voted => {}
                    () = self.reached(next) => {}
                }
            }
        };
        timeout(patience, Box::pin(decided)).await.unwrap_or(false)
    }
}
