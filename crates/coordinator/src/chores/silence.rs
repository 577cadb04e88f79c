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
use coppice_protocol::log::Record;
use tokio::time::sleep;

use crate::log::{Identity, Log};
use crate::machine::Tasks;
use crate::peers::{Peers, Topic};
use crate::replica::Replica;
use crate::strain::Strain;

const MISSED_HEARTBEATS: u32 = 3;
/// What a busy machine may add to a heartbeat's journey, however fast the market's time runs.
const SLACK: Duration = Duration::from_millis(100);
const MAX_LEASES_PER_HINT: usize = 2_048;

/// Listens for leases that have gone silent.
pub(crate) struct Listener {
    pub(crate) identity: Arc<Identity>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) strain: Arc<Strain>,
    pub(crate) tasks: Tasks,
    pub(crate) heartbeat_interval: Duration,
}

impl Listener {
    pub(crate) async fn run(self: Arc<Self>) {
        loop {
            sleep(self.heartbeat_interval / 2).await;
            let patience = self.silence_patience();
            let silent = self.replica.switchboard.lock().take_silent(patience, MAX_LEASES_PER_HINT);
            if !silent.is_empty() {
                self.tasks.spawn(self.clone().hint(silent));
            }
        }
    }

    async fn hint(self: Arc<Self>, mut leases: Vec<LeaseId>) {
        let question = self.peers.message(Topic::Hearing, &leases);
        let (colleagues, patience) =
            (self.replica.colleagues(), self.heartbeat_interval / 2 + SLACK);
        let answers = self.peers.ask_each::<Vec<LeaseId>>(colleagues, question, patience).await;
        let heard: BTreeSet<_> = answers.into_iter().flat_map(|(_, heard)| heard).collect();
        leases.retain(|lease| !heard.contains(lease));
        if !leases.is_empty() {
            let hint = Hint { coordinator: self.replica.own, leases };
            // A hint that is lost leaves its leases to be raced when they fall due.
            let _ = self.log.commit(&Record::Hint(self.identity.sign(hint))).await;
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

    fn silence_patience(&self) -> Duration {
        let interval = self.heartbeat_interval * self.strain.slowdown_in_force();
        interval * MISSED_HEARTBEATS + SLACK + self.strain.longest_delay()
    }
}
