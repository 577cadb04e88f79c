//! Which [`Checker`] deals with which proof system.
//!
//! Those that are built in share one. Each that is a separate program has its own, with its own
//! threads, so a backend that is slow, hung or down delays no other system's proofs.

mod amended;
mod backends;
mod checker;
mod turns;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coppice_proof::{
    CheckError, Declaration, Profile, ProofSystem, SpanTask, State, SystemName, Systems,
};
use coppice_protocol::BackendStatus;
use coppice_protocol::log::Terms;
use parking_lot::RwLock;
use tokio::sync::Mutex;

pub use self::amended::Amended;
pub use self::backends::Backends;
pub use self::checker::{CheckLoad, Checker};
pub use self::turns::Customer;
use crate::{Abstention, Checked, ThreadPool};

/// The checkers of every proof system.
pub struct Checkers {
    /// The checker that the built-in systems share.
    pub built_in: Checker,
    known: RwLock<Known>,
    programs: Backends,
}

/// The network's proof systems. An amendment may add one, and none is ever removed.
struct Known {
    systems: Systems,
    /// One for each system that is a separate program.
    backends: BTreeMap<SystemName, Backend>,
    amended: Amended,
}

#[derive(Clone)]
struct Backend {
    system: Arc<dyn ProofSystem>,
    checker: Checker,
    validating: Arc<Mutex<()>>,
}

impl Backend {
    fn new(system: Arc<dyn ProofSystem>, programs: &Backends) -> Backend {
        let checker = Checker::new(programs.pool(system.name()));
        Backend { system, checker, validating: Arc::default() }
    }
}

impl Checkers {
    /// Runs the built-in systems on `pool`, and each backend on its own threads.
    pub fn new(systems: Systems, pool: ThreadPool, programs: &Backends) -> Checkers {
        let remote = systems.iter().filter(|it| it.is_remote());
        let backends = remote.map(|it| (it.name(), Backend::new(it.clone(), programs))).collect();
        let known = RwLock::new(Known { systems, backends, amended: Amended::default() });
        Checkers { built_in: Checker::new(pool), known, programs: programs.clone() }
    }

    /// The proof systems.
    pub fn systems(&self) -> Systems {
        self.known.read().systems.clone()
    }

    /// The systems that are separate programs.
    pub fn backends(&self) -> impl Iterator<Item = SystemName> + use<> {
        Vec::from_iter(self.known.read().backends.keys().copied()).into_iter()
    }

    fn backend(&self, name: SystemName) -> Option<Backend> {
        self.known.read().backends.get(&name).cloned()
    }

    /// The checker for these `terms`, if it is a backend's.
    pub fn backend_for(&self, terms: &Terms) -> Option<Checker> {
        Some(self.backend(terms.system()?)?.checker)
    }

    /// Whether a rollup may take `profile`, and register with this `start` if it has one.
    pub async fn validate(&self, profile: Profile, start: Option<State>) -> Result<(), CheckError> {
        self.ask_unpaid(profile.system, move |system| match start {
            Some(start) => system.validate_start(&profile, start),
            None => system.validate(&profile),
        })
        .await
    }

    /// What its proof system declares for `profile`.
    pub async fn declare(&self, profile: Profile) -> Result<Option<Declaration>, CheckError> {
        self.ask_unpaid(profile.system, move |system| system.declare(&profile)).await
    }

    /// Anybody may ask these for nothing, so they never have more than one of a backend's threads.
    async fn ask_unpaid<T: Send + 'static>(
        &self,
        name: SystemName,
        question: impl FnOnce(&dyn ProofSystem) -> Result<T, CheckError> + Send + 'static,
    ) -> Result<T, CheckError> {
        let system = self.systems().get(name)?.clone();
        let Some(backend) = self.backend(name) else { return question(&*system) };
        let turn = backend.validating.clone().lock_owned().await;
        let in_turn = move || {
            let _turn = turn;
            question(&*system)
        };
        backend.checker.run(Customer { rollup: None, is_tight: false }, in_turn).await
    }

    /// Checks a proof in its turn. Dropping the future skips a check that is still queued.
    pub async fn check(&self, task: Box<SpanTask>, proof: Bytes, is_tight: bool) -> Checked {
        let backend = self.backend(task.top.profile.system).map(|it| it.checker);
        let checker = backend.as_ref().unwrap_or(&self.built_in);
        let (system, meter) =
            (self.systems().get(task.top.profile.system).cloned(), checker.clone());
        let system = system.map_err(|unknown| Abstention::Checker(unknown.to_string()))?;
        let (interest, rollup) = (Arc::new(()), task.top.statement.job.batch.rollup);
        let caller = Arc::downgrade(&interest);
        let in_turn = move || {
            if caller.strong_count() == 0 {
                // Uncounted, these would make a node report the least capacity during a backlog.
                meter.note_spared();
                return Err(Abstention::Unreachable);
            }
            meter.time(|| match system.check_span(&task, &proof) {
                Ok(id) => Ok(Some(id)),
                Err(CheckError::Rejected(_)) => Ok(None),
                Err(error) => {
                    tracing::warn!(%error, "abstaining");
                    meter.note_abstention();
                    Err(Abstention::Checker(error.to_string()))
                }
            })
        };
        // A backend may hang, however quick it has been.
        if backend.is_none() && checker.has_trivial_checks() {
            return in_turn();
        }
        checker.run(Customer { rollup: Some(rollup), is_tight }, in_turn).await
    }

    pub(crate) fn loads(&self) -> Vec<CheckLoad> {
        let known = self.known.read();
        let backends = known.backends.iter().map(|(&system, it)| it.checker.load(Some(system)));
        backends.chain([self.built_in.load(None)]).collect()
    }

    /// Whether each backend can check, and how often it has abstained.
    pub fn statuses(&self) -> Vec<BackendStatus> {
        let status = |(&system, backend): (_, &Backend)| BackendStatus {
            system,
            outage: backend.system.outage(),
            abstentions: backend.checker.abstentions(),
        };
        self.known.read().backends.iter().map(status).collect()
    }
}
