//! The stream of final batches, each with a proof that has been checked against the caller's own bytes.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_client::{Client, Operator};
use coppice_market::{Admission, Amount, BatchRecord, Span};
use coppice_proof::{BatchQuery, Sequence, Systems};
use coppice_protocol::ErrorCode;
use futures::{Stream, StreamExt, stream};
use serde::Serialize;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::answer::{describe, is_retryable};
use super::spool::Spool;
use super::witnesses::Senders;
use crate::failure::{Failure, Outcome};

/// So many final batches are fetched and checked at once, for a reader that is catching up.
const CHECKS_AT_ONCE: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Checker {
    pub(super) client: Client,
    pub(super) operator: Operator,
    pub(super) systems: Systems,
    pub(super) spool: Arc<Spool>,
    pub(super) senders: Senders,
}

#[derive(Serialize)]
struct Proved {
    sequence: Sequence,
    #[serde(flatten)]
    record: BatchRecord,
    cost: Amount,
    latency_ms: Option<Span>,
    proof: String,
}

impl Checker {
    /// A line for each number `from` this one on, with no gap. Only a line with an error ends it.
    pub(super) fn lines(self, from: Sequence) -> impl Stream<Item = Result<Bytes, Infallible>> {
        let checker = Arc::new(self);
        let rounds = stream::unfold(from, move |from| {
            let checker = checker.clone();
            async move {
                let end = checker.end_of_round(from).await?;
                let checks = stream::iter(from.0..end.0).map(move |number| {
                    let checker = checker.clone();
                    async move { checker.insist_on(Sequence(number)).await }
                });
                Some((checks.buffered(CHECKS_AT_ONCE), end))
            }
        });
        stream::unfold(Some(Box::pin(rounds.flatten())), async |checks| {
            let mut checks = checks?;
            Some(match checks.next().await? {
                Ok(proved) => (line(&proved), Some(checks)),
                Err(failure) => (line(&describe(&failure)), None),
            })
        })
        .map(Ok)
    }

    /// A round is the batches `from` this one on that are final already, or else this one alone. So a
    /// reader that has caught up holds one wait open. A false answer costs only time.
    async fn end_of_round(&self, from: Sequence) -> Option<Sequence> {
        let least = Sequence(from.0.checked_add(1)?);
        let rollup = self.client.trusting_one().rollup(self.operator.registration().name).await;
        Some(rollup.map_or(least, |it| it.next_final.max(least)))
    }

    /// Waits out any outage.
    async fn insist_on(&self, sequence: Sequence) -> Outcome<Proved> {
        loop {
            match self.proved(sequence).await {
                Err(failure) if is_retryable(&failure) => {
                    tracing::warn!("still waiting for batch {sequence}: {}", failure.message);
                    sleep(RETRY_PAUSE).await;
                }
                answer => return answer,
            }
        }
    }

    async fn proved(&self, sequence: Sequence) -> Outcome<Proved> {
        let name = self.operator.registration().name;
        let record = tokio::select! {
            record = self.final_record(sequence) => record?,
            failure = self.senders.until_stranded(&self.client, name, sequence) => return Err(failure),
        };
        let transactions = block_in_place(|| self.spool.read(&record))?;
        let (Admission { start, tree, .. }, systems) = (record.admission, self.systems.clone());
        let proof =
            self.operator.verified_proof_of_tree(systems, tree, sequence, start, &transactions);
        let proof = proof.await.map_err(|error| {
            Failure::from(error).if_code("profile_changed", "To accept it, restart the service.")
        })?;
        let proof = format!("0x{}", hex::encode(&proof.bytes));
        Ok(Proved { sequence, record, cost: record.cost(), latency_ms: record.latency(), proof })
    }

    /// An abandoned batch is passed over, for the one that takes its number.
    async fn final_record(&self, sequence: Sequence) -> Outcome<BatchRecord> {
        let latest = BatchQuery::latest(self.operator.registration().name, sequence);
        let mut answer = self.operator.wait_final(sequence).await;
        while answer.as_ref().is_err_and(|error| error.is(ErrorCode::Abandoned)) {
            answer = self.client.wait_final(latest).await;
        }
        Ok(answer?)
    }
}

fn line(value: &impl Serialize) -> Bytes {
    let mut line = serde_json::to_vec(value).expect("results are plain data");
    line.push(b'\n');
    line.into()
}
