//! Keeps one process of a backend running, and knows whether it is fit for work.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use coppice_proof::{Cancelled, CheckError, ProveError, SystemName};
use parking_lot::{Condvar, Mutex};

use crate::process::{Remains, TICK};
use crate::self_test::SelfTest;
use crate::wire::{Empty, call, reply};
use crate::{Deadlines, Pin, Process, Program, Purpose};

const LEAST_PAUSE: Duration = Duration::from_millis(100);
const MOST_PAUSE: Duration = Duration::from_secs(10);
/// How often a process with nothing to do is asked whether it is still there.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// No process is started while so many that were killed still hold their memory.
const MOST_DYING: usize = 8;

/// What is to be kept running.
#[derive(Clone, Debug)]
pub(crate) struct Orders {
    pub(crate) name: SystemName,
    pub(crate) pin: Pin,
    pub(crate) program: Program,
    pub(crate) purpose: Purpose,
    pub(crate) deadlines: Deadlines,
    pub(crate) self_test: Arc<SelfTest>,
}

/// How far a supervisor has come with its latest process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Condition {
    /// The first is starting.
    #[default]
    New,
    /// It has passed its first test.
    Living,
    /// It had, and has ended. The next is starting.
    Restarting,
    /// It ended before it had.
    Broken,
}

/// Dropping it ends the process, and the thread that minds it.
#[derive(Debug)]
pub(crate) struct Supervisor(Arc<Post>);

#[derive(Debug)]
struct Post {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct State {
    /// Only one whose greeting matches the pin.
    process: Option<Arc<Process>>,
    /// Why it is not fit for work. It stays until a self-test has gone well.
    outage: Option<String>,
    condition: Condition,
    /// Whether a self-test is due. It outlasts the process.
    needs_self_test: bool,
    /// Whether this process has answered a call that was not its supervisor's own, or taken a stranger's.
    has_served: bool,
    /// How many processes have greeted.
    starts: u64,
    /// Whether this process was ended by [`Supervisor::restart`].
    is_replaced: bool,
    is_dismissed: bool,
}

impl Supervisor {
    pub(crate) fn start(orders: Orders) -> Self {
        let supervisor = Self::vacant("it is starting".into(), Condition::New);
        let minder = Minder { post: supervisor.0.clone(), orders, earlier: Vec::new() };
        match thread::Builder::new().name("supervisor".into()).spawn(|| minder.run()) {
            Ok(_) => supervisor,
            Err(error) => Self::without_a_program(format!("no thread can be started: {error}")),
        }
    }

    /// One that is out for good, for `reason`.
    pub(crate) fn without_a_program(reason: String) -> Self {
        Self::vacant(reason, Condition::Broken)
    }

    fn vacant(outage: String, condition: Condition) -> Self {
        let state =
            State { outage: Some(outage), condition, needs_self_test: true, ..State::default() };
        Self(Arc::new(Post { state: Mutex::new(state), changed: Condvar::new() }))
    }

    pub(crate) fn outage(&self) -> Option<String> {
        let state = self.0.state.lock();
        state.outage.clone().or_else(|| state.process.as_ref()?.death())
    }

    /// Has the process test itself. It still takes calls meanwhile.
    pub(crate) fn doubt(&self) {
        let mut state = self.0.state.lock();
        state.needs_self_test = true;
        state.outage.get_or_insert_with(|| "it has failed, and is being tested".into());
    }

    /// See [`coppice_proof::ProofSystem::restart`]. A process under test is left to that test.
    pub(crate) fn restart(&self) {
        let mut state = self.0.state.lock();
        if let Some(process) = state.living().filter(|_| state.outage.is_none()) {
            state.is_replaced = true;
            process.kill("it has failed a job, and proved none since");
        }
    }

    pub(crate) fn starts(&self) -> u64 {
        self.0.state.lock().starts
    }

    /// Waits until the first attempt to start it has succeeded or failed.
    pub(crate) fn wait_until_started(&self) {
        self.0.changed.wait_while(&mut self.0.state.lock(), |it| it.condition == Condition::New);
    }

    pub(crate) fn condition(&self) -> Condition {
        let state = self.0.state.lock();
        match state.condition {
            Condition::Living if state.living().is_none() => Condition::Restarting,
            condition => condition,
        }
    }

    /// The living process, if there is one.
    pub(crate) fn process(&self) -> Result<Shift<'_>, CheckError> {
        let process = self.0.state.lock().living();
        process.map(|process| Shift { supervisor: self, process }).ok_or_else(|| {
            CheckError::Unavailable(self.outage().unwrap_or_else(|| "it has just restarted".into()))
        })
    }

    /// The process, if it is fit for work, so that a failure can be blamed on the call.
    pub(crate) fn for_a_stranger(&self) -> Option<Shift<'_>> {
        let mut state = self.0.state.lock();
        let process = state.living().filter(|_| state.outage.is_none())?;
        state.has_served = true;
        Some(Shift { supervisor: self, process })
    }
}

