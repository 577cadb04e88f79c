//! A replica's life: through the boot gate, then housekeeping until something fatal happens.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, RaftMetrics};
use tokio::time::{Instant, sleep, timeout};

use crate::gate::fence::PartialSurvey;
use crate::member::Seat;
use crate::node::Node;
use crate::peers::complaints;
use crate::raft::{self, Machine, Raft, Types};
use crate::{Fatal, Members, gate};

/// Raft's figures change with every entry, and nobody needs the status that fresh.
const STATUS_PAUSE: Duration = Duration::from_millis(10);
/// A leader's silence changes nothing in Raft's figures, so they are also read this often.
const STATUS_REFRESH: Duration = Duration::from_millis(100);
/// How long the commit point stays off the disk at most, if nobody asks for it to be remembered.
const COMMIT_POINT_PAUSE: Duration = Duration::from_millis(100);
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(10);
const LIGHT_INTERVALS_KEPT: usize = 3;

pub(crate) async fn run(node: Arc<Node>, machine: Machine) {
    let fatal = tokio::select! {
        biased;
        fatal = node.alarm.raised() => fatal,
        Err(fatal) = live(&node, machine) => fatal,
    };
    tracing::error!(node = %node.config.id, "stopping: {fatal}");
    node.alarm.raise(fatal);
    if let Some(raft) = node.raft.get() {
        _ = raft.shutdown().await;
    }
    node.status.send_modify(|status| status.leader = None);
}

async fn live(node: &Node, machine: Machine) -> Result<Infallible, Fatal> {
    let mut partial = PartialSurvey::default();
    gate::enter(node, &mut partial).await?;
    let voting = node.voting.lock().await;
    let started = raft::start::start(node, machine).await?;
    let raft = node.raft.get_or_init(|| started);
    drop(voting);
    tokio::select! {
        biased;
        fatal = publish_status(node, raft) => Err(fatal),
        never = complaints::watch_leaders(node) => match never {},
        fatal = compact(node, raft) => fatal.map_err(|error| Fatal::Raft(error.to_string())),
        Err(fatal) = gate::catch_up(node, raft, partial) => Err(fatal),
        fatal = gate::attester::keep_telling(node) => Err(fatal),
        fatal = gate::comparison::keep_comparing(node) => Err(fatal),
        never = node.peers.observations.keep_saving() => match never {},
        fatal = save_commit_point(node) => fatal,
    }
}

/// The commit point goes to disk with the next entry, and by itself if none comes.
async fn save_commit_point(node: &Node) -> Result<Infallible, Fatal> {
    loop {
        sleep(COMMIT_POINT_PAUSE).await;
        node.log.sync_commit_point(u64::MAX).await?;
    }
}

/// Also keeps Raft from campaigning while it may not. Runs until Raft stops, and says why it did.
async fn publish_status(node: &Node, raft: &Raft) -> Fatal {
    let mut figures = raft.metrics();
    loop {
        if let Err(error) = publish(node, &figures.borrow_and_update()) {
            return error;
        }
        raft.runtime_config().elect(node.may_lead());
        sleep(STATUS_PAUSE).await;
        if let Ok(Err(_)) = timeout(STATUS_REFRESH, figures.changed()).await {
            return Fatal::Raft("its main task ended".into());
        }
    }
}

fn publish(node: &Node, figures: &RaftMetrics<Types>) -> Result<(), Fatal> {
    figures.running_state.as_ref().map_err(|error| Fatal::Raft(error.to_string()))?;
    let heard = match figures.state.is_leader() {
        true => figures.last_quorum_acked,
        false => figures.last_leader_contact,
    };
    let lately = heard.is_some_and(|heard| heard.elapsed() < node.config.leader_silence());
    let alone = figures.membership_config.voter_ids().eq([node.config.id]);
    let leader = figures.current_leader.filter(|_| lately || alone);
    if leader.is_some() {
        *node.leader_seen.lock() = Instant::now();
    }
    figures.last_applied.inspect(|applied| node.truce.note_applied(applied.leader_id.term));
    let membership = figures.membership_config.membership();
    let (voters, learners): (Members, Members) = membership
        .nodes()
        .map(|(id, seat)| (*id, Seat::read(seat).contact.to_owned()))
        .partition(|(id, _)| membership.voter_ids().any(|voter| voter == *id));
    let is_settled = membership.get_joint_config().len() == 1
        && *figures.membership_config.log_id() <= figures.last_applied;
    node.status.send_if_modified(|status| {
        if status.leader != leader {
            let leader = leader.map_or_else(|| "none".to_owned(), |id| id.to_string());
            tracing::info!(node = %node.config.id, %leader, term = figures.current_term, "leader changed");
        }
        let gate = status.gate.clone();
        let now = crate::Status { gate, leader, term: figures.current_term, voters, learners, is_settled };
        std::mem::replace(status, now) != *status
    });
    Ok(())
}

/// Takes snapshots and lets go of the log, so that a restart has little to read and less to replay.
///
/// Raft's own policy counts entries, which vary too much in size. Here a snapshot is taken when the
/// log has grown heavy, or else by the clock. Some log is kept behind it, so that a follower that
/// was briefly away does without a snapshot: back to the last one, or to an older one if it is light.
/// None is let go while a follower on a thin line has a reprieve.
async fn compact(node: &Node, raft: &Raft) -> Result<Infallible, openraft::errors::Fatal<Types>> {
    let mut earlier = VecDeque::new();
    loop {
        let is_heavy = timeout(SNAPSHOT_INTERVAL, node.snapshots.wanted()).await.is_ok();
        if !is_heavy && !node.snapshots.claim_if_worthwhile() {
            continue;
        }
        earlier.extend(node.snapshots.latest().and_then(|meta| meta.last_log_id));
        let spared = if is_heavy { 0 } else { LIGHT_INTERVALS_KEPT - 1 };
        if let Some(through) = earlier.drain(..earlier.len().saturating_sub(spared)).next_back()
            && node.snapshots.reprieve().claim_purge(through)
        {
            raft.trigger().purge_log(through.index).await?;
        }
        raft.trigger().snapshot().await?;
    }
}
