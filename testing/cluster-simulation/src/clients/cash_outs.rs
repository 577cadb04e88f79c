//! An account that cashes out again and again, and the end of a run with a bridge, when everybody leaves.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_client::Client;
use coppice_lab::cast::Seed;
use coppice_lab::live::Clock;
use coppice_market::{Amount, Holding, Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::{Key, SignedRequest};
use rand::Rng;
use tokio::time::sleep;

use super::until_there_is_space;
use crate::chain::PAYEES;
use crate::log_watch::count;
use crate::plot::{CHAOS, Plot, pick};

const GLANCE: Duration = Duration::from_millis(300);
const LONGEST_REST: Duration = Duration::from_secs(3);

/// What each payee has been promised.
pub(super) type Acknowledged = BTreeMap<Address, Amount>;

pub(crate) fn funds(seed: Seed) -> (Address, Amount) {
    (key(seed).address(), Amount(1_000_000_000))
}

/// Waits until a network with a bridge has credited the deposits that the clients begin with.
pub(super) async fn until_funded(plot: &Plot, client: &Client) -> Result<()> {
    match &plot.ethereum {
        Some(ethereum) => until_credited(client, ethereum.opening.len()).await,
        None => Ok(()),
    }
}

async fn until_credited(client: &Client, deposits: usize) -> Result<()> {
    while client.bridge().await?.context("it has no bridge")?.deposit_count < deposits as u64 {
        sleep(GLANCE).await;
    }
    Ok(())
}

/// Cashes out until the chaos is over, each time through two nodes. Ends once every deposit is credited.
pub(super) async fn cash_out(plot: &Plot, nodes: &[Client], clock: Clock) -> Result<Acknowledged> {
    let mut acknowledged = Acknowledged::new();
    let Some(ethereum) = &plot.ethereum else { return Ok(acknowledged) };
    let (key, mut draws) = (key(plot.seed), plot.seed.draws("cash-outs", 0));
    for nonce in (0..).take_while(|_| clock.now() < CHAOS) {
        let (to, amount) = (pick(&mut draws, PAYEES), Amount(draws.random_range(1..1_000_000)));
        let order = Order { nonce, id: None, instruction: Instruction::CashOut { to, amount } };
        let request = SignedRequest::new(&key, plot.genesis.id(), key.address(), order);
        for node in [(); 2].map(|()| &nodes[draws.random_range(0..nodes.len())]) {
            let receipt = until_there_is_space(plot, || node.send(&request)).await;
            receipt.context("a sound cash-out was refused")?;
        }
        *acknowledged.entry(to).or_default() += amount;
        count("bridge: a cash-out is acknowledged".into());
        sleep(draws.random_range(Duration::ZERO..LONGEST_REST)).await;
    }
    let deposits = ethereum.chain.lock().head().inbox.len();
    until_credited(&nodes[0], deposits).await.map(|()| acknowledged)
}

/// Waits for a mature sheet of the whole ledger, and freezes the bridge. Everybody must then get what the
/// market says, and each payee what was `acknowledged`.
pub(super) async fn leave(plot: &Plot, client: &Client, acknowledged: Acknowledged) -> Result<()> {
    let Some(ethereum) = &plot.ethereum else { return Ok(()) };
    ethereum.is_hurried.store(true, Ordering::Relaxed);
    let mature_entries = || {
        let chain = ethereum.chain.lock();
        chain.head().sheets[chain.head().last_mature()].0.sheet().entry_count
    };
    while client.market().await?.supply.next_serial > mature_entries() {
        sleep(GLANCE).await;
    }
    let sent = ethereum.chain.lock().mine(0).wind_up();
    for (&owner, &sent) in &sent {
        let Holding { cashed_out, held, .. } = client.holding(owner).await?;
        ensure!(sent == cashed_out + held, "{owner} got {sent} for {cashed_out} and {held}");
    }
    for payee in PAYEES {
        let (sent, due) = (sent.get(&payee), acknowledged.get(&payee));
        ensure!(sent == due, "{payee} got {sent:?} for cash-outs of {due:?}");
    }
    count("bridge: everybody has left with its due".into());
    Ok(())
}

fn key(seed: Seed) -> Key {
    Key::from_seed(&seed.bytes("casher", 0))
}
