//! A proof system whose work is done by a program.

use std::sync::Arc;
use std::time::{Duration, Instant};

use coppice_proof::{Cancelled, CheckError, ProveError, SystemName};

use crate::quarantine::Quarantine;
use crate::rehearsal::Repertoire;
use crate::remote::Remote;
use crate::supervisor::{Orders, Supervisor};
use crate::wire::{call, reply};
use crate::{Deadlines, Pin, Program, Purpose};

/// A [`ProofSystem`](coppice_proof::ProofSystem) that keeps its program running, and uses it only
/// if it is the one that was pinned. While the program is down, every call is unavailable at once.
#[derive(Debug)]
pub struct Backend {
    name: SystemName,
    pin: Pin,
    supervisor: Supervisor,
    repertoire: Arc<Repertoire>,
    /// A checker's input comes from strangers. A prover's has been accepted by the network.
    quarantine: Option<Quarantine>,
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
        let repertoire = Arc::<Repertoire>::default();
        let orders =
            Orders { name, pin, program, purpose, deadlines, repertoire: repertoire.clone() };
        let quarantine =
            (purpose == Purpose::Check).then(|| Quarantine::new(Supervisor::start(orders.clone())));
        Self { name, pin, supervisor: Supervisor::start(orders), repertoire, quarantine }
    }

    /// A system of the network for which this machine has no program. It can still assemble.
    pub fn missing(name: SystemName, pin: Pin) -> Self {
        let advice = format!("no program is set for it; give one with --backend {name}=PROGRAM");
        let supervisor = Supervisor::without_a_program(advice);
        Self { name, pin, supervisor, repertoire: Arc::default(), quarantine: None }
    }

    pub(crate) fn supervisor(&self) -> &Supervisor {
        &self.supervisor
    }

    fn route(
        &self,
        call: &call::Kind,
        cancelled: Cancelled<'_>,
    ) -> Result<reply::Kind, ProveError> {
        if let Some(quarantine) = self.quarantine.as_ref().filter(|it| it.holds(call)) {
            return quarantine.call(call);
        }
        let reply = self.supervisor.process(Duration::ZERO)?.call(call.clone(), cancelled);
        match (&self.quarantine, reply) {
            (Some(quarantine), Ok(reply)) => {
                quarantine.note_success(call);
                Ok(reply)
            }
            (Some(quarantine), Err(failure @ ProveError::Failed(CheckError::Unavailable(_)))) => {
                quarantine.suspect(call);
                quarantine.call(call).map_err(|again| match again {
                    ProveError::Failed(CheckError::Rejected(_)) => again,
                    _ => failure,
                })
            }
            (_, reply) => reply,
        }
    }
}

impl Remote for Backend {
    fn pinned(&self) -> (SystemName, Pin) {
        (self.name, self.pin)
    }

    fn ask(&self, call: call::Kind, cancelled: Cancelled<'_>) -> Result<reply::Kind, ProveError> {
        let began = Instant::now();
        let reply = self.route(&call, cancelled);
        self.repertoire.note(call, reply.as_ref().ok(), began.elapsed());
        reply
    }
}
