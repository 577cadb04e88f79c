//! One call, tried at as many coordinators as it takes.
//!
//! An attempt that fails is replaced at once. One that is merely slow is left running while another
//! starts beside it, because a frozen coordinator and a busy one look alike. The first answer wins.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use coppice_protocol::{ApiError, ErrorCode, Wire};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tonic::{Response, Status};

use super::{Haste, Index, Latency, Stub, Transport, decode, waits};
use crate::Error;

/// When a call last got anywhere. An upload that is moving is neither hedged nor given up.
#[derive(Clone)]
pub(crate) struct Progress(Arc<Mutex<Moments>>);

struct Moments {
    progress: Instant,
    /// When any byte of an answer last came, however slowly.
    sign_of_life: Instant,
    /// What a thin line adds to the limit of each attempt, and to the patience.
    overtime: Duration,
}

impl Progress {
    pub(super) fn since(start: Instant) -> Self {
        let moments = Moments { progress: start, sign_of_life: start, overtime: Duration::ZERO };
        Self(Arc::new(Mutex::new(moments)))
    }

    /// Says that bytes have just left.
    pub(crate) fn note(&self) {
        let mut moments = self.0.lock();
        (moments.progress, moments.sign_of_life) = (Instant::now(), Instant::now());
    }

    /// Says that the line needs this much `overtime` for the call's bytes.
    pub(super) fn allow_overtime(&self, overtime: Duration) {
        let mut moments = self.0.lock();
        moments.overtime = moments.overtime.max(overtime);
    }

    fn overtime(&self) -> Duration {
        self.0.lock().overtime
    }

    /// Keeps the call from being given up, but not from being hedged.
    pub(super) fn note_sign_of_life(&self) {
        self.0.lock().sign_of_life = Instant::now();
    }

    pub(super) fn last(&self) -> Instant {
        self.0.lock().progress
    }

    pub(super) fn last_sign_of_life(&self) -> Instant {
        self.0.lock().sign_of_life
    }
}

impl Transport {
    /// Makes a call of one message each way.
    pub(crate) async fn unary<Query: Clone, Reply, Answer: Wire<Reply>, Call>(
        self: &Arc<Self>,
        query: impl Wire<Query>,
        size: usize,
        call: impl Fn(Stub, Query) -> Call,
    ) -> Result<Answer, Error>
    where
        Call: Future<Output = Result<Response<Reply>, Status>>,
    {
        let query = query.to_wire();
        let attempt = |_, stub, _| {
            let reply = call(stub, query.clone());
            async move { decode(reply.await?.into_inner()) }
        };
        // What a bond depends on either moves bytes or goes by the work stream's shortcut.
        let haste = if size == 0 { self.haste() } else { Haste::Urgent };
        self.hedge_with(haste, size, attempt).await.map(|(_, answer)| answer)
    }

    /// Makes attempts until one is answered, and says by whom. `size` is the bytes that each moves.
    pub(crate) async fn hedge<Answer, Attempt>(
        self: &Arc<Self>,
        size: usize,
        attempt: impl Fn(Index, Stub, Progress) -> Attempt,
    ) -> Result<(Index, Answer), Error>
    where
        Attempt: Future<Output = Result<Answer, ApiError>>,
    {
        self.hedge_with(Haste::Usual, size, attempt).await
    }

    /// Makes one attempt with no copy beside it, and gives it time for the slowest upload. If it
    /// fails, the next call starts elsewhere.
    pub(crate) async fn alone<Answer, Attempt>(
        self: &Arc<Self>,
        size: usize,
        attempt: impl FnOnce(Index, Stub, Progress) -> Attempt,
    ) -> Result<Answer, Error>
    where
        Attempt: Future<Output = Result<Answer, ApiError>>,
    {
        let (ticket, started) = (self.ticket(size), Instant::now());
        let limit = waits::attempt_limit(0, waits::longest_upload(size));
        let attempt = attempt(ticket.index, self.stub(ticket.index), Progress::since(started));
        match self.limit(ticket.index, limit, attempt).await {
            Err(error) if error.retryable || error.is(ErrorCode::Unsupported) => {
                self.leave(ticket.index);
                let last_failure = format!("{}: {}", self.url(ticket.index), error.reason());
                Err(Error::Unreachable { waited: started.elapsed(), last_failure })
            }
            answer => Ok(answer?),
        }
    }

    /// The same as [`Transport::hedge`], with more or less than the usual `haste`.
    pub(crate) async fn hedge_with<Answer, Attempt>(
        self: &Arc<Self>,
        haste: Haste,
        size: usize,
        attempt: impl Fn(Index, Stub, Progress) -> Attempt,
    ) -> Result<(Index, Answer), Error>
    where
        Attempt: Future<Output = Result<Answer, ApiError>>,
    {
        let ticket = self.ticket(size);
        let mut hedge = Hedge { haste, ..Hedge::new(self, ticket.index, size) };
        let mut attempts = FuturesUnordered::new();
        loop {
            if let Some(index) = hedge.start_next()? {
                let limit = haste.attempt_limit(size, hedge.elapsed());
                let started = Instant::now();
                let attempt = attempt(index, self.stub(index), hedge.progress.clone());
                let progress = hedge.progress.clone();
                attempts.push(async move {
                    let mut attempt = pin!(attempt);
                    let mut outcome = waits::within(limit, &mut attempt).await;
                    if outcome.is_none() && !progress.overtime().is_zero() {
                        outcome = waits::within(progress.overtime(), attempt).await;
                    }
                    let took = started.elapsed();
                    (index, outcome.unwrap_or_else(|| Err(self.give_up(index, took))), took)
                });
            }
            let (index, outcome, took) = tokio::select! {
                biased;
                Some(ended) = attempts.next() => ended,
                () = sleep_until(hedge.set_timer()) => continue,
            };
            match outcome {
                Err(error)
                    if error.retryable
                        || error.is(ErrorCode::Unsupported) && hedge.may_find_support(index) =>
                {
                    hedge.fail(index, &error);
                }
                answer => {
                    hedge.finish(index, took);
                    return Ok((index, answer?));
                }
            }
        }
    }
}

