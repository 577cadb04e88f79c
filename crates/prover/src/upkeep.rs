//! Keeping the prover fit for offers: staked, announced and not paused.
//!
//! The upkeep remembers nothing that it sent. It reads how things stand and mends what differs, so
//! a lost answer, a restart and a lapse all take the same path. While all is well it sends nothing.

use std::sync::Arc;
use std::time::Duration;

use coppice_client::{Error, Signer};
use coppice_market::{Amount, Instruction, ProverView, RefusalCode, Standing};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::retry::until_answered;
use crate::{Config, Worker};

/// How often a prover that is short of its stake target looks for money that was sent to it.
const FUNDS_INTERVAL: Duration = Duration::from_secs(10);

/// How long leaving may be held up by saying so. If the market never hears, one offer lapses.
const FAREWELL: Duration = Duration::from_secs(5);

pub(crate) struct Upkeep {
    signer: Signer,
    config: Config,
    worker: Arc<dyn Worker>,
    doubt: Notify,
    income: Notify,
}

impl Upkeep {
    pub(crate) fn new(signer: Signer, config: Config, worker: Arc<dyn Worker>) -> Self {
        Self { signer, config, worker, doubt: Notify::new(), income: Notify::new() }
    }

    /// Asks for a look, because something may be amiss.
    pub(crate) fn review(&self) {
        self.doubt.notify_one();
    }

    /// Says that the balance has grown.
    pub(crate) fn earned(&self) {
        self.income.notify_one();
    }

    /// Whether the market sees the prover as it should.
    pub(crate) fn is_announced(&self, prover: Option<&ProverView>) -> bool {
        prover.is_some_and(|prover| {
            prover.slots == self.config.slots
                && prover.systems == self.worker.systems()
                && prover.standing != Standing::Paused
        })
    }

    /// Runs until the network refuses something. The first look waits to be asked for, so that
    /// the work stream is open before any offer is made.
    pub(crate) async fn run(&self) -> Error {
        let (mut short, mut systems) = (false, self.worker.systems());
        loop {
            tokio::select! {
                biased;
                () = self.doubt.notified() => {}
                () = self.worker.systems_change_from(&systems) => {}
                () = self.income.notified(), if short => {}
                () = sleep(FUNDS_INTERVAL), if short => {}
            }
            systems = self.worker.systems();
            match until_answered(|| self.mend()).await {
                Ok(shortfall) => short = shortfall > Amount::ZERO,
                Err(error) if error.is(RefusalCode::OutOfSpace) => {
                    tracing::warn!(%error, "will try again");
                    short = true;
                }
                Err(refusal) => return refusal,
            }
        }
    }

    /// Asks the market for no more offers.
    pub(crate) async fn retire(&self) {
        let farewell = async {
            if self.view().await?.is_some_and(|prover| prover.slots > 0) {
                self.signer.announce(0, self.worker.systems()).await?;
            }
            Ok::<_, Error>(())
        };
        if timeout(FAREWELL, farewell).await != Ok(Ok(())) {
            tracing::warn!("could not tell the market that this prover is leaving");
        }
    }

    /// Returns how much stake is still missing.
    async fn mend(&self) -> Result<Amount, Error> {
        let topped_up = self.top_up().await;
        let prover = self.view().await?;
        let shortfall = match topped_up {
            // Only a first announcement needs the stake.
            Err(error) if error.is(RefusalCode::OutOfSpace) && prover.is_some() => {
                self.config.stake_target.unwrap_or_default()
            }
            answer => answer?,
        };
        if prover.as_ref().is_some_and(|prover| prover.standing == Standing::ShortOfStake) {
            tracing::info!("no offers will come until there is more free stake");
        }
        if !self.is_announced(prover.as_ref()) {
            let (slots, systems) = (self.config.slots, self.worker.systems());
            self.signer.announce(slots, systems.clone()).await?;
            tracing::info!(slots, ?systems, "announced");
        }
        Ok(shortfall)
    }

    async fn top_up(&self) -> Result<Amount, Error> {
        let Some(target) = self.config.stake_target else { return Ok(Amount::ZERO) };
        let account = self.signer.client().account(self.signer.account()).await?;
        let shortfall = target.saturating_sub(account.stake);
        let staked = match self.stake(shortfall.min(account.balance)).await? {
            Some(staked) => Some(staked),
            // The owner spent the balance meanwhile, or has given so many orders that this has a fee.
            None => {
                let fee = self.signer.client().genesis().await?.rules.order_fee;
                self.stake(shortfall.min(account.balance.saturating_sub(fee))).await?
            }
        };
        Ok(shortfall - staked.unwrap_or_default())
    }

    /// Gives back the `amount`, unless the balance did not cover it.
    async fn stake(&self, amount: Amount) -> Result<Option<Amount>, Error> {
        if amount > Amount::ZERO {
            match self.signer.order(Instruction::Stake(amount)).await {
                Ok(()) => tracing::info!(%amount, "staked"),
                Err(error) if error.is(RefusalCode::InsufficientFunds) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        Ok(Some(amount))
    }

    async fn view(&self) -> Result<Option<ProverView>, Error> {
        self.signer.client().prover(self.signer.account()).await
    }
}
