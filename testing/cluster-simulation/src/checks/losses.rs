//! A majority that has lost memos at one time cannot deny any request of that time, so nobody is slashed for it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use coppice_market::{JournalLoss, LeaseTime, Market, Quorum};
use coppice_proof::Address;

use crate::world::World;

/// What the members said that they had lost, and what their disks went through.
#[derive(Default)]
pub(super) struct Losses {
    members: BTreeMap<Address, Member>,
}

#[derive(Default)]
struct Member {
    /// The serial of the first reading that has not been seen.
    next_serial: u64,
    frontier: LeaseTime,
    gaps: Vec<Gap>,
    /// When its disk was old, or had been full since its process started.
    lossy: BTreeSet<Duration>,
}

/// From a member's frontier to its report of a certain loss.
struct Gap {
    period: RangeInclusive<LeaseTime>,
    reported_at: Duration,
    quorum: Quorum,
}

impl Losses {
    pub(super) fn note_disks(&mut self, world: &World) {
        for host in world.hosts().filter(|it| it.has_old_disk || it.has_had_full_disk) {
            let member = self.members.entry(world.plot.address(host.number)).or_default();
            member.lossy.insert(world.now());
        }
    }

    /// Call it on every tick, since only one reading reports a loss.
    pub(super) fn note_readings(&mut self, market: &Market, now: Duration) {
        let quorum = market.membership().quorum();
        for address in quorum.members() {
            let (member, view) =
                (self.members.entry(address).or_default(), market.coordinator(address));
            let Some(view) = view.filter(|it| it.next_serial > member.next_serial) else {
                continue;
            };
            if view.workload.journal_loss == Some(JournalLoss::Certain) {
                let period = member.frontier..=market.lease_time();
                member.gaps.push(Gap { period, reported_at: now, quorum: quorum.clone() });
            }
            (member.next_serial, member.frontier) = (view.next_serial, view.workload.cleared_until);
        }
    }

    /// Whether a majority reported losses at one time of a lease's `term`. A report counts only if the
    /// member's disk bore it out after the lease was `claimed`.
    pub(super) fn has_majority_forgotten(
        &self,
        term: RangeInclusive<LeaseTime>,
        claimed: Duration,
    ) -> bool {
        let has_lost = |member: &Member, time: LeaseTime| {
            member.gaps.iter().filter(|gap| gap.period.contains(&time)).any(|gap| {
                member.lossy.range(claimed..).next().is_some_and(|at| *at <= gap.reported_at)
            })
        };
        self.members.values().flat_map(|it| &it.gaps).any(|gap| {
            let time = *gap.period.start().max(term.start());
            time <= *term.end()
                && gap
                    .quorum
                    .is_met(|it| self.members.get(&it).is_some_and(|it| has_lost(it, time)))
        })
    }
}
