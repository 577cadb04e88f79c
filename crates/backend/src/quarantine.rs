//! Keeps input that kills a checker away from everybody else's.
//!
//! A crash does not say which of the open calls caused it, so all their senders become suspects.
//! A suspect's calls go to a second process, one at a time, where a failure can have only one
//! cause. The innocent pass, and are cleared. A poisoner kills the main process once, and after
//! that only the second, with a longer rest each time.
//!
//! A poisoner can change its account. So once poison has come from two, a prover's proofs reach
//! the main process only after more of them have passed their checks than twice as many as theirs
//! had. A new account then kills only the second process, and each further restart of the main one
//! takes twice the honest work of the last. A poisoner loses its record, so that work counts once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use coppice_proof::{CheckError, Digest, ProveError};
use parking_lot::Mutex;
use prost::Message;

use crate::supervisor::Supervisor;
use crate::wire::{Call, call, reply};

/// How long a sender is suspected after its latest failure.
const MEMORY: Duration = Duration::from_mins(30);
const MOST_SUSPECTS: usize = 4_096;
/// Well above the provers of a large network. One that is forgotten is checked apart once more.
const MOST_PROVEN: usize = 65_536;
/// So many accounts that have each made the second process fail put all newcomers under suspicion.
const SIEGE: usize = 2;
/// A prover with so many good proofs is never held for what others have done. Otherwise a real
/// outage, which makes honest provers fail alone, would have all checks made one at a time.
const TRUSTED_AFTER: u32 = 256;
const LEAST_REST: Duration = Duration::from_millis(500);
const MOST_REST: Duration = Duration::from_mins(1);
/// How long a call waits for its turn, and then for the process. Its sender will try again.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Quarantine {
    supervisor: Supervisor,
    turn: Mutex<()>,
    senders: Mutex<Senders>,
}

/// What is known of those whose calls have passed or failed.
#[derive(Debug, Default)]
struct Senders {
    suspects: BTreeMap<Digest, Suspicion>,
    /// How many of each prover's proofs have passed their checks.
    proven: BTreeMap<Digest, u32>,
}

#[derive(Debug)]
struct Suspicion {
    /// The calls that may have caused the last failure. Their sender is cleared once all have passed.
    calls: BTreeSet<Digest>,
    failed_at: Instant,
    /// Only a failure in the second process earns a rest.
    rest: Duration,
    /// The record that such a failure has cost it. It gets that back only by being cleared.
    forfeit: u32,
}

impl Quarantine {
    pub(crate) fn new(supervisor: Supervisor) -> Self {
        let (turn, senders) = Default::default();
        Self { supervisor, turn, senders }
    }

    /// Whether `call` must be kept from the main process. A profile costs its sender nothing, and
    /// has none that can be told from it, so it always is.
    pub(crate) fn holds(&self, call: &call::Kind) -> bool {
        let (sender, senders, now) = (sender(call), self.senders.lock(), Instant::now());
        matches!(call, call::Kind::Validate(_))
            || senders.suspicion(sender, now).is_some()
            || matches!(call, call::Kind::Check(_)) && senders.is_held_by_siege(sender, now)
    }

    /// Notes that `call` was answered, and not rejected.
    pub(crate) fn note_success(&self, call: &call::Kind) {
        if matches!(call, call::Kind::Check(_)) {
            self.senders.lock().credit(sender(call), 1);
        }
    }

    /// Notes that `call` was open when the main process failed.
    pub(crate) fn suspect(&self, call: &call::Kind) {
        let (sender, call) = (sender(call), digest(call));
        self.senders.lock().suspect(sender, call, Instant::now());
    }

    pub(crate) fn call(&self, call: &call::Kind) -> Result<reply::Kind, ProveError> {
        let unavailable = |reason: &str| CheckError::Unavailable(reason.into());
        let _turn =
            self.turn.try_lock_for(PATIENCE).ok_or(unavailable("its quarantine is busy"))?;
        let (sender, digest) = (sender(call), digest(call));
        let is_resting = |it: &Suspicion| it.failed_at.elapsed() < it.rest;
        if self.senders.lock().suspects.get(&sender).is_some_and(is_resting) {
            return Err(unavailable("this sender's input has just made it fail").into());
        }
        let reply = self.supervisor.process(PATIENCE)?.call(call.clone(), &|| false);
        if let Err(ProveError::Failed(CheckError::Unavailable(_))) = reply {
            self.senders.lock().convict(sender, digest, Instant::now());
        } else {
            self.senders.lock().acquit(sender, digest);
        }
        reply.inspect(|_| self.note_success(call))
    }
}

impl Senders {
    fn suspicion(&self, sender: Digest, now: Instant) -> Option<&Suspicion> {
        self.suspects.get(&sender).filter(|it| now < it.failed_at + MEMORY)
    }

