//! Which coordinators keep an accepted blob.

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::Membership;

/// The members that voted for a blob, as a bit mask over the members of one era.
///
/// A change of members makes every member a holder of every open blob. That is how a majority of
/// the new members comes to hold what only a majority of the old had stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holders {
    /// How many eras there had been.
    eras: u32,
    /// A member beyond the last bit holds every blob.
    mask: u32,
}

impl Membership {
    /// The present members that `hold` a blob.
    pub(crate) fn holders_among(&self, holds: impl Fn(Address) -> bool) -> Holders {
        let seats = self.present().members.iter().zip(0..u32::BITS);
        let mask = seats.filter(|(it, _)| holds(it.address)).map(|(_, seat)| 1 << seat).sum();
        Holders { eras: self.eras.len() as u32, mask }
    }

    /// Tells of any [`Holders`] whether `member` is among them.
    pub(crate) fn holder_test(&self, member: Address) -> impl Fn(Holders) -> bool + use<> {
        let seat = self.present().members.iter().position(|it| it.address == member);
        let bit = seat.and_then(|seat| 1u32.checked_shl(seat as u32));
        let bit = bit.filter(|_| self.transition.is_none());
        let (is_enrolled, eras) = (self.is_enrolled(member), self.eras.len() as u32);
        move |it| is_enrolled && (it.eras != eras || bit.is_none_or(|bit| it.mask & bit != 0))
    }
}
