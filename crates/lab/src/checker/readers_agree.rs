//! Every node tells the same story: streams have no gap and no repeat, wherever their readers hop,
//! and no read is older than something that a client knew before asking.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{AbandonReceipt, BatchChange, RollupEvent};
use coppice_proof::{Digest, Epoch, RollupName, Sequence};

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
    /// An abandon lowers the count of accepted batches, and raises the epoch.
    accepted: RunningMax<(Epoch, Sequence)>,
    finalized: RunningMax<Sequence>,
}

/// A count that only grows, with the time at which some client first knew of each value.
#[derive(Default)]
pub(super) struct RunningMax<T>(Vec<(Duration, T)>);

impl<T: Copy + Default + Ord> RunningMax<T> {
    pub(super) fn reached(&mut self, at: Duration, count: T) {
        if self.0.last().is_none_or(|&(_, known)| known < count) {
            self.0.push((at, count));
        }
    }

    pub(super) fn known_before(&self, moment: Duration) -> T {
        let earlier = &self.0[..self.0.partition_point(|&(at, _)| at < moment)];
        earlier.last().map_or(T::default(), |&(_, count)| count)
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
                known
                    .accepted
                    .reached(at, (submitted.batch.epoch, submitted.batch.sequence.next()));
            }
            Fact::Abandoned { from, answer } => {
                if let Ok(AbandonReceipt { next, .. }) = **answer {
                    let known = self.rollups.entry(from.rollup).or_default();
                    known.accepted.reached(at, (next.epoch, next.sequence));
                }
            }
            Fact::Event { reader, event } => {
                let known = self.rollups.entry(event.batch.admission.batch.rollup).or_default();
                known.streamed(at, *reader, event, found);
            }
            &Fact::Polled { sent, rollup, epoch, next_sequence, next_final } => {
                let Known { accepted, finalized, .. } = self.rollups.entry(rollup).or_default();
                let mut stale = |told, what, least| {
                    found.add(format!(
                        "a read sent at {sent:.3?} found {told} of {rollup}'s batches {what}, \
                         after a client knew of {least}"
                    ));
                };
                let (known_epoch, least) = accepted.known_before(sent);
                if (epoch, next_sequence) < (known_epoch, least) {
                    stale(next_sequence, "accepted", format!("{least} in epoch {known_epoch}"));
                }
                if next_final < finalized.known_before(sent) {
                    stale(next_final, "final", finalized.known_before(sent).to_string());
                }
                accepted.reached(at, (epoch, next_sequence));
                finalized.reached(at, next_final);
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
        let batch = event.batch.admission.batch;
        self.accepted.reached(at, (batch.epoch, batch.sequence.next()));
        if let Some(abandonment) = event.batch.abandonment {
            self.accepted.reached(at, (abandonment.next_epoch, Sequence(0)));
        }
        if event.change == BatchChange::Final {
            self.finalized.reached(at, event.sequence().next());
        }
    }
}
