//! Stalling under one name to be paid for the rescue under another. A first lease sits on its
//! proof until the job is raced. If the rescuer is an accomplice, that one is left to win, with
//! the premium that rescuers earn. If not, the proof goes in at once.

use super::{Race, Scheme};

pub(super) struct SelfRescue;

impl Scheme for SelfRescue {
    fn withholds(&self, race: &Race) -> bool {
        // Stalling every job would ruin the records that bring the rescues.
        let is_chosen = race.lease.job.position.index % 8 == 1;
        is_chosen && race.lease.attempt == 0 && race.outsider.is_none()
    }
}
