//! A batch's offers and leases, put together from the market and from history.
//!
//! The market knows those that are open, and how many each job has had. The rest have ended, and
//! history finds each by its name. Attempts count from 0 with no gaps, so once the market has
//! forgotten a batch, the first name that history does not know ends a job's list. Nothing is
//! written for a reader's sake.

mod critical_path;

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Attempts, LeaseId, LeaseOutcome, LeaseRecord, LeaseTime, OpenLease};
use coppice_proof::{BatchId, Depth, JobId};
use coppice_protocol::{ApiError, AttemptPage, AttemptsQuery, MAX_PAGE, PULSE, TreeUpdate};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use self::critical_path::critical_path;
use super::Feed;
use super::reads::{missing_from_history, rollup_of};
use crate::Node;

const ATTEMPTS_PER_PAGE: u32 = 100;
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
}

impl News {
    fn len(&self) -> usize {
        self.open.len() + self.ended.len()
    }
}

/// A reader's place in a tree.
struct Watch {
    node: Arc<Node>,
    batch: BatchId,
    depth: Depth,
    jobs: Vec<Told>,
    rest: Duration,
}

impl Node {
    /// A batch's every offer and lease so far, and then as they change, until the last has ended.
    pub async fn watch_tree(
        self: &Arc<Self>,
        batch: BatchId,
    ) -> Result<Feed<TreeUpdate>, ApiError> {
        let rollup = self.consult(|market| rollup_of(market, batch)).await??;
        let depth = rollup.registration.profile.depth;
        let jobs = vec![Told::default(); depth.jobs()];
        let watch = Watch { node: self.clone(), batch, depth, jobs, rest: Duration::ZERO };
        let updates = stream::try_unfold(watch, |mut watch| async move {
            if watch.jobs.iter().all(|job| job.is_complete) {
                return Ok(None);
            }
            let update = watch.node.clone().serve(watch.next_update()).await?;
            Ok(Some((update, watch)))
        });
        Ok(updates.boxed())
    }

    /// A page of one job's offers and leases.
    pub async fn attempts(&self, query: AttemptsQuery) -> Result<AttemptPage, ApiError> {
        let AttemptsQuery { job, from } = query;
        let (rollup, attempts, lease_time) = self
            .consult(|market| {
                (rollup_of(market, job.batch), market.attempts(job), market.lease_time())
            })
            .await?;
        if rollup?.registration.profile.depth.slot(job.position).is_none() {
            return Err(ApiError::not_found(format!("job {job}")));
        }
        let (mut told, mut news) = (Told { next: from, ..Told::default() }, News::default());
        let room = ATTEMPTS_PER_PAGE as usize;
        let is_all = self.tell(job, attempts.as_ref(), &mut told, &mut news, room).await?;
        let News { open, ended } = news;
        Ok(AttemptPage { lease_time, open, ended, next: (!is_all).then_some(told.next) })
    }

    /// Adds what has changed for one job to `news`, and says whether that all fitted in `room`.
    /// The market's `attempts` are gone once the batch is closed.
    async fn tell(
        &self,
        job: JobId,
        attempts: Option<&Attempts>,
        told: &mut Told,
        news: &mut News,
        room: usize,
    ) -> Result<bool, ApiError> {
        let open = |lease| attempts?.open.iter().find(|open| open.lease == lease).copied();
        for earlier in std::mem::take(&mut told.open) {
            match open(earlier.lease) {
                Some(now) if now == earlier => told.open.push(now),
                Some(now) => told.hear_open(now, news),
                None => {
                    let record = self.storage.lease(earlier.lease).await?;
                    told.hear_ended(record.ok_or_else(missing_from_history)?, news);
                }
            }
        }
        while !told.is_complete && attempts.is_none_or(|attempts| told.next < attempts.count) {
            if news.len() >= room {
                return Ok(false);
            }
            let lease = LeaseId { job, attempt: told.next };
            match open(lease) {
                Some(now) => told.hear_open(now, news),
                None => match self.storage.lease(lease).await? {
                    Some(record) => told.hear_ended(record, news),
                    None if attempts.is_none() => told.is_complete = true,
                    None => return Err(missing_from_history()),
                },
            }
            told.next = told.next.saturating_add(1);
        }
        Ok(true)
    }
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

impl Watch {
    async fn next_update(&mut self) -> Result<TreeUpdate, ApiError> {
        sleep(self.rest).await;
        let Watch { node, batch, depth, jobs, .. } = self;
        let (status, tree, time, lease_time) = {
            let market = node.replica.market();
            (market.batch(*batch), market.tree(*batch), market.now(), market.lease_time())
        };
        let status = match status {
            Some(status) => status,
            None => node.accepted_batch(*batch, *depth).await?,
        };
        let (mut news, mut more) = (News::default(), false);
        for (slot, (position, told)) in depth.positions().zip(jobs.iter_mut()).enumerate() {
            let attempts = tree.as_ref().map(|tree| &tree[slot]);
            if !node.tell(batch.job(position), attempts, told, &mut news, MAX_PAGE).await? {
                more = true;
                break;
            }
        }
        let critical_path = if more { Vec::new() } else { critical_path(*depth, jobs) };
        self.rest = if more { Duration::ZERO } else { GLANCE };
        let News { open, ended } = news;
        Ok(TreeUpdate { status, time, lease_time, open, ended, more, critical_path })
    }
}
