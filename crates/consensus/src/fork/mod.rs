//! No message makes a node discard what it knows to be committed.
//!
//! Raft takes a leader's word that its log holds every committed entry (Leader Completeness). A
//! stolen key or a wrong use of `trust_disk` makes that false, so each message that could replace
//! history is checked before Raft sees it:
//!
//! | message | is a fork if |
//! |---|---|
//! | an append | an id that it names, or an entry's contents, differs from a committed entry's |
//! | a snapshot | its [`Lineage`] lacks the last committed entry, or the application finds that its state undoes something |
//! | a request for a vote | the candidate has applied other entries, or has written over committed ones |
//!
//! A fork is refused before its vote is adopted, and its sender is shut out for a while. A message
//! with an outdated vote is left for Raft to reject: a deposed leader may differ in good faith.

mod lineage;
mod report;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use openraft::raft::{AppendEntriesRequest, VoteRequest};

pub(crate) use self::lineage::Lineage;
pub use self::report::Fork;
pub(crate) use self::report::Forks;
use crate::Configuration;
use crate::disk::SavedSnapshot;
use crate::node::Node;
use crate::peers::codec;
use crate::peers::refusal::{Answer, Refusal};
use crate::raft::{LogId, Raft, Types, Vote, read_state};

/// What this node holds at one moment.
struct Held {
    vote: Vote,
    /// The last entry that it knows to be committed, also from before a restart.
    committed: Option<LogId>,
    /// The same, as far as Raft knows.
    commit_point: Option<LogId>,
    last: Option<LogId>,
    /// Its ids at the indexes that were asked for, as far as it knows them.
    ids: BTreeMap<u64, LogId>,
}

impl Held {
    async fn at(node: &Node, raft: &Raft, indexes: Vec<u64>) -> Answer<Held> {
        let (applied, watermark) = (node.lineage.clone(), node.log.watermark().applied());
        let held = read_state(raft, move |state| {
            let applied = applied.lock();
            let id_at = |index| Some((index, applied.id_at(index).or(state.log_ids.get(index))?));
            let committed = state.local_committed().copied().into_iter().chain(applied.last());
            let commit_point = committed.max_by_key(|entry| entry.index);
            Held {
                vote: *state.vote_ref(),
                committed: commit_point.into_iter().chain(watermark).max_by_key(|it| it.index),
                commit_point,
                last: state.log_ids.last().copied(),
                ids: indexes.into_iter().filter_map(id_at).collect(),
            }
        });
        held.await.ok_or(Refusal::Stopped)
    }

    fn is_committed(&self, index: u64) -> bool {
        self.committed.is_some_and(|committed| index <= committed.index)
    }

    fn differs_from(&self, entry: LogId) -> bool {
        self.ids.get(&entry.index).is_some_and(|held| *held != entry)
    }

    /// Whether no log holds both `entry` and all that is committed here.
    fn contradicts(&self, entry: LogId) -> bool {
        self.is_committed(entry.index) && self.differs_from(entry)
            || self.committed.is_some_and(|committed| !fit_one_log(committed, entry))
    }
}

/// Along a log, indexes rise and leaders never fall.
fn fit_one_log(one: LogId, other: LogId) -> bool {
    one.cmp(&other) == one.index.cmp(&other.index)
}

