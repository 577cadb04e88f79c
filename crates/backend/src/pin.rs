//! Who a backend says that it is, and who a network needs it to be.

use coppice_proof::{CheckError, Depth, Digest, SystemName};
use serde::{Deserialize, Serialize};

use crate::wire::{self, call};

/// What the genesis file says of a proof system whose backend is a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    /// See [`ProofSystem::identity`](coppice_proof::ProofSystem::identity).
    pub identity: Digest,
    /// See [`ProofSystem::seal_bytes`](coppice_proof::ProofSystem::seal_bytes).
    #[serde(default)]
    pub seal_bytes: u32,
}

/// A backend's first reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Greeting {
    /// Its proof system.
    pub name: SystemName,
    /// The program's own version.
    pub version: String,
    /// What a genesis file would say of it.
    #[serde(flatten)]
    pub pin: Pin,
    /// See [`ProofSystem::takes_uneven_trees`](coppice_proof::ProofSystem::takes_uneven_trees).
    pub takes_uneven_trees: bool,
    /// The revision of the protocol that it knows.
    pub revision: u32,
    /// See [`ProofSystem::takes_plans`](coppice_proof::ProofSystem::takes_plans).
    pub takes_plans: bool,
    /// See [`ProofSystem::checks_spans`](coppice_proof::ProofSystem::checks_spans).
    pub checks_spans: bool,
}

impl Greeting {
    /// Rejects a call about a tree that the program does not know. It would take the tree for another.
    pub(crate) fn check_tree(&self, call: &call::Kind) -> Result<(), CheckError> {
        let is_uneven = match call {
            call::Kind::Validate(profile) => {
                profile.depth > Depth::DEFAULT.get().into()
                    && profile.depth <= Depth::MAX.get().into()
            }
            call::Kind::Describe(batch)
            | call::Kind::CheckFinal(wire::CheckFinal { batch: Some(batch), .. }) => {
                batch.leaves != 0
            }
            _ => false,
        };
        if is_uneven && !self.takes_uneven_trees {
            let reason = format!("{} proves only trees of 1, 2, 4, ... 256 leaves", self.name);
            return Err(CheckError::Rejected(reason));
        }
        Ok(())
    }

    /// Says how this differs from the system that is wanted, if it does.
    pub(crate) fn mismatch(&self, name: SystemName, pin: Pin) -> Option<String> {
        if self.name != name {
            Some(format!("the program is a backend for {}, not {name}", self.name))
        } else if self.pin.identity != pin.identity {
            let found = self.pin.identity;
            Some(format!("the program's identity is {found}, not the pinned {}", pin.identity))
        } else if self.pin != pin {
            Some("the program's final proofs do not have the pinned `seal_bytes`".into())
        } else {
            None
        }
    }
}

impl TryFrom<wire::Greeting> for Greeting {
    type Error = String;

    fn try_from(greeting: wire::Greeting) -> Result<Self, String> {
        let wire::Greeting {
            protocol,
            name,
            version,
            identity,
            seal_bytes,
            revision,
            takes_plans,
            checks_spans,
            takes_uneven_trees,
        } = greeting;
        if protocol != wire::VERSION {
            return Err(format!("it speaks protocol {protocol}, not {}", wire::VERSION));
        }
        let pin = Pin { identity: wire::fixed("identity", &identity)?, seal_bytes };
        Ok(Self {
            name: wire::name("name", &name)?,
            version: wire::printable(&version),
            takes_uneven_trees,
            pin,
            revision,
            takes_plans,
            checks_spans,
        })
    }
}
