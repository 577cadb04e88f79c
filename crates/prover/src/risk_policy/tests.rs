//! Which offers are taken, and which are left.

use coppice_proof::Work;

use super::*;

/// A job of 6 ms with a bond of 6, for which 30 ms are allowed.
fn offer(index: u16) -> Assignment {
    *crate::book::tests::offer(index)
}

struct Story {
    risk_policy: RiskPolicy,
    now: Instant,
    /// What a majority would say: the losses, and the bonds that are still locked.
    lost: u64,
    locked: Vec<u16>,
}

impl Story {
    fn new(caution: Caution) -> Self {
        Self {
            risk_policy: RiskPolicy::new(caution),
            now: Instant::now(),
            lost: 0,
            locked: Vec::new(),
        }
    }

    fn risking(most: u64) -> Self {
        Self::new(Caution { max_at_risk: Some(Amount(most)), ..Caution::default() })
    }

    /// Makes the audit, if any, that this offer calls for.
    fn audit(&mut self, offered: &Assignment) -> bool {
        let Some(audit) = self.risk_policy.audit(std::slice::from_ref(offered), self.now) else {
            return false;
        };
        let unsettled = self.locked.iter().map(|&it| (offer(it).lease, offer(it).bond)).collect();
        self.risk_policy.audited(audit, Some(Statement { lost: Amount(self.lost), unsettled }));
        assert!(!self.risk_policy.must_wait(offered, self.now));
        true
    }

    fn takes(&mut self, index: u16) -> bool {
        self.audit(&offer(index));
        let is_taken = self.risk_policy.weigh_on(1, &offer(index), self.now).is_ok();
        if is_taken {
            self.step(index, Step::Offered(&offer(index)));
            self.step(index, Step::Claiming);
        }
        is_taken
    }

    fn step(&mut self, index: u16, step: Step<'_>) {
        self.risk_policy.follow(offer(index).lease, step, self.now);
    }

    fn wins_after(&mut self, index: u16, millis: u64) {
        self.now += Duration::from_millis(millis);
        self.risk_policy.proved(offer(index).lease, Some(Duration::from_millis(millis)));
        self.step(index, Step::Delivering);
        self.lost = self.lost.saturating_sub(6);
        self.step(index, Step::Ended(LeaseOutcome::Won { reward: Amount(6) }));
    }
}

#[test]
fn bonds_and_losses_together_stay_within_the_limit() {
    let mut story = Story::risking(12);
    assert!(story.takes(0) && story.takes(1) && !story.takes(2));

    story.lost = 6;
    story.step(0, Step::Ended(LeaseOutcome::Expired { slashed: Amount(6) }));
    assert!(!story.takes(3));
    story.wins_after(1, 5);
    assert!(story.takes(4) && story.takes(5) && !story.takes(6));
}

#[test]
fn a_slash_counts_once_whether_or_not_its_notice_came() {
    let mut story = Story::risking(18);
    assert!(story.takes(0) && story.takes(1));
    story.step(0, Step::Ended(LeaseOutcome::Expired { slashed: Amount(6) }));
    story.lost = 12;
    story.step(1, Step::Gone);
    assert!(story.takes(2) && !story.takes(3));
}

#[test]
fn rests_grow_longer_and_end_when_a_bond_is_freed() {
    let mut story = Story::risking(6);
    assert!(story.takes(0));
    for seconds in [10, 20, 40] {
        story.risk_policy.wake();
        assert!(!story.takes(1));
        assert_eq!(story.risk_policy.rests_until(), Some(story.now + Duration::from_secs(seconds)));
    }
    story.wins_after(0, 5);
    assert_eq!(story.risk_policy.rests_until(), Some(story.now));
}

#[test]
fn a_slow_machine_takes_only_what_it_can_finish() {
    let paces = [(offer(0).task.profile.system, 5.0)].into();
    let mut story = Story::new(Caution { paces, ..Caution::default() });
    let too_slow = DeclineReason::TooSlow { expected: Span(30), allowed: Span(30) };
    assert_eq!(story.risk_policy.weigh_on(1, &offer(0), story.now), Err(too_slow));
    assert_eq!(
        story.risk_policy.weigh_on(1, &Assignment { work: Work(4), ..offer(1) }, story.now),
        Ok(())
    );
}

