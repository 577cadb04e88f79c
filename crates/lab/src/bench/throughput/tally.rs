//! Counts and times the deliveries that were acknowledged while the benchmark measured.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use coppice_market::{LeaseId, LeaseOutcome};
use coppice_proof::{BatchId, Depth, JobSpan};

use crate::history::{Fact, Observation, Step};
use crate::report::Latency;

#[derive(Default)]
pub(super) struct Tally {
    measured: Range<Duration>,
    /// When each delivery that is still unanswered was sent.
    sent: HashMap<LeaseId, Duration>,
    /// The height of each lease that has been offered and has not ended.
    heights: HashMap<LeaseId, u8>,
    /// Which of each batch's jobs have been won, by their slots in the tree. Spans may overlap.
    won: HashMap<BatchId, Vec<bool>>,
    waits: Vec<Duration>,
    pub(super) jobs: u64,
    pub(super) leaves: u64,
    pub(super) proofs_checked: u64,
}

impl Tally {
    pub(super) fn new(measured: Range<Duration>) -> Self {
        Self { measured, ..Self::default() }
    }

    /// Fails if a final proof did.
    pub(super) fn count(&mut self, observations: Vec<Observation>) -> Result<()> {
        for Observation { at, fact } in observations {
            match fact {
                Fact::Lease { lease, step: Step::Offered { extent, .. }, .. } => {
                    self.heights.insert(lease, extent.height);
                }
                Fact::Lease { lease, step: Step::Delivering { .. }, .. } => {
                    self.sent.insert(lease, at);
                }
                Fact::Lease { lease, step: Step::Ended(outcome), .. } => {
                    let height = self.heights.remove(&lease).unwrap_or(0);
                    if let (Some(sent), LeaseOutcome::Won { .. }) =
                        (self.sent.remove(&lease), outcome)
                    {
                        self.count_win(lease, height, sent..at);
                    }
                }
                Fact::ProofChecked { result: Ok(_), .. } => self.proofs_checked += 1,
                Fact::ProofChecked { batch, result: Err(reason) } => {
                    bail!("the final proof of {batch} fails: {reason}")
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn count_win(&mut self, lease: LeaseId, height: u8, wait: Range<Duration>) {
        let (tree, counts) = (Depth::DEFAULT.tree(), self.measured.contains(&wait.end));
        let won = self.won.entry(lease.job.batch).or_insert_with(|| vec![false; tree.jobs()]);
        for job in (JobSpan { top: lease.job.position, height }).jobs(tree) {
            let slot = tree.slot(job).expect("a span's jobs are in its tree");
            let is_new = !std::mem::replace(&mut won[slot], true);
            self.jobs += u64::from(counts && is_new);
            self.leaves += u64::from(counts && is_new && job.is_leaf());
        }
        self.waits.extend(counts.then(|| wait.end.saturating_sub(wait.start)));
    }

    pub(super) fn proofs(&self) -> usize {
        self.waits.len()
    }

    pub(super) fn latency(&self) -> Latency {
        Latency::in_milliseconds(self.waits.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use coppice_market::Amount;
    use coppice_proof::Address;

    use super::*;
    use crate::history::Extent;

    const WON: LeaseOutcome = LeaseOutcome::Won { reward: Amount(1) };

    fn delivery(
        leaf: u16,
        sent_ms: u64,
        answered_ms: u64,
        outcome: LeaseOutcome,
    ) -> Vec<Observation> {
        let lease = format!("bench-0/0/0.{leaf}/0").parse().unwrap();
        let observe = |(milliseconds, step)| Observation {
            at: Duration::from_millis(milliseconds),
            fact: Fact::Lease { prover: Address::from([1; 20]), machine: 0, lease, step },
        };
        let sent = (sent_ms, Step::Delivering { valid: true });
        [sent, (answered_ms, Step::Ended(outcome))].map(observe).into()
    }

    fn tally() -> Tally {
        Tally::new(Duration::from_secs(5)..Duration::from_secs(6))
    }

    #[test]
    fn only_wins_acknowledged_in_the_measured_time_count() {
        let mut tally = tally();
        tally.count(delivery(0, 4_000, 4_999, WON)).unwrap();
        tally.count(delivery(1, 4_990, 5_010, WON)).unwrap();
        tally.count(delivery(2, 5_100, 5_500, LeaseOutcome::Cancelled)).unwrap();
        tally.count(delivery(3, 5_900, 6_000, WON)).unwrap();

        assert_eq!((tally.jobs, tally.latency()), (1, Latency { p50: 20.0, p99: 20.0, max: 20.0 }));
    }

    #[test]
    fn a_leaf_counts_once_however_many_spans_have_won_over_it() {
        let mut tally = tally();
        tally.count(delivery(0, 4_000, 4_999, WON)).unwrap();
        tally.count(delivery(1, 5_000, 5_100, WON)).unwrap();
        let (lease, extent) =
            ("bench-0/0/2.0/0".parse().unwrap(), Extent { height: 2, ..Extent::SINGLE });
        let offered = Step::Offered { time_allowed: coppice_market::Span::ZERO, extent };
        let observe = |step| Observation {
            at: Duration::from_millis(5_500),
            fact: Fact::Lease { prover: Address::ZERO, machine: 0, lease, step },
        };
        let steps = [offered, Step::Delivering { valid: true }, Step::Ended(WON)];
        tally.count(steps.map(observe).into()).unwrap();

        assert_eq!((tally.leaves, tally.jobs, tally.proofs()), (3, 6, 2));
    }

    #[test]
    fn one_bad_final_proof_fails_the_benchmark() {
        let batch = "bench-0/0/0.0/0".parse::<LeaseId>().unwrap().job.batch;
        let fact = Fact::ProofChecked { batch, result: Err("a seal is false".into()) };

        assert!(tally().count(vec![Observation { at: Duration::ZERO, fact }]).is_err());
    }
}
