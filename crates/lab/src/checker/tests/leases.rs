//! Lies told to provers.

use coppice_market::{Amount, Evidence, LeaseTime, Span};

use super::*;

impl History {
    /// Adds another lease of the same job, claimed at `at` and granted.
    pub(super) fn grant_again(&mut self, at: Duration, lease: LeaseId) {
        self.grant(at, LeaseId { attempt: 99, ..lease });
    }

    pub(super) fn grant(&mut self, at: Duration, lease: LeaseId) {
        let holding = (lease, STRANGER);
        self.add_step(at, holding, offered(Span::seconds(20)));
        self.add_step(at, holding, Step::Claiming);
        self.add_step(at, holding, Step::Leased { expires_at: LeaseTime(0) });
    }

    pub(super) fn claimed(&mut self, holding: Holding) -> Duration {
        *self.step(holding, |step| step == Step::Claiming).0
    }
}

#[test]
fn an_accepted_forgery() {
    let mut history = truth();
    let (_, winner) = history.won_lease();
    let delivery = history.step(winner, |step| matches!(step, Step::Delivering { .. })).1;
    *delivery = Step::Delivering { valid: false };
    history.breaks("coverage", "the forgery under tern/0/");
}

#[test]
fn one_lease_with_two_holders() {
    let mut history = truth();
    let (at, (lease, _)) = history.won_lease();
    history.add_step(at, (lease, STRANGER), Step::Leased { expires_at: LeaseTime(0) });
    history.breaks("one_holder", &format!("{STRANGER} had {lease}"));
}

#[test]
fn one_lease_on_two_machines_of_its_holder() {
    let mut history = truth();
    let (at, (lease, prover)) = history.won_lease();
    history.add(at, Fact::Lease { prover, machine: 1, lease, step: Step::Claiming });
    history.breaks("one_holder", &format!("machines 0 and 1 of {prover} had {lease}"));
}

#[test]
fn more_live_leases_than_the_policy_allows() {
    let mut history = truth();
    let (_, staller) = history.expired_lease();
    let claimed = history.claimed(staller);
    history.grant_again(claimed + seconds(1), staller.0);
    history.breaks("one_holder", "2 live leases under the timeout policy");
}

#[test]
fn only_a_job_s_longest_leases_may_pass_its_policy_s_bound() {
    let with_rival = |attempt| {
        let mut history = truth();
        let (_, (lease, prover)) = history.expired_lease();
        let claimed = history.claimed((lease, prover));
        let longest = LeaseId { attempt: 99, ..lease };
        history.grant(claimed + seconds(1), LeaseId { attempt, ..lease });
        history.grant(claimed + seconds(1), longest);
        history.add_step(claimed + seconds(2), (longest, STRANGER), Step::GivingBack);
        history
    };
    with_rival(98).holds();
    with_rival(7).breaks("one_holder", "2 live leases under the timeout policy");
}

#[test]
fn offers_that_lapsed_make_no_lease_a_longest_one() {
    let mut history = truth();
    let (_, (lease, prover)) = history.expired_lease();
    let claimed = history.claimed((lease, prover));
    for attempt in 4..30 {
        let lapsed = Step::Ended(LeaseOutcome::Lapsed);
        history.add_step(claimed, (LeaseId { attempt, ..lease }, STRANGER), lapsed);
    }
    let rival = LeaseId { attempt: 30, ..lease };
    history.grant(claimed + seconds(1), rival);
    history.add_step(claimed + seconds(2), (rival, STRANGER), Step::GivingBack);
    history.breaks("one_holder", "2 live leases under the timeout policy");
}

#[test]
fn only_an_amnesty_before_the_next_grant_ends_an_excused_lease_early() {
    let with = |facts: &[(u64, Fact)]| {
        let mut history = truth();
        let (_, staller @ (lease, _)) = history.expired_lease();
        let (claimed, excused) = (history.claimed(staller), LeaseId { attempt: 99, ..lease });
        let moment = |millis| claimed - Duration::from_millis(3) + Duration::from_millis(millis);
        history.grant(moment(1), excused);
        history.add_step(claimed, (excused, STRANGER), Step::Ended(LeaseOutcome::Excused));
        for (after, fact) in facts {
            history.add(moment(*after), fact.clone());
        }
        history
    };
    with(&[(2, Fact::Amnesty)]).holds();
    let fault =
        [(2, Fact::FaultStarted { fault: 0, nodes: vec![0] }), (3, Fact::FaultEnded { fault: 0 })];
    for facts in [&[][..], &fault, &[(0, Fact::Amnesty)], &[(2_000, Fact::Amnesty)]] {
        with(facts).breaks("one_holder", "2 live leases under the timeout policy");
    }
}

#[test]
fn a_race_as_wide_as_it_may_be_and_one_wider() {
    let with_rivals = |rivals: usize| {
        let mut history = truth();
        history.run.rules.policy = Policy::Race;
        let (_, (lease, prover)) = history.expired_lease();
        let claimed = history.claimed((lease, prover));
        for attempt in (99..).take(rivals) {
            history.grant(claimed + seconds(1), LeaseId { attempt, ..lease });
        }
        history
    };
    let most = Policy::Race.most_live_leases();
    with_rivals(most - 1).holds();
    with_rivals(most).breaks("one_holder", "live leases under the race policy");
}

