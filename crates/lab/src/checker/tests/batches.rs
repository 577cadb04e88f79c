//! Lies told to operators and readers.

use coppice_market::BatchChange::{Admitted, Final, Late};
use coppice_market::Span;
use coppice_proof::Digest;

use super::*;
use crate::history::Submitted;

impl History {
    fn submission(&mut self, accepted: bool) -> &mut Submitted {
        let (_, submitted) = self.first(|fact| match fact {
            Fact::Submitted(submitted) if submitted.answer.is_ok() == accepted => Some(submitted),
            _ => None,
        });
        submitted
    }

    /// A read that is sent at `sent`, and is told that nothing is final.
    fn poll(&mut self, sent: Duration) {
        let (rollup, next_sequence) = ("tern".parse().unwrap(), Sequence(2));
        let fact = Fact::Polled {
            sent,
            rollup,
            epoch: Default::default(),
            next_sequence,
            next_final: Sequence(0),
        };
        self.add(sent + seconds(5), fact);
    }
}

#[test]
fn a_final_proof_that_fails_its_check() {
    let mut history = truth();
    let batch = history.submission(true).batch;
    history.add(seconds(99), Fact::ProofChecked { batch, result: Err("a false state".into()) });
    history.breaks("coverage", "tern/0's final proof fails: a false state");
}

#[test]
fn two_final_proofs_of_one_batch() {
    let mut history = truth();
    let batch = history.submission(true).batch;
    history.add(seconds(99), Fact::ProofChecked { batch, result: Ok(Digest::ZERO) });
    history.breaks("coverage", "two final proofs");
}

#[test]
fn a_final_proof_that_nobody_could_fetch() {
    let mut history = truth();
    history.remove(|fact| matches!(fact, Fact::ProofChecked { .. }));
    history.breaks("coverage", "no reader could get its proof");
}

#[test]
fn a_batch_with_other_transactions() {
    let mut history = truth();
    history.submission(true).data = Digest::ZERO;
    history.breaks("coverage", "other transactions");
}

#[test]
fn a_batch_that_was_lost_and_admitted_again_on_other_terms() {
    let mut history = truth();
    history.submission(true).answer.as_mut().unwrap().admitted_at.0 -= 1;
    history.breaks("durability", "tern/0 was accepted as");
}

#[test]
fn a_batch_final_before_its_predecessor() {
    let mut history = truth();
    *history.event(Final, 0).0 = *history.event(Final, 1).0 + seconds(1);
    history.breaks("order", "saw tern/1 final when number 0 was next");
}

#[test]
fn a_batch_final_twice() {
    let mut history = truth();
    let (&mut at, event) = history.event(Final, 0);
    let event = Box::new(RollupEvent { cursor: event.cursor + 1, ..event.clone() });
    history.add(at, Fact::Event { reader: 0, event });
    history.breaks("order", "Final of tern/0, which is not open");
}

#[test]
fn a_gap_in_a_stream() {
    let mut history = truth();
    history.remove(|fact| matches!(fact, Fact::Event { event, .. } if event.cursor == 2));
    history.breaks("readers_agree", "event 3, not 2");
}

#[test]
fn a_repeat_in_a_stream() {
    let mut history = truth();
    let (&mut at, event) = history.event(Admitted, 0);
    let event = Box::new(event.clone());
    history.add(at, Fact::Event { reader: 0, event });
    history.breaks("readers_agree", "event 0, not 1");
}

#[test]
fn two_nodes_that_tell_different_stories() {
    let mut history = truth();
    let (&mut at, event) = history.event(Admitted, 0);
    let event = Box::new(RollupEvent { time: event.time + Span(1), ..event.clone() });
    history.add(at, Fact::Event { reader: 1, event });
    history.breaks("readers_agree", "readers differ on tern's event 0");
}

#[test]
fn a_stale_read_unless_it_was_sent_before_anyone_knew() {
    let known = *truth().event(Final, 0).0;
    let mut history = truth();
    history.poll(known + Duration::from_millis(1));
    history.breaks("readers_agree", "found 0 of tern's batches final");

    let mut history = truth();
    history.poll(known - Duration::from_millis(1));
    history.holds();
}

#[test]
fn a_dropped_batch() {
    let mut history = truth();
    history.remove(|fact| matches!(fact, Fact::Event { event, .. } if event.change == Final));
    history.breaks("never_dropped", "tern/0 was accepted");
}

#[test]
fn a_late_mark_before_the_deadline() {
    let mut history = truth();
    *history.event(Late, 0).0 = seconds(15);
    history.breaks("late_marks", "before its deadline");
}

#[test]
fn a_late_mark_long_after_the_deadline_unless_a_fault_held_it_up() {
    let mut history = truth();
    *history.event(Late, 0).0 = seconds(23);
    history.clone().breaks("late_marks", "neither final nor late until 23");

    history.add(seconds(19), Fact::FaultStarted { fault: 0, nodes: vec![0] });
    history.add(seconds(22), Fact::FaultEnded { fault: 0 });
    assert!(history.judge().violations.iter().all(|it| it.promise != "late_marks"));
}

#[test]
fn a_late_batch_that_is_never_marked() {
    let mut history = truth();
    history.remove(|fact| matches!(fact, Fact::Event { event, .. } if event.change == Late));
    history.breaks("late_marks", "readers were not told");
}

#[test]
fn a_batch_accepted_beyond_the_backlog_limit() {
    let mut history = truth();
    history.run.scenario.rollups[0].backlog_limit = 1;
    history.breaks("backlog", "tern/1 was accepted with 1 already waiting");
}

#[test]
fn a_batch_refused_below_the_backlog_limit() {
    let mut history = truth();
    history.submission(false).batch.sequence = Sequence(1);
    history.breaks("backlog", "refused with at most 1 waiting");
}
