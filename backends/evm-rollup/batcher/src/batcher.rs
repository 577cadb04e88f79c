//! Keeps a rollup's batches in step with its chain.
//!
//! The batcher has no database. The network knows each batch's start, end and tree, and states are
//! block hashes, so the node can tell which batches are still on the chain, and can give their
//! blocks again. Each [step](Batcher::step) compares the two and does what is missing, as a
//! Kubernetes controller does. A restart and a reorg are then no special cases.

use std::collections::HashMap;
use std::fs;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use alloy_primitives::B256;
use anyhow::{Context, Result, anyhow, ensure};
use coppice_backend::Purpose;
use coppice_client::{BatchOptions, Error, Operator, Signer};
use coppice_evm::{Block, CHAIN_ID};
use coppice_market::{Admission, RefusalCode, Registration, Rewind, RollupView, Span, Timestamp};
use coppice_proof::{
    BatchId, BatchQuery, Blob, Digest, Plan, Profile, RollupName, Sequence, State, Systems,
    Transactions, Tree,
};
use serde_json::json;
use tokio::task::block_in_place;

use crate::saved_proof::SavedProof;
use crate::{Guest, Leaf, Node, ProvedBatch, Report, Shape, gather_leaves};

/// Between steps. It adds at most three times this to a batch, whose proving takes minutes.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after an error doubles up to this.
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// With [`Options::once`], it gives up after so many failed steps in a row, which takes 16 s.
const MAX_FAILURES: u32 = 6;
/// A step begins no further check after this long, so that a long past makes no new batch late.
const CHECKING_TIME: Duration = Duration::from_secs(1);

/// What an operator chooses.
#[derive(Clone, Debug)]
pub struct Options {
    /// The rollup.
    pub name: RollupName,
    /// Its program.
    pub guest: Guest,
    /// Its largest batch.
    pub shape: Shape,
    /// A new rollup's state is this block's hash.
    pub start_block: u64,
    /// A new rollup's window.
    pub window: Duration,
    /// The most batches that a new rollup may have open.
    pub backlog_limit: u32,
    /// How long blocks may wait for others to fill their batch.
    pub max_wait: Duration,
    /// Where verified proofs go. A batch whose proof is there with its receipt is not verified again.
    pub proofs: PathBuf,
    /// Whether to wait for no more blocks, and to stop once every block is proved and verified.
    pub once: bool,
}

/// One rollup's batcher. It needs tokio's runtime with several threads.
pub struct Batcher {
    options: Options,
    node: Node,
    signer: Signer,
    systems: Systems,
    /// That of the guest, with the key that this machine has derived. No other is accepted.
    profile: Profile,
    report: Box<dyn FnMut(Report) + Send>,
    /// Batches that are not yet verified, by their start, end and tree. Only a cache.
    sealed: HashMap<(State, State, Tree), Arc<Sealed>>,
    /// Every batch before this one is verified, orphaned or passed over.
    next_unverified: Sequence,
    /// Every batch before this one was final at the first step.
    first_own: Option<Sequence>,
    /// A batch that could not be verified. One before `first_own` counts only until a later one is verified,
    /// since it may be of an earlier guest, or older than the node's states.
    passed_over: Option<BatchId>,
    /// Every open batch before this one has its witnesses, until anybody's abandon ends its epoch.
    next_to_upload: BatchId,
    /// Since when blocks have been waiting for a batch.
    waiting_since: Option<Instant>,
    /// The last report on an open batch, so that none is repeated.
    last_status: String,
}

/// A batch, ready to submit or to verify.
struct Sealed {
    blocks: RangeInclusive<u64>,
    leaves: Vec<Leaf>,
    /// To Coppice, each block is one transaction.
    transactions: Transactions,
}

/// The latest of the rollup's states that is still on the chain.
struct Anchor {
    /// The batch that ends in it, or nothing for the state at registration.
    after: Option<Sequence>,
    state: State,
    block: u64,
}

