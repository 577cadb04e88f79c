//! What the machine has at risk, beyond the jobs in hand.
//!
//! A gateway could hide a slash, or make one up. So its word counts for nothing here. A bond is at
//! risk until a majority says that its lease has ended, and the same answer gives the losses. That
//! is an *audit*. One is made only when an offer would not fit without it, or the list has grown long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_market::{Amount, LeaseId, ProverView};
use tokio::time::Instant;

/// How long an audit is taken to be up to date, though a bond may have been freed with no notice.
const AUDIT_LIFETIME: Duration = Duration::from_secs(10);
/// So many bonds call for an audit, however high the limit is.
const BONDS_TO_AUDIT: usize = 256;
/// With so many, no more jobs are taken. Only a daemon that cannot reach a majority gets there.
const MAX_BONDS: usize = 65_536;

pub(super) struct Risk {
    pub(super) limit: Amount,
    /// What has been lost and not earned back. It is unknown until the first audit.
    lost: Option<Amount>,
    /// The bonds of leases that the daemon has let go of.
    unsettled: BTreeMap<LeaseId, Amount>,
    /// When the latest audit began, unless a lease has ended since.
    audited_at: Option<Instant>,
    is_auditing: bool,
}

/// The leases that an audit asks about. The first asks about all that earlier runs have claimed.
pub(crate) struct Audit(Option<BTreeSet<LeaseId>>);

/// What a coordinator says to an audit. It leaves the jobs in hand out, so it changes seldom.
#[derive(Default, PartialEq)]
pub(crate) struct Statement {
    pub(super) lost: Amount,
    pub(super) unsettled: BTreeMap<LeaseId, Amount>,
}

impl Audit {
    pub(crate) fn read(&self, view: Option<ProverView>) -> Statement {
        let Some(view) = view else { return Statement::default() };
        let open = view.assignments.iter().map(|it| (it.lease, it.bond, it.expires_at.is_some()));
        let waiting = view.waiting_bonds.iter().chain(&view.expired_bonds);
        let unsettled = (open.chain(waiting.map(|it| (it.lease, it.bond, true))))
            .chain(view.lapsed_offers.iter().map(|it| (it.lease, it.bond, false)))
            .filter(|(lease, _, is_claimed)| {
                self.0.as_ref().map_or(*is_claimed, |asked| asked.contains(lease))
            });
        Statement {
            lost: view.tally.deficit,
            unsettled: unsettled.map(|(lease, bond, _)| (lease, bond)).collect(),
        }
    }
}

impl Risk {
    pub(super) fn new(limit: Amount) -> Self {
        Self { limit, lost: None, unsettled: BTreeMap::new(), audited_at: None, is_auditing: false }
    }

    pub(super) fn lost(&self) -> Amount {
        self.lost.unwrap_or_default()
    }

    /// The sum of its own bonds and of those `in_hand`. A lease that is among both counts once.
    pub(super) fn bonded(&self, in_hand: impl Iterator<Item = (LeaseId, Amount)>) -> Amount {
        let own = |lease| self.unsettled.get(&lease).copied().unwrap_or_default();
        let more = in_hand.map(|(lease, bond)| bond.saturating_sub(own(lease)));
        more.chain(self.unsettled.values().copied()).fold(Amount::ZERO, Amount::saturating_add)
    }

    pub(super) fn allows(&self, bonded: Amount) -> bool {
        self.unsettled.len() < MAX_BONDS
            && self.lost.is_some_and(|lost| bonded.saturating_add(lost) <= self.limit)
    }

    pub(super) fn let_go(&mut self, lease: LeaseId, bond: Amount) {
        let kept = self.unsettled.entry(lease).or_default();
        (*kept, self.audited_at) = (bond.max(*kept), None);
    }

    /// Says whether the news is of a bond that counts here.
    pub(super) fn hear_of_ending(&mut self, lease: LeaseId) -> bool {
        let is_counted = self.unsettled.contains_key(&lease);
        self.audited_at.take_if(|_| is_counted);
        is_counted
    }

    /// Whether an audit, or the end of the one that is under way, could make room.
    pub(super) fn may_be_less(&self, now: Instant) -> bool {
        let is_clear = self.lost == Some(Amount::ZERO) && self.unsettled.is_empty();
        let is_recent = self.audited_at.is_some_and(|at| now < at + AUDIT_LIFETIME);
        !is_clear && (self.is_auditing || !is_recent)
    }

    /// Begins an audit if an offer waits for one, or if one is due anyway.
    pub(super) fn audit(&mut self, is_awaited: bool, now: Instant) -> Option<Audit> {
        let is_due = is_awaited || self.lost.is_none() || self.unsettled.len() >= BONDS_TO_AUDIT;
        (is_due && !self.is_auditing && self.may_be_less(now)).then(|| {
            (self.is_auditing, self.audited_at) = (true, Some(now));
            Audit(self.lost.map(|_| self.unsettled.keys().copied().collect()))
        })
    }

    /// Ends an audit, with the statement that a majority has agreed on.
    pub(super) fn audited(&mut self, Audit(asked): Audit, agreed: Option<Statement>) {
        self.is_auditing = false;
        let Some(Statement { lost, unsettled }) = agreed else { return };
        self.unsettled.retain(|lease, _| asked.as_ref().is_none_or(|it| !it.contains(lease)));
        self.unsettled.extend(unsettled);
        self.lost = Some(lost);
    }
}
