//! The latest events of every rollup, kept in memory for the readers that are keeping up.
//!
//! A late mark is promised promptly, and marks come when a node is busiest. So news must not wait
//! for the market's lock, for history's writer, or for a thread that reads the disk.
//!
//! What rests here is checked when it is read. After any damage, the reader is sent to history.

use std::collections::{BTreeMap, VecDeque};

use coppice_market::{Market, RollupEvent};
use coppice_proof::{Digest, RollupName};
use coppice_protocol::{MAX_PAGE, WatchQuery};
use serde::Serialize;

/// A minute or two of news from a network that is overloaded.
const EVENTS_KEPT: usize = 4_096;

#[derive(Default)]
pub(crate) struct RecentEvents {
    /// The cursor of each rollup's next event. That of any other rollup is 0.
    ends: BTreeMap<RollupName, Checksummed<u64>>,
    events: BTreeMap<(RollupName, u64), Checksummed<RollupEvent>>,
    oldest_first: VecDeque<(RollupName, u64)>,
}

/// A value with the digest that it had when it was put away.
struct Checksummed<T>(T, Digest);

impl<T: Clone + Serialize> Checksummed<T> {
    fn new(value: T) -> Self {
        let digest = Digest::of_value("recent", &value);
        Self(value, digest)
    }

    /// A copy of the value, if it is intact.
    fn get(&self) -> Option<T> {
        let Self(copy, digest) = Self::new(self.0.clone());
        (digest == self.1).then_some(copy)
    }
}

impl RecentEvents {
    /// An empty one, for what will happen after `market`.
    pub(crate) fn after(market: &Market) -> RecentEvents {
        let ends = market
            .rollups()
            .map(|rollup| (rollup.registration.name, Checksummed::new(rollup.next_cursor)));
        RecentEvents { ends: ends.collect(), ..RecentEvents::default() }
    }

    pub(crate) fn post(&mut self, event: &RollupEvent) {
        let (rollup, cursor) = (event.batch.admission.batch.rollup, event.cursor);
        self.ends.insert(rollup, Checksummed::new(cursor + 1));
        self.events.insert((rollup, cursor), Checksummed::new(event.clone()));
        self.oldest_first.push_back((rollup, cursor));
        if self.oldest_first.len() > EVENTS_KEPT
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.events.remove(&oldest);
        }
    }

    /// How many events a reader has yet to hear of.
    pub(crate) fn count_from(&self, WatchQuery { rollup, cursor }: WatchQuery) -> u64 {
        self.ends.get(&rollup).map_or(0, |end| end.0.saturating_sub(cursor))
    }

    /// The page that starts at a reader's cursor, unless only history goes back that far.
    pub(crate) fn page(
        &self,
        WatchQuery { rollup, cursor }: WatchQuery,
    ) -> Option<Vec<RollupEvent>> {
        let end = self.ends.get(&rollup).map_or(Some(0), Checksummed::get)?;
        let event = |cursor| {
            let event = self.events.get(&(rollup, cursor))?.get()?;
            ((event.batch.admission.batch.rollup, event.cursor) == (rollup, cursor))
                .then_some(event)
        };
        (cursor..end).take(MAX_PAGE).map(event).collect()
    }
}

#[cfg(test)]
mod tests {
    use coppice_market::{Admission, BatchChange, BatchRecord, Blob, Timestamp};
    use coppice_proof::{Digest, State};

    use super::*;

    fn mark(rollup: &str, cursor: u64) -> RollupEvent {
        let (batch, time) = (format!("{rollup}/{cursor}").parse().unwrap(), Timestamp(0));
        let (start, end, fee) = (State(Digest::ZERO), State(Digest::ZERO), Default::default());
        let batch = BatchRecord {
            failing: None,
            label: None,
            admission: Admission {
                batch,
                admitted_at: time,
                deadline: time,
                fee,
                handling_fee: fee,
                start,
                end,
                rewind: None,
                depth: coppice_proof::Depth::DEFAULT,
                tree: coppice_proof::Depth::DEFAULT.tree(),
            },
            data: Blob::of(b""),
            transaction_count: 1,
            sealed_at: time,
            late: true,
            finality: None,
            abandonment: None,
        };
        RollupEvent { cursor, time, change: BatchChange::Late, batch, objection: None }
    }

    fn cursors(recent_events: &RecentEvents, rollup: &str, cursor: u64) -> Option<Vec<u64>> {
        let page = recent_events.page(WatchQuery { rollup: rollup.parse().unwrap(), cursor })?;
        Some(page.iter().map(|event| event.cursor).collect())
    }

    #[test]
    fn a_reader_is_sent_to_history_after_any_damage() {
        let damages: [fn(&mut RecentEvents); 4] = [
            |it| it.events.values_mut().for_each(|event| event.0.time.0 ^= 1),
            |it| it.ends.values_mut().for_each(|end| end.0 ^= 8),
            |it| it.events.retain(|(_, cursor), _| *cursor != 6),
            |it| it.events.retain(|(_, cursor), _| *cursor != 7),
        ];
        for damage in damages {
            let mut recent_events = RecentEvents::default();
            (5..8).for_each(|cursor| recent_events.post(&mark("heron", cursor)));
            damage(&mut recent_events);
            assert_eq!(cursors(&recent_events, "heron", 5), None);
        }
    }

    #[test]
    fn a_reader_gets_all_that_follows_its_cursor_or_is_sent_to_history() {
        let mut recent_events = RecentEvents::default();
        (5..8).for_each(|cursor| recent_events.post(&mark("heron", cursor)));
        recent_events.post(&mark("tern", 0));
        assert_eq!(cursors(&recent_events, "heron", 4), None);
        assert_eq!(cursors(&recent_events, "heron", 6), Some(vec![6, 7]));
        assert_eq!(cursors(&recent_events, "heron", 8), Some(vec![]));
        assert_eq!(cursors(&recent_events, "wren", 0), Some(vec![]));

        (1..EVENTS_KEPT as u64).for_each(|cursor| recent_events.post(&mark("tern", cursor)));
        assert_eq!(
            cursors(&recent_events, "heron", 7),
            None,
            "forgotten is not the same as nothing"
        );
        assert_eq!(cursors(&recent_events, "tern", 0).unwrap().len(), MAX_PAGE);
    }
}
