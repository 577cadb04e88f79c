//! Shares the checking out. A majority's checks are enough, so for each group the rest stand by.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::Quorum;
use coppice_proof::Address;
use tokio::time::sleep;

/// How long a member that failed to report counts as still busy. Otherwise a dead one, which fails
/// at once, would seem the idlest of all.
const FAILURE_COUNTS_FOR: Duration = Duration::from_secs(2);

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
    last_group: u64,
}

/// A member's part in one group, until it has reported.
pub(super) struct Duty(Arc<()>);

impl Duty {
    /// Ends a duty that came to no report.
    pub(super) async fn fail(self) {
        sleep(FAILURE_COUNTS_FOR).await;
        drop(self.0);
    }
}

impl Rota {
    /// Picks just enough members to check the next group: those with the fewest groups in hand,
    /// and among equals those who have rested longest.
    pub(super) fn assign(&mut self, quorum: &Quorum) -> BTreeMap<Address, Duty> {
        let everyone = quorum.members();
        self.members.retain(|address, _| everyone.contains(address));
        everyone.into_iter().for_each(|address| _ = self.members.entry(address).or_default());
        self.groups += 1;

        let mut ranked = Vec::from_iter(&mut self.members);
        ranked.sort_by_cached_key(|(_, it)| (Arc::strong_count(&it.duties), it.last_group));
        let mut duties = BTreeMap::new();
        for (address, member) in ranked {
            if !quorum.is_met(|address| duties.contains_key(&address)) {
                member.last_group = self.groups;
                duties.insert(*address, Duty(member.duties.clone()));
            }
        }
        duties
    }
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
            let [first, second] =
                [(); 2].map(|()| Vec::from_iter(rota.assign(&quorum()).into_keys()));
            assert_eq!((first.len(), second.len()), (3, 3));
            assert!(quorum().members().iter().all(|it| first.contains(it) || second.contains(it)));
        }
    }

    #[test]
    fn a_member_that_has_not_reported_is_passed_over() {
        let mut rota = Rota::default();
        let unreported = rota.assign(&quorum()).remove(&member(0));
        assert!((0..10).all(|_| !rota.assign(&quorum()).contains_key(&member(0))));
        drop(unreported);
        assert!(rota.assign(&quorum()).contains_key(&member(0)));
    }
}
