//! One owner holding every copy of a race. In the upper tree its provers sit on their proofs for
//! as long as no outsider has the job, and deliver just before an outsider could. So they are never
//! slashed, and still collect the reward.

use super::{Race, Scheme};

const UPPER_TREE: u8 = 4;

pub(super) struct EveryCopy;

impl Scheme for EveryCopy {
    fn withholds(&self, race: &Race) -> bool {
        race.lease.job.position.level >= UPPER_TREE
            && race.outsider.is_none_or(|running| running < race.proving)
    }
}
