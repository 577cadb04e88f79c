//! Lies told in the ledger.

use coppice_market::{AccountView, Amount};

use super::*;

impl History {
    fn account(&mut self, wanted: impl Fn(&AccountView) -> bool) -> &mut AccountView {
        let (_, view) = self.first(|fact| match fact {
            Fact::Account { view, .. } if wanted(view) => Some(view),
            _ => None,
        });
        view
    }
}

#[test]
fn a_reward_paid_again_long_afterwards() {
    let mut history = truth();
    let reward = *history.entry(is_reward).1;
    history.append_entry(reward);
    history.clone().breaks("paid_once", "was rewarded 2 times");
    history.breaks("conservation", "from escrow of tern/0, which has 0");
}

#[test]
fn a_reward_paid_to_another_prover() {
    let mut history = truth();
    let (_, (_, other)) = history.expired_lease();
    history.entry(is_reward).1.to = Pot::Balance(other);
    history.breaks("paid_once", "without sending a valid proof");
}

#[test]
fn a_job_of_a_final_batch_that_was_never_paid() {
    let mut history = truth();
    history.entry(is_reward).1.reason = Reason::Refund;
    history.clone().breaks("paid_once", "never rewarded");
    history.breaks("durability", "but the ledger has 0");
}

#[test]
fn a_lease_slashed_twice() {
    let mut history = truth();
    let (&mut at, &mut slash) = history.entry(|reason| matches!(reason, Reason::Slash(_)));
    // Every later entry moves up to make room.
    for observation in &mut history.observations {
        match &mut observation.fact {
            Fact::Entry(entry) if entry.serial > slash.serial => entry.serial += 1,
            _ => {}
        }
    }
    let again = Fact::Entry(Box::new(Entry { serial: slash.serial + 1, ..slash }));
    let first = Observation { at, fact: Fact::Entry(Box::new(slash)) };
    let place = history.observations.iter().position(|it| *it == first).unwrap();
    history.observations.insert(place + 1, Observation { at, fact: again });
    history.breaks("paid_once", "slashed more than once");
}

#[test]
fn a_fee_charged_twice() {
    let mut history = truth();
    let fee = *history.entry(|reason| reason == Reason::Fee).1;
    history.append_entry(fee);
    history.clone().breaks("conservation", "charges for tern/0 a second time");
    history.breaks("conservation", "still in its escrow");
}

#[test]
fn a_handling_fee_charged_twice() {
    let mut history = truth();
    let fee = *history.entry(|reason| matches!(reason, Reason::HandlingFee(_))).1;
    history.append_entry(fee);
    history.breaks("conservation", "charges for handling tern/0 a second time");
}

#[test]
fn money_from_nowhere() {
    let mut history = truth();
    history.entry(is_reward).1.from = Pot::Mint;
    history.breaks("conservation", "moves money from mint");
}

#[test]
fn a_balance_that_the_ledger_does_not_explain() {
    let mut history = truth();
    history.account(|_| true).balance += Amount(1);
    history.breaks("conservation", "but the ledger gives");
}

#[test]
fn a_gap_in_the_ledger() {
    let mut history = truth();
    history.remove(|fact| matches!(fact, Fact::Entry(entry) if entry.serial == 500));
    history.breaks("conservation", "jumps from entry 500 to 501");
}

#[test]
fn a_ledger_that_was_never_audited() {
    let mut history = truth();
    history.remove(|fact| matches!(fact, Fact::LedgerEnded { .. }));
    history.breaks("conservation", "could not be read to its end");
}

#[test]
fn an_entry_that_changes_between_readings() {
    let mut history = truth();
    let changed = Entry { to: Pot::Balance(STRANGER), ..*history.entry(is_reward).1 };
    history.add(seconds(99), Fact::Entry(Box::new(changed)));
    history.breaks("durability", "has changed");
}

#[test]
fn a_ledger_that_shrinks() {
    let mut history = truth();
    history.add(seconds(99), Fact::LedgerEnded { entries: 7 });
    history.breaks("durability", "ends after 7 entries");
}

#[test]
fn an_acknowledged_order_that_is_gone() {
    let mut history = truth();
    history.account(|view| view.next_nonce > 100).next_nonce = 100;
    history.breaks("durability", "is gone");
}
