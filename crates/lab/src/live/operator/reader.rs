//! Those who follow a rollup.
//!
//! The steady reader stays on one node for as long as it can, and so learns of finality as soon as
//! a real reader would. The restless one moves on at every chance, which is how it would catch a
//! node that is behind or disagrees, and it checks every final proof.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail};
use coppice_client::Client;
use coppice_market::{BatchChange, RollupEvent, RollupView};
use coppice_proof::State;
use futures::StreamExt;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{Checked, Operator};
use crate::history::Fact;
use crate::live::Recorder;

const STEADY: u32 = 0;
const RESTLESS: u32 = 1;

/// The longest that the restless reader waits for news from one node, and the most that it takes.
const LONGEST_STAY: Duration = Duration::from_secs(3);
const MOST_EVENTS_PER_STAY: usize = 16;

impl Operator {
    /// Runs `work`, which returns how many batches are to be final, with both readers looking on,
    /// until that many proofs have been checked. `nodes` has a client that prefers each node, and
    /// `checked` counts the proofs.
    pub async fn read_during(
        &self,
        work: impl Future<Output = Result<u64>>,
        nodes: &[Client],
        checked: &watch::Sender<u64>,
        recorder: &Recorder,
    ) -> Result<()> {
        let drain = async {
            let accepted = work.await?;
            checked.subscribe().wait_for(|&checked| checked >= accepted).await?;
            if let Some(sdk) = &self.sdk {
                sdk.collected.subscribe().wait_for(|&collected| collected >= accepted).await?;
            }
            Ok(())
        };
        tokio::select! {
            drained = drain => drained,
            Err(error) = Box::pin(self.collect_proofs(recorder)) => Err(error),
            Err(error) = self.read_steadily(recorder) => Err(error),
            Err(error) = self.read_restlessly(nodes, checked, recorder) => Err(error),
        }
    }

    async fn read_steadily(&self, recorder: &Recorder) -> Result<Infallible> {
        let mut events = self.watch_from(0);
        while let Some(event) = events.next().await {
            recorder.record(Fact::Event { reader: STEADY, event: Box::new(event?) });
        }
        bail!("the stream of {} ended", self.rollup.name)
    }

    async fn read_restlessly(
        &self,
        nodes: &[Client],
        checked: &watch::Sender<u64>,
        recorder: &Recorder,
    ) -> Result<Infallible> {
        let (rollup, mut cursor, mut state) = (self.rollup.name, 0, self.registration.start);
        for client in nodes.iter().cycle() {
            let sent = recorder.clock.now();
            let RollupView { epoch, next_sequence, next_final, .. } = client.rollup(rollup).await?;
            recorder.record(Fact::Polled { sent, rollup, epoch, next_sequence, next_final });

            let mut stream = client.watch_rollup(rollup, cursor).ready_chunks(MOST_EVENTS_PER_STAY);
            let news = timeout(LONGEST_STAY, stream.next()).await.ok().flatten();
            let events = news.into_iter().flatten().collect::<Result<Vec<_>, _>>()?;
            for event in &events {
                cursor = event.cursor + 1;
                recorder.record(Fact::Event { reader: RESTLESS, event: Box::new(event.clone()) });
            }
            for event in events.iter().filter(|event| event.change == BatchChange::Final) {
                state = self.check_final(client, event, state, recorder).await;
                checked.send_modify(|checked| *checked += 1);
            }
        }
        bail!("there is no node to read from")
    }

    /// Records the check of one proof, and returns the state in which the next batch starts.
    async fn check_final(
        &self,
        client: &Client,
        event: &RollupEvent,
        start: State,
        recorder: &Recorder,
    ) -> State {
        let admission = event.batch.admission;
        let (result, end) = match self.check(client, admission.batch, start, recorder.clock).await {
            Ok(Checked { proof, end, took }) => {
                let system = self.registration.profile.system;
                recorder.record(Fact::ProofMeasured { system, bytes: proof.size, check: took });
                (Ok(proof.digest), end)
            }
            // Going on from the network's word keeps one bad proof from condemning all the rest.
            Err(error) => (Err(format!("{error:#}")), admission.end),
        };
        recorder.record(Fact::ProofChecked { batch: admission.batch, result });
        end
    }
}
