//! What a backend's failures say of it, and what is done about them. There is no I/O here.
//!
//! A failure has one of four causes, which are ruled out in the order of their cost:
//!
//! | the cause | is ruled out by |
//! |---|---|
//! | other jobs took its room | a try beside half as many |
//! | the process is worn or spoilt | a new process, unless this one proves another job first |
//! | the device is broken | a self-test, which must pass before any other try |
//! | the job | nothing: it is given back |
//!
//! Any operator can submit jobs that fail. So each batch starts one self-test at most, and from then
//! on its jobs get one try each. Restarts that mend no job come ever more seldom, however many batches
//! fail. While none is due, the self-test stands in for a new process.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use coppice_proof::{BatchId, JobId, Work};
use tokio::time::Instant;

/// The first pause between two restarts that mend nothing, and the first rest. Each doubles.
const SHORTEST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_mins(10);
/// More than the largest batch has.
const MOST_FAILED_JOBS: usize = 4_096;
const MOST_BATCHES: usize = 256;

/// What a backend is asked to do.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Request {
    pub(crate) job: JobId,
    pub(crate) work: Work,
    /// The length of its lease.
    pub(crate) time_allowed: Duration,
    /// Whether it only runs an operator's program, which says nothing of the backend's proofs.
    pub(crate) is_execution: bool,
    /// Whether another machine has proved the job.
    pub(crate) is_sound: bool,
}

/// One try, once it has ended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Try {
    pub(super) request: Request,
    /// The index of the one on which it ran.
    pub(super) processor: usize,
    /// See [`coppice_proof::ProofSystem::starts`].
    pub(super) process: u64,
    /// Whether the process had had no job before.
    pub(super) is_first: bool,
    /// The most jobs that ran at once meanwhile, with itself.
    pub(super) at_once: usize,
    pub(super) began_at: Instant,
    pub(super) has_jumped_the_queue: bool,
}

/// What is done to a backend as soon as it is idle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Remedy {
    Restart { process: u64 },
    SelfTest,
}

/// What a failure shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Diagnosis {
    /// Whether another try could end otherwise.
    pub(super) may_retry: bool,
    /// Whether the device is known to lack room, or known not to.
    pub(super) is_crowded: Option<bool>,
}

/// A job's latest failure.
#[derive(Clone, Copy, Debug)]
struct Failure {
    latest: Try,
    at: Instant,
    is_repeated: bool,
    /// Whether it rules out both other jobs and a worn process.
    is_alone_on_new_process: bool,
}

#[derive(Debug, Default)]
pub(super) struct Health {
    pub(super) remedy: Option<Remedy>,
    /// The latest process that has had a job, and the most jobs at once with which it has proved one.
    process: Option<(u64, usize)>,
    /// The first process that has failed with more jobs at once than that. If a second does, they lack room.
    maybe_crowded: Option<u64>,
    /// The most work in a proved merge and in a proved leaf.
    proved: [Option<Work>; 2],
    /// For each of those two, the least time for a unit of work since a job last ran alone.
    best_pace: [Option<f64>; 2],
    /// For each of those two, the batches that have failed before any was proved.
    failed_unproved: [VecDeque<BatchId>; 2],
    rests_until: Option<Instant>,
    /// Whether its latest try was a failure.
    has_failed_last: bool,
    /// How often it has rested for jobs that other GPUs proved, since it last proved one itself.
    /// Until it does, it gets one job at a time.
    rests: usize,
    failures: BTreeMap<JobId, Failure>,
    /// The batches that have started a self-test.
    tested: VecDeque<BatchId>,
    /// How many restarts there were since a failed job was last proved, and when the next may be.
    restarts: Option<(usize, Instant)>,
    /// Whether a proof has called the latest of those off. A job that fails twice may then have it.
    has_spare_restart: bool,
    /// When a long execution was first cancelled, if the backend has answered no job since.
    silent_since: Option<Instant>,
}

impl Health {
    /// If so, it takes no offers, and gets only jobs that can run nowhere else.
    pub(super) fn is_resting(&self, now: Instant) -> bool {
        self.rests_until > Some(now)
    }

