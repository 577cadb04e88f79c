//! Which coordinators keep a blob of open work.

use coppice_proof::{Address, MAX_WITNESS_BYTES, Position};
use serde::{Deserialize, Serialize};

use crate::{Blob, Membership, Rules, Verdict};

/// How many copies a blob has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    /// The blob is short, or cannot be made again. Every coordinator keeps it on its own disk.
    Everywhere,
    /// Each of these coordinators keeps the blob, on any of its workers.
    Majority(Holders),
}

/// The members whose verdicts had a blob accepted, as a bit mask over the members of one era.
///
/// A change of members makes every member a holder of every open blob. That is how a majority of
/// the new members comes to hold what only a majority of the old members had stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holders {
    /// How many eras there had been.
    eras: u32,
    /// A member beyond the last bit holds every blob.
    mask: u32,
}

/// A blob of one batch that may have [`Holders`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum HeldBlob {
    Proof(Position),
    /// Of the leaf with this index.
    Witness(u16),
}

/// To send this much to two more members costs less than a message of its own.
pub(crate) const LONGEST_SHORT_BYTES: u64 = 8 << 10;

impl Rules {
    /// The most that one message to or from a worker carries. A longer proof can be read from the
    /// worker to which its prover has sent it, and any other copy is on a coordinator's own disk.
    pub const MOST_PLACED_BYTES: u64 = MAX_WITNESS_BYTES as u64;
}

/// Whether a blob is long enough for a majority's copies to be worth more than a copy at every member.
pub fn is_long(blob: Blob) -> bool {
    blob.size > LONGEST_SHORT_BYTES
}

impl Copies {
    /// Those of an inner proof or a witness. Without `holders`, as in release 0.1, every member holds it.
    pub(crate) fn of(blob: Blob, holders: Option<Holders>) -> Copies {
        match is_long(blob) {
            true => Copies::Majority(holders.unwrap_or(Holders { eras: 0, mask: u32::MAX })),
            false => Copies::Everywhere,
        }
    }
}

impl Membership {
    /// The present members that gave these `verdicts`.
    pub(crate) fn holders_among(&self, verdicts: &[Verdict]) -> Holders {
        let holds = |member: Address| verdicts.iter().any(|it| it.coordinator == member);
        let seats = self.present().members.iter().zip(0..u32::BITS);
        let mask = seats.filter(|(it, _)| holds(it.address)).map(|(_, seat)| 1 << seat).sum();
        Holders { eras: self.eras.len() as u32, mask }
    }

    /// Tells of any [`Holders`] whether `member` is among them.
    pub fn holder_test(&self, member: Address) -> impl Fn(Holders) -> bool + use<> {
        let seat = self.present().members.iter().position(|it| it.address == member);
        let bit = seat.and_then(|seat| 1u32.checked_shl(seat as u32));
        let (bit, eras) = (bit.filter(|_| self.transition.is_none()), self.eras.len() as u32);
        move |it| it.eras != eras || bit.is_none_or(|bit| it.mask & bit != 0)
    }
}
