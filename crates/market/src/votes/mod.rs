//! Votes that have not yet made a majority.
//!
//! Bytes travel beside the log. Each coordinator that has checked and synced them says so in a
//! [`Vote`](crate::Vote), and the market decides at a majority of matching votes.
//!
//! - [`Votes`] holds the votes on one question. Each member has a quota of its own, so no member and
//!   no client can push out another member's vote.
//! - A vote promises bytes on a disk. It counts only during the boot in which it was cast, since
//!   the disk may not have come back.
//! - `proof` is what members say of a lease's proofs, and `holders` who keeps an accepted blob.

mod holders;
mod proof;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

pub use self::holders::Holders;
pub use self::proof::DeliveryProgress;
pub(crate) use self::proof::{ProofVote, Verdict};
use crate::BootId;
use crate::clock::Clock;

/// How many different proofs of one lease an honest coordinator takes from its prover, and how many
/// it copies for each peer. An honest prover sends one.
pub const MAX_PROOFS_PER_LEASE: usize = 4;

/// The votes on one question, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Votes<T>(Vec<Cast<T>>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Cast<T> {
    member: Address,
    boot: BootId,
    value: T,
}

impl<T> Default for Votes<T> {
    fn default() -> Self {
        Votes(Vec::new())
    }
}

impl<T> Votes<T> {
    /// Every vote and its member, whatever its boot.
    pub(crate) fn all(&self) -> impl Iterator<Item = (Address, &T)> {
        self.0.iter().map(|cast| (cast.member, &cast.value))
    }

    /// The votes that `pick` selects and that still count, each with its member.
    pub(crate) fn live(
        &self,
        clock: &Clock,
        pick: impl Fn(&T) -> bool,
    ) -> impl Iterator<Item = (Address, &T)> {
        let counts = move |it: &&Cast<T>| pick(&it.value) && clock.is_running(it.member, it.boot);
        self.0.iter().filter(counts).map(|cast| (cast.member, &cast.value))
    }

    /// Whether `member` has a vote that `pick` selects and that still counts.
    pub(crate) fn has(&self, member: Address, clock: &Clock, pick: impl Fn(&T) -> bool) -> bool {
        let counts = |it: &Cast<T>| pick(&it.value) && clock.is_running(member, it.boot);
        self.0.iter().any(|cast| cast.member == member && counts(cast))
    }

    /// Adds a vote in place of those of its member that it `replaces`. A member that is over its
    /// quota loses its oldest vote, which an honest member never is.
    pub(crate) fn add(
        &mut self,
        (member, boot): (Address, BootId),
        value: T,
        clock: &Clock,
        replaces: impl Fn(&T, &T) -> bool,
    ) {
        self.0.retain(|old| old.member != member || !replaces(&value, &old.value));
        let mut own = self.0.iter().enumerate().rev().filter(|(_, it)| it.member == member);
        if let Some((oldest, _)) = own.nth(MAX_PROOFS_PER_LEASE * clock.quorum().seats() - 1) {
            self.0.remove(oldest);
        }
        self.0.push(Cast { member, boot, value });
    }
}
