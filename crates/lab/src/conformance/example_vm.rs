//! A mock zkVM, with programs, budgets and witnesses, as a backend to try things with.
//!
//! A program is text, and each word is one instruction:
//!
//! | word | what it does | steps |
//! |---|---|---|
//! | `transactions` | hashes the leaf's transactions into the state | 1 for each KiB, and 1 more |
//! | `witness` | hashes the leaf's witness into the state | the same |
//! | `print` | prints the state on standard output | 1 |
//! | `repeat` | goes back to the first word | 1 |
//! | `allocate` | takes one of the machine's 1,000 pages of memory | 1 |
//! | `friend` | fails unless the leaf's transactions end with the prover's address, as text | 1 |
//!
//! A proof is only a checksum of its task, which anybody could compute. It secures nothing.

use bytes::Bytes;
use coppice_proof::{
    Address, BatchId, Blob, Cancelled, CheckError, Declaration, Digest, GuestProgram, LeafInput,
    Manifest, Plan, PlannedLeaf, Profile, Proof, ProofId, ProofSystem, ProveError, Sample,
    Settings, State, Statement, SystemName, Task, Transactions, Tree, Work,
};
use coppice_protocol::codec;
use serde::{Deserialize, Serialize};

/// The declared work of a merge, and of a leaf before its budget is counted.
const LEAST_WORK: Work = Work(200);
const STEPS_PER_MILLISECOND: u64 = 1_000;
const PAGES: u32 = 1_000;
const BYTES_PER_STEP: usize = 1 << 10;

/// A proof system called `example-vm`. A rollup's settings are its program and that program's key.
#[derive(Clone, Copy, Debug)]
pub struct ExampleVm;

#[derive(Clone, Copy, PartialEq, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
enum Instruction {
    Transactions,
    Witness,
    Print,
    Repeat,
    Allocate,
    Friend,
}

/// A proof, before its checksum. It lists its leaves, so that the final check needs no plan.
#[derive(Serialize, Deserialize)]
struct Body {
    task: Task,
    /// The length and the digest of each leaf's transactions.
    leaves: Vec<Blob>,
}

impl ExampleVm {
    /// The settings of a rollup that runs `program`.
    pub fn settings(program: &GuestProgram) -> Settings {
        Settings::with_program(program.blob(), &key(program).0).expect("a key is short")
    }

    /// What an operator does: runs `transactions` in even shares, with one leaf for each of the
    /// `witnesses`, and states each leaf's end and exact budget. The program must end.
    pub fn plan(
        program: &GuestProgram,
        start: State,
        transactions: &Transactions,
        witnesses: &[Bytes],
    ) -> Result<Plan, ProveError> {
        let names = witnesses.iter().map(|it| (!it.is_empty()).then(|| Blob::of(it)));
        let mut plan = Plan::even(transactions.count(), names);
        let (mut rest, mut state) = (transactions.iter(), start);
        for (leaf, witness) in plan.leaves.iter_mut().zip(witnesses) {
            let share = Transactions::new(rest.by_ref().take(leaf.transactions as usize));
            let share = share.map(|it| it.bytes().clone()).unwrap_or_default();
            let input = LeafInput { witness: witness.clone(), budget: u64::MAX, ..share.into() };
            (state, leaf.budget) = run(program, state, &input, None, &|| false)?;
            leaf.after = Some(state);
        }
        Ok(plan)
    }
}

fn key(program: &GuestProgram) -> Digest {
    Digest::of_value("example-vm key", &program.blob())
}

fn parse(program: &GuestProgram) -> Result<Vec<Instruction>, CheckError> {
    let text = str::from_utf8(program.bytes()).map_err(CheckError::rejected)?;
    let unknown = |word| CheckError::Rejected(format!("`{word}` is not an instruction"));
    text.split_whitespace().map(|word| word.parse().map_err(|_| unknown(word))).collect()
}

/// The state in which the program ends, and the steps that it took. An operator has no `prover`.
fn run(
    program: &GuestProgram,
    mut state: State,
    input: &LeafInput,
    prover: Option<Address>,
    cancelled: Cancelled<'_>,
) -> Result<(State, u64), ProveError> {
    let (code, mut counter, mut steps, mut pages) = (parse(program)?, 0, 0, 0);
    while let Some(&instruction) = code.get(counter) {
        let operand = match instruction {
            Instruction::Transactions => Some(&input.transactions),
            Instruction::Witness => Some(&input.witness),
            _ => None,
        };
        steps += 1 + operand.map_or(0, |bytes| bytes.len() / BYTES_PER_STEP) as u64;
        require(steps <= input.budget, "the program ran out of its budget")?;
        if cancelled() {
            return Err(ProveError::Cancelled);
        }
        if let Some(bytes) = operand {
            state = State(Digest::of_value("example-vm state", &(state, Digest::of(bytes))));
        }
        pages += u32::from(instruction == Instruction::Allocate);
        if pages > PAGES {
            return Err(ProveError::Unable(format!(
                "out of memory: the program wants over {PAGES} pages"
            )));
        }
        if let Some(prover) = prover.filter(|_| instruction == Instruction::Friend) {
            let is_friend = input.transactions.ends_with(prover.to_string().as_bytes());
            require(is_friend, "the program fails for this prover")?;
        }
        if instruction == Instruction::Print {
            println!("{state}");
        }
        counter = if instruction == Instruction::Repeat { 0 } else { counter + 1 };
    }
    Ok((state, steps))
}

