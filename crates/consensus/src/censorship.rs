//! Finding out that the leader keeps commands out of the log.
//!
//! A bundle is *suspect* if it comes back with other bytes, or stays out while a later one gets in.
//! That proves nothing yet, since a call may be lost or slow. So the node puts the leader to a
//! *trial*: it sends those commands again, and beside them what any leader that is only slow would
//! take just as long over. A leader that fails is [complained of](crate::peers::complaints), and the
//! commands are relayed to the other voters, who each hold a trial of their own.
//!
//! Nobody takes another's word, so a minority cannot depose an honest leader. And a leader can pass
//! a trial only by logging the commands, or by seeming too slow to take them at all.
//!
//! Nothing tells that last kind of censor from a leader whose link is saturated. But neither logs
//! commands that another voter could take in, so one that stays that slow for minutes has failed too.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join, join_all, ready};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};

use crate::bundle::{Awaited, Bundle};
use crate::node::Node;
use crate::peers::leader::TIMEOUT;
use crate::peers::wire::Request;
use crate::raft::LogId;
use crate::{Member, NodeId};

/// How often the commands must be passed over, one time after another. Once may be a lost call.
const OMISSIONS: usize = 3;
/// Their head start over the entry that must not overtake them.
const HEAD_START: Duration = Duration::from_secs(1);
/// A bundle of no more than this weight takes no longer on a link than any other does.
const SHORT_WEIGHT: usize = 16 << 10;
/// The shortest of the pings by which a trial measures the link.
const LEAST_BALLAST: usize = 1 << 10;
/// How many times longer than the last a ping of twice the length may take, besides the usual patience.
const SLOWDOWN: u32 = 4;
/// The longest that the commands are waited for. A whole trial must fit in the life of a complaint.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
/// For how long a leader may starve commands. If it is only overloaded, the cost is one election in this time.
const LONGEST_STARVATION: Duration = Duration::from_mins(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Between trials, so that suspicions and relays add little to a load.
const TRIAL_PAUSE: Duration = Duration::from_millis(500);

enum Outcome {
    Logged,
    Altered,
    /// An entry that was asked for later was logged first.
    Omitted,
    /// The leader seems too slow for them, though it logs others, and another voter is not.
    Starved,
    /// The network is slow, or the leader leads no longer.
    Unclear,
}

/// A short `bundle` is suspect as soon as it is late and a later one is in. Censored arrivals hold up
/// every slash. A long bundle waits for its timeout, since a second copy would load a slow link.
pub(crate) async fn until_overtaken(node: &Node, bundle: &Bundle) {
    sleep(HEAD_START).await;
    if bundle.weight() > SHORT_WEIGHT {
        return std::future::pending().await;
    }
    while !node.numbering.has_passed(bundle.id) {
        sleep(POLL_INTERVAL).await;
    }
}

pub(crate) async fn hold_trials<R>(node: Arc<Node>, awaited: Arc<Awaited<R>>) {
    loop {
        let suspects = node.suspects.take().await;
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
            Outcome::Starved => {
                return node.suspects.note_starvation(leader.id) > LONGEST_STARVATION;
            }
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
    let bundle = Bundle { id: node.next_bundle_id(), commands: commands.to_vec() };
    let (id, weight, applied) = (bundle.id, bundle.weight(), awaited.expect(bundle.id));
    // A call that fails is made again. The leader's yes counts for nothing: only the log does.
    let send = async {
        let request = Request::Propose(bundle);
        while node.peers.ask::<LogId>(leader, &request, LONGEST_WAIT).await.is_err() {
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
        Some(()) = outlast(node, leader, weight) => Outcome::Omitted,
        () = sleep(LONGEST_WAIT) => Outcome::Unclear,
    };
    awaited.forget(id);
    let is_starved = matches!(outcome, Outcome::Unclear)
        && node.numbering.has_passed(id)
        && could_another_take(node, leader, weight).await
        && node.status.borrow().leader == Some(leader.id);
    if is_starved { Outcome::Starved } else { outcome }
}

/// Sends as many bytes behind the bundle, in its lane. When those have arrived, it has the leader
/// log a fresh entry, and waits until that is applied here.
async fn overtake(node: &Node, leader: &Member, weight: usize) -> Option<()> {
    ping(node, leader, weight, TIMEOUT).await?;
    sleep(HEAD_START).await;
    let entry: LogId = node.peers.ask(leader, &Request::Barrier, TIMEOUT).await.ok()?;
    node.applied_through(entry).await;
    Some(())
}

/// Waits for as long as the link could need for the bundle, and then until one that this node has
/// sent since is applied here. It gives nothing if the bundle is too long for other links as well.
async fn outlast(node: &Node, leader: &Member, weight: usize) -> Option<()> {
    join(measure_link(node, leader, weight), sleep(TIMEOUT)).await;
    sleep(HEAD_START).await;
    let mark = node.next_bundle_id();
    while !node.numbering.has_passed(mark) {
        sleep(POLL_INTERVAL).await;
    }
    let is_short_enough = weight <= SHORT_WEIGHT || could_another_take(node, leader, weight).await;
    (is_short_enough && node.status.borrow().leader == Some(leader.id)).then_some(())
}

/// Whether some other voter takes so many bytes in good time.
async fn could_another_take(node: &Node, leader: &Member, weight: usize) -> bool {
    let pings = other_voters(node, leader.id).into_iter();
    let pings = pings.map(async |voter| ping(node, &voter, weight, TIMEOUT).await);
    FuturesUnordered::from_iter(pings).filter_map(ready).next().await.is_some()
}

/// Sends pings of doubling length behind the bundle, until one is as long. However slow a link is, it
/// takes each in about twice the time of the last. So one that takes far longer was refused.
async fn measure_link(node: &Node, leader: &Member, weight: usize) {
    let (mut length, mut patience) = (LEAST_BALLAST, TIMEOUT);
    loop {
        let sent = Instant::now();
        if ping(node, leader, length.min(weight), patience).await.is_none() {
            // A call can also fail at once, which shows nothing about the bundle.
            return sleep_until(sent + patience).await;
        } else if length >= weight {
            return;
        }
        (length, patience) = (2 * length, TIMEOUT + SLOWDOWN * sent.elapsed());
    }
}

async fn ping(node: &Node, to: &Member, length: usize, patience: Duration) -> Option<()> {
    let ping = Request::Ping { ballast: Some(vec![0; length].into()) };
    node.peers.ask(to, &ping, patience).await.ok()
}

fn other_voters(node: &Node, leader: NodeId) -> Vec<Member> {
    let status = node.status.borrow();
    let others = status.voters.iter().filter(|(id, _)| ![leader, node.config.id].contains(id));
    others.map(|(id, contact)| Member::new(*id, contact)).collect()
}

async fn relay(node: &Node, leader: NodeId, commands: Vec<Bytes>) {
    tracing::warn!(node = %node.config.id, %leader, "the leader keeps commands out of the log");
    let request = Request::Relay(Bundle { id: node.next_bundle_id(), commands });
    let calls = other_voters(node, leader).into_iter();
    let calls = calls.map(async |voter| node.peers.ask::<()>(&voter, &request, TIMEOUT).await);
    join_all(calls).await;
}