/// Decides when a call's next attempt starts, and where.
struct Hedge<'a> {
    transport: &'a Transport,
    size: usize,
    started: Instant,
    progress: Progress,
    first: Index,
    /// Where the latest attempt went.
    latest: Index,
    /// When it last looked for a coordinator to try.
    launched: Instant,
    running: Vec<Index>,
    launches: usize,
    failures: usize,
    /// Those who have failed it, other than by being busy.
    down: BTreeSet<Index>,
    /// Those who do not implement the call.
    unsupporting: BTreeSet<Index>,
    last_failure: Option<String>,
    /// Set while a failed attempt waits to be replaced.
    retry_at: Option<Instant>,
    /// When it meant to look again.
    timer: Instant,
    /// How far hedges are put off because this process is itself behind.
    grace: Duration,
    haste: Haste,
}

impl<'a> Hedge<'a> {
    fn new(transport: &'a Transport, first: Index, size: usize) -> Self {
        let started = Instant::now();
        Self {
            transport,
            size,
            started,
            progress: Progress::since(started),
            first,
            latest: first,
            launched: started,
            running: Vec::new(),
            launches: 0,
            failures: 0,
            down: BTreeSet::new(),
            unsupporting: BTreeSet::new(),
            last_failure: None,
            retry_at: Some(started),
            timer: started,
            grace: Duration::ZERO,
            haste: Haste::Usual,
        }
    }

    fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    /// Notes that `index` does not implement the call. That is final only when most coordinators say
    /// so, and never for a call on which a bond depends.
    fn may_find_support(&mut self, index: Index) -> bool {
        self.unsupporting.insert(index);
        self.haste == Haste::Urgent
            || self.unsupporting.len() <= self.transport.after(index).len() / 2
    }

    /// The coordinator to try now, if it is time for another attempt.
    fn start_next(&mut self) -> Result<Option<Index>, Error> {
        let now = Instant::now();
        if self.launches > 0 && self.give_up_at().is_some_and(|deadline| deadline <= now) {
            let silent = || format!("{} is silent", self.transport.url(self.first));
            let last_failure = self.last_failure.take().unwrap_or_else(silent);
            return Err(self.transport.unreachable(self.started, last_failure));
        }
        self.grace = waits::grace(self.grace, now.saturating_duration_since(self.timer));
        if now < self.next_attempt_at() {
            return Ok(None);
        }
        let idle = |index: &Index| !self.running.contains(index);
        let next = match self.launches {
            0 => Some(self.first),
            _ => self.transport.after(self.latest).into_iter().find(idle),
        };
        self.latest = next.unwrap_or(self.latest);
        self.launched = now;
        self.retry_at = None;
        self.launches += 1;
        self.running.extend(next);
        Ok(next)
    }

    fn next_attempt_at(&self) -> Instant {
        self.retry_at.unwrap_or_else(|| self.hedge_at())
    }

    fn hedge_at(&self) -> Instant {
        let state = self.transport.state.lock();
        let (running, coordinators) = (self.running.len(), state.round.len());
        let wait = state.latency.hedge_after(self.size, self.haste, running, coordinators);
        self.launched.max(self.progress.last()) + wait + self.grace
    }

    /// Patience runs from the start, or from the last progress of a download or of a call that has
    /// never failed.
    fn give_up_at(&self) -> Option<Instant> {
        let since = if self.failures == 0 || self.haste == Haste::Download {
            self.progress.last_sign_of_life()
        } else {
            self.started
        };
        (since + self.progress.overtime()).checked_add(self.transport.patience)
    }

    fn set_timer(&mut self) -> Instant {
        let next = self.next_attempt_at();
        self.timer = self.give_up_at().map_or(next, |deadline| deadline.min(next));
        self.timer
    }

    fn fail(&mut self, index: Index, error: &ApiError) {
        self.running.retain(|&other| other != index);
        self.failures += 1;
        self.down.extend((!error.is(ErrorCode::Busy)).then_some(index));
        self.last_failure = Some(format!("{}: {}", self.transport.url(index), error.reason()));

        self.transport.trouble.notify_one();
        let idle = self.transport.state.lock().round.len().saturating_sub(self.running.len());
        let rest = self.failures.is_multiple_of(idle) || error.is(ErrorCode::Busy);
        let pause = if rest { waits::pause(self.elapsed()) } else { Duration::ZERO };
        let asked = waits::requested_pause(error.retry_after.unwrap_or_default().into());
        self.retry_at = Some(Instant::now() + self.transport.jitter(pause).max(asked));
    }

    fn finish(&self, index: Index, took: Duration) {
        let note = if self.running.len() > 1 { Latency::note_in_vain } else { Latency::note };
        // A download's time is mostly its length, and that of a call through an outage is the outage's.
        let was_outage = 2 * self.down.len() > self.transport.round_size();
        if self.haste != Haste::Download && !was_outage {
            note(&mut self.transport.state.lock().latency, took, self.size);
        }
        if index == self.first && (self.size > 0 || self.haste == Haste::Download) {
            self.transport.credit_road(index);
        }
        if self.launches > 1 {
            let was_outrun = index != self.first && self.running.contains(&self.first);
            let stays = was_outrun && self.transport.forgives_lost_race(self.first);
            self.transport.prefer(self.first, if stays { self.first } else { index });
        }
    }
}
