//! A batch that was accepted may be late, but it becomes final unless its operator abandons it.

use super::{Findings, Promise};
use crate::history::story::Story;

pub(super) struct NeverDropped;

impl Promise for NeverDropped {
    fn conclude(&mut self, story: &Story, found: &mut Findings) {
        for (id, batch) in &story.batches {
            if let (Some((at, _)), None) = (&batch.accepted, batch.seen_over()) {
                let end = story.now;
                found.add(format!("{id} was accepted at {at:.1?}, and not final by {end:.1?}"));
            }
        }
    }
}
