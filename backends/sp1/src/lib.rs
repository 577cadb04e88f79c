//! SP1 as a Coppice backend. `coppice-zkvm` does all that is not particular to this vendor.
//!
//! Every proof is one of SP1's *compressed* proofs, under the vendor's own recursion keys.

mod prover;
mod verifier;

use coppice_proof::Work;
use coppice_zkvm::{Costs, GuestTarget, Prover, Zkvm};

pub use prover::Sp1Prover;
pub use verifier::{Compressed, Sp1Verifier, decode};

/// The merge program, built from `../zkvm/merge`. It is kept as a file, since its key depends on every
/// byte, and so on the compiler.
pub const MERGE_ELF: &[u8] = include_bytes!("../merge.elf");
/// That program's key, so that a checker need not compute it.
const MERGE_KEY: &[u8; 32] = include_bytes!("../keys.bin");

/// SP1 6.10.0, with the circuits of version 6.1.0.
#[derive(Debug)]
pub struct Sp1;

impl Zkvm for Sp1 {
    const NAME: &str = "sp1";
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    /// The README has the measurements.
    const COSTS: Costs = Costs {
        leaf_work: Work(1_150_000),
        work_per_million_cycles: Work(60_000),
        merge_work: Work(900_000),
        max_leaf_cycles: 50_000_000,
        proof_bytes: 1_273_000,
        max_proof_bytes: 2 << 20,
        check_micros: 60_000,
        memory_gib: 36,
    };
    const TARGET: GuestTarget = GuestTarget {
        name: "riscv64im-succinct-zkvm-elf",
        specification: Some(include_str!("target.json")),
        flags: &[
            "-Cpasses=lower-atomic",
            "-Cpanic=abort",
            "--cfg=getrandom_backend=\"custom\"",
            "-Clink-arg=--image-base=0x78000000",
            "-Cllvm-args=-misched-prera-direction=bottomup",
            "-Cllvm-args=-misched-postra-direction=bottomup",
        ],
    };
    /// A deferred proof comes with its program's whole verifying key, and the settings hold a hash.
    const MERGE_LOADS_PROGRAM: bool = true;

    type Verifier = Sp1Verifier;
    type Prover = Sp1Prover;

    fn derive_keys() -> anyhow::Result<Vec<u8>> {
        Ok(Sp1Prover::start()?.load(MERGE_ELF)?.1.into())
    }
}