#[test]
fn a_job_redone_soon_or_long_after_its_proof_was_acknowledged() {
    for delay in [1, 80] {
        let mut history = truth();
        let (acknowledged, (lease, _)) = history.won_lease();
        history.grant_again(acknowledged + seconds(delay), lease);
        assert_eq!(history.clone().judge().redone_jobs, 1);
        history.breaks("never_redone", "was granted after a proof");
    }
}

#[test]
fn two_winners_of_one_job() {
    let mut history = truth();
    let (at, (lease, _)) = history.won_lease();
    let rival = (LeaseId { attempt: 99, ..lease }, STRANGER);
    history.add_step(at, rival, Step::Ended(LeaseOutcome::Won { reward: Amount(1) }));
    history.clone().breaks("paid_once", "/99 won");
    history.breaks("durability", "won 1, but the ledger has 0");
}

#[test]
fn a_win_that_is_taken_back() {
    let mut history = truth();
    let (at, winner) = history.won_lease();
    history.add_step(at + seconds(1), winner, Step::Ended(LeaseOutcome::Cancelled));
    history.breaks("durability", "then as \"cancelled\"");
}

#[test]
fn a_slash_for_an_unclaimed_offer() {
    let mut history = truth();
    let (_, staller) = history.expired_lease();
    history.remove_steps(staller, |step| !matches!(step, Step::Offered { .. }));
    history.breaks("fair_slashes", "had not claimed");
}

#[test]
fn a_slash_for_a_declined_claim() {
    let mut history = truth();
    let (_, staller) = history.expired_lease();
    *history.step(staller, |step| matches!(step, Step::Leased { .. })).1 = Step::Declined;
    history.breaks("fair_slashes", "its claim was declined");
}

#[test]
fn a_slash_for_a_cancelled_lease() {
    let mut history = truth();
    let (_, staller) = history.expired_lease();
    *history.step(staller, is_ending).1 = Step::Ended(LeaseOutcome::Cancelled);
    history.breaks("fair_slashes", "which was cancelled");
}

#[test]
fn a_valid_proof_slashed_as_a_forgery() {
    let mut history = truth();
    let (_, forger) = history.lease(|outcome| matches!(outcome, LeaseOutcome::Forged { .. }));
    let delivery = history.step(forger, |step| matches!(step, Step::Delivering { .. })).1;
    *delivery = Step::Delivering { valid: true };
    history.breaks("fair_slashes", "a forgery that it never sent");
}

#[test]
fn a_slash_for_a_valid_proof_delivered_before_expiry() {
    let mut history = truth();
    let (slashed, staller) = history.expired_lease();
    let claimed = history.claimed(staller);
    history.add_step(claimed + seconds(2), staller, Step::Delivering { valid: true });
    // Without an answer, the proof may have died with its prover.
    history.clone().holds();

    history.add_step(slashed, staller, Step::DeliveryRefused);
    history.breaks("fair_slashes", "delivered a valid proof before expiry");
}

#[test]
fn a_refusal_answers_the_proof_sent_after_a_restart_and_not_the_one_lost_before() {
    let mut history = truth();
    let (slashed, staller) = history.expired_lease();
    let claimed = history.claimed(staller);
    history.add_step(claimed + seconds(2), staller, Step::Delivering { valid: true });
    history.add_step(slashed - seconds(1), staller, Step::Delivering { valid: true });
    history.add_step(slashed, staller, Step::DeliveryRefused);
    history.holds();
}

#[test]
fn a_slash_before_expiry() {
    let mut history = truth();
    let (_, staller) = history.expired_lease();
    let offer = history.step(staller, |step| matches!(step, Step::Offered { .. })).1;
    *offer = offered(Span::seconds(600));
    history.breaks("fair_slashes", "before it could have expired");
}

#[test]
fn a_slash_for_time_lost_in_an_outage_but_not_in_the_loss_of_a_minority() {
    let with_dead = |nodes: Vec<usize>| {
        let mut history = truth();
        let (slashed, staller) = history.expired_lease();
        let claimed = history.claimed(staller);
        history.add(claimed + seconds(1), Fact::FaultStarted { fault: 0, nodes });
        history.add(slashed - seconds(1), Fact::FaultEnded { fault: 0 });
        history
    };
    with_dead(vec![0, 1, 2]).breaks("fair_slashes", "an outage of the market");
    with_dead(vec![0, 1]).holds();
}

#[test]
fn evidence_of_an_expiry_that_the_prover_was_never_told() {
    let mut history = truth();
    let (_, term) = history.first(|fact| match fact {
        Fact::Slash(slash) => match &mut slash.evidence {
            Evidence::Expiry { term, .. } => Some(term),
            Evidence::Forgery { .. } => None,
        },
        _ => None,
    });
    term.expires_at.0 -= 1;
    history.breaks("fair_slashes", "another expiry than it was told");
}

#[test]
fn a_slash_that_leaves_no_time_to_make_good_in_a_batch_that_was_on_time() {
    let mut history = played(&SCENARIO.replace(r#"window = "20s""#, r#"window = "10m""#));
    history.clone().holds();
    for observation in &mut history.observations {
        if let Fact::Slash(slash) = &mut observation.fact
            && let Evidence::Expiry { term, settled_at, .. } = &mut slash.evidence
        {
            *settled_at = term.expires_at;
        }
    }
    history.breaks("fair_slashes", "no time to make good");
}
