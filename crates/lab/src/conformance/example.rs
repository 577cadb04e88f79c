//! The stand-in under another name, as a backend to try things with.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{hint, process, thread};

use bytes::Bytes;
use coppice_proof::{
    Address, BatchId, Blob, Cancelled, CheckError, Declaration, Digest, GuestProgram, Manifest,
    Profile, Proof, ProofId, ProofSystem, ProveError, Settings, StandIn, StandInSettings, State,
    SystemName, Task, Transactions, Work,
};

use super::flaw::{Flaw, POISON};

/// How long a merge or an empty leaf takes. It is long enough to be cancelled.
const JOB_TIME: Work = Work(200);
/// A leaf takes a millisecond more for each so many bytes of its input.
const BYTES_PER_MILLISECOND: usize = 4 << 10;

/// How long a job takes, and is declared to take.
fn work(input_bytes: usize) -> Work {
    Work(JOB_TIME.0 + (input_bytes / BYTES_PER_MILLISECOND) as u64)
}

/// A proof system called `example`. Its settings are empty, or [name a guest program](Self::settings).
#[derive(Debug)]
pub struct Example {
    stand_in: StandIn,
    flaw_file: Option<PathBuf>,
}

impl Example {
    /// It has whatever flaw `flaw_file` names at the moment, so a test can break it and mend it.
    pub fn new(flaw_file: Option<PathBuf>) -> Self {
        Self { stand_in: StandIn::default(), flaw_file }
    }

    /// The settings that name `program`: its digest, and its size as eight big-endian bytes. The
    /// example runs no program, but proves nothing without it.
    pub fn settings(program: Blob) -> Settings {
        let bytes = [&program.digest.0[..], &program.size.to_be_bytes()].concat();
        Settings::new(&bytes).expect("forty bytes fit")
    }

    fn check_program(&self, task: &Task, given: Option<&GuestProgram>) -> Result<(), CheckError> {
        let is_right = named_program(&task.profile)? == given.map(GuestProgram::blob);
        if is_right || self.flaw() == Some(Flaw::IgnoresProgram) {
            return Ok(());
        }
        Err(CheckError::rejected("this is not the program that the settings name"))
    }

    fn flaw(&self) -> Option<Flaw> {
        Flaw::named_in(self.flaw_file.as_ref()?)
    }

    /// The stand-in's profile for one of ours.
    fn inner(&self, profile: &Profile) -> Result<Profile, CheckError> {
        if named_program(profile)?.is_none() && self.flaw() == Some(Flaw::NeedsProgram) {
            return Err(CheckError::rejected("the settings must name a program"));
        }
        Ok(StandInSettings::new(JOB_TIME, JOB_TIME).profile(profile.depth))
    }

    fn inner_task(&self, task: &Task) -> Result<Task, CheckError> {
        let mut task = task.clone();
        task.statement.job.batch = inner_batch(&task.profile, task.statement.job.batch);
        task.profile = self.inner(&task.profile)?;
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
        if self.flaw() == Some(Flaw::Chatty) {
            println!("Building the circuits...");
        }
        Digest::of_value(
            "example",
            &(self.stand_in.identity(), self.flaw() == Some(Flaw::Impostor)),
        )
    }

    fn seal_bytes(&self) -> u32 {
        self.stand_in.seal_bytes()
    }

    fn validate(&self, profile: &Profile) -> Result<Declaration, CheckError> {
        let declared = self.stand_in.validate(&self.inner(profile)?)?.proof_bytes;
        let proof_bytes = declared - u64::from(self.flaw() == Some(Flaw::UnderstatesSize));
        Ok(Declaration { program: named_program(profile)?, ..Declaration::fixed(proof_bytes, 0) })
    }

    fn describe(
        &self,
        profile: &Profile,
        start: State,
        transactions: &Transactions,
    ) -> Result<Manifest, CheckError> {
        let mut manifest = self.stand_in.describe(&self.inner(profile)?, start, transactions)?;
        for index in 0..profile.depth.leaves() {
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
        input: &[u8],
        witness: &[u8],
        program: Option<&GuestProgram>,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        self.check_program(task, program)?;
        let task = self.inner_task(task)?;
        let proof = match self.flaw() {
            Some(Flaw::IgnoresWitness) if !witness.is_empty() => {
                self.stand_in.solve(&task, &|| false)
            }
            _ => self.stand_in.prove_leaf(&task, input, witness, None, &|| false),
        }?;
        let is_poisoned = input.windows(POISON.len()).any(|bytes| bytes == POISON);
        if is_poisoned && self.flaw() == Some(Flaw::RejectsPoison) {
            return Err(CheckError::rejected("the statement is false").into());
        }
        while self.flaw() == Some(Flaw::NeverFinishes) && is_poisoned && !cancelled() {
            thread::sleep(Duration::from_millis(5));
        }
        let proof = self.hand_over(proof, work(input.len()), cancelled)?;
        if is_poisoned && self.flaw() == Some(Flaw::OutOfMemory) {
            return Err(ProveError::Unable("out of memory".into()));
        }
        Ok(proof)
    }

    fn merge(
        &self,
        task: &Task,
        children: &[Proof; 2],
        program: Option<&GuestProgram>,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        if self.flaw() == Some(Flaw::FailsMerging) {
            return Err(ProveError::Unable("the merge circuit is missing".into()));
        }
        self.check_program(task, program)?;
        let [left, right] = children.each_ref().map(|Proof { task, bytes }| {
            self.inner_task(task).map(|task| Proof { task, bytes: bytes.clone() })
        });
        self.hand_over(
            self.stand_in.merge(&self.inner_task(task)?, &[left?, right?], None, &|| false)?,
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
        batch: BatchId,
        start: State,
        transactions: &Transactions,
        proof: &[u8],
    ) -> Result<State, CheckError> {
        let (batch, profile) = (inner_batch(profile, batch), self.inner(profile)?);
        let mut manifest = self.stand_in.describe(&profile, start, transactions)?;
        // Its time is spent waiting, so every seal has one difficulty, whatever the batch declares.
        manifest.leaves.iter_mut().for_each(|leaf| leaf.work = JOB_TIME);
        self.stand_in.check_seals(&profile, batch, &manifest, proof)?;
        Ok(manifest.end())
    }
}

fn named_program(profile: &Profile) -> Result<Option<Blob>, CheckError> {
    let settings = profile.settings.as_bytes();
    let program = settings.split_first_chunk().and_then(|(digest, size)| {
        Some(Blob { digest: Digest(*digest), size: u64::from_be_bytes(size.try_into().ok()?) })
    });
    if program.is_none() && !settings.is_empty() {
        return Err(CheckError::rejected("the example's settings are empty, or name a program"));
    }
    Ok(program)
}

/// Binds a proof to the settings, which the stand-in never sees, through the rollup's name.
fn inner_batch(profile: &Profile, batch: BatchId) -> BatchId {
    if profile.settings.as_bytes().is_empty() {
        return batch;
    }
    let name = Digest::of_value("example", &(&profile.settings, batch.rollup)).to_string();
    BatchId { rollup: name[..32].parse().expect("hexadecimal digits are a name"), ..batch }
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
