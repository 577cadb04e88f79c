//! The hardware that proves, with the backend processes that run on it.
//!
//! Every call that takes the device's memory needs a [`Turn`], which lasts until the backend has let go,
//! even if the job was cancelled long before. The oldest job goes first.
//!
//! A device has a `processor` for the host, and one for each GPU. `placement` chooses among them. For each,
//! `health` says what follows a failure, and `slots` how many turns there may be at once.
//!
//! A backend is restarted or tested only while it has no job, so neither fails one. But a bond comes first.
//! An execution has none, and never holds up a proof. A job that is [pressed](Ticket::press) waits only for a slot.

mod health;
mod placement;
mod processor;
mod slots;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use coppice_proof::{JobId, ProofSystem, SystemName};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use self::health::{Health, Remedy};
pub(crate) use self::health::{Request, Try};
use self::processor::{Backend, Processor};
use self::slots::Slots;

/// How often a job that waits looks whether its backend is back.
const OUTAGE_INTERVAL: Duration = Duration::from_millis(50);
/// More than a daemon executes between one leaf's execution and its proof.
const MOST_EXECUTIONS: usize = 256;
const HOST: usize = 0;

#[derive(Debug)]
pub(crate) struct Device {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Debug)]
struct State {
    /// The most turns on all processors together.
    slots: usize,
    /// None is ever removed, so an index names one.
    processors: Vec<Processor>,
    issued: u64,
    waiting: BTreeMap<u64, Ticket>,
    /// The latest leaves that were executed, each with its processor.
    executions: VecDeque<(JobId, usize)>,
}

/// A job's place in the queue, which it keeps for all its tries.
#[derive(Clone, Debug)]
pub(crate) struct Ticket {
    number: u64,
    system: SystemName,
    request: Request,
    is_pressed: Arc<AtomicBool>,
}

impl Ticket {
    /// Says that any further wait would cost the job's bond. It then jumps the queue, if it gets no turn.
    pub(crate) fn press(&self) {
        self.is_pressed.store(true, Relaxed);
    }
}

/// One slot of the device, until this is dropped.
#[derive(Debug)]
pub(crate) struct Turn {
    device: Arc<Device>,
    ticket: Ticket,
}

impl Default for Device {
    fn default() -> Self {
        let (slots, (waiting, executions)) = (usize::MAX, Default::default());
        let processors = vec![Processor::new(None, slots)];
        let state = State { slots, processors, issued: 0, waiting, executions };
        Self { state: Mutex::new(state), changed: Notify::new() }
    }
}

impl Device {
    pub(crate) fn set_slots(&self, slots: u32) {
        let state = &mut *self.state.lock();
        state.slots = slots.max(1) as usize;
        state.processors[HOST].slots = Slots::new(state.slots);
    }

    /// How many jobs it can work on just now. A GPU that is out does not count, unless all are.
    pub(crate) fn capacity(&self) -> usize {
        let (State { slots, processors, waiting, .. }, now) = (&*self.state.lock(), Instant::now());
        let limit = |it: &Processor| it.limit(waiting.values());
        let [host, gpus @ ..] = &processors[..] else { unreachable!("there is a host") };
        if gpus.is_empty() {
            return limit(host);
        }
        let is_up = |it: &&Processor| it.backends.values().any(|it| it.takes_offers(now));
        let up = processors.iter().filter(is_up).map(limit).reduce(usize::saturating_add);
        up.unwrap_or_else(|| gpus.iter().map(limit).sum()).min(*slots)
    }

    pub(crate) fn takes_offers(&self, system: &Arc<dyn ProofSystem>) -> bool {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.install(system);
        let mut backends = state.processors.iter().filter_map(|it| it.backends.get(&system.name()));
        backends.any(|it| it.takes_offers(now))
    }

    pub(crate) fn ticket(&self, system: Arc<dyn ProofSystem>, request: Request) -> Ticket {
        let mut state = self.state.lock();
        state.install(&system);
        state.issued += 1;
        Ticket { number: state.issued, system: system.name(), request, is_pressed: Arc::default() }
    }

