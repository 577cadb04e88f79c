//! How much of this machine its clients may have.

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

/// The files that are kept for the disk and for the peer port. A node that cannot open a blob dies.
const RESERVED_FILES: u64 = 2_048;

/// The bounds on a port. A *regular* is a connection that acts for a staked prover or for a rollup's
/// operator, and a *stranger* is any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The most connections. It is lowered to fit the process's limit on open files.
    pub connections: usize,
    /// How many of them may be strangers.
    pub strangers: usize,
    /// The bytes that strangers' calls, uploads and unread answers may hold in all.
    pub stranger_memory: u64,
    /// The same for regulars.
    pub regular_memory: u64,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 50_000,
            strangers: 8_192,
            stranger_memory: 512 << 20,
            regular_memory: 2 << 30,
        }
    }
}

impl Limits {
    /// Raises the limit on open files as far as it goes, and fits the connections within it.
    pub fn fit_open_files(self) -> Limits {
        let Ok((soft, hard)) = getrlimit(Resource::RLIMIT_NOFILE) else { return self };
        let files = setrlimit(Resource::RLIMIT_NOFILE, hard, hard).map_or(soft, |()| hard);
        let spare = files.saturating_sub(RESERVED_FILES).max(files / 8);
        Limits { connections: self.connections.min(spare as usize), ..self }
    }
}
