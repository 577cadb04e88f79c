//! An operator that abandons batches at about the time when they become final, and now and then
//! starts one from an earlier final state. It writes through one node and reads from another.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coppice_client::{BatchOptions, Client, Error, Signer};
use coppice_lab::cast::{Draws, Seed};
use coppice_lab::live::Clock;
use coppice_market::{
    Abandon, AbandonReceipt, Admission, Amount, BatchChange, Instruction, Receipt, RefusalCode,
    Registration, Rewind, Span, Timestamp,
};
use coppice_proof::{Address, BatchId, BatchQuery, Sequence, Transactions, Tree, Work};
use coppice_protocol::{ErrorCode, Key, SignedRequest};
use futures::{StreamExt, TryStreamExt};
use rand::Rng;
use tokio::time::sleep;

use super::{SETTLING_INTERVAL, amendments, until_there_is_space};
use crate::log_watch;
use crate::plot::{CHAOS, Plot};

const FUNDS: Amount = Amount(1_000_000_000);
/// About twice the time that a batch takes, so that abandoning and finality each often win.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// The work of a batch's only leaf, for which it takes about as long as the other batches do.
const OWN_WORK: Work = Work(2_000);
/// A seal time that the market pulls back to the present.
const NOW: Timestamp = Timestamp(u64::MAX);

/// The operator's opening balance. Half of all seeds have no such operator, and so less load.
pub(crate) fn funds(seed: Seed) -> Option<(Address, Amount)> {
    seed.draws("abandons", 0).random_bool(0.5).then(|| (key(seed).address(), FUNDS))
}

/// Operates until the chaos is over, then checks what became of every batch on every node.
pub(super) async fn operate(plot: &Plot, nodes: &[Client], clock: Clock) -> Result<()> {
    if funds(plot.seed).is_none() {
        return Ok(());
    }
    let terms = Registration {
        name: "fickle".parse()?,
        window: Span::seconds(10),
        backlog_limit: 4,
        ..plot.stage.registration(&plot.stage.cast.rollups[0])
    };
    let (next, draws) = (BatchId::new(terms.name, Sequence(0)), plot.seed.draws("abandons", 1));
    let (chain, abandoned, abandons) = Default::default();
    let mut operator = Operator { plot, nodes, terms, draws, next, chain, abandoned, abandons };
    let (signer, register) = (operator.signer(), Instruction::Register(operator.terms.clone()));
    until_there_is_space(plot, || signer.order(register.clone())).await?;
    while clock.now() < CHAOS {
        for _ in 0..operator.draws.random_range(1..=2) {
            operator.submit().await?;
        }
        sleep(operator.draws.random_range(Duration::ZERO..LONGEST_WAIT)).await;
        if operator.draws.random_ratio(2, 3) {
            operator.abandon().await?;
        }
        operator.replay().await?;
    }
    operator.check_final_batches().await?;
    operator.check_abandoned_batches().await?;
    operator.check_streams().await
}

struct Operator<'a> {
    plot: &'a Plot,
    nodes: &'a [Client],
    terms: Registration,
    draws: Draws,
    next: BatchId,
    /// The batches that were accepted and not abandoned, by number.
    chain: Vec<Admission>,
    abandoned: Vec<Admission>,
    /// Each abandon that succeeded, as it was signed.
    abandons: Vec<(SignedRequest, AbandonReceipt)>,
}

