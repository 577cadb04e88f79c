//! OpenVM as a Coppice backend. `coppice-zkvm` does all that is not particular to this vendor.

mod costs;
mod cycles;
mod encoding;
#[cfg(feature = "cuda")]
mod gpu;
mod keys;
mod program;
mod prover;
mod verifier;
mod vm;
#[cfg(feature = "wrap")]
pub mod wrap;

use coppice_zkvm::{Costs, Zkvm};

pub use program::Program;
pub use prover::OpenVmProver;
pub use verifier::OpenVmVerifier;
pub use vm::Builder;

/// The merge program, built from `../zkvm/merge`. It is kept as a file, since its key depends on every
/// byte, and so on the compiler.
pub const MERGE_ELF: &[u8] = include_bytes!("../merge.elf");

/// OpenVM 2.0.2, with STARK proofs of 100 bits of security.
#[derive(Debug)]
pub struct OpenVm;

impl Zkvm for OpenVm {
    const NAME: &str = "openvm";
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    const COSTS: Costs = costs::COSTS;
    const SAMPLE_ELF: &[u8] = include_bytes!("../sample.elf");
    #[cfg(feature = "cuda")]
    const GPUS: Option<coppice_zkvm::ListGpus> = Some(gpu::list);
    /// Each proof faults in gigabytes of records and traces, which huge pages make cheaper.
    const GPU_ENVIRONMENT: &[(&str, &str)] = &[("_RJEM_MALLOC_CONF", "thp:always")];

    type Verifier = OpenVmVerifier;
    type Prover = OpenVmProver;

    fn derive_keys() -> anyhow::Result<Vec<u8>> {
        keys::Keys::derive()?.encode()
    }
}

#[cfg(test)]
mod tests {
    use coppice_proof::ProofSystem;
    use coppice_zkvm::{Limits, ZkvmSystem};

    use super::*;

    #[test]
    fn the_identity_is_that_of_0_3_0() {
        let system = ZkvmSystem::<OpenVm>::new(Limits::new::<OpenVm>().expect("it has limits"));
        let released = "0xf645b1c4772bdf9bc61f4fe23e542335f4925b57876bb9997015e9308c26c049";
        assert_eq!(system.identity().to_string(), released);
    }
}
