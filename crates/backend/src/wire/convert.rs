//! Between messages and the types that they stand for. A message that stands for nothing is an
//! error that names its bad field.

use std::str::FromStr;

use bytes::Bytes;
use coppice_proof::{
    BatchId, Blob, Declaration, Depth, Digest, Epoch, GuestProgram, Leaf, LeafInput, Manifest,
    Plan, PlannedLeaf, Position, Profile, Proof, ProofId, Sample, Sequence, Settings, State,
    Statement, Task, Transactions, Work,
};

use crate::wire;

/// A digest or an address.
pub(crate) fn fixed<T: for<'a> TryFrom<&'a [u8]>>(field: &str, bytes: &[u8]) -> Result<T, String> {
    T::try_from(bytes).map_err(|_| format!("`{field}` cannot have {} bytes", bytes.len()))
}

/// A rollup's name or a system's.
pub(crate) fn name<T: FromStr>(field: &str, text: &str) -> Result<T, String> {
    text.parse().map_err(|_| format!("`{field}` is not a name"))
}

fn narrow<T: TryFrom<u32>>(field: &str, number: u32) -> Result<T, String> {
    number.try_into().map_err(|_| format!("`{field}` cannot be {number}"))
}

impl From<&Profile> for wire::Profile {
    fn from(profile: &Profile) -> Self {
        Self {
            system: profile.system.to_string(),
            depth: profile.depth.get().into(),
            settings: Bytes::copy_from_slice(profile.settings.as_bytes()),
            start: None,
            wants_declaration: false,
        }
    }
}

impl From<Declaration> for wire::Declaration {
    fn from(Declaration { proof_bytes, max_proof_bytes, check_micros }: Declaration) -> Self {
        Self { proof_bytes, max_proof_bytes, check_micros }
    }
}

impl TryFrom<wire::Declaration> for Declaration {
    type Error = String;

    fn try_from(declaration: wire::Declaration) -> Result<Self, String> {
        let wire::Declaration { proof_bytes, max_proof_bytes, check_micros } = declaration;
        if proof_bytes == 0 || max_proof_bytes < proof_bytes {
            return Err("`proof_bytes` must be from 1 to `max_proof_bytes`".into());
        }
        Ok(Self { proof_bytes, max_proof_bytes, check_micros })
    }
}

impl TryFrom<wire::Profile> for Profile {
    type Error = String;

    fn try_from(profile: wire::Profile) -> Result<Self, String> {
        Ok(Self {
            system: name("system", &profile.system)?,
            depth: Depth::new(narrow("depth", profile.depth)?).ok_or("`depth` is too great")?,
            settings: Settings::new(&profile.settings).map_err(|error| error.to_string())?,
        })
    }
}

impl From<&Task> for wire::Task {
    fn from(task: &Task) -> Self {
        let Statement { job, transactions, before, after } = task.statement;
        Self {
            profile: Some((&task.profile).into()),
            rollup: job.batch.rollup.to_string(),
            sequence: job.batch.sequence.0,
            epoch: job.batch.epoch.0,
            level: job.position.level.into(),
            index: job.position.index.into(),
            transactions: transactions.into(),
            before: before.0.into(),
            after: after.0.into(),
            children: task.children.iter().flatten().map(|child| child.0.into()).collect(),
            prover: task.prover.into(),
        }
    }
}

impl TryFrom<wire::Task> for Task {
    type Error = String;

    fn try_from(task: wire::Task) -> Result<Self, String> {
        let batch = BatchId {
            rollup: name("rollup", &task.rollup)?,
            sequence: Sequence(task.sequence),
            epoch: Epoch(task.epoch),
        };
        let position =
            Position { level: narrow("level", task.level)?, index: narrow("index", task.index)? };
        let statement = Statement {
            job: batch.job(position),
            transactions: fixed("transactions", &task.transactions)?,
            before: State(fixed("before", &task.before)?),
            after: State(fixed("after", &task.after)?),
        };
        let child = |id: &Bytes| fixed::<Digest>("children", id).map(ProofId);
        let children = match task.children.as_slice() {
            [] => None,
            [left, right] => Some([child(left)?, child(right)?]),
            _ => return Err("a task has two `children` or none".into()),
        };
        let profile = task.profile.unwrap_or_default().try_into()?;
        Ok(Self { profile, statement, children, prover: fixed("prover", &task.prover)? })
    }
}

impl From<&Proof> for wire::Proof {
    fn from(proof: &Proof) -> Self {
        Self { task: Some((&proof.task).into()), bytes: proof.bytes.clone(), inner: Vec::new() }
    }
}

impl TryFrom<wire::Proof> for Proof {
    type Error = String;

    fn try_from(proof: wire::Proof) -> Result<Self, String> {
        Ok(Self { task: proof.task.unwrap_or_default().try_into()?, bytes: proof.bytes })
    }
}

