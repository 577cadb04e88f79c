//! What an execution costs to prove, in *cycles*.
//!
//! A leaf's budget sets its reward and its lease. So everything that a program can make a prover do
//! is either counted here or refused here, before the prover claims the job.

use anyhow::{Result, ensure};
use openvm_sdk::F;
use openvm_sdk::openvm_circuit::arch::execution_mode::{MeteredCtx, Segment};
use openvm_sdk::openvm_circuit::arch::instructions::exe::VmExe;

use crate::vm::SEGMENT_MEMORY_BYTES;

/// Proving time follows the cells of the trace, and one Keccak or curve instruction fills as many
/// as a thousand others. So a cycle is this many cells, about those of one RV32 instruction.
const CELLS_PER_CYCLE: u64 = 64;
/// The recursion over one segment's proof, which costs the same however small the segment is.
const CYCLES_PER_SEGMENT: u64 = 500_000;

/// OpenVM ends a segment only every 1,000 instructions, and long reads of input can take one far
/// beyond [its estimate of memory](SEGMENT_MEMORY_BYTES). An ordinary last segment may pass it a little.
const MAX_SEGMENT_MEMORY_BYTES: usize = SEGMENT_MEMORY_BYTES / 8 * 11;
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
    ensure!(
        bytes <= MAX_IMAGE_BYTES,
        "its code and static data pass {} MiB",
        MAX_IMAGE_BYTES >> 20
    );
    Ok(())
}

/// Counts every table of every segment: also the program's, and those that prove memory.
/// `widths` are the tables' numbers of columns.
pub(crate) fn count(program: &VmExe<F>, segments: &[Segment], widths: &[usize]) -> u64 {
    let tables = segments.iter().flat_map(|segment| segment.trace_heights.iter().zip(widths));
    let cells: u64 = tables.map(|(&rows, &columns)| u64::from(rows) * columns as u64).sum();
    (cells + program.init_memory.len() as u64).div_ceil(CELLS_PER_CYCLE)
        + segments.len() as u64 * CYCLES_PER_SEGMENT
}

/// Refuses a segment whose proof would not fit a prover's memory. `meter` must be unused.
pub(crate) fn check_memory(segment: &Segment, meter: &MeteredCtx) -> Result<()> {
    let (mut estimator, mut rows) = (meter.segmentation_ctx.clone(), segment.trace_heights.clone());
    estimator.set_max_memory(MAX_SEGMENT_MEMORY_BYTES);
    ensure!(
        !estimator.check_and_segment(1, &mut rows, &meter.is_trace_height_constant),
        "one segment would not fit a prover's memory; read input in smaller steps, or cut the leaves elsewhere"
    );
    Ok(())
}
