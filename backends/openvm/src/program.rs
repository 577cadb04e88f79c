//! A loaded program, and the steps of its proof.
//!
//! These are the steps of OpenVM's `StarkProver`, without the work that it repeats for each proof:
//! committing to the program, and hashing all of the memory twice on the CPU. On a GPU that work
//! would be a large part of a job. A proof can also be cancelled between any two of them.

use std::borrow::Borrow;
use std::cell::{OnceCell, RefCell};
use std::panic::resume_unwind;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use coppice_guest::OUTPUT_BYTES;
use coppice_proof::Cancelled;
use openvm_sdk::openvm_circuit::arch::execution_mode::Segment;
use openvm_sdk::openvm_circuit::arch::hasher::poseidon2::vm_poseidon2_hasher;
use openvm_sdk::openvm_circuit::arch::instructions::DEFERRAL_AS;
use openvm_sdk::openvm_circuit::arch::instructions::exe::VmExe;
use openvm_sdk::openvm_circuit::arch::{ContinuationVmProof, VmInstance};
use openvm_sdk::openvm_circuit::system::memory::merkle::MerkleTree;
use openvm_sdk::openvm_circuit::system::memory::merkle::public_values::UserPublicValuesProof;
use openvm_sdk::openvm_circuit::system::program::trace::compute_exe_commit_from_mem_config;
use openvm_sdk::prover::vm::new_local_prover;
use openvm_sdk::prover::{
    AggProver, DeferralAggProver, DeferralProof, compute_deferral_merkle_proofs,
};
use openvm_sdk::{DefaultStarkEngine, DeferralInput, F, SC, StdIn};
use openvm_stark_backend::StarkEngine;
use openvm_stark_backend::p3_field::PrimeField32;
use openvm_stark_sdk::config::baby_bear_poseidon2::{DIGEST_SIZE, Digest};
use openvm_verify_stark_host::VmStarkProof;
use openvm_verify_stark_host::deferral::DeferralMerkleProofs;
use openvm_verify_stark_host::pvs::{DEF_PVS_AIR_ID, DeferralPvs};

use crate::vm::{self, report};

const NO_TREE: &str = "the VM has no tree of its memory";

/// A guest in OpenVM's own instruction set, with its instance of the VM.
pub struct Program {
    exe: Arc<VmExe<F>>,
    app: RefCell<VmInstance<DefaultStarkEngine, vm::Builder>>,
    /// The tree of the memory at the start, which is built for the first proof.
    start: OnceCell<MerkleTree<F, DIGEST_SIZE>>,
}

impl Program {
    pub(crate) fn new(key: &vm::ProvingKey, exe: Arc<VmExe<F>>) -> Result<Self> {
        let app = RefCell::new(new_local_prover(vm::Builder::default(), key, exe.clone())?);
        Ok(Self { exe, app, start: OnceCell::new() })
    }

    /// The instructions and the static data.
    pub fn exe(&self) -> &Arc<VmExe<F>> {
        &self.exe
    }

    pub(crate) fn commitment(&self) -> Digest {
        let app = self.app.borrow();
        let memory = &app.vm.config().system.config.memory_config;
        compute_exe_commit_from_mem_config(app.program_commitment(), &self.exe, memory)
    }

