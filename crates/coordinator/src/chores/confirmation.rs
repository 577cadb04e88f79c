//! No answer leaves a replica until a majority has *confirmed* the entries that led to it.
//!
//! A member confirms an entry by showing the same running digest there, which it does only once its
//! disk says that the entry is committed. So what a client is told is not one replica's mistake, and
//! a majority would refuse a fork of it even after a power cut to all.
//!
//! Each member is asked about the latest entry, and one answer serves everybody who was waiting.
//!
//! A node is ready only while that works. To find out, it also gives an empty answer to itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_proof::{Address, Digest};
use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::divergence::{Testimony, WAIT_FOR_ENTRY};
use crate::log::Log;
use crate::peers::{Peers, Topic};
use crate::replica::{Mark, Provenance, Replica};

/// A member that has not confirmed by now is asked again, since the question may have been lost.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// The pause between those empty answers.
const TRIAL_PAUSE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = WAIT_FOR_ENTRY.saturating_add(Duration::from_secs(1));

/// Has a majority confirm the entries for which answers wait.
pub(crate) struct Confirmer {
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
}

impl Confirmer {
    pub(crate) async fn run(self) {
        let try_answers = async {
            loop {
                sleep(TRIAL_PAUSE).await;
                let _ = self.replica.answer(async { Ok(()) }).await;
            }
        };
        join(self.gather(), try_answers).await;
    }

    async fn gather(&self) {
        let (mut wants, mut questions) = (self.replica.wanted.subscribe(), FuturesUnordered::new());
        // The last entry that each member has confirmed, and when it was last asked since.
        let mut agreed = BTreeMap::<Address, u64>::new();
        let mut asked = BTreeMap::<Address, Instant>::new();
        loop {
            let (wanted, now) = (*wants.borrow_and_update(), Instant::now());
            let quorum = self.replica.membership.lock().quorum();
            let reached = |member| agreed.get(&member).copied().unwrap_or(0);
            let is_waited_for = self.publish(quorum.reached(reached)) < wanted;
            let latest = self.replica.trail.lock().latest_events().filter(|_| is_waited_for);
            if let Some((index, digest)) = latest {
                asked.retain(|_, at| now - *at < ASK_AGAIN_AFTER);
                for member in quorum.members() {
                    if reached(member) < wanted && !asked.contains_key(&member) {
                        asked.insert(member, now);
                        questions.push(self.ask(member, index, digest));
                    }
                }
            }
            tokio::select! {
                biased;
                Some(answer) = questions.next() => if let Some((member, index)) = answer {
                    asked.remove(&member);
                    let last = agreed.entry(member).or_default();
                    *last = index.max(*last);
                },
                _ = wants.changed() => {}
                () = sleep(ASK_AGAIN_AFTER / 2), if is_waited_for => {}
            }
        }
    }

    /// Lets go the answers that wait for no entry after `index`, and says how far that has now come.
    /// The running digest says nothing of a state that came from a snapshot.
    fn publish(&self, index: u64) -> u64 {
        let trail = self.replica.trail.lock();
        self.replica.confirmed.send_if_modified(|confirmed| {
            let is_news = index > *confirmed && trail.provenance() != Provenance::Doubted;
            is_news.then(|| *confirmed = index).is_some()
        });
        *self.replica.confirmed.borrow()
    }

    /// The `member` and the `index`, if the one confirms the other.
    async fn ask(&self, member: Address, index: u64, own: Digest) -> Option<(Address, u64)> {
        if member == self.replica.own {
            self.log.remember(index).await.ok()?;
        } else {
            let question = self.peers.message(Topic::Digest, &Mark::Events(index));
            let testimony: Testimony = self.peers.ask(member, question, PATIENCE).await?;
            testimony.digest().filter(|theirs| *theirs == own)?;
        }
        Some((member, index))
    }
}
