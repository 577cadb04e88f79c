//! Measuring this machine before any stake depends on it.

use std::thread;
use std::time::{Duration, Instant};

use coppice_proof::{Profile, ProofSystem, ProveError, Sample, Sequence, Transactions};

/// A machine that needs longer for the least of jobs is of no use.
const TIMEOUT: Duration = Duration::from_mins(30);

/// Proves one leaf in all `slots` at once, and returns the slowest one's time over the reference
/// prover's. Lower is faster. The leaf is the system's own sample, or else is made up for `profile`.
pub fn calibrate(
    system: &dyn ProofSystem,
    profile: &Profile,
    slots: u32,
) -> Result<f64, ProveError> {
    let transactions = Transactions::new(["calibration"]).expect("one transaction is a batch");
    let made_up = || Sample::plain(profile.settings.clone(), transactions);
    let (task, input, work) = system.sample(1)?.unwrap_or_else(made_up).only_leaf(system)?;

    let time_one = |slot: u32| {
        // Slots that proved the very same task could be answered from a backend's cache.
        let mut task = task.clone();
        task.statement.job.batch.sequence = Sequence(slot.into());
        let gpu = system.gpus().iter().cycle().nth(slot as usize);
        let (system, began) = (gpu.map_or(system, |it| &*it.system), Instant::now());
        let proof = system.prove_leaf(&task, &input, &|| began.elapsed() > TIMEOUT)?;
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
    Ok(slowest.div_duration_f64(Duration::from_millis(work.0.max(1))))
}
