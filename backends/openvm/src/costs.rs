//! What jobs are billed as. The identity covers all but the memory, so a change would stop every rollup.

use coppice_proof::Work;
use coppice_zkvm::Costs;

/// Measured on CPUs, as the README says.
pub(crate) const COSTS: Costs = Costs {
    leaf_work: Work(200_000),
    work_per_million_cycles: Work(70_000),
    merge_work: Work(500_000),
    max_leaf_cycles: 50_000_000,
    proof_bytes: 274_000,
    max_proof_bytes: 1 << 20,
    check_micros: 20_000,
    memory_gib: 24,
};
