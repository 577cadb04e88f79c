//! One GPU, or the host's own cores: what has room for so many jobs, and can break by itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_proof::{ProofSystem, SystemName};
use tokio::time::Instant;

use super::health::{Health, Remedy, Try};
use super::slots::Slots;
use super::{Request, Ticket};

#[derive(Debug)]
pub(super) struct Processor {
    /// Nothing for the host.
    pub(super) gpu: Option<String>,
    pub(super) slots: Slots,
    pub(super) backends: BTreeMap<SystemName, Backend>,
    /// By the numbers of their tickets.
    pub(super) running: BTreeMap<u64, Running>,
}

/// A proof system on one processor.
#[derive(Debug)]
pub(super) struct Backend {
    pub(super) system: Arc<dyn ProofSystem>,
    pub(super) health: Health,
}

#[derive(Debug)]
pub(super) struct Running {
    system: SystemName,
    pub(super) so_far: Try,
    /// How many jobs may run at once until it ends. An execution has no say over proofs.
    most_at_once: usize,
}

impl Backend {
    /// Whether a job may start now.
    pub(super) fn is_fit(&self) -> bool {
        self.health.remedy.is_none() && self.system.outage().is_none()
    }

    pub(super) fn takes_offers(&self, now: Instant) -> bool {
        self.is_fit() && !self.health.is_resting(now)
    }

    /// A proof system in this process has nothing that could be mended.
    pub(super) fn has_process(&self) -> bool {
        self.system.starts() > 0
    }

    fn most_at_once(&self, request: &Request) -> usize {
        self.health.most_at_once(request, self.system.starts())
    }
}

impl Processor {
    pub(super) fn new(gpu: Option<String>, slots: usize) -> Self {
        let (backends, running) = Default::default();
        Self { gpu, slots: Slots::new(slots), backends, running }
    }

    pub(super) fn backend(&mut self, ticket: &Ticket) -> &mut Backend {
        self.backends.get_mut(&ticket.system).expect("the job was placed here")
    }

    /// How many jobs may run at once, if the `waiting` ones are to be among them.
    pub(super) fn limit<'a>(&self, waiting: impl IntoIterator<Item = &'a Ticket>) -> usize {
        let of = |it: &Ticket| Some(self.backends.get(&it.system)?.most_at_once(&it.request));
        let running = self.running.values().map(|it| it.most_at_once);
        running.chain(waiting.into_iter().filter_map(of)).fold(self.slots.limit(), usize::min)
    }

    pub(super) fn has_room_for(&self, ticket: &Ticket) -> bool {
        let own = self.backends[&ticket.system].most_at_once(&ticket.request);
        let has_say =
            |it: &&Running| ticket.request.is_execution || !it.so_far.request.is_execution;
        let others = self.running.values().filter(has_say).map(|it| it.most_at_once);
        self.running.len() < others.fold(own.min(self.slots.limit()), usize::min)
    }

    /// Starts a try. This is the processor of that `index`.
    pub(super) fn begin(&mut self, ticket: &Ticket, index: usize, has_jumped_the_queue: bool) {
        let at_once = self.running.len() + 1;
        for Running { so_far, .. } in self.running.values_mut() {
            so_far.at_once = so_far.at_once.max(at_once);
        }
        let (backend, request) = (self.backend(ticket), ticket.request);
        let (process, most_at_once) = (backend.system.starts(), backend.most_at_once(&request));
        let (is_first, began_at) = (backend.health.begin(process), Instant::now());
        let so_far = Try {
            request,
            processor: index,
            process,
            is_first,
            at_once,
            began_at,
            has_jumped_the_queue,
        };
        self.running.insert(ticket.number, Running { system: ticket.system, so_far, most_at_once });
    }

    pub(super) fn mend_if_idle(&mut self, name: SystemName) {
        if self.running.values().all(|it| it.system != name) {
            self.mend(name);
        }
    }

    pub(super) fn mend(&mut self, name: SystemName) {
        let Some(Backend { system, health }) = self.backends.get_mut(&name) else { return };
        match health.remedy.take() {
            Some(Remedy::Restart { process }) if process == system.starts() => system.restart(),
            Some(Remedy::SelfTest) => system.doubt(),
            Some(Remedy::Restart { .. }) | None => {}
        }
    }
}
