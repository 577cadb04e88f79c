//! Recovers the signers in log entries, ahead of their being applied.
//!
//! It starts when an entry is written here, and so runs beside the syncs and round trips that commit
//! it. What comes of a record depends on its bytes alone, so an entry that is never committed has
//! only wasted some time.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coppice_consensus::{Committed, LogIndex, Lookout};
use coppice_protocol::Opener;
use coppice_protocol::log::Record;
use futures::FutureExt;
use futures::future::{BoxFuture, maybe_done};
use parking_lot::Mutex;

use crate::machine::ThreadPool;
use crate::replica::Recovered;

/// Up to this much of the log is recovered in place, which takes under a millisecond. Raft hands
/// over a short backlog an entry at a time, and on a busy machine a trip to the pool for each
/// takes as long as the next needs to arrive.
const LIGHT_BYTES: usize = 4 << 10;
/// The most entries that are recovered before they are known to be committed.
const MOST_AHEAD: usize = 32;

type Recovering = BoxFuture<'static, Vec<Recovered>>;

pub(super) struct Recovery {
    opener: Arc<Opener>,
    pool: ThreadPool,
    ahead: Mutex<BTreeMap<LogIndex, (Vec<Bytes>, Recovering)>>,
}

impl Recovery {
    pub(super) fn new(opener: Arc<Opener>, pool: ThreadPool) -> Recovery {
        Recovery { opener, pool, ahead: Mutex::default() }
    }

    /// The records of each of `entries`. All are set going at once, unless there is little to do.
    pub(super) fn of(&self, entries: &[Committed]) -> Vec<Recovering> {
        let is_light = is_light(entries.iter().flat_map(|entry| &entry.commands));
        let recover = |Committed { index, commands: records, .. }: &Committed| {
            match self.take(*index) {
                // A new leader may have put another entry in its place.
                Some((foreseen, recovering)) if foreseen == *records => recovering,
                _ if is_light => {
                    let (records, recover) = (records.clone(), self.recoverer());
                    async { records.into_iter().map(recover).collect() }.boxed()
                }
                _ => self.start(records.clone()),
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

    fn start(&self, records: Vec<Bytes>) -> Recovering {
        let (pool, recover) = (self.pool.clone(), self.recoverer());
        let mut work = Box::pin(maybe_done(async move { pool.map(records, recover).await }));
        // The first poll hands the work to the pool.
        work.as_mut().now_or_never();
        Box::pin(async move {
            work.as_mut().await;
            work.as_mut().take_output().expect("it is done")
        })
    }

    fn recoverer(&self) -> impl Fn(Bytes) -> Recovered + use<> {
        let opener = self.opener.clone();
        move |encoded| Recovered { commands: Record::recover(&encoded, &opener), encoded }
    }
}

impl Lookout for Recovery {
    fn sight(&self, index: LogIndex, records: &[Bytes]) {
        let mut ahead = self.ahead.lock();
        if ahead.len() < MOST_AHEAD && !is_light(records) {
            ahead.insert(index, (records.to_vec(), self.start(records.to_vec())));
        }
    }
}

fn is_light<'a>(records: impl IntoIterator<Item = &'a Bytes>) -> bool {
    records.into_iter().map(Bytes::len).sum::<usize>() <= LIGHT_BYTES
}

#[cfg(test)]
mod tests {
    use coppice_consensus::NodeId;
    use coppice_proof::Digest;
    use coppice_protocol::NetworkId;

    use super::*;

    #[tokio::test]
    async fn what_was_sighted_counts_only_if_the_same_is_committed() {
        let opener = Arc::new(Opener::new(NetworkId(Digest::ZERO)));
        let recovery = Recovery::new(opener, ThreadPool::inline());
        let record = |byte| Bytes::from(vec![byte; 2 * LIGHT_BYTES]);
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
