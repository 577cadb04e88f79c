//! Waiting for one batch's end: by a stream, or by the delivery of its root.
//!
//! An end is never undone, so a confirmed replica that shows one is right however far it lags. The
//! stream therefore needs no read barrier, and a batch that is final already costs one round trip.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{BatchChange, BatchRecord, Market, Receipt, Refusal, RollupEvent};
use coppice_proof::JobId;
use coppice_protocol::{ApiError, BatchSignature, FinalBatch, FinalityQuery, PULSE, WatchQuery};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::{Reads, Writes};
use crate::storage::missing_from_history;

/// How long the answer to a root's delivery waits for its batch's custody. That takes a sync and a commit.
const CUSTODY_PATIENCE: Duration = Duration::from_secs(1);

impl Writes {
    /// The answer to a `delivery` for this `job`. One that brings the turn of batches waits for their
    /// finality, so that a client which reads next finds them final, unless members are slow or parts lost.
    pub(super) async fn and_finality(
        &self,
        job: Option<JobId>,
        delivery: impl Future<Output = Result<Receipt, ApiError>>,
    ) -> Result<Receipt, ApiError> {
        let (receipt, mut applied) = (delivery.await?, self.replica.applied.subscribe());
        let last = self.replica.look(|market| market.last_batch_called_by(job?)).await;
        let Some(last) = last else { return Ok(receipt) };
        let is_open = |market: &Market| market.awaits_custody(last);
        let finality =
            async { while self.replica.look(is_open).await && applied.changed().await.is_ok() {} };
        _ = timeout(CUSTODY_PATIENCE, finality).await;
        Ok(receipt)
    }
}

/// One reader's wait for one batch.
pub struct FinalityWatch {
    reads: Arc<Reads>,
    query: FinalityQuery,
    /// None of the rollup's events before this cursor ends the wait. Nothing before the first look.
    cursor: Option<u64>,
    news: watch::Receiver<u64>,
}

impl Reads {
    /// Begins a wait for the end of a batch.
    pub fn watch_finality(self: &Arc<Self>, query: FinalityQuery) -> FinalityWatch {
        let news = self.replica.rollup_news.subscribe();
        FinalityWatch { reads: self.clone(), query, cursor: None, news }
    }

    /// Signs the batch of this `record`, if it is final. The signature must leave only as a confirmed
    /// answer: a replica that has diverged could show any batch as final.
    async fn sign_if_final(
        &self,
        record: &BatchRecord,
    ) -> Result<Option<BatchSignature>, ApiError> {
        if record.finality.is_none() {
            return Ok(None);
        }
        let found = self.storage.finality(record.admission.batch).await?;
        let profile = found.ok_or_else(missing_from_history)?.0.profile;
        let posted = self.replica.chain.lock().evidence.map(|it| it.posted);
        let members = self.replica.look(|market| match market.bridge() {
            _ if market.is_suspended(profile.system) => {
                Err(Refusal::SystemSuspended(profile.system))
            }
            Some(bridge) if !bridge.is_frozen() => Ok(bridge.committee_after(posted).clone()),
            _ => Ok(market.membership().present().addresses()),
        });
        let members = Vec::from_iter(members.await?);
        let batch = FinalBatch::of(self.identity.network, record, &profile).expect("it is final");
        Ok(Some(BatchSignature { signature: self.identity.sign_final(&batch), profile, members }))
    }
}

impl FinalityWatch {
    /// The batch's record once it has ended, with any signature, or nothing in time for the stream's pulse.
    pub async fn next(
        &mut self,
    ) -> Result<Option<(BatchRecord, Option<BatchSignature>)>, ApiError> {
        let (reads, is_first) = (self.reads.clone(), self.cursor.is_none());
        let deadline = Instant::now() + if is_first { Duration::ZERO } else { PULSE / 2 };
        let wait = async {
            loop {
                self.news.mark_unchanged();
                if !self.skip_other_news()
                    && let Some(record) = self.look().await?
                {
                    if self.query.with_proof && record.finality.is_some() && !is_first {
                        // The proof is assembled while the majority confirms its finality.
                        let (storage, batch) = (reads.storage.clone(), record.admission.batch);
                        reads.tasks.spawn(async move { _ = storage.final_proof(batch).await });
                    }
                    let signature = match self.query.with_signature {
                        true => reads.sign_if_final(&record).await?,
                        false => None,
                    };
                    return Ok(Some((record, signature)));
                }
                reads.insist_on_fresh_news()?;
                if Instant::now() >= deadline {
                    return Ok(None);
                }
                reads.until_news(&mut self.news, deadline).await;
            }
        };
        reads.replica.answer(wait).await
    }

    /// Moves past the latest events if they are in memory and none can end the wait. Says if it did.
    fn skip_other_news(&mut self) -> bool {
        let (batch, Some(cursor)) = (self.query.batch, &mut self.cursor) else { return false };
        let may_end = |event: &RollupEvent| match event.change {
            BatchChange::Final => event.sequence() == batch.sequence,
            change => change == BatchChange::Abandoned,
        };
        let since = WatchQuery { rollup: batch.rollup, cursor: *cursor };
        let events = self.reads.replica.recent_events.lock().page(since);
        let others = events.filter(|events| !events.iter().any(may_end));
        others.inspect(|events| *cursor += events.len() as u64).is_some()
    }

    async fn look(&mut self) -> Result<Option<BatchRecord>, ApiError> {
        let (reads, batch) = (&self.reads, self.query.batch);
        let rollup = match reads.replica.look(|market| market.rollup(batch.rollup)).await {
            Some(rollup) => rollup,
            None => reads.rollup(batch.rollup).await?,
        };
        self.cursor = Some(rollup.next_cursor);
        FinalityQuery::end_of(batch, &rollup, reads.accepted_batch(batch).await)
    }
}
