//! Asks the members for their digests of the checkpoints for which answers wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_proof::{Address, Digest};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::divergence::{Testimony, WAIT_FOR_ENTRY, until_it_can_testify};
use crate::log::Log;
use crate::peers::{Peers, Topic};
use crate::replica::{Confirmation, Mark, Provenance, Replica};

/// A member that has not confirmed by now is asked again, since the question may have been lost.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
const PATIENCE: Duration = WAIT_FOR_ENTRY.saturating_add(Duration::from_secs(1));

/// Has a majority confirm the checkpoints for which answers wait.
pub(crate) struct CheckpointPoller {
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
}

impl CheckpointPoller {
    pub(crate) async fn run(self) {
        let Replica { states, trail, .. } = &*self.replica;
        let state = || trail.lock().latest_state().map(|(at, digest)| (Mark::State(at), digest));
        self.gather(states, state).await;
    }

    async fn gather(&self, of: &Confirmation, latest: impl Fn() -> Option<(Mark, Digest)>) {
        let (mut wants, mut questions) = (of.wanted.subscribe(), FuturesUnordered::new());
        let mut checkpoints = self.replica.checkpoint.subscribe();
        // The last entry that each member has confirmed, and when it was last asked since.
        let mut agreed = BTreeMap::<Address, u64>::new();
        let mut asked = BTreeMap::<Address, Instant>::new();
        loop {
            let (wanted, now) = (*wants.borrow_and_update(), Instant::now());
            let quorum = self.replica.membership.lock().quorum();
            let reached = |member| agreed.get(&member).copied().unwrap_or(0);
            let is_waited_for = self.publish(of, quorum.reached(reached)) < wanted;
            checkpoints.mark_unchanged();
            if let Some((mark, digest)) = latest().filter(|_| is_waited_for) {
                // Some answers wait for a checkpoint that has yet to come, and others do not.
                let wanted = wanted.min(mark.index());
                asked.retain(|_, at| now - *at < ASK_AGAIN_AFTER);
                for member in quorum.members() {
                    if reached(member) < wanted && !asked.contains_key(&member) {
                        asked.insert(member, now);
                        questions.push(self.ask(member, mark, digest));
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
                _ = checkpoints.changed(), if is_waited_for => {}
                () = sleep(ASK_AGAIN_AFTER / 2), if is_waited_for => {}
            }
        }
    }

    /// Lets go the answers that wait for no entry after `index`, and says how far that has now come.
    /// A majority may include the author of a borrowed state, and so that needs more.
    fn publish(&self, of: &Confirmation, index: u64) -> u64 {
        let trail = self.replica.trail.lock();
        of.reached.send_if_modified(|confirmed| {
            let is_news = index > *confirmed && trail.provenance() != Provenance::Doubted;
            is_news.then(|| *confirmed = index).is_some()
        });
        *of.reached.borrow()
    }

    /// The `member` and the index of the `mark`, if the one confirms the other.
    async fn ask(&self, member: Address, mark: Mark, own: Digest) -> Option<(Address, u64)> {
        if member == self.replica.own {
            until_it_can_testify(&self.log, &self.replica, mark).await?;
        } else {
            let question = self.peers.message(Topic::Digest, &mark);
            let testimony: Testimony = self.peers.ask(member, question, PATIENCE).await?;
            testimony.digest().filter(|theirs| *theirs == own)?;
        }
        Some((member, mark.index()))
    }
}
