//! What a node remembers of elections, besides its vote.

use openraft::type_config::alias::InstantOf;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

use crate::peers::refusal::{Answer, Refusal};
use crate::raft::{LeaderId, Types};
use crate::{Config, NodeId};

/// The truce doubles at most this often. It then lasts 2.4 s, with the usual timeout.
const MOST_DOUBLINGS: u32 = 3;
/// Candidates that have collided set out within this many syncs of each other, so that one of them
/// is likely to be alone for the sync that it needs before anybody hears of it.
const SPREAD_SYNCS: u32 = 4;
/// A sync that took longer was a stall, and says nothing of the next.
const SLOWEST_SYNC: Duration = Duration::from_secs(2);

/// Gives a candidate that has asked for real votes the time to win.
///
/// It has passed a pre-vote, so it very likely will. But a second candidate could set out before the
/// winner is heard from, depose it, and fail in the same way, for ever. So no pre-vote succeeds, ours
/// or another's, while Raft waits for this node's disk, and for a while after any vote.
///
/// A candidate that lacks only slow voters is thus never overtaken, however slow they are: every
/// majority includes one of them. After an election that fails all the same, that while doubles, and
/// this node waits a random time longer before it stands itself.
#[derive(Clone, Default)]
pub(crate) struct Truce(Arc<Mutex<TruceState>>);

#[derive(Default)]
struct TruceState {
    first_length: Duration,
    seed: u64,
    holds: u32,
    began: Option<Instant>,
    last_sync: Duration,
    term: u64,
    /// The terms in which this node has voted since one had a leader that committed an entry.
    elections: u32,
    /// When it first granted a pre-vote after the latest of those.
    gave_way: Option<Instant>,
    /// Until when a leader's silence is taken for a jam.
    patient_until: Option<Instant>,
}

impl TruceState {
    fn length(&self) -> Duration {
        self.first_length * (1 << self.elections.saturating_sub(1).min(MOST_DOUBLINGS))
    }

    fn check(&self, length: Duration) -> Answer<()> {
        let is_over = self.holds == 0 && self.began.is_none_or(|it| it.elapsed() >= length);
        is_over.then_some(()).ok_or(Refusal::Electing)
    }
}

/// Keeps the truce through one wait for the disk, and begins it anew when it is dropped.
pub(super) struct Hold(Truce, Instant);

impl Truce {
    pub(crate) fn new(config: &Config) -> Self {
        let (first_length, seed) = (config.election_timeout, config.seed);
        Self(Arc::new(Mutex::new(TruceState { first_length, seed, ..TruceState::default() })))
    }

    pub(super) fn begin(&self) {
        self.0.lock().began = Some(Instant::now());
    }

    pub(super) fn hold(&self) -> Hold {
        self.0.lock().holds += 1;
        Hold(self.clone(), Instant::now())
    }

    pub(super) fn note_vote(&self, term: u64) {
        let mut state = self.0.lock();
        if state.term < term {
            (state.term, state.elections) = (term, state.elections.saturating_add(1));
            state.gave_way = None;
        }
    }

    /// Ends the backoff, unless this node has voted in a later term than that of the applied entry.
    pub(crate) fn note_applied(&self, term: u64) {
        let mut state = self.0.lock();
        if state.term <= term {
            state.elections = 0;
        }
    }

    /// Whether this node may grant a pre-vote.
    pub(super) fn check_granting(&self) -> Answer<()> {
        let state = self.0.lock();
        state.check(state.length())
    }

    /// Lets a rival that has this node's pre-vote go first, if an election has just failed. That holds
    /// once in each term, so a rival that hears no answers holds nobody back for long.
    pub(super) fn give_way(&self) {
        let mut state = self.0.lock();
        if state.elections > 0 {
            state.gave_way.get_or_insert_with(Instant::now);
        }
    }

    pub(crate) fn be_patient(&self, length: Duration) {
        self.0.lock().patient_until = Some(Instant::now() + length);
    }

    /// Whether it may stand against a leader that is merely silent.
    pub(super) fn check_patience(&self) -> Answer<()> {
        let is_over = self.0.lock().patient_until.is_none_or(|it| it <= Instant::now());
        is_over.then_some(()).ok_or(Refusal::Electing)
    }

    /// Whether it may ask for pre-votes, and count them.
    pub(crate) fn check_standing(&self) -> Answer<()> {
        let state = self.0.lock();
        if state.gave_way.is_some_and(|it| it.elapsed() < state.first_length) {
            return Err(Refusal::Electing);
        }
        let spread = match state.elections {
            0 | 1 => Duration::ZERO,
            _ => state.length() - state.first_length + state.last_sync * SPREAD_SYNCS,
        };
        let draw = BuildHasherDefault::<DefaultHasher>::new().hash_one((state.seed, state.term));
        state.check(state.length() + spread * (draw % 100) as u32 / 100)
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.holds -= 1;
        (state.began, state.last_sync) = (Some(Instant::now()), self.1.elapsed().min(SLOWEST_SYNC));
    }
}

/// The votes that the others were seen to hold, in their answers to pre-votes.
/// See [`may_vote`](crate::gate::partial::may_vote).
#[derive(Default)]
pub(crate) struct SeenVotes {
    latest: BTreeMap<NodeId, LeaderId>,
    campaign: Option<LeaderId>,
    before_campaign: BTreeMap<NodeId, LeaderId>,
}

impl SeenVotes {
    pub(crate) fn note(&mut self, voter: NodeId, vote: LeaderId) {
        self.latest.insert(voter, vote);
    }

    /// What had been seen of `voter` before the first request of this `campaign` was sent.
    pub(super) fn before(&mut self, campaign: LeaderId, voter: NodeId) -> Option<LeaderId> {
        if self.campaign < Some(campaign) {
            (self.campaign, self.before_campaign) = (Some(campaign), self.latest.clone());
        }
        self.before_campaign.get(&voter).copied().filter(|_| self.campaign == Some(campaign))
    }
}

/// The leader that last refused a ping, and when Raft had last heard that leader.
#[derive(Default)]
pub(crate) struct LostLeader(pub(crate) Mutex<Option<(LeaderId, InstantOf<Types>)>>);

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    async fn length_after_a_vote(truce: &Truce, term: u64) -> u128 {
        truce.note_vote(term);
        truce.begin();
        let start = Instant::now();
        while truce.check_granting().is_err() {
            sleep(Duration::from_millis(100)).await;
        }
        start.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_failed_election_a_node_gives_way_once_to_the_first_rival() {
        let truce = Truce::new(&Config::new(NodeId(1), [].into(), 0));
        for (term, gives_way) in [(0, false), (1, true), (1, false), (2, true)] {
            truce.note_vote(term);
            truce.give_way();
            assert_eq!(truce.check_standing().is_err(), gives_way);
            sleep(Duration::from_millis(300)).await;
            assert!(truce.check_standing().is_ok());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_truce_doubles_with_each_election_until_one_commits_an_entry() {
        let truce = Truce::new(&Config::new(NodeId(1), [].into(), 0));
        for (term, length) in [(1, 300), (2, 600), (2, 600), (3, 1_200), (4, 2_400), (9, 2_400)] {
            truce.note_applied(0);
            assert_eq!(length_after_a_vote(&truce, term).await, length);
        }
        truce.note_applied(9);
        assert_eq!(length_after_a_vote(&truce, 10).await, 300);
    }
}
