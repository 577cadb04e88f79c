//! Lies about the jobs that a span covered.

use coppice_market::{Amount, LeaseTime};
use coppice_proof::{JobSpan, Position};

use super::*;

/// Long proofs and long links make spans worth their time. Servers get subtrees and crowns, and stall on a few.
const SERVERS: &str = r#"
    duration = "60s"
    work = { leaf = "2s", merge = "200ms", proof_bytes = 750000 }
    network = { rtt = "150ms" }
    rollups = [{ name = "tern", every = "10s", transactions = 9, window = "5m", backlog_limit = 9 }]
    provers = [{ name = "fleet", count = 40, slots = 8, stake = 80, stall = 0.02 }]
"#;

static SPANS: LazyLock<History> = LazyLock::new(|| played_under(SERVERS, Policy::Race));

/// A span that won with no rival.
struct Win {
    history: History,
    holding: Holding,
    span: JobSpan,
    claimed: Duration,
    acknowledged: Duration,
}

fn win(is_wanted: fn(JobSpan) -> bool) -> Win {
    let mut history = SPANS.clone();
    let offers = history.observations.iter().filter_map(|it| match it.fact {
        Fact::Lease { lease, prover, step: Step::Offered { extent, .. }, .. } => {
            Some(((lease, prover), JobSpan { top: lease.job.position, height: extent.height }))
        }
        _ => None,
    });
    let offers = Vec::from_iter(offers);
    let is_alone = |&&((lease, _), span): &&(Holding, JobSpan)| {
        let overlaps = |((other, _), its): &&(Holding, JobSpan)| {
            other.job.batch == lease.job.batch && (span.contains(its.top) || its.contains(span.top))
        };
        !span.is_single() && is_wanted(span) && offers.iter().filter(overlaps).count() == 1
    };
    let &(holding, span) = offers.iter().find(is_alone).expect("some such span had no rival");
    let (claimed, acknowledged) = (history.claimed(holding), *history.step(holding, is_ending).0);
    Win { history, holding, span, claimed, acknowledged }
}

fn subtree() -> Win {
    win(|span| span.row_level() == 0 && span.height > 1)
}

impl Win {
    /// A stranger's lease of the leftmost job of its row.
    fn inner(&self, attempt: u32) -> LeaseId {
        let position = Position {
            level: self.span.row_level(),
            index: self.span.top.index << self.span.height,
        };
        LeaseId { job: self.holding.0.job.batch.job(position), attempt }
    }

    fn reward(&mut self) -> &mut Entry {
        let lease = self.holding.0;
        self.history.entry(|reason| reason == Reason::Reward(lease)).1
    }

    /// Puts a reward for `lease` into the ledger, just before the span's or just after it.
    fn pay_too(&mut self, lease: LeaseId, is_first: bool) {
        let reward = *self.reward();
        let observations = &mut self.history.observations;
        let place =
            observations.iter().position(|it| it.fact == Fact::Entry(Box::new(reward))).unwrap();
        let (at, after) = (observations[place].at, usize::from(!is_first));
        for Observation { fact, .. } in &mut observations[place + after..] {
            match fact {
                Fact::Entry(entry) => entry.serial += 1,
                Fact::LedgerEnded { entries } => *entries += 1,
                _ => {}
            }
        }
        let (serial, to) = (reward.serial + after as u64, Pot::Balance(STRANGER));
        let entry =
            Entry { serial, to, amount: Amount(2_000), reason: Reason::Reward(lease), ..reward };
        observations.insert(place + after, Observation { at, fact: Fact::Entry(Box::new(entry)) });
    }

    fn change_extent(&mut self, change: impl Fn(&mut Extent)) {
        let step = self.history.step(self.holding, |step| matches!(step, Step::Offered { .. })).1;
        let Step::Offered { extent, .. } = step else { unreachable!() };
        change(extent);
    }

    fn pays_once(self) -> bool {
        self.history.judge().violations.iter().all(|it| it.promise != "paid_once")
    }
}

#[test]
fn a_true_history_of_spans_pays_for_every_job_with_few_proofs() {
    let report = SPANS.clone().judge();
    assert_eq!(report.violations, []);
    assert_eq!(report.provers["fleet"].jobs_won, 6 * 511);
    assert!(
        report.costs.proofs_stored < 255.0 && report.provers["fleet"].slashed.0 > 0,
        "{report}"
    );
}

