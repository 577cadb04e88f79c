//! No answer leaves a replica until a majority has *confirmed* the entries that led to it.
//!
//! A member confirms an entry by pushing its running digest there, which it does only once its disk
//! says that the entry is committed. So what a client is told is not one replica's mistake, and a
//! majority would refuse a fork of it even after a power cut to all.
//!
//! Each member pushes to all the others as soon as it has applied an entry with news, and no push
//! waits for the answer to an earlier one. Most entries of a quiet log are readings, for which
//! nobody waits. Those are pushed only to a member that has *subscribed* to them. A member also
//! subscribes when a push is overdue, which repairs a lost one.
//!
//! A node is ready only while that works. To find out, it also gives an empty answer to itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::{Address, Digest};
use coppice_protocol::codec;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::checkpoints::CheckpointPoller;
use super::divergence::until_it_can_testify;
use crate::log::Log;
use crate::machine::{Lane, Tasks};
use crate::peers::{Peers, Topic};
use crate::replica::{Mark, Provenance, Replica};
use crate::strain::Strain;

/// After this long without a confirmation, a push or a subscription may have been lost.
const OVERDUE: Duration = Duration::from_millis(100);
/// The least time from one round of pushes to the next. Each round costs a sync, and a call to every peer.
const PUSH_SPACING: Duration = Duration::from_millis(5);
/// The most unanswered messages to one member. That is every push of a round trip of 320 ms.
const MAX_IN_FLIGHT: usize = 64;
/// A message that is unanswered for so long gives up its place among those.
const PATIENCE: Duration = Duration::from_secs(1);
/// The most digests of one member that are kept until this node has applied their entries.
const MAX_AHEAD: usize = 256;
/// The pause between the empty answers.
const TRIAL_PAUSE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum Message {
    /// The sender has this running digest after this entry, and has synced the entry's commit.
    Push(u64, Digest),
    /// The sender wants the latest digest, and then each new one until it has one for this entry or a later.
    Subscribe(u64),
}

/// What this node knows of one member, or of itself.
struct Member {
    /// The last entry at which the member's digest has matched this node's.
    agreed: u64,
    /// The member's digests that are yet to be compared.
    ahead: BTreeMap<u64, Digest>,
    /// The last entry whose digest was pushed to the member since it subscribed.
    pushed: u64,
    subscribed: u64,
    in_flight: Arc<Semaphore>,
}

impl Default for Member {
    fn default() -> Member {
        let in_flight = Arc::new(Semaphore::new(MAX_IN_FLIGHT));
        Member { agreed: 0, ahead: BTreeMap::new(), pushed: 0, subscribed: 0, in_flight }
    }
}

/// Pushes this node's digests, and counts those of the others.
pub(crate) struct Confirmer {
    peers: Arc<Peers>,
    log: Arc<Log>,
    replica: Arc<Replica>,
    strain: Arc<Strain>,
    tasks: Tasks,
    members: Mutex<BTreeMap<Address, Member>>,
    subscription: Notify,
}

impl Confirmer {
    pub(crate) fn new(
        peers: Arc<Peers>,
        log: Arc<Log>,
        replica: Arc<Replica>,
        strain: Arc<Strain>,
        tasks: Tasks,
    ) -> Confirmer {
        Confirmer {
            peers,
            log,
            replica,
            strain,
            tasks,
            members: Mutex::default(),
            subscription: Notify::new(),
        }
    }

    pub(crate) async fn run(self: Arc<Self>) {
        let try_answers = async {
            loop {
                sleep(TRIAL_PAUSE).await;
                let _ = self.replica.answer(async { Ok(()) }).await;
            }
        };
        let compare = async {
            let mut applied = self.replica.applied.subscribe();
            while applied.changed().await.is_ok() {
                self.compare();
            }
        };
        let (peers, log, replica) = (self.peers.clone(), self.log.clone(), self.replica.clone());
        let checkpoints = CheckpointPoller { peers, log, replica }.run();
        futures::join!(
            compare,
            self.keep_pushing(),
            self.keep_subscribing(),
            try_answers,
            checkpoints
        );
    }

    /// Takes in a message from a member or a newcomer.
    pub(crate) fn hear(&self, sender: Address, message: &[u8]) -> Option<Bytes> {
        self.take(sender, codec::decode(message)?);
        Some(Bytes::new())
    }

    fn take(&self, sender: Address, message: Message) {
        let mut members = self.members.lock();
        let member = members.entry(sender).or_default();
        match message {
            Message::Push(index, digest) => {
                member.ahead.insert(index, digest);
                if member.ahead.len() > MAX_AHEAD {
                    member.ahead.pop_last();
                }
                drop(members);
                self.compare();
            }
            Message::Subscribe(index) => {
                (member.pushed, member.subscribed) = (0, member.subscribed.max(index));
                self.subscription.notify_one();
            }
        }
    }

