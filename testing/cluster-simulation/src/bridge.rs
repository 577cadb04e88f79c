//! All that happens on the chain of a run with a bridge: blocks and reorgs, deposits, claims and a relay.
//!
//! After every tick the contract can pay all that it owes, whichever sheet turns out to be its last, and
//! no market has credited or settled anything that a reorg could undo.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use coppice_chain_model::{Chain, Contract};
use coppice_client::Client;
use coppice_lab::cast::Draws;
use coppice_lab::report::Violation;
use coppice_market::{Amount, Bridge, DEAD_ADDRESS, Market, SheetPart};
use coppice_proof::Address;
use coppice_protocol::SignedSheet;
use rand::Rng;
use tokio::time::{sleep, timeout};

use crate::chain::{CONTRACT, PAYEES};
use crate::checks::broke;
use crate::clients::connect;
use crate::log_watch::count;
use crate::network::Network;
use crate::plot::{CHAOS, Plot, pick};
use crate::process::Process;
use crate::world::World;

const BLOCK_INTERVAL: Duration = Duration::from_millis(500);
/// How many blocks the finalized one is behind the latest.
const FINALITY: usize = 3;
/// How long a relay waits for the coordinators before it asks again.
const PATIENCE: Duration = Duration::from_secs(8);

pub(crate) struct Bridgework {
    draws: Draws,
    /// By the chain's own time, so that a run has anything from no sheet of its own accord to twenty.
    block_seconds: u64,
    next_block: Duration,
    /// The sum of the first so many finalized inflows.
    totals: Vec<Amount>,
    /// One for each generation, since no client follows a rollback unasked. An old one may still post.
    relays: BTreeMap<u64, Process<Result<()>>>,
}

impl Bridgework {
    pub(crate) fn new(plot: &Plot) -> Bridgework {
        let mut draws = plot.seed.draws("chain", 0);
        let block_seconds = pick(&mut draws, [20, 150, 600]);
        let (next_block, totals, relays) = (Duration::ZERO, vec![Amount::ZERO], BTreeMap::new());
        Bridgework { draws, block_seconds, next_block, totals, relays }
    }

    /// Runs for one tick, if the network has a bridge.
    pub(crate) fn run(&mut self, world: &World) -> Result<(), Violation> {
        let (Some(ethereum), now) = (&world.plot.ethereum, world.now()) else { return Ok(()) };
        let generation = world.hosts().map(|it| it.generation()).max().unwrap_or(0);
        self.relays.entry(generation).or_insert_with(|| {
            let relay = relay(world.plot.clone(), world.network.clone(), generation);
            Process::start(now, world.plot.seed.0, relay)
        });
        for exit in self.relays.values_mut().filter_map(|it| it.run(now, world.plot.tick)) {
            exit.map_err(broke("sheets_can_be_posted"))?;
        }
        let chain = &mut *ethereum.chain.lock();
        if now >= self.next_block {
            self.next_block += BLOCK_INTERVAL;
            self.mine(chain, now < CHAOS, ethereum.is_hurried.load(Ordering::Relaxed));
        }
        let finalized = &chain.blocks[chain.finalized];
        for inflow in &finalized.inbox[self.totals.len() - 1..] {
            self.totals.push(self.totals[self.totals.len() - 1] + inflow.amount);
            count("bridge: a deposit is finalized".into());
        }
        for (number, node) in world.hosts().filter_map(|it| Some((it.number, it.node()?))) {
            let checked = node.inspect(|market, _| self.inspect(market, finalized));
            checked.map_err(|it| {
                broke("only_the_finalized_counts")(it.context(format!("node {number}")))
            })?;
        }
        Ok(())
    }

