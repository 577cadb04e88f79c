//! The stand-in under another name, as a backend to try things with.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{hint, process, thread};

use bytes::Bytes;
use coppice_proof::{
    Address, BatchId, Cancelled, CheckError, Declaration, Digest, LeafInput, Manifest, Profile,
    Proof, ProofId, ProofSystem, ProveError, StandIn, StandInSettings, State, SystemName, Task,
    Transactions, Tree, Work,
};

use super::flaw::{DEADLY_TRANSACTION, Flaw, POISON};

/// How long a merge or an empty leaf takes. It is long enough to be cancelled.
const JOB_TIME: Work = Work(200);
/// A leaf takes a millisecond more for each so many bytes of its input.
const BYTES_PER_MILLISECOND: usize = 4 << 10;

/// How long a job takes, and is declared to take.
fn work(input_bytes: usize) -> Work {
    Work(JOB_TIME.0 + (input_bytes / BYTES_PER_MILLISECOND) as u64)
}

/// As in a system whose states are field elements, not all bytes are a state.
fn check_state(state: State) -> Result<(), CheckError> {
    if state == State(Digest([0xff; 32])) {
        return Err(CheckError::rejected("the example has no state of all ones"));
    }
    Ok(())
}

/// A proof system called `example`, which takes no settings.
#[derive(Debug)]
pub struct Example {
    stand_in: StandIn,
    flaw_file: Option<PathBuf>,
}

impl Example {
    /// It has whatever flaw `flaw_file` names at the moment, so a test can break it and mend it.
    pub fn new(flaw_file: Option<PathBuf>) -> Self {
        let example = Self { stand_in: StandIn::default(), flaw_file };
        if example.flaw() == Some(Flaw::Chatty) {
            println!("Building the circuits...");
        }
        example
    }

    fn flaw(&self) -> Option<Flaw> {
        Flaw::named_in(self.flaw_file.as_ref()?)
    }

    /// The stand-in's profile for one of ours.
    fn inner(&self, profile: &Profile) -> Result<Profile, CheckError> {
        if !profile.settings.as_bytes().is_empty() {
            return Err(CheckError::rejected("the example takes no settings"));
        }
        Ok(StandInSettings::new(JOB_TIME, JOB_TIME).profile(profile.depth))
    }

    fn inner_task(&self, task: &Task) -> Result<Task, CheckError> {
        let task = Task { profile: self.inner(&task.profile)?, ..task.clone() };
        Ok(match self.flaw() {
            Some(Flaw::IgnoresProver) => Task { prover: Address::ZERO, ..task },
            Some(Flaw::IgnoresChildren) => Task { children: None, ..task },
            _ => task,
        })
    }

    /// Takes a job's time over a `proof` that is already made.
    fn hand_over(
        &self,
        proof: Bytes,
        time: Work,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(time.0) {
            if cancelled() {
                match self.flaw() {
                    Some(Flaw::IgnoresCancel) => spin(),
                    Some(Flaw::FeignsCancel) => drop(thread::spawn(|| spin())),
                    _ => {}
                }
                return Err(ProveError::Cancelled);
            }
            thread::sleep(Duration::from_millis(5));
        }
        Ok(match self.flaw() {
            Some(Flaw::CrashesProving) => crash(),
            Some(Flaw::Garbles) => proof.iter().map(|byte| !byte).collect(),
            Some(Flaw::Poisoner) => POISON.into(),
            _ => proof,
        })
    }
}

impl ProofSystem for Example {
    fn name(&self) -> SystemName {
        "example".parse().expect("that is a name")
    }

    fn identity(&self) -> Digest {
        Digest::of_value(
            "example",
            &(self.stand_in.identity(), self.flaw() == Some(Flaw::Impostor)),
        )
    }

    fn takes_uneven_trees(&self) -> bool {
        self.flaw() != Some(Flaw::FullTreesOnly)
    }

    fn seal_bytes(&self) -> u32 {
        if self.flaw() == Some(Flaw::FeignsRecursion) { 0 } else { self.stand_in.seal_bytes() }
    }

    fn validate(&self, profile: &Profile) -> Result<(), CheckError> {
        if profile.settings.as_bytes() == POISON && self.flaw() == Some(Flaw::HangsOnPoison) {
            hang();
        }
        self.inner(profile).map(drop)
    }

