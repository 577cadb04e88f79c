//! One prover's machine, from when it joins to when it has its stake back.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use coppice_client::{Client, Dial, Signer};
use coppice_market::{Amount, Instruction};
use coppice_protocol::GenesisFile;
use coppice_prover::{Config, Daemon};
use rand::Rng;
use tokio_util::sync::CancellationToken;

use super::actor::{Actor, Understatement};
use super::channel::Troupe;
use crate::cast::{Prover, Visit};
use crate::history::Fact;
use crate::live::network::Uplink;
use crate::live::{Recorder, Stage, prover_key};

/// How often one that has left asks again for what is still bonded or unbonding.
const ASKING_INTERVAL: Duration = Duration::from_secs(15);

pub(super) struct Life {
    pub(super) prover: Prover,
    pub(super) troupe: Arc<Troupe>,
    pub(super) dialer: Arc<dyn Dial>,
    /// What the dialer goes through, if that can fall silent.
    pub(super) uplink: Option<Uplink>,
    pub(super) understatement: Option<Understatement>,
    pub(super) recorder: Recorder,
}

/// The whole life of one of the cast's provers, to be lived in this process.
pub fn life_of(
    prover: &Prover,
    stage: &Stage,
    genesis: &GenesisFile,
    dialer: Arc<dyn Dial>,
    understatement: Option<Understatement>,
    recorder: Recorder,
) -> impl Future<Output = Result<()>> + use<> {
    let troupe = Arc::new(Troupe::empty(stage, genesis));
    Life { prover: prover.clone(), troupe, dialer, uplink: None, understatement, recorder }.live()
}

impl Life {
    pub(super) async fn live(self) -> Result<()> {
        let (clock, group) = (self.recorder.clock, &self.prover.group);
        let address = prover_key(self.troupe.seed, self.prover.owner).address();
        let actor = Actor::new(&self.prover, address, &self.troupe, self.recorder.clone());
        let actor = Arc::new(actor.misled_by(self.understatement.clone()));
        let joined = Fact::Joined { prover: address, group: group.name.clone() };
        let mut joined = self.prover.is_first().then_some(joined);
        for visit in self.prover.visits() {
            // Those who are there from the start use the lead time to stake and connect.
            if !visit.from.is_zero() {
                clock.sleep_until(visit.from).await;
            }
            joined.take().into_iter().for_each(|fact| self.recorder.record(fact));
            self.visit(visit, &actor).await?;
        }
        if let Some(leave) = group.leave.filter(|_| self.prover.is_first()) {
            clock.sleep_until(leave).await;
            self.take_stake_back(self.signer(leave)?).await?;
        }
        Ok(())
    }

    /// Runs a fresh daemon, which knows nothing of the last visit, and pulls its plug.
    async fn visit(&self, visit: Visit, actor: &Arc<Actor>) -> Result<()> {
        let clock = self.recorder.clock;
        let config = Config {
            slots: self.prover.group.slots.into(),
            stake_target: Some(self.troupe.stake_of(&self.prover)),
        };
        let signer = self.signer(visit.from)?.with_conditions(self.prover.group.conditions());
        let daemon = Daemon::new(signer, actor.clone(), config).observed_by(actor.clone());
        let work = async {
            // A prover that cannot work, say for want of stake, is part of the story.
            if let Err(error) = daemon.run(CancellationToken::new()).await {
                tracing::warn!(prover = self.prover.number, %error, "the daemon gave up");
            }
            pending().await
        };
        let vanish = async {
            match visit.until {
                Some(until) => clock.sleep_until(until).await,
                None => pending().await,
            }
            self.uplink.iter().for_each(Uplink::fall_silent);
        };
        tokio::select! {
            () = work => {}
            () = vanish => {}
        }
        Ok(())
    }

    /// Unbonds and withdraws whatever it can, as its abandoned leases settle.
    async fn take_stake_back(&self, signer: Signer) -> Result<()> {
        loop {
            let account = signer.client().account(signer.account()).await?;
            let free = account.stake.saturating_sub(account.bonded);
            let instruction = if free > Amount::ZERO {
                Instruction::Unbond(free)
            } else if account.stake + account.unbonding > Amount::ZERO {
                Instruction::Withdraw(account.unbonding)
            } else {
                return Ok(());
            };
            if let Err(error) = signer.order(instruction).await {
                tracing::debug!(prover = self.prover.number, %error, "the stake is not free yet");
            }
            tokio::time::sleep(self.recorder.clock.real(ASKING_INTERVAL)).await;
        }
    }

    /// Each of a prover's clients has its own `start`, and so its own ids for its orders.
    fn signer(&self, start: Duration) -> Result<Signer> {
        let order_ids = self.prover.draws(&format!("order ids from {start:?}")).random();
        let client = Client::builder(&self.troupe.urls).trusting_one().network(self.troupe.network);
        let client = client.patience(Duration::MAX).seed(self.prover.number.into());
        let client = client.order_id_seed(order_ids).dialer(self.dialer.clone()).build()?;
        let key = prover_key(self.troupe.seed, self.prover.owner);
        Ok(Signer::new(client, key).on_machine(self.prover.machine()))
    }
}
