//! `coppice prover run`

mod last_network;
mod name;
mod reporter;
mod shift;
mod usage;

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use coppice_client::{Client, Error};
use coppice_market::RefusalCode;
use coppice_prover::until_answered;
use futures::FutureExt;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::last_network::LastNetwork;
use self::reporter::Reporter;
use self::shift::{Proviso, Shift, Stop};
use super::settings::{FileOption, Settings, WorkOptions};
use crate::failure::Outcome;
use crate::metrics;
use crate::options::{NetworkOptions, SignerOptions};
use crate::output::Output;
use crate::runtime::{StopSignals, ignore_hangups};

/// How often to ask why there is no work: for a probe, and for the log alone.
const WATCHED_INTERVAL: Duration = Duration::from_secs(2);
const USUAL_INTERVAL: Duration = Duration::from_secs(20);
/// The URLs have this long to name their network, before the daemon looks for its leases without them.
const WAIT_FOR_URLS: Duration = Duration::from_secs(1);
/// How often a daemon that has found no GPU looks again.
const GPU_INTERVAL: Duration = Duration::from_secs(1);
/// Signals within this time ask for one stop. A signal to a whole group of processes comes twice if a
/// container's first process or a wrapper passes it on.
const ONE_STOP: Duration = Duration::from_millis(500);
/// With the first, a port for each of 64 daemons on one host.
const SPARE_METRICS_PORTS: u16 = 63;

const EXAMPLES: &str = "\
It reads the config file of `coppice prover init`, if there is one. Flags and variables override it.
With neither, it holds one job at a time, and leaves its stake as it is.

Any number of daemons may work for one account, on one host or on many. Each gets its own jobs.

On SIGTERM or Ctrl-C it takes no more jobs, and finishes those that it holds. At a second signal it
gives back the jobs for which that is still free, and stops within seconds. It waits out any outage
of the network, also as it starts, and waits for GPUs that are not ready yet.

Examples:
  coppice prover run --stake 5000000 --slots 4 --max-at-risk 200000
  coppice prover run --backend 'plonky2=coppice-plonky2 --threads 4'
  coppice prover run --gpus --backend openvm=coppice-openvm
  coppice prover run --machine gpu-7
  coppice prover run --account hot --owner 0x5aAe.. --rpc-url https://0xfB69..@oak:7400,https://0xdbF0..@ash:7400";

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
    ignore_hangups()?;
    // One config file serves every daemon of a host, so its port is only the first of several.
    let spare_ports = if work.metrics_listen.is_some() { 0 } else { SPARE_METRICS_PORTS };
    let mut settings = work.over(file.load(&signing.keystore)?);
    settings.check_gpus_have_a_backend()?;
    let Settings { keystore, owner, rpc_url, network, .. } = &settings;
    signing.network.fall_back_on(rpc_url, *network);
    signing.network.trust_one();
    let key = signing.keystore.unlock_at(&signing.keystore.path_or(keystore.as_deref())?)?;
    let account = signing.owner_or(*owner)?.unwrap_or(key.address());
    let (client, conditions) = (signing.network.client_that_stays()?, settings.conditions()?);
    let (mut signals, reporter) = (StopSignals::listen()?, Arc::<Reporter>::default());
    let (home, stop) = (signing.network.notes_home(), Stop::default());
    let interval = serve_metrics(&settings, spare_ports, &reporter).await?;
    let work = async {
        if settings.gpus {
            stop.allow(wait_for_gpus(&mut settings, &reporter)).await?;
        }
        let reporter = Arc::clone(&reporter);
        let shift = Shift { settings, account, key, conditions, home, reporter, interval, output };
        work_where_the_urls_lead(&shift, &client, &signing.network, &stop).await
    };
    tokio::select! {
        ended = Box::pin(work) => ended?,
        never = heed(async || signals.next().await, &stop) => match never {},
    }
    let (summary, text) = reporter.summary();
    output.print_event(&summary, text);
    Ok(())
}

