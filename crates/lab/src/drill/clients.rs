//! The clients on the operators' side of the network.

use std::time::Duration;

use anyhow::{Context, Result};
use coppice_client::Client;
use coppice_market::Amount;
use coppice_protocol::GenesisFile;
use futures::future::try_join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Probe;
use crate::live::network::{ClientHost, Uplink};
use crate::live::operator::Operator;

use crate::live::{Recorder, Stage, prover_key};
use crate::scenario::Site;

const SETUP_TIMEOUT: Duration = Duration::from_mins(2);
const SETTLING_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Clients {
    /// The links of each operator's host, and then of the readers', if the scenario needs any.
    pub(super) uplinks: Vec<Uplink>,
    /// A client for each node, which it prefers.
    pub(super) readers: Vec<Client>,
    pub(super) probe: Probe,
    operators: Vec<Operator>,
    /// Cuts the scenario's `duration` short.
    stopped: CancellationToken,
}

impl Clients {
    /// Connects, and registers the cast's rollups.
    pub(super) async fn open(stage: &Stage, genesis: &GenesisFile) -> Result<Self> {
        let (seed, urls) = (stage.cast.seed, genesis.urls());
        let (conditions, rollups) = (stage.network(), stage.cast.rollups.len());
        let sites = stage.cast.rollups.iter().map(|rollup| rollup.site).chain([Site::default()]);
        let uplinks = Vec::from_iter(sites.enumerate().filter_map(|(index, site)| {
            let host = ClientHost { site, number: stage.cast.provers.len() + index };
            let draws = seed.draws("operators' uplink", index as u64);
            Some(Uplink::new(&urls, conditions.as_ref()?, host, draws))
        }));
        let client_on = |host: usize, number: usize| {
            let client = Client::builder(&urls).trusting_one().network(genesis.id());
            let client = client.patience(Duration::MAX).seed(number as u64);
            Uplink::attach(uplinks.get(host), client).build()
        };
        let client = |number| client_on(rollups, number);
        let open = async {
            let operators = Operator::open_all(stage, |number| client_on(number, number)).await?;
            try_join_all(operators.into_iter().map(Operator::through_the_sdk)).await
        };
        let operators = timeout(SETUP_TIMEOUT, open).await;
        let operators = operators.context("the rollups' registrations were never answered")??;
        let readers = (0..urls.len()).map(client).collect::<Result<_, _>>()?;
        let probe = Probe::new(seed, client(0)?);
        Ok(Self { uplinks, readers, probe, operators, stopped: CancellationToken::new() })
    }

    /// Plays the rollups until the scenario's `duration` is over and every proof has been checked.
    /// Each first waits for its `turn`, which is told the moment of its first seal.
    pub(super) async fn operate(
        &self,
        stage: &Stage,
        recorder: &Recorder,
        turn: impl AsyncFn(Duration),
    ) -> Result<()> {
        try_join_all(self.operators.iter().map(async |operator| {
            turn(operator.first_seal().unwrap_or_default()).await;
            let (work, checked) = (operator.operate(recorder), watch::Sender::new(0));
            operator.read_during(work, &self.readers, &checked, recorder).await
        }))
        .await?;
        self.stopped.run_until_cancelled(recorder.clock.sleep_until(stage.scenario.duration)).await;
        Ok(())
    }

    /// Has every rollup seal no further batch.
    pub(super) fn stop_sealing(&self) {
        self.operators.iter().for_each(Operator::stop_sealing);
        self.stopped.cancel();
    }

    /// Waits until every rollup that starts before this `moment` has had its first batch answered.
    pub(super) async fn wait_for_first_answers(&self, moment: Duration) {
        for operator in &self.operators {
            if operator.first_seal().is_some_and(|sealed| sealed < moment) {
                operator.wait_for_first_answer().await;
            }
        }
    }

    /// An overdue lease stays binding past finality, and its slash belongs in the report. So does
    /// the slash of a lease that has expired or was given back, which holds no slot.
    pub(super) async fn wait_for_last_lease(&self, stage: &Stage) -> Result<()> {
        while self.readers[0].market().await?.headroom.busy_slots > 0 {
            sleep(SETTLING_INTERVAL).await;
        }
        for prover in stage.cast.provers.iter().filter(|prover| prover.is_first()) {
            let account = prover_key(stage.cast.seed, prover.owner).address();
            while self.readers[0].account(account).await?.bonded > Amount::ZERO {
                sleep(SETTLING_INTERVAL).await;
            }
        }
        Ok(())
    }
}