    /// Whether its record is too short, for those of the accounts that have lately failed alone.
    fn is_held_by_siege(&self, sender: Digest, now: Instant) -> bool {
        let guilty = self.suspects.values();
        let guilty = guilty.filter(|it| !it.rest.is_zero() && now < it.failed_at + MEMORY);
        let records = Vec::from_iter(guilty.map(|it| it.forfeit));
        let best = records.iter().max().filter(|_| records.len() >= SIEGE);
        let record = self.proven.get(&sender).copied().unwrap_or(0);
        best.is_some_and(|best| record < TRUSTED_AFTER.min(2 * best + 1))
    }

    fn credit(&mut self, sender: Digest, proofs: u32) {
        let record = self.proven.entry(sender).or_default();
        *record = TRUSTED_AFTER.min(*record + proofs);
        if self.proven.len() > MOST_PROVEN {
            self.proven.pop_first();
        }
    }

    /// `call` was open when a process failed.
    fn suspect(&mut self, sender: Digest, call: Digest, now: Instant) -> &mut Suspicion {
        if self.suspicion(sender, now).is_none() {
            self.suspects.remove(&sender);
            if self.suspects.len() >= MOST_SUSPECTS {
                let oldest = self.suspects.iter().min_by_key(|(_, it)| it.failed_at);
                let oldest = *oldest.expect("there are thousands").0;
                self.suspects.remove(&oldest);
            }
        }
        let (calls, rest, forfeit) = Default::default();
        let fresh = Suspicion { calls, failed_at: now, rest, forfeit };
        let suspicion = self.suspects.entry(sender).or_insert(fresh);
        suspicion.calls.insert(call);
        suspicion.failed_at = now;
        suspicion
    }

    /// `call` was the only one open when the second process failed.
    fn convict(&mut self, sender: Digest, call: Digest, now: Instant) {
        let record = self.proven.remove(&sender).unwrap_or(0);
        let suspicion = self.suspect(sender, call, now);
        suspicion.calls = BTreeSet::from([call]);
        suspicion.rest = (2 * suspicion.rest).clamp(LEAST_REST, MOST_REST);
        suspicion.forfeit = suspicion.forfeit.max(record);
    }

    /// `call` has been through the second process, and did it no harm.
    fn acquit(&mut self, sender: Digest, call: Digest) {
        let Some(suspicion) = self.suspects.get_mut(&sender) else { return };
        if suspicion.calls.remove(&call) && suspicion.calls.is_empty() {
            let forfeit = suspicion.forfeit;
            self.suspects.remove(&sender);
            if forfeit > 0 {
                self.credit(sender, forfeit);
            }
        }
    }
}

/// What a sender cannot vary from one call to the next: a proof's prover, or the terms of a
/// rollup's next batch.
fn sender(call: &call::Kind) -> Digest {
    match call {
        call::Kind::Check(proof) => Digest::of(proof.task.as_ref().map_or(&[], |it| &it.prover)),
        call::Kind::Describe(batch) => {
            let profile = batch.profile.as_ref().map(Message::encode_to_vec);
            Digest::of_value("rollup", &(profile, &batch.start))
        }
        other => digest(other),
    }
}

fn digest(call: &call::Kind) -> Digest {
    Digest::of(&Call { id: 0, kind: Some(call.clone()) }.encode_to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(name: &str) -> Digest {
        Digest::of(name.as_bytes())
    }

    #[test]
    fn a_long_record_buys_one_restart_and_is_not_won_back_by_waiting() {
        let (mut senders, now) = (Senders::default(), Instant::now());
        for prover in ["poisoner", "unlucky"] {
            senders.credit(id(prover), TRUSTED_AFTER);
            senders.convict(id(prover), id("proof"), now);
        }
        senders.acquit(id("unlucky"), id("proof"));

        let later = now + MEMORY;
        ["new", "newer"].into_iter().for_each(|it| senders.convict(id(it), id("poison"), later));
        assert!(senders.is_held_by_siege(id("poisoner"), later), "it is trusted again");
        assert!(!senders.is_held_by_siege(id("unlucky"), later));
    }

    #[test]
    fn a_good_proof_that_was_open_beside_its_sender_s_poison_does_not_clear_it() {
        let (mut senders, now) = (Senders::default(), Instant::now());
        for call in ["poison", "good"] {
            senders.suspect(id("prover"), id(call), now);
        }
        senders.acquit(id("prover"), id("good"));
        assert!(senders.suspicion(id("prover"), now).is_some(), "its poison is let in again");
        senders.acquit(id("prover"), id("poison"));
        assert!(senders.suspicion(id("prover"), now).is_none());
    }
}