impl Batcher {
    /// Registers the rollup, or carries on with it.
    pub async fn start(
        options: Options,
        node: Node,
        signer: Signer,
        report: impl FnMut(Report) + Send + 'static,
    ) -> Result<Self> {
        let chain = block_in_place(|| node.number("eth_chainId", json!([])))?;
        ensure!(chain == CHAIN_ID, "the guest is for chain {CHAIN_ID}, and the node's is {chain}");
        let Guest { system, backend, .. } = options.guest.clone();
        let catalog = signer.client().catalog(&[system]).await?;
        let systems = catalog.start_systems(&[(system, backend)].into(), Purpose::Check)?;
        let profile = register(&options, &node, &signer).await?;
        fs::create_dir_all(&options.proofs)?;
        let (sealed, waiting_since, last_status) = Default::default();
        let (report, next_unverified) = (Box::new(report), Sequence(0));
        let next_to_upload = BatchId::new(options.name, Sequence(0));
        Ok(Self {
            options,
            node,
            signer,
            systems,
            profile,
            first_own: None,
            passed_over: None,
            report,
            sealed,
            next_unverified,
            next_to_upload,
            waiting_since,
            last_status,
        })
    }

    /// Returns only with [`Options::once`].
    pub async fn run(mut self) -> Result<()> {
        let mut failures = 0;
        loop {
            match self.step().await {
                Ok(is_all_proved) if is_all_proved && self.options.once => {
                    let failure = self.passed_over.map(|it| anyhow!("{it} was not verified"));
                    return failure.map_or(Ok(()), Err);
                }
                Ok(_) => failures = 0,
                Err(error) if self.options.once && failures + 1 == MAX_FAILURES => {
                    return Err(error);
                }
                Err(error) => {
                    (self.report)(Report::Retrying(format!("{error:#}")));
                    failures += 1;
                }
            }
            let pause = POLL_INTERVAL.saturating_mul(2u32.saturating_pow(failures));
            tokio::time::sleep(pause.min(MAX_BACKOFF)).await;
        }
    }

    /// Returns whether every block is in a final batch that has been checked.
    async fn step(&mut self) -> Result<bool> {
        let rollup = self.signer.client().rollup(self.options.name).await?;
        let mut operator = Operator::open(self.signer.clone(), self.options.name).await?;
        if (operator.next_sequence(), operator.epoch()) != (rollup.next_sequence, rollup.epoch) {
            // That coordinator is behind the majority, or an earlier order has just taken effect.
            return Ok(false);
        }
        operator.pin_profile(Sequence(0), self.profile.clone());
        self.first_own.get_or_insert(rollup.next_final);
        let anchor = self.anchor(&rollup).await?;
        let first_stale = anchor.after.map_or(Sequence(0), Sequence::next).max(rollup.next_final);
        if first_stale < rollup.next_sequence {
            match operator.abandon(first_stale).await {
                Ok(receipt) => (self.report)(Report::Abandoned(receipt)),
                // The next step finds it final, and rewinds.
                Err(error) if error.is(RefusalCode::AlreadyFinal) => {}
                Err(error) => return Err(error.into()),
            }
            self.sealed.retain(|_, sealed| *sealed.blocks.end() <= anchor.block);
            return Ok(false);
        }

        // A proof that cannot be verified here must not make later batches late.
        let verified = self.verify_final_batches(&rollup, &operator).await;
        self.tend_open_batches(&rollup).await?;
        let is_chain_covered = self.submit_if_due(&rollup, &anchor).await?;
        verified.map(|()| is_chain_covered && self.next_unverified == rollup.next_sequence)
    }

    async fn verify_final_batches(
        &mut self,
        rollup: &RollupView,
        operator: &Operator,
    ) -> Result<()> {
        let began = Instant::now();
        // A restore of the network takes final batches back.
        self.next_unverified = self.next_unverified.min(rollup.next_final);
        while self.next_unverified < rollup.next_final && began.elapsed() < CHECKING_TIME {
            self.verify(operator, self.next_unverified).await?;
            self.next_unverified = self.next_unverified.next();
        }
        Ok(())
    }

