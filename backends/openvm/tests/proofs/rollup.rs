//! A rollup with one batch, as its operator and an honest prover see it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use coppice_guest::framing;
use coppice_openvm::OpenVm;
use coppice_proof::{
    Address, BatchId, Cancelled, Depth, Digest, GuestProgram, Manifest, Position, Profile, Proof,
    ProofSystem, ProveError, Settings, State, Task, Transactions,
};
use coppice_zkvm::{Chunk, Limits, ProgramSettings, ZkvmSystem};

const BACKEND: &str = env!("CARGO_BIN_EXE_coppice-openvm");
const SCRATCH: &str = env!("CARGO_TARGET_TMPDIR");
pub(crate) const START: State = State(Digest::ZERO);
pub(crate) const NEVER: Cancelled<'static> = &|| false;

pub(crate) static SYSTEM: LazyLock<ZkvmSystem<OpenVm>> =
    LazyLock::new(|| ZkvmSystem::new(limits()));
pub(crate) static COUNTER: LazyLock<Guest> = LazyLock::new(|| build("../zkvm/examples/counter"));
pub(crate) static HOSTILE: LazyLock<Guest> = LazyLock::new(|| build("tests/hostile-guest"));

pub(crate) fn limits() -> Limits {
    let execution_timeout = Duration::from_mins(10);
    Limits { executable: BACKEND.into(), execution_timeout, ..Limits::new::<OpenVm>().unwrap() }
}

/// A program, and the settings that register it.
#[derive(Clone)]
pub(crate) struct Guest {
    pub(crate) program: GuestProgram,
    pub(crate) settings: Settings,
}

impl Guest {
    pub(crate) fn key(&self) -> [u8; 32] {
        ProgramSettings::decode(&self.settings).unwrap().key
    }
}

fn build(folder: &str) -> Guest {
    let elf = Path::new(SCRATCH).join(Path::new(folder).file_name().unwrap()).with_extension("elf");
    let run = |command: &mut Command| {
        let output = command.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    let mut build = Command::new(BACKEND);
    build.env("CARGO_TARGET_DIR", Path::new(SCRATCH).join("guests"));
    run(build.args(["build", folder, "--out"]).arg(&elf));
    let program = GuestProgram::new(fs::read(&elf).unwrap().into());
    let settings = cached(&("settings", program.blob()), || {
        let printed = run(Command::new(BACKEND).arg("settings").arg(&elf));
        hex::decode(&printed.trim_ascii()[2..]).unwrap()
    });
    Guest { program, settings: Settings::new(&settings).unwrap() }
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

pub(crate) fn chunk(transaction: &str, after: State) -> Chunk {
    let transactions = framing::encode([transaction]).into();
    Chunk { after, cycles: 100_000, witness: None, transactions }
}

/// The counter's state.
pub(crate) fn sum(sum: u8) -> State {
    let mut state = START;
    state.0.0[31] = sum;
    state
}

pub(crate) struct Rollup {
    pub(crate) guest: Guest,
    pub(crate) profile: Profile,
    pub(crate) batch: BatchId,
    pub(crate) chunks: Transactions,
    pub(crate) manifest: Manifest,
}

impl Rollup {
    /// The counter, with four leaves that add 1, 2, 3 and 4.
    pub(crate) fn counter() -> Self {
        let chunks = [("1", 1), ("2", 3), ("3", 6), ("4", 10)];
        Self::new(&COUNTER, &chunks.map(|(number, after)| chunk(number, sum(after))))
    }

    pub(crate) fn new(guest: &Guest, chunks: &[Chunk]) -> Self {
        let depth = Depth::new(chunks.len().ilog2() as u8).unwrap();
        let profile = Profile { system: SYSTEM.name(), depth, settings: guest.settings.clone() };
        let chunks = Transactions::new(chunks.iter().map(Chunk::encode)).unwrap();
        let manifest = SYSTEM.describe(&profile, START, &chunks).unwrap();
        Self { guest: guest.clone(), profile, batch: "test/7".parse().unwrap(), chunks, manifest }
    }

    /// The task of a job, if every job below it was done by its own prover. Nothing is proved.
    pub(crate) fn task(&self, level: u8, index: u16) -> Task {
        let children = Position { level, index }.children();
        let children = children.map(|pair| pair.map(|child| self.task(child.level, child.index)));
        let statement = match &children {
            None => self.manifest.leaf_statement(self.batch, index),
            Some([left, right]) => {
                self.manifest.merge_statement(&left.statement, &right.statement).unwrap()
            }
        };
        let id = |task: Task| coppice_proof::ProofId(Digest(SYSTEM.claim(&task).unwrap().id()));
        let (children, prover) =
            (children.map(|it| it.map(id)), [16 * level + index as u8 + 1; 20]);
        Task { profile: self.profile.clone(), statement, children, prover: Address(prover) }
    }

    /// Asks `system` for the first leaf's proof.
    pub(crate) fn try_first_leaf(
        &self,
        system: &ZkvmSystem<OpenVm>,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let program = Some(&self.guest.program);
        system.prove_leaf(&self.task(0, 0), self.input(0), &[], program, cancelled)
    }

    pub(crate) fn input(&self, leaf: u16) -> &[u8] {
        &self.chunks.bytes()[self.manifest.input_range(leaf)]
    }

    /// An honest proof of a job.
    pub(crate) fn proof(&self, level: u8, index: u16) -> Proof {
        let (task, program) = (self.task(level, index), Some(&self.guest.program));
        let children = task.statement.job.position.children();
        let children = children.map(|pair| pair.map(|child| self.proof(child.level, child.index)));
        let bytes = cached(&task, || {
            let proof = match &children {
                None => SYSTEM.prove_leaf(&task, self.input(index), &[], program, NEVER),
                Some(children) => SYSTEM.merge(&task, children, program, NEVER),
            };
            proof.unwrap().into()
        });
        Proof { task, bytes }
    }
}
