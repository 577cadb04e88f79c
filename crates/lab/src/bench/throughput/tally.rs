//! Counts and times the deliveries that were acknowledged while the benchmark measured.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use coppice_market::{LeaseId, LeaseOutcome};

use crate::history::{Fact, Observation, Step};
use crate::report::Latency;

pub(super) struct Tally {
    measured: Range<Duration>,
    /// When each delivery that is still unanswered was sent.
    sent: HashMap<LeaseId, Duration>,
    waits: Vec<Duration>,
    pub(super) proofs_checked: u64,
}

impl Tally {
    pub(super) fn new(measured: Range<Duration>) -> Self {
        Self { measured, sent: HashMap::new(), waits: Vec::new(), proofs_checked: 0 }
    }

    /// Fails if a final proof did.
    pub(super) fn count(&mut self, observations: Vec<Observation>) -> Result<()> {
        for Observation { at, fact } in observations {
            match fact {
                Fact::Lease { lease, step: Step::Delivering { .. }, .. } => {
                    self.sent.insert(lease, at);
                }
                Fact::Lease { lease, step: Step::Ended(outcome), .. } => {
                    if let (Some(sent), LeaseOutcome::Won { .. }) =
                        (self.sent.remove(&lease), outcome)
                        && self.measured.contains(&at)
                    {
                        self.waits.push(at.saturating_sub(sent));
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

    pub(super) fn jobs(&self) -> usize {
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

        assert_eq!(
            (tally.jobs(), tally.latency()),
            (1, Latency { p50: 20.0, p99: 20.0, max: 20.0 })
        );
    }

    #[test]
    fn one_bad_final_proof_fails_the_benchmark() {
        let batch = "bench-0/0/0.0/0".parse::<LeaseId>().unwrap().job.batch;
        let fact = Fact::ProofChecked { batch, result: Err("a seal is false".into()) };

        assert!(tally().count(vec![Observation { at: Duration::ZERO, fact }]).is_err());
    }
}