    pub(super) fn has_failed_last(&self) -> bool {
        self.has_failed_last
    }

    /// When it last failed the `job`, unless that has been proved since.
    pub(super) fn failed_at(&self, job: JobId) -> Option<Instant> {
        self.failures.get(&job).map(|it| it.at)
    }

    /// Another GPU has proved the `job`. So if it has failed here, which this returns, the fault was here.
    /// A backend that has proved nothing since must pass a self-test, and rest, since that may miss the fault.
    pub(super) fn acquit(&mut self, job: JobId, now: Instant) -> Option<Try> {
        let failure = self.failures.remove(&job)?.latest;
        self.restarts = None;
        self.tested.retain(|&batch| batch != job.batch);
        if self.has_failed_last && !self.is_resting(now) {
            self.remedy.get_or_insert(Remedy::SelfTest);
            self.rests_until = Some(now + pause(self.rests));
            self.rests += 1;
        }
        Some(failure)
    }

    /// Whether the job is larger than any proved, and has just failed alone on a new process.
    pub(super) fn may_be_too_small(&self, request: &Request) -> bool {
        self.proved[place(request)] < Some(request.work)
            && self.failures.get(&request.job).is_some_and(|it| it.is_alone_on_new_process)
    }

    /// How many jobs may run at once during the next try, which this `process` would get.
    pub(super) fn most_at_once(&self, request: &Request, process: u64) -> usize {
        match self.failures.get(&request.job) {
            _ if self.rests > 0 => 1,
            Some(_) if self.is_likely_to_fail(request) => usize::MAX,
            Some(it) if !it.is_repeated && it.latest.process != process => usize::MAX,
            Some(it) => it.latest.at_once.div_ceil(2),
            None => usize::MAX,
        }
    }

    fn is_likely_to_fail(&self, request: &Request) -> bool {
        !request.is_sound && self.tested.contains(&request.job.batch)
    }

    /// Says whether the `process` has had no job before.
    pub(super) fn begin(&mut self, process: u64) -> bool {
        let is_first = self.process.is_none_or(|(latest, _)| latest != process);
        if is_first {
            self.process = Some((process, 0));
        }
        is_first
    }

    /// Learns from the time of a try that has given a `proof`, and says whether other jobs held it up so
    /// much that its lease was in danger. A device that queues its jobs shows no other sign.
    pub(super) fn was_held_up(&mut self, proof: &Try, now: Instant) -> bool {
        let (took, request) = (now - proof.began_at, &proof.request);
        let pace = took.as_secs_f64() / request.work.0.max(1) as f64;
        let best = self.best_pace[place(request)].get_or_insert(pace);
        *best = if proof.at_once == 1 { pace } else { best.min(pace) };
        pace > 2.0 * *best && took > request.time_allowed / 2
    }

    /// Gives the number of jobs at once with which the same process has failed the job, if that was more.
    pub(super) fn proved(&mut self, proof: Try) -> Option<usize> {
        let Try { request, process, at_once, .. } = proof;
        (self.has_failed_last, self.rests) = (false, 0);
        self.answered();
        let most = &mut self.proved[place(&request)];
        *most = Some(request.work).max(*most);
        self.process = self.process.max(Some((process, at_once)));
        self.maybe_crowded.take_if(|_| at_once > 1);
        self.has_spare_restart |=
            self.remedy.take_if(|remedy| *remedy == Remedy::Restart { process }).is_some();
        let failure = self.failures.remove(&request.job)?.latest;
        self.restarts = None;
        self.tested.retain(|&batch| batch != request.job.batch);
        (failure.process == process && failure.at_once > at_once).then_some(failure.at_once)
    }

