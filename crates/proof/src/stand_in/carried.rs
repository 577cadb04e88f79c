//! The recursive stand-in's proofs, each of which carries every seal below it.
//!
//! ```text
//! proof = header, job, then padding drawn from the id
//! job   = a leaf's digest and work, or a merge's left job and right job; then its seal
//! seal  = prover, 64 hits in as few bytes as their difficulty needs
//! seed  = H(profile, statement, both children's ids, prover, difficulty)
//! id    = H(seed, hits)
//! ```
//!
//! A check needs only the task. It runs the leaves from the task's first state, derives each inner
//! job's task, and checks that job's seal. The state after a leaf commits to its digest and to its
//! work. So the task's last state is reached only by exactly its leaves, each at its declared work.

use super::puzzle::{MOST_NONCES_BYTES, Puzzle, least_nonces_bytes};
use super::{StandInConfig, StandInSettings};
use crate::{
    Address, BatchId, Cancelled, CheckError, Digest, Manifest, Position, Profile, ProofId, State,
    Statement, Task, Tree, Work,
};

const HEADER_BYTES: usize = 2 + 4 + 8;
const LEAF_BYTES: usize = size_of::<Digest>() + 4;

/// What a proof starts with. Its parent does not carry it.
#[derive(Clone, Copy, Default)]
struct Header {
    /// The leaves under the job, which a task does not tell in an uneven tree.
    leaves: u16,
    /// The bytes between the header and the padding.
    length: u32,
    /// The start of the id. In an easy puzzle a damaged nonce is often another hit.
    checksum: [u8; 8],
}

impl Header {
    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let (leaves, length) = (u16::from_le_bytes(take(bytes)?), u32::from_le_bytes(take(bytes)?));
        Some(Self { leaves, length, checksum: take(bytes)? })
    }

    fn bytes(self) -> Vec<u8> {
        [&self.leaves.to_le_bytes()[..], &self.length.to_le_bytes(), &self.checksum].concat()
    }
}

/// The most bytes before the padding, in a proof over so many `leaves`.
pub(super) const fn most_bytes(leaves: u16) -> u64 {
    let seal = size_of::<Address>() + MOST_NONCES_BYTES;
    leaves as u64 * (LEAF_BYTES + 2 * seal) as u64
}

/// How many bytes `proof` says that it has before its padding.
pub(super) fn stated_length(mut proof: &[u8]) -> usize {
    let length = Header::read(&mut proof).unwrap_or_default().length;
    HEADER_BYTES.saturating_add(length as usize)
}

/// How many leaves it says that it covers.
pub(super) fn stated_leaves(mut proof: &[u8]) -> u16 {
    Header::read(&mut proof).unwrap_or_default().leaves
}

/// The work that the root's `proof` states for each leaf of its `tree`, from the left. It checks no seal.
pub(super) fn stated_leaf_work(
    config: StandInConfig,
    merge_work: Work,
    tree: Tree,
    mut proof: &[u8],
) -> Option<Vec<Work>> {
    let header = Header::read(&mut proof).filter(|it| it.leaves == tree.leaves())?;
    let mut bytes = proof.get(..header.length as usize)?;
    // A job is pushed once to be opened, and a merge again for its seal, which follows its children.
    let (mut leaves, mut jobs) = (Vec::new(), vec![(tree.root(), false)]);
    while let Some((job, is_opened)) = jobs.pop() {
        let work = match tree.children(job) {
            Some([left, right]) if !is_opened => {
                jobs.extend([(job, true), (right, false), (left, false)]);
                continue;
            }
            Some(_) => merge_work,
            None => {
                bytes.split_off(..size_of::<Digest>())?;
                leaves.push(Work(u32::from_le_bytes(take(&mut bytes)?).into()));
                *leaves.last()?
            }
        };
        bytes.split_off(..size_of::<Address>() + least_nonces_bytes(config.hashes(work)))?;
    }
    bytes.is_empty().then_some(leaves)
}