/// Also lowers the commit point to an entry that this node will hold.
pub(crate) async fn check_append(
    node: &Node,
    raft: &Raft,
    append: &mut AppendEntriesRequest<Types>,
) -> Answer<()> {
    let (previous, commit) = (append.prev_log_id, append.leader_commit);
    let run: Vec<_> =
        previous.into_iter().chain(append.entries.iter().map(|it| it.log_id)).collect();
    let follows = |one: &LogId, next: &LogId| one < next && one.index + 1 == next.index;
    let named = || run.iter().copied().chain(commit);
    if !(append.vote.committed
        && named().all(|entry| entry.leader_id <= append.vote.leader_id && entry.index < u64::MAX)
        && run.is_sorted_by(follows)
        && (previous.is_some() || run.first().is_none_or(|first| first.index == 0))
        && commit.is_none_or(|commit| run.iter().all(|entry| fit_one_log(*entry, commit))))
    {
        return Err(Refusal::Malformed);
    }

    let held = Held::at(node, raft, named().map(|entry| entry.index).collect()).await?;
    if append.vote.leader_id < held.vote.leader_id {
        append.leader_commit = None;
        return Ok(());
    }
    let refuse = |index| node.forks.refuse(append.vote.leader_id.node_id, index, "log");
    if let Some(entry) = named().find(|entry| held.contradicts(*entry)) {
        return Err(refuse(entry.index.min(held.committed.map_or(0, |last| last.index))));
    }
    // Raft would take such an id as the new commit point, and move that backwards.
    if let Some((previous, commit)) = previous.zip(commit)
        && held.ids.get(&previous.index) == Some(&previous)
        && commit.index <= previous.index
        && held.differs_from(commit)
    {
        return Err(Refusal::Malformed);
    }
    for entry in append.entries.iter().take_while(|entry| held.is_committed(entry.log_id.index)) {
        let index = entry.log_id.index;
        let stored = node.log.read(index, index + 1, 1).or(Err(Refusal::Stopped))?.pop();
        let stored = stored.filter(|stored| stored.log_id == entry.log_id);
        if stored.is_some_and(|stored| codec::encode(&stored) != codec::encode(entry)) {
            return Err(refuse(index));
        }
    }
    // Raft relies on a leader having one log. It would apply entries that this node does not hold.
    let own_last = held.last.filter(|last| last.leader_id == append.vote.leader_id);
    if own_last.is_some_and(|last| named().any(|entry| !fit_one_log(last, entry))) {
        return Err(Refusal::Malformed);
    }
    // Raft would remember a higher commit point, even from an append that does not fit, and
    // take the next leader's entries to reach it.
    let fits = previous
        .is_none_or(|it| held.is_committed(it.index) || held.ids.get(&it.index) == Some(&it));
    append.leader_commit = commit.min(own_last.max(run.last().copied().filter(|_| fits)));
    node.forks.check(append.vote.leader_id.node_id)
}

pub(crate) async fn check_snapshot(
    node: &Node,
    raft: &Raft,
    vote: Vote,
    SavedSnapshot { meta, lineage, state }: &SavedSnapshot,
) -> Answer<()> {
    let is_well_formed = |last: &LogId| {
        vote.committed
            && last.leader_id <= vote.leader_id
            && last.index < u64::MAX
            && *meta.last_membership.log_id() <= Some(*last)
            && lineage.is_well_formed()
            && lineage.last() == Some(*last)
    };
    let last = meta.last_log_id.filter(is_well_formed).ok_or(Refusal::Malformed)?;
    let configuration = Configuration::of(meta.last_membership.membership());
    let continues = match &node.snapshot_check {
        None => true,
        Some(check) => check.continues(state.clone(), configuration).await.map_err(|error| {
            tracing::error!(peer = %vote.leader_id.node_id, "refused a snapshot: {error}");
            Refusal::Malformed
        })?,
    };
    // Read after the application's check, so that all it compared with counts as committed here.
    let held = Held::at(node, raft, vec![last.index]).await?;
    let Some(committed) = held.committed.filter(|_| vote.leader_id >= held.vote.leader_id) else {
        return Ok(());
    };
    // Raft ignores a snapshot that ends at or before its commit point.
    let replaces = held.commit_point.is_none_or(|point| last.index > point.index);
    if held.contradicts(last) || lineage.contradicts(committed) || replaces && !continues {
        let index = committed.index.min(last.index);
        return Err(node.forks.refuse(vote.leader_id.node_id, index, "snapshot"));
    }
    node.forks.check(vote.leader_id.node_id)
}

pub(crate) async fn check_candidate(
    node: &Node,
    raft: &Raft,
    ballot: &VoteRequest<Types>,
    applied: &Lineage,
) -> Answer<()> {
    if ballot.vote.committed || !applied.is_well_formed() {
        return Err(Refusal::Malformed);
    }
    let candidate = ballot.vote.leader_id.node_id;
    let named = applied.last().into_iter().chain(ballot.last_log_id);
    let held = Held::at(node, raft, named.map(|entry| entry.index).collect()).await?;
    let Some(committed) = held.committed else { return Ok(()) };
    // A leader before the present one may have written where another entry was committed later.
    let newest = ballot.last_log_id.filter(|last| last.leader_id >= held.vote.leader_id);
    if applied.contradicts(committed)
        || applied.last().into_iter().chain(newest).any(|entry| held.contradicts(entry))
    {
        let index = committed.index.min(ballot.last_log_id.map_or(0, |last| last.index));
        return Err(node.forks.refuse(candidate, index, "request for a vote"));
    }
    node.forks.check(candidate)
}
