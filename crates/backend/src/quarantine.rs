//! Keeps input that kills a checker away from everybody else's.
//!
//! A crash does not say which of the open calls caused it, so all their senders become suspects.
//! A suspect's calls go to a second process, one at a time, where a failure can have only one
//! cause. The innocent pass, and are cleared. A poisoner kills the main process once, and after
//! that only the second, with a longer rest each time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use coppice_proof::{CheckError, Digest, ProveError};
use parking_lot::Mutex;
use prost::Message;

use crate::supervisor::Supervisor;
use crate::timeouts::{MAX_SUSPECT_PAUSE, MIN_SUSPECT_PAUSE, QUARANTINE_TIMEOUT, SUSPICION};
use crate::wire::{Call, call, reply};

const MOST_SUSPECTS: usize = 4_096;

#[derive(Debug)]
pub(crate) struct Quarantine {
    supervisor: Supervisor,
    turn: Mutex<()>,
    suspects: Mutex<BTreeMap<Digest, Suspicion>>,
}

#[derive(Clone, Copy, Debug)]
struct Suspicion {
    /// The call that failed last. Nothing else of its sender's can clear it.
    call: Digest,
    failed_at: Instant,
    rest: Duration,
}

impl Quarantine {
    pub(crate) fn new(supervisor: Supervisor) -> Self {
        Self { supervisor, turn: Mutex::default(), suspects: Mutex::default() }
    }

    /// Whether `call` must be kept from the main process. A profile costs its sender nothing, and
    /// has none that can be told from it, so it always is.
    pub(crate) fn holds(&self, call: &call::Kind) -> bool {
        let suspects = self.suspects.lock();
        let is_suspect =
            || suspects.get(&sender(call)).is_some_and(|it| it.failed_at.elapsed() < SUSPICION);
        matches!(call, call::Kind::Validate(_)) || (!suspects.is_empty() && is_suspect())
    }

    /// Notes that `call` was open when the main process failed.
    pub(crate) fn suspect(&self, call: &call::Kind) {
        self.note_failure(call, Duration::ZERO);
    }

    pub(crate) fn call(&self, call: &call::Kind) -> Result<reply::Kind, ProveError> {
        let unavailable = |reason: &str| CheckError::Unavailable(reason.into());
        let _turn = self
            .turn
            .try_lock_for(QUARANTINE_TIMEOUT)
            .ok_or(unavailable("its quarantine is busy"))?;
        let suspicion = self.suspects.lock().get(&sender(call)).copied();
        if suspicion.is_some_and(|it| it.failed_at.elapsed() < it.rest) {
            return Err(unavailable("this sender's input has just made it fail").into());
        }
        let reply = self.supervisor.process(QUARANTINE_TIMEOUT)?.call(call.clone(), &|| false);
        if let Err(ProveError::Failed(CheckError::Unavailable(_))) = reply {
            let rest = suspicion.map_or(Duration::ZERO, |it| 2 * it.rest);
            self.note_failure(call, rest.clamp(MIN_SUSPECT_PAUSE, MAX_SUSPECT_PAUSE));
        } else if suspicion.is_some_and(|it| it.call == digest(call)) {
            self.suspects.lock().remove(&sender(call));
        }
        reply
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
