//! What the coordinators and workers spend, by their own `/metrics`. So it is the same on one machine as on many.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use coppice_client::Client;
use coppice_protocol::{GenesisFile, tcp};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::history::Fact;
use crate::live::Recorder;

/// A process that is killed takes at most this much of its spending with it.
const INTERVAL: Duration = Duration::from_secs(2);
/// One that is frozen or cut off is counted when it answers again.
const PATIENCE: Duration = Duration::from_secs(2);

/// One process's counters since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counters {
    bytes: u64,
    cpu: Duration,
}

impl Counters {
    fn parse(metrics: &str) -> Option<Counters> {
        let value =
            |name| metrics.lines().find_map(|it| it.strip_prefix(name)?.parse::<f64>().ok());
        let cpu = Duration::try_from_secs_f64(value("process_cpu_seconds_total ")?).ok()?;
        Some(Counters { bytes: value("coppice_port_bytes_total ")? as u64, cpu })
    }

    /// What was spent since `before`. A counter that has fallen shows a restart.
    fn since(self, before: Counters) -> Counters {
        let spent = self.bytes.checked_sub(before.bytes).zip(self.cpu.checked_sub(before.cpu));
        spent.map_or(self, |(bytes, cpu)| Counters { bytes, cpu })
    }
}

/// Records what is spent from the moment that it first reaches each process.
pub(super) struct Spending<'a> {
    coordinators: Vec<String>,
    /// It learns the workers' addresses, past any delay or cut that the scenario adds. There is one for
    /// each coordinator, so that a silent one hides no other's.
    consoles: Vec<Client>,
    recorder: &'a Recorder,
    /// By `host:port`.
    latest: BTreeMap<String, Counters>,
}

impl<'a> Spending<'a> {
    pub(super) fn new(genesis: &GenesisFile, recorder: &'a Recorder) -> Result<Self> {
        let console = |url: &String| Client::new([url]).map(|it| it.trusting_one());
        let consoles = genesis.urls().iter().map(console).collect::<Result<_, _>>()?;
        let place = |url: &str| url.rsplit(['/', '@']).next().unwrap_or(url).to_owned();
        let coordinators = genesis.coordinators.iter().map(|it| place(&it.rpc_url)).collect();
        Ok(Self { coordinators, consoles, recorder, latest: BTreeMap::new() })
    }

    /// Counts until `work` has ended.
    pub(super) async fn during<T>(mut self, work: impl Future<Output = T>) -> T {
        let counting = async {
            loop {
                self.count().await;
                sleep(INTERVAL).await;
            }
        };
        let outcome = tokio::select! { outcome = work => outcome, never = counting => never };
        self.count().await;
        outcome
    }

    async fn count(&mut self) {
        let mut places =
            BTreeSet::from_iter(self.coordinators.iter().chain(self.latest.keys()).cloned());
        let statuses =
            join_all(self.consoles.iter().map(|it| timeout(PATIENCE, it.node_statuses()))).await;
        let workers =
            statuses.into_iter().flatten().flatten().flat_map(|it| it.1).flat_map(|it| it.workers);
        places.extend(workers.map(|worker| worker.address));

        let read =
            async |place: String| Some((timeout(PATIENCE, scrape(&place)).await.ok()??, place));
        for (now, place) in join_all(places.into_iter().map(read)).await.into_iter().flatten() {
            let Counters { bytes, cpu } = now.since(self.latest.insert(place, now).unwrap_or(now));
            self.recorder.record(Fact::Spent { bytes, network_cpu: cpu });
        }
    }
}

async fn scrape(place: &str) -> Option<Counters> {
    let (mut socket, mut answer) = (tcp::connect(place).await.ok()?, String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
    socket.read_to_string(&mut answer).await.ok()?;
    Counters::parse(&answer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_process_has_spent_all_that_it_counts() {
        let counters = |bytes, seconds| {
            let text =
                format!("process_cpu_seconds_total {seconds}\ncoppice_port_bytes_total {bytes}\n");
            Counters::parse(&text).unwrap()
        };
        assert_eq!(counters(900, 5).since(counters(400, 2)), counters(500, 3));
        assert_eq!(counters(900, 1).since(counters(400, 2)), counters(900, 1));
    }
}
