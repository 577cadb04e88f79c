//! The verifying keys, one for each level.
//!
//! They are built in, from `keys.bin`. So a checker never builds a circuit, and a prover builds
//! only those of the levels that it is given. A test builds them all and compares.

use std::sync::LazyLock;

use coppice_proof::{Depth, Digest};
use plonky2::util::serialization::{Buffer, DefaultGateSerializer, Read, Write};

use crate::circuit::Key;
use crate::circuit::leaf::LeafCircuit;
use crate::circuit::merge::MergeCircuit;

pub(crate) const LEVELS: usize = Depth::DEFAULT.get() as usize + 1;
pub(crate) const PINNED: &[u8] = include_bytes!("../keys.bin");

/// The key for `level`. Panics if no tree is so deep.
pub(crate) fn key(level: u8) -> &'static Key {
    static KEYS: LazyLock<[Key; LEVELS]> = LazyLock::new(|| {
        let mut keys = Buffer::new(PINNED);
        let read = |_| keys.read_verifier_circuit_data(&DefaultGateSerializer);
        [(); LEVELS].map(read).map(|key| key.expect("keys.bin holds a key for each level"))
    });
    &KEYS[usize::from(level)]
}

/// What a genesis file pins: the digest of every verifying key. Change the domain's number with
/// anything else that checkers must agree on, such as the encodings or a job's work.
pub(crate) fn identity() -> Digest {
    Digest::of_value("coppice-plonky2 1", &PINNED)
}

/// Builds every circuit, and returns what `keys.bin` must hold.
pub fn derive_keys() -> Vec<u8> {
    let mut keys = vec![LeafCircuit::build().circuit.key()];
    for below in 0..LEVELS - 1 {
        keys.push(MergeCircuit::build(&keys[below]).circuit.key());
    }
    let mut bytes = Vec::new();
    for key in &keys {
        let written = bytes.write_verifier_circuit_data(key, &DefaultGateSerializer);
        written.expect("the circuits use only Plonky2's own gates");
    }
    bytes
}
