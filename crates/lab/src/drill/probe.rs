//! The client whose waits measure what a fault cost.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_client::{Client, Signer};
use coppice_market::{Amount, Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::Key;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::cast::Seed;
use crate::history::Fact;
use crate::live::Recorder;

/// In real time.
const WRITING_INTERVAL: Duration = Duration::from_millis(20);
/// An account has one order out at a time, so writing on while answers are slow takes many. Once
/// all are waiting, their resends keep up the knocking.
const ACCOUNTS: u64 = 128;
/// Enough for one account to pay the fee on every write for years.
const FUNDS: Amount = Amount(10_000_000_000_000);

/// Pays one unit from one of its accounts to the next every 20 ms, through an ordinary client.
pub(super) struct Probe {
    signers: Vec<Signer>,
    /// The time between writes, which bounds how exactly a pause is measured.
    pub(super) interval: Duration,
}

impl Probe {
    pub(super) fn new(seed: Seed, client: Client) -> Self {
        let signers = keys(seed).map(|key| Signer::new(client.clone(), key)).collect();
        Self { signers, interval: WRITING_INTERVAL }
    }

    /// The opening balances that it needs.
    pub(super) fn funds(seed: Seed) -> impl Iterator<Item = (Address, Amount)> {
        keys(seed).map(|key| (key.address(), FUNDS))
    }

    pub(super) async fn write_during(
        &self,
        work: impl Future<Output = Result<()>>,
        recorder: &Recorder,
    ) -> Result<()> {
        let outcome = tokio::select! {
            outcome = work => outcome,
            Err(error) = self.write(recorder) => Err(error),
        };
        recorder.record(Fact::ProbeStopped);
        outcome
    }

    async fn write(&self, recorder: &Recorder) -> Result<Infallible> {
        let mut idle: Vec<(usize, u64)> = (0..self.signers.len()).map(|turn| (turn, 0)).collect();
        let mut waiting = JoinSet::new();
        let mut ticks = interval(self.interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                _ = ticks.tick() => if let Some((turn, nonce)) = idle.pop() {
                    let (signer, recorder) = (self.signers[turn].clone(), recorder.clone());
                    let to = self.signers[(turn + 1) % self.signers.len()].account();
                    waiting.spawn(async move {
                        pay(&signer, nonce, to).await.context("the probe's order was refused")?;
                        recorder.record(Fact::Probed { account: signer.account(), nonce });
                        anyhow::Ok((turn, nonce + 1))
                    });
                },
                Some(answered) = waiting.join_next() => idle.push(answered??),
            }
        }
    }
}

async fn pay(from: &Signer, nonce: u64, to: Address) -> Result<()> {
    let order =
        Order { nonce, id: None, instruction: Instruction::Transfer { to, amount: Amount(1) } };
    from.client().send(&from.sign(order).await?).await?;
    Ok(())
}

fn keys(seed: Seed) -> impl Iterator<Item = Key> {
    (0..ACCOUNTS).map(move |number| Key::from_seed(&seed.bytes("probe", number)))
}
