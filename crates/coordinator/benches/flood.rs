//! How long honest provers wait for an acknowledgement while every node is flooded.
//!
//! `cargo bench -p coppice-coordinator --bench flood [-- ATTACK]`

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use coppice_client::Operator;
use coppice_market::{Amount, LeaseId, Registration, Span};
use coppice_proof::{Depth, Digest, StandInSettings, State, Transactions, Work};
use coppice_prover::{Config, Daemon, HonestExecutor, Observer, Step};
use coppice_testbed::{Attack, Cluster, Flood};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const NODES: usize = 3;
const PROVERS: usize = 16;
const ATTACKERS_PER_NODE: usize = 300;
/// Long enough for the attackers to have spent what they start with.
const WARM_UP: Duration = Duration::from_secs(3);
const DURATION: Duration = Duration::from_secs(4);

#[derive(Default)]
struct Waits(Mutex<Vec<Duration>>);

impl Observer for Waits {
    fn observe(&self, _: LeaseId, step: Step<'_>) {
        if let Step::Delivered { took, .. } = step {
            self.0.lock().push(took);
        }
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let only = std::env::args().skip(1).find(|word| !word.starts_with('-'));
    let is_wanted = |attack: &Attack| only.as_ref().is_none_or(|it| *it == format!("{attack:?}"));
    println!(
        "| attack | blows/s | jobs/s | p50 | p99 | a newcomer is funded in | queue delay, s |"
    );
    for attack in std::iter::once(None).chain(Attack::all().filter(is_wanted).map(Some)) {
        measure(attack).await?;
    }
    Ok(())
}

async fn measure(attack: Option<Attack>) -> Result<()> {
    let (cluster, waits) = (Cluster::start(NODES).await, Arc::<Waits>::default());
    let _honest = populate(&cluster, &waits).await?;
    let flood = match attack {
        Some(attack) => Some(Flood::start(&cluster, attack, ATTACKERS_PER_NODE).await),
        None => None,
    };
    let blows = || flood.as_ref().map_or(0, Flood::blows);
    sleep(WARM_UP).await;

    waits.0.lock().clear();
    let (start, earlier) = (Instant::now(), blows());
    let newcomer = async {
        cluster.signer().await;
        start.elapsed()
    };
    let (joining, ()) = tokio::join!(newcomer, sleep(DURATION));
    let (seconds, mut waits) = (start.elapsed().as_secs_f64(), waits.0.lock().clone());
    waits.sort_unstable();
    let [p50, p99] =
        [50, 99].map(|rank| waits.get(waits.len() * rank / 100).copied().unwrap_or_default());
    let name = attack.map_or("none".into(), |attack| format!("{attack:?}"));
    let (blows, jobs) = ((blows() - earlier) as f64 / seconds, waits.len() as f64 / seconds);
    let metrics = String::from_utf8(cluster.get(0, "/metrics").await.into_body().into())?;
    let delay = metrics.lines().find_map(|it| it.strip_prefix("coppice_queue_delay_seconds "));
    let delay: f64 = delay.unwrap_or_default().parse()?;
    println!(
        "| {name} | {blows:.0} | {jobs:.0} | {p50:.1?} | {p99:.1?} | {joining:.0?} | {delay:.3} |"
    );
    Ok(())
}

/// Provers, and an operator that submits a batch whenever the last is final.
async fn populate(cluster: &Cluster, waits: &Arc<Waits>) -> Result<JoinSet<Result<()>>> {
    let mut honest = JoinSet::new();
    for _ in 0..PROVERS {
        let worker = Arc::new(HonestExecutor::new(cluster.genesis().systems()));
        let config = Config { slots: 1, stake_target: Some(Amount(100_000_000)) };
        let daemon = Daemon::new(cluster.signer().await, worker, config).observed_by(waits.clone());
        honest.spawn(async { Ok(daemon.run(CancellationToken::new()).await?) });
    }
    let registration = Registration {
        name: "kestrel".parse()?,
        profile: StandInSettings::new(Work(10), Work(10)).profile(Depth::DEFAULT),
        start: State(Digest::ZERO),
        window: Span::seconds(600),
        backlog_limit: 2,
        thrifty: false,
    };
    let mut operator = Operator::register(cluster.signer().await, registration).await?;
    let transactions = Transactions::new((0..256).map(|number| format!("payment {number}")))?;
    honest.spawn(async move {
        loop {
            let sequence = operator.submit(&transactions).await?.batch.sequence;
            operator.wait_final(sequence).await?;
        }
    });
    Ok(honest)
}
