//! A daemon's work on one network.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use coppice_client::{Client, Signer};
use coppice_market::{Amount, Conditions};
use coppice_proof::Address;
use coppice_protocol::{GenesisFile, Key};
use coppice_prover::{Caution, Config, Daemon, DaemonError, HonestExecutor, until_answered};
use serde_json::json;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::name::Name;
use super::reporter::Reporter;
use crate::commands::prover::awaited::{Requirements, start_when_added};
use crate::commands::prover::settings::Settings;
use crate::failure::Outcome;
use crate::output::Output;

/// The folder in a daemon's home for the inputs of its leases.
const INPUTS: &str = "inputs";

/// The two steps of a stop: see [`Daemon::run`] and [`Daemon::interrupted_by`].
#[derive(Default)]
pub(super) struct Stop {
    pub(super) shutdown: CancellationToken,
    pub(super) interrupted: CancellationToken,
}

impl Stop {
    /// One that follows this, and can also be begun by itself.
    pub(super) fn with_own_shutdown(&self) -> Stop {
        Stop { shutdown: self.shutdown.child_token(), interrupted: self.interrupted.clone() }
    }

    /// A stop leaves a `start` a little time. An earlier run may have left leases, even if this home is empty.
    pub(super) async fn allow<T>(&self, start: impl Future<Output = T>) -> Result<T, DaemonError> {
        let patience = async {
            self.shutdown.cancelled().await;
            _ = timeout(Daemon::STOP_PATIENCE, self.interrupted.cancelled()).await;
        };
        tokio::select! {
            started = start => Ok(started),
            () = patience => Err(DaemonError::Unanswered),
        }
    }
}

/// What holds on a network that no URL has named yet.
pub(super) struct Proviso {
    /// No more is staked than the owner has chosen to stake there before.
    pub(super) most_stake: Amount,
    /// Cancelled once the URLs name that network.
    pub(super) lifted: CancellationToken,
}

pub(super) struct Shift {
    pub(super) settings: Settings,
    pub(super) account: Address,
    pub(super) key: Key,
    pub(super) conditions: Conditions,
    pub(super) home: PathBuf,
    pub(super) reporter: Arc<Reporter>,
    /// How often the report is refreshed.
    pub(super) interval: Duration,
    pub(super) output: Output,
}

impl Shift {
    /// Succeeds only once it has been stopped or drained, and has no job in hand.
    pub(super) async fn work(
        &self,
        client: &Client,
        proviso: Option<&Proviso>,
        stop: &Stop,
    ) -> Outcome {
        let &Shift { ref settings, account, ref home, .. } = self;
        let start = async {
            let genesis = until_answered(|| client.genesis()).await?;
            let following =
                AbortOnDropHandle::new(tokio::spawn(client.clone().follow_membership()));
            let required = until_answered(|| Requirements::read(settings, client)).await?;
            let name = match settings.machine {
                Some(machine) => Name::given(account, machine)?,
                None => Name::at_start(client, account, home, settings).await?,
            };
            Outcome::Ok((genesis, required, name, following))
        };
        let (genesis, Requirements { catalog, awaited }, name, _following) =
            stop.allow(start).await??;
        let systems = settings.systems(&catalog, |name| !awaited.contains(&name))?;
        self.reporter.watch(&systems);
        let executor = Arc::new(HonestExecutor::new(systems));
        let take_up = |more| self.reporter.watch(&executor.take_up(&more));
        tokio::select! {
            ended = Box::pin(self.prove(client, &genesis, &executor, name, proviso, stop)) => ended,
            Err(failure) = start_when_added(awaited, settings, client, take_up) => Err(failure),
        }
    }

    async fn prove(
        &self,
        client: &Client,
        genesis: &GenesisFile,
        executor: &Arc<HonestExecutor>,
        mut name: Name,
        proviso: Option<&Proviso>,
        stop: &Stop,
    ) -> Outcome {
        let &Shift { ref settings, account, ref home, ref reporter, .. } = self;
        let slots = settings.slots.unwrap_or(1);
        reporter.set_slots(slots);
        let signer = Signer::with_hot_key(client.clone(), account, self.key.clone());
        let signer = signer.with_conditions(self.conditions.clone());
        let caution = Caution { max_at_risk: settings.max_at_risk, paces: settings.all_paces() };
        loop {
            let (machine, network) = (name.machine, genesis.id());
            let text =
                format!("Proving for {account} as {machine} on {}. Ctrl-C stops.", genesis.name);
            let start = json!({ "account": account, "machine": machine, "network": network, "slots": slots });
            self.output.print_event(&start, text);
            let signer = signer.clone().on_machine(machine);
            let query = signer.machine();
            let watch = reporter.keep_up(client, query, self.interval);
            let config = Config { slots, stake_target: settings.stake };
            let mut daemon = Daemon::new(signer, executor.clone(), config)
                .with_caution(caution.clone())
                .keeping_inputs_in(home.join(format!("{INPUTS}/{network}/{account}-{machine}")))
                .observed_by(reporter.clone())
                .interrupted_by(stop.interrupted.clone());
            if let Some(Proviso { most_stake, lifted }) = proviso {
                daemon = daemon.staking_at_most(*most_stake, lifted.clone());
            }
            let ended = tokio::select! {
                ended = Box::pin(daemon.run(stop.shutdown.clone())) => ended,
                never = watch => match never {},
            };
            if ended != Err(DaemonError::NameTaken)
                || settings.machine.is_some()
                || stop.shutdown.is_cancelled()
            {
                ended?;
                reporter.note_stop(client, query).await;
                return Ok(());
            }
            tracing::warn!(%machine, "a daemon on a host like this one has taken the name");
            match stop
                .shutdown
                .run_until_cancelled(name.give_way(client, account, home, settings))
                .await
            {
                Some(other) => name = other?,
                None => return Ok(()),
            }
        }
    }
}
