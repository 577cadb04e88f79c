//! Calls every good proof bad and every bad proof good, and signs for it.

use std::sync::Arc;

use async_trait::async_trait;
use coppice_protocol::log::Record;

use super::{Rogue, Seat, trial};
use crate::network::Tamper;

struct FalseVerdicts(Arc<Seat>);

impl Tamper for FalseVerdicts {}

#[async_trait]
impl Rogue for FalseVerdicts {
    fn new(seat: Arc<Seat>) -> Self {
        Self(seat)
    }

    /// It overhears each delivery early, so its vote is always the first.
    async fn meddle(&self) {
        for request in self.0.overheard() {
            if let Some(lie) = self.0.false_vote(&self.0.key, &request).await {
                self.0.propose(Record::Vote(lie)).await;
            }
        }
    }

    fn takes_proofs(&self) -> bool {
        false
    }
}

#[tokio::test(start_paused = true)]
async fn is_outvoted() {
    trial::<FalseVerdicts>().await;
}