impl<'a> Operator<'a> {
    fn node(&mut self) -> &'a Client {
        &self.nodes[self.draws.random_range(0..self.nodes.len())]
    }

    fn signer(&mut self) -> Signer {
        Signer::new(self.node().clone(), key(self.plot.seed))
    }

    async fn submit(&mut self) -> Result<()> {
        let finals = self.node().rollup(self.terms.name).await?.next_final.0 as usize;
        let rewind = (finals > 0 && self.draws.random_ratio(1, 4)).then(|| {
            let Admission { batch, end, .. } = self.chain[self.draws.random_range(0..finals)];
            Rewind { after: Some(batch.sequence), state: end }
        });
        let (batch, last) = (self.next, self.chain.last().map_or(self.terms.start, |it| it.end));
        let start = rewind.map_or(last, |rewind| rewind.state);
        // The first batch after an abandon names its start, in case a rewind has been undone.
        let follows_abandon =
            self.abandons.last().is_some_and(|(_, receipt)| receipt.next == batch);
        let options =
            BatchOptions { start: follows_abandon.then_some(start), ..options(batch, rewind) };
        let admission = match self.signer().submit_with(options, batch, &data(batch)?, NOW).await {
            // A copy of the refused request may yet succeed, so the same one has to be sent again.
            Err(error) if says_to_wait(self.plot, &error) => self.insist(options).await?,
            answer => answer.with_context(|| format!("{batch} was refused"))?,
        };
        ensure!((admission.batch, admission.start) == (batch, start), "{batch} got {admission:?}");
        if admission.rewind.is_some() {
            log_watch::count("market: batch rewound".into());
        }
        self.chain.push(admission);
        self.next.sequence = batch.sequence.next();
        Ok(())
    }

    async fn insist(&mut self, options: BatchOptions) -> Result<Admission> {
        loop {
            sleep(SETTLING_INTERVAL).await;
            match self.signer().submit_with(options, self.next, &data(self.next)?, NOW).await {
                Err(error) if says_to_wait(self.plot, &error) => {}
                answer => return Ok(answer?),
            }
        }
    }

    async fn abandon(&mut self) -> Result<()> {
        let from = self.draws.random_range(self.chain.len().saturating_sub(2)..self.chain.len());
        let first = self.chain[from].batch;
        let abandon = Abandon {
            rollup: first.rollup,
            from: first.sequence,
            epoch: self.next.epoch,
            data: None,
        };
        let request = self.signer().sign(abandon).await?;
        let answer = self.node().send(&request).await;
        let record = self.node().batch(first).await?.record;
        match (answer, record.finality, record.abandonment) {
            (Ok(Receipt::Abandoned(receipt)), None, Some(_)) => {
                let batches = self.chain.split_off(from);
                let expected = (first.sequence, batches.len() as u32);
                ensure!((receipt.next.sequence, receipt.count) == expected, "{first}: {receipt:?}");
                self.abandoned.extend(batches);
                self.abandons.push((request, receipt));
                self.next = receipt.next;
                log_watch::count("market: abandoning came before finality".into());
            }
            (Err(error), Some(_), None) if error.is(RefusalCode::AlreadyFinal) => {
                log_watch::count("market: finality came before abandoning".into());
            }
            (answer, ..) => bail!("abandoning {first} got {answer:?}, and then it was {record:?}"),
        }
        Ok(())
    }

    /// An old abandon, and an abandoned batch's submission, get their first answers.
    async fn replay(&mut self) -> Result<()> {
        if self.abandons.is_empty() {
            return Ok(());
        }
        let (request, first) =
            self.abandons[self.draws.random_range(0..self.abandons.len())].clone();
        let again = self.node().send(&request).await.context("a repeated abandon was refused")?;
        ensure!(again == Receipt::Abandoned(first), "{first:?} was repeated as {again:?}");

        let first = self.abandoned[self.draws.random_range(0..self.abandoned.len())];
        let data = data(first.batch)?;
        let again = self
            .signer()
            .submit_with(options(first.batch, first.rewind), first.batch, &data, NOW)
            .await;
        ensure!(again == Ok(first), "{first:?} was repeated as {again:?}");
        Ok(())
    }

    async fn check_final_batches(&mut self) -> Result<()> {
        let (systems, profile) = (self.plot.genesis.systems(), self.terms.profile.clone());
        for admission @ Admission { batch, start, .. } in self.chain.clone() {
            let by_number = BatchQuery::latest(batch.rollup, batch.sequence);
            let record = self.node().wait_final(by_number).await?;
            ensure!(record.admission == admission, "{batch} is final as {record:?}");
            let proof = self.node().final_proof(by_number).await?;
            let system = systems.get(profile.system)?;
            let tree = own_tree(batch).unwrap_or(profile.depth.tree());
            let profile = profile.for_tree(tree);
            system.check_final(&profile, tree, batch, start, &data(batch)?, &proof)?;
        }
        Ok(())
    }

    /// Each stays readable, has no proof, and in the end has nothing in escrow.
    async fn check_abandoned_batches(&mut self) -> Result<()> {
        for admission @ Admission { batch, .. } in self.abandoned.clone() {
            loop {
                let record = self.node().batch(batch).await?.record;
                let is_as_accepted = record.admission == admission && record.finality.is_none();
                match record.abandonment.filter(|_| is_as_accepted).map(|it| it.reserved) {
                    None => bail!("{batch} was abandoned, and is read as {record:?}"),
                    Some(Amount::ZERO) => break,
                    Some(_) => sleep(SETTLING_INTERVAL).await,
                }
            }
            let proof = self.node().final_proof(batch).await;
            ensure!(proof.is_err_and(|it| it.is(ErrorCode::Abandoned)), "{batch} has a proof");
        }
        Ok(())
    }

    /// Every reader is told once of each batch's end, and of the end that its operator knows.
    async fn check_streams(&mut self) -> Result<()> {
        let finals = self.chain.iter().map(|it| (it.batch, BatchChange::Final));
        let abandoned = self.abandoned.iter().map(|it| (it.batch, BatchChange::Abandoned));
        let known: BTreeMap<_, _> = finals.chain(abandoned).collect();
        for node in self.nodes {
            let count = node.rollup(self.terms.name).await?.next_cursor as usize;
            let events = node.watch_rollup(self.terms.name, 0).take(count);
            let mut events: Vec<_> = events.try_collect().await?;
            events.retain(|event| !event.batch.is_open());
            let told = events.iter().map(|event| (event.batch.admission.batch, event.change));
            let told: BTreeMap<_, _> = told.collect();
            ensure!(told == known && told.len() == events.len(), "a reader was told {told:?}");
        }
        Ok(())
    }
}

fn says_to_wait(plot: &Plot, error: &Error) -> bool {
    error.is(RefusalCode::BacklogFull)
        || error.is(RefusalCode::OutOfSpace)
        || amendments::is_planned_suspension(plot, error)
}

/// The same in every epoch, so that only the epoch tells a batch from the one that it replaces.
fn data(batch: BatchId) -> Result<Transactions> {
    let data = Transactions::new((0..8).map(|index| format!("{} {index}", batch.sequence)))?;
    Ok(if own_tree(batch).is_some() { data.with_leaf_work(&[OWN_WORK])? } else { data })
}

/// Every fourth batch has a tree of one leaf, and declares that leaf's work.
fn own_tree(batch: BatchId) -> Option<Tree> {
    Tree::new(1).filter(|_| batch.sequence.0 % 4 == 3)
}

fn options(batch: BatchId, rewind: Option<Rewind>) -> BatchOptions {
    BatchOptions { rewind, start: None, tree: own_tree(batch), max_fee: None, label: None }
}

fn key(seed: Seed) -> Key {
    Key::from_seed(&seed.bytes("fickle", 0))
}
