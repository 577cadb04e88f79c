//! What a vendor's backend supplies.

use anyhow::Result;
use bytes::Bytes;
use coppice_guest::Hash;
use coppice_proof::{Cancelled, Digest, Work};
use serde::{Deserialize, Serialize};

/// One zkVM.
pub trait Zkvm: 'static {
    /// The proof system's name.
    const NAME: &str;
    /// The version of the backend.
    const VERSION: &str;
    /// What its jobs cost.
    const COSTS: Costs;
    /// `examples/counter`, compiled. It is the program of the sample job.
    const SAMPLE_ELF: &[u8];
    /// Set in a build that proves on a GPU. It must have the identity of the build that does not.
    const GPUS: Option<ListGpus> = None;
    /// Variables for the process that makes a GPU's proofs. No limit on that process blames a program.
    const GPU_ENVIRONMENT: &[(&str, &str)] = &[];

    /// Checks proofs, in the backend's own process.
    type Verifier: Verifier;
    /// Executes and proves, in a child process that may be killed at any moment.
    type Prover: Prover;

    /// Builds every circuit, and returns the file of keys from which the [`Verifier`] starts.
    fn derive_keys() -> Result<Vec<u8>>;
}

/// Lists the GPUs that this process can see. It proves on the first.
pub type ListGpus = fn() -> Result<Vec<Gpu>>;

/// One card.
#[derive(Clone, Debug, Serialize)]
pub struct Gpu {
    /// What selects it in `CUDA_VISIBLE_DEVICES`.
    pub id: String,
    /// Its model.
    pub name: String,
    /// All of its memory, used or not.
    pub memory_mib: u64,
    /// How many of the largest jobs fit in that memory at once.
    pub jobs: usize,
}

/// The verifying keys, which are part of the backend's program.
pub trait Verifier: Send + Sync {
    /// Loads them. This must be quick: coordinators wait for it.
    fn load() -> Self;

    /// Commits to everything that decides which proofs pass, apart from the two keys below.
    fn identity(&self) -> Digest;

    /// [`Keys::vm`](coppice_guest::Keys::vm).
    fn vm_key(&self) -> Hash;

    /// The key of the merge program.
    fn merge_key(&self) -> Hash;

    /// Whether `key` is well formed: the one encoding of a program's key.
    fn is_program_key(&self, key: &Hash) -> bool;

    /// Requires that `proof` shows an execution of the program with `key` that ran to its end,
    /// exited with success and published `output`, and that a merge can verify it.
    ///
    /// An error or a panic is a rejection, so each must depend on the arguments alone.
    fn verify(&self, key: &Hash, output: &[u8], proof: &[u8]) -> Result<()>;
}

/// The vendor's executor and prover. Each of a guest's `inputs` is one `read` of the guest library.
///
/// [`Prover::execute`] and [`Prover::key_on_cpu`] must use no GPU, since their failures blame the program.
pub trait Prover: Sized {
    /// A guest, with its keys. The adapter caches these.
    type Program;

    /// Gets ready to execute. Whatever only proving needs may wait for [`Prover::warm_up`].
    fn start() -> Result<Self>;

    /// Builds the proving keys, and fails if they are not the pinned ones.
    fn warm_up(&self) -> Result<()>;

    /// Decodes a stranger's ELF file, and returns it with its key.
    fn load(&self, elf: &[u8]) -> Result<(Self::Program, Hash)>;

    /// The same key, or the same failure. A prover that loads programs on a GPU must override this.
    fn key_on_cpu(&self, elf: &[u8]) -> Result<Hash> {
        Ok(self.load(elf)?.1)
    }

    /// Runs `program` without proving. It fails unless that exits with success, and can be proved
    /// with the work of `budget` cycles and in [`Costs::memory_gib`].
    fn execute(&self, program: &Self::Program, inputs: &[Bytes], budget: u64) -> Result<Execution>;

    /// Proves an execution that [`Prover::execute`] has passed.
    ///
    /// Once `cancelled`, it should fail within a second or two, and be fit for the next job.
    fn prove_leaf(
        &self,
        program: &Self::Program,
        inputs: &[Bytes],
        cancelled: Cancelled<'_>,
    ) -> Result<Vec<u8>>;

    /// Proves the merge program on `inputs`, over the left and the right child.
    fn prove_merge(
        &self,
        inputs: &[Bytes],
        children: &[ChildProof; 2],
        cancelled: Cancelled<'_>,
    ) -> Result<Vec<u8>>;
}

/// The result of an execution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Execution {
    /// The public values.
    pub output: Vec<u8>,
    /// The cost of proving it, in the vendor's unit. A precompile counts as many cycles.
    pub cycles: u64,
}

/// A proof that a merge verifies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChildProof {
    /// The key of the program that it is a proof of.
    pub key: Hash,
    /// The vendor's proof.
    pub proof: Bytes,
}

/// Measured costs. [`Work`] is CPU time in milliseconds, summed over all cores.
///
/// The works and the limit on cycles decide manifests, so they are part of the identity.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// A leaf of no cycles: the recursion that compresses its proof.
    pub leaf_work: Work,
    /// What each million cycles add to a leaf.
    pub work_per_million_cycles: Work,
    /// A merge.
    pub merge_work: Work,
    /// The most cycles in one leaf. Choose it so that the leaf is proved within an hour.
    pub max_leaf_cycles: u64,
    /// The usual size of a proof.
    pub proof_bytes: u64,
    /// The size above which a proof is rejected.
    pub max_proof_bytes: u64,
    /// The CPU time of one check.
    pub check_micros: u64,
    /// The default limit on one job's memory.
    pub memory_gib: u64,
}

impl Costs {
    /// The work of a leaf of `cycles`.
    pub fn of_leaf(&self, cycles: u64) -> Work {
        let added = cycles.saturating_mul(self.work_per_million_cycles.0) / 1_000_000;
        self.leaf_work + Work(added)
    }
}