impl State {
    fn living(&self) -> Option<Arc<Process>> {
        self.process.clone().filter(|it| it.death().is_none())
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_dismissed = true;
        state.process.take().inspect(|process| process.kill("it is no longer needed"));
        self.0.changed.notify_all();
    }
}

/// One process, for one call.
pub(crate) struct Shift<'a> {
    supervisor: &'a Supervisor,
    process: Arc<Process>,
}

impl Shift<'_> {
    pub(crate) fn call(
        self,
        call: call::Kind,
        cancelled: Cancelled<'_>,
    ) -> Result<reply::Kind, ProveError> {
        let reply = self.process.call(call, cancelled);
        match &reply {
            Err(ProveError::Unable(_) | ProveError::Failed(CheckError::Unavailable(_))) => {
                // A prover's test is costly, so whoever gave the job decides on it.
                if self.process.purpose() == Purpose::Check {
                    self.supervisor.doubt();
                }
            }
            Err(ProveError::Cancelled) => {}
            _ => self.supervisor.0.state.lock().has_served = true,
        }
        reply
    }
}

/// The supervisor's thread.
struct Minder {
    post: Arc<Post>,
    orders: Orders,
    /// The processes that it has started, and that have not gone.
    earlier: Vec<Remains>,
}

impl Minder {
    fn run(mut self) {
        let (system, mut pause) = (self.orders.name, LEAST_PAUSE);
        let (mut reported, gpu) = (None, self.orders.program.gpu.clone());
        loop {
            let Err(reason) = self.mind(&mut reported);
            let mut state = self.post.state.lock();
            if state.is_dismissed {
                return;
            }
            if reported.replace(reason.clone()).as_ref() != Some(&reason) {
                tracing::warn!(%system, gpu, "a backend is out, and will be started again: {reason}");
            }
            let process = state.process.take().inspect(|process| process.kill(&reason));
            // If a fit process ended over a job, whoever gave the job decides on a self-test.
            let is_replaced = std::mem::take(&mut state.is_replaced);
            let is_over_a_job = is_replaced || process.is_some_and(|it| it.died_during_a_job());
            state.needs_self_test |= !(state.outage.is_none() && is_over_a_job);
            state.outage = Some(reason);
            state.condition = match state.condition {
                Condition::Living => Condition::Restarting,
                _ => Condition::Broken,
            };
            // A program that works until something kills it is wanted back at once.
            let has_served = std::mem::take(&mut state.has_served) || is_replaced;
            pause = if has_served { LEAST_PAUSE } else { MOST_PAUSE.min(2 * pause) };
            self.post.changed.notify_all();
            self.post.changed.wait_while_for(&mut state, |state| !state.is_dismissed, pause);
        }
    }

    /// Sees one process through from its start to its end, and says what that was.
    fn mind(&mut self, reported: &mut Option<String>) -> Result<std::convert::Infallible, String> {
        self.earlier.retain(|remains| !remains.are_gone());
        if self.earlier.len() >= MOST_DYING {
            return Err(format!("{MOST_DYING} of its processes were killed, and have not gone"));
        }
        let Orders { name, pin, program, purpose, deadlines, self_test } = &self.orders;
        let is_dismissed = || self.post.state.lock().is_dismissed;
        // A prover's next process needs the memory of the last.
        let began = Instant::now();
        while *purpose == Purpose::Prove
            && self.earlier.last().is_some_and(|remains| !remains.are_gone())
            && began.elapsed() < deadlines.cancel
        {
            thread::sleep(TICK);
        }
        let process = Arc::new(Process::start(program, *purpose, *deadlines, &is_dismissed)?);
        self.earlier.push(process.remains());
        process.greeting().mismatch(*name, *pin).map_or(Ok(()), Err)?;
        self.change(|state| {
            state.process = Some(process.clone());
            state.starts += 1;
            if !state.needs_self_test {
                (state.outage, state.condition) = (None, Condition::Living);
            }
        });

        let mut idle_since = Instant::now();
        while !is_dismissed() {
            process.death().map_or(Ok(()), Err)?;
            if std::mem::take(&mut self.post.state.lock().needs_self_test) {
                self_test.run(&process, *purpose, deadlines.batch, &is_dismissed)?;
                self.change(|state| {
                    state.condition = Condition::Living;
                    // This self-test also serves the requests for one that came while it ran.
                    (state.outage, state.needs_self_test) = (None, false);
                });
                let (version, gpu) = (&process.greeting().version, &program.gpu);
                tracing::info!(system = %name, gpu, version, "a backend is fit for work");
                *reported = None;
            } else if !process.is_idle() {
                idle_since = Instant::now();
            } else if idle_since.elapsed() > PING_INTERVAL {
                let ping = process.call(call::Kind::Ping(Empty {}), &is_dismissed);
                ping.map_err(|error| process.death().unwrap_or_else(|| error.to_string()))?;
                idle_since = Instant::now();
            }
            thread::sleep(2 * TICK);
        }
        Err("it is no longer needed".into())
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.post.state.lock());
        self.post.changed.notify_all();
    }
}
