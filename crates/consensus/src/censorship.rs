//! Finding out that the leader keeps commands out of the log.
//!
//! A bundle is *suspect* if it comes back with other bytes, or stays out while a later one gets in.
//! That proves nothing yet, since a call may be lost or slow. So the node puts the leader to a
//! *trial*: it sends those commands again, and beside them what any leader that is only slow would
//! take just as long over. A leader that fails is [complained of](crate::peers::complaints), and the
//! commands are relayed to the other voters, who each hold a trial of their own.
//!
//! Nobody takes another's word, so a minority cannot depose an honest leader. And a leader can pass
//! a trial only by logging the commands, or by seeming to do no work at all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::node::Node;
use crate::peers::leader::PATIENCE;
use crate::peers::wire::Request;
use crate::propose::{Awaited, Bundle, BundleId};
use crate::raft::LogId;
use crate::{Member, NodeId};

/// How often the commands must be passed over, one time after another. Once may be a lost call.
const OMISSIONS: usize = 3;
/// Their head start over the entry that must not overtake them.
const HEAD_START: Duration = Duration::from_secs(1);
/// A bundle of no more than this weight takes no longer on a link than any other does.
const SHORT_WEIGHT: usize = 16 << 10;
/// Between trials, so that suspicions and relays add little to a load.
const TRIAL_PAUSE: Duration = Duration::from_millis(500);

/// The commands that wait for a trial: the latest from each voter, so that none crowds out another's.
#[derive(Default)]
pub(crate) struct Suspects {
    waiting: Mutex<BTreeMap<NodeId, Vec<Bytes>>>,
    arrival: Notify,
}

impl Suspects {
    pub(crate) fn add(&self, from: NodeId, commands: Vec<Bytes>) {
        self.waiting.lock().insert(from, commands);
        self.arrival.notify_one();
    }
}

enum Outcome {
    Logged,
    Altered,
    /// An entry that was asked for later was logged first.
    Omitted,
    /// The leader is slow, or leads no longer.
    Unclear,
}

pub(crate) async fn hold_trials<R>(node: Arc<Node>, awaited: Arc<Awaited<R>>) {
    loop {
        node.suspects.arrival.notified().await;
        let suspects = std::mem::take(&mut *node.suspects.waiting.lock());
        let status = node.status.borrow().clone();
        let leader = status.leader.filter(|leader| *leader != node.config.id);
        let Some(leader) = leader.and_then(|leader| status.member(leader)) else { continue };
        let trials = suspects.into_iter().map(async |(from, commands)| {
            if censors(&node, &awaited, &leader, &commands).await {
                node.complaints.accuse_of_censoring(leader.id);
                if from == node.config.id {
                    relay(&node, leader.id, commands).await;
                }
            }
        });
        join_all(trials).await;
        sleep(TRIAL_PAUSE).await;
    }
}

async fn censors<R>(
    node: &Node,
    awaited: &Awaited<R>,
    leader: &Member,
    commands: &[Bytes],
) -> bool {
    for _ in 0..OMISSIONS {
        match send_again(node, awaited, leader, commands).await {
            Outcome::Logged | Outcome::Unclear => return false,
            Outcome::Altered => break,
            Outcome::Omitted => {}
        }
    }
    true
}

async fn send_again<R>(
    node: &Node,
    awaited: &Awaited<R>,
    leader: &Member,
    commands: &[Bytes],
) -> Outcome {
    let bundle = Bundle { id: BundleId::next(node), commands: commands.to_vec() };
    let (id, weight, applied) = (bundle.id, bundle.weight(), awaited.expect(bundle.id));
    // A call that fails is made again. The leader's yes counts for nothing: only the log does.
    let send = async {
        let request = Request::Propose(bundle);
        while node.peers.ask::<LogId>(leader, &request, 2 * PATIENCE).await.is_err() {
            sleep(HEAD_START).await;
        }
        std::future::pending().await
    };
    let outcome = tokio::select! {
        biased;
        Ok(applied) = applied => match applied.commands == commands {
            true => Outcome::Logged,
            false => Outcome::Altered,
        },
        never = send => never,
        Some(()) = overtake(node, leader, weight) => Outcome::Omitted,
        // A leader may refuse all that is asked only in a trial, but not this node's other bundles.
        () = sleep(PATIENCE) => {
            let still_leads = node.status.borrow().leader == Some(leader.id);
            match weight <= SHORT_WEIGHT && node.numbering.has_passed(id) && still_leads {
                true => Outcome::Omitted,
                false => Outcome::Unclear,
            }
        }
    };
    awaited.forget(id);
    outcome
}

/// Sends as many bytes behind the bundle, in its lane. When those have arrived, it has the leader
/// log a fresh entry, and waits until that is applied here.
async fn overtake(node: &Node, leader: &Member, weight: usize) -> Option<()> {
    let ping = Request::Ping { ballast: Some(vec![0; weight].into()) };
    node.peers.ask::<()>(leader, &ping, PATIENCE).await.ok()?;
    sleep(HEAD_START).await;
    let entry: LogId = node.peers.ask(leader, &Request::Barrier, PATIENCE).await.ok()?;
    node.applied_through(entry).await;
    Some(())
}

async fn relay(node: &Node, leader: NodeId, commands: Vec<Bytes>) {
    tracing::warn!(node = %node.config.id, %leader, "the leader keeps commands out of the log");
    let voters = node.status.borrow().voters.clone();
    let request = Request::Relay(Bundle { id: BundleId::next(node), commands });
    let others = voters.iter().filter(|(id, _)| ![leader, node.config.id].contains(id));
    let calls = others.map(async |(id, contact)| {
        node.peers.ask::<()>(&Member::new(*id, contact), &request, PATIENCE / 2).await
    });
    join_all(calls).await;
}
