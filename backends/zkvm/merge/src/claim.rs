//! What a proof says. The leaf program, the merge program and the checker share this one encoding.

use crate::keccak256;

/// A Keccak-256 hash, or a zkVM's commitment of the same size.
pub type Hash = [u8; 32];
/// A rollup's state, usually a Merkle root.
pub type State = [u8; 32];

/// The length of a program's public values.
pub const OUTPUT_BYTES: usize = 64;
/// A program's public values: [`Claim::id`], then [`Claim::after`]. The id already commits to the
/// state, which is repeated so that an operator can learn it from an execution.
pub type Output = [u8; OUTPUT_BYTES];

/// The first byte of all that is hashed, so that no hash of one kind is a hash of another.
#[derive(Clone, Copy)]
pub(crate) enum Domain {
    LeafTransactions = 0,
    MergeTransactions = 1,
    Claim = 2,
}

impl Domain {
    pub(crate) fn hash(self, bytes: &[u8]) -> Hash {
        keccak256(&[&[self as u8], bytes].concat())
    }
}

/// The verifying keys of one tree. A program cannot contain its own key, so every claim carries
/// them, each merge passes them up, and the checker compares them with the real ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Keys {
    /// The zkVM's circuits.
    pub vm: Hash,
    /// The rollup's program, which proves leaves.
    pub leaf: Hash,
    /// The backend's program, which proves merges.
    pub merge: Hash,
}

/// One job's task, in the form that a proof commits to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// The keys under which this job and all below it are verified.
    pub keys: Keys,
    /// Commits to the rollup, the batch's sequence number and epoch, and the profile.
    pub batch: Hash,
    /// 0 for a leaf, and one more for each merge above it.
    pub level: u8,
    /// Counted from the left of its level.
    pub index: u16,
    /// The commitment to the transactions below this job.
    pub transactions: Hash,
    /// The state before them.
    pub before: State,
    /// The state after them.
    pub after: State,
    /// The ids of the left and the right child's claim. Zero for a leaf.
    pub children: [Hash; 2],
    /// The address of this job's prover.
    pub prover: [u8; 20],
}

impl Claim {
    /// The length of the encoding: nine hashes, the level, the index and the address.
    pub const BYTES: usize = 9 * 32 + 1 + 2 + 20;

    /// The fields in their order, with the index big-endian: Solidity's `abi.encodePacked`.
    pub fn encode(&self) -> Vec<u8> {
        let fields: [&[u8]; 11] = [
            &self.keys.vm,
            &self.keys.leaf,
            &self.keys.merge,
            &self.batch,
            &[self.level],
            &self.index.to_be_bytes(),
            &self.transactions,
            &self.before,
            &self.after,
            self.children.as_flattened(),
            &self.prover,
        ];
        fields.concat()
    }

    /// The inverse of [`Claim::encode`]. Any [`Claim::BYTES`] bytes are a claim.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let rest = &mut bytes;
        let claim = Self {
            keys: Keys { vm: take(rest)?, leaf: take(rest)?, merge: take(rest)? },
            batch: take(rest)?,
            level: u8::from_be_bytes(take(rest)?),
            index: u16::from_be_bytes(take(rest)?),
            transactions: take(rest)?,
            before: take(rest)?,
            after: take(rest)?,
            children: [take(rest)?, take(rest)?],
            prover: take(rest)?,
        };
        rest.is_empty().then_some(claim)
    }

    /// Commits to every field. It is also the id of the claim's proof on the network.
    pub fn id(&self) -> Hash {
        Domain::Claim.hash(&self.encode())
    }

    /// The key of the one program that may prove this claim.
    pub fn program_key(&self) -> Hash {
        if self.level == 0 { self.keys.leaf } else { self.keys.merge }
    }

    /// The public values of a proof of this claim.
    pub fn output(&self) -> Output {
        let mut output = [0; OUTPUT_BYTES];
        output.copy_from_slice([self.id(), self.after].as_flattened());
        output
    }
}

fn take<const LENGTH: usize>(bytes: &mut &[u8]) -> Option<[u8; LENGTH]> {
    let (first, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*first)
}