/// The state after a leaf.
pub(super) fn execute(before: State, transactions: Digest, work: Work) -> State {
    let mut message = [0; size_of::<Digest>() + size_of::<u64>()];
    message[..32].copy_from_slice(transactions.as_bytes());
    message[32..].copy_from_slice(&work.0.to_le_bytes());
    State(Digest(blake3::keyed_hash(before.0.as_bytes(), &message).into()))
}

/// What a batch's root has to prove, by the checker's own `manifest`.
pub(super) fn root_statement(batch: BatchId, manifest: &Manifest) -> Statement {
    fn at(job: Position, batch: BatchId, manifest: &Manifest) -> Statement {
        let Some(children) = manifest.tree().children(job) else {
            return manifest.leaf_statement(batch, job.index);
        };
        let [left, right] = children.map(|child| at(child, batch, manifest));
        Statement::merge(&left, &right).expect("one manifest's statements chain")
    }
    at(manifest.tree().root(), batch, manifest)
}

/// One job, as its seal binds it.
#[derive(Clone, Copy)]
struct Job {
    statement: Statement,
    children: Option<[ProofId; 2]>,
    prover: Address,
    /// The leaves' work in its profile, which for a leaf is its own.
    leaf_work: Work,
}

/// Makes and checks the proofs of one batch.
pub(super) struct Carrier {
    config: StandInConfig,
    settings: StandInSettings,
    /// Commits to all that the batch's jobs have in common.
    terms: Digest,
}

impl Carrier {
    /// For the job that has this `profile`, whose `settings` the network has admitted.
    pub(super) fn new(
        config: StandInConfig,
        profile: &Profile,
        settings: StandInSettings,
        batch: BatchId,
    ) -> Self {
        let common = StandInSettings { leaf_work: Work(0), ..settings };
        let (depth, program) = (profile.depth, profile.settings.program());
        let terms = (config.hashes_per_second, common, depth, program, batch);
        Self { config, settings, terms: Digest::of_value("recursive stand-in terms", &terms) }
    }

    /// Seals `task` over whatever `children` carry. Gives the proof without its padding.
    pub(super) fn solve(
        &self,
        task: &Task,
        children: &[&[u8]],
        cancelled: Cancelled<'_>,
    ) -> Option<(Vec<u8>, ProofId)> {
        let (&Task { statement, prover, .. }, leaf_work) = (task, self.settings.leaf_work);
        let (mut proof, mut leaves) = (vec![0; HEADER_BYTES], 0_u16);
        for mut child in children.iter().copied() {
            let header = Header::read(&mut child).unwrap_or_default();
            proof.extend_from_slice(child.get(..header.length as usize).unwrap_or(child));
            leaves = leaves.saturating_add(header.leaves);
        }
        if children.is_empty() {
            proof.extend_from_slice(statement.transactions.as_bytes());
            proof.extend_from_slice(&(leaf_work.0 as u32).to_le_bytes());
            leaves = 1;
        }
        proof.extend_from_slice(prover.as_bytes());
        let (puzzle, length) =
            self.puzzle(&Job { statement, children: task.children, prover, leaf_work });
        let start = proof.len();
        proof.resize(start + length, 0);
        puzzle.find_hits(&mut proof[start..], cancelled)?;
        let (id, length) = (puzzle.id(&proof[start..]), (proof.len() - HEADER_BYTES) as u32);
        let header = Header { leaves, length, checksum: checksum(id) };
        proof[..HEADER_BYTES].copy_from_slice(&header.bytes());
        Some((proof, id))
    }

    /// Checks that `proof`, without its padding, proves `statement`. If a `task` is given, it must
    /// also be that prover's, and over those children. So must each of the `inner` tasks, which are in order.
    pub(super) fn check(
        &self,
        statement: &Statement,
        (task, inner): (Option<&Task>, &[Task]),
        mut proof: &[u8],
    ) -> Result<ProofId, CheckError> {
        let header = Header::read(&mut proof).ok_or_else(cut_short)?;
        let top = statement.job.position;
        let first = Tree::MAX.leaves_under(top).start;
        let tree = Tree::new(first.saturating_add(header.leaves))
            .filter(|tree| tree.contains(top) && tree.leaves_under(top).end == tree.leaves())
            .ok_or_else(|| CheckError::rejected("the job cannot have so many leaves"))?;
        let batch = statement.job.batch;
        let (job, id) = self.open((tree, batch, inner), top, statement.before, &mut proof)?;
        let flaw = if job.statement != *statement || job.leaf_work != self.settings.leaf_work {
            "the proof was not made for these transactions, states and terms"
        } else if task.is_some_and(|task| task.prover != job.prover) {
            "the seal names another prover"
        } else if task.is_some_and(|task| task.children != job.children) {
            "the proof carries other children"
        } else if header.checksum != checksum(id) || !proof.is_empty() {
            "the seal is damaged"
        } else {
            return Ok(id);
        };
        Err(CheckError::rejected(flaw))
    }

