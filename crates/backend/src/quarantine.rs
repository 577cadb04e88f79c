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
//! takes twice the honest work of the last.

use std::collections::BTreeMap;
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
    suspects: Mutex<BTreeMap<Digest, Suspicion>>,
    /// How many of each prover's proofs have passed their checks.
    proven: Mutex<BTreeMap<Digest, u32>>,
}

#[derive(Clone, Copy, Debug)]
struct Suspicion {
    /// The call that failed last. Nothing else of its sender's can clear it.
    call: Digest,
    failed_at: Instant,
    rest: Duration,
}

impl Suspicion {
    /// Only a failure in the second process earns a rest.
    fn has_failed_alone(&self) -> bool {
        !self.rest.is_zero() && self.failed_at.elapsed() < MEMORY
    }
}

impl Quarantine {
    pub(crate) fn new(supervisor: Supervisor) -> Self {
        let (turn, suspects, proven) = Default::default();
        Self { supervisor, turn, suspects, proven }
    }

    /// Whether `call` must be kept from the main process. A profile costs its sender nothing, and
    /// has none that can be told from it, so it always is.
    pub(crate) fn holds(&self, call: &call::Kind) -> bool {
        let suspects = self.suspects.lock();
        let is_suspect =
            || suspects.get(&sender(call)).is_some_and(|it| it.failed_at.elapsed() < MEMORY);
        let is_newcomer = || {
            let proven = self.proven.lock();
            let record = |sender: &Digest| proven.get(sender).copied().unwrap_or(0);
            let guilty = suspects.iter().filter(|(_, it)| it.has_failed_alone());
            let records = Vec::from_iter(guilty.map(|(sender, _)| record(sender)));
            let best = records.iter().max().filter(|_| records.len() >= SIEGE);
            best.is_some_and(|best| record(&sender(call)) < TRUSTED_AFTER.min(2 * best + 1))
        };
        matches!(call, call::Kind::Validate(_))
            || (!suspects.is_empty()
                && (is_suspect() || (matches!(call, call::Kind::Check(_)) && is_newcomer())))
    }

    /// Notes that `call` was answered, and not rejected.
    pub(crate) fn note_success(&self, call: &call::Kind) {
        if matches!(call, call::Kind::Check(_)) {
            let mut proven = self.proven.lock();
            let record = proven.entry(sender(call)).or_default();
            *record = TRUSTED_AFTER.min(*record + 1);
            if proven.len() > MOST_PROVEN {
                proven.pop_first();
            }
        }
    }

    /// Notes that `call` was open when the main process failed.
    pub(crate) fn suspect(&self, call: &call::Kind) {
        self.note_failure(call, Duration::ZERO);
    }

    pub(crate) fn call(&self, call: &call::Kind) -> Result<reply::Kind, ProveError> {
        let unavailable = |reason: &str| CheckError::Unavailable(reason.into());
        let _turn =
            self.turn.try_lock_for(PATIENCE).ok_or(unavailable("its quarantine is busy"))?;
        let suspicion = self.suspects.lock().get(&sender(call)).copied();
        if suspicion.is_some_and(|it| it.failed_at.elapsed() < it.rest) {
            return Err(unavailable("this sender's input has just made it fail").into());
        }
        let reply = self.supervisor.process(PATIENCE)?.call(call.clone(), &|| false);
        if let Err(ProveError::Failed(CheckError::Unavailable(_))) = reply {
            let rest = suspicion.map_or(Duration::ZERO, |it| 2 * it.rest);
            self.note_failure(call, rest.clamp(LEAST_REST, MOST_REST));
        } else if suspicion.is_some_and(|it| it.call == digest(call)) {
            self.suspects.lock().remove(&sender(call));
        }
        reply.inspect(|_| self.note_success(call))
    }

    fn note_failure(&self, call: &call::Kind, rest: Duration) {
        let suspicion = Suspicion { call: digest(call), failed_at: Instant::now(), rest };
        let mut suspects = self.suspects.lock();
        suspects.insert(sender(call), suspicion);
        if suspects.len() > MOST_SUSPECTS {
            let oldest = suspects.iter().min_by_key(|(_, it)| it.failed_at).map(|(&key, _)| key);
            suspects.remove(&oldest.expect("there are thousands"));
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
