//! The abandons that came before their batches, and so must never apply.
//!
//! A rollup remembers the few that are nearest to their batches, until it has passed them. Of any
//! others it keeps only the range in which they lie. There an abandon must name its batch's data.

use std::collections::BTreeSet;

use coppice_proof::{Digest, Epoch, Sequence};
use serde::{Deserialize, Serialize};

use crate::{Abandon, Signed};

/// How many are remembered one by one. The rollup's registration fee pays for them.
const MOST_REMEMBERED: usize = 16;

/// What an abandon aims at. A rollup passes these in order.
type Aim = (Epoch, Sequence);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoidAbandons {
    nearest: BTreeSet<(Aim, Digest)>,
    /// The lowest aim and the highest, among those that did not fit.
    others: Option<(Aim, Aim)>,
}

fn aim_of(signed: &Signed<Abandon>) -> Aim {
    (signed.request.epoch, signed.request.from)
}

impl VoidAbandons {
    pub(crate) fn remembers(&self, signed: &Signed<Abandon>) -> bool {
        self.nearest.contains(&(aim_of(signed), signed.digest))
    }

    pub(crate) fn may_include(&self, signed: &Signed<Abandon>) -> bool {
        let is_among = |(lowest, highest)| (lowest..=highest).contains(&aim_of(signed));
        self.remembers(signed) || self.others.is_some_and(is_among)
    }

    /// No abandon that aims below `oldest` can apply any more.
    pub(super) fn add(&mut self, signed: &Signed<Abandon>, oldest: (Epoch, Sequence)) {
        self.nearest.retain(|(aim, _)| *aim >= oldest);
        self.others.take_if(|(_, highest)| *highest < oldest);
        self.nearest.insert((aim_of(signed), signed.digest));
        if self.nearest.len() > MOST_REMEMBERED {
            let (aim, _) = self.nearest.pop_last().expect("there are too many");
            let (lowest, highest) = self.others.unwrap_or((aim, aim));
            self.others = Some((lowest.min(aim), highest.max(aim)));
        }
    }
}
