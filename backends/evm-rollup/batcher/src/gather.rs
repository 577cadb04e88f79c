//! Makes a leaf's witness by running its blocks, and asking the node for whatever is missing.
//!
//! The node is not trusted: its answers are used only by their hashes, and the result must be its
//! own block hash. So a reorg in the middle gives an error, and never a wrong leaf.

use alloy_consensus::Header;
use alloy_primitives::{B256, Bytes};
use alloy_trie::EMPTY_ROOT_HASH;
use anyhow::{Context, Result, bail, ensure};
use coppice_evm::{Block, Chain, Error, Hint, Preimages, State, Witness};
use rayon::prelude::*;

use crate::{Archive, MinedBlock, sibling};

/// All that [`coppice_evm::run`] takes and gives for one leaf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leaf {
    /// The hash of the first block's parent.
    pub before: B256,
    /// The blocks, encoded.
    pub blocks: Vec<Vec<u8>>,
    /// Exactly the preimages that running them reads, encoded.
    pub witness: Vec<u8>,
    /// The last header, as the transition computed it.
    pub header: Header,
}

/// Makes a leaf of consecutive blocks, of which there must be at least one.
pub fn gather(archive: &impl Archive, mined: &[MinedBlock]) -> Result<Leaf> {
    let blocks = mined.par_iter().map(|mined| {
        let number = mined.header.number;
        replay(archive, mined).with_context(|| format!("cannot replay block {number}"))
    });
    let (blocks, fetched): (Vec<_>, Vec<_>) = blocks.collect::<Result<_>>()?;

    // Together the blocks need less than each does alone, since each computes nodes for the next.
    let mut recorder = Recorder { fetched, used: Witness::default() };
    let before = mined.first().context("a leaf has no blocks")?.header.parent_hash;
    let mut chain = Chain::open(before, &mut recorder)?;
    for (block, mined) in blocks.iter().zip(mined) {
        ensure!(mined.header.parent_hash == chain.head().hash(), "the chain has reorganised");
        chain = chain.apply(block)?;
    }
    let (header, blocks) = (chain.head().inner().clone(), blocks.iter().map(alloy_rlp::encode));
    Ok(Leaf { before, blocks: blocks.collect(), witness: recorder.used.encode(), header })
}

/// Completes a block with its null entries, and returns it with all that was fetched to run it.
fn replay(archive: &impl Archive, mined: &MinedBlock) -> Result<(Block, Witness)> {
    let MinedBlock { header, block } = mined;
    let (parent, hash) = (header.parent_hash, header.hash());
    let mut before = Fetcher::new(archive, parent, hash);
    let state_root = before.run(|it| Ok(Chain::open(parent, it)?.head().state_root))?;
    ensure!(state_root != EMPTY_ROOT_HASH, "its parent has no state root, like anvil's block 0");
    let candidates = before.run(|it| Chain::open(parent, it)?.null_entries(block))?;
    let null_entries = Fetcher::new(archive, hash, hash).run(|after| {
        let mut state = State::open(header.state_root, after);
        let kept = candidates.into_iter().map(|it| Ok(state.has_leaf(it)?.then_some(it)));
        kept.filter_map(Result::transpose).collect()
    })?;
    let block = Block { null_entries, ..block.clone() };
    let ours = before.run(|it| Ok(Chain::open(parent, it)?.apply(&block)?.head().clone()))?;
    if ours.hash() != hash {
        bail!("{}", difference(&ours, header));
    }
    Ok((block, before.fetched))
}

fn difference(ours: &Header, theirs: &Header) -> String {
    let [ours, theirs] = [ours, theirs].map(|header| serde_json::json!(header));
    let fields = ours.as_object().into_iter().flatten().filter(|(name, it)| theirs[name] != **it);
    let fields =
        fields.map(|(name, it)| format!("{name} is {it}, and the node has {}", theirs[name]));
    format!("the node follows other rules: {}", Vec::from_iter(fields).join("; "))
}

/// Answers from the state after the block `at`, which is `next`'s parent.
struct Fetcher<'a, A> {
    archive: &'a A,
    at: B256,
    next: B256,
    fetched: Witness,
    /// Why the last preimage could not be had.
    failure: Option<anyhow::Error>,
}

impl<'a, A: Archive> Fetcher<'a, A> {
    fn new(archive: &'a A, at: B256, next: B256) -> Self {
        Self { archive, at, next, fetched: Witness::default(), failure: None }
    }

    fn run<T>(&mut self, step: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T> {
        step(self).map_err(|error| self.failure.take().unwrap_or_else(|| error.into()))
    }

    fn fetch(&mut self, hash: B256, hint: Hint) -> Result<()> {
        let Self { archive, at, next, fetched, .. } = self;
        match hint {
            Hint::Header => fetched.extend([archive.encoded_header(hash)?]),
            Hint::Code(address) => fetched.extend([archive.code(*at, address)?]),
            Hint::Node(entry) => fetched.extend(archive.proof(*at, entry)?),
            Hint::Sibling { removed, path } => {
                fetched.extend(sibling::before_moving_up(&archive.proof(*next, removed)?));
                if fetched.find(hash).is_none() {
                    fetched.extend(archive.proof(*at, sibling::entry_under(removed, path)?)?);
                }
            }
        }
        ensure!(
            fetched.find(hash).is_some(),
            "the node's answer for {hint:?} does not match the state root of block {at}. \
             anvil does that after a call such as anvil_setBalance"
        );
        Ok(())
    }
}

impl<A: Archive> Preimages for Fetcher<'_, A> {
    fn get(&mut self, hash: B256, hint: Hint) -> Result<Bytes, Error> {
        if self.fetched.find(hash).is_none() {
            self.failure = self.fetch(hash, hint).err();
        }
        self.fetched.get(hash, hint)
    }
}

struct Recorder {
    fetched: Vec<Witness>,
    used: Witness,
}

impl Preimages for Recorder {
    fn get(&mut self, hash: B256, hint: Hint) -> Result<Bytes, Error> {
        self.used.extend(self.fetched.iter().find_map(|it| it.find(hash)).cloned());
        self.used.get(hash, hint)
    }
}
