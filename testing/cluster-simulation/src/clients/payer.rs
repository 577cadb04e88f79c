//! One generation's client in a run with rollbacks. It pays again and again, so its nonce dates a market.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_lab::cast::Seed;
use coppice_market::{Amount, Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::{Key, SignedRequest};
use tokio::time::sleep;

use super::cash_outs::until_funded;
use super::connect;
use crate::network::Network;
use crate::plot::Plot;
use crate::process::Process;

/// One more than the most rollbacks in a run.
const GENERATIONS: u64 = 3;
const REST: Duration = Duration::from_millis(200);

pub(crate) struct Payer {
    pub(crate) account: Address,
    /// How many payments were acknowledged. One more may be on its way.
    paid: Rc<Cell<u64>>,
    process: Process<Result<()>>,
}

impl Payer {
    pub(crate) fn funds(seed: Seed) -> impl Iterator<Item = (Address, Amount)> {
        (0..GENERATIONS).map(move |number| (key(seed, number).address(), Amount(1_000_000_000)))
    }

    pub(crate) fn start(plot: &Arc<Plot>, network: &Network, now: Duration, number: u64) -> Payer {
        let (plot, network) = (plot.clone(), network.clone());
        let (key, paid) = (key(plot.seed, number), Rc::new(Cell::new(0)));
        let (account, count) = (key.address(), paid.clone());
        let process = Process::start(now, plot.seed.0, async move {
            let client = connect(&plot, &network, 0);
            until_funded(&plot, &client).await?;
            loop {
                let instruction = Instruction::Transfer { to: plot.address(0), amount: Amount(1) };
                let order = Order { nonce: count.get(), id: None, instruction };
                let request = SignedRequest::new(&key, plot.genesis.id(), account, order);
                client.send(&request).await.context("a sound payment was refused")?;
                count.set(count.get() + 1);
                sleep(REST).await;
            }
        });
        Payer { account, paid, process }
    }

    pub(crate) fn paid(&self) -> u64 {
        self.paid.get()
    }

    pub(crate) fn run(&mut self, now: Duration, tick: Duration) -> Result<()> {
        self.process.run(now, tick).unwrap_or(Ok(()))
    }
}

fn key(seed: Seed, number: u64) -> Key {
    Key::from_seed(&seed.bytes("payer of a generation", number))
}
