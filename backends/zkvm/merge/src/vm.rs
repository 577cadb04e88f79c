//! OpenVM's instructions.

use crate::{Claim, Hash, Output};

/// The VM has one deferral circuit, which verifies proofs of the same VM.
const VERIFIER_CIRCUIT: u16 = 0;

/// The next input. The prover chooses it.
pub fn read() -> Vec<u8> {
    openvm::io::read_vec()
}

/// The next input, which must be a claim.
pub fn read_claim() -> Claim {
    Claim::decode(&read()).expect("the input is not a claim")
}

/// Sets the public values.
pub fn publish(output: &Output) {
    for (index, word) in output.as_chunks().0.iter().enumerate() {
        openvm::io::reveal_u32(u32::from_le_bytes(*word), index);
    }
}

/// Requires a proof that `program` ran on `vm` to a successful end, and published `output`.
///
/// The input only names the proof. The verification is deferred to a circuit whose proof is
/// aggregated with this execution's, and without which this execution's is not valid.
pub fn verify(vm: &Hash, program: &Hash, output: &Output) {
    let proof = read().try_into().expect("a commitment to a proof has 32 bytes");
    let expected = openvm_verify_stark_guest::ProofOutput {
        app_exe_commit: *program,
        app_vm_commit: *vm,
        user_public_values: output.to_vec(),
    };
    openvm_verify_stark_guest::verify_stark::<VERIFIER_CIRCUIT>(&proof, &expected);
}
