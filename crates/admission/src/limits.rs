//! How much of this machine its clients may have.

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

/// The files that are kept for the disk and for the peer port. A node that cannot open a blob dies.
const RESERVED_FILES: u64 = 2_048;
/// A class's memory is never lowered below this, which is room for two uploads of 64 MiB.
const LEAST_CLASS_MEMORY: u64 = 256 << 20;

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
    /// The same for regulars. Both are lowered to fit a cgroup's limit on memory.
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
    /// Every operator, prover and probe begins as a stranger. So regulars leave strangers their
    /// limit, or a quarter of the seats if that is less.
    pub(crate) fn regulars(&self) -> usize {
        self.connections - self.strangers.min(self.connections.div_ceil(4))
    }

    /// Provers and operators are of no use without each other. So each role leaves the others an
    /// eighth of the regulars' seats, which is ample for operators: a rollup needs hundreds of provers.
    pub(crate) fn regulars_of_one_role(&self) -> usize {
        self.regulars() - self.regulars().div_ceil(8)
    }

    /// Lowers the bounds to what the process's limits on open files and on memory allow.
    pub fn fit_host(self) -> Limits {
        self.fit_open_files().fit_memory(crate::cgroup::memory_limit().unwrap_or(u64::MAX))
    }

    /// Clients may hold half of the `limit` in bytes. The rest is for the market, caches and backends.
    fn fit_memory(self, limit: u64) -> Limits {
        let wanted = self.stranger_memory.saturating_add(self.regular_memory);
        if wanted <= limit / 2 {
            return self;
        }
        let fit = |memory: u64| {
            let share = u128::from(memory) * u128::from(limit / 2) / u128::from(wanted);
            (share as u64).max(LEAST_CLASS_MEMORY).min(memory)
        };
        let (stranger_memory, regular_memory) =
            (fit(self.stranger_memory), fit(self.regular_memory));
        tracing::info!(
            limit,
            stranger_memory,
            regular_memory,
            "fitted clients' memory to the cgroup"
        );
        Limits { stranger_memory, regular_memory, ..self }
    }

    /// Raises the limit on open files as far as it goes, and fits the connections within it.
    fn fit_open_files(self) -> Limits {
        let Ok((soft, hard)) = getrlimit(Resource::RLIMIT_NOFILE) else { return self };
        let files = setrlimit(Resource::RLIMIT_NOFILE, hard, hard).map_or(soft, |()| hard);
        let spare = files.saturating_sub(RESERVED_FILES).max(files / 8);
        if spare < self.connections as u64 {
            tracing::info!("the limit of {files} open files leaves room for {spare} connections");
        }
        Limits { connections: self.connections.min(spare as usize), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_get_half_of_a_small_cgroup_and_always_room_for_an_upload() {
        let mebibytes = |limit: u64| {
            let fitted = Limits::default().fit_memory(limit << 20);
            (fitted.stranger_memory >> 20, fitted.regular_memory >> 20)
        };
        assert_eq!(mebibytes(16_384), (512, 2_048));
        assert_eq!(mebibytes(2_560), (256, 1_024));
        assert_eq!(mebibytes(100), (256, 256));
    }
}