#[test]
fn it_takes_three_slow_jobs_to_stop_and_then_it_tries_again() {
    let mut story = Story::new(Caution::default());
    for (index, millis) in (0..).zip([5, 28, 28, 28]) {
        assert!(story.takes(index));
        story.wins_after(index, millis);
    }
    assert_eq!((4..).find(|&index| story.takes(index)), Some(12));
}

#[test]
fn the_fixed_costs_of_small_leaves_do_not_rule_out_a_large_one() {
    let mut story = Story::new(Caution::default());
    assert!(story.takes(0));
    story.wins_after(0, 20);
    let large = Assignment { work: Work(6_000), time_allowed: Span(18_000), ..offer(1) };
    assert_eq!(story.risk_policy.weigh_on(1, &large, story.now), Ok(()));
}

#[test]
fn a_gateway_that_names_impossible_sums_does_not_stop_the_daemon() {
    let (mut story, most) = (Story::new(Caution::default()), Amount(u64::MAX));
    for index in 0..2 {
        story.step(index, Step::Offered(&Assignment { bond: most, ..offer(index) }));
    }
    assert!(story.takes(2));
    for index in 0..2 {
        story.step(index, Step::Ended(LeaseOutcome::Expired { slashed: most }));
    }
    assert!(story.takes(3));
}

#[test]
fn a_bond_that_waits_after_a_give_back_is_at_risk_until_its_lease_ends() {
    let mut story = Story::risking(12);
    assert!(story.takes(0) && story.takes(1));
    story.locked.push(0);
    story.step(0, Step::GivenBack);
    assert!(!story.takes(2));
    story.locked.clear();
    story.step(0, Step::Ended(LeaseOutcome::GivenBack));
    assert!(story.takes(3));
}

#[test]
fn the_bonds_of_an_earlier_run_count_until_they_are_freed_though_no_notice_says_so() {
    let mut story = Story::risking(6);
    story.locked.push(0);
    assert!(!story.takes(1));
    story.locked.clear();
    story.now += SHORTEST_REST;
    assert!(story.takes(2));
}

#[test]
fn an_expired_lease_is_at_risk_until_its_slash_settles() {
    let false_win = Step::Ended(LeaseOutcome::Won { reward: Amount(6) });
    for step in
        [Step::DeliveryRefused, Step::GiveBackRefused, Step::Gone, Step::ClaimRefused, false_win]
    {
        let mut story = Story::risking(6);
        assert!(story.takes(0));
        story.locked.push(0);
        story.step(0, step);
        assert!(!story.takes(1), "{step:?}");
        story.locked.clear();
        story.step(0, Step::Ended(LeaseOutcome::Excused));
        assert!(story.takes(2));
    }
}

#[test]
fn a_daemon_that_is_far_from_its_limit_seldom_asks_a_majority() {
    let (mut story, mut audits) = (Story::risking(1_000_000), 0);
    for index in 0..250 {
        audits += usize::from(story.audit(&offer(index)));
        assert!(story.takes(index));
        story.wins_after(index, 5);
    }
    assert_eq!(audits, 1);
}

#[test]
fn passing_on_one_job_does_not_rest_a_machine_that_could_take_another() {
    let mut story = Story::risking(12);
    let dear = Assignment { bond: Amount(13), ..offer(9) };
    assert!(story.risk_policy.weigh_on(1, &dear, story.now).is_err());
    assert!(story.takes(0));
    story.wins_after(0, 1_000);
    assert!(!story.takes(1));
    assert_eq!(story.risk_policy.rests_until(), None);
}

#[test]
fn a_wait_for_the_claim_does_not_count_as_proving() {
    let mut story = Story::new(Caution::default());
    assert!(story.takes(0));
    story.risk_policy.proved(offer(0).lease, Some(Duration::from_millis(5)));
    story.wins_after(0, 25_000);
    assert!(story.takes(1));
}

fn job(name: &str, work: u64) -> Assignment {
    Assignment { lease: format!("{name}/0.0/0").parse().unwrap(), work: Work(work), ..offer(0) }
}

