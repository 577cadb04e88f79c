//! What one job has to prove.

use serde::{Deserialize, Serialize};

use crate::{Address, Digest, JobId, Position, Profile, ProofId, State};

/// "The transactions under this job take the rollup from `before` to `after`."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Statement {
    /// The rollup, the batch and, by its position, the range of leaves.
    pub job: JobId,
    /// The commitment to the transactions in that range.
    pub transactions: Digest,
    /// The state before the first of them.
    pub before: State,
    /// The state after the last.
    pub after: State,
}

/// Why two statements cannot be merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// They are about different batches.
    #[error("the children belong to different batches")]
    Batch,
    /// They are swapped, the same, or apart.
    #[error("the children are not the left and right child of one merge")]
    Position,
    /// The states do not chain.
    #[error("the right child does not start in the state in which the left one ends")]
    State,
}

impl Statement {
    /// The statement that follows from those of a merge's two children, with a BLAKE3 commitment.
    /// [`Manifest::merge_statement`](crate::Manifest::merge_statement) serves every proof system.
    pub fn merge(left: &Self, right: &Self) -> Result<Self, Mismatch> {
        if left.job.batch != right.job.batch {
            return Err(Mismatch::Batch);
        }
        let parent =
            Position::merge(left.job.position, right.job.position).ok_or(Mismatch::Position)?;
        if left.after != right.before {
            return Err(Mismatch::State);
        }
        Ok(Self {
            job: left.job.batch.job(parent),
            transactions: Digest::of_value("merge", &(left.transactions, right.transactions)),
            before: left.before,
            after: right.after,
        })
    }
}

/// One job as one prover has to do it: all that a check depends on, besides the proof's bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Task {
    /// How the rollup wants its proofs made.
    pub profile: Profile,
    /// What is to be proved.
    pub statement: Statement,
    /// For a merge, the accepted proofs of its left and right child.
    pub children: Option<[ProofId; 2]>,
    /// Whose work it is. Nobody else can pass the proof off as theirs.
    pub prover: Address,
}

impl Task {
    /// Commits to every field.
    pub fn digest(&self) -> Digest {
        Digest::of_value("task", self)
    }

    /// Commits to a merge's inputs: each child's task, and the digest of its proof's bytes.
    pub fn digest_of_children(children: [(&Task, Digest); 2]) -> Digest {
        Digest::of_value("children", &children)
    }
}
