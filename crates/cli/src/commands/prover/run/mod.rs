//! `coppice prover run`

mod last_network;
mod name;
mod reporter;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coppice_prover::{Caution, Config, Daemon, DaemonError, HonestExecutor, until_answered};
use serde_json::json;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use self::last_network::LastNetwork;
use self::name::Name;
use self::reporter::Reporter;
use super::settings::{FileOption, Settings, WorkOptions};
use crate::failure::Outcome;
use crate::metrics;
use crate::options::SignerOptions;
use crate::output::Output;
use crate::runtime::StopSignals;

/// How often to ask why there is no work: for a probe, and for the log alone.
const WATCHED_INTERVAL: Duration = Duration::from_secs(2);
const USUAL_INTERVAL: Duration = Duration::from_secs(20);
/// The folder in a daemon's home for the inputs of its leases.
const INPUTS: &str = "inputs";
/// With the first, a port for each of 64 daemons on one host.
const SPARE_METRICS_PORTS: u16 = 63;

const EXAMPLES: &str = "\
It reads the config file of `coppice prover init`, if there is one. Flags and variables override it.
With neither, it holds one job at a time, and leaves its stake as it is.

Any number of daemons may work for one account, on one host or on many. Each gets its own jobs.

On SIGTERM or Ctrl-C it takes no more jobs, and finishes those that it holds. At a second signal it
gives back the jobs for which that is still free, and stops within seconds. It waits out any outage
of the network, also as it starts.

Examples:
  coppice prover run --stake 5000000 --slots 4 --max-at-risk 200000
  coppice prover run --backend 'plonky2=coppice-plonky2 --threads 4'
  coppice prover run --machine gpu-7
  coppice prover run --account hot --owner 0x5aAe.. --rpc-url https://oak:7400,https://ash:7400";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    file: FileOption,
    #[command(flatten)]
    work: WorkOptions,
    #[command(flatten)]
    signing: SignerOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let explain = arguments.file.explainer(&arguments.signing.keystore);
    prove(arguments, output).await.map_err(explain)
}

async fn prove(Arguments { file, work, mut signing }: Arguments, output: Output) -> Outcome {
    // One config file serves every daemon of a host, so its port is only the first of several.
    let spare_ports = if work.metrics_listen.is_some() { 0 } else { SPARE_METRICS_PORTS };
    let settings = work.over(file.load(&signing.keystore)?);
    let Settings { keystore, owner, rpc_url, network, stake, max_at_risk, .. } = &settings;
    signing.network.fall_back_on(rpc_url, *network);
    let key = signing.keystore.unlock_at(&signing.keystore.path_or(keystore.as_deref())?)?;
    let home = signing.network.notes_home();
    let has_run_before = [last_network::NOTES, INPUTS].iter().any(|it| home.join(it).exists());
    let last_network = LastNetwork::at(&home, signing.network.urls());
    signing.network.resume(last_network.read());
    let signer = signing.signer_with(key, *owner)?.with_conditions(settings.conditions()?);
    let (account, client) = (signer.account(), signer.client().clone());
    let (mut signals, slots) = (StopSignals::listen_as_daemon()?, settings.slots.unwrap_or(1));
    let reporter = Arc::new(Reporter::default());
    let start = async {
        let genesis = until_answered(|| client.genesis()).await?;
        last_network.note(genesis.id());
        tokio::spawn(client.clone().follow_membership());
        let catalog = until_answered(|| settings.catalog(&client)).await?;
        Outcome::Ok(match settings.machine {
            Some(machine) => (genesis, catalog, Name::given(account, machine)?),
            None => (genesis, catalog, Name::at_start(&client, account, &home).await?),
        })
    };
    let shutdown = CancellationToken::new();
    let Some(started) = start_unless_signalled(start, &mut signals, &shutdown).await else {
        if has_run_before {
            return Err(DaemonError::Unanswered.into());
        }
        return sign_off("before the network answered", &reporter, output);
    };
    let (genesis, catalog, mut name) = started?;
    let interval = serve_metrics(&settings, spare_ports, &reporter).await?;

    let systems = settings.systems(&catalog)?;
    reporter.watch(&systems);
    let executor = Arc::new(HonestExecutor::new(systems));
    loop {
        let (machine, network) = (name.machine, genesis.id());
        let text = format!("Proving for {account} as {machine} on {}. Ctrl-C stops.", genesis.name);
        let start =
            json!({ "account": account, "machine": machine, "network": network, "slots": slots });
        output.print_event(&start, text);
        let signer = signer.clone().on_machine(machine);
        let watch = reporter.keep_up(&client, signer.machine(), interval);
        let inputs = format!("{INPUTS}/{network}/{account}-{machine}");
        let daemon = Daemon::new(signer, executor.clone(), Config { slots, stake_target: *stake })
            .with_caution(Caution { max_at_risk: *max_at_risk, paces: settings.paces.clone() })
            .keeping_inputs_in(home.join(inputs))
            .observed_by(reporter.clone());
        let ended = tokio::select! {
            ended = work_until_signalled(daemon, &mut signals, &shutdown) => ended?,
            never = watch => match never {},
        };
        match ended {
            Err(DaemonError::NameTaken)
                if settings.machine.is_none() && !shutdown.is_cancelled() =>
            {
                tracing::warn!(%machine, "a daemon on a host like this one has taken the name");
                tokio::select! {
                    other = name.give_way(&client, account, &home) => name = other?,
                    () = signals.next() => break,
                }
            }
            ended => break ended?,
        }
    }
    sign_off("with no lease open", &reporter, output)
}

/// Serves the metrics, if the `settings` name a port. Gives the interval at which to refresh the report.
async fn serve_metrics(
    settings: &Settings,
    spare_ports: u16,
    reporter: &Arc<Reporter>,
) -> Outcome<Duration> {
    let Some(address) = settings.metrics_listen else { return Ok(USUAL_INTERVAL) };
    let listener = metrics::listen(address, spare_ports).await?;
    tokio::spawn(coppice_telemetry::serve(listener, reporter.clone()));
    Ok(WATCHED_INTERVAL)
}

fn sign_off(how: &str, reporter: &Reporter, output: Output) -> Outcome {
    let (earned, lost) = reporter.summary();
    let text = format!("Stopped {how}. This run earned {earned}, and lost {lost}.");
    output.print_event(&json!({ "earned": earned, "lost": lost }), text);
    Ok(())
}

/// A signal leaves the `start` a little time, since an earlier run may have left leases to finish.
async fn start_unless_signalled<T>(
    start: impl Future<Output = T>,
    signals: &mut StopSignals,
    shutdown: &CancellationToken,
) -> Option<T> {
    let stop = async {
        signals.next().await;
        shutdown.cancel();
        _ = timeout(Daemon::STOP_PATIENCE, signals.next()).await;
    };
    tokio::select! {
        started = start => Some(started),
        () = stop => None,
    }
}

async fn work_until_signalled(
    daemon: Daemon,
    signals: &mut StopSignals,
    shutdown: &CancellationToken,
) -> Outcome<Result<(), DaemonError>> {
    let interrupted = CancellationToken::new();
    let mut daemon = pin!(daemon.interrupted_by(interrupted.clone()).run(shutdown.clone()));
    loop {
        tokio::select! {
            ended = &mut daemon => return Ok(ended),
            () = signals.next() => {}
        }
        if shutdown.is_cancelled() {
            interrupted.cancel();
        } else {
            tracing::info!("finishing the leases in hand; signal again to stop sooner");
            shutdown.cancel();
        }
    }
}
