//! How a process shows that it is fit for work: by doing again what has been done before.
//!
//! A program that starts and greets may still crash on every job. If that were enough, its prover
//! would lose a bond with each restart, and its coordinator would invite proofs that it cannot
//! check.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use coppice_proof::{
    Cancelled, CheckError, ProofSystem, ProveError, Sample, Settings, Transactions,
};
use parking_lot::Mutex;

use crate::wire::{self, call, reply};
use crate::{Process, Purpose};

/// A prover checks each proof as soon as it is made, so few wait for that at once.
const MOST_UNCHECKED: usize = 16;

/// A piece is replaced by any later one that is as quick as this. Leases wait for a test, so a slower one
/// replaces only a piece that is slower still.
const QUICK: Duration = Duration::from_secs(10);

/// The calls of a backend's self-test: one of each kind that matters.
#[derive(Debug, Default)]
pub(crate) struct SelfTest {
    pieces: Mutex<Pieces>,
    /// Jobs that gave a proof, each with that proof and its time, until it has been checked.
    unchecked: Mutex<VecDeque<(wire::Proof, Piece)>>,
}

#[derive(Clone, Debug)]
struct Piece {
    call: call::Kind,
    took: Duration,
}

#[derive(Clone, Debug, Default)]
struct Pieces {
    check: Option<call::Kind>,
    leaf: Option<Piece>,
    merge: Option<Piece>,
    /// The longest that one has taken, or been given in vain.
    longest: Duration,
}

impl Pieces {
    fn offer(&mut self, job: Piece) {
        let is_leaf = matches!(job.call, call::Kind::ProveLeaf(_));
        let kept = if is_leaf { &mut self.leaf } else { &mut self.merge };
        if kept.as_ref().is_none_or(|kept| job.took <= kept.took.max(QUICK)) {
            self.longest = self.longest.max(job.took);
            *kept = Some(job);
        }
    }
}

impl SelfTest {
    /// Keeps the latest quick call of its kind that succeeded. One that failed is never kept: its input
    /// may be to blame, and then no program could ever pass the test. A job has succeeded only
    /// once its proof has passed its check.
    pub(crate) fn note(&self, call: call::Kind, reply: Option<&reply::Kind>, took: Duration) {
        let (pieces, unchecked) = (&mut *self.pieces.lock(), &mut *self.unchecked.lock());
        match (&call, reply) {
            (call::Kind::Check(proof), _) => {
                let place = unchecked.iter().position(|(made, _)| made == proof);
                let job = place.and_then(|place| unchecked.remove(place)).map(|(_, job)| job);
                let Some(reply::Kind::ProofId(_)) = reply else { return };
                job.into_iter().for_each(|job| pieces.offer(job));
                (pieces.check, pieces.longest) = (Some(call), pieces.longest.max(took));
            }
            (_, Some(reply::Kind::Proof(bytes))) => {
                unchecked.truncate(MOST_UNCHECKED - 1);
                let proof =
                    wire::Proof { task: task_of(&call), bytes: bytes.clone(), inner: Vec::new() };
                unchecked.push_front((proof, Piece { call, took }));
            }
            _ => {}
        }
    }

    /// A self-test that hangs is given up after `least_patience` or more, and the next gets longer.
    pub(crate) fn run(
        &self,
        process: &Process,
        purpose: Purpose,
        least_patience: Duration,
        cancelled: Cancelled<'_>,
    ) -> Result<(), String> {
        let Pieces { check, leaf, merge, longest } = self.pieces.lock().clone();
        let [leaf, merge] = [leaf, merge].map(|piece| Some(piece?.call));
        let pieces = match purpose {
            Purpose::Check => [check, None],
            Purpose::Prove => [leaf.or_else(|| first_piece(process)), merge],
        };
        let (began, patience) = (Instant::now(), least_patience.max(4 * longest));
        let is_over = || cancelled() || began.elapsed() > patience;
        match pieces.into_iter().flatten().try_for_each(|piece| perform(process, piece, &is_over)) {
            Ok(()) => Ok(()),
            Err(ProveError::Cancelled) => {
                self.pieces.lock().longest = patience / 2;
                Err(format!("it did not finish a test in {patience:.0?}"))
            }
            Err(
                ProveError::Unable(why)
                | ProveError::Failed(CheckError::Rejected(why) | CheckError::Unavailable(why)),
            ) => Err(format!("it failed a test: {why}")),
        }
    }
}

fn perform(
    process: &Process,
    piece: call::Kind,
    cancelled: Cancelled<'_>,
) -> Result<(), ProveError> {
    let task = task_of(&piece);
    match process.call(piece, cancelled)? {
        reply::Kind::Proof(bytes) if task.is_some() => perform(
            process,
            call::Kind::Check(wire::Proof { task, bytes, inner: Vec::new() }),
            cancelled,
        ),
        reply::Kind::ProofId(_) | reply::Kind::Done(_) if task.is_none() => Ok(()),
        _ => Err(CheckError::Unavailable("its reply is of the wrong kind".into()).into()),
    }
}

fn task_of(job: &call::Kind) -> Option<wire::Task> {
    match job {
        call::Kind::ProveLeaf(wire::ProveLeaf { task, .. })
        | call::Kind::Merge(wire::Merge { task, .. }) => task.clone(),
        _ => None,
    }
}

/// The test of a backend that has proved nothing yet. A zkVM's own sample is only executed, since
/// its proof takes minutes. Any other system proves the least job that there is, if it accepts that.
fn first_piece(system: &impl ProofSystem) -> Option<call::Kind> {
    let (sample, kind): (_, fn(_) -> _) = match system.sample(1).ok()? {
        Some(sample) => (sample, call::Kind::ExecuteLeaf),
        None => {
            let transactions = Transactions::new(["rehearsal"]).ok()?;
            (Sample::plain(Settings::default(), transactions), call::Kind::ProveLeaf)
        }
    };
    let (task, input, _) = sample.only_leaf(system).ok()?;
    Some(kind(wire::ProveLeaf::new(&task, &input)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_job_is_the_test_only_until_there_is_a_quicker_one() {
        let test = SelfTest::default();
        for (seconds, kept) in [(300, 300), (60, 60), (1, 1), (5, 5), (60, 5), (2, 2)] {
            let (took, bytes) = (Duration::from_secs(seconds), bytes::Bytes::from("proof"));
            let proof = wire::Proof { task: None, bytes: bytes.clone(), inner: Vec::new() };
            let leaf = call::Kind::ProveLeaf(wire::ProveLeaf::default());
            test.note(leaf, Some(&reply::Kind::Proof(bytes.clone())), took);
            test.note(call::Kind::Check(proof), Some(&reply::Kind::ProofId(bytes)), Duration::ZERO);
            assert_eq!(test.pieces.lock().leaf.as_ref().unwrap().took.as_secs(), kept);
        }
    }
}
