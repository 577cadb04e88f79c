//! The seam between the daemon and whatever does its jobs.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Client;
use coppice_market::{Assignment, FailureCause, LeaseTime};
use coppice_proof::SystemName;
use coppice_protocol::{AttemptsQuery, JobInputs, MAX_ENCLOSED_BYTES};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

use crate::Qualm;
use crate::retry::until_answered;

/// How long a claim waits for the first bytes of its inputs. A download is given up after as long.
const LONGEST_HOLD: Duration = Duration::from_secs(20);
/// How long a download that is too slow gets to gather speed, or to find a quicker coordinator.
const TIME_TO_GATHER_SPEED: Duration = Duration::from_secs(3);

/// Does jobs, as many at once as the daemon has slots.
#[async_trait]
pub trait Worker: Send + Sync {
    /// The proof systems whose jobs it can do just now, in order.
    fn systems(&self) -> Vec<SystemName>;

    /// Waits until those are other than `known`.
    async fn systems_change_from(&self, _known: &[SystemName]) {
        std::future::pending().await
    }

    /// How many jobs it may be given at once, if the daemon has so many `slots`.
    fn capacity(&self, slots: u32) -> usize {
        slots as usize
    }

    /// Makes the proof for `job`. The future is dropped as soon as the proof is no longer wanted.
    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp>;
}

/// No proof will come.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}")]
pub struct GaveUp {
    reason: String,
    pub(crate) cause: Option<FailureCause>,
}

impl GaveUp {
    /// The job cannot be proved here. The daemon gives it back, and tells the market the `cause`.
    /// The `reason` goes to the log.
    pub fn failed(cause: FailureCause, reason: impl ToString) -> Self {
        Self { reason: reason.to_string(), cause: Some(cause) }
    }

    /// Gives up for a `reason` that says nothing about the job. The daemon only leaves the lease
    /// out of its heartbeats, so that the market races it.
    pub fn because(reason: impl ToString) -> Self {
        Self { reason: reason.to_string(), cause: None }
    }
}

/// An open lease's times, on the lease clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseTimes {
    /// The present lease time.
    pub now: LeaseTime,
    /// When it was offered.
    pub offered_at: LeaseTime,
    /// From when the job may be raced.
    pub due_at: LeaseTime,
    /// When the bond is forfeit, once it has been claimed.
    pub expires_at: Option<LeaseTime>,
}

/// One offer or lease, and the way to its inputs.
#[derive(Debug)]
pub struct Job {
    assignment: Assignment,
    client: Client,
    inputs: Mutex<Option<JobInputs>>,
    arrival: watch::Sender<Arrival>,
    taken_at: Instant,
}

/// When a job's inputs come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Arrival {
    Unknown,
    In(Duration),
    Came(Instant),
}

impl Job {
    pub(crate) fn new(assignment: Assignment, client: Client, inputs: Option<JobInputs>) -> Self {
        let taken_at = Instant::now();
        // No honest gateway encloses large inputs. False ones would pass for a finished download.
        let inputs = inputs.filter(|_| assignment.input_bytes <= Some(MAX_ENCLOSED_BYTES));
        let arrival = inputs.as_ref().map_or(Arrival::Unknown, |_| Arrival::Came(taken_at));
        Self {
            assignment,
            client,
            inputs: Mutex::new(inputs),
            arrival: watch::Sender::new(arrival),
            taken_at,
        }
    }

    /// What to prove, and on what terms.
    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    /// What to prove it from, on one coordinator's word. They are fetched only once.
    pub async fn inputs(&self) -> Result<JobInputs, GaveUp> {
        let mut inputs = self.inputs.lock().await;
        if let Some(fetched) = &*inputs {
            return Ok(fetched.clone());
        }
        let foresee = |left| _ = self.arrival.send_replace(Arrival::In(left));
        let (job, bytes) = (self.assignment.lease.job, self.assignment.input_bytes.unwrap_or(0));
        let fetch = || until_answered(|| self.client.inputs_with_forecasts(job, bytes, foresee));
        let mut fetched = fetch().await;
        // Giving up costs the bond, so one coordinator's "no" is not enough.
        if fetched.is_err() {
            self.client.move_on();
            fetched = fetch().await;
        }
        let fetched = fetched.map_err(GaveUp::because)?;
        // Short inputs say nothing of the true ones. But the size may be the lie, so they are tried.
        if size_of_inputs(&fetched) >= bytes {
            self.arrival.send_replace(Arrival::Came(Instant::now()));
        }
        Ok(inputs.insert(fetched).clone())
    }

    /// How long the worker has had the inputs, if they have come.
    pub(crate) fn proving_time(&self) -> Option<Duration> {
        if let Arrival::Came(at) = *self.arrival.borrow() { Some(at.elapsed()) } else { None }
    }

    /// How long its inputs took, if they have come and did not come with the offer.
    pub(crate) fn fetching_time(&self) -> Option<Duration> {
        let Arrival::Came(at) = *self.arrival.borrow() else { return None };
        (at > self.taken_at).then(|| at - self.taken_at)
    }

