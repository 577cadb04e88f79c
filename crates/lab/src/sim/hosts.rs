//! The ends of a connection.

use crate::scenario::cut::Party;

/// Someone who talks to a gateway.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Client {
    Prover(usize),
    /// A rollup's operator and its reader.
    Rollup(usize),
    Probe,
}

impl Client {
    pub(super) fn number(self) -> usize {
        match self {
            Self::Prover(number) | Self::Rollup(number) => number,
            Self::Probe => 0,
        }
    }

    pub(super) fn party(self) -> Party {
        if let Self::Prover(number) = self { Party::Prover(number) } else { Party::Operators }
    }
}

/// One connection of one client. Messages carry it, so that they die with it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Line {
    pub(super) client: Client,
    pub(super) gateway: usize,
    pub(super) serial: u32,
}

impl Line {
    /// From the client to its gateway.
    pub(super) fn up(self) -> [Host; 2] {
        [Host::Client(self.client), Host::Node(self.gateway)]
    }

    pub(super) fn down(self) -> [Host; 2] {
        [Host::Node(self.gateway), Host::Client(self.client)]
    }
}

/// One end of a message's way.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Host {
    Node(usize),
    Client(Client),
}
