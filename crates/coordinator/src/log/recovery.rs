//! Recovers the signers in log entries, ahead of their being applied.
//!
//! It starts when an entry is written here, and so runs beside the syncs and round trips that commit
//! it. What comes of a segment depends on its bytes alone, so an entry that is never committed has
//! only wasted some time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use coppice_consensus::{Committed, LogIndex, Lookout};
use coppice_market::Command;
use coppice_proof::Address;
use coppice_protocol::Opener;
use coppice_protocol::log::{Head, Record, Segment};
use futures::FutureExt;
use futures::future::{BoxFuture, join, maybe_done};
use parking_lot::Mutex;

use crate::machine::Pool;

/// Up to this much of the log is recovered in place, which takes under a millisecond. Raft hands
/// over a short backlog an entry at a time, and on a busy machine a trip to the pool for each
/// takes as long as the next needs to arrive.
const LIGHT_BYTES: usize = 4 << 10;
/// The most entries that are recovered before they are known to be committed.
const MOST_AHEAD: usize = 32;

type Recovering = BoxFuture<'static, Vec<RecoveredSegment>>;

/// A segment that its author did sign, with the commands in its records.
pub(super) struct RecoveredSegment {
    pub(super) encoded: Bytes,
    pub(super) coordinator: Address,
    pub(super) follows: Head,
    /// The stream's head after it.
    pub(super) head: Head,
    /// One for each record, or nothing where that is garbage.
    pub(super) records: Vec<Option<Command>>,
}

pub(super) struct Recovery {
    opener: Arc<Opener>,
    pool: Pool,
    ahead: Mutex<BTreeMap<LogIndex, (Vec<Bytes>, Recovering)>>,
    last_written: AtomicU64,
}

impl Recovery {
    pub(super) fn new(opener: Arc<Opener>, pool: Pool) -> Recovery {
        Recovery { opener, pool, ahead: Mutex::default(), last_written: AtomicU64::new(0) }
    }

    /// The entry that was last written to this node's log, committed or not.
    pub(super) fn last_written(&self) -> LogIndex {
        LogIndex(self.last_written.load(Ordering::Relaxed))
    }

    /// The genuine segments of each of `entries`. All are set going at once, unless there is little
    /// to do.
    pub(super) fn of(&self, entries: &[Committed]) -> Vec<Recovering> {
        let is_light = is_light(entries.iter().flat_map(|entry| &entry.commands));
        let recover = |Committed { index, commands: segments, .. }: &Committed| {
            match self.take(*index) {
                // A new leader may have put another entry in its place.
                Some((foreseen, recovering)) if foreseen == *segments => recovering,
                _ if is_light => {
                    recover(segments.clone(), self.opener.clone(), Pool::inline()).boxed()
                }
                _ => self.start(segments.clone()),
            }
        };
        entries.iter().map(recover).collect()
    }

    /// What was started for `index`. Anything earlier was passed over by a snapshot or a new leader.
    fn take(&self, index: LogIndex) -> Option<(Vec<Bytes>, Recovering)> {
        let mut ahead = self.ahead.lock();
        *ahead = ahead.split_off(&index);
        ahead.remove(&index)
    }

    pub(super) fn start(&self, segments: Vec<Bytes>) -> Recovering {
        let work = recover(segments, self.opener.clone(), self.pool.clone());
        let mut work = Box::pin(maybe_done(work));
        // The first poll hands the work to the pool.
        work.as_mut().now_or_never();
        Box::pin(async move {
            work.as_mut().await;
            work.as_mut().take_output().expect("it is done")
        })
    }
}

/// Checks the segments' own signatures side by side with those in their records.
async fn recover(segments: Vec<Bytes>, opener: Arc<Opener>, pool: Pool) -> Vec<RecoveredSegment> {
    let segments: Vec<_> = segments.into_iter().filter_map(Segment::decode).map(Arc::new).collect();
    let records = segments.iter().flat_map(|it| it.records.iter().map(|r| (r.clone(), it.author)));
    let (records, network) = (records.collect(), opener.network());
    let recover = move |(encoded, author): (Bytes, _)| Record::recover(&encoded, author, &opener);
    let verify = move |segment: Arc<Segment>| segment.verify(network);
    let (heads, records) =
        join(pool.map(segments.clone(), verify), pool.map(records, recover)).await;
    let mut records = records.into_iter();
    let assemble = |(segment, head): (Arc<Segment>, Option<Head>)| {
        let records = records.by_ref().take(segment.records.len()).collect();
        Some(RecoveredSegment {
            encoded: segment.encoded.clone(),
            coordinator: segment.author.coordinator,
            follows: segment.follows,
            head: head?,
            records,
        })
    };
    segments.into_iter().zip(heads).filter_map(assemble).collect()
}

impl Lookout for Recovery {
    fn sight(&self, index: LogIndex, segments: &[Bytes]) {
        self.last_written.store(index.0, Ordering::Relaxed);
        let mut ahead = self.ahead.lock();
        if ahead.len() < MOST_AHEAD && !is_light(segments) {
            ahead.insert(index, (segments.to_vec(), self.start(segments.to_vec())));
        }
    }
}

fn is_light<'a>(segments: impl IntoIterator<Item = &'a Bytes>) -> bool {
    segments.into_iter().map(Bytes::len).sum::<usize>() <= LIGHT_BYTES
}

#[cfg(test)]
mod tests {
    use coppice_consensus::NodeId;
    use coppice_market::BootId;
    use coppice_proof::Digest;
    use coppice_protocol::{Key, NetworkId};

    use super::*;

    #[tokio::test]
    async fn what_was_sighted_counts_only_if_the_same_is_committed() {
        let opener = Arc::new(Opener::new(NetworkId(Digest::ZERO)));
        let recovery = Recovery::new(opener, Pool::inline());
        let record = |byte| {
            let (key, records) = (Key::from_seed(b"oak"), [vec![byte; 2 * LIGHT_BYTES].into()]);
            Segment::sign(&key, NetworkId(Digest::ZERO), BootId(0), Head::default(), &records).0
        };
        (1..100).for_each(|index| recovery.sight(LogIndex(index), &[record(1)]));
        assert_eq!(recovery.ahead.lock().len(), MOST_AHEAD);

        for (index, byte) in [(2, 1), (3, 2), (99, 3)] {
            let commands = vec![record(byte)];
            let entry = Committed { index: LogIndex(index), origin: NodeId(0), commands };
            assert_eq!(recovery.of(&[entry]).remove(0).await[0].encoded, record(byte));
        }
        assert!(recovery.ahead.lock().is_empty());
    }
}
