//! OpenVM as a Coppice backend. `coppice-zkvm` does all that is not particular to this vendor.

mod cycles;
mod encoding;
mod keys;
mod prover;
mod verifier;
mod vm;

use coppice_proof::Work;
use coppice_zkvm::{Costs, Zkvm};

pub use prover::OpenVmProver;
pub use verifier::OpenVmVerifier;

/// The merge program, built from `../zkvm/merge`. It is kept as a file, since its key depends on every
/// byte, and so on the compiler.
pub const MERGE_ELF: &[u8] = include_bytes!("../merge.elf");

/// OpenVM 2.0.2, with STARK proofs of 100 bits of security.
#[derive(Debug)]
pub struct OpenVm;

impl Zkvm for OpenVm {
    const NAME: &str = "openvm";
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    /// The README has the measurements.
    const COSTS: Costs = Costs {
        leaf_work: Work(200_000),
        work_per_million_cycles: Work(70_000),
        merge_work: Work(500_000),
        max_leaf_cycles: 50_000_000,
        proof_bytes: 274_000,
        max_proof_bytes: 1 << 20,
        check_micros: 20_000,
        memory_gib: 24,
    };
    const SAMPLE_ELF: &[u8] = include_bytes!("../sample.elf");

    type Verifier = OpenVmVerifier;
    type Prover = OpenVmProver;

    fn derive_keys() -> anyhow::Result<Vec<u8>> {
        keys::Keys::derive()?.encode()
    }
}