    async fn tend_open_batches(&mut self, rollup: &RollupView) -> Result<()> {
        let BatchId { sequence, epoch, .. } = self.next_to_upload;
        let uploaded = if epoch == rollup.epoch { sequence } else { Sequence(0) };
        for sequence in (uploaded.max(rollup.next_final).0..rollup.next_sequence.0).map(Sequence) {
            self.upload(sequence).await?;
            self.next_to_upload = BatchId { sequence: sequence.next(), ..rollup.next_batch() };
        }
        if rollup.next_final < rollup.next_sequence {
            self.watch(rollup.next_final).await?;
        }
        Ok(())
    }

    /// Returns whether every block was in a batch already.
    async fn submit_if_due(&mut self, rollup: &RollupView, anchor: &Anchor) -> Result<bool> {
        let height = block_in_place(|| self.node.height())?;
        let Some(waiting) = NonZeroU64::new(height.saturating_sub(anchor.block)) else {
            self.waiting_since = None;
            return Ok(height == anchor.block);
        };
        let Options { shape, max_wait, once, .. } = self.options;
        let waited = self.waiting_since.get_or_insert_with(Instant::now).elapsed();
        let is_due = once || waited >= max_wait || waiting.get() >= shape.blocks();
        let open = rollup.next_sequence.0 - rollup.next_final.0;
        if is_due && open < rollup.next_terms().backlog_limit.into() {
            self.submit(rollup, anchor, waiting).await?;
        }
        Ok(false)
    }

    async fn anchor(&self, rollup: &RollupView) -> Result<Anchor> {
        for sequence in (0..rollup.next_sequence.0).rev().map(Sequence) {
            let state = self.admission(sequence).await?.end;
            if let Some(block) = self.block_number(state)? {
                return Ok(Anchor { after: Some(sequence), state, block });
            }
        }
        let state = rollup.registration.start;
        let block = self.block_number(state)?;
        let block = block
            .with_context(|| format!("the rollup's first state, {state}, is not on this chain"))?;
        Ok(Anchor { after: None, state, block })
    }

    async fn submit(
        &mut self,
        rollup: &RollupView,
        anchor: &Anchor,
        waiting: NonZeroU64,
    ) -> Result<()> {
        check_program(rollup, &self.profile)?;
        let (sealed, tree, plan) = self.cut(anchor, waiting)?;
        // Only final batches can lie between the anchor and the next batch.
        let skips = anchor.after.map_or(Sequence(0), Sequence::next) < rollup.next_sequence;
        let rewind = skips.then_some(Rewind { after: anchor.after, state: anchor.state });
        let options = BatchOptions {
            rewind,
            start: (!skips).then_some(anchor.state),
            tree: Some(tree),
            max_fee: None,
            label: None,
        };
        let cycles = plan.leaves.iter().map(|leaf| leaf.budget).sum();
        let (batch, planned) = (rollup.next_batch(), sealed.transactions.with_plan(plan)?);
        let now = Timestamp(0) + Span::from(SystemTime::UNIX_EPOCH.elapsed()?);
        // The next step uploads the witnesses, exactly as it would after a crash here.
        let admission = self.signer.submit_with(options, batch, &planned, now).await?;

        let blocks = sealed.leaves.iter().flat_map(|leaf| &leaf.blocks);
        let blocks = blocks.filter_map(|block| alloy_rlp::decode_exact::<Block>(block).ok());
        (self.report)(Report::Submitted {
            admission,
            blocks: sealed.blocks.clone(),
            transactions: blocks.map(|block| block.transactions.len()).sum(),
            cycles,
            witness_bytes: sealed.leaves.iter().map(|leaf| leaf.witness.len()).sum(),
        });
        // Blocks that a finer cut has left over have waited already.
        if *sealed.blocks.end() == anchor.block + self.options.shape.cut(waiting).0 {
            self.waiting_since = None;
        }
        Ok(())
    }

