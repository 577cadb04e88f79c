//! SP1's system calls.

use sha2::{Digest, Sha256};
use sp1_zkvm::lib::verify::verify_sp1_proof;
use sp1_zkvm::syscalls::syscall_keccak_permute;

use crate::{Hash, Output};

/// In bytes: how much Keccak-256 absorbs before each permutation.
const RATE: usize = 136;

/// Keccak-256, with the zkVM's own instruction where there is one.
///
/// SP1's instruction is the permutation alone, and its sponge is published only as a Git fork.
pub fn keccak256(bytes: &[u8]) -> Hash {
    let (blocks, rest) = bytes.as_chunks::<RATE>();
    let mut last = [0; RATE];
    last[..rest.len()].copy_from_slice(rest);
    last[rest.len()] ^= 0x01;
    last[RATE - 1] ^= 0x80;

    let mut state = [0u64; 25];
    for block in blocks.iter().chain([&last]) {
        for (lane, word) in state.iter_mut().zip(block.as_chunks().0) {
            *lane ^= u64::from_le_bytes(*word);
        }
        syscall_keccak_permute(&mut state);
    }
    let lanes: [_; 4] = std::array::from_fn(|lane| state[lane].to_le_bytes());
    lanes.as_flattened().try_into().expect("four lanes have 32 bytes")
}

/// What alloy calls with its feature `native-keccak`. OpenVM's own library exports the same.
#[expect(unsafe_code, reason = "alloy links to this symbol")]
#[unsafe(no_mangle)]
unsafe extern "C" fn native_keccak256(bytes: *const u8, length: usize, output: *mut Hash) {
    // SAFETY: alloy passes the parts of a slice, and room for a hash.
    unsafe { output.write(keccak256(std::slice::from_raw_parts(bytes, length))) }
}

/// The next input. The prover chooses it.
pub(crate) fn read() -> Vec<u8> {
    sp1_zkvm::io::read_vec()
}

pub(crate) fn publish(output: &Output) {
    sp1_zkvm::io::commit_slice(output);
}

/// Requires a proof that `program` ran to a successful end, and published `output`.
///
/// The verification is deferred to SP1's recursion, without which this execution has no compressed
/// proof. That accepts only the vendor's own circuits, so there is no key of the VM to pass.
pub(crate) fn verify(_vm: &Hash, program: &Hash, output: &Output) {
    let words = program.as_chunks().0;
    let key = std::array::from_fn(|index| u32::from_be_bytes(words[index]));
    verify_sp1_proof(&key, &Sha256::digest(output).into());
}
