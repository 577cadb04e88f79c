//! Each batch is admitted once and finalized once, in sequence, and no reader sees otherwise.

use std::collections::BTreeMap;

use coppice_market::BatchChange;
use coppice_proof::{RollupName, Sequence};

use super::{Findings, Promise};
use crate::history::story::Story;
use crate::history::{Fact, Observation};

#[derive(Default)]
pub(super) struct Order {
    readers: BTreeMap<(RollupName, u32), Expected>,
}

/// What one reader of one rollup must be told next.
#[derive(Default)]
struct Expected {
    admitted: Sequence,
    finalized: Sequence,
}

impl Promise for Order {
    fn observe(&mut self, observation: &Observation, _: &Story, found: &mut Findings) {
        let Fact::Event { reader, event } = &observation.fact else { return };
        let batch = event.batch.admission.batch;
        let expected = self.readers.entry((batch.rollup, *reader)).or_default();
        let is_open = (expected.finalized..expected.admitted).contains(&batch.sequence);
        if matches!(event.change, BatchChange::Late | BatchChange::Final) && !is_open {
            let change = event.change;
            found.add(format!("reader {reader} was told {change:?} of {batch}, which is not open"));
        }
        let (next, what) = match event.change {
            BatchChange::Admitted => (&mut expected.admitted, "admitted"),
            BatchChange::Final => (&mut expected.finalized, "final"),
            BatchChange::Late | BatchChange::Failing => return,
            BatchChange::Abandoned => {
                // One abandon tells of several batches, of which the first frees all the numbers.
                expected.admitted = expected.admitted.min(batch.sequence);
                return;
            }
        };
        if batch.sequence != *next {
            found.add(format!("reader {reader} saw {batch} {what} when number {next} was next"));
        }
        *next = batch.sequence.next().max(*next);
    }
}
