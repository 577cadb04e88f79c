//! A batch's offers and leases, put together from the market and from history.
//!
//! The market knows those that are open, and how many each job has had. The rest have ended, and
//! history finds each by its name. Attempts count from 0, and the paid ones have no gaps. So once the
//! market has forgotten a batch, the first of those that history does not know ends a job's list.
//! Among later attempts, one search skips a whole run of offers that have left no record.

mod critical_path;

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Attempts, LeaseId, LeaseOutcome, LeaseRecord, LeaseTime, OpenLease};
use coppice_proof::{BatchId, BatchQuery, JobId, Tree};
use coppice_protocol::{ApiError, AttemptPage, AttemptsQuery, MAX_PAGE, PULSE, TreeUpdate};
use futures::future::try_join_all;
use tokio::time::sleep;

use self::critical_path::critical_path;
use super::Reads;
use crate::storage::missing_from_history;

const ATTEMPTS_PER_PAGE: usize = 100;
/// Each look at history waits for the write in progress, and these share that wait.
const JOBS_AT_ONCE: usize = 16;
/// How often a stream looks at its tree.
const GLANCE: Duration = PULSE.checked_div(4).expect("four is not zero");

/// What one reader has been told of one job.
#[derive(Clone, Default)]
struct Told {
    /// The first attempt that it has not heard of.
    next: u32,
    /// Those that it takes to be open.
    open: Vec<OpenLease>,
    proved_at: Option<LeaseTime>,
    /// Whether it has heard all that there will ever be.
    is_complete: bool,
}

#[derive(Default)]
struct News {
    open: Vec<OpenLease>,
    ended: Vec<LeaseRecord>,
    /// Whether there was more than fitted.
    more: bool,
}

impl News {
    fn len(&self) -> usize {
        self.open.len() + self.ended.len()
    }
}

/// A reader's place in a tree.
pub(crate) struct TreeWatch {
    reads: Arc<Reads>,
    batch: BatchId,
    tree: Tree,
    jobs: Vec<Told>,
    has_more: bool,
}

impl Reads {
    /// A batch's every offer and lease so far, and then as they change, until the last has ended.
    pub(crate) async fn watch_tree(
        self: &Arc<Self>,
        query: BatchQuery,
    ) -> Result<TreeWatch, ApiError> {
        let (batch, tree) = self.find_tree(query).await?;
        let jobs = vec![Told::default(); tree.jobs()];
        Ok(TreeWatch { reads: self.clone(), batch, tree, jobs, has_more: true })
    }

    async fn find_tree(&self, query: BatchQuery) -> Result<(BatchId, Tree), ApiError> {
        let admission = self.batch(query).await?.record.admission;
        Ok((admission.batch, admission.tree))
    }

    /// A page of one job's offers and leases.
    pub async fn attempts(&self, query: AttemptsQuery) -> Result<AttemptPage, ApiError> {
        self.log.read(self.attempt_page(query)).await
    }

    async fn attempt_page(&self, query: AttemptsQuery) -> Result<AttemptPage, ApiError> {
        let AttemptsQuery { job, from } = query;
        let tree = self.accepted_batch(job.batch.into()).await?.record.admission.tree;
        let (attempts, lease_time) =
            self.replica.look(|market| (market.attempts(job), market.lease_time())).await;
        if tree.slot(job.position).is_none() {
            return Err(ApiError::not_found(format!("job {job}")));
        }
        let mut told = Told { next: from, ..Told::default() };
        let News { open, ended, more } =
            self.tell(job, attempts.as_ref(), lease_time, &mut told).await?;
        Ok(AttemptPage { lease_time, open, ended, next: more.then_some(told.next) })
    }

    /// A page of what has changed for one job. The market's `attempts` go when its batch is closed.
    async fn tell(
        &self,
        job: JobId,
        attempts: Option<&Attempts>,
        lease_time: LeaseTime,
        told: &mut Told,
    ) -> Result<News, ApiError> {
        let mut news = News::default();
        let open = |lease| attempts?.open.iter().find(|open| open.lease == lease).copied();
        for earlier in std::mem::take(&mut told.open) {
            match open(earlier.lease) {
                Some(now) if now == earlier => told.open.push(now),
                Some(now) => told.hear_open(now, &mut news),
                None => {
                    let record = self
                        .storage
                        .lease(earlier.lease)
                        .await?
                        .or(unrecorded_end(earlier, lease_time));
                    told.hear_ended(record.ok_or_else(missing_from_history)?, &mut news);
                }
            }
        }
        while !told.is_complete && attempts.is_none_or(|attempts| told.next < attempts.count) {
            if news.len() >= ATTEMPTS_PER_PAGE {
                return Ok(News { more: true, ..news });
            }
            let lease = LeaseId { job, attempt: told.next };
            match open(lease) {
                Some(now) => told.hear_open(now, &mut news),
                None => match self.storage.lease(lease).await? {
                    Some(record) => told.hear_ended(record, &mut news),
                    None if lease.attempt >= LeaseRecord::PAID_ATTEMPTS => {
                        match self.end_of_gap(lease, attempts).await? {
                            Some(next) => told.next = next,
                            None => told.is_complete = true,
                        }
                        continue;
                    }
                    None if attempts.is_none() => told.is_complete = true,
                    None => return Err(missing_from_history()),
                },
            }
            told.next = told.next.saturating_add(1);
        }
        Ok(news)
    }