    /// After any error but a cancel the program must not be used again, and the adapter drops it.
    pub(crate) fn prove(
        &self,
        aggregator: &AggProver,
        input: StdIn,
        children: Option<(&DeferralAggProver, DeferralInput)>,
        cancelled: Cancelled<'_>,
    ) -> Result<VmStarkProof> {
        let own = || {
            let segments = self.prove_segments(input, cancelled)?;
            go_on(cancelled)?;
            aggregator.prove_vm(segments).map_err(report)
        };
        // The two branches share nothing until they are joined. Neither fills a GPU, but each fills a CPU.
        let (own, deferred) = match children {
            Some((prover, input)) if cfg!(feature = "cuda") => thread::scope(|scope| {
                let deferred = scope.spawn(|| prove_children(prover, input));
                (own(), Some(deferred.join().unwrap_or_else(|panic| resume_unwind(panic))))
            }),
            _ => (own(), children.map(|(prover, input)| prove_children(prover, input))),
        };
        let (mut proof, mut layer) = own?;
        go_on(cancelled)?;
        if let Some((deferred, its_layer)) = deferred.transpose()? {
            proof =
                aggregator.prove_mixed(proof, deferred, &mut layer, its_layer).map_err(report)?;
        }
        // One more layer of recursion makes the proof smaller.
        let mut proof = aggregator.wrap_proof(proof, &mut layer).map_err(report)?;
        let deferrals: &DeferralPvs<F> = proof.inner.public_values[DEF_PVS_AIR_ID][..].borrow();
        proof.deferral_merkle_proofs = Some(self.paths(deferrals.depth.as_canonical_u32())?);
        Ok(proof)
    }

    fn prove_segments(
        &self,
        input: StdIn,
        cancelled: Cancelled<'_>,
    ) -> Result<ContinuationVmProof<SC>> {
        let VmInstance { vm, interpreter, .. } = &mut *self.app.borrow_mut();
        let meter = vm.build_metered_ctx(&self.exe);
        let (segments, _) =
            vm.metered_interpreter(&self.exe)?.execute_metered(input.clone(), meter)?;
        let (mut state, mut per_segment) = (vm.create_initial_state(&self.exe, input), Vec::new());
        for Segment { num_insns, trace_heights, .. } in segments {
            go_on(cancelled)?;
            // The VM holds this memory until it has made the traces, so no cancel may come between.
            vm.transport_init_memory_to_device(&state.memory);
            let run = vm.execute_preflight(interpreter, state, Some(num_insns), &trace_heights)?;
            let traces = vm.generate_proving_ctx(run.system_records, run.record_arenas)?;
            go_on(cancelled)?;
            per_segment.push(vm.engine.prove(vm.pk(), traces).map_err(report)?);
            state = run.to_state;
        }
        let user_public_values = UserPublicValuesProof::compute(
            vm.config().system.config.memory_config.memory_dimensions(),
            OUTPUT_BYTES,
            &vm_poseidon2_hasher(),
            &state.memory.memory,
            vm.memory_top_tree().context(NO_TREE)?,
        );
        Ok(ContinuationVmProof { per_segment, user_public_values })
    }

    /// The paths from the deferrals to the roots of the memory, before and after the latest proof.
    /// A checker requires that they differ only above the address spaces, where the VM has the nodes.
    fn paths(&self, depth: u32) -> Result<DeferralMerkleProofs<F>> {
        let vm = &self.app.borrow().vm;
        let dimensions = vm.config().system.config.memory_config.memory_dimensions();
        let start = self.start.get_or_init(|| {
            let memory = vm.create_initial_state(&self.exe, StdIn::default()).memory;
            MerkleTree::from_memory(&memory.memory, &dimensions, &vm_poseidon2_hasher())
        });
        let mut paths = compute_deferral_merkle_proofs(dimensions, start, start, depth as usize);
        let top = vm.memory_top_tree().context(NO_TREE)?;
        let leaf = (1 << dimensions.overall_height()) + dimensions.label_to_index((DEFERRAL_AS, 0));
        for level in dimensions.address_height..dimensions.overall_height() {
            // The root is node 1, and the first entry of `top`.
            paths.final_merkle_proof[level] = top[((leaf >> level) ^ 1) as usize - 1];
        }
        Ok(paths)
    }
}

fn go_on(cancelled: Cancelled<'_>) -> Result<()> {
    ensure!(!cancelled(), "the job is cancelled");
    Ok(())
}

/// Verifies the children in the deferral circuit. Returns that proof, and its layer of recursion.
fn prove_children(
    prover: &DeferralAggProver,
    input: DeferralInput,
) -> Result<(DeferralProof, u32)> {
    let hooks = prover.multi_deferral_circuit_prover.prove(&[input]).map_err(report)?;
    prover.agg_prover.prove_def(hooks).map_err(report)
}