impl Story {
    async fn restarts_under(&mut self, jobs: &[&Assignment]) {
        let saved = self.risk_policy.failures.take_changes().unwrap_or_default();
        let failures = Failures::parse(&saved);
        tokio::time::advance(Duration::from_hours(1)).await;
        *self = Story::new(Caution::default());
        self.risk_policy.failures = failures;
        for &job in jobs {
            let held = Assignment { expires_at: Some(coppice_market::LeaseTime(1)), ..job.clone() };
            self.risk_policy.follow(job.lease, Step::Resumed(&held), self.now);
        }
    }

    fn is_slashed_for(&mut self, job: &Assignment) {
        let slash = Step::Ended(LeaseOutcome::Expired { slashed: job.bond });
        self.risk_policy.follow(job.lease, slash, self.now);
    }

    async fn loses_to_a_crash(&mut self, job: &Assignment) {
        self.restarts_under(&[job]).await;
        self.is_slashed_for(job);
    }

    fn is_barred(&self, work: u64, after_minutes: u64) -> bool {
        let at = self.now + Duration::from_mins(after_minutes);
        self.risk_policy.failures.rules_out(&job("heron/9", work), at)
    }
}

#[tokio::test(start_paused = true)]
async fn two_crashes_bar_nothing_if_such_a_job_was_proved_between_them() {
    for second in ["heron/2", "egret/2"] {
        let mut story = Story::new(Caution::default());
        story.loses_to_a_crash(&job("heron/0", 400)).await;
        story.risk_policy.failures.proved(&job("heron/1", 300), story.now);
        story.loses_to_a_crash(&job(second, 300)).await;
        assert!(!story.is_barred(300, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn leases_that_were_held_together_are_one_failure_however_often_they_are_resumed() {
    for (second, is_resumed_again) in [("heron/1", false), ("egret/1", false), ("heron/1", true)] {
        let mut story = Story::new(Caution::default());
        let (first, second) = (job("heron/0", 300), job(second, 300));
        story.restarts_under(&[&first, &second]).await;
        if is_resumed_again {
            story.restarts_under(&[&second]).await;
        }
        story.is_slashed_for(&first);
        story.is_slashed_for(&second);
        assert!(!story.is_barred(300, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn large_jobs_that_always_end_the_run_are_barred_briefly_and_then_for_long() {
    let mut story = Story::new(Caution::default());
    for (batch, bars) in [[false, false], [true, false], [true, true]].into_iter().enumerate() {
        story.loses_to_a_crash(&job(&format!("heron/{batch}"), 400)).await;
        story.risk_policy.failures.proved(&job("heron/8", 300), story.now);
        assert_eq!([1, 100].map(|minutes| story.is_barred(400, minutes)), bars);
        assert!(!story.is_barred(300, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn proofs_that_keep_coming_too_late_bar_their_kind_unless_one_arrives_between() {
    let slashed = Step::Ended(LeaseOutcome::Expired { slashed: Amount(6) });
    let won: &[Step<'_>] = &[Step::Ended(LeaseOutcome::Won { reward: Amount(6) })];
    let late: &[Step<'_>] = &[Step::DeliveryRefused, Step::GivenBack, slashed];
    let freed: &[Step<'_>] = &[Step::DeliveryRefused, Step::Ended(LeaseOutcome::GivenBack)];
    for (endings, is_barred) in
        [([won, late, &[slashed]], true), ([late, won, late], false), ([freed; 3], false)]
    {
        let mut story = Story::new(Caution::default());
        for (index, steps) in (0..).zip(endings) {
            assert!(story.takes(index));
            story.risk_policy.has_proof(&crate::job::tests::held(offer(index)));
            story.risk_policy.proved(offer(index).lease, None);
            tokio::time::sleep(Duration::from_secs(40)).await;
            story.now = Instant::now();
            steps.iter().for_each(|step| story.step(index, *step));
        }
        let verdict = story.risk_policy.weigh_on(1, &offer(3), story.now);
        assert_eq!(verdict.err(), is_barred.then_some(DeclineReason::KeepsFailing));
    }
}
