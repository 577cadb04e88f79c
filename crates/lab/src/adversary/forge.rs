//! The forger: delivers a bad proof after the normal proving time.

use bytes::Bytes;
use coppice_proof::{
    Address, Cancelled, CheckError, Digest, JobSpan, Position, Profile, Proof, ProofId,
    ProofSystem, ProveError, Settings, StandIn, StandInSettings, State, Task, Work,
};
use coppice_protocol::JobInputs;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::{Conduct, Opportunity, Plan};

/// What stands for a proof that was never made.
const SKIPPED: Bytes = Bytes::from_static(b"skipped");

/// A way to make a bad proof. Most are full-effort proofs of something slightly different.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Forgery {
    /// Noise of the right length, under the forger's name.
    Garbage,
    /// The first half of a valid proof.
    Truncated,
    /// A valid proof with bytes after it.
    Oversized,
    /// A proof under an easier profile.
    TooLittleWork,
    /// Another prover's proof, with the forger's name written over it.
    Stolen,
    /// The proof of the neighbouring job.
    OtherJob,
    /// The proof of the same job in the next batch.
    OtherBatch,
    /// A proof over other transactions.
    OtherTransactions,
    /// A proof that ends in the wrong state.
    FalseEndState,
    /// A merge with its children the wrong way round.
    SwappedChildren,
    /// A merge of one child with itself.
    DuplicatedChild,
    /// A merge over a child that the network never accepted.
    UnacceptedChild,
    /// A merge made before its children existed.
    Premature,
    /// A subtree passed off as the whole.
    Subtree,
    /// A span in which one job was never proved.
    SkippedJob,
    /// A span in which two jobs have changed places.
    SwappedJobs,
    /// A span in which one job was proved with too little work.
    ForgedJob,
    /// A sound span, whose delivery states other children.
    FalseChildren,
}

impl Forgery {
    /// Every kind for a single job. Those from [`Self::SwappedChildren`] on need a merge.
    const ALL: [Self; 14] = [
        Self::Garbage,
        Self::Truncated,
        Self::Oversized,
        Self::TooLittleWork,
        Self::Stolen,
        Self::OtherJob,
        Self::OtherBatch,
        Self::OtherTransactions,
        Self::FalseEndState,
        Self::SwappedChildren,
        Self::DuplicatedChild,
        Self::UnacceptedChild,
        Self::Premature,
        Self::Subtree,
    ];