    /// Reads and checks the job at `position`, which starts in the state `before`.
    fn open(
        &self,
        (tree, batch, inner): (Tree, BatchId, &[Task]),
        position: Position,
        before: State,
        bytes: &mut &[u8],
    ) -> Result<(Job, ProofId), CheckError> {
        let (statement, children, leaf_work) = match tree.children(position) {
            None => {
                let transactions = Digest(take(bytes).ok_or_else(cut_short)?);
                let work = Work(u32::from_le_bytes(take(bytes).ok_or_else(cut_short)?).into());
                let after = execute(before, transactions, work);
                (Statement { job: batch.job(position), transactions, before, after }, None, work)
            }
            Some([left, right]) => {
                let (left, left_id) = self.open((tree, batch, inner), left, before, bytes)?;
                let (right, right_id) =
                    self.open((tree, batch, inner), right, left.statement.after, bytes)?;
                let merged = Statement::merge(&left.statement, &right.statement);
                let merged = merged.expect("one tree's children, run in turn, chain");
                (merged, Some([left_id, right_id]), self.settings.leaf_work)
            }
        };
        let prover = Address(take(bytes).ok_or_else(cut_short)?);
        if let Ok(place) = inner.binary_search_by_key(&position, |it| it.statement.job.position)
            && let asked = &inner[place]
            && (asked.prover != prover || asked.children.is_some_and(|it| Some(it) != children))
        {
            return Err(CheckError::Rejected(format!("job {position} is not the span's own")));
        }
        let job = Job { statement, children, prover, leaf_work };
        let (puzzle, length) = self.puzzle(&job);
        let nonces = bytes.split_off(..length).ok_or_else(cut_short)?;
        let hits = puzzle.check_hits(nonces);
        hits.map_err(|flaw| CheckError::Rejected(format!("job {position}: {flaw}")))?;
        Ok((job, puzzle.id(nonces)))
    }

    /// A job's puzzle, and the bytes of its nonces.
    fn puzzle(&self, job: &Job) -> (Puzzle, usize) {
        let Statement { job: id, transactions, before, after } = job.statement;
        let [left, right] = job.children.unwrap_or([ProofId(Digest::ZERO); 2]);
        // Three blocks of the hash, since a check hashes one seed for each seal that it carries.
        let mut message = [0; 192];
        let (digests, rest) = message.split_at_mut(160);
        let all = [transactions, before.0, after.0, left.0, right.0].map(|digest| digest.0);
        digests.copy_from_slice(all.as_flattened());
        rest[..20].copy_from_slice(job.prover.as_bytes());
        rest[20..28].copy_from_slice(&job.leaf_work.0.to_le_bytes());
        rest[28..30].copy_from_slice(&id.position.index.to_le_bytes());
        (rest[30], rest[31]) = (id.position.level, job.children.is_some().into());
        let seed = Digest(blake3::keyed_hash(self.terms.as_bytes(), &message).into());
        let work = if id.position.is_leaf() { job.leaf_work } else { self.settings.merge_work };
        let hashes = self.config.hashes(work);
        (Puzzle::seeded(seed, job.prover, hashes), least_nonces_bytes(hashes))
    }
}

fn checksum(id: ProofId) -> [u8; 8] {
    *id.0.0.first_chunk().expect("an id is longer than a checksum")
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

fn cut_short() -> CheckError {
    CheckError::rejected("the proof lacks some of its seals")
}