    /// How much longer its inputs should take, if they are on their way.
    pub(crate) fn download_left(&self) -> Option<Duration> {
        if let Arrival::In(left) = *self.arrival.borrow() { Some(left) } else { None }
    }

    /// How long ago the daemon took the job up.
    pub(crate) fn age(&self) -> Duration {
        self.taken_at.elapsed()
    }

    /// Watches the download begin, and says whether it will end within `most`. Without its first
    /// bytes the answer is no.
    pub(crate) fn foresee(
        &self,
        most: Duration,
    ) -> impl Future<Output = Result<(), Qualm>> + use<> {
        let (mut arrival, allowed) = (self.arrival.subscribe(), self.assignment.time_allowed);
        let judge = move |arrival: &Arrival| match *arrival {
            Arrival::Unknown => Err(Qualm::NoInputs),
            Arrival::In(left) if left > most => {
                Err(Qualm::TooLargeToFetch { expected: left.into(), allowed })
            }
            Arrival::In(_) | Arrival::Came(_) => Ok(()),
        };
        async move {
            // Either wait also ends when the job is dropped.
            if timeout(LONGEST_HOLD, arrival.wait_for(|it| *it != Arrival::Unknown)).await.is_ok() {
                _ = timeout(TIME_TO_GATHER_SPEED, arrival.wait_for(|it| judge(it).is_ok())).await;
            }
            judge(&arrival.borrow())
        }
    }

    /// The longest proof that the network takes.
    pub(crate) async fn max_proof_bytes(&self) -> u64 {
        let genesis = until_answered(|| self.client.genesis()).await;
        genesis.map_or(u64::MAX, |genesis| genesis.rules.max_proof_bytes)
    }

    /// Throws away inputs that failed their check, so that the next come from another coordinator.
    pub async fn reject_inputs(&self) {
        self.inputs.lock().await.take();
        self.change_gateway();
    }

    /// The lease's times on one coordinator's word, unless it has ended.
    pub async fn times(&self) -> Option<LeaseTimes> {
        let lease = self.assignment.lease;
        let query = AttemptsQuery { job: lease.job, from: lease.attempt };
        let page = until_answered(|| self.client.attempts(query)).await.ok()?;
        let open = page.open.iter().find(|open| open.lease == lease)?;
        Some(LeaseTimes {
            now: page.lease_time,
            offered_at: open.offered_at,
            due_at: open.due_at,
            expires_at: open.term.map(|term| term.expires_at),
        })
    }

    pub(crate) fn change_gateway(&self) {
        self.client.move_on();
    }
}

fn size_of_inputs(inputs: &JobInputs) -> u64 {
    match inputs {
        JobInputs::Leaf(input) => input.len() as u64,
        JobInputs::Merge(children) => children.iter().map(|child| child.bytes.len() as u64).sum(),
    }
}

#[cfg(test)]
mod tests {
    use coppice_market::Span;
    use tokio::time::sleep;

    use super::*;

    /// What comes of a lease of 70 s, if these forecasts of its inputs come so many seconds `apart`.
    async fn verdict(forecasts: &[u64], apart: u64) -> Result<(), Qualm> {
        let offer = Assignment { time_allowed: Span::seconds(70), ..*crate::book::tests::offer(0) };
        let job = Job::new(offer, Client::builder(["oak.invalid:7400"]).build().unwrap(), None);
        let download = async {
            for &seconds in forecasts {
                sleep(Duration::from_secs(apart)).await;
                job.arrival.send_replace(Arrival::In(Duration::from_secs(seconds)));
            }
        };
        tokio::join!(job.foresee(Duration::from_secs(60)), download).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_shares_the_line_only_if_half_of_it_would_do() {
        let offer = Assignment { time_allowed: Span::seconds(20), ..*crate::book::tests::offer(0) };
        let job = Job::new(offer, Client::builder(["oak.invalid:7400"]).build().unwrap(), None);
        let prudence = crate::prudence::Prudence::new(crate::Caution::default());
        job.arrival.send_replace(Arrival::In(Duration::from_secs(7)));
        assert!(prudence.can_share(&job));
        sleep(Duration::from_secs(5)).await;
        assert!(!prudence.can_share(&job));
    }

    fn too_large(seconds: u64) -> Result<(), Qualm> {
        Err(Qualm::TooLargeToFetch { expected: Span::seconds(seconds), allowed: Span::seconds(70) })
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_download_that_stays_too_slow_rules_a_job_out() {
        assert_eq!(verdict(&[120, 119], 1).await, too_large(119));
        for (forecasts, apart) in [(&[15][..], 1), (&[120, 15], 1), (&[15], 10)] {
            assert_eq!(verdict(forecasts, apart).await, Ok(()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_that_begins_late_and_is_too_slow_rules_a_job_out() {
        assert_eq!(verdict(&[120], 2).await, too_large(120), "it was claimed");
        assert_eq!(verdict(&[], 0).await, Err(Qualm::NoInputs), "it was claimed");
    }
}
