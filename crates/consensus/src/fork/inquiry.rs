//! Asking whether two members' histories have forked. It needs no Raft, so the boot gate is no bar.

use std::time::Duration;

use futures::future::{join, join_all};

use super::Lineage;
use crate::node::Node;
use crate::peers::wire::{Answer, Refusal, Request};
use crate::{Member, Members};

const PATIENCE: Duration = Duration::from_secs(1);

/// That of all the entries which this node knows to be committed. After a start, not all are applied.
pub(crate) fn committed_lineage(node: &Node) -> Answer<Lineage> {
    let mut lineage = node.lineage.lock().clone();
    let id_at = |index| {
        let entry = node.log.read(index, index + 1, 1).or(Err(Refusal::Stopped))?.pop();
        entry.map(|entry| entry.log_id).ok_or(Refusal::OutOfOrder)
    };
    let end = node.log.watermark().applied().map_or(0, |committed| committed.index + 1);
    while let next = lineage.last().map_or(0, |last| last.index + 1)
        && next < end
    {
        // Each leader's entries are together, so bisection finds the last of them.
        let (mut last, mut beyond) = (id_at(next)?, end);
        lineage.push(last);
        while last.index + 1 < beyond {
            match id_at(last.index.midpoint(beyond))? {
                middle if middle.leader_id == last.leader_id => last = middle,
                middle => beyond = middle.index,
            }
        }
        lineage.push(last);
    }
    Ok(lineage)
}

/// Whether one of `these` and one of `those` say that they have committed different entries.
pub(crate) async fn have_forked(node: &Node, these: &Members, those: &Members) -> bool {
    let (these, those) = join(lineages(node, these), lineages(node, those)).await;
    these.iter().any(|one| those.iter().any(|other| one.contradicts(other)))
}

async fn lineages(node: &Node, members: &Members) -> Vec<Lineage> {
    let asks = members.iter().map(async |(&id, contact)| match id == node.config.id {
        true => committed_lineage(node),
        false => node.peers.ask(&Member::new(id, contact), &Request::Lineage, PATIENCE).await,
    });
    join_all(asks).await.into_iter().flatten().filter(Lineage::is_well_formed).collect()
}
