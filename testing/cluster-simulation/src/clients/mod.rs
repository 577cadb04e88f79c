//! The clients: the drill's own operators, readers, provers and auditor, on the real SDK and daemon.

pub(crate) mod abandons;
pub(crate) mod administrator;
mod amendments;
mod cash_outs;
pub(crate) mod monitor;
pub(crate) mod pauper;
pub(crate) mod payer;
pub(crate) mod programs;
pub(crate) mod transfers;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_client::{Client, Dial, Error};
use coppice_lab::drill::Auditor;
use coppice_lab::history::{Fact, Observation};
use coppice_lab::live::fleet::{Understatement, life_of};
use coppice_lab::live::operator::Operator;
use coppice_lab::live::{Clock, Recorder};
use coppice_market::RefusalCode;
use coppice_proof::{BatchId, Digest};
use coppice_protocol::LedgerQuery;
use coppice_testbed::LyingDialer;
use futures::TryStreamExt;
use futures::future::try_join_all;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::cash_outs::Acknowledged;
use self::payer::Payer;
use crate::chain::Ethereum;
use crate::network::{Dialer, Network, Place, SITES};
use crate::plot::{Plot, TIMELINE};
use crate::process::Process;

const SETTLING_INTERVAL: Duration = Duration::from_millis(500);

/// The one process in which every client lives.
pub(crate) struct Clients {
    process: Process<Result<()>>,
    recorder: oneshot::Receiver<Recorder>,
}

impl Clients {
    pub(crate) fn start(plot: &Arc<Plot>, network: &Network) -> Self {
        let (plot, network, seed) = (plot.clone(), network.clone(), plot.seed.0);
        let (share, recorder) = oneshot::channel();
        let process = Process::start(Duration::ZERO, seed, async move {
            let recorder = Recorder::new(Clock::simulated(TIMELINE));
            let _ = share.send(recorder.clone());
            Play { plot, network, recorder }.perform().await
        });
        Self { process, recorder }
    }

    /// Runs for one tick, and says how the clients fared if they have finished.
    pub(crate) fn run(&mut self, now: Duration, tick: Duration) -> Option<Result<()>> {
        self.process.run(now, tick)
    }

    pub(crate) fn into_history(mut self) -> Vec<Observation> {
        self.recorder.try_recv().map(|recorder| recorder.take()).unwrap_or_default()
    }
}

struct Play {
    plot: Arc<Plot>,
    network: Network,
    recorder: Recorder,
}

impl Play {
    /// Ends when every accepted batch is final, every lease has settled and the books are audited.
    async fn perform(&self) -> Result<()> {
        let Self { plot, recorder, .. } = self;
        if plot.has_bridge() {
            cash_outs::until_funded(plot, &connect(plot, &self.network, 0)).await?;
        }
        let (mut provers, drawn) = (JoinSet::new(), plot.clone());
        let true_work: Understatement = Arc::new(move |job| drawn.understatement(job));
        let true_work = plot.is_hostile().then_some(true_work);
        for prover in &plot.stage.cast.provers {
            let mut dialer = dialer(&self.network, prover.number as usize);
            if let Some(lie) = plot.lie() {
                dialer = Arc::new(LyingDialer::new(dialer, "node-0:1", lie));
            }
            let (stage, genesis, recorder) = (&plot.stage, &plot.genesis, recorder.clone());
            provers.spawn(life_of(prover, stage, genesis, dialer, true_work.clone(), recorder));
        }
        let readers: Vec<_> =
            (0..plot.size()).map(|node| connect(plot, &self.network, node)).collect();
        let (mut auditor, streamed) = (Auditor::new(&readers, recorder), watch::Sender::new(0));
        let cashed_out = tokio::select! {
            biased;
            Some(Ok(Err(error))) = provers.join_next() => return Err(error.context("a prover failed")),
            Err(error) = auditor.follow() => return Err(error.context("the auditor failed")),
            Err(error) = follow_the_ledger(&readers[0], &streamed) => return Err(error),
            traded = self.trade(&readers, &streamed) => traded?,
        };
        provers.shutdown().await;
        // An order that a prover sent as it was stopped may still be on its way.
        sleep(SETTLING_INTERVAL).await;
        amendments::audit(plot, &readers[0]).await?;
        auditor.close(plot.funded()).await.context("the audit failed")?;
        cash_outs::leave(plot, &readers[0], cashed_out).await
    }

