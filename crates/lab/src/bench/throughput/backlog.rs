//! A load with a chosen number of open batches, which shows what a backlog costs.

use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_proof::Sequence;
use futures::future::try_join_all;

use crate::live::operator::Operator;
use crate::live::{Clock, Recorder};
use crate::scenario::Scenario;

/// The same for every backlog, so that two runs differ in nothing else.
const ROLLUPS: u32 = 10;

/// Lets the rollups have so many open `batches` together.
pub(super) fn spread(batches: u32, scenario: &mut Scenario) {
    let rollups = &mut scenario.rollups[0];
    (rollups.count, rollups.backlog_limit) = (ROLLUPS, batches.div_ceil(ROLLUPS));
}

/// Has each operator submit its first `batches`, before any prover has joined.
pub(super) async fn submit(operators: &[Operator], batches: u64) -> Result<()> {
    let recorder = Recorder::new(Clock::starting_in(Duration::ZERO, 1));
    let submissions = operators.iter().map(async |operator| {
        for sequence in (0..batches).map(Sequence) {
            let is_admitted = operator.submit(sequence, recorder.clock.now(), &recorder).await?;
            ensure!(is_admitted, "a batch was refused");
        }
        Ok(())
    });
    try_join_all(submissions).await.map(drop)
}
