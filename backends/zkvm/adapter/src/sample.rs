//! The small batch with which a prover is timed and a backend is tested.

use anyhow::Result;
use bytes::Bytes;
use coppice_proof::{
    Digest, GuestProgram, Plan, PlannedLeaf, ProofSystem, Sample, Settings, State, Transactions,
};

use crate::{Zkvm, ZkvmSystem};

/// A batch of `examples/counter`, whose leaves add 1, 2, 3 and so on.
pub(crate) fn of_counter<Vendor: Zkvm>(system: &ZkvmSystem<Vendor>, leaves: u16) -> Result<Sample> {
    let program = GuestProgram::new(Bytes::from_static(Vendor::SAMPLE_ELF));
    let numbers = Vec::from_iter((1..=leaves).map(|number| number.to_string()));
    let start = State(Digest::ZERO);
    let (mut state, mut plan) = (start, Plan { leaves: Vec::new() });
    for number in &numbers {
        let transactions = Transactions::new([number])?.bytes().clone();
        let (after, budget) = system.measure(&program, state, transactions, Bytes::new())?;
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