    /// The kinds that are possible at `level`.
    pub(crate) fn at_level(level: u8) -> &'static [Self] {
        if level == 0 { &Self::ALL[..Self::SwappedChildren as usize] } else { &Self::ALL }
    }

    /// The kinds that need a span.
    pub(crate) const IN_SPANS: [Self; 4] =
        [Self::SkippedJob, Self::SwappedJobs, Self::ForgedJob, Self::FalseChildren];

    /// What the forger does at one `job` of its `span`, unless that is honest work. A forgery inside a span
    /// is at its lower left, and every job above that merges whatever it is given.
    pub(crate) fn at(self, job: Position, span: JobSpan) -> Option<Self> {
        let above_row = job.level - span.row_level();
        let is_leftmost = job.index == span.top.index << (span.top.level - job.level);
        match (self, above_row) {
            (Self::FalseChildren, _) => None,
            _ if !Self::IN_SPANS.contains(&self) => (job == span.top).then_some(self),
            _ if !is_leftmost => None,
            (Self::SwappedJobs, 0) => None,
            (Self::SwappedJobs, 1) | (Self::SkippedJob, 0) => Some(self),
            (Self::ForgedJob, 0) => Some(Self::TooLittleWork),
            _ => Some(Self::ForgedJob),
        }
    }

    /// The ids that its delivery states, if these are the true ones.
    pub(crate) fn state(self, [left, right]: [ProofId; 2]) -> [ProofId; 2] {
        if self == Self::FalseChildren { [right, left] } else { [left, right] }
    }

    /// Makes the bad proof for `task`, at about the cost of a good one.
    pub(crate) fn commit(
        self,
        system: &StandIn,
        task: &Task,
        children: &[Proof],
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let lie = self.misstate(task.clone());
        let mut children = Vec::from_iter(children.iter().map(|child| &child.bytes[..]));
        match self {
            Self::SkippedJob => return Ok(SKIPPED),
            Self::SwappedJobs => children.reverse(),
            _ => {}
        }
        Ok(self.doctor(&system.solve_over(&lie, &children, cancelled)?, lie.prover, task.prover))
    }

    /// The id that the merge above is told, for a bad `proof` of `task`. It is the true one if it has any.
    pub(crate) fn id(self, system: &dyn ProofSystem, task: &Task, proof: &[u8]) -> ProofId {
        system.check(&self.misstate(task.clone()), proof).unwrap_or(ProofId(Digest::of(proof)))
    }

    /// The same through a real backend, which proves nothing false. Where it will not prove the
    /// lie, the forger passes off the left child's proof as its own, or flips a bit in a leaf's.
    pub(crate) fn commit_through(
        self,
        system: &dyn ProofSystem,
        task: &Task,
        inputs: &JobInputs,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        if self == Self::SkippedJob {
            return Ok(SKIPPED);
        }
        let prove = |task: &Task| match inputs {
            JobInputs::Merge(children) => system.merge(task, children, cancelled),
            leaf => system.prove_leaf(task, &leaf.leaf_input(None).unwrap_or_default(), cancelled),
        };
        let lie = self.misstate(task.clone());
        match (prove(&lie), inputs) {
            (Err(ProveError::Failed(CheckError::Rejected(_))), JobInputs::Merge(children)) => {
                Ok(Self::Stolen.doctor(&children[0].bytes, children[0].task.prover, task.prover))
            }
            (Err(ProveError::Failed(CheckError::Rejected(_))), _) => {
                let mut proof = Vec::from(prove(task)?);
                let middle = proof.len() / 2;
                proof.iter_mut().skip(middle).take(1).for_each(|byte| *byte ^= 1);
                Ok(proof.into())
            }
            (proof, _) => Ok(self.doctor(&proof?, lie.prover, task.prover)),
        }
    }

    /// What the `forger` does to the bytes of a proof that `maker` has made. It suits any system.
    pub(crate) fn doctor(self, proof: &[u8], maker: Address, forger: Address) -> Bytes {
        let (mut proof, name) = (proof.to_vec(), forger.as_bytes());
        match self {
            Self::Garbage => {
                let kept = name.len().min(proof.len() / 2);
                blake3::Hasher::new().finalize_xof().fill(&mut proof[kept..]);
            }
            Self::Truncated => proof.truncate(proof.len() / 2),
            Self::Oversized => proof.extend_from_slice(name),
            Self::Stolen => {
                if let Some(at) = proof.windows(name.len()).position(|it| it == maker.as_bytes()) {
                    proof[at..][..name.len()].copy_from_slice(name);
                }
            }
            _ => {}
        }
        proof.into()
    }

    /// The task that the forger really works on.
    pub(crate) fn misstate(self, mut task: Task) -> Task {
        let lie = Digest::of(b"a lie");
        let job = &mut task.statement.job;
        match self {
            Self::Garbage | Self::Truncated | Self::Oversized => {}
            Self::SkippedJob | Self::ForgedJob | Self::FalseChildren => {}
            Self::TooLittleWork => task.profile = cheapen(task.profile),
            Self::Stolen => task.prover = Address(task.prover.0.map(|byte| !byte)),
            Self::OtherJob => job.position = job.position.sibling(),
            Self::OtherBatch => job.batch.sequence = job.batch.sequence.next(),
            Self::OtherTransactions => task.statement.transactions = lie,
            Self::FalseEndState => task.statement.after = State(lie),
            Self::SwappedChildren | Self::SwappedJobs => {
                task.children = task.children.map(|[left, right]| [right, left])
            }
            Self::DuplicatedChild => task.children = task.children.map(|[left, _]| [left, left]),
            Self::UnacceptedChild => {
                task.children = task.children.map(|[left, _]| [left, ProofId(lie)]);
            }
            Self::Premature => task.children = None,
            Self::Subtree => {
                job.position = job.position.left_child().unwrap_or(Position::leaf(0));
            }
        }
        task
    }
}

/// Only a backend knows what its settings mean, so for one they are merely different.
fn cheapen(profile: Profile) -> Profile {
    let Ok(settings) = StandInSettings::of(&profile) else {
        let other: &[u8] = if profile.settings == Settings::default() { &[0] } else { &[] };
        return Profile { settings: Settings::new(other).expect("a byte fits"), ..profile };
    };
    // Nothing is less than 1 ms, but the proof must still be for another profile.
    let least = Work(if settings.leaf_work == Work(1) { 2 } else { 1 });
    StandInSettings { leaf_work: least, merge_work: least, ..settings }
        .profile_for(profile.system, profile.depth)
}

pub(super) fn plan(honest: Plan, job: Opportunity, draws: &mut impl Rng) -> Plan {
    let kind = Forgery::at_level(job.level).choose(draws).expect("every level has forgeries");
    Plan { conduct: Conduct::Forge(*kind), ..honest }
}
