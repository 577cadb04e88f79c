//! A rollup with one batch, as its operator and an honest prover see it.

use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};
use std::time::Instant;
use std::{env, fs};

use bytes::Bytes;
use coppice_guest::Claim;
use coppice_openvm::OpenVm;
use coppice_proof::{
    BatchId, Cancelled, CheckError, Digest, GuestProgram, LeafInput, Manifest, Plan, PlannedLeaf,
    Position, Profile, Proof, ProofId, ProofSystem, Settings, State, Task, Transactions, Tree,
};
use coppice_zkvm::{Coverage, Envelope, Limits, Zkvm, ZkvmSystem, build_guest};

pub(crate) const BACKEND: &str = env!("CARGO_BIN_EXE_coppice-openvm");
pub(crate) const SCRATCH: &str = env!("CARGO_TARGET_TMPDIR");
/// The address of the private key 1, with which `tests/slashing` delivers these tests' proofs.
const PROVER: &str = "0x7e5f4552091a69125d5dfcb7b8c2659029395bdf";
pub(crate) const START: State = State(Digest::ZERO);
pub(crate) const NEVER: Cancelled<'static> = &|| false;

pub(crate) static SYSTEM: LazyLock<ZkvmSystem<OpenVm>> =
    LazyLock::new(|| ZkvmSystem::new(limits()));
pub(crate) static COUNTER: LazyLock<Guest> = LazyLock::new(|| Guest::new(OpenVm::SAMPLE_ELF));
/// A GPU's host may have no compiler.
pub(crate) static HOSTILE: LazyLock<Guest> = LazyLock::new(|| {
    Guest::new(match env::var_os("COPPICE_ZKVM_HOSTILE") {
        Some(file) => fs::read(file).unwrap(),
        None => build_guest(Path::new("tests/hostile-guest")).unwrap(),
    })
});

pub(crate) fn limits() -> Limits {
    Limits { executable: BACKEND.into(), ..Limits::new::<OpenVm>().unwrap() }
}

/// A program, and the key under which it is registered.
#[derive(Clone)]
pub(crate) struct Guest {
    pub(crate) program: GuestProgram,
    pub(crate) key: [u8; 32],
}

impl Guest {
    fn new(elf: impl Into<Bytes>) -> Self {
        let program = GuestProgram::new(elf.into());
        let key = || SYSTEM.program_key(&program, NEVER).unwrap().into();
        Self { key: cached(&("key", program.blob()), key)[..].try_into().unwrap(), program }
    }
}

/// The result of `make`, from an earlier run if there was one with the same `inputs` and keys.
/// One runs at a time, since a proof takes all cores and several GiB.
pub(crate) fn cached(inputs: &impl serde::Serialize, make: impl FnOnce() -> Vec<u8>) -> Bytes {
    static TURN: Mutex<()> = Mutex::new(());
    let keys = Digest::of(include_bytes!("../../keys.bin"));
    let folder = PathBuf::from(SCRATCH).join("proofs");
    let path = folder.join(Digest::of_value("proof", &(keys, inputs)).to_string());
    let _turn = TURN.lock();
    if !path.exists() {
        let (began, made) = (Instant::now(), make());
        eprintln!("made {} bytes in {:.0?}", made.len(), began.elapsed());
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("partial"), made).unwrap();
        fs::rename(folder.join("partial"), &path).unwrap();
    }
    fs::read(path).unwrap().into()
}

/// A leaf of one transaction, as its operator states it.
#[derive(Clone, Copy)]
pub(crate) struct Stated {
    pub(crate) transaction: &'static str,
    pub(crate) after: State,
    pub(crate) budget: u64,
}

pub(crate) fn stated(transaction: &'static str, after: State) -> Stated {
    Stated { transaction, after, budget: 1_000_000 }
}

/// The counter's state.
pub(crate) fn sum(sum: u8) -> State {
    let mut state = START;
    state.0.0[31] = sum;
    state
}

pub(crate) struct Rollup {
    pub(crate) guest: Guest,
    profile: Profile,
    pub(crate) tree: Tree,
    batch: BatchId,
    pub(crate) transactions: Transactions,
    manifest: Manifest,
}

