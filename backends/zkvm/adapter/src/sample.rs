//! The small batch with which a prover is timed and a backend is tested.

use anyhow::Result;
use bytes::Bytes;
use coppice_proof::{
    Digest, GuestProgram, Plan, PlannedLeaf, ProofSystem, ProveError, Sample, Settings, State,
    Transactions,
};

/// A batch of `examples/counter`, whose leaves add 1, 2, 3 and so on.
/// `measure` runs one leaf from a state, and gives the next state and a budget.
pub(crate) fn of_counter(
    system: &dyn ProofSystem,
    elf: &'static [u8],
    leaves: u16,
    measure: impl Fn(&GuestProgram, State, Bytes) -> Result<(State, u64), ProveError>,
) -> Result<Sample> {
    let program = GuestProgram::new(Bytes::from_static(elf));
    let numbers = Vec::from_iter((1..=leaves).map(|number| number.to_string()));
    let start = State(Digest::ZERO);
    let (mut state, mut plan) = (start, Plan { leaves: Vec::new() });
    for number in &numbers {
        let transactions = Transactions::new([number])?.bytes().clone();
        let (after, budget) = measure(&program, state, transactions)?;
        plan.leaves.push(PlannedLeaf {
            transactions: 1,
            after: Some(after),
            budget,
            witness: None,
        });
        state = after;
    }
    Ok(Sample {
        settings: Settings::with_program(
            program.blob(),
            &system.program_key(&program, &|| false)?,
        )?,
        program: Some(program),
        start,
        transactions: Transactions::new(numbers)?.with_plan(plan)?,
        witnesses: Vec::new(),
    })
}
