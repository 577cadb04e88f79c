//! The latest events of every rollup, kept in memory for the readers that are keeping up.
//!
//! A late mark is promised promptly, and marks come when a node is busiest. So news must not wait
//! for the market's lock, for history's writer, or for a thread that reads the disk.

use std::collections::{BTreeMap, VecDeque};

use coppice_market::{Market, RollupEvent};
use coppice_proof::RollupName;
use coppice_protocol::{MAX_PAGE, WatchQuery};

/// A minute or two of news from a network that is overloaded.
const EVENTS_KEPT: usize = 4_096;

#[derive(Default)]
pub(crate) struct RecentEvents {
    /// The cursor of each rollup's next event. That of any other rollup is 0.
    ends: BTreeMap<RollupName, u64>,
    events: BTreeMap<(RollupName, u64), RollupEvent>,
    oldest_first: VecDeque<(RollupName, u64)>,
}

impl RecentEvents {
    /// An empty one, for what will happen after `market`.
    pub(crate) fn after(market: &Market) -> RecentEvents {
        let ends = market.rollups().map(|rollup| (rollup.registration.name, rollup.next_cursor));
        RecentEvents { ends: ends.collect(), ..RecentEvents::default() }
    }

    pub(crate) fn post(&mut self, event: &RollupEvent) {
        let (rollup, cursor) = (event.batch.admission.batch.rollup, event.cursor);
        self.ends.insert(rollup, cursor + 1);
        self.events.insert((rollup, cursor), event.clone());
        self.oldest_first.push_back((rollup, cursor));
        if self.oldest_first.len() > EVENTS_KEPT
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.events.remove(&oldest);
        }
    }

    /// How many events a reader has yet to hear of.
    pub(crate) fn count_from(&self, WatchQuery { rollup, cursor }: WatchQuery) -> u64 {
        self.ends.get(&rollup).map_or(0, |end| end.saturating_sub(cursor))
    }

    /// The page that starts at a reader's cursor, unless only history goes back that far.
    pub(crate) fn page(
        &self,
        WatchQuery { rollup, cursor }: WatchQuery,
    ) -> Option<Vec<RollupEvent>> {
        let is_at_the_end = cursor >= self.ends.get(&rollup).copied().unwrap_or(0);
        (is_at_the_end || self.events.contains_key(&(rollup, cursor))).then(|| {
            let news = self.events.range((rollup, cursor)..=(rollup, u64::MAX));
            news.take(MAX_PAGE).map(|(_, event)| event.clone()).collect()
        })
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
            admission: Admission {
                batch,
                admitted_at: time,
                deadline: time,
                fee,
                handling_fee: fee,
                start,
                end,
                rewind: None,
                depth: coppice_proof::Depth::FULL,
            },
            data: Blob::of(b""),
            transaction_count: 1,
            sealed_at: time,
            late: true,
            finality: None,
            abandonment: None,
        };
        RollupEvent { cursor, time, change: BatchChange::Late, batch }
    }

    fn cursors(recent_events: &RecentEvents, rollup: &str, cursor: u64) -> Option<Vec<u64>> {
        let page = recent_events.page(WatchQuery { rollup: rollup.parse().unwrap(), cursor })?;
        Some(page.iter().map(|event| event.cursor).collect())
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
