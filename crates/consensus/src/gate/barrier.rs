//! Finding the floor when there is a leader: it commits a fresh entry.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, ready};
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::survey::{Floor, Round};
use crate::node::Node;
use crate::peers::refusal::Answer;
use crate::peers::wire::Request;
use crate::raft::LogId;
use crate::{Member, Members};

/// How long the gate's other ways are held up for a barrier.
const TURN: Duration = Duration::from_millis(2_500);
/// How long its answer is waited for. A commit without this node may need the slowest disk there is.
const TIMEOUT: Duration = Duration::from_secs(60);

/// The barriers that have been asked for. Any of them will do, however late its answer.
///
/// A turn ends early only when none is left, so there are at most `TIMEOUT / TURN`.
#[derive(Default)]
pub(super) struct Barriers(FuturesUnordered<BoxFuture<'static, Answer<LogId>>>);

impl Barriers {
    /// Has the latest leader in the round, if there is one, commit a fresh entry.
    pub(super) async fn attempt(
        &mut self,
        node: &Node,
        round: &Round,
        contacts: &Members,
    ) -> Option<Floor> {
        let leaders = round.iter().filter(|(id, it)| it.leading && node.terms.is_voter(**id));
        let (&id, _) = leaders.max_by_key(|(_, report)| report.vote)?;
        let (leader, peers) = (Member::new(id, contacts.get(&id)?), node.peers.clone());
        let terms = node.terms.clone();
        self.0.push(Box::pin(async move {
            let entry: LogId = peers.ask(&leader, &Request::Barrier, TIMEOUT).await?;
            terms.check(id, entry.leader_id).map(|()| entry)
        }));
        let mut committed = self.0.by_ref().filter_map(|answer| ready(answer.ok()));
        timeout(TURN, committed.next()).await.ok()?.map(Floor::at_barrier)
    }
}
