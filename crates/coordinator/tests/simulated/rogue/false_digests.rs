//! Tells every peer that its market has diverged.

use std::sync::Arc;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_proof::Digest;

use super::{Rogue, Seat, trial};
use crate::network::{Tamper, body, is_pushed_digest};

struct FalseDigests;

impl Tamper for FalseDigests {
    fn outgoing(&self, message: Bytes) -> Option<Bytes> {
        let mut lie = message.to_vec();
        *lie.last_mut()? ^= u8::from(is_pushed_digest(&message));
        Some(lie.into())
    }

    fn answer(&self, _: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        let lie = postcard::to_stdvec(&Some(Digest::ZERO)).unwrap();
        // Nothing else is so short a question with so long an answer.
        let is_digest = body(message).len() < 8 && answer.len() == lie.len();
        if is_digest { lie.into() } else { answer }
    }
}

impl Rogue for FalseDigests {
    fn new(_: Arc<Seat>) -> Self {
        Self
    }
}

#[tokio::test(start_paused = true)]
async fn stops_nobody() {
    trial::<FalseDigests>().await;
}
