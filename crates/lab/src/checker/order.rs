//! Each batch is admitted once, and is finalized or abandoned once, in sequence. No reader sees
//! otherwise, and a number is used again only after an abandon, in the next epoch.

use std::collections::{BTreeMap, VecDeque};

use coppice_market::BatchChange;
use coppice_proof::{BatchId, Epoch, RollupName, Sequence};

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
    epoch: Epoch,
    /// The epoch of each open batch.
    open: BTreeMap<Sequence, Epoch>,
    /// The rest of the batches of an abandon, which come before anything else.
    abandoned: VecDeque<BatchId>,
}

impl Promise for Order {
    fn observe(&mut self, observation: &Observation, _: &Story, found: &mut Findings) {
        let Fact::Event { reader, event } = &observation.fact else { return };
        let (batch, change) = (event.batch.admission.batch, event.change);
        let expected = self.readers.entry((batch.rollup, *reader)).or_default();
        if let Some(next) = expected.abandoned.pop_front() {
            if (batch, change) == (next, BatchChange::Abandoned) {
                return;
            }
            found.add(format!("reader {reader} never saw {next} abandoned with the one before it"));
        }
        let is_open = expected.open.get(&batch.sequence) == Some(&batch.epoch);
        if change != BatchChange::Admitted && !is_open {
            found.add(format!("reader {reader} was told {change:?} of {batch}, which is not open"));
        }
        let (next, what) = match change {
            BatchChange::Admitted => {
                if batch.epoch != expected.epoch {
                    let epoch = expected.epoch;
                    found.add(format!("reader {reader} saw {batch} admitted in epoch {epoch}"));
                }
                expected.open.insert(batch.sequence, batch.epoch);
                (&mut expected.admitted, "admitted")
            }
            BatchChange::Final => {
                expected.open.remove(&batch.sequence);
                (&mut expected.finalized, "final")
            }
            BatchChange::Abandoned if is_open => return expected.abandon_from(batch),
            BatchChange::Abandoned
            | BatchChange::Late
            | BatchChange::Failing
            | BatchChange::Objected => return,
        };
        if batch.sequence != *next {
            found.add(format!("reader {reader} saw {batch} {what} when number {next} was next"));
        }
        *next = batch.sequence.next().max(*next);
    }
}

impl Expected {
    fn abandon_from(&mut self, first: BatchId) {
        let later = self.open.split_off(&first.sequence).into_iter().skip(1);
        self.abandoned =
            later.map(|(sequence, epoch)| BatchId { sequence, epoch, ..first }).collect();
        (self.admitted, self.epoch) = (first.sequence, Epoch(self.epoch.0 + 1));
    }
}
