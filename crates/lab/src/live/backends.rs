//! The proof systems of a run besides the stand-in.

use std::collections::BTreeMap;

use coppice_backend::{Backend, Deadlines, Greeting, Pin, Program, Programs, Purpose};
use coppice_proof::SystemName;
use serde::{Deserialize, Serialize};

/// The program for each, and who it says that it is. Everybody in the run starts a copy of its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backends(BTreeMap<SystemName, (Program, Pin)>);

impl Backends {
    /// Adds the `program` that gave `greeting`.
    pub fn add(&mut self, program: Program, greeting: &Greeting) {
        self.0.insert(greeting.name, (program, greeting.pin));
    }

    /// Their names.
    pub fn names(&self) -> Vec<SystemName> {
        self.0.keys().copied().collect()
    }

    pub(crate) fn pins(&self) -> BTreeMap<SystemName, Pin> {
        self.0.iter().map(|(&name, &(_, pin))| (name, pin)).collect()
    }

    pub(crate) fn programs(&self) -> Programs {
        self.0.iter().map(|(&name, (program, _))| (name, program.clone())).collect()
    }

    /// Starts the program for `system` in the background, if it is one of these.
    pub(crate) fn start(&self, system: SystemName, purpose: Purpose) -> Option<Backend> {
        let (program, pin) = self.0.get(&system)?.clone();
        Some(Backend::start(system, pin, program, purpose, Deadlines::default()))
    }
}