    /// The next batch of the `waiting` blocks. Only an execution shows whether a leaf fits the zkVM, so
    /// the cut gets finer until each does.
    fn cut(&mut self, anchor: &Anchor, waiting: NonZeroU64) -> Result<(Arc<Sealed>, Tree, Plan)> {
        let mut shape = self.options.shape;
        loop {
            let (count, tree) = shape.cut(waiting);
            let last = block_in_place(|| self.node.header(anchor.block + count))?;
            let end = state_of(last.context("the chain has reorganised")?.hash());
            let sealed = self.seal(anchor.state, end, tree)?;
            let refusal = match block_in_place(|| self.options.guest.plan(&sealed.leaves)) {
                Ok(plan) => return Ok((sealed, tree, plan)),
                Err(refusal) => refusal,
            };
            self.sealed.remove(&(anchor.state, end, tree));
            let alone = format!("block {} fails in a leaf of its own", anchor.block + 1);
            shape = shape.finer(waiting).ok_or_else(|| refusal.context(alone))?;
        }
    }

    /// Uploads the witnesses that an open batch still awaits.
    async fn upload(&mut self, sequence: Sequence) -> Result<()> {
        let Admission { batch, start, end, tree, .. } = self.admission(sequence).await?;
        let Sealed { leaves, transactions, .. } = &*self.seal(start, end, tree)?;
        // An upload reads only the witnesses' names in the plan, so nothing is executed again.
        let names = leaves.iter().map(|leaf| Some(Blob::of(&leaf.witness)));
        let planned = transactions.with_plan(Plan::even(transactions.count(), names))?;
        let witness = |leaf| leaves[usize::from(leaf)].witness.clone().into();
        Ok(self.signer.upload_witnesses(batch, &planned, witness, |_| ()).await?)
    }

    /// Checks a final proof against the node's blocks, and saves it.
    async fn verify(&mut self, operator: &Operator, sequence: Sequence) -> Result<()> {
        let admission @ Admission { batch, start, end, tree, .. } =
            self.admission(sequence).await?;
        let (saved, first_own) = (SavedProof::of(admission, &self.options.proofs), self.first_own);
        let is_past = |it: BatchId| Some(it.sequence) < first_own;
        if saved.is_verified() {
            self.passed_over.take_if(|it| is_past(*it));
            return Ok(());
        }
        if self.block_number(end)?.is_none() {
            self.sealed.remove(&(start, end, tree));
            (self.report)(Report::Orphaned(batch));
            return Ok(());
        }
        let sealed = match self.seal(start, end, tree) {
            // Release 0.2.0 wrote no receipts, and the node forgets old states.
            Err(error) if is_past(batch) && saved.file.exists() => {
                self.pass_over(admission, format!("{error:#}"));
                return Ok(());
            }
            sealed => sealed?,
        };
        let (systems, transactions) = (self.systems.clone(), &sealed.transactions);
        let check = operator.verified_proof_of_tree(systems, tree, sequence, start, transactions);
        let proof = match check.await {
            Err(Error::ProfileChanged { .. }) => {
                self.pass_over(admission, "it ran another program than this guest".into());
                return Ok(());
            }
            proof => proof?,
        };
        let proved = Box::new(sealed.leaves[sealed.leaves.len() - 1].header.clone());
        ensure!(proof.end == state_of(proved.hash_slow()), "the proof ends in another state");
        let mined = block_in_place(|| self.node.header(proved.number))?;
        let mined = Box::new(mined.context("the chain has reorganised")?.into_inner());
        ensure!(proved == mined, "the chain has reorganised");

        saved.save(&proof.bytes, &ProvedBatch::new(batch, &proof, transactions)?)?;
        self.passed_over.take_if(|it| is_past(*it));
        self.sealed.retain(|_, other| other.blocks.end() > sealed.blocks.end());
        (self.report)(Report::Verified { batch, file: saved.file, proved, mined });
        Ok(())
    }

