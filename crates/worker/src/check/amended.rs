//! What amendments have changed for a worker. A worker has no log, so its coordinator tells it.

use coppice_backend::Pin;
use coppice_market::{Market, NewSystem};
use serde::{Deserialize, Serialize};

use super::{Backend, Checkers};

/// The part of the amended rules that a worker needs. The default says that nothing has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amended {
    /// The proof systems that the genesis file lacks.
    pub systems: Vec<NewSystem>,
    /// The rule in force, which only rises. Zero if it is not known yet.
    pub max_proof_bytes: u64,
}

impl Amended {
    /// As it stands in `market`.
    pub fn of(market: &Market) -> Amended {
        let systems = NewSystem::added_by(market.amendments());
        Amended { systems, max_proof_bytes: market.rules().max_proof_bytes }
    }
}

impl Checkers {
    /// Starts a checker, in the background, for each proof system that is new.
    pub fn follow(&self, amended: Amended) {
        let known = &mut *self.known.write();
        for &NewSystem { name, identity, seal_bytes } in &amended.systems {
            if known.systems.get(name).is_err() {
                let backend = self.programs.start(name, Pin { identity, seal_bytes });
                known.systems = known.systems.clone().with(backend);
                let system = known.systems.get(name).expect("it has just been added");
                known.backends.insert(name, Backend::new(system.clone(), &self.programs));
            }
        }
        known.amended = amended;
    }

    /// What it was last told to [follow](Self::follow).
    pub fn amended(&self) -> Amended {
        self.known.read().amended.clone()
    }
}
