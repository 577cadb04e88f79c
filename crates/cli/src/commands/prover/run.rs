//! `coppice prover run`

use std::pin::pin;
use std::sync::Arc;

use coppice_backend::Purpose;
use coppice_market::{Amount, LeaseId, LeaseOutcome};
use coppice_proof::{StandIn, SystemName};
use coppice_prover::{Config, Daemon, HonestWorker, Observer, Step};
use serde_json::json;
use tokio_util::sync::CancellationToken;

use crate::failure::{Exit, Failure, Outcome};
use crate::options::{BackendOptions, SignerOptions};
use crate::output::Output;
use crate::runtime::StopSignals;

const EXAMPLES: &str = "\
On SIGTERM or Ctrl-C it takes no more jobs, and finishes those that it holds. A second signal stops
it at once. Once it has started, it waits out any outage of the network.

Examples:
  coppice prover run --stake 5000000 --slots 4
  coppice prover run --backend 'plonky2=coppice-plonky2 --threads 4'
  coppice prover run --account hot --owner 0x5aAe.. --rpc-url https://oak:7400,https://ash:7400";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// How many jobs to hold at once; each takes one core
    #[arg(long, env = "COPPICE_SLOTS", value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    slots: u32,
    /// Keep the stake topped up to this amount, out of the balance [default: leave it as it is]
    #[arg(long, env = "COPPICE_STAKE", value_name = "AMOUNT")]
    stake: Option<Amount>,
    #[command(flatten)]
    signing: SignerOptions,
    #[command(flatten)]
    backends: BackendOptions,
    /// Do the stand-in's jobs as well as the backends' [default: only if there is no backend]
    #[arg(long, env = "COPPICE_STAND_IN")]
    stand_in: bool,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { slots, stake, signing, backends, stand_in } = arguments;
    let signer = signing.signer()?;
    let (account, genesis) = (signer.account(), signer.client().genesis().await?);
    tokio::spawn(signer.client().clone().follow_membership());
    let mut signals = StopSignals::listen()?;
    let text = format!("Proving for {account} on {}. Ctrl-C stops.", genesis.name);
    output.print(&json!({ "account": account, "network": genesis.id(), "slots": slots }), text);

    let programs = backends.programs();
    let is_wanted = |name: SystemName| match name.as_str() {
        StandIn::NAME => stand_in || programs.is_empty(),
        _ => programs.contains_key(&name),
    };
    let systems = genesis.start_systems(&programs, Purpose::Prove)?.only(is_wanted);
    let worker = Arc::new(HonestWorker::new(systems));
    let shutdown = CancellationToken::new();
    let daemon = Daemon::new(signer, worker, Config { slots, stake_target: stake });
    let mut daemon = pin!(daemon.observed_by(Arc::new(Diary)).run(shutdown.clone()));
    loop {
        tokio::select! {
            ended = &mut daemon => return Ok(ended?),
            () = signals.next() => {}
        }
        if shutdown.is_cancelled() {
            let advice = "stopped with leases open; start again before they expire";
            return Err(Failure::new(Exit::Failed, "interrupted", advice));
        }
        tracing::info!("finishing the leases in hand; signal again to abandon them");
        shutdown.cancel();
    }
}

/// Logs what each lease earned or cost.
struct Diary;

impl Observer for Diary {
    fn observe(&self, lease: LeaseId, step: Step<'_>) {
        match step {
            Step::Ended(outcome @ (LeaseOutcome::Expired { .. } | LeaseOutcome::Forged { .. })) => {
                tracing::warn!(%lease, "{outcome}; `coppice ledger slash {lease}` shows why");
            }
            Step::Ended(outcome) => tracing::info!(%lease, "{outcome}"),
            _ => {}
        }
    }
}