    async fn trade(
        &self,
        readers: &[Client],
        streamed: &watch::Sender<u64>,
    ) -> Result<Acknowledged> {
        let Self { plot, recorder, .. } = self;
        let rollups = plot.stage.cast.rollups.iter().enumerate().map(async |(number, rollup)| {
            let client = connect(plot, &self.network, number);
            let open = || Operator::open(&plot.stage, rollup, client.clone());
            let operator = until_there_is_space(plot, open).await?;
            let (work, checked) = (operator.operate(recorder), watch::Sender::new(0));
            operator.read_during(work, readers, &checked, recorder).await?;
            anyhow::Ok(operator.final_batches())
        });
        let (batches, cashed_out, ..) = futures::try_join!(
            try_join_all(rollups),
            cash_outs::cash_out(plot, readers, recorder.clock),
            transfers::pay_around(plot, readers, recorder),
            abandons::operate(plot, readers, recorder.clock),
            amendments::amend(plot, readers),
            pauper::submit_unpaid(plot, &readers[0], recorder),
            programs::operate(plot, readers, recorder.clock)
        )?;
        recorder.record(Fact::ProbeStopped);
        while readers[0].market().await?.headroom.busy_slots > 0 {
            sleep(SETTLING_INTERVAL).await;
        }
        // A lease that has expired or was given back holds no slot.
        for prover in &plot.stage.cast.provers {
            while readers[0].account(plot.stage.address_of(prover)).await?.bonded.0 > 0 {
                sleep(SETTLING_INTERVAL).await;
            }
        }
        let entries = readers[0].market().await?.supply.next_serial;
        self.fetch_again(batches.into_iter().flatten(), readers).await?;
        // The SDK refuses a page with a gap, so a node that skips an entry only stops the stream.
        tracing::info!(entries, "waiting for the stream of the ledger to reach its end");
        streamed.subscribe().wait_for(|streamed| *streamed >= entries).await?;
        Ok(cashed_out)
    }

    /// Final proofs are kept for good, whichever disks have been lost since they were first read.
    async fn fetch_again(
        &self,
        batches: impl Iterator<Item = BatchId>,
        readers: &[Client],
    ) -> Result<()> {
        for (batch, reader) in batches.zip(readers.iter().cycle()) {
            let result = Ok(Digest::of(&reader.final_proof(batch).await?));
            self.recorder.record(Fact::ProofChecked { batch, result });
        }
        Ok(())
    }
}

/// The same `plot`, with the opening balances of the clients that are not in its cast.
pub(crate) fn funded(mut plot: Plot) -> Plot {
    let has_rollbacks = plot.has_rollbacks();
    let (seed, has_programs, genesis) = (plot.seed, plot.has_programs(), &mut plot.genesis);
    genesis.balances.extend(transfers::funds(seed).chain(abandons::funds(seed)));
    genesis.balances.extend(has_rollbacks.then(|| Payer::funds(seed)).into_iter().flatten());
    genesis.balances.extend([pauper::funds(seed, &genesis.rules)]);
    genesis.balances.extend(has_programs.then(|| programs::funds(seed)));
    if plot.has_bridge() {
        plot.genesis.balances.extend([cash_outs::funds(seed)]);
        plot.ethereum = Some(Ethereum::deploy(&mut plot.genesis, plot.keys.len(), seed));
    }
    plot
}

/// Sends a request again for as long as the coordinators have no disk space for it, or have
/// suspended its proof system as the `plot` has them do.
async fn until_there_is_space<T, E: Into<anyhow::Error>, Answer: Future<Output = Result<T, E>>>(
    plot: &Plot,
    send: impl Fn() -> Answer,
) -> Result<T> {
    let must_wait = |refusal: &Error| {
        refusal.is(RefusalCode::OutOfSpace) || amendments::is_planned_suspension(plot, refusal)
    };
    loop {
        match send().await.map_err(Into::into) {
            Err(error) if error.downcast_ref().is_some_and(must_wait) => {
                sleep(SETTLING_INTERVAL).await
            }
            answer => return answer,
        }
    }
}

/// One stream, kept through every fault. The auditor reads pages, and so never resumes one.
async fn follow_the_ledger(client: &Client, streamed: &watch::Sender<u64>) -> Result<Infallible> {
    let (mut entries, mut due) = (client.follow_ledger(LedgerQuery::default()), 0);
    loop {
        let serial = entries.try_next().await?.context("the ledger's stream ended")?.serial;
        ensure!(serial == due, "the ledger's stream gave entry {serial} in place of {due}");
        due += 1;
        streamed.send_replace(due);
    }
}

/// A client that prefers the founder `home`.
pub(crate) fn connect(plot: &Plot, network: &Network, home: usize) -> Client {
    let client = Client::builder(plot.genesis.coordinators.iter().map(|member| &member.rpc_url))
        .trusting_one();
    let client = client.network(plot.genesis.id()).patience(Duration::MAX).seed(home as u64);
    let client = client.order_id_seed(home as u64);
    let client = client.dialer(dialer(network, home)).build().expect("the URLs are well formed");
    tokio::spawn(client.clone().follow_membership());
    client
}

fn dialer(network: &Network, number: usize) -> Arc<dyn Dial> {
    Arc::new(Dialer { network: network.clone(), place: Place::Site(number % SITES) })
}
