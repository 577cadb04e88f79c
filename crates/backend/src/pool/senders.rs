//! What is known of those whose calls have passed or failed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use coppice_proof::{Digest, RollupName};
use prost::Message;

use crate::wire::{Call, call};

/// How long a sender is confined after its latest failure.
const MEMORY: Duration = Duration::from_mins(30);
const MOST_CONFINED: usize = 4_096;
/// Well above the provers of a large network.
const MOST_KNOWN: usize = 65_536;
const LEAST_REST: Duration = Duration::from_millis(500);
const MOST_REST: Duration = Duration::from_mins(1);
/// The sender of a profile that is no rollup's yet.
const ANYBODY: Digest = Digest::ZERO;

/// Which processes a sender may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// The main one too. More of its proofs have passed than of all the confined senders' together,
    /// so a crowd of new accounts cannot stop the provers that do the work.
    Trusted,
    /// All but the main one.
    Ordinary,
    /// Only one. It asks about a profile that is no rollup's yet, which anybody can do for nothing.
    Anonymous,
    /// Only the poisoners' own, since a call of its has failed.
    Confined,
}

#[derive(Debug, Default)]
pub(super) struct Senders {
    confined: BTreeMap<Digest, Confinement>,
    /// How many of each prover's proofs have passed their checks.
    records: BTreeMap<Digest, u64>,
}

#[derive(Debug)]
struct Confinement {
    /// The calls that failed last. Their sender is free once all have passed.
    calls: BTreeSet<Digest>,
    failed_at: Instant,
    rest: Duration,
    /// Its record, which it gets back only if it is freed that way.
    forfeit: u64,
}

impl Senders {
    /// Nothing while the sender has to rest.
    pub(super) fn standing(&self, sender: Digest, now: Instant) -> Option<Standing> {
        if let Some(confinement) = self.confined.get(&sender).filter(|it| it.lasts(now)) {
            return (confinement.failed_at + confinement.rest <= now).then_some(Standing::Confined);
        }
        let bar = self.confined.values().filter(|it| it.lasts(now)).map(|it| it.forfeit).sum();
        Some(match self.records.get(&sender) {
            _ if sender == ANYBODY => Standing::Anonymous,
            Some(record) if *record > bar => Standing::Trusted,
            _ => Standing::Ordinary,
        })
    }

    /// `call` has failed, in a process that worked for nobody else. Says whether that has newly
    /// confined its sender.
    pub(super) fn blame(&mut self, sender: Digest, call: &call::Kind, now: Instant) -> bool {
        if sender == ANYBODY {
            return false;
        }
        self.confined.retain(|_, it| it.lasts(now));
        let is_new = !self.confined.contains_key(&sender);
        if is_new && self.confined.len() >= MOST_CONFINED {
            let oldest = self.confined.iter().min_by_key(|(_, it)| it.failed_at);
            let oldest = *oldest.expect("there are thousands").0;
            self.confined.remove(&oldest);
        }
        let (calls, rest, forfeit) = Default::default();
        let fresh = Confinement { calls, failed_at: now, rest, forfeit };
        let confinement = self.confined.entry(sender).or_insert(fresh);
        // Calls that fail during its rest were open at the same death.
        if confinement.failed_at + confinement.rest <= now {
            confinement.calls.clear();
            confinement.failed_at = now;
            confinement.rest = (2 * confinement.rest).clamp(LEAST_REST, MOST_REST);
        }
        confinement.calls.insert(digest(call));
        confinement.forfeit += self.records.remove(&sender).unwrap_or(0);
        is_new
    }

    /// `call` was answered, and `has_passed` unless it was rejected.
    pub(super) fn note_harmless(&mut self, sender: Digest, call: &call::Kind, has_passed: bool) {
        let mut credit = u64::from(has_passed && matches!(call, call::Kind::Check(_)));
        if let Some(confinement) = self.confined.get_mut(&sender)
            && confinement.calls.remove(&digest(call))
            && confinement.calls.is_empty()
        {
            credit += confinement.forfeit;
            self.confined.remove(&sender);
        }
        if credit > 0 {
            *self.records.entry(sender).or_default() += credit;
        }
        if self.records.len() > MOST_KNOWN {
            self.records.pop_first();
        }
    }
}

impl Confinement {
    fn lasts(&self, now: Instant) -> bool {
        now < self.failed_at + MEMORY
    }
}

/// Who has sent a call that is made for no rollup.
pub(crate) fn sender(call: &call::Kind) -> Digest {
    match call {
        call::Kind::Check(proof) => Digest::of(proof.task.as_ref().map_or(&[], |it| &it.prover)),
        call::Kind::Validate(_) => ANYBODY,
        other => digest(other),
    }
}

pub(crate) fn rollup_as_sender(rollup: RollupName) -> Digest {
    Digest::of_value("rollup", &rollup)
}

fn digest(call: &call::Kind) -> Digest {
    Digest::of(&Call { id: 0, kind: Some(call.clone()) }.encode_to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    fn id(name: &str) -> Digest {
        Digest::of(name.as_bytes())
    }

    fn check(proof: &'static str) -> call::Kind {
        call::Kind::Check(wire::Proof { task: None, bytes: proof.into(), inner: Vec::new() })
    }

    #[test]
    fn a_long_record_buys_one_restart_and_is_not_won_back_by_waiting() {
        let (mut senders, now) = (Senders::default(), Instant::now());
        for prover in ["poisoner", "unlucky"] {
            (0..256).for_each(|_| senders.note_harmless(id(prover), &check("good"), true));
            senders.blame(id(prover), &check("proof"), now);
        }
        senders.note_harmless(id("unlucky"), &check("proof"), true);

        let later = now + MEMORY;
        for account in ["new", "newer"] {
            senders.blame(id(account), &check("poison"), later);
        }
        let standing = |prover| senders.standing(id(prover), later);
        assert_eq!(standing("poisoner"), Some(Standing::Ordinary), "it is trusted again");
        assert_eq!(standing("unlucky"), Some(Standing::Trusted));
    }

    #[test]
    fn a_good_proof_that_was_open_beside_its_sender_s_poison_does_not_clear_it() {
        let (mut senders, now) = (Senders::default(), Instant::now());
        for call in ["poison", "good"] {
            senders.blame(id("prover"), &check(call), now);
        }
        let mut after = |call| {
            senders.note_harmless(id("prover"), &check(call), false);
            senders.standing(id("prover"), now + MOST_REST)
        };
        assert_eq!(after("good"), Some(Standing::Confined), "its poison is let in again");
        assert_eq!(after("poison"), Some(Standing::Ordinary));
    }

    #[test]
    fn a_rollup_s_profile_is_not_kept_with_those_that_anybody_can_make_up() {
        let (mut senders, now) = (Senders::default(), Instant::now());
        let call = call::Kind::Validate(wire::Profile::default());
        assert!(!senders.blame(sender(&call), &call, now));
        assert_eq!(senders.standing(sender(&call), now), Some(Standing::Anonymous));
        let rollup = rollup_as_sender("demo".parse().unwrap());
        assert_eq!(senders.standing(rollup, now), Some(Standing::Ordinary));
    }
}
