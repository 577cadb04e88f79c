//! What an execution costs to prove, in *cycles*.
//!
//! A leaf's budget sets its reward and its lease. So everything that a program can make a prover do
//! is either counted here or refused here, before the prover claims the job.

use anyhow::{Result, ensure};
use openvm_sdk::F;
use openvm_sdk::openvm_circuit::arch::execution_mode::Segment;
use openvm_sdk::openvm_circuit::arch::instructions::exe::VmExe;

/// Proving time follows the cells of the trace, and one Keccak or curve instruction fills as many
/// as a thousand others. So a cycle is this many cells, about those of one RV32 instruction.
const CELLS_PER_CYCLE: u64 = 64;
/// The recursion over one segment's proof, which costs the same however small the segment is.
const CYCLES_PER_SEGMENT: u64 = 500_000;

/// OpenVM ends a segment only every 1,000 instructions, and 1,000 long reads of the input fill one
/// far beyond its estimate of memory. Every other segment has fewer cells than this.
const MAX_SEGMENT_CELLS: u64 = 4000 << 20;
/// Every segment's trace has a row for each instruction of the program. This is 8 MiB of code.
const MAX_INSTRUCTIONS: usize = 1 << 21;
/// Code, constants and static variables. A runner keeps a map entry for each byte.
const MAX_IMAGE_BYTES: usize = 16 << 20;

/// The cells after which an execution has certainly spent `budget`.
pub(crate) fn most_cells(budget: u64) -> u64 {
    budget.saturating_mul(CELLS_PER_CYCLE)
}

/// Refuses a program whose size alone would slow each of its proofs.
pub(crate) fn check_size(program: &VmExe<F>) -> Result<()> {
    let (instructions, bytes) = (program.program.len(), program.init_memory.len());
    ensure!(instructions <= MAX_INSTRUCTIONS, "it has over {MAX_INSTRUCTIONS} instructions");
    ensure!(bytes <= MAX_IMAGE_BYTES, "its code and static data pass {} MiB", MAX_IMAGE_BYTES >> 20);
    Ok(())
}

/// Counts every table of every segment: also the program's, and those that prove memory.
/// `widths` are the tables' numbers of columns.
pub(crate) fn count(program: &VmExe<F>, segments: &[Segment], widths: &[usize]) -> Result<u64> {
    let mut cells = program.init_memory.len() as u64;
    for segment in segments {
        let tables = segment.trace_heights.iter().zip(widths);
        let own: u64 = tables.map(|(&rows, &columns)| u64::from(rows) * columns as u64).sum();
        eprintln!("DEBUG segment {} insns {own} cells", segment.num_insns);
        ensure!(own <= MAX_SEGMENT_CELLS, "the program reads too much input in too few instructions");
        cells += own;
    }
    Ok(cells.div_ceil(CELLS_PER_CYCLE) + segments.len() as u64 * CYCLES_PER_SEGMENT)
}