impl Rollup {
    /// The counter, whose leaves add 1, 2, 3 and 4. Trees of three and of four leaves share jobs.
    pub(crate) fn counter(leaves: usize) -> Self {
        let all = [("1", 1), ("2", 3), ("3", 6), ("4", 10)];
        Self::new(&COUNTER, &all.map(|(number, after)| stated(number, sum(after)))[..leaves])
    }

    pub(crate) fn new(guest: &Guest, leaves: &[Stated]) -> Self {
        let tree = Tree::new(leaves.len() as u16).unwrap();
        let settings = Settings::with_program(guest.program.blob(), &guest.key).unwrap();
        let profile = Profile { system: SYSTEM.name(), depth: tree.depth(), settings };
        let planned = |&Stated { after, budget, .. }| PlannedLeaf {
            transactions: 1,
            after: Some(after),
            budget,
            witness: None,
        };
        let plan = Plan { leaves: leaves.iter().map(planned).collect() };
        let transactions = Transactions::new(leaves.iter().map(|leaf| leaf.transaction));
        let transactions = transactions.unwrap().with_plan(plan).unwrap();
        let manifest = SYSTEM.describe(&profile, tree, START, &transactions).unwrap();
        let batch = "test/0".parse().unwrap();
        Self { guest: guest.clone(), profile, tree, batch, transactions, manifest }
    }

    /// The task of a job, if [`PROVER`] does it and every job below it. Nothing is proved.
    pub(crate) fn task(&self, level: u8, index: u16) -> Task {
        let children = self.tree.children(Position { level, index });
        let children = children.map(|pair| pair.map(|child| self.task(child.level, child.index)));
        let statement = match &children {
            None => self.manifest.leaf_statement(self.batch, index),
            Some([left, right]) => {
                self.manifest.merge_statement(&left.statement, &right.statement).unwrap()
            }
        };
        let id = |task: Task| ProofId(Digest(self.claim(&task).id()));
        let (children, prover) = (children.map(|it| it.map(id)), PROVER.parse().unwrap());
        Task { profile: self.profile.clone(), statement, children, prover }
    }

    pub(crate) fn input(&self, leaf: u16) -> LeafInput {
        LeafInput {
            transactions: self.transactions.bytes().slice(self.manifest.input_range(leaf)),
            witness: Bytes::new(),
            budget: self.transactions.plan().unwrap().leaves[usize::from(leaf)].budget,
            program: Some(self.guest.program.clone()),
        }
    }

    fn coverage(&self, position: Position) -> Coverage {
        match self.tree.children(position) {
            None => Coverage::leaf(&self.input(position.index).transactions),
            Some([left, right]) => Coverage::merge(&self.coverage(left), &self.coverage(right)),
        }
    }

    pub(crate) fn claim(&self, task: &Task) -> Claim {
        SYSTEM.claim(task, &self.coverage(task.statement.job.position)).unwrap()
    }

    /// OpenVM's `proof`, in the envelope that `task` requires.
    pub(crate) fn envelope<'a>(&self, task: &Task, proof: &'a [u8]) -> Envelope<'a> {
        let cuts = self.coverage(task.statement.job.position).cuts;
        Envelope { claim: self.claim(task), cuts, proof }
    }

    pub(crate) fn check_final(&self, proof: &[u8]) -> Result<State, CheckError> {
        let transactions = self.transactions.without_plan();
        SYSTEM.check_final(&self.profile, self.tree, self.batch, START, &transactions, proof)
    }

    /// An honest proof of a job.
    pub(crate) fn proof(&self, level: u8, index: u16) -> Proof {
        self.prove(self.task(level, index))
    }

    pub(crate) fn prove(&self, task: Task) -> Proof {
        let position = task.statement.job.position;
        let children = self.tree.children(position);
        let children = children.map(|pair| pair.map(|child| self.proof(child.level, child.index)));
        let bytes = cached(&task, || {
            let proof = match &children {
                None => SYSTEM.prove_leaf(&task, &self.input(position.index), NEVER),
                Some(children) => SYSTEM.merge(&task, children, NEVER),
            };
            proof.unwrap().into()
        });
        Proof { task, bytes }
    }
}
