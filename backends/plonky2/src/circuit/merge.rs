//! The circuit that verifies two proofs of one level, and joins their claims.

use anyhow::Result;
use plonky2::hash::poseidon::PoseidonHash;
use plonky2::iop::target::Target;
use plonky2::iop::witness::{PartialWitness, WitnessWrite};
use plonky2::plonk::proof::ProofWithPublicInputsTarget;

use super::hash::compress_in;
use super::{Builder, Circuit, Claim, Config, DEGREE, Domain, Key, Snark};

#[derive(Debug)]
pub(crate) struct MergeCircuit {
    pub circuit: Circuit,
    claim: Claim<Target>,
    children: [ProofWithPublicInputsTarget<DEGREE>; 2],
}

impl MergeCircuit {
    /// The circuit that merges proofs under the key `below`, and under no other.
    pub(crate) fn build(below: &Key) -> Self {
        let mut builder = super::builder();
        let claim = Claim::public_inputs(&mut builder);
        let key = builder.constant_verifier_data(&below.verifier_only);
        let children = claim.children.map(|id| {
            let child = builder.add_virtual_proof_with_pis(&below.common);
            builder.verify_proof::<Config>(&child, &key, &below.common);
            let hash = builder.hash_n_to_hash_no_pad::<PoseidonHash>(child.public_inputs.clone());
            builder.connect_hashes(hash, id.into());
            child
        });
        let [left, right] =
            children.each_ref().map(|child| Claim::from_slice(&child.public_inputs));
        join(&mut builder, &left, &right, &claim);
        Self { circuit: Circuit::new(builder), claim, children }
    }

    /// Leaves it to the circuit to refuse children that do not add up to `claim`.
    pub(crate) fn prove(&self, claim: Claim, children: &[Snark; 2]) -> Result<Vec<u8>> {
        let mut witness = PartialWitness::new();
        witness.set_target_arr(&self.claim.to_vec(), &claim.to_vec())?;
        for (wires, child) in self.children.iter().zip(children) {
            witness.set_proof_with_pis_target(wires, child)?;
        }
        self.circuit.prove(witness)
    }
}

fn join(builder: &mut Builder, left: &Claim<Target>, right: &Claim<Target>, whole: &Claim<Target>) {
    builder.connect_array(left.batch, whole.batch);
    builder.connect_array(right.batch, whole.batch);

    // The root's index is 0, which fixes every index beneath it. So none needs a range check.
    let even = builder.add(whole.index, whole.index);
    let one = builder.one();
    let odd = builder.add(even, one);
    builder.connect(left.index, even);
    builder.connect(right.index, odd);

    builder.connect_array(whole.before, left.before);
    builder.connect_array(left.after, right.before);
    builder.connect_array(right.after, whole.after);

    let both =
        compress_in(builder, Domain::Merge, left.transactions.into(), right.transactions.into());
    builder.connect_hashes(both, whole.transactions.into());
}
