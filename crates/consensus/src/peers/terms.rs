//! Who may move this node's term, and how far.
//!
//! Raft takes any higher term from anybody, and a node that is given the last one can never hold an
//! election again. So every request and answer that carries a term passes here first.
//!
//! - **Only a voter moves the term:** one by this node's own log, or by the transport's word. Behind
//!   the boot gate or without a leader, also whoever may lead or campaign by the log of any voter.
//! - **No term counts that is beyond the *horizon*.** That starts one [`STEP`] ahead of the node's
//!   own term. A voter that names a later term is refused, and moves the horizon by one step, at
//!   most once a second.
//! - **An empty disk has no term of its own,** and starts from the one that most members have reached.
//!
//! A node that has missed a removal still takes the removed key for a voter. That key can then raise
//! its term, but only as fast as the others' horizons can follow. So the members always meet again,
//! in one election, and the terms last for millions of years.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::refusal::{Answer, Refusal};
use crate::raft::{LeaderId, Vote};
use crate::{Members, NodeId, Status, Transport};

/// In terms. A node that has missed more elections than this waits a second for each further step.
const STEP: u64 = 1 << 16;
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// How often a leader gives way to a learner that is ahead of it.
const LEARNER_INTERVAL: Duration = Duration::from_mins(1);

pub(crate) struct Terms {
    status: watch::Receiver<Status>,
    transport: Arc<dyn Transport>,
    /// Who may vote by the newest roster of a voter, while this node may have missed a promotion.
    hearsay: Mutex<Members>,
    horizon: Mutex<Horizon>,
    /// When this node may next give way to a learner.
    learners_turn: Mutex<Instant>,
}

struct Horizon {
    term: u64,
    next_step: Instant,
}

impl Terms {
    /// For a node whose disk holds the vote `saved`.
    pub(crate) fn new(
        saved: Option<LeaderId>,
        status: watch::Receiver<Status>,
        transport: Arc<dyn Transport>,
    ) -> Self {
        let (term, now) = (saved.map_or(0, |vote| vote.term).saturating_add(STEP), Instant::now());
        let horizon = Mutex::new(Horizon { term, next_step: now });
        Self {
            status,
            transport,
            hearsay: Mutex::default(),
            horizon,
            learners_turn: Mutex::new(now),
        }
    }

    pub(crate) fn is_voter(&self, peer: NodeId) -> bool {
        self.is_known_voter(peer) || self.hearsay.lock().contains_key(&peer)
    }

    /// This node may lack the entries that made some of them `voters`, and need them to get those.
    pub(crate) fn take_word_for(&self, voters: Members) {
        self.transport.take_calls_from(&voters);
        *self.hearsay.lock() = voters;
    }

    /// Whether `peer` is a voter on better grounds than another's roster.
    pub(crate) fn is_known_voter(&self, peer: NodeId) -> bool {
        let is_logged = self.status.borrow().voters.contains_key(&peer);
        is_logged || self.transport.is_voter(peer)
    }

    /// Whether this node may take up a `vote` that `peer` has named.
    pub(crate) fn check(&self, peer: NodeId, vote: LeaderId) -> Answer<()> {
        self.is_voter(peer).then_some(()).ok_or(Refusal::NotVoter)?;
        self.check_horizon(peer, vote)
    }

    /// The same, without asking that `peer` be a voter. The boot gate must respect the vote of a
    /// learner too, since it may have been made a voter by an entry that this node has lost.
    pub(crate) fn check_horizon(&self, peer: NodeId, vote: LeaderId) -> Answer<()> {
        let (is_voter, now) = (self.is_voter(peer), Instant::now());
        let mut horizon = self.horizon.lock();
        if vote.term <= horizon.term {
            return Ok(());
        }
        if is_voter && horizon.next_step <= now {
            tracing::warn!(%peer, term = vote.term, "refusing a term that is too far ahead");
            let term = horizon.term.saturating_add(STEP);
            *horizon = Horizon { term, next_step: now + STEP_INTERVAL };
        }
        Err(Refusal::TooFarAhead)
    }

    /// Puts the horizon a step beyond `term`, if it is not there yet.
    pub(crate) fn start_from(&self, term: u64) {
        let mut horizon = self.horizon.lock();
        horizon.term = horizon.term.max(term.saturating_add(STEP));
    }

    /// The vote to which a leader must give way, when `peer` has refused it for the higher `vote`.
    ///
    /// A failed election can leave a learner ahead of every voter, and then only another election
    /// lets it learn. So it may have one now and then, but cannot say who has won it.
    pub(crate) fn check_deposal(&self, peer: NodeId, vote: Vote) -> Answer<Vote> {
        self.check_horizon(peer, vote.leader_id)?;
        if self.is_voter(peer) {
            return Ok(vote);
        }
        let (mut turn, now) = (self.learners_turn.lock(), Instant::now());
        (*turn <= now).then_some(()).ok_or(Refusal::NotVoter)?;
        *turn = now + LEARNER_INTERVAL;
        Ok(Vote { committed: false, ..vote })
    }
}