    pub(super) fn failed(&mut self, failure: Try, now: Instant) -> Diagnosis {
        let Try { request, process, is_first, at_once, .. } = failure;
        if self.failures.len() == MOST_FAILED_JOBS {
            self.failures.pop_first();
        }
        let earlier = self.failures.get(&request.job).map(|earlier| earlier.latest.process);
        let is_repeated = earlier.is_some();
        let is_alone_on_new_process =
            at_once == 1 && (is_first || earlier.is_some_and(|earlier| earlier != process));
        let record = Failure { latest: failure, at: now, is_repeated, is_alone_on_new_process };
        self.failures.insert(request.job, record);
        self.has_failed_last = true;
        if at_once == 1 && !request.is_execution {
            self.rest_if_unproven(&request, now);
        }
        let may_retry = !self.is_likely_to_fail(&request);
        let may_restart =
            self.is_restart_due(now) || self.has_spare_restart && may_retry && is_repeated;
        if is_alone_on_new_process || at_once == 1 && is_repeated && !may_restart {
            let is_news = !request.is_execution && remember(&mut self.tested, request.job.batch);
            if is_news {
                self.remedy = Some(Remedy::SelfTest);
            }
            let may_retry = is_news || self.restart_for_sound_job(failure);
            return Diagnosis { may_retry, is_crowded: is_news.then_some(false) };
        }
        // A restart waits for the other jobs, and bars new turns meanwhile. No operator's program may cause that.
        if request.is_execution && at_once > 1 {
            return Diagnosis { may_retry, is_crowded: None };
        }
        if may_restart {
            self.restart(process, now);
        }
        let is_untried = at_once > 1 && may_retry && self.process < Some((process, at_once));
        let is_crowded = is_untried && *self.maybe_crowded.get_or_insert(process) != process;
        Diagnosis { may_retry, is_crowded: is_crowded.then_some(true) }
    }

    pub(super) fn answered(&mut self) {
        self.silent_since = None;
    }

    /// A long `execution` is cancelled. One may be its program's fault, but if the next is too, all may hang.
    pub(super) fn cut_short(&mut self, execution: &Try, now: Instant) {
        if *self.silent_since.get_or_insert(now) <= execution.began_at && self.is_restart_due(now) {
            self.restart(execution.process, now);
            self.silent_since = None;
        }
    }

    /// Whether only a restart can help a sound job that has failed here.
    pub(super) fn awaits_restart_for(&self, request: &Request) -> bool {
        let process = self.failures.get(&request.job).map(|it| it.latest.process);
        request.is_sound
            && process.is_some_and(|process| self.remedy == Some(Remedy::Restart { process }))
    }

    fn is_restart_due(&self, now: Instant) -> bool {
        self.restarts.is_none_or(|(_, due_at)| due_at <= now)
    }

    fn restart(&mut self, process: u64, now: Instant) {
        if self.remedy.is_none() {
            self.has_spare_restart = false;
            let count = self.restarts.map_or(0, |(count, _)| count);
            self.restarts = Some((count + 1, now + pause(count)));
            self.remedy = Some(Remedy::Restart { process });
        }
    }

    /// A job that is known to be sound is given up only on a process that has had no other.
    fn restart_for_sound_job(&mut self, Try { request, process, is_first, .. }: Try) -> bool {
        let may_help = request.is_sound && !is_first;
        if may_help {
            self.remedy.get_or_insert(Remedy::Restart { process });
        }
        may_help
    }

    /// A self-test repeats proved jobs, so it misses a backend that has never proved a merge, say. Such
    /// a backend rests after each batch that fails but the first, until it has proved one.
    fn rest_if_unproven(&mut self, request: &Request, now: Instant) {
        let batches = &mut self.failed_unproved[place(request)];
        if self.proved[place(request)].is_none()
            && remember(batches, request.job.batch)
            && let Some(count) = batches.len().checked_sub(2)
        {
            let rest = pause(count);
            self.rests_until = Some(now + rest);
            tracing::warn!(
                "the backend has failed several jobs and proved none of their kind; \
                 no offers are taken for {rest:?}"
            );
        }
    }
}

fn place(request: &Request) -> usize {
    usize::from(request.job.position.is_leaf())
}

/// The pause that follows so many others.
fn pause(count: usize) -> Duration {
    LONGEST_PAUSE.min(SHORTEST_PAUSE * (1 << count.min(16)))
}

/// Says whether the `batch` is new.
fn remember(batches: &mut VecDeque<BatchId>, batch: BatchId) -> bool {
    let is_new = !batches.contains(&batch);
    if is_new {
        batches.push_front(batch);
        batches.truncate(MOST_BATCHES);
    }
    is_new
}
