//! The hardware that proves, with the backend processes that run on it.
//!
//! Every call that takes the device's memory needs a [`Turn`], which lasts until the backend has let go,
//! even if the job was cancelled long before. The oldest job goes first. `health` says what follows a
//! failure, and `slots` how many turns there may be at once.
//!
//! A backend is restarted or tested only while it has no job, so neither fails one.

mod health;
mod slots;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_proof::{ProofSystem, SystemName};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use self::health::{Health, Remedy};
pub(crate) use self::health::{Request, Try};
use self::slots::Slots;

/// How often a job that waits looks whether its backend is back.
const OUTAGE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(crate) struct Device {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Debug)]
struct State {
    slots: Slots,
    health: BTreeMap<SystemName, Health>,
    issued: u64,
    waiting: BTreeMap<u64, Ticket>,
    running: BTreeMap<u64, Running>,
}

#[derive(Debug)]
struct Running {
    system: SystemName,
    so_far: Try,
    /// How many jobs may run at once until it ends.
    most_at_once: usize,
}

/// A job's place in the queue, which it keeps for all its tries.
#[derive(Clone, Debug)]
pub(crate) struct Ticket {
    number: u64,
    system: Arc<dyn ProofSystem>,
    request: Request,
}

/// One slot of the device, until this is dropped.
#[derive(Debug)]
pub(crate) struct Turn {
    device: Arc<Device>,
    ticket: Ticket,
}

impl Default for Device {
    fn default() -> Self {
        let (health, waiting, running) = Default::default();
        let state = State { slots: Slots::new(usize::MAX), health, issued: 0, waiting, running };
        Self { state: Mutex::new(state), changed: Notify::new() }
    }
}

impl Device {
    pub(crate) fn set_slots(&self, slots: u32) {
        self.state.lock().slots = Slots::new(slots as usize);
    }

    /// How many jobs it can work on just now.
    pub(crate) fn capacity(&self) -> usize {
        let state = self.state.lock();
        let waiting = state.waiting.values().map(|ticket| state.most_at_once(ticket));
        waiting.fold(state.limit(), usize::min)
    }

    pub(crate) fn takes_offers(&self, system: &dyn ProofSystem) -> bool {
        let state = self.state.lock();
        state.health.get(&system.name()).is_none_or(|it| it.takes_offers(Instant::now()))
            && system.outage().is_none()
    }

    pub(crate) fn ticket(&self, system: Arc<dyn ProofSystem>, request: Request) -> Ticket {
        let mut state = self.state.lock();
        state.health.entry(system.name()).or_default();
        state.issued += 1;
        Ticket { number: state.issued, system, request }
    }

    /// Whether the job is larger than any proved, and has failed with the device to itself.
    pub(crate) fn may_be_too_small(&self, ticket: &Ticket) -> bool {
        self.state.lock().health[&ticket.system.name()].may_be_too_small(&ticket.request)
    }

    /// Waits until the backend is fit for work, and has room for the job. Its last turn must be over.
    pub(crate) async fn turn(self: &Arc<Self>, ticket: &Ticket) -> Arc<Turn> {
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

    /// Learns that the job's time is over. If it is at work, its backend may be stuck.
    /// Says whether it had to share the device.
    pub(crate) fn ran_out_of_time(&self, ticket: &Ticket) -> bool {
        let running = self.state.lock().running.get(&ticket.number).map(|it| it.so_far);
        running
            .inspect(|&failure| _ = self.failed(ticket, failure))
            .is_some_and(|it| it.at_once > 1)
    }

    /// Learns of a `failure`, and says whether another try could end otherwise.
    pub(crate) fn failed(&self, ticket: &Ticket, failure: Try) -> bool {
        if !ticket.has_backend() {
            return false;
        }
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let diagnosis = state.health_of(ticket).failed(failure, now);
        match diagnosis.is_crowded {
            Some(true) => state.slots.crowded(failure.at_once, now),
            Some(false) => state.slots.restore(),
            None => {}
        }
        state.mend_if_idle(ticket);
        diagnosis.may_retry
    }
}

impl Ticket {
    /// A proof system in this process has nothing that could be mended.
    fn has_backend(&self) -> bool {
        self.system.starts() > 0
    }
}

impl Turn {
    /// How the try has gone so far.
    pub(crate) fn so_far(&self) -> Try {
        self.device.state.lock().running[&self.ticket.number].so_far
    }

    /// Says whether other jobs have held this one up.
    pub(crate) fn proved(&self) -> bool {
        let (proof, now) = (self.so_far(), Instant::now());
        let state = &mut *self.device.state.lock();
        let health = state.health_of(&self.ticket);
        let was_held_up = self.ticket.has_backend() && health.was_held_up(&proof, now);
        match health.proved(proof) {
            Some(at_once) => state.slots.crowded(at_once, now),
            None if was_held_up => state.slots.slowed(proof.at_once, now),
            None => state.slots.proved(proof.at_once, now),
        }
        was_held_up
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
        state.running.remove(&self.ticket.number);
        state.mend_if_idle(&self.ticket);
        self.device.changed.notify_waiters();
    }
}

impl State {
    fn health_of(&mut self, ticket: &Ticket) -> &mut Health {
        self.health.get_mut(&ticket.system.name()).expect("its ticket has made the entry")
    }

    fn limit(&self) -> usize {
        self.running.values().map(|it| it.most_at_once).fold(self.slots.limit(), usize::min)
    }

    fn most_at_once(&self, Ticket { system, request, .. }: &Ticket) -> usize {
        self.health[&system.name()].most_at_once(request, system.starts())
    }

    /// Begins the `ticket`'s turn, if it is the oldest whose backend is fit and there is room.
    fn admit(&mut self, ticket: &Ticket) -> bool {
        let is_fit = |Ticket { system, .. }: &&Ticket| {
            self.health[&system.name()].remedy.is_none() && system.outage().is_none()
        };
        let is_next = self.waiting.values().find(is_fit).map(|it| it.number) == Some(ticket.number);
        let (most_at_once, at_once) = (self.most_at_once(ticket), self.running.len() + 1);
        if !is_next || at_once > most_at_once.min(self.limit()) {
            return false;
        }
        self.waiting.remove(&ticket.number);
        for Running { so_far, .. } in self.running.values_mut() {
            so_far.at_once = so_far.at_once.max(at_once);
        }
        let (system, process) = (ticket.system.name(), ticket.system.starts());
        let is_first = self.health_of(ticket).begin(process);
        let so_far =
            Try { request: ticket.request, process, is_first, at_once, began_at: Instant::now() };
        self.running.insert(ticket.number, Running { system, so_far, most_at_once });
        true
    }

    fn mend_if_idle(&mut self, ticket @ Ticket { system, .. }: &Ticket) {
        if self.running.values().any(|it| it.system == system.name()) {
            return;
        }
        match self.health_of(ticket).remedy.take() {
            Some(Remedy::Restart { process }) if process == system.starts() => system.restart(),
            Some(Remedy::SelfTest) => system.doubt(),
            Some(Remedy::Restart { .. }) | None => {}
        }
    }
}

#[cfg(test)]
mod tests;
