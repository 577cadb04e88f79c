//! A proof system whose work is done by a program.

use std::sync::Arc;
use std::time::Instant;

use coppice_proof::{Cancelled, Gpu, ProofSystem, ProveError, RollupName, SystemName};

use crate::pool::{Pool, rollup_as_sender, sender};
use crate::remote::Remote;
use crate::self_test::SelfTest;
use crate::supervisor::{Orders, Supervisor};
use crate::wire::{call, reply};
use crate::{Deadlines, Pin, Program, Purpose};

/// A [`ProofSystem`](coppice_proof::ProofSystem) that keeps its program running, and uses it only
/// if it is the one that was pinned. While the program is broken, every call is unavailable at once.
#[derive(Debug)]
pub struct Backend {
    name: SystemName,
    pin: Pin,
    processes: Processes,
    self_test: Arc<SelfTest>,
}

/// A checker's input comes from strangers. A prover's has been accepted by the network.
#[derive(Debug)]
enum Processes {
    One(Supervisor),
    Many(Box<Pool>),
    /// A prover's, one for each GPU. Both lists have the same backends, and at least one.
    PerGpu(Vec<Arc<Backend>>, Vec<Gpu>),
}

impl Backend {
    /// Starts `program` in the background.
    pub fn start(
        name: SystemName,
        pin: Pin,
        program: Program,
        purpose: Purpose,
        deadlines: Deadlines,
    ) -> Self {
        let self_test = Arc::<SelfTest>::default();
        let orders =
            Orders { name, pin, program, purpose, deadlines, self_test: self_test.clone() };
        let processes = match purpose {
            Purpose::Check => Processes::Many(Box::new(Pool::start(orders))),
            Purpose::Prove => Processes::One(Supervisor::start(orders)),
        };
        Self { name, pin, processes, self_test }
    }

    /// Starts `program` to prove, once on each of the `gpus`, which are ids with their slots.
    /// Each process is restarted and tested by itself. Panics if there is none.
    pub fn start_on_gpus(
        name: SystemName,
        pin: Pin,
        program: &Program,
        gpus: impl IntoIterator<Item = (String, usize)>,
    ) -> Self {
        let start = |(id, slots): (String, usize)| {
            let mut program = program.clone();
            program.gpu = Some(id.clone());
            let backend =
                Arc::new(Self::start(name, pin, program, Purpose::Prove, Deadlines::default()));
            (backend.clone(), Gpu { id, slots, system: backend })
        };
        let (backends, gpus): (Vec<_>, _) = gpus.into_iter().map(start).unzip();
        assert!(!backends.is_empty(), "there is no GPU");
        Self { name, pin, processes: Processes::PerGpu(backends, gpus), self_test: Arc::default() }
    }

    /// A system of the network for which this machine has no program. It can still assemble.
    pub fn missing(name: SystemName, pin: Pin) -> Self {
        let advice = format!("no program is set for it; give one with --backend {name}=PROGRAM");
        let processes = Processes::One(Supervisor::without_a_program(advice));
        Self { name, pin, processes, self_test: Arc::default() }
    }

    /// There is at least one.
    pub(crate) fn supervisors(&self) -> Vec<&Supervisor> {
        match &self.processes {
            Processes::One(supervisor) => vec![supervisor],
            Processes::Many(pool) => pool.supervisors().collect(),
            Processes::PerGpu(backends, _) => {
                backends.iter().flat_map(|it| it.supervisors()).collect()
            }
        }
    }

    pub(crate) fn own_gpus(&self) -> &[Gpu] {
        match &self.processes {
            Processes::PerGpu(_, gpus) => gpus,
            Processes::One(_) | Processes::Many(_) => &[],
        }
    }

    fn ask_for(
        &self,
        rollup: Option<RollupName>,
        call: call::Kind,
        cancelled: Cancelled<'_>,
    ) -> Result<reply::Kind, ProveError> {
        let began = Instant::now();
        let reply = match &self.processes {
            Processes::One(supervisor) => supervisor
                .process()
                .map_err(ProveError::from)
                .and_then(|shift| shift.call(call.clone(), cancelled)),
            Processes::Many(pool) => {
                pool.call(rollup.map_or_else(|| sender(&call), rollup_as_sender), &call)
            }
            // Jobs go to one GPU's backend directly. Any can answer the rest.
            Processes::PerGpu(backends, _) => {
                let fit = backends.iter().find(|it| it.outage().is_none());
                return fit.unwrap_or(&backends[0]).ask_for(rollup, call, cancelled);
            }
        };
        self.self_test.note(call, reply.as_ref().ok(), began.elapsed());
        reply
    }
}

impl Remote for Backend {
    fn pinned(&self) -> (SystemName, Pin) {
        (self.name, self.pin)
    }

    fn ask(&self, call: call::Kind, cancelled: Cancelled<'_>) -> Result<reply::Kind, ProveError> {
        self.ask_for(None, call, cancelled)
    }
}

/// A backend whose calls are all made for one rollup. Its program is not told which.
#[derive(Debug)]
pub(crate) struct ForRollup<'a>(pub(crate) &'a Backend, pub(crate) RollupName);

impl Remote for ForRollup<'_> {
    fn pinned(&self) -> (SystemName, Pin) {
        self.0.pinned()
    }

    fn ask(&self, call: call::Kind, cancelled: Cancelled<'_>) -> Result<reply::Kind, ProveError> {
        self.0.ask_for(Some(self.1), call, cancelled)
    }
}
