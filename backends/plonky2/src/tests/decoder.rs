//! The decoder takes strangers' bytes. Whatever is done to a real proof, it gives a verdict.

use coppice_proof::{CheckError, Proof, ProofSystem};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::{START, SYSTEM, TREE, batch, profile, transactions};
use crate::envelope::MOST_BYTES;

/// Damage to a header is caught before anything is decoded.
const HEADER_BYTES: usize = 84;

#[derive(Clone, Debug)]
enum Damage {
    Overwrite(Vec<u8>),
    /// Shifts all that follows, so that field elements are read as lengths.
    Insert(Vec<u8>),
    Remove(usize),
    /// The rest is one byte over and over, for as long as a proof may be.
    Flood(u8),
    /// The rest comes from the same place in another valid proof.
    Graft(Index),
    Truncate,
}

impl Damage {
    fn apply(self, bytes: &mut Vec<u8>, place: Index) {
        let mut rest = bytes.split_off(HEADER_BYTES + place.index(bytes.len() - HEADER_BYTES + 1));
        match self {
            Damage::Overwrite(new) => rest.iter_mut().zip(new).for_each(|(old, new)| *old = new),
            Damage::Insert(new) => bytes.extend(new),
            Damage::Remove(count) => drop(rest.drain(..count.min(rest.len()))),
            Damage::Flood(byte) => rest = vec![byte; MOST_BYTES.saturating_sub(bytes.len())],
            Damage::Graft(other) => {
                rest = other.get(&TREE).bytes.get(bytes.len()..).unwrap_or_default().into()
            }
            Damage::Truncate => rest.clear(),
        }
        bytes.extend(rest);
    }
}

fn damage() -> impl Strategy<Value = Damage> {
    let byte = || prop_oneof![Just(0), Just(0xff), any::<u8>()];
    prop_oneof![
        4 => vec(byte(), 1..40).prop_map(Damage::Overwrite),
        1 => vec(byte(), 1..40).prop_map(Damage::Insert),
        1 => (1..40usize).prop_map(Damage::Remove),
        1 => byte().prop_map(Damage::Flood),
        1 => any::<Index>().prop_map(Damage::Graft),
        1 => Just(Damage::Truncate),
    ]
}

proptest! {
    #[test]
    fn only_the_very_bytes_of_a_proof_pass(
        job: Index,
        damages in vec((damage(), any::<Index>()), 1..4),
    ) {
        let Proof { task, bytes: sound } = job.get(&TREE);
        let mut bytes = sound.to_vec();
        damages.into_iter().for_each(|(damage, place)| damage.apply(&mut bytes, place));
        prop_assume!(bytes != *sound);

        let as_a_job = SYSTEM.check(task, &bytes);
        prop_assert!(matches!(as_a_job, Err(CheckError::Rejected(_))), "{as_a_job:?}");
        let as_final = SYSTEM.check_final(&profile(2), profile(2).depth.tree(), batch(), START, &transactions(), &bytes);
        prop_assert!(matches!(as_final, Err(CheckError::Rejected(_))), "{as_final:?}");
    }
}
