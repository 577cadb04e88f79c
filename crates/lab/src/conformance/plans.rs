//! What a zkVM must do with a program and an operator's plan. No test here needs a proof.

use anyhow::{Context, Result, ensure};
use coppice_proof::{Digest, LeafInput, Position, ProofSystem, Settings, State};

use super::malformed::must_refuse;
use super::{NEVER, Rig, Specimen};

const FIRST: Position = Position { level: 0, index: 0 };

pub(super) fn executes_each_leaf(rig: &Rig, specimen: &Specimen) -> Result<()> {
    (0..specimen.manifest.leaves.len() as u16).map(Position::leaf).try_for_each(|leaf| {
        let executed = rig.prover.execute_leaf(&specimen.task(leaf), &specimen.input(leaf), NEVER);
        executed.with_context(|| format!("leaf {leaf} does not execute"))
    })
}

/// Otherwise a prover would claim the leaf, and find out only under its bond.
pub(super) fn rejects_a_false_plan(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let (mut task, input) = (specimen.task(FIRST), specimen.input(FIRST));
    let starved = LeafInput { budget: 1, ..input.clone() };
    must_refuse(rig.prover.execute_leaf(&task, &starved, NEVER), "a budget of 1")?;
    task.statement.after = State(Digest::of(b"a false end state"));
    must_refuse(rig.prover.execute_leaf(&task, &input, NEVER), "a false end state")
}

/// Coordinators see only the key, so an operator can register it with any program.
pub(super) fn binds_the_program_to_its_key(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let Some(program) = &specimen.sample.program else { return Ok(()) };
    let mut key = rig.prover.program_key(program, NEVER)?.to_vec();
    ensure!(key == specimen.profile.settings.own(), "its sample's settings have another key");
    *key.first_mut().context("the key is empty")? ^= 1;
    let mut task = specimen.task(FIRST);
    task.profile.settings = Settings::with_program(program.blob(), &key)?;
    let executed = rig.prover.execute_leaf(&task, &specimen.input(FIRST), NEVER);
    must_refuse(executed, "a program under another key")
}