    /// The next attempt to tell of, after an offer that has left no record. Nothing if none can follow.
    async fn end_of_gap(
        &self,
        unrecorded: LeaseId,
        attempts: Option<&Attempts>,
    ) -> Result<Option<u32>, ApiError> {
        let recorded = self.storage.next_recorded_attempt(unrecorded).await?;
        let in_market = attempts
            .into_iter()
            .flat_map(|it| it.open.iter().map(|open| open.lease.attempt).chain([it.count]));
        Ok(in_market.filter(|&attempt| attempt > unrecorded.attempt).chain(recorded).min())
    }
}

/// The end of an `offer` that was open at the last look, if history may have kept no record of that end.
fn unrecorded_end(offer: OpenLease, ended_at: LeaseTime) -> Option<LeaseRecord> {
    let OpenLease { lease, prover, machine, offered_at, term, height, .. } = offer;
    let (outcome, proof, children) = (LeaseOutcome::Lapsed, None, None);
    let record = LeaseRecord {
        lease,
        prover,
        machine,
        offered_at,
        term,
        ended_at,
        outcome,
        proof,
        height,
        children,
    };
    (!record.is_kept()).then_some(record)
}

impl Told {
    fn hear_open(&mut self, lease: OpenLease, news: &mut News) {
        self.open.push(lease);
        news.open.push(lease);
    }

    fn hear_ended(&mut self, record: LeaseRecord, news: &mut News) {
        if let LeaseOutcome::Won { .. } = record.outcome {
            self.proved_at = Some(record.ended_at);
        }
        news.ended.push(record);
    }
}

impl TreeWatch {
    /// How many jobs the tree has.
    pub(crate) fn size(&self) -> usize {
        self.jobs.len()
    }

    /// Whether the reader has heard all that there will ever be.
    pub(crate) fn is_over(&self) -> bool {
        !self.has_more && self.jobs.iter().all(|job| job.is_complete)
    }

    /// Waits until the next update is due.
    pub(crate) async fn rest(&self) {
        if !self.has_more {
            sleep(GLANCE).await;
        }
    }

    pub(crate) async fn next_update(&mut self) -> Result<TreeUpdate, ApiError> {
        let (reads, batch) = (self.reads.clone(), self.batch);
        reads
            .replica
            .answer(async {
                let (status, tree, time, lease_time) = {
                    let market = reads.replica.market();
                    (market.batch(batch), market.tree(batch), market.now(), market.lease_time())
                };
                let status = match status {
                    Some(status) => status,
                    None => reads.accepted_batch(batch.into()).await?,
                };
                let News { open, ended, more } = self.catch_up(tree.as_deref(), lease_time).await?;
                let critical_path =
                    if more { Vec::new() } else { critical_path(self.tree, &self.jobs) };
                self.has_more = more;
                Ok(TreeUpdate { status, time, lease_time, open, ended, more, critical_path })
            })
            .await
    }

    async fn catch_up(
        &mut self,
        attempts: Option<&[Attempts]>,
        lease_time: LeaseTime,
    ) -> Result<News, ApiError> {
        let TreeWatch { reads, batch, tree, jobs, .. } = self;
        let (mut all, mut jobs) =
            (News::default(), tree.positions().zip(jobs).enumerate().peekable());
        while jobs.peek().is_some() {
            if all.len() >= MAX_PAGE {
                return Ok(News { more: true, ..all });
            }
            let mut group = Vec::new();
            for (slot, (position, told)) in jobs.by_ref().take(JOBS_AT_ONCE) {
                let attempts = attempts.map(|all| &all[slot]);
                group.push(reads.tell(batch.job(position), attempts, lease_time, told));
            }
            for news in try_join_all(group).await? {
                all.open.extend(news.open);
                all.ended.extend(news.ended);
                all.more |= news.more;
            }
        }
        Ok(all)
    }
}