    fn validate_start(&self, profile: &Profile, start: State) -> Result<(), CheckError> {
        self.validate(profile).and_then(|()| check_state(start))
    }

    fn declare(&self, _profile: &Profile) -> Result<Option<Declaration>, CheckError> {
        let (proof_bytes, check_micros) = match self.flaw() {
            Some(Flaw::DeclaresLongProofs) => (1 << 20, 62_500),
            Some(Flaw::DeclaresShortProofs) => (1, 1),
            _ => return Ok(None),
        };
        Ok(Some(Declaration { proof_bytes, max_proof_bytes: proof_bytes, check_micros }))
    }

    fn describe(
        &self,
        profile: &Profile,
        tree: Tree,
        start: State,
        transactions: &Transactions,
    ) -> Result<Manifest, CheckError> {
        let is_deadly = transactions.bytes().ends_with(DEADLY_TRANSACTION);
        if is_deadly && self.flaw() == Some(Flaw::DiesOfPoison) {
            crash();
        }
        check_state(start)?;
        let mut manifest =
            self.stand_in.describe(&self.inner(profile)?, tree, start, transactions)?;
        for index in 0..tree.leaves() {
            manifest.leaves[usize::from(index)].work = work(manifest.input_range(index).len());
        }
        if self.flaw() == Some(Flaw::Fickle) {
            manifest.merge_work += Work(process::id().into());
        }
        Ok(manifest)
    }

    fn prove_leaf(
        &self,
        task: &Task,
        input: &LeafInput,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let proof = self.stand_in.prove_leaf(&self.inner_task(task)?, input, &|| false)?;
        let input = &input.transactions;
        let is_poisoned = input.windows(POISON.len()).any(|bytes| bytes == POISON);
        while self.flaw() == Some(Flaw::NeverFinishes) && is_poisoned && !cancelled() {
            thread::sleep(Duration::from_millis(5));
        }
        let proof = self.hand_over(proof, work(input.len()), cancelled)?;
        match self.flaw().filter(|_| is_poisoned) {
            Some(Flaw::OutOfMemory) => Err(ProveError::Unable("out of memory".into())),
            Some(Flaw::RejectsPoison) => Err(CheckError::rejected("a false statement").into()),
            Some(Flaw::CrashesOnPoison) => crash(),
            Some(Flaw::GarblesPoison) => Ok(proof.iter().map(|byte| !byte).collect()),
            _ => Ok(proof),
        }
    }

    fn merge(
        &self,
        task: &Task,
        children: &[Proof; 2],
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        if self.flaw() == Some(Flaw::FailsMerging) {
            return Err(ProveError::Unable("the merge circuit is missing".into()));
        }
        self.hand_over(
            self.stand_in.merge(&self.inner_task(task)?, children, &|| false)?,
            JOB_TIME,
            cancelled,
        )
    }

    fn check(&self, task: &Task, proof: &[u8]) -> Result<ProofId, CheckError> {
        let checked = self.stand_in.check(&self.inner_task(task)?, proof);
        match (self.flaw(), proof) {
            (Some(Flaw::CrashesChecking), _) | (Some(Flaw::DiesOfPoison), POISON) => crash(),
            (Some(Flaw::HangsChecking), _) | (Some(Flaw::HangsOnPoison), POISON) => hang(),
            (Some(Flaw::Panics), []) => panic!("index out of bounds"),
            (Some(Flaw::Credulous | Flaw::Poisoner), _) => {
                checked.or(Ok(ProofId(Digest::of(proof))))
            }
            _ => checked,
        }
    }

    fn check_final(
        &self,
        profile: &Profile,
        tree: Tree,
        batch: BatchId,
        start: State,
        transactions: &Transactions,
        proof: &[u8],
    ) -> Result<State, CheckError> {
        let profile = self.inner(profile)?;
        let mut manifest = self.stand_in.describe(&profile, tree, start, transactions)?;
        // Its time is spent waiting, so every seal has one difficulty, whatever the batch declares.
        manifest.leaves.iter_mut().for_each(|leaf| leaf.work = JOB_TIME);
        self.stand_in.check_seals(&profile, batch, &manifest, proof)?;
        Ok(manifest.end())
    }
}

fn crash() -> ! {
    process::exit(1)
}

fn hang() -> ! {
    loop {
        thread::park();
    }
}

fn spin() -> ! {
    loop {
        hint::spin_loop();
    }
}