#[test]
fn a_job_rewarded_after_a_span_had_covered_it() {
    let mut win = subtree();
    win.pay_too(win.inner(0), false);
    win.history.breaks("paid_once", "had covered it");

    let mut win = subtree();
    let (reason, reward) = (Reason::Reward(win.inner(0)), *win.reward());
    win.history.append_entry(Entry { reason, ..reward });
    win.history.breaks("paid_once", "was rewarded 2 times");
}

#[test]
fn a_span_is_paid_its_offer_less_just_what_a_rival_won_first() {
    let less = |amount| {
        let mut win = subtree();
        win.pay_too(win.inner(0), true);
        win.reward().amount.0 -= amount;
        let (reward, holding) = (win.reward().amount, win.holding);
        *win.history.step(holding, is_ending).1 = Step::Ended(LeaseOutcome::Won { reward });
        win
    };
    assert!(less(2_000).pays_once());
    for amount in [0, 1_000, subtree().reward().amount.0 * 2 / 3] {
        less(amount).history.breaks("paid_once", "after rivals won 1 of its jobs");
    }
    let mut win = subtree();
    win.change_extent(|extent| extent.reward.0 += 1);
    win.history.breaks("paid_once", "after rivals won 0 of its jobs");
}

#[test]
fn a_job_that_no_rewarded_span_covers() {
    let mut win = subtree();
    win.history.add_step(win.claimed, (win.inner(0), STRANGER), offered(Span::seconds(20)));
    win.history.clone().holds();
    win.change_extent(|extent| extent.height -= 1);
    win.history.breaks("paid_once", "was never rewarded");
}

#[test]
fn a_covered_job_leased_soon_or_long_after_its_span_was_acknowledged() {
    for delay in [1, 80] {
        let mut win = subtree();
        win.history.grant_again(win.acknowledged + seconds(delay), win.inner(0));
        assert_eq!(win.history.clone().judge().redone_jobs, 1);
        win.history.breaks("never_redone", "was granted after a proof");
    }
}

#[test]
fn a_span_leased_soon_or_long_after_one_of_its_jobs_was_acknowledged() {
    for delay in [1, 80] {
        let Win { mut history, holding: (lease, _), span, acknowledged, .. } = subtree();
        let top = Position { level: span.top.level + 1, index: span.top.index / 2 };
        let wider = (LeaseId { job: lease.job.batch.job(top), attempt: 99 }, STRANGER);
        let extent = Extent { height: top.level, ..Extent::SINGLE };
        let offer = Step::Offered { time_allowed: Span::seconds(20), extent };
        for step in [offer, Step::Claiming, Step::Leased { expires_at: LeaseTime(0) }] {
            history.add_step(acknowledged + seconds(delay), wider, step);
        }
        history.breaks("never_redone", &format!("{} was granted after a proof", wider.0));
    }
}

#[test]
fn a_span_counts_among_the_live_leases_of_each_of_its_jobs() {
    let with_rivals = |rivals: usize| {
        let mut win = subtree();
        for attempt in (0..).take(rivals) {
            win.history.grant(win.claimed + seconds(1), win.inner(attempt));
        }
        win.history
    };
    let most = Policy::Race.most_live_leases();
    with_rivals(most - 1).holds();
    with_rivals(most).breaks("one_holder", "live leases under the race policy");
}

#[test]
fn a_crown_over_an_input_that_nobody_proved() {
    let mut win = win(|span| span.row_level() > 0);
    let job = win.inner(0).job;
    let input = job.batch.job(job.position.left_child().unwrap());
    let entry =
        win.history.entry(|reason| matches!(reason, Reason::Reward(it) if it.job == input)).1;
    entry.reason = Reason::Refund;
    win.history.breaks("coverage", &format!("its input {} was never proved", input.position));
}

#[test]
fn a_span_that_reaches_below_its_tree() {
    let mut win = subtree();
    win.change_extent(|extent| extent.height += 1);
    win.history.breaks("coverage", "does not fit its tree");
}
