//! Shares the checking out. A majority's checks are enough, so for each group the rest stand by.
//! A group of placed blobs is not even sent to the rest, unless it is [widened](super::widening).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::Quorum;
use coppice_proof::Address;
use parking_lot::Mutex;
use tokio::time::Instant;

/// How often an absent member is asked whether it is back.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// One gateway's record of whom it has asked to check.
#[derive(Default)]
pub(super) struct Rota {
    members: BTreeMap<Address, Member>,
    groups: u64,
}

#[derive(Default)]
struct Member {
    /// Each duty in hand has a clone.
    duties: Arc<()>,
    record: Arc<Mutex<Record>>,
    last_group: u64,
}

/// How a member's latest parts ended.
#[derive(Default)]
struct Record {
    /// Its latest part came to no report. A dead member fails at once, and would otherwise seem the
    /// idlest of all.
    is_absent: bool,
    probed_at: Option<Instant>,
    /// How long its latest duty took.
    took: Duration,
}

/// A member's part in one group, until it has reported.
pub(super) struct Part {
    duty: Option<(Arc<()>, Instant)>,
    record: Arc<Mutex<Record>>,
}

impl Part {
    pub(super) fn is_duty(&self) -> bool {
        self.duty.is_some()
    }

    /// A part in an empty group, if the member is absent and it is time to try that member again.
    pub(super) fn probe(&self) -> Option<Part> {
        let mut record = self.record.lock();
        let is_due = record.probed_at.is_none_or(|at| at.elapsed() >= PROBE_INTERVAL);
        (record.is_absent && is_due && !self.is_duty()).then(|| {
            record.probed_at = Some(Instant::now());
            Part { duty: None, record: self.record.clone() }
        })
    }

    pub(super) fn end(self, has_reported: bool) {
        let mut record = self.record.lock();
        record.is_absent = !has_reported;
        if let Some((_, since)) = self.duty.filter(|_| has_reported) {
            record.took = since.elapsed();
        }
    }
}

impl Rota {
    /// Every member's part in the next group. Just enough are on duty: of those present, the `preferred`,
    /// then the ones with the fewest groups in hand, and among equals those who have rested longest.
    pub(super) fn assign(
        &mut self,
        quorum: &Quorum,
        preferred: &[Address],
    ) -> BTreeMap<Address, Part> {
        let everyone = quorum.members();
        self.members.retain(|address, _| everyone.contains(address));
        everyone.into_iter().for_each(|address| _ = self.members.entry(address).or_default());
        self.groups += 1;

        let mut ranked = Vec::from_iter(&mut self.members);
        ranked.sort_by_cached_key(|(address, it)| {
            let is_absent = it.record.lock().is_absent;
            (is_absent, !preferred.contains(address), Arc::strong_count(&it.duties), it.last_group)
        });
        let mut parts = BTreeMap::new();
        for (address, member) in ranked {
            let duty = (!quorum.is_met(|address| parts.contains_key(&address))).then(|| {
                member.last_group = self.groups;
                (member.duties.clone(), Instant::now())
            });
            parts.insert(*address, Part { duty, record: member.record.clone() });
        }
        parts
    }

    /// How many members are not absent.
    pub(super) fn present(&self) -> usize {
        self.members.values().filter(|it| !it.record.lock().is_absent).count()
    }

    /// The time within which a majority did their latest duties.
    pub(super) fn usual_time(&self) -> Duration {
        let mut times = Vec::from_iter(self.members.values().map(|it| it.record.lock().took));
        times.sort_unstable();
        times.get(times.len() / 2).copied().unwrap_or_default()
    }
}

/// Those who have a duty among `parts`.
pub(super) fn on_duty(parts: &BTreeMap<Address, Part>) -> Vec<Address> {
    parts.iter().filter(|(_, part)| part.is_duty()).map(|(address, _)| *address).collect()
}

/// This node's part in the checks of one group.
#[derive(Clone, Copy)]
pub(super) struct Role {
    /// Whether to leave the checks to those on duty, unless they fail.
    pub(super) stands_by: bool,
    /// Whether this node is off duty, so that it also stands by where a worker process has a backlog.
    pub(super) is_off_duty: bool,
    /// The part of all such groups that is sent to this node.
    pub(super) share: f64,
}

impl Role {
    /// For a check that nobody else does.
    pub(super) const SOLE: Role = Role { stands_by: false, is_off_duty: false, share: 1.0 };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(number: u8) -> Address {
        Address::from([number; 20])
    }

    fn quorum() -> Quorum {
        Quorum::of([(0..5).map(member).collect()])
    }

    #[test]
    fn a_bare_majority_is_asked_and_nobody_rests_for_long() {
        let mut rota = Rota::default();
        for _ in 0..10 {
            let [first, second] = [(); 2].map(|()| on_duty(&rota.assign(&quorum(), &[])));
            assert_eq!((first.len(), second.len()), (3, 3));
            assert!(quorum().members().iter().all(|it| first.contains(it) || second.contains(it)));
        }
    }

    #[test]
    fn a_member_that_has_not_reported_is_passed_over() {
        let mut rota = Rota::default();
        let unreported = rota.assign(&quorum(), &[]).remove(&member(0));
        assert!((0..10).all(|_| !rota.assign(&quorum(), &[])[&member(0)].is_duty()));
        drop(unreported);
        assert!(rota.assign(&quorum(), &[])[&member(0)].is_duty());
    }

    #[test]
    fn a_member_that_failed_has_no_duty_until_it_reports_however_busy_the_rest_are() {
        let mut rota = Rota::default();
        let mut next_part = || {
            let mut parts = rota.assign(&quorum(), &[]);
            (parts.remove(&member(0)).unwrap(), parts)
        };
        next_part().0.end(false);
        let (mut its_own, _unreported): (Vec<_>, Vec<_>) = (0..100).map(|_| next_part()).unzip();
        assert!(!its_own.iter().any(Part::is_duty));
        its_own.pop().unwrap().end(true);
        assert!(next_part().0.is_duty());
    }
}
