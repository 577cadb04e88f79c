//! The report's arithmetic, on histories small enough to work out by hand.

use std::time::Duration;

use coppice_market::*;
use coppice_proof::*;
use serde_json::json;

use super::*;
use crate::adversary::Conduct;
use crate::history::{Extent, Fact, Observation, Step, Submitted, Timeline};
use crate::scenario::tests::minimal;

/// A judge of Tern, with 2 s leaves, 1 s merges and a window of ten minutes.
struct Transcript(Judge);

impl Transcript {
    fn new(more: &str, speedup: u32) -> Self {
        let timeline = Timeline { epoch: Timestamp(0), speedup };
        Self(Judge::new(Run {
            scenario: minimal(more),
            rules: Rules::default(),
            timeline,
            burn: false,
        }))
    }

    fn at(&mut self, seconds: f64, fact: Fact) {
        self.0.observe(Observation { at: Duration::from_secs_f64(seconds), fact });
    }

    fn submit(&mut self, sealed: u64, number: u64, answer: Result<Admission, String>) {
        let at = Duration::from_secs(sealed);
        let (batch, data, quoted) =
            (batch(number), Digest::ZERO, Some(Duration::from_millis(17_500)));
        let submitted =
            Submitted { batch, sealed: at, sent: at, quoted, data, is_poisoned: false, answer };
        self.at(sealed as f64, Fact::Submitted(Box::new(submitted)));
    }

    fn tell(&mut self, seconds: f64, number: u64, change: BatchChange) {
        let batch = BatchRecord {
            failing: None,
            label: None,
            admission: admission(number),
            data: Blob::of(b""),
            transaction_count: 1,
            sealed_at: Timestamp(0),
            late: false,
            finality: None,
            abandonment: None,
        };
        let event =
            Box::new(RollupEvent { cursor: 0, time: Timestamp(0), change, batch, objection: None });
        self.at(seconds, Fact::Event { reader: 0, event });
    }

    fn step(&mut self, attempt: u32, step: Step) {
        let lease = LeaseId { job: batch(0).job(Position::leaf(0)), attempt };
        self.at(1.0, Fact::Lease { prover: Address([attempt as u8; 20]), machine: 0, lease, step });
    }

    fn probe(&mut self, times: &[f64]) {
        times.iter().for_each(|&at| self.at(at, Fact::Probed { account: Address::ZERO, nonce: 0 }));
    }
}

fn batch(number: u64) -> BatchId {
    BatchId::new("tern".parse().unwrap(), Sequence(number))
}

fn admission(number: u64) -> Admission {
    let (time, state) = (Timestamp(0), State(Digest::ZERO));
    let (batch, fee) = (batch(number), Amount::ZERO);
    Admission {
        batch,
        admitted_at: time,
        deadline: time,
        fee,
        handling_fee: fee,
        start: state,
        end: state,
        rewind: None,
        depth: coppice_proof::Depth::DEFAULT,
        tree: coppice_proof::Depth::DEFAULT.tree(),
    }
}

#[test]
fn a_batch_abandoned_inside_its_window_is_not_counted_and_one_abandoned_later_is_late() {
    let mut run = Transcript::new("", 1);
    (0..3).for_each(|number| run.submit(0, number, Ok(admission(number))));
    run.tell(20.0, 0, BatchChange::Final);
    run.tell(30.0, 2, BatchChange::Abandoned);
    run.tell(700.0, 1, BatchChange::Abandoned);
    let Report { service, on_time_worst, .. } = run.0.finish();
    assert_eq!((service.accepted, service.finalized, service.abandoned), (3, 1, 2));
    assert_eq!((service.on_time, on_time_worst), (0.5, 0.5));
}

