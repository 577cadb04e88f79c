//! Lies about jobs that were given back, and batches that were abandoned.

use coppice_market::{Amount, Timestamp};
use coppice_proof::{BatchId, Epoch};

use super::*;

/// Some batches are poisoned, and some provers give sound jobs back.
const SCENARIO: &str = r#"
    seed = 3
    duration = "60s"
    work = { leaf = "2s", merge = "1s" }
    network = { rtt = "20ms" }
    provers = [{ name = "fleet", count = 30, stake = 10, give_back = 0.02, drag = 0.02 }]
    [[rollups]]
    name = "tern"
    every = "4s"
    transactions = 99
    depth = 4
    window = "2m"
    backlog_limit = 20
    poison = 0.2
"#;

static TRUTH: LazyLock<History> = LazyLock::new(|| {
    let scenario = Scenario::parse(SCENARIO, Overrides::default()).unwrap();
    let run = sim::conditions(&scenario, &Rules::default());
    let mut observations = Vec::new();
    sim::play(&run, |parcel| observations.extend(parcel));
    History { run, observations }
});

fn truth() -> History {
    TRUTH.clone()
}

impl History {
    /// The first batch that was abandoned, and when a reader saw that.
    fn abandoned(&mut self) -> (Duration, RollupEvent) {
        let (at, event) = self.first(|fact| match fact {
            Fact::Event { event, .. } if event.change == BatchChange::Abandoned => Some(event),
            _ => None,
        });
        (*at, (**event).clone())
    }

    fn slash(&mut self, (lease, prover): Holding) {
        let (from, reason) = (Pot::Stake(prover), Reason::Slash(lease));
        let time = Timestamp(u64::MAX / 2);
        self.append_entry(Entry {
            serial: 0,
            time,
            corrected_time: None,
            from,
            to: Pot::Burnt,
            amount: Amount(1),
            reason,
        });
    }

    fn given_back_lease(&mut self) -> Holding {
        self.lease(|outcome| outcome == LeaseOutcome::GivenBack).1
    }
}

#[test]
fn the_true_history_breaks_nothing() {
    let report = truth().judge();
    assert_eq!(report.violations, []);
    assert!(report.service.abandoned > 1 && report.provers["fleet"].slashed.0 > 0);
    assert_eq!(report.service.accepted, report.service.finalized + report.service.abandoned);
}

#[test]
fn a_batch_that_is_abandoned_unasked() {
    let mut history = truth();
    history.remove(|fact| matches!(fact, Fact::Abandoning { .. } | Fact::Abandoned { .. }));
    history.breaks("abandons", "its operator had not asked");
}

#[test]
fn a_sound_batch_that_is_abandoned() {
    let mut history = truth();
    for Observation { fact, .. } in &mut history.observations {
        if let Fact::Submitted(submitted) = fact {
            submitted.is_poisoned = false;
        }
    }
    history.breaks("abandons", "has no poisoned leaf");
}

#[test]
fn an_abandon_that_is_acknowledged_and_never_shown() {
    let mut history = truth();
    let (_, first) = history.abandoned();
    history.remove(|fact| matches!(fact, Fact::Event { event, .. } if **event == first));
    history.clone().breaks("abandons", "but readers saw 0");
    history.breaks("never_dropped", "not final by");
}

#[test]
fn an_abandon_that_is_refused_and_happens() {
    let mut history = truth();
    let (_, answer) = history.first(|fact| match fact {
        Fact::Abandoned { answer, .. } => Some(answer),
        _ => None,
    });
    **answer = Err("already_final".into());
    history.breaks("abandons", "wrongly refused");
}

#[test]
fn an_abandon_that_spares_a_later_batch() {
    let mut history = truth();
    let (_, first) = history.abandoned();
    history.remove(
        |fact| matches!(fact, Fact::Event { event, .. } if event.cursor == first.cursor + 1),
    );
    history.breaks("order", "abandoned with the one before it");
}

#[test]
fn an_abandoned_batch_that_becomes_final() {
    let mut history = truth();
    let (at, event) = history.abandoned();
    let event = Box::new(RollupEvent { change: BatchChange::Final, ..event });
    history.add(at + seconds(1), Fact::Event { reader: 0, event });
    history.breaks("order", "which is not open");
}

#[test]
fn a_number_that_is_used_again_in_the_same_epoch() {
    let mut history = truth();
    let (_, batch) = history.first(|fact| match fact {
        Fact::Event { event, .. } if event.batch.admission.batch.epoch == Epoch(1) => {
            Some(&mut event.batch.admission.batch)
        }
        _ => None,
    });
    batch.epoch = Epoch::FIRST;
    history.breaks("order", "admitted in epoch 1");
}

#[test]
fn a_read_that_misses_an_abandon() {
    let mut history = truth();
    let (at, event) = history.abandoned();
    let BatchId { rollup, epoch, .. } = event.batch.admission.batch;
    let (sent, next_sequence) = (at + seconds(1), Sequence(1_000));
    let read = Fact::Polled { sent, rollup, epoch, next_sequence, next_final: next_sequence };
    history.add(sent, read);
    history.breaks("readers_agree", "in epoch 1");
}

#[test]
fn a_refund_that_is_kept_back() {
    let mut history = truth();
    let escrow = Pot::Escrow(history.abandoned().1.batch.admission.batch);
    for Observation { fact, .. } in &mut history.observations {
        if let Fact::Entry(entry) = fact
            && (entry.from, entry.reason) == (escrow, Reason::Refund)
        {
            entry.amount = Amount::ZERO;
        }
    }
    history.breaks("conservation", "is abandoned, but");
}

#[test]
fn a_lease_that_is_granted_or_slashed_after_its_batch_was_abandoned() {
    let mut history = truth();
    let (at, event) = history.abandoned();
    let (_, (lease, prover)) = history.won_lease();
    let job = event.batch.admission.batch.job(lease.job.position);
    let holding = (LeaseId { job, attempt: 999 }, prover);
    let (time_allowed, expires_at) = (Span::seconds(5), Default::default());
    for step in [offered(time_allowed), Step::Claiming, Step::Leased { expires_at }] {
        history.add_step(at + seconds(1), holding, step);
    }
    history.slash(holding);
    history.clone().breaks("abandons", "granted after its batch was abandoned");
    history.breaks("fair_slashes", "abandoned before expiry");
}

#[test]
fn a_slash_for_giving_back_a_job_that_nobody_proved() {
    let mut history = truth();
    let holding = history.given_back_lease();
    history.slash(holding);
    history.clone().breaks("fair_slashes", "which ended as given back");

    // With no word of the ending or of the abandon, the report alone protects the prover.
    history.remove_steps(holding, is_ending);
    history.remove(|fact| matches!(fact, Fact::Event { .. }));
    history.breaks("fair_slashes", "a job given back that nobody had proved");
}

#[test]
fn a_lease_that_ends_as_given_back_without_a_report() {
    let mut history = truth();
    let holding = history.given_back_lease();
    history.remove_steps(holding, |step| step == Step::GivingBack);
    history.breaks("durability", "which its prover never did");
}
