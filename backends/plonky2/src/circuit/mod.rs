//! The circuits: one for leaves, and one for each level of merges.
//!
//! Every circuit has the same public inputs, a [`Claim`]. Each merge circuit has the verifying key
//! of the level below built in, so a key stands for a level, and for every key beneath it.

mod claim;
mod field;
mod hash;
pub(crate) mod leaf;
pub(crate) mod merge;

use anyhow::Result;
use plonky2::hash::merkle_tree::MerkleCap;
use plonky2::iop::witness::PartialWitness;
use plonky2::plonk::circuit_builder::CircuitBuilder;
use plonky2::plonk::circuit_data::{
    CircuitConfig, CircuitData, VerifierCircuitData, VerifierOnlyCircuitData,
};
use plonky2::util::serialization::Write;

pub(crate) use claim::Claim;
pub(crate) use hash::{Domain, Hash, compress, from_digest, to_digest};

pub(crate) use self::field::{Config, DEGREE, Element};
use crate::interrupt::Interruptible;

pub(crate) type Key = VerifierCircuitData<Element, Config, DEGREE>;
pub(crate) type Snark = plonky2::plonk::proof::ProofWithPublicInputs<Element, Config, DEGREE>;
type Builder = CircuitBuilder<Element, DEGREE>;

pub(crate) fn builder() -> Builder {
    Builder::new(CircuitConfig::standard_recursion_config())
}

/// A circuit that is ready to prove.
#[derive(Debug)]
pub(crate) struct Circuit(CircuitData<Element, Interruptible, DEGREE>);

impl Circuit {
    fn new(builder: Builder) -> Self {
        Self(builder.build())
    }

    pub(crate) fn key(&self) -> Key {
        let VerifierOnlyCircuitData { constants_sigmas_cap, circuit_digest } =
            &self.0.verifier_only;
        let verifier_only = VerifierOnlyCircuitData {
            constants_sigmas_cap: MerkleCap(constants_sigmas_cap.0.clone()),
            circuit_digest: *circuit_digest,
        };
        Key { verifier_only, common: self.0.common.clone() }
    }

    /// The encoded proof, without its public inputs. It fails if `witness` breaks a constraint.
    fn prove(&self, witness: PartialWitness<Element>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        bytes.write_proof(&self.0.prove(witness)?.proof).expect("a vector takes any bytes");
        Ok(bytes)
    }
}
