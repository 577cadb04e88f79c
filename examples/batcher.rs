//! A rollup's batcher. It follows a chain, keeps several batches in flight, and checks every proof.
//!
//! The chain is a file with a block on each line, and spaces between the transactions. To append a
//! line is to seal a block, and to change a line is a reorganisation.
//!
//! A start, a crash, a reorganisation and a refusal all have one cure: [`Batcher::reconcile`] compares
//! the network's batches with the chain. So the batcher keeps no file, and never pays for a block twice.
//! A real one would save its last proved [`Link`], so that a restart need not check every proof again.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_client::market::{Admission, Registration, Rewind, Span};
use coppice_client::proof::{
    BatchQuery, Depth, Digest, Sequence, StandInSettings, State, Transactions, Work,
};
use coppice_client::protocol::keystore;
use coppice_client::{BatchOptions, Client, Error, Operator, Signer};
use tokio::time::sleep;

const MOST_IN_FLIGHT: u32 = 4;
const CHAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PAUSE_AFTER_AN_ERROR: Duration = Duration::from_secs(1);

/// A block of the present chain, and the batch that has it.
struct Link {
    block: Transactions,
    admission: Admission,
}

struct Batcher {
    signer: Signer,
    operator: Operator,
    /// One for each block that has been submitted, from block 0.
    links: Vec<Link>,
    /// The state after each block whose proof has been checked.
    proved: Vec<State>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let argument =
        |place| std::env::args().nth(place).context("usage: batcher NAME CHAIN KEYSTORE");
    let (name, chain) = (argument(1)?.parse()?, PathBuf::from(argument(2)?));
    let password = std::env::var("COPPICE_PASSWORD").unwrap_or_default();
    let key = keystore::load(argument(3)?.as_ref(), &password)?;
    let urls = std::env::var("COPPICE_RPC_URL").unwrap_or("https://127.0.0.1:7400".into());
    let signer = Signer::new(Client::new(urls.split(','))?, key);

    let terms = Registration {
        name,
        profile: StandInSettings::new(Work(1_000), Work(500)).profile(Depth::try_from(1)?),
        start: State(Digest::ZERO),
        window: Span::seconds(600),
        backlog_limit: MOST_IN_FLIGHT,
        thrifty: false,
    };
    let operator = Operator::register(signer.clone(), terms).await?;
    let mut batcher = Batcher { signer, operator, links: Vec::new(), proved: Vec::new() };
    loop {
        let Err(error) = batcher.follow(&chain).await else { continue };
        match error.downcast_ref() {
            Some(Error::Api(_) | Error::Unsettled(_) | Error::Unreachable { .. }) => {
                eprintln!("{error}");
                sleep(PAUSE_AFTER_AN_ERROR).await;
            }
            _ => return Err(error),
        }
    }
}

impl Batcher {
    /// Submits blocks and checks their proofs, until the chain drops a block that was submitted.
    async fn follow(&mut self, chain: &Path) -> Result<()> {
        let mut blocks = read_blocks(chain)?;
        self.reconcile(&blocks).await?;
        while self.links_on(&blocks) == self.links.len() {
            let in_flight = self.links.len() - self.proved.len();
            match blocks.get(self.links.len()) {
                Some(block) if in_flight < MOST_IN_FLIGHT as usize => self.submit(block).await?,
                _ => tokio::select! {
                    changed = wait_for_change(chain, &blocks) => blocks = changed?,
                    end = self.check_next_proof(), if in_flight > 0 => self.proved.push(end?),
                },
            }
        }
        Ok(())
    }

    /// Adopts the batches that continue the chain, and abandons the open ones that do not.
    async fn reconcile(&mut self, blocks: &[Transactions]) -> Result<()> {
        self.proved.truncate(self.links_on(blocks));
        self.links.truncate(self.proved.len());
        let terms = self.operator.registration().clone();
        let name = terms.name;
        self.operator = Operator::register(self.signer.clone(), terms).await?;
        for sequence in (self.after_last_link().0..self.operator.next_sequence().0).map(Sequence) {
            let batch =
                self.signer.client().agreed_batch(BatchQuery::latest(name, sequence)).await?;
            let continues = |block: &&Transactions| {
                batch.admission.start == self.tip() && batch.data.digest == block.digest()
            };
            if let Some(block) = blocks.get(self.links.len()).filter(continues) {
                self.links.push(Link { block: block.clone(), admission: batch.admission });
            } else if batch.is_open() {
                self.operator.abandon(sequence).await?;
                break;
            }
        }
        Ok(())
    }

    /// Names the state from which the block starts, so that it cannot be proved on another fork. If
    /// final batches of another fork have come after that state, it rewinds.
    async fn submit(&mut self, block: &Transactions) -> Result<()> {
        let after = self.links.last().map(|link| link.admission.batch.sequence);
        let is_orphaned = self.after_last_link() != self.operator.next_sequence();
        let rewind = is_orphaned.then_some(Rewind { after, state: self.tip() });
        let options = BatchOptions { rewind, start: Some(self.tip()), ..BatchOptions::default() };
        let admission = self.operator.submit_with(options, block).await?;
        self.links.push(Link { block: block.clone(), admission });
        Ok(())
    }

    /// Gives the state after the oldest block in flight. Its start comes from the proof before.
    async fn check_next_proof(&self) -> Result<State> {
        let height = self.proved.len();
        let Link { block, admission: Admission { batch, .. } } = &self.links[height];
        let start = self.proved.last().copied().unwrap_or(self.operator.registration().start);
        self.operator.wait_final(batch.sequence).await?;
        let end = self.operator.verified_proof(batch.sequence, start, block).await?.end;
        println!("block {height} is proved by {batch}, and the state is {end}");
        Ok(end)
    }

    /// How many of the links are on the chain of these `blocks`.
    fn links_on(&self, blocks: &[Transactions]) -> usize {
        self.links.iter().zip(blocks).take_while(|(link, block)| link.block == **block).count()
    }

    fn after_last_link(&self) -> Sequence {
        self.links.last().map_or(Sequence(0), |link| link.admission.batch.sequence.next())
    }

    /// The state after the last link.
    fn tip(&self) -> State {
        self.links.last().map_or(self.operator.registration().start, |link| link.admission.end)
    }
}

/// A line counts once it has its newline.
fn read_blocks(chain: &Path) -> Result<Vec<Transactions>> {
    let text = std::fs::read_to_string(chain).with_context(|| chain.display().to_string())?;
    let lines = text.split_inclusive('\n').filter(|it| it.ends_with('\n') && !it.trim().is_empty());
    lines.map(|line| Ok(Transactions::new(line.split_whitespace())?)).collect()
}

async fn wait_for_change(chain: &Path, known: &[Transactions]) -> Result<Vec<Transactions>> {
    loop {
        let blocks = read_blocks(chain)?;
        if blocks != known {
            return Ok(blocks);
        }
        sleep(CHAIN_POLL_INTERVAL).await;
    }
}
