//! Accounts that pay each other through one node, and at once look for the payment on another.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_client::Client;
use coppice_lab::cast::Seed;
use coppice_lab::history::Fact;
use coppice_lab::live::Recorder;
use coppice_market::{Amount, Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::{Key, SignedRequest};
use futures::future::try_join_all;
use rand::Rng;
use tokio::time::sleep;

use super::until_there_is_space;
use crate::plot::{CHAOS, Plot};

const PAYERS: u64 = 3;
const FUNDS: Amount = Amount(1_000_000);
const LONGEST_REST: Duration = Duration::from_millis(1_500);

/// The opening balances that the payers need.
pub(crate) fn funds(seed: Seed) -> impl Iterator<Item = (Address, Amount)> {
    (0..PAYERS).map(move |payer| (key(seed, payer).address(), FUNDS))
}

/// Pays until the chaos is over. `nodes` has a client that prefers each node.
pub(super) async fn pay_around(plot: &Plot, nodes: &[Client], recorder: &Recorder) -> Result<()> {
    try_join_all((0..PAYERS).map(|payer| pay(payer, plot, nodes, recorder))).await.map(drop)
}

async fn pay(payer: u64, plot: &Plot, nodes: &[Client], recorder: &Recorder) -> Result<()> {
    let (to, key) = (key(plot.seed, (payer + 1) % PAYERS).address(), key(plot.seed, payer));
    let (account, network) = (key.address(), plot.genesis.id());
    let mut draws = plot.seed.draws("payments", payer);
    for nonce in (0..).take_while(|_| recorder.clock.now() < CHAOS) {
        let [writer, reader] = [(); 2].map(|()| &nodes[draws.random_range(0..nodes.len())]);
        let order =
            Order { nonce, id: None, instruction: Instruction::Transfer { to, amount: Amount(1) } };
        let request = SignedRequest::new(&key, network, account, order);
        let receipt = until_there_is_space(plot, || writer.send(&request))
            .await
            .context("a sound payment was refused")?;
        recorder.record(Fact::Probed { account, nonce });

        let next = reader.account(account).await?.next_nonce;
        ensure!(
            next == nonce + 1,
            "a read found nonce {next} next, after {nonce} was acknowledged"
        );
        if draws.random_ratio(1, 8) {
            let again = reader.send(&request).await.context("a repeated payment was refused")?;
            ensure!(again == receipt, "a payment got {receipt:?}, and its repeat {again:?}");
        }
        sleep(draws.random_range(Duration::ZERO..LONGEST_REST)).await;
    }
    Ok(())
}

fn key(seed: Seed, payer: u64) -> Key {
    Key::from_seed(&seed.bytes("payer", payer))
}
