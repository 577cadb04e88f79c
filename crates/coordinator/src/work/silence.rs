//! Turns missing heartbeats into hints.
//!
//! A lease goes silent at one node when its prover stalls, vanishes, or merely moves to another
//! node. So the node asks the others first, and hints only at leases that nobody is hearing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Hint, LeaseId};
use coppice_protocol::codec;
use coppice_protocol::log::{Record, Sealed};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::machine::Lane;
use crate::peers::Topic;

const MISSED_HEARTBEATS: u32 = 3;
/// What a busy machine may add to a heartbeat's journey, however fast the market's time runs.
const SLACK: Duration = Duration::from_millis(100);
const MAX_LEASES_PER_HINT: usize = 2_048;

impl Node {
    pub(crate) async fn listen_for_silence(self: Arc<Self>) {
        loop {
            sleep(self.heartbeat_interval() / 2).await;
            let patience = self.silence_patience();
            let silent = self.replica.switchboard.lock().take_silent(patience, MAX_LEASES_PER_HINT);
            if !silent.is_empty() {
                self.tasks.spawn(self.clone().hint(silent));
            }
        }
    }

    async fn hint(self: Arc<Self>, mut leases: Vec<LeaseId>) {
        let question = self.peers.message(Topic::Hearing, &leases);
        let ask = async |peer| -> Option<Vec<LeaseId>> {
            let call = self.peers.call(peer, Lane::Control, question.clone());
            let patience = self.heartbeat_interval() / 2 + SLACK;
            codec::decode(&timeout(patience, call).await.ok()?.ok()?)
        };
        let answers = join_all(self.colleagues().into_iter().map(ask)).await;
        let heard: BTreeSet<LeaseId> = answers.into_iter().flatten().flatten().collect();
        leases.retain(|lease| !heard.contains(lease));
        if !leases.is_empty() {
            let hint = Hint { coordinator: self.address(), leases };
            // A hint that is lost leaves its leases to be raced when they fall due.
            let _ = self.commit(&Record::Hint(Sealed::new(&self.key, self.network, hint))).await;
        }
    }

    /// Tells a peer which of the leases that it asks about are being heard here.
    pub(crate) fn answer_hearing(&self, question: &[u8]) -> Option<Bytes> {
        let mut leases: Vec<LeaseId> = codec::decode(question)?;
        leases.truncate(MAX_LEASES_PER_HINT);
        let (patience, switchboard) = (self.silence_patience(), self.replica.switchboard.lock());
        leases.retain(|lease| switchboard.is_hearing(lease, patience));
        Some(codec::encode(&leases))
    }

    fn heartbeat_interval(&self) -> Duration {
        self.genesis.rules.heartbeat_interval.into()
    }

    fn silence_patience(&self) -> Duration {
        let interval = self.heartbeat_interval() * self.strain.slowdown_in_force();
        interval * MISSED_HEARTBEATS + SLACK + self.strain.delay()
    }
}
