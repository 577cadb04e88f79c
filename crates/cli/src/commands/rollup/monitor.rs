//! `coppice rollup monitor`

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use coppice_client::{Client, Error};
use coppice_proof::RollupName;
use coppice_telemetry::{Monitored, Scrape};
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::health::Health;
use crate::failure::Outcome;
use crate::metrics;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::runtime::{StopSignals, ignore_hangups};

const READ_INTERVAL: Duration = Duration::from_secs(2);
/// After this long with no answer, the last reading is withdrawn. No alert rests on stale figures.
const READ_TIMEOUT: Duration = Duration::from_secs(15);

const EXAMPLES: &str = "\
It serves what `coppice rollup check` looks at, until it is stopped. It needs no key, and waits out
any outage. deploy/prometheus/rollup-alerts.yml has rules for its metrics.

Example:
  coppice rollup monitor heron --metrics-listen 127.0.0.1:7700";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup
    name: RollupName,
    /// Serve /healthz, /readyz and /metrics here
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7700")]
    metrics_listen: SocketAddr,
    #[command(flatten)]
    network: NetworkOptions,
}

struct Monitor {
    rollup: RollupName,
    /// The latest reading, or why there is none.
    health: Mutex<Result<Health, String>>,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { name, metrics_listen, network } = arguments;
    ignore_hangups()?;
    let (client, mut signals) = (network.lasting_client()?, StopSignals::listen()?);
    let listener = metrics::listen(metrics_listen, 0).await?;
    let url = format!("http://{}/metrics", listener.local_addr().unwrap_or(metrics_listen));
    let text = format!("The metrics of {name} are at {url}");
    output.print_event(&json!({ "rollup": name, "metrics": url }), text);
    let monitor =
        Arc::new(Monitor { rollup: name, health: Mutex::new(Err("it is starting".into())) });
    tokio::spawn(coppice_telemetry::serve(listener, monitor.clone()));
    tokio::select! {
        () = signals.next() => Ok(()),
        never = monitor.keep_up(&client) => match never {},
    }
}

impl Monitor {
    async fn keep_up(&self, client: &Client) -> std::convert::Infallible {
        loop {
            let health = match timeout(READ_TIMEOUT, Health::read(client, self.rollup)).await {
                Ok(read) => read.map_err(|error: Error| error.to_string()),
                Err(_) => Err("no coordinator has answered lately".into()),
            };
            *self.health.lock() = health;
            sleep(READ_INTERVAL).await;
        }
    }
}

impl Monitored for Monitor {
    fn readiness(&self) -> Result<(), String> {
        self.health.lock().as_ref().map(drop).map_err(String::clone)
    }

    fn measure(&self, scrape: &mut Scrape) {
        let health = self.health.lock();
        let is_readable = [(self.rollup, u8::from(health.is_ok()).into())];
        scrape.gauges("coppice_rollup_readable", "The network tells of it", "rollup", is_readable);
        health.iter().for_each(|health| health.measure(scrape));
    }
}
