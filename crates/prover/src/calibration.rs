//! Measuring this machine before any stake depends on it.

use std::thread;
use std::time::{Duration, Instant};

use coppice_proof::{
    Address, BatchId, Digest, Position, Profile, ProofSystem, ProveError, Sequence, State, Task,
    Transactions,
};

use crate::timeouts::CALIBRATION_TIMEOUT;

/// Proves a made-up leaf in all `slots` at once, and returns the slowest one's time over the
/// reference prover's. Lower is faster.
pub fn calibrate(
    system: &dyn ProofSystem,
    profile: &Profile,
    slots: u32,
) -> Result<f64, ProveError> {
    let transactions = Transactions::new(["calibration"]).expect("one transaction is a batch");
    let manifest = system.describe(profile, State(Digest::ZERO), &transactions)?;
    let batch = BatchId::new("calibration".parse().expect("it is a name"), Sequence(0));
    let input = &transactions.bytes()[manifest.input_range(0)];

    let time_one = |slot: u32| {
        // Slots that proved the very same task could be answered from a backend's cache.
        let statement =
            manifest.leaf_statement(BatchId { sequence: Sequence(slot.into()), ..batch }, 0);
        let task =
            Task { profile: profile.clone(), statement, children: None, prover: Address::ZERO };
        let began = Instant::now();
        let proof = system
            .prove_leaf(&task, input, &[], None, &|| began.elapsed() > CALIBRATION_TIMEOUT)?;
        system.check(&task, &proof)?;
        Ok(began.elapsed())
    };
    let slowest = thread::scope(|scope| {
        let runs: Vec<_> = (0..slots).map(|slot| scope.spawn(move || time_one(slot))).collect();
        let mut times = runs.into_iter().map(|run| run.join().expect("proving never panics"));
        times.try_fold(Duration::ZERO, |slowest, time: Result<_, ProveError>| {
            Ok::<_, ProveError>(slowest.max(time?))
        })
    })?;
    Ok(slowest.div_duration_f64(Duration::from_millis(manifest.work(Position::leaf(0)).0.max(1))))
}
