//! A proof that was sent on a notice excuses only what it can have caused.

use coppice_market::{Amount, LeaseTime};

use super::*;

const VALID: Step = Step::DeliveringAhead { valid: true };
const FORGED: Step = Step::DeliveringAhead { valid: false };

/// A history in which a staller had sent a proof on a notice, with the time of its claim.
fn with_staller(ahead: Step) -> (History, Holding, Duration) {
    let mut history = truth();
    let (_, staller) = history.expired_lease();
    assert_eq!(staller.0.attempt, 0);
    let claimed = history.claimed(staller);
    history.add_step(claimed, staller, ahead);
    (history, staller, claimed)
}

#[test]
fn a_proof_that_did_not_count_hides_no_lease_too_many() {
    for ahead in [VALID, FORGED] {
        let (mut history, staller, claimed) = with_staller(ahead);
        history.clone().holds();
        history.grant_again(claimed + seconds(1), staller.0);
        history.breaks("one_holder", "2 live leases under the timeout policy");
    }
}

#[test]
fn only_the_machine_that_sent_it_may_hear_of_its_sibling_s_ending() {
    let with_hearer = |hearer| {
        let mut history = truth();
        let (at, winner @ (lease, prover)) = history.won_lease();
        let ending = *history.step(winner, is_ending).1;
        history.add(at - seconds(1), Fact::Lease { prover, machine: 1, lease, step: VALID });
        history.add(at, Fact::Lease { prover, machine: hearer, lease, step: ending });
        history
    };
    with_hearer(1).holds();
    with_hearer(2).breaks("one_holder", "machines 0 and 2");
}

#[test]
fn a_forgery_excuses_no_early_expiry() {
    let (mut history, staller, _) = with_staller(FORGED);
    let offer = history.step(staller, |step| matches!(step, Step::Offered { .. })).1;
    *offer = offered(Span::seconds(600));
    history.breaks("fair_slashes", "before it could have expired");
}

#[test]
fn a_forgery_needs_no_claim_only_if_it_was_sent_on_a_notice() {
    let mut history = truth();
    let (_, forger) = history.lease(|outcome| matches!(outcome, LeaseOutcome::Forged { .. }));
    history.remove_steps(forger, |step| matches!(step, Step::Claiming | Step::Leased { .. }));
    history.clone().breaks("fair_slashes", "had not claimed");
    *history.step(forger, |step| matches!(step, Step::Delivering { .. })).1 = FORGED;
    history.holds();
}

#[test]
fn a_claim_may_follow_its_own_win_but_not_another_s() {
    let mut history = truth();
    let (at, winner) = history.won_lease();
    *history.step(winner, |step| step == Step::Claiming).0 = at + seconds(1);
    *history.step(winner, |step| matches!(step, Step::Leased { .. })).0 = at + seconds(2);
    history.clone().breaks("never_redone", "was granted after a proof");
    *history.step(winner, |step| matches!(step, Step::Delivering { .. })).1 = VALID;
    history.holds();

    let mut history = truth();
    let (rival, win) = ((winner.0, STRANGER), Step::Ended(LeaseOutcome::Won { reward: Amount(1) }));
    history.add_step(at - seconds(1), rival, VALID);
    for step in [Step::Claiming, Step::Leased { expires_at: LeaseTime(0) }, win] {
        history.add_step(at + seconds(1), rival, step);
    }
    history.breaks("never_redone", "was granted after a proof");
}

#[test]
fn a_job_redone_by_a_delivery_that_is_its_claim() {
    let mut history = truth();
    let (at, (lease, _)) = history.won_lease();
    for step in [VALID, Step::Ended(LeaseOutcome::Won { reward: Amount(1) })] {
        history.add_step(at + seconds(1), (lease, STRANGER), step);
    }
    history.breaks("never_redone", "was granted after a proof");
}

/// Its prover was cut off once a majority had the proof, and claims long after a rival has won.
#[test]
fn a_late_claim_may_get_a_lease_that_its_proof_made_before_the_win_but_no_later_one() {
    let granted_after = |wait: u64| {
        let mut history = truth();
        let (at, winner) = history.won_lease();
        let Step::Leased { expires_at } =
            *history.step(winner, |step| matches!(step, Step::Leased { .. })).1
        else {
            unreachable!()
        };
        let offer = *history.step(winner, |step| matches!(step, Step::Offered { .. })).1;
        let (absent, expires_at) = ((winner.0, STRANGER), expires_at + Span::seconds(wait));
        for step in [VALID, offer] {
            history.add_step(at - seconds(1), absent, step);
        }
        for step in [Step::Claiming, Step::Leased { expires_at }] {
            history.add_step(at + seconds(60), absent, step);
        }
        history.judge().violations.into_iter().any(|it| it.promise == "never_redone")
    };
    assert!(!granted_after(0));
    assert!(granted_after(10));
}