/// A driver may load after the daemon has started, and leases of an earlier run may be waiting.
async fn wait_for_gpus(settings: &mut Settings, reporter: &Reporter) {
    loop {
        match settings.find_gpus().await {
            Ok(jobs) => {
                settings.slots = settings.slots.or(jobs);
                return reporter.waits_for_gpus(None);
            }
            Err(failure) => reporter.waits_for_gpus(Some(failure.message)),
        }
        sleep(GPU_INTERVAL).await;
    }
}

/// While the URLs are silent it works on its last network, where leases may be running out. But the
/// URLs may serve another network by now. So it stakes no more than before until they answer, and then
/// follows them.
async fn work_where_the_urls_lead(
    shift: &Shift,
    client: &Client,
    options: &NetworkOptions,
    stop: &Stop,
) -> Outcome {
    let (last_network, stake) = (LastNetwork::of(shift.account, options), shift.settings.stake);
    let named = async {
        let network = until_answered(|| client.network()).await?;
        last_network.clone().note(network, stake.unwrap_or_default());
        Ok::<_, Error>(network)
    };
    let named = named.shared();
    let guess = async {
        sleep(WAIT_FOR_URLS).await;
        tracing::warn!("no answer yet from {}", options.urls().join(", "));
        let guess = last_network.find(options).await;
        (last_network.earlier_stake(&guess).await, guess)
    };
    let first = async {
        tokio::select! {
            biased;
            _ = named.clone() => None,
            guess = guess => Some(guess),
        }
    };
    let Some((most_stake, guess)) = stop.allow(first).await? else {
        return shift.work(client, None, stop).await;
    };

    let (guessed, early) = (guess.network().await?, stop.with_own_shutdown());
    tracing::warn!(%most_stake, "working on the network {guessed} until a URL answers");
    let proviso = Proviso { most_stake, lifted: CancellationToken::new() };
    let mut work = Box::pin(shift.work(&guess, Some(&proviso), &early));
    let ended = tokio::select! {
        ended = &mut work => ended,
        named = named.clone() => {
            if named == Ok(guessed) {
                proviso.lifted.cancel();
            } else {
                early.shutdown.cancel();
            }
            work.await
        }
    };
    let is_drained = ended.is_ok() && !early.shutdown.is_cancelled();
    if let Err(failure) = ended {
        // It goes on only if the URLs lead elsewhere, or if their answer would let it stake enough.
        let is_held_back = stake > Some(most_stake)
            && failure.code == <&str>::from(RefusalCode::InsufficientStake);
        let may_go_on = is_held_back || early.shutdown.is_cancelled();
        if !may_go_on || failure.code == name::IN_USE || stop.shutdown.is_cancelled() {
            return Err(failure);
        }
        tracing::warn!("left the network {guessed}: {}", failure.message);
    }
    if stop.shutdown.is_cancelled() || is_drained {
        return Ok(());
    }
    let client = options.builder().network(stop.allow(named).await??).build()?;
    shift.work(&client, None, stop).await
}

async fn heed(mut signal: impl AsyncFnMut(), stop: &Stop) -> Infallible {
    signal().await;
    tracing::info!("finishing the leases in hand");
    stop.shutdown.cancel();
    let copies = async {
        loop {
            signal().await;
        }
    };
    _ = timeout(ONE_STOP, copies).await;
    tracing::info!("signal again to stop sooner");
    signal().await;
    stop.interrupted.cancel();
    pending().await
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_signal_that_is_passed_on_is_one_stop_and_a_later_one_hurries_it() {
        for (pauses, is_interrupted) in [(&[0, 5][..], false), (&[0, 5, 1_000][..], true)] {
            let (stop, mut pauses) = (Stop::default(), pauses.iter().peekable());
            let signal = async || {
                let Some(&&pause) = pauses.peek() else { return pending().await };
                sleep(Duration::from_millis(pause)).await;
                pauses.next();
            };
            _ = timeout(Duration::from_mins(1), heed(signal, &stop)).await;
            assert!(stop.shutdown.is_cancelled());
            assert_eq!(stop.interrupted.is_cancelled(), is_interrupted);
        }
    }
}
