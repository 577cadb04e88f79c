//! What a round of reports shows about [incarnations](super::incarnation). This part has no I/O.

use super::survey::{Report, Round, newest_roster};
use super::{Incarnation, Incarnations, partial};
use crate::NodeId;

/// A node that knows less of itself than the `latest` merged table does has gone back, and is no attester.
pub(super) fn dismiss_superseded(round: &mut Round, latest: &Incarnations) {
    for (id, report) in round {
        report.is_attester &= report.incarnations.of(*id) >= latest.of(*id);
    }
}

/// Whether a disk that reaches its watermark may be relied on, if these know of no later run.
pub(super) fn is_vouched_for(round: &Round) -> bool {
    newest_roster(round).is_some_and(|roster| roster.has_majority(round, |it| it.is_attester))
}

/// Whether enough of the others hold this `incarnation` of `own`.
///
/// A majority of them will do only if they are attesters. One that is just starting may have moved
/// too, and two keys that told only each other's new machines could go back and vouch for each other.
/// Without attesters, as in a cold start, it takes as many as a survey does.
pub(super) fn is_announced(
    round: &Round,
    own: (NodeId, bool),
    incarnation: Incarnation,
    old_disks: Option<u8>,
) -> bool {
    let (id, counts_itself) = own;
    let holds = |report: &Report| report.incarnations.of(id) == incarnation;
    let mut holders = round.clone();
    holders.retain(|holder, report| *holder == id || holds(report));
    let all_hold = newest_roster(round)
        .is_some_and(|roster| roster.voters.iter().flatten().all(|it| holders.contains_key(it)));
    most_others(round, own, holds)
        && (counts_itself
            || most_others(round, own, |it| it.is_attester && holds(it))
            || all_hold
            || old_disks.is_some_and(|old_disks| partial::is_enough(&holders, old_disks)))
}

/// Whether a majority of the voters other than `own` answer as `counts` asks. Where the gate settles
/// for a bare majority, so does this, and the node `counts_itself`.
pub(super) fn most_others(
    round: &Round,
    (own, counts_itself): (NodeId, bool),
    counts: impl Fn(&Report) -> bool,
) -> bool {
    newest_roster(round).is_some_and(|roster| {
        roster.voters.iter().all(|voters| {
            let asked = || voters.iter().filter(|id| counts_itself || **id != own);
            let agree = asked().filter(|id| **id == own || round.get(id).is_some_and(&counts));
            asked().count() == 0 || 2 * agree.count() > asked().count()
        })
    })
}