impl From<Manifest> for wire::Manifest {
    fn from(manifest: Manifest) -> Self {
        let leaf = |leaf: Leaf| wire::Leaf {
            transactions: leaf.transactions.into(),
            after: leaf.after.0.into(),
            input_end: leaf.input_end,
            work_ms: leaf.work.0,
        };
        Self {
            start: manifest.start.0.into(),
            leaves: manifest.leaves.into_iter().map(leaf).collect(),
            merges: manifest.merges.into_iter().map(Bytes::from).collect(),
            transaction_count: manifest.transaction_count,
            leaf_work_ms: 0,
            merge_work_ms: manifest.merge_work.0,
        }
    }
}

impl TryFrom<wire::Manifest> for Manifest {
    type Error = String;

    fn try_from(manifest: wire::Manifest) -> Result<Self, String> {
        let leaf = |leaf: wire::Leaf| {
            Ok(Leaf {
                transactions: fixed("transactions", &leaf.transactions)?,
                after: State(fixed("after", &leaf.after)?),
                input_end: leaf.input_end,
                work: Work(if leaf.work_ms > 0 { leaf.work_ms } else { manifest.leaf_work_ms }),
            })
        };
        Ok(Self {
            start: State(fixed("start", &manifest.start)?),
            leaves: manifest.leaves.into_iter().map(leaf).collect::<Result<_, String>>()?,
            merges: manifest
                .merges
                .iter()
                .map(|it| fixed("merges", it))
                .collect::<Result<_, _>>()?,
            inputs: Vec::new(),
            transaction_count: manifest.transaction_count,
            merge_work: Work(manifest.merge_work_ms),
        })
    }
}

impl wire::ProveLeaf {
    /// The whole call, with its program. [`Process::call`](crate::Process::call) holds that back.
    pub(crate) fn new(task: &Task, input: &LeafInput) -> Self {
        let LeafInput { transactions: input, witness, budget, program } = input.clone();
        let program = program.map(|program| program.bytes().clone());
        Self { task: Some(task.into()), input, witness, budget, program }
    }
}

impl wire::Describe {
    /// The message for `batch`, with its plan apart from its transactions.
    pub fn new(profile: wire::Profile, start: State, batch: &Transactions) -> Self {
        let leaf = |leaf: &PlannedLeaf| wire::PlannedLeaf {
            transactions: leaf.transactions,
            after: leaf.after.map(|state| state.0.into()),
            budget: leaf.budget,
            witness_digest: leaf.witness.map(|witness| witness.digest.into()),
            witness_bytes: leaf.witness.map_or(0, |witness| witness.size),
        };
        let plan = batch.plan().into_iter().flat_map(|plan| &plan.leaves).map(leaf).collect();
        let transactions = batch.without_plan().bytes().clone();
        Self { leaves: 0, profile: Some(profile), start: start.0.into(), transactions, plan }
    }

    /// The start, and the transactions under their plan.
    pub(crate) fn open(&self) -> Result<(State, Transactions), String> {
        let leaf = |leaf: &wire::PlannedLeaf| {
            let after = leaf.after.as_ref().map(|it| fixed("after", it).map(State)).transpose()?;
            let digest = leaf.witness_digest.as_ref().map(|it| fixed("witness_digest", it));
            let witness =
                digest.transpose()?.map(|digest| Blob { digest, size: leaf.witness_bytes });
            Ok(PlannedLeaf { transactions: leaf.transactions, after, budget: leaf.budget, witness })
        };
        let leaves: Vec<_> = self.plan.iter().map(leaf).collect::<Result<_, String>>()?;
        let mut batch = Transactions::decode(self.transactions.clone());
        if !leaves.is_empty() {
            batch = batch.and_then(|batch| batch.with_plan(Plan { leaves }));
        }
        Ok((State(fixed("start", &self.start)?), batch.map_err(|error| error.to_string())?))
    }
}

impl From<Sample> for wire::Sample {
    fn from(Sample { settings, program, start, transactions, witnesses }: Sample) -> Self {
        let settings = Bytes::copy_from_slice(settings.as_bytes());
        let profile = wire::Profile { settings, ..wire::Profile::default() };
        let batch = Some(wire::Describe::new(profile, start, &transactions));
        Self { batch, program: program.map(|program| program.bytes().clone()), witnesses }
    }
}

impl TryFrom<wire::Sample> for Sample {
    type Error = String;

    fn try_from(wire::Sample { batch, program, witnesses }: wire::Sample) -> Result<Self, String> {
        let batch = batch.unwrap_or_default();
        let (start, transactions) = batch.open()?;
        let settings = Settings::new(&batch.profile.unwrap_or_default().settings);
        let settings = settings.map_err(|error| error.to_string())?;
        Ok(Self {
            settings,
            program: program.map(GuestProgram::new),
            start,
            transactions,
            witnesses,
        })
    }
}
