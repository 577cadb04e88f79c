//! When a node campaigns, and when it lets another: the liveness half of Raft's elections.
//!
//! Openraft's election timeout is fixed at start, and its followers stand by any leader that sends
//! heartbeats. So its timer is off and its pre-vote is unused. It still decides every real vote, and
//! so nothing here bears on safety.
//!
//! 1. A follower *supports* its leader until the [`detector`] times out, or the application names it
//!    as one of the [`suspects`]. The heartbeats of a leader with no quorum do not count.
//! 2. A node that supports no leader asks the voters for pre-votes (Ongaro's thesis, section 9.6), and
//!    campaigns once a majority grants them. A voter that supports a leader grants none, so a minority
//!    can start no election. See [`candidate`] and [`voter`].
//! 3. A suspect goes on appending, so every candidate's log would be out of date on arrival. A node
//!    that finds a majority supporting no leader therefore refuses the suspect's appends. Until then
//!    it takes them, and grants no pre-vote.
//! 4. Two rules avoid split votes. A node that grants a pre-vote defers its own campaign, unless it is
//!    already asking and has the higher (log, id). And after any change of its vote, a node neither
//!    campaigns nor grants a pre-vote until that candidate has had time to win.

pub(crate) mod candidate;
mod detector;
mod suspects;
pub(crate) mod voter;

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use self::detector::Detector;
use self::suspects::Suspects;
use self::voter::SeenVotes;
use crate::NodeId;
use crate::peers::wire::{Answer, Refusal};
use crate::raft::{LeaderId, Vote};
use crate::timeouts::{MAX_CAMPAIGN_TIMEOUT, MAX_ELECTION_TIMEOUT, SUSPICION_WAIVER};

/// What a node knows of its leader and of the election in progress. It does no I/O.
pub(crate) struct Election {
    id: NodeId,
    seed: u64,
    detector: Detector,
    suspects: Suspects,
    /// Whether this node leads, and a majority has acknowledged it lately.
    has_quorum: bool,
    pub(crate) seen_votes: SeenVotes,
    /// The highest vote that Raft has been seen to hold.
    vote: Option<LeaderId>,
    is_asking: bool,
    /// Until then a majority is taken to support no leader.
    leaderless_until: Instant,
    /// Until then a candidate is taken to be winning.
    campaign_ends: Instant,
    deferred_until: Instant,
    /// Once for each between two leaders, or a candidate that can send but not hear would stop all.
    deferred_to: BTreeSet<NodeId>,
    terms_without_leader: u32,
}

impl Election {
    pub(crate) fn new(id: NodeId, seed: u64) -> Self {
        let now = Instant::now();
        Self {
            id,
            seed,
            detector: Detector::new(now),
            suspects: Suspects::default(),
            has_quorum: false,
            seen_votes: SeenVotes::default(),
            vote: None,
            is_asking: false,
            leaderless_until: now,
            campaign_ends: now,
            deferred_until: now,
            deferred_to: BTreeSet::new(),
            terms_without_leader: 0,
        }
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.detector.timeout()
    }

    /// The leader, unless it has been silent for longer than any election timeout.
    pub(crate) fn recent_leader(&self) -> Option<NodeId> {
        let leader = self.detector.leader?.node_id;
        let is_recent = match leader == self.id {
            true => self.has_quorum,
            false => self.detector.heard_at.elapsed() < MAX_ELECTION_TIMEOUT,
        };
        is_recent.then_some(leader)
    }

    pub(crate) fn has_lost_quorum(&self, own: LeaderId) -> bool {
        self.detector.leader >= Some(own) && !self.has_quorum
    }

    pub(crate) fn suspect_leader(&mut self, term: u64, voters: usize) -> bool {
        let leader = self.detector.leader.filter(|it| it.term == term && it.node_id != self.id);
        let Some(LeaderId { node_id: leader, .. }) = leader else { return false };
        if !self.is_suspect(leader) {
            tracing::warn!(node = %self.id, %leader, term, "suspecting the leader");
        }
        self.suspects.add(leader, voters, Instant::now());
        true
    }

    /// Takes note of an append, or refuses it if a majority is replacing its sender as a suspect.
    pub(crate) fn admit_append(
        &mut self,
        leader: LeaderId,
        has_quorum: bool,
        is_heartbeat: bool,
    ) -> Answer<()> {
        let now = Instant::now();
        if !self.may_vote_for(leader.node_id) && now < self.leaderless_until {
            return Err(Refusal::Suspected);
        }
        if has_quorum {
            self.hear(leader, now);
        }
        if is_heartbeat {
            self.detector.time_heartbeat(leader, now);
        }
        Ok(())
    }

    fn hear(&mut self, leader: LeaderId, now: Instant) {
        if self.detector.hear(leader, now) && self.vote <= Some(leader) {
            (self.campaign_ends, self.deferred_until, self.terms_without_leader) = (now, now, 0);
            self.deferred_to.clear();
        }
    }

    /// Takes note of Raft's vote. Call it before every decision.
    fn observe(&mut self, vote: Vote) {
        let before = self.vote;
        self.vote = before.max(Some(vote.leader_id));
        let Some(before) = before.filter(|before| *before < vote.leader_id) else { return };
        if self.detector.leader >= self.vote {
            return;
        }
        self.terms_without_leader += u32::from(before.term < vote.leader_id.term);
        let backoff = 2_u32.saturating_pow(self.terms_without_leader.saturating_sub(1));
        let timeout = self.timeout().saturating_mul(backoff).min(MAX_CAMPAIGN_TIMEOUT);
        self.campaign_ends = Instant::now() + timeout;
        // Candidates that have collided must not collide again.
        let draw = blake3::hash(&(self.seed ^ vote.leader_id.term).to_le_bytes()).as_bytes()[0];
        self.deferred_until = self.campaign_ends + timeout * draw.into() / 512;
    }

    /// Whether the leader of Raft's present vote is sending. A process that has just started assumes
    /// that one is, for one election timeout.
    fn hears_leader(&self) -> bool {
        match self.detector.leader {
            Some(leader) if Some(leader) < self.vote => false,
            Some(leader) if leader.node_id == self.id => self.has_quorum,
            _ => !self.detector.has_timed_out(),
        }
    }

    fn supports_leader(&self) -> bool {
        self.hears_leader() && !self.detector.leader.is_some_and(|it| self.is_suspect(it.node_id))
    }

    /// Whether a leader may still add to this node's log.
    fn takes_appends(&self) -> bool {
        self.hears_leader() && (self.supports_leader() || self.leaderless_until <= Instant::now())
    }

    fn is_suspect(&self, node: NodeId) -> bool {
        self.suspects.contains(node, Instant::now())
    }

    fn may_vote_for(&self, candidate: NodeId) -> bool {
        !self.is_suspect(candidate) || self.detector.silence >= SUSPICION_WAIVER
    }
}
