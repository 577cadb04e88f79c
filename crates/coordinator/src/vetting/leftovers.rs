//! Checks the proofs that were set aside, or that a restart has left unchecked.
//!
//! After a give-back or a revocation they cannot be sent round again, and a forgery must not save a bond.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Blob, Market};
use coppice_protocol::log::Terms;
use coppice_worker::until_sent;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::duty_rota::Role;
use super::{Budget, Examiner};
use crate::arrivals::unchecked_proofs;
use crate::storage::{Body, Content};

/// How often it looks for them, and how long it waits for their checks, which are then seen through.
const INTERVAL: Duration = Duration::from_secs(2);
const AT_ONCE: usize = 8;

impl Examiner {
    /// Reads this node's memos back, and then checks for ever what they leave open.
    pub(crate) async fn check_leftovers(self: Arc<Self>) {
        let (journal, memory) = (self.arrivals.recall().await, Budget::default());
        // Only a proof whose check is over is sent round again.
        self.check_unjudged(&memory).await;
        self.replica.holdings.lock().journal = journal;
        loop {
            self.replica.holdings.lock().forget_memos();
            self.arrivals.list_memos();
            sleep(INTERVAL).await;
            self.check_unjudged(&memory).await;
        }
    }

    async fn check_unjudged(&self, memory: &Budget) {
        let find = |market: &Market| unchecked_proofs(&self.replica, market);
        let check = |(task, proof, check_state): (_, Blob, _)| async move {
            if let Some(share) = memory.try_take(proof.size)
                && let Some(bytes) = self.storage.read_own(proof).await
            {
                let body = Body::Here(Content::new(until_sent(bytes, share)));
                self.check_once(Terms::Proof(Box::new(task)), &body, check_state, Role::SOLE).await;
            }
        };
        let unjudged = stream::iter(self.replica.look(find).await);
        let _ = timeout(INTERVAL, unjudged.for_each_concurrent(AT_ONCE, check)).await;
    }
}
