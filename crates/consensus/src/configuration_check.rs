//! No membership enters a log unless the state machine has agreed to it.
//!
//! The membership in a log counts from the moment that it is written. It says who may lead, whom the
//! boot gate waits for, and where they are, and other nodes take this node's word for it. But a
//! leader may be a key whose removal this node has missed, so its word is not enough.
//!
//! An honest leader writes a membership only after it has applied the entries that agree to it. So a
//! follower takes the entries before a membership, applies those that are committed, and then asks
//! its own [`MembershipCheck`]. That cannot deadlock, even if every node has restarted. Whoever holds
//! a membership has saved a commit point that covers the agreement, and sends the two together.

use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use std::time::Duration;
use tokio::time::timeout;

use crate::Configuration;
use crate::node::Node;
use crate::peers::refusal::{Answer, Refusal};
use crate::raft::{Entry, LogId, Types};

/// How long an append waits for the state machine. It is under the time for which its leader waits.
const APPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether `entry` is no membership, or one that the state machine has agreed to.
fn is_agreed(node: &Node, entry: &Entry) -> bool {
    match (&entry.payload, &node.membership_check) {
        (EntryPayload::Membership(members), Some(check)) => {
            check.allows(&Configuration::of(members))
        }
        _ => true,
    }
}

/// Cuts `append` before the first membership that is not agreed to, and gives the rest of it.
pub(crate) fn split_off_unagreed(
    node: &Node,
    append: &mut AppendEntriesRequest<Types>,
) -> Option<AppendEntriesRequest<Types>> {
    let place = append.entries.iter().position(|entry| !is_agreed(node, entry))?;
    let entries = append.entries.split_off(place);
    let prev_log_id = append.entries.last().map(|last| last.log_id).or(append.prev_log_id);
    Some(AppendEntriesRequest { prev_log_id, entries, ..*append })
}

/// Refuses the membership `entry`, unless it is agreed to once all that is `committed` is applied.
pub(crate) async fn check(node: &Node, committed: Option<LogId>, entry: &Entry) -> Answer<()> {
    if let Some(committed) = committed {
        let applied = timeout(APPLY_TIMEOUT, node.applied_through(committed));
        applied.await.or(Err(Refusal::OutOfOrder))?;
    }
    is_agreed(node, entry).then_some(()).ok_or(Refusal::NotAgreed)
}