    /// Compares the digests that this node has caught up with, and lets confirmed answers go.
    fn compare(&self) {
        let quorum = self.replica.membership.lock().quorum();
        let (mut members, trail) = (self.members.lock(), self.replica.trail.lock());
        let applied = trail.latest_events().map_or(0, |(index, _)| index);
        for member in members.values_mut() {
            while let Some(next) = member.ahead.first_entry().filter(|it| *it.key() <= applied) {
                let (index, digest) = next.remove_entry();
                if trail.at(Mark::Events(index)) == Some(digest) {
                    member.agreed = member.agreed.max(index);
                }
            }
        }
        let index = quorum.reached(|member| members.get(&member).map_or(0, |it| it.agreed));
        // A majority may include the author of a borrowed state, and so that needs more.
        if index > *self.replica.entries.reached.borrow()
            && trail.provenance() != Provenance::Doubted
        {
            self.replica.entries.reached.send_replace(index);
        }
    }

    async fn keep_pushing(&self) {
        let mut applied = self.replica.applied.subscribe();
        loop {
            // Or one member whose Ethereum node is false could serve a market that the bridge contradicts.
            self.replica.until_unbarred().await;
            applied.mark_unchanged();
            let (latest, began) = (self.replica.trail.lock().latest_events(), Instant::now());
            let Some((index, digest)) = latest.filter(|it| !self.audience(it.0).is_empty()) else {
                tokio::select! {
                    biased;
                    _ = applied.changed() => continue,
                    () = self.subscription.notified() => continue,
                }
            };
            if until_it_can_testify(&self.log, &self.replica, Mark::Events(index)).await.is_some() {
                for member in self.audience(index) {
                    self.members.lock().entry(member).or_default().pushed = index;
                    self.send(member, Message::Push(index, digest));
                }
            }
            sleep_until(began + PUSH_SPACING.max(self.strain.batching_delay() / 2)).await;
        }
    }

    /// Those who want the digest at `index`, this node included.
    fn audience(&self, index: u64) -> Vec<Address> {
        let (colleagues, unasked) = (self.replica.colleagues(), self.replica.pushed_unasked());
        let mut members = self.members.lock();
        for address in colleagues.into_iter().chain([self.replica.own]) {
            let member = members.entry(address).or_default();
            member.subscribed = member.subscribed.max(unasked);
        }
        let wants = |member: &Member| member.pushed < index.min(member.subscribed);
        members.iter().filter(|(_, member)| wants(member)).map(|(address, _)| *address).collect()
    }

    async fn keep_subscribing(&self) {
        let entries = &self.replica.entries;
        let (mut wants, mut reached) = (entries.wanted.subscribe(), entries.reached.subscribe());
        let mut subscribed = 0;
        // The entry that has been wanted for longest, and when its confirmation is overdue.
        let mut oldest: Option<(u64, Instant)> = None;
        loop {
            let (wanted, confirmed) = (*wants.borrow_and_update(), *reached.borrow_and_update());
            let now = Instant::now();
            oldest = oldest.filter(|(index, _)| *index > confirmed);
            if wanted > confirmed
                && (wanted > subscribed.max(self.replica.pushed_unasked())
                    || oldest.is_some_and(|(_, due)| due <= now))
            {
                (subscribed, oldest) = (wanted, None);
                let quorum = self.replica.membership.lock().quorum();
                quorum
                    .members()
                    .into_iter()
                    .for_each(|it| self.send(it, Message::Subscribe(wanted)));
            }
            let (_, due) = *oldest.get_or_insert((wanted, now + OVERDUE));
            tokio::select! {
                biased;
                _ = wants.changed() => {}
                () = sleep_until(due), if wanted > confirmed => {}
            }
        }
    }

    /// Waits for no answer. A member that has left too many messages unanswered misses this one.
    fn send(&self, to: Address, message: Message) {
        if to == self.replica.own {
            return self.take(to, message);
        }
        let in_flight = self.members.lock().entry(to).or_default().in_flight.clone();
        let Ok(place) = in_flight.try_acquire_owned() else { return };
        let (peers, message) =
            (self.peers.clone(), self.peers.message(Topic::Confirmation, &message));
        self.tasks.spawn_urgent(async move {
            let _ = timeout(PATIENCE, peers.call(to, Lane::Control, message)).await;
            drop(place);
        });
    }
}
