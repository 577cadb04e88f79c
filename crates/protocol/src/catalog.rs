//! The proof systems of a network: those of its genesis file, and those that amendments have added.

use std::collections::BTreeMap;

use coppice_backend::{Backend, Deadlines, Pin, Programs, Purpose};
use coppice_market::NewSystem;
use coppice_proof::{StandIn, StandInConfig, SystemName, Systems};

use crate::GenesisFile;

/// What each of a network's proof systems must be. An entry is never changed or removed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Catalog {
    /// The stand-in's constants.
    pub stand_in: StandInConfig,
    /// The other proof systems, each of which is a separate program.
    pub backends: BTreeMap<SystemName, Pin>,
}

/// A program is named for a proof system that the network does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the network has no backend called {0}; see `coppice rules show`, or leave it out")]
pub struct UnlistedBackend(pub SystemName);

impl GenesisFile {
    /// The proof systems that the network began with.
    pub fn catalog(&self) -> Catalog {
        // A rollup that asked for proofs too large to deliver would have its provers slashed.
        let deliverable = self.rules.max_proof_bytes.try_into().unwrap_or(u32::MAX);
        let max_padding_bytes = self.stand_in.max_padding_bytes.min(deliverable);
        let stand_in = StandInConfig { max_padding_bytes, ..self.stand_in };
        Catalog { stand_in, backends: self.backends.clone() }
    }

    /// The proof systems that the network began with, of which only the stand-in can prove or check.
    pub fn systems(&self) -> Systems {
        self.catalog().systems()
    }

    /// The same, with `programs` started in the background for theirs. A client's
    /// [`Catalog`] also has those that were added later.
    pub fn start_systems(
        &self,
        programs: &Programs,
        purpose: Purpose,
    ) -> Result<Systems, UnlistedBackend> {
        self.catalog().start_systems(programs, purpose)
    }
}

impl Catalog {
    /// Takes in a proof system that an amendment has added.
    pub fn add(&mut self, NewSystem { name, identity, seal_bytes }: NewSystem) {
        self.backends.entry(name).or_insert(Pin { identity, seal_bytes });
    }

    /// Whether it has a proof system of this name.
    pub fn has(&self, name: SystemName) -> bool {
        name.is_stand_in() || self.backends.contains_key(&name)
    }

    /// The proof systems, of which only the stand-in can prove or check.
    pub fn systems(&self) -> Systems {
        let plain = StandIn::new(self.stand_in);
        let built_in = Systems::default().with(plain).with(plain.recursive());
        let missing = self.backends.iter().map(|(&name, &pin)| Backend::missing(name, pin));
        missing.fold(built_in, Systems::with)
    }

    /// The proof systems, with `programs` started in the background for theirs.
    pub fn start_systems(
        &self,
        programs: &Programs,
        purpose: Purpose,
    ) -> Result<Systems, UnlistedBackend> {
        programs.iter().try_fold(self.systems(), |systems, (&name, program)| {
            let pin = *self.backends.get(&name).ok_or(UnlistedBackend(name))?;
            let deadlines = Deadlines::default();
            Ok(systems.with(Backend::start(name, pin, program.clone(), purpose, deadlines)))
        })
    }
}