#[test]
fn refusals_count_against_the_worst_rollup_only() {
    let limits = "[expect]\non_time = 1\nrefused = 2\nstretch_p99 = 50\nlate_at_least = 2";
    let mut run = Transcript::new(limits, 1);
    run.submit(0, 0, Ok(admission(0)));
    run.tell(20.0, 0, BatchChange::Final);
    let fact = Fact::ProofCollected { batch: admission(0).batch };
    run.0.observe(Observation { at: Duration::from_secs(21), fact });
    run.submit(30, 1, Err("backlog_full".into()));
    run.submit(60, 1, Err("backlog_full".into()));
    run.submit(90, 1, Ok(admission(1)));
    run.tell(690.0, 1, BatchChange::Late);
    run.tell(790.0, 1, BatchChange::Final);

    let report = run.0.finish();
    let json = serde_json::to_value(&report).unwrap();
    let service = json!({
        "accepted": 2, "finalized": 2, "late": 1, "refused": 2, "on_time": 0.5,
        "seal_to_final_s": { "p50": 20.0, "p99": 700.0, "max": 700.0 },
        "seal_to_proof_s": { "p50": 21.0, "p99": 21.0, "max": 21.0 },
        "critical_path_s": null,
        "abandoned": 0, "seal_to_abandoned_s": { "p50": 0.0, "p99": 0.0, "max": 0.0 },
        "quotes": { "batches": 2, "kept": 0.5, "quoted_over_true": 0.025 },
    });
    assert_eq!(json["rollups"]["tern"], service);
    assert!(service.as_object().unwrap().iter().all(|(key, value)| json[key] == *value));
    assert_eq!((&json["on_time_worst"], &json["stretch_p99"]), (&json!(0.25), &json!(70.0)));
    let unmet: Vec<_> = report.unmet.iter().map(|unmet| unmet.key).collect();
    assert_eq!(unmet, ["on_time", "stretch_p99", "late_at_least"]);
    assert!(!report.passed());
}

#[test]
fn a_head_start_is_extra_work_unless_its_proof_won() {
    let mut run = Transcript::new("", 1);
    run.submit(0, 0, Ok(admission(0)));
    let (conduct, work) = (Conduct::Honest, Duration::from_millis(767));
    // The winner had to start again, and the other prover was never offered the job.
    for prover in [0, 0, 1] {
        run.step(prover, Step::WorkedAhead { conduct, work, took: work, extent: Extent::SINGLE });
    }
    run.step(0, Step::Ended(LeaseOutcome::Won { reward: Amount(1) }));
    assert!((run.0.finish().extra_work - 0.002).abs() < 1e-12);
}

#[test]
fn extra_work_is_what_honest_losers_spent() {
    let mut run = Transcript::new("", 1);
    run.submit(0, 0, Ok(admission(0)));
    let work = Duration::from_millis(767);
    run.step(0, Step::Worked { conduct: Conduct::Stall, work, took: work });
    run.step(1, Step::Worked { conduct: Conduct::Honest, work, took: work });
    run.step(2, Step::Worked { conduct: Conduct::Honest, work, took: work });
    run.step(2, Step::Ended(LeaseOutcome::Won { reward: Amount(1) }));
    // One attempt at every job is 256 x 2 s + 255 x 1 s.
    assert!((run.0.finish().extra_work - 0.001).abs() < 1e-12);
}

#[test]
fn a_merge_waits_from_its_second_child_s_first_valid_proof_until_its_first_offer() {
    let mut run = Transcript::new("", 2);
    let (left, right) = (Position::leaf(0), Position::leaf(1));
    let offered = Step::Offered { time_allowed: Span(1), extent: Extent::SINGLE };
    for (at, position, step) in [
        (1.0, right, Step::Delivering { valid: true }),
        (2.0, left, Step::Delivering { valid: false }),
        (3.0, left, Step::Delivering { valid: true }),
        (3.25, left, Step::Delivering { valid: true }),
        (3.5, Position { level: 1, index: 0 }, offered),
        (9.0, Position { level: 1, index: 0 }, offered),
    ] {
        let lease = LeaseId { job: batch(0).job(position), attempt: 0 };
        run.at(at, Fact::Lease { prover: Address::ZERO, machine: 0, lease, step });
    }
    assert_eq!(run.0.finish().delivery_to_offer_ms, Latency { p50: 250.0, p99: 250.0, max: 250.0 });
}

#[test]
fn a_gap_counts_from_the_fault_until_thirty_seconds_after_it_in_real_time() {
    let fault = "[[faults]]\nat = '100s'\nduration = '10s'\nkind = 'pause'\ntarget = 'leader'";
    let mut run = Transcript::new(fault, 2);
    run.probe(&[50.0]);
    run.at(100.0, Fact::FaultStarted { fault: 0, nodes: vec![0] });
    run.probe(&[103.0, 104.0]);
    run.at(110.0, Fact::FaultEnded { fault: 0 });
    run.probe(&[111.0, 117.0, 123.0, 129.0, 135.0, 200.0]);
    let faults = serde_json::to_value(run.0.finish().faults).unwrap();
    assert_eq!(
        faults,
        json!([{ "kind": "pause", "at_s": 100.0, "duration_s": 10.0, "longest_gap_s": 3.5 }])
    );
}