fn require(is_met: bool, otherwise: &str) -> Result<(), CheckError> {
    is_met.then_some(()).ok_or_else(|| CheckError::rejected(otherwise))
}

impl Body {
    fn seal(&self) -> Bytes {
        let encoded = codec::encode(self);
        [&encoded[..], &Digest::of(&encoded).0].concat().into()
    }

    fn open(proof: &[u8]) -> Result<Body, CheckError> {
        let whole = proof.split_last_chunk().filter(|(body, sum)| Digest::of(body).0 == **sum);
        let body = whole.and_then(|(body, _)| codec::decode(body));
        body.ok_or_else(|| CheckError::rejected("the proof is damaged"))
    }
}

impl ProofSystem for ExampleVm {
    fn name(&self) -> SystemName {
        "example-vm".parse().expect("that is a name")
    }

    fn identity(&self) -> Digest {
        Digest::of(b"example-vm")
    }

    fn takes_uneven_trees(&self) -> bool {
        true
    }

    fn takes_plans(&self) -> bool {
        true
    }

    fn validate(&self, Profile { settings, .. }: &Profile) -> Result<(), CheckError> {
        let is_whole = settings.program().is_some() && settings.own().len() == size_of::<Digest>();
        require(is_whole, "the settings must be a program and its key")
    }

    /// The root's proof lists every leaf.
    fn declare(&self, _: &Profile) -> Result<Option<Declaration>, CheckError> {
        Ok(Some(Declaration { proof_bytes: 1 << 10, max_proof_bytes: 64 << 10, check_micros: 10 }))
    }

    fn describe(
        &self,
        _: &Profile,
        _: Tree,
        start: State,
        transactions: &Transactions,
    ) -> Result<Manifest, CheckError> {
        let work = |leaf: &PlannedLeaf| Work(LEAST_WORK.0 + leaf.budget / STEPS_PER_MILLISECOND);
        Manifest::from_plan(start, transactions, Digest::of, work, LEAST_WORK)
    }

    fn program_key(&self, program: &GuestProgram, _: Cancelled<'_>) -> Result<Bytes, ProveError> {
        Ok(parse(program).map(|_| key(program).into())?)
    }

    fn sample(&self, leaves: u16) -> Result<Option<Sample>, CheckError> {
        let program = GuestProgram::new("transactions witness print".into());
        let witnesses = Vec::from_iter((0..leaves).map(|leaf| format!("witness {leaf}").into()));
        let batch = Transactions::new((0..2 * leaves).map(|number| format!("pay {number}")));
        let (batch, start) = (batch.map_err(CheckError::rejected)?, State(Digest::ZERO));
        let plan = Self::plan(&program, start, &batch, &witnesses).map_err(CheckError::rejected)?;
        let transactions = batch.with_plan(plan).map_err(CheckError::rejected)?;
        let settings = Self::settings(&program);
        Ok(Some(Sample { settings, program: Some(program), start, transactions, witnesses }))
    }

    fn execute_leaf(
        &self,
        Task { profile, statement, prover, .. }: &Task,
        input: &LeafInput,
        cancelled: Cancelled<'_>,
    ) -> Result<(), ProveError> {
        let program = input.program.as_ref().filter(|it| key(it).0 == profile.settings.own());
        let program = program.ok_or_else(|| CheckError::rejected("the program has another key"))?;
        let are_its_own = Digest::of(&input.transactions) == statement.transactions;
        require(are_its_own, "the input is not this leaf's transactions")?;
        let (end, _) = run(program, statement.before, input, Some(*prover), cancelled)?;
        Ok(require(end == statement.after, "the program ends in another state than the plan")?)
    }

    fn prove_leaf(
        &self,
        task: &Task,
        input: &LeafInput,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        self.execute_leaf(task, input, cancelled)?;
        Ok(Body { task: task.clone(), leaves: vec![Blob::of(&input.transactions)] }.seal())
    }

    fn merge(
        &self,
        task: &Task,
        [left, right]: &[Proof; 2],
        _: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let merged = Statement::merge(&left.task.statement, &right.task.statement);
        require(merged == Ok(task.statement), "the children add up to another statement")?;
        let ids = [self.check(&left.task, &left.bytes)?, self.check(&right.task, &right.bytes)?];
        require(task.children == Some(ids), "these are not the task's children")?;
        let leaves = [Body::open(&left.bytes)?.leaves, Body::open(&right.bytes)?.leaves].concat();
        Ok(Body { task: task.clone(), leaves }.seal())
    }

    fn check(&self, task: &Task, proof: &[u8]) -> Result<ProofId, CheckError> {
        require(Body::open(proof)?.task == *task, "the proof is for another task")?;
        Ok(ProofId(Digest::of(proof)))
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
        let Body { task, leaves } = Body::open(proof)?;
        let Statement { job, before, after, .. } = task.statement;
        require(
            task.profile == *profile && leaves.len() == usize::from(tree.leaves()),
            "the proof is for another program or tree",
        )?;
        require(job == batch.job(tree.root()), "the proof is for another job")?;
        require(before == start, "the proof starts in another state")?;
        let mut rest = transactions.without_plan().bytes().clone();
        let is_next = |leaf: &Blob| {
            let length = rest.len().min(leaf.size as usize);
            Blob::of(&rest.split_to(length)) == *leaf
        };
        require(leaves.iter().all(is_next) && rest.is_empty(), "it covers other transactions")?;
        Ok(after)
    }
}
