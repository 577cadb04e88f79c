//! A daemon's life: start, work, drain.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coppice_client::Signer;
use coppice_market::Amount;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::config::Config;
use crate::error::DaemonError;
use crate::input_cache::InputCache;
use crate::risk_policy::RiskPolicy;
use crate::session::Session;
use crate::upkeep::{self, StakeCap, Upkeep};
use crate::{Caution, Executor, Observer};

/// How long after a stop offers are taken at most. A farewell across continents takes less.
const GRACE: Duration = Duration::from_secs(2);

/// One machine of a prover. It is a single future with a task for each job, so thousands fit in a process.
#[must_use]
pub struct Daemon {
    signer: Signer,
    executor: Arc<dyn Executor>,
    config: Config,
    observer: Option<Arc<dyn Observer>>,
    caution: Option<Caution>,
    stake_cap: Option<StakeCap>,
    input_folder: Option<PathBuf>,
    interrupted: CancellationToken,
}

impl Daemon {
    /// How long a daemon that is leaving waits to learn of its leases. It outlasts three frozen gateways.
    pub const STOP_PATIENCE: Duration = Duration::from_secs(20);

    /// The [instance](coppice_market::Announcement::instance) that takes a name only to stop its daemon.
    pub const DRAINED: u64 = upkeep::DRAINED;

    /// A daemon that works for `signer`'s account, with its own key or its hot key. Daemons
    /// that share an account each need a name: see [`Signer::on_machine`].
    pub fn new(signer: Signer, executor: Arc<dyn Executor>, config: Config) -> Self {
        let signer = signer.with_new_instance().with_capabilities(executor.capabilities());
        Self {
            signer,
            executor,
            config,
            observer: None,
            caution: None,
            stake_cap: None,
            input_folder: None,
            interrupted: CancellationToken::new(),
        }
    }

    /// Has it pass on offers that it would not finish, or that would put too much at risk.
    pub fn with_caution(self, caution: Caution) -> Self {
        Self { caution: Some(caution), ..self }
    }

    /// Has it top its stake up to no more than `most`, until `lifted` is cancelled.
    pub fn staking_at_most(self, most: Amount, lifted: CancellationToken) -> Self {
        Self { stake_cap: Some(StakeCap { most, lifted }), ..self }
    }

    /// Has it keep large inputs in `folder` while their lease lasts, for a run that follows a crash.
    /// It deletes whatever else is there.
    pub fn keeping_inputs_in(self, folder: PathBuf) -> Self {
        Self { input_folder: Some(folder), ..self }
    }

    /// Shows `observer` every step of every lease.
    pub fn observed_by(self, observer: Arc<dyn Observer>) -> Self {
        Self { observer: Some(observer), ..self }
    }

    /// Cuts a shutdown short once `interrupted` is cancelled. The daemon then gives back the jobs
    /// for which that is still free, and leaves the other leases to its next run.
    pub fn interrupted_by(self, interrupted: CancellationToken) -> Self {
        Self { interrupted, ..self }
    }

    /// Works until `shutdown` is cancelled or its machine is [drained](Self::DRAINED), then finishes the leases that it holds.
    ///
    /// Dropping the future instead is a crash. The next run finds the leases again.
    pub async fn run(self, shutdown: CancellationToken) -> Result<(), DaemonError> {
        let Self {
            signer,
            executor,
            config,
            observer,
            caution,
            stake_cap,
            input_folder,
            interrupted,
        } = self;
        if config.stake_target.is_some() && !signer.is_owner() {
            return Err(DaemonError::HotKeyCannotStake);
        }
        executor.set_slots(config.slots);
        let upkeep =
            Upkeep::new(signer.clone(), config, executor.clone()).with_stake_cap(stake_cap);
        let draining = CancellationToken::new();

        // A drain or a refusal ends the upkeep as a shutdown would, since the leases are still worth finishing.
        let keep_up = async {
            let ending = shutdown.run_until_cancelled(upkeep.run()).await;
            // An offer that the market makes before it hears of the stop is still taken, or it would be a miss.
            let is_in_service = ending.is_none() && upkeep.has_had_name();
            let mut retire = pin!(upkeep.retire());
            let has_retired = is_in_service && timeout(GRACE, &mut retire).await.is_ok();
            draining.cancel();
            if !has_retired {
                retire.await;
            }
            if ending == Some(Ok(())) {
                tracing::info!("it was drained");
            }
            Ok(ending.and_then(Result::err))
        };
        let risk_policy = caution.map(RiskPolicy::new);
        let input_cache = match input_folder {
            Some(folder) => Some(Arc::new(InputCache::open(folder).await)),
            None => None,
        };
        let session = Session::new(
            signer,
            executor,
            observer,
            risk_policy,
            input_cache,
            &upkeep,
            config.slots,
        );
        let (refusal, interruption) =
            tokio::try_join!(keep_up, session.run(&draining, &interrupted))?;
        refusal.or(interruption).map_or(Ok(()), Err)
    }
}
