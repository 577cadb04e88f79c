//! Moves that amend the rules and the proof systems, in the middle of everything else.

use coppice_market::*;
use coppice_proof::{Digest, SystemName};

use super::clients::{Clients, signed};
use super::genesis::systems;
use crate::dice::Dice;

/// A notice period is waited out for at most so many seconds.
const LONGEST_WAIT: usize = 1_000;

impl Clients {
    pub(super) fn consent_to_an_amendment(&mut self, dice: &mut Dice) {
        let rulebook = self.market().rulebook();
        let changes = (0..dice.pick(&[1, 1, 1, 2, 4])).map(|_| change(&rulebook, dice)).collect();
        let mut amendment = rulebook.propose(changes);
        amendment.serial = dice.or_edge(amendment.serial, 16);
        for signer in self.most_coordinators(dice) {
            let signed_at = LeaseTime(dice.or_edge(self.market().lease_time().0, 16));
            let consent = AmendmentConsent { amendment: amendment.clone(), signed_at };
            self.referee.apply(Command::Amend(self.limit(signed(signer, consent), dice)));
        }
        // It stops just short, so that the amendment meets the offers and leases of the next moves.
        if self.market().amendments().len() > rulebook.amendments.len() && !dice.one_in(4) {
            self.wait_until_due_in(Span::seconds(dice.pick(&[3, 1, 10])));
        }
    }

    /// Suspends a system, perhaps just as its batches are proved, and resumes it together with other changes.
    /// One amendment then changes the rules and closes batches.
    pub(super) fn suspend_and_resume(&mut self, dice: &mut Dice) {
        let Some(job) = dice.recall(&self.assignments()) else { return };
        for _ in 0..dice.pick(&[8, 0, 1]) {
            for lease in self.assignments().iter().take(8) {
                self.claim(lease);
                self.referee.apply(Command::Deliver(self.delivery(lease, true)));
            }
        }
        let (system, rulebook) = (job.task.profile.system, self.market().rulebook());
        let mut changes = Vec::from_iter((0..dice.below(3)).map(|_| change(&rulebook, dice)));
        changes.retain(|change| !change.is_urgent());
        let price = self.market().rules().price.scaled(dice.pick(&[1, 4]), 2);
        let new_price = Change::Set(RuleValue { name: "price".into(), value: price.0 });
        changes.extend(dice.one_in(2).then_some(new_price));
        changes.insert(dice.below(changes.len() + 1), Change::ResumeSystem(system));
        self.agree_to(vec![Change::SuspendSystem(system)]);
        self.tick(Span::seconds(1));
        self.agree_to(changes);
        self.wait_until_due_in(Span::seconds(1));
        self.take_custody();
    }

    fn agree_to(&mut self, changes: Vec<Change>) {
        let amendment = self.market().rulebook().propose(changes);
        let consent = AmendmentConsent { amendment, signed_at: self.market().lease_time() };
        for signer in self.coordinators() {
            self.referee.apply(Command::Amend(signed(signer, consent.clone())));
        }
    }

    /// The proof systems that the market has, with the stand-in first.
    pub(super) fn systems(&self) -> Vec<SystemName> {
        let added = NewSystem::added_by(self.market().amendments());
        systems().into_iter().chain(added.into_iter().map(|it| it.name)).collect()
    }

    fn wait_until_due_in(&mut self, time: Span) {
        let Some(due_at) = self.market().amendments().last().map(|it| it.due_at) else { return };
        for _ in 0..LONGEST_WAIT {
            if self.market().lease_time() + time >= due_at {
                break;
            }
            self.tick(Span::seconds(1));
        }
    }

    /// Cancels what is pending, and resumes every suspended system. Says whether that is done.
    pub(super) fn settle_amendments(&mut self) -> bool {
        let resumptions = |market: &Market| {
            let suspended = market.rulebook().systems.into_iter().filter(|it| it.is_suspended);
            Vec::from_iter(suspended.map(|it| Change::ResumeSystem(it.name)))
        };
        for changes in [vec![Change::CancelPending], resumptions(self.market())] {
            self.tick(Span::seconds(1));
            self.agree_to(changes);
        }
        self.wait_until_due_in(Span::ZERO);
        let is_pending = |it: &AgreedAmendment| it.status == AmendmentStatus::Pending;
        resumptions(self.market()).is_empty() && !self.market().amendments().iter().any(is_pending)
    }
}

fn change(rulebook: &Rulebook, dice: &mut Dice) -> Change {
    let (own, of_scheduler): (Vec<_>, _) =
        rulebook.rules.iter().cloned().partition(|rule| !rule.name.contains('.'));
    let added = "added".parse().expect("a valid name");
    let name = dice.pick(&[systems()[0], systems()[1], added]);
    let RuleValue { name, value } = match dice.below(13) {
        12 => RuleValue { name: format!("work_scale.{name}"), value: 10_000 },
        0..=1 => dice.pick(&own[..2]),
        2..=3 => dice.pick(&own),
        4..=6 => dice.pick(&of_scheduler),
        7 => {
            let name = dice.pick(&[added, name]);
            return Change::AddSystem(NewSystem { name, identity: Digest::ZERO, seal_bytes: 0 });
        }
        8 => return Change::RetireSystem(name),
        9 => return Change::SuspendSystem(name),
        10 => return Change::ResumeSystem(name),
        _ => return Change::CancelPending,
    };
    let usual = dice.pick(&[value.saturating_mul(2), value / 2, value.saturating_mul(30)]);
    Change::Set(RuleValue { name, value: dice.or_edge(usual, 4) })
}

/// The rules are the genesis's with the amendments, and none came into force before it was due.
pub(super) fn check(first: &Rules, market: &Market) {
    assert_eq!(first.clone().amended_by(market.amendments()), *market.rules());
    for agreed in market.amendments() {
        let is_due = agreed.due_at <= market.lease_time();
        assert!(is_due || agreed.first_entry().is_none(), "an amendment came early");
    }
}
