//! Every node tells the same story: streams have no gap and no repeat, wherever their readers hop,
//! and no read is older than something that a client knew before asking.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{BatchChange, RollupEvent};
use coppice_proof::{Digest, RollupName, Sequence};

use super::{Findings, Promise};
use crate::history::story::Story;
use crate::history::{Fact, Observation};

#[derive(Default)]
pub(super) struct ReadersAgree {
    rollups: BTreeMap<RollupName, Known>,
}

#[derive(Default)]
struct Known {
    /// Each reader's next cursor.
    cursors: BTreeMap<u32, u64>,
    /// The digest of the event at each cursor.
    events: BTreeMap<u64, Digest>,
    accepted: Watermark,
    finalized: Watermark,
}

/// A count that only grows, with the time at which some client first knew of each value.
#[derive(Default)]
pub(super) struct Watermark(Vec<(Duration, Sequence)>);

impl Watermark {
    pub(super) fn reached(&mut self, at: Duration, count: Sequence) {
        if self.0.last().is_none_or(|&(_, known)| known < count) {
            self.0.push((at, count));
        }
    }

    pub(super) fn known_before(&self, moment: Duration) -> Sequence {
        let earlier = &self.0[..self.0.partition_point(|&(at, _)| at < moment)];
        earlier.last().map_or(Sequence(0), |&(_, count)| count)
    }
}

impl Promise for ReadersAgree {
    fn observe(
        &mut self,
        &Observation { at, ref fact }: &Observation,
        _: &Story,
        found: &mut Findings,
    ) {
        match fact {
            Fact::Submitted(submitted) if submitted.answer.is_ok() => {
                let known = self.rollups.entry(submitted.batch.rollup).or_default();
                known.accepted.reached(at, submitted.batch.sequence.next());
            }
            Fact::Event { reader, event } => {
                let known = self.rollups.entry(event.batch.admission.batch.rollup).or_default();
                known.streamed(at, *reader, event, found);
            }
            &Fact::Polled { sent, rollup, next_sequence, next_final } => {
                let known = self.rollups.entry(rollup).or_default();
                for (watermark, told, what) in [
                    (&mut known.accepted, next_sequence, "accepted"),
                    (&mut known.finalized, next_final, "final"),
                ] {
                    let least = watermark.known_before(sent);
                    if told < least {
                        found.add(format!(
                            "a read sent at {sent:.3?} found {told} of {rollup}'s batches {what}, \
                             after a client knew of {least}"
                        ));
                    }
                    watermark.reached(at, told);
                }
            }
            _ => {}
        }
    }
}

impl Known {
    fn streamed(&mut self, at: Duration, reader: u32, event: &RollupEvent, found: &mut Findings) {
        let (rollup, cursor) = (event.batch.admission.batch.rollup, event.cursor);
        let expected = self.cursors.insert(reader, cursor + 1).unwrap_or(0);
        if cursor != expected {
            found.add(format!("reader {reader} got {rollup}'s event {cursor}, not {expected}"));
        }
        let digest = Digest::of_value("event", event);
        if *self.events.entry(cursor).or_insert(digest) != digest {
            found.add(format!("readers differ on {rollup}'s event {cursor}; one got {event:?}"));
        }
        self.accepted.reached(at, event.sequence().next());
        if event.change == BatchChange::Final {
            self.finalized.reached(at, event.sequence().next());
        }
    }
}