    /// Whether the job is larger than any proved, and has failed with a processor to itself.
    pub(crate) fn may_be_too_small(&self, ticket: &Ticket) -> bool {
        let processors = &mut self.state.lock().processors;
        !placement::awaits_second_opinion(processors, ticket)
            && placement::latest_failure(processors, ticket).is_some_and(|(_, index)| {
                processors[index].backend(ticket).health.may_be_too_small(&ticket.request)
            })
    }

    /// Waits until a backend is fit for work, and has room for the job.
    pub(crate) async fn turn(self: &Arc<Self>, ticket: &Ticket) -> Arc<Turn> {
        // A thread whose work was cancelled keeps the job's last turn until it returns, and its end would end this one.
        loop {
            let changed = self.changed.notified();
            if !self.has_turn(ticket) {
                break;
            }
            changed.await;
        }
        self.state.lock().waiting.insert(ticket.number, ticket.clone());
        let turn = Turn { device: Arc::clone(self), ticket: ticket.clone() };
        loop {
            let changed = self.changed.notified();
            if self.state.lock().admit(ticket) {
                self.changed.notify_waiters();
                return Arc::new(turn);
            }
            _ = timeout(OUTAGE_INTERVAL, changed).await;
        }
    }

    fn has_turn(&self, ticket: &Ticket) -> bool {
        self.state.lock().so_far(ticket).is_some()
    }

    /// Learns that the job's time is over. If it is at work, its backend may be stuck.
    /// Says whether it had to share the device.
    pub(crate) fn ran_out_of_time(&self, ticket: &Ticket) -> bool {
        let running = self.state.lock().so_far(ticket);
        running
            .inspect(|&failure| _ = self.failed(ticket, failure))
            .is_some_and(|it| it.at_once > 1)
    }

    /// Learns of a `failure`, and says whether another try could end otherwise.
    pub(crate) fn failed(&self, ticket: &Ticket, failure: Try) -> bool {
        let (processors, now) = (&mut self.state.lock().processors, Instant::now());
        let processor = &mut processors[failure.processor];
        if !processor.backend(ticket).has_process() {
            return false;
        }
        let diagnosis = processor.backend(ticket).health.failed(failure, now);
        match diagnosis.is_crowded {
            Some(true) => processor.slots.crowded(failure.at_once, now),
            Some(false) => processor.slots.restore(),
            None => {}
        }
        processor.mend_if_idle(ticket.system);
        diagnosis.may_retry || placement::awaits_second_opinion(processors, ticket)
    }
}

impl Turn {
    /// The backend that must get the job.
    pub(crate) fn system(&self) -> Arc<dyn ProofSystem> {
        let index = self.so_far().processor;
        Arc::clone(&self.device.state.lock().processors[index].backend(&self.ticket).system)
    }

    /// How the try has gone so far.
    pub(crate) fn so_far(&self) -> Try {
        self.device.state.lock().so_far(&self.ticket).expect("a turn has begun")
    }

    /// Says whether other jobs have held this one up.
    pub(crate) fn proved(&self) -> bool {
        let (proof, now) = (self.so_far(), Instant::now());
        let processors = &mut self.device.state.lock().processors;
        let processor = &mut processors[proof.processor];
        let backend = processor.backend(&self.ticket);
        let was_held_up = backend.has_process() && backend.health.was_held_up(&proof, now);
        match backend.health.proved(proof) {
            Some(at_once) => processor.slots.crowded(at_once, now),
            None if was_held_up => processor.slots.slowed(proof.at_once, now),
            None => processor.slots.proved(proof.at_once, now),
        }
        for other in processors {
            let backend = other.backends.get_mut(&self.ticket.system);
            if let Some(failure) = backend.and_then(|it| it.health.acquit(proof.request.job, now)) {
                let (gpu, job) = (&other.gpu, proof.request.job);
                tracing::warn!(gpu, %job, "a GPU has failed a job that another has proved");
                other.slots.crowded(failure.at_once, now);
                other.mend_if_idle(self.ticket.system);
            }
        }
        was_held_up
    }

    /// Whether it began only since its job is pressed, so that a failure says nothing.
    pub(crate) fn has_jumped_the_queue(&self) -> bool {
        self.so_far().has_jumped_the_queue
    }

    /// Its execution has had an answer, of whatever kind.
    pub(crate) fn executed(&self) {
        self.on_processor(|it, _| it.backend(&self.ticket).health.answered());
    }