    fn mine(&mut self, chain: &mut Chain, is_chaos: bool, is_hurried: bool) {
        let draws = &mut self.draws;
        if is_chaos && draws.random_ratio(1, 10) {
            let extent = |it: &Contract| (it.inbox.len(), it.sheets.len());
            let before = extent(chain.head());
            chain.reorganise(draws.random_range(1..=FINALITY));
            let after = extent(chain.head());
            (after.0..before.0).for_each(|_| count("bridge: a reorg drops a deposit".into()));
            (after.1..before.1).for_each(|_| count("bridge: a reorg drops a sheet".into()));
        }
        let block =
            chain.mine(if is_hurried { Bridge::SHEET_INTERVAL } else { self.block_seconds });
        let deposits = if draws.random_ratio(1, 60) { 300 } else { draws.random_range(0..4) };
        for _ in (0..deposits).filter(|_| is_chaos) {
            let account = Address([draws.random_range(1..=20); 20]);
            _ = block.deposit(account, Amount(draws.random_range(1..1_000)));
        }
        // By any sheet that is mature, so also by one that has been paid by before.
        let sheet = block.last_mature().saturating_sub(draws.random_range(0..3));
        if block.claim(sheet, pick(draws, [PAYEES[0], PAYEES[1], DEAD_ADDRESS])).is_ok() {
            count("bridge: a claim is paid".into());
        }
        block.assert_solvent();
        chain.finalized = chain.finalized.max(chain.blocks.len().saturating_sub(1 + FINALITY));
    }

    fn inspect(&self, market: &Market, finalized: &Contract) -> Result<()> {
        let bridge = market.bridge().expect("it was founded with one");
        let (credited, minted) = (bridge.inflow_count(), market.supply().minted);
        let deposited = self.totals.get(credited as usize);
        ensure!(deposited == Some(&minted), "{credited} deposits of {deposited:?} made {minted}");
        let settled = bridge.settled_sheet();
        let posted = finalized.sheets.get(settled.number as usize).map(|(it, _)| it.sheet());
        ensure!(posted == Some(settled), "it has settled {settled:?}, and the chain {posted:?}");
        ensure!(!bridge.is_frozen() || finalized.frozen_at.is_some(), "it sees a false freeze");
        Ok(())
    }
}

/// Posts each sheet after a pause, and again if a reorg has dropped it.
async fn relay(plot: Arc<Plot>, network: Network, generation: u64) -> Result<()> {
    let (client, mut draws) = (connect(&plot, &network, 1), plot.seed.draws("relay", generation));
    let chain = &plot.ethereum.as_ref().expect("it has a bridge").chain;
    let longest_pause = Duration::from_secs(if plot.has_rollbacks() { 6 } else { 1 });
    let mut signed_before = BTreeMap::new();
    loop {
        sleep(BLOCK_INTERVAL).await;
        let Ok(Ok(Some((signed, parts)))) = timeout(PATIENCE, collect(&client)).await else {
            continue;
        };
        let SignedSheet { sheet, committee, signatures } = signed;
        let first = *signed_before.entry(sheet.number).or_insert(sheet);
        ensure!(first == sheet || plot.has_rollbacks(), "both {first:?} and {sheet:?} are signed");
        if chain.lock().head().posted().number >= sheet.number {
            continue;
        }
        sleep(draws.random_range(Duration::ZERO..longest_pause)).await;
        let signers = signatures.values().map(|it| it.signer_of_sheet(&CONTRACT, &sheet));
        let (signers, mut chain) = (signers.collect::<Result<_, _>>()?, chain.lock());
        let block = chain.blocks.last_mut().expect("there are blocks");
        let committee_before = block.committee;
        match block.post_signed(sheet, parts, &committee, &signers) {
            Ok(()) if block.committee == committee_before => {
                count("bridge: a sheet is posted".into())
            }
            Ok(()) => count("bridge: a rotation is posted".into()),
            Err("NotNext") if plot.has_rollbacks() => {}
            Err("NotNext") if block.posted().short_hash == sheet.short_hash() => {}
            Err("IsFrozen") => {}
            Err(error) => bail!("the contract refuses {sheet:?} with {error}"),
        }
        block.assert_solvent();
    }
}

async fn collect(client: &Client) -> Result<Option<(SignedSheet, Vec<SheetPart>)>> {
    let Some(signed) = client.pending_sheet().await? else { return Ok(None) };
    let parts = client.sheet_parts(&signed.sheet).await?;
    Ok(Some((signed, parts)))
}
