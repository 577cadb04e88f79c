//! What each reading says of this coordinator's arrivals.
//!
//! - The frontier never passes a request whose arrival this replica has not applied. So no leader
//!   can log a frontier ahead of an arrival that it covers.
//! - After a start it stands still until the journal is read. If the journal may be incomplete, the
//!   reading that first moves it says so, and the market records a gap.

use coppice_market::{LeaseTime, Market, Workload};

use crate::replica::{JournalState, Replica};

/// The fields of the next reading that are about arrivals. This node's log is `synced` so far.
pub(crate) fn report(replica: &Replica, market: &Market, synced: u64) -> Workload {
    let state = replica.holdings.lock().journal;
    let journal_loss = match state {
        JournalState::Unread => {
            let last = market.coordinator(replica.own).unwrap_or_default().workload;
            return Workload { journal_loss: None, ..last };
        }
        JournalState::Incomplete(loss) => Some(loss),
        JournalState::Complete => None,
    };
    Workload { journal_loss, synced, ..Workload::idle(frontier(replica, market)) }
}

/// Call it once a reading with this `workload` has been applied.
pub(crate) fn note_logged(replica: &Replica, workload: Workload) {
    if workload.journal_loss.is_some() {
        replica.holdings.lock().journal = JournalState::Complete;
    }
}

/// Whether this node counts as failed, because the log may lack an arrival for a request that it has lost.
pub(crate) fn is_recovering(replica: &Replica) -> bool {
    let market = replica.market();
    replica.holdings.lock().journal != JournalState::Complete
        || market.has_uncovered_gap(replica.own)
}

fn frontier(replica: &Replica, market: &Market) -> LeaseTime {
    let (holdings, now) = (replica.holdings.lock(), market.lease_time());
    // Every slash waits for the frontier, so no queue may hold it until a staller is excused.
    let longest_wait = market.rules().longest_slash_delay().scaled(1, 4);
    let queued = holdings.queued_since().filter(|since| now - *since < longest_wait);
    holdings.unlogged(market).map(|it| it.received_at).chain(queued).fold(now, LeaseTime::min)
}