    /// Its execution has run for long, and is cancelled. Proofs beside it show by themselves whether all hangs.
    pub(crate) fn cut_short(&self) {
        self.on_processor(|it, execution| {
            if it.running.values().all(|it| it.so_far.request.is_execution) {
                it.backend(&self.ticket).health.cut_short(&execution, Instant::now());
            }
        });
    }

    /// Has its backend tested, since that has failed at sound work.
    pub(crate) fn doubt(&self) {
        self.on_processor(|it, _| {
            it.backend(&self.ticket).health.remedy.get_or_insert(Remedy::SelfTest);
        });
    }

    /// Whether its backend is to be restarted or tested once it is idle.
    pub(crate) fn awaits_remedy(&self) -> bool {
        self.on_processor(|it, _| it.backend(&self.ticket).health.remedy.is_some())
    }

    fn on_processor<T>(&self, change: impl FnOnce(&mut Processor, Try) -> T) -> T {
        let so_far = self.so_far();
        change(&mut self.device.state.lock().processors[so_far.processor], so_far)
    }

    /// See [`Device::failed`].
    pub(crate) fn failed(&self) -> bool {
        self.device.failed(&self.ticket, self.so_far())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut state = self.device.state.lock();
        state.waiting.remove(&self.ticket.number);
        for processor in &mut state.processors {
            processor.running.remove(&self.ticket.number);
            processor.mend_if_idle(self.ticket.system);
        }
        self.device.changed.notify_waiters();
    }
}

impl State {
    /// Puts the `system` on its GPUs or on the host, unless it is there. Systems may share a GPU.
    fn install(&mut self, system: &Arc<dyn ProofSystem>) {
        let (processors, name) = (&mut self.processors, system.name());
        let put = |processor: &mut Processor, system| {
            let new = || Backend { system: Arc::clone(system), health: Health::default() };
            processor.backends.entry(name).or_insert_with(new);
        };
        if system.gpus().is_empty() {
            put(&mut processors[HOST], system);
        }
        for gpu in system.gpus() {
            let index = processors.iter().position(|it| it.gpu.as_ref() == Some(&gpu.id));
            let index = index.unwrap_or_else(|| {
                processors.push(Processor::new(Some(gpu.id.clone()), gpu.slots));
                processors.len() - 1
            });
            put(&mut processors[index], &gpu.system);
        }
    }

    fn so_far(&self, ticket: &Ticket) -> Option<Try> {
        self.processors.iter().find_map(|it| Some(it.running.get(&ticket.number)?.so_far))
    }

    /// Begins the `ticket`'s turn, if there is room that no older job needs.
    fn admit(&mut self, ticket: &Ticket) -> bool {
        let running: usize = self.processors.iter().map(|it| it.running.len()).sum();
        if running >= self.slots {
            return false;
        }
        let older = self.waiting.range(..ticket.number).map(|(_, it)| it);
        let older = older.filter(|it| ticket.request.is_execution || !it.request.is_execution);
        let executed = |job| self.executions.iter().find(|it| it.0 == job).map(|it| it.1);
        let place = placement::place(&self.processors, older, ticket, executed);
        let Some(index) = place.or_else(|| self.jump_the_queue(ticket)) else { return false };
        self.waiting.remove(&ticket.number);
        self.processors[index].begin(ticket, index, place.is_none());
        if ticket.request.is_execution {
            self.executions.truncate(MOST_EXECUTIONS - 1);
            self.executions.push_front((ticket.request.job, index));
        }
        true
    }

    /// Where a pressed job runs, though its backend waits to be mended or is being tested. A sound job that
    /// the process has failed has that replaced first: the jobs that this fails have more time.
    fn jump_the_queue(&mut self, ticket: &Ticket) -> Option<usize> {
        let is_pressed = ticket.is_pressed.load(Relaxed);
        let index = is_pressed.then(|| placement::any_slot(&self.processors, ticket))??;
        let processor = &mut self.processors[index];
        if processor.backend(ticket).health.awaits_restart_for(&ticket.request) {
            processor.mend(ticket.system);
            return None;
        }
        Some(index)
    }
}

#[cfg(test)]
mod tests;
