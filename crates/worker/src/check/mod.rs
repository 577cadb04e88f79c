//! Which [`Checker`] deals with which proof system.
//!
//! Those that are built in share one. Each that is a separate program has its own, with its own
//! threads, so a backend that is slow, hung or down delays no other system's proofs.

mod backends;
mod checker;

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_market::Rules;
use coppice_proof::{CheckError, Declaration, Profile, ProofSystem, State, SystemName, Systems};
use coppice_protocol::BackendStatus;
use coppice_protocol::log::Terms;
use tokio::sync::Mutex;

pub use self::backends::Backends;
pub use self::checker::Checker;
use crate::ThreadPool;

/// The checkers of every proof system.
pub struct Checkers {
    /// The proof systems.
    pub systems: Systems,
    /// The checker that the built-in systems share.
    pub built_in: Checker,
    /// One for each that the genesis file lists.
    backends: BTreeMap<SystemName, Backend>,
}

struct Backend {
    system: Arc<dyn ProofSystem>,
    checker: Checker,
    validating: Arc<Mutex<()>>,
}

impl Checkers {
    /// Runs the built-in systems on `pool`, and each backend on its own threads.
    pub fn new(systems: Systems, pool: ThreadPool, programs: &Backends) -> Checkers {
        let backend = |system: Arc<dyn ProofSystem>| {
            let checker = Checker::new(programs.pool(system.name()));
            (system.name(), Backend { system, checker, validating: Arc::default() })
        };
        let backends = systems.iter().filter(|it| it.is_remote()).cloned().map(backend).collect();
        Checkers { systems, built_in: Checker::new(pool), backends }
    }

    /// The systems that are separate programs.
    pub fn backends(&self) -> impl Iterator<Item = SystemName> {
        self.backends.keys().copied()
    }

    /// The checker for these `terms`, if it is a backend's.
    pub fn backend_for(&self, terms: &Terms) -> Option<&Checker> {
        Some(&self.backends.get(&terms.system()?)?.checker)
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
        let system = self.systems.get(name)?.clone();
        let Some(backend) = self.backends.get(&name) else { return question(&*system) };
        let turn = backend.validating.clone().lock_owned().await;
        let in_turn = move || {
            let _turn = turn;
            question(&*system)
        };
        backend.checker.run(in_turn).await
    }

    /// How many checks a second each backend can take on.
    pub fn rates(&self, rules: &Rules) -> Vec<(SystemName, u32)> {
        let rate = |(&system, backend): (_, &Backend)| match backend.system.outage() {
            Some(_) => (system, 0),
            None => (system, backend.checker.checks_per_second(rules)),
        };
        self.backends.iter().map(rate).collect()
    }

    /// Whether each backend can check, and how often it has abstained.
    pub fn statuses(&self) -> Vec<BackendStatus> {
        let status = |(&system, backend): (_, &Backend)| BackendStatus {
            system,
            outage: backend.system.outage(),
            abstentions: backend.checker.abstentions(),
        };
        self.backends.iter().map(status).collect()
    }
}
