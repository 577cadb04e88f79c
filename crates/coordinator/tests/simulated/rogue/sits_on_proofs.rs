//! Takes proofs from clients and peers alike, and never answers.

use std::sync::Arc;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;

use super::{Rogue, Seat, trial};
use crate::network::Tamper;

struct SitsOnProofs;

impl Tamper for SitsOnProofs {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        (lane != Lane::Proofs).then_some(message)
    }
}

impl Rogue for SitsOnProofs {
    fn new(_: Arc<Seat>) -> Self {
        Self
    }

    fn takes_proofs(&self) -> bool {
        false
    }
}

#[tokio::test(start_paused = true)]
async fn costs_its_provers_nothing() {
    trial::<SitsOnProofs>().await;
}
