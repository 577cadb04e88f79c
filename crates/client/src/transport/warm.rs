//! Ballast for a prover's connection, so that a tight batch's first proofs wait for no slow start.

use std::time::Duration;

use bytes::Bytes;
use coppice_protocol::proto::Ballast;
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::tcp::{self, BALLAST_BYTES};
use coppice_protocol::{SignedRequest, Wire};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{Index, Transport};

/// A crown's machine is sent a proof for each slot, and those of a zkVM have about this size.
const BYTES_PER_SLOT: usize = 1 << 20;
/// A merge has two children, and Linux's stock buffers grow no further than for eight.
const SLOTS: [u32; 2] = [2, 8];
/// The pause before each try. A worker's road has yet to open at first, and a new prover to stake.
const PAUSES: [u64; 6] = [1, 1, 2, 4, 8, 16];

static PADDING: [u8; BALLAST_BYTES] = [0; _];

impl Transport {
    /// Warms the way to the coordinator at `index`, or to its worker, for the machine of so many `slots` whose
    /// work stream began with `hello`. It sends half of what it gets.
    pub(crate) async fn warm(&self, index: Index, hello: &SignedRequest, slots: u32) {
        let round = |bytes: usize| async move {
            let first = Ballast { hello: Some(hello.clone().to_wire()), ..Ballast::default() };
            let (padding, reply_bytes) = (Bytes::from_static(&PADDING), 2 * BALLAST_BYTES as u32);
            let rest = stream::repeat(Ballast { padding, reply_bytes, hello: None });
            let messages = stream::iter([first]).chain(rest.take(bytes / BALLAST_BYTES));
            let replies = match self.roads.to(index).map(|road| road.channel.clone()) {
                Some(worker) => WorkerClient::new(worker).warm(messages).await,
                None => self.stub(index).warm(messages).await,
            };
            let mut replies = replies.ok()?.into_inner();
            while replies.message().await.ok()?.is_some() {}
            Some(())
        };
        let most = slots.clamp(SLOTS[0], SLOTS[1]) as usize * BYTES_PER_SLOT / 2;
        for pause in PAUSES.into_iter().filter(|_| self.connector.dialer.has_slow_start()) {
            sleep(Duration::from_secs(pause)).await;
            if tcp::warm(most, round).await.is_some() {
                return;
            }
        }
    }
}