    fn pass_over(&mut self, Admission { batch, start, end, tree, .. }: Admission, reason: String) {
        self.sealed.remove(&(start, end, tree));
        self.passed_over = Some(batch);
        (self.report)(Report::Unverified(batch, reason));
    }

    /// Reports how an open batch has changed.
    async fn watch(&mut self, sequence: Sequence) -> Result<()> {
        let view =
            self.signer.client().batch(BatchQuery::latest(self.options.name, sequence)).await?;
        let Admission { batch, tree, .. } = view.record.admission;
        let proved = view.levels.iter().map(|level| usize::from(level.proved)).sum();
        let status = match (view.objection, view.record.failing) {
            (Some(objection), _) => Report::Objection(batch, objection),
            (None, Some(failing)) => Report::Failing(batch, failing),
            (None, None) => Report::Progress(batch, proved, tree.jobs()),
        };
        if std::mem::replace(&mut self.last_status, status.to_string()) != self.last_status {
            (self.report)(status);
        }
        Ok(())
    }

    /// The batch of the chain's blocks after `start`, up to `end`.
    fn seal(&mut self, start: State, end: State, tree: Tree) -> Result<Arc<Sealed>> {
        if let Some(sealed) = self.sealed.get(&(start, end, tree)) {
            return Ok(sealed.clone());
        }
        let number = |state| self.block_number(state)?.context("the chain has reorganised");
        let blocks = number(start)? + 1..=number(end)?;
        let leaves = block_in_place(|| gather_leaves(&self.node, blocks.clone(), tree))?;
        let ends = [leaves[0].before, leaves[leaves.len() - 1].header.hash_slow()];
        ensure!(ends.map(state_of) == [start, end], "the chain has reorganised");
        let transactions = Transactions::new(leaves.iter().flat_map(|leaf| &leaf.blocks))?;
        let sealed = Arc::new(Sealed { blocks, leaves, transactions });
        self.sealed.insert((start, end, tree), sealed.clone());
        Ok(sealed)
    }

    async fn admission(&self, sequence: Sequence) -> Result<Admission> {
        let query = BatchQuery::latest(self.options.name, sequence);
        Ok(self.signer.client().batch(query).await?.record.admission)
    }

    /// The number of the block whose hash is `state`, if that is on the chain.
    fn block_number(&self, state: State) -> Result<Option<u64>> {
        Ok(block_in_place(|| self.node.canonical(state.0.0.into()))?.map(|header| header.number))
    }
}

/// A rollup that exists keeps its start, window and backlog limit. Returns the guest's profile.
async fn register(options: &Options, node: &Node, signer: &Signer) -> Result<Profile> {
    let Options { name, guest, shape, start_block, window, backlog_limit, .. } = options.clone();
    let (program, settings) = block_in_place(|| guest.load())?;
    let mut profile = Profile { system: guest.system, depth: shape.tree.depth(), settings };
    match signer.client().rollup(name).await {
        Ok(rollup) => {
            ensure!(rollup.operator == signer.account(), "{name} belongs to {}", rollup.operator);
            profile.depth = rollup.registration.profile.depth;
            check_program(&rollup, &profile)?;
        }
        Err(error) if error.is(RefusalCode::UnknownRollup) => {
            let header = block_in_place(|| node.header(start_block))?;
            let header = header.with_context(|| format!("block {start_block} is not mined yet"))?;
            let (start, window) = (state_of(header.hash()), window.into());
            let profile = profile.clone();
            let terms =
                Registration { name, profile, start, window, backlog_limit, thrifty: false };
            Operator::register(signer.clone(), terms).await?;
        }
        Err(error) => return Err(error.into()),
    }
    signer.upload_program(name, &program).await?;
    Ok(profile)
}

fn check_program(rollup: &RollupView, own: &Profile) -> Result<()> {
    ensure!(
        rollup.next_profile() == *own,
        "{} has another program; change that with `coppice rollup set-terms`",
        rollup.registration.name
    );
    Ok(())
}

fn state_of(block_hash: B256) -> State {
    State(Digest(block_hash.0))
}
