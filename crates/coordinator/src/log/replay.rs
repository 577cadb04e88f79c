//! What a log that nobody runs would make of the market and of history.

use bytes::Bytes;
use coppice_consensus::LogIndex;
use coppice_market::{Market, VERSION};
use coppice_protocol::log::Record;
use coppice_protocol::{GenesisFile, Opener};

use crate::replica::Snapshot;
use crate::storage::{Chapter, Link};

/// The outcome of a whole log. A rollback commits every entry, so none is left out for being uncommitted.
pub(crate) struct Replay {
    pub(crate) market: Market,
    /// Stands for the history that the log cannot write again.
    pub(crate) before: Link,
    /// The rest, by the entries' indexes.
    pub(crate) chapters: Vec<(u64, Chapter)>,
    /// Whether entries follow that only the next release can apply.
    pub(crate) is_cut_short: bool,
}

impl Replay {
    /// Applies the `entries` that follow the `start`, or else the genesis. This blocks.
    pub(crate) fn new(
        genesis: &GenesisFile,
        start: Option<Snapshot>,
        entries: Vec<(LogIndex, Vec<Bytes>)>,
    ) -> Replay {
        let (opener, mut events, mut chapters) =
            (Opener::new(genesis.id()), Vec::new(), Vec::new());
        let (applied, before, mut market) = match start {
            Some(it) => (it.index, it.history, Market::clone(&it.market)),
            None => {
                let market = Market::new(&genesis.market(), &mut events);
                let mut chapter = Chapter::default();
                events.drain(..).for_each(|event| chapter.note(&event, &Bytes::new()));
                chapters.push((0, chapter));
                (0, Link::default(), market)
            }
        };
        for (LogIndex(index), records) in entries.into_iter().filter(|it| it.0.0 > applied) {
            if market.membership().latest().version > VERSION {
                return Replay { market, before, chapters, is_cut_short: true };
            }
            let mut chapter = Chapter::default();
            for record in records {
                for command in Record::recover(&record, &opener).into_iter().flatten() {
                    _ = market.apply(command, &mut events);
                }
                events.drain(..).for_each(|event| chapter.note(&event, &record));
            }
            chapters.push((index, chapter));
        }
        Replay { market, before, chapters, is_cut_short: false }
    }
}
