//! Once the faults have ended, the network gets back to work unaided, and soon.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use coppice_market::{Copies, Quorum};
use itertools::Itertools;

use super::redundancy::has_copy;
use crate::host::Host;
use crate::log_watch;
use crate::world::World;

/// For every node to be in service, with its own copy of everything.
const TO_MEND: Duration = Duration::from_secs(30);
/// What a blob that nobody has adds to that: a minute of absence, and a search.
const TO_WRITE_OFF: Duration = Duration::from_secs(65);
/// For every batch to be final and every lease settled. Some provers stall to the end.
const TO_FINISH: Duration = Duration::from_mins(5);

pub(crate) struct Recovery {
    healed_at: Duration,
    has_looked: bool,
    has_mended: bool,
    /// The nodes that have been given more time, and so owe a write-off.
    writing_off: BTreeSet<usize>,
}

impl Recovery {
    pub(crate) fn starting_at(healed_at: Duration) -> Self {
        Self { healed_at, has_looked: false, has_mended: false, writing_off: BTreeSet::new() }
    }

    /// Whether the recovery is complete.
    pub(crate) fn inspect(&mut self, world: &World, clients_have_finished: bool) -> Result<bool> {
        let is_first_look = !std::mem::replace(&mut self.has_looked, true);
        let has_done_without = self.has_mended && clients_have_finished;
        let needs_them = || !world.owes_service() || world.growth_awaits_a_casualty();
        if (is_first_look && needs_them() || has_done_without) && world.cure_casualties() {
            tracing::info!(has_done_without, "the casualties return");
            log_watch::count(format!("casualties: done without: {has_done_without}"));
            (self.healed_at, self.has_mended) = (world.now(), false);
        }
        let waited = world.now() - self.healed_at;
        if !self.has_mended {
            let (waiting, leaving): (Vec<_>, Vec<_>) =
                world.leavers().into_iter().partition(|it| waits_for_a_casualty(world, *it));
            let is_changing = world.member_sets().len() > 1 || !leaving.is_empty();
            let change = || is_changing.then(|| "the members are changing".into());
            let trouble = world
                .hosts()
                .filter(|host| !host.is_casualty && !waiting.contains(&host.number))
                .find_map(|host| self.complaint(&host, waited));
            match trouble.or_else(change) {
                None => self.has_mended = self.writing_off.is_empty(),
                Some(_) if waited < TO_MEND => {}
                Some(complaint) => {
                    for host in world.hosts() {
                        let status = host.node().map(|node| node.status());
                        tracing::info!(host.number, host.is_casualty, ?status, "at the end");
                    }
                    bail!("{waited:?} after the heal, {complaint}")
                }
            }
        }
        ensure!(waited < TO_FINISH, "{waited:?} after the heal, the clients are still waiting");
        Ok(self.has_mended && clients_have_finished)
    }

    /// An undecided proof may have had its only copy on a lost disk. The node that seeks it gets the time to write it
    /// off, and must then do so. It can do that only if nobody has the blob, so a slow repair has no excuse.
    fn complaint(&mut self, host: &Host, waited: Duration) -> Option<String> {
        let Some(complaint) = complaint(host) else {
            let has_written_off = host.node().is_some_and(|it| it.status().lost.is_some());
            let is_in_debt = self.writing_off.remove(&host.number) && !has_written_off;
            return is_in_debt.then(|| format!("node {} has been slow to repair", host.number));
        };
        if (TO_MEND..TO_MEND + TO_WRITE_OFF).contains(&waited) && lacks_only_undecided_blobs(host) {
            self.writing_off.insert(host.number);
            return None;
        }
        Some(complaint)
    }
}

/// Whether the node serves, and lacks nothing but blobs that the market has not accepted.
fn lacks_only_undecided_blobs(host: &Host) -> bool {
    let Some(node) = host.node() else { return false };
    let has_its_share = node.inspect(|market, _| {
        let holds = market.membership().holder_test(node.address());
        market.copies_of_open_blobs().all(|(blob, copies)| {
            matches!(copies, Copies::Majority(it) if !holds(it)) || has_copy(host, blob)
        })
    });
    let is_only_blobs =
        |lack: String| lack.ends_with("blobs of open batches") && !lack.contains(',');
    let status = node.status();
    has_its_share && status.ready && status.repairing.is_some_and(is_only_blobs)
}

/// Whether the removal of `leaver` cannot be complete yet. It is in the last era that some casualty
/// is known to trust, or in a later one. And the removed keys are a majority of that era, or of the
/// next, with the casualties that have not heard of the present one.
fn waits_for_a_casualty(world: &World, leaver: usize) -> bool {
    let nodes: Vec<_> = world.hosts().filter_map(|host| host.node()).collect();
    let Some(node) = nodes.iter().max_by_key(|node| node.inspect(|_, applied| applied)) else {
        return false;
    };
    let membership = node.inspect(|market, _| market.membership().clone());
    let present = membership.present();
    let casualties = world.hosts().filter(|host| host.is_casualty);
    let unaware: Vec<_> = casualties
        .map(|host| world.plot.address(host.number))
        .filter(|it| present.includes(*it) && membership.anchor_of(*it) < present.serial)
        .collect();
    let may_mislead = |it| !present.includes(it) || unaware.contains(&it);
    let eras = membership.eras.iter().map(|era| &era.agreement.proposal);
    eras.tuple_windows().any(|(era, next)| {
        era.includes(world.plot.address(leaver))
            && unaware.iter().any(|it| membership.anchor_of(*it) < next.serial)
            && [era, next].iter().any(|it| Quorum::of([it.addresses()]).is_met(may_mislead))
    })
}

pub(crate) fn complaint(host: &Host) -> Option<String> {
    let complaint = match host.node().map(|node| node.status()) {
        None => Some("is not running".into()),
        Some(status) if !status.ready => Some("is out of service".into()),
        Some(status) => status.repairing.map(|lack| format!("still lacks {lack}")),
    };
    complaint.map(|complaint| format!("node {} {complaint}", host.number))
}
