//! The journal: keeps an arrival on this coordinator's disk until the log has it.
//!
//! Each coordinator syncs a *memo* of when it had a request, beside the proof, and reads its memos back
//! after a restart. The boot gate's watermark lists them, so a process that restarts knows whether its
//! disk has lost any. A reboot erases that list. A disk is then known to be old only if the node's own
//! last reading tells of a longer log than it found.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{BootId, JournalLoss, LeaseId, LeaseTime, Market, RequestKind, Rules};
use coppice_proof::{Digest, encode_onto};
use coppice_protocol::log::Request;
use coppice_protocol::{Opener, SignedRequest, codec};
use futures::StreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::log::{Identity, Log};
use crate::machine::Tasks;
use crate::peers::Peers;
use crate::replica::{JournalState, Replica};
use crate::storage::{Content, Storage};

/// A memo is padded to a multiple of this prime, so that few other blobs are read to find the memos.
const MEMO_UNIT_BYTES: usize = 389;
/// Enough for the longest signed request.
const LONGEST_MEMO_BYTES: usize = 7 * MEMO_UNIT_BYTES;
const _: () = assert!((LONGEST_MEMO_BYTES as u64) < Rules::MEMO_BYTES_PER_LEASE);

#[derive(Serialize, Deserialize)]
struct Memo {
    lease: LeaseId,
    envelope: Bytes,
    received_at: LeaseTime,
    /// The run that wrote it, and its serial among that run's.
    number: (BootId, u64),
}

impl Memo {
    /// Clients choose the bytes of other blobs, so a memo is stamped.
    fn encode(&self, identity: &Identity) -> Content {
        let buffer = || Vec::with_capacity(MEMO_UNIT_BYTES);
        let memo = Bytes::from(encode_onto(buffer(), self));
        let mut bytes = encode_onto(buffer(), &(identity.stamp(&memo), memo));
        bytes.resize(bytes.len().next_multiple_of(MEMO_UNIT_BYTES), 0);
        Content::new(bytes.into()).uncached()
    }

    fn decode(bytes: &[u8], identity: &Identity) -> Option<Memo> {
        let ((stamp, memo), _padding) = postcard::take_from_bytes::<(Digest, &[u8])>(bytes).ok()?;
        (stamp == identity.stamp(memo)).then(|| codec::decode(memo))?
    }
}

#[derive(Clone)]
pub(crate) struct ArrivalJournal {
    pub(crate) identity: Arc<Identity>,
    pub(crate) opener: Arc<Opener>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) storage: Arc<Storage>,
    pub(crate) tasks: Tasks,
}

impl ArrivalJournal {
    /// Syncs a memo of a request that was held at `held_at`, if it came in time and there is space.
    pub(crate) async fn write_memo(&self, request: &Request, held_at: LeaseTime) {
        let make = |lease, envelope: &Bytes, received_at, serial| {
            let number = (self.identity.boot, serial);
            Memo { lease, envelope: envelope.clone(), received_at, number }.encode(&self.identity)
        };
        let memo = self.replica.holdings.lock().keep_memo(request, make);
        if let Some((memo, serial)) = memo {
            let _ = self.storage.put_if_space(memo, held_at).await;
            self.replica.holdings.lock().note_memo(serial);
            // The other memos of the same sync are noted first, so that one write lists them all.
            tokio::task::yield_now().await;
            self.list_memos();
        }
    }

    /// Tells the next run which memos it must find.
    pub(crate) fn list_memos(&self) {
        let holdings = self.replica.holdings.lock();
        if let Some(serials) = holdings.needed_memos() {
            self.log.consensus.set_footnote([self.identity.boot.0, serials.start, serials.end]);
        }
    }

    /// Holds again what came in time during an earlier run, and says whether that is surely all.
    pub(crate) async fn recall(&self) -> JournalState {
        let may_be_memo =
            |length: usize| length.is_multiple_of(MEMO_UNIT_BYTES) && length <= LONGEST_MEMO_BYTES;
        let blobs = self.storage.read_all_of_length(may_be_memo);
        let memos: Vec<_> =
            blobs.filter_map(|bytes| ready(Memo::decode(&bytes, &self.identity))).collect().await;
        self.replica.until_in_service_is(true).await;
        let found = BTreeSet::from_iter(memos.iter().map(|memo| memo.number));
        let mut is_whole = self.log.consensus.last_footnote().map(|[boot, start, end]| {
            (start..end).all(|serial| found.contains(&(BootId(boot), serial)))
        });
        let last_reading = self.replica.market().coordinator(self.replica.own).unwrap_or_default();
        if last_reading.workload.synced > self.log.consensus.synced_in_this_run().start {
            is_whole.get_or_insert(false);
        }
        let mut recalled = Vec::new();
        for Memo { lease, envelope, received_at, .. } in memos {
            let hold = |market: &Market| {
                market.awaits(lease, RequestKind::Delivery)?;
                let sealed = SignedRequest::decode(envelope).ok()?;
                let request = Request::open(&sealed, &self.opener).ok()?;
                // A give-back that has been applied matters no more.
                (request.blob().is_some() || market.awaits(lease, RequestKind::GiveBack).is_some())
                    .then_some(())?;
                let held = self.replica.holdings.lock().recall(&request, received_at, market);
                is_whole = is_whole.filter(|was| !was || held.is_some());
                Some((request, market.lease_time()))
            };
            recalled.extend(self.replica.look(hold).await);
        }
        // They become this run's own.
        join_all(recalled.iter().map(|(request, now)| self.write_memo(request, *now))).await;
        match is_whole {
            Some(true) => JournalState::Complete,
            Some(false) => JournalState::Incomplete(JournalLoss::Certain),
            None => JournalState::Incomplete(JournalLoss::Possible),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memo_of_the_first_release_is_read_and_written_alike() {
        type Sample = ([u8; 32], coppice_protocol::NetworkId, Bytes);
        for (secret, network, bytes) in coppice_golden::values::<Sample>("memo") {
            let key = coppice_protocol::Key::from_secret(&secret).unwrap();
            let identity = Identity::new(key, network, BootId(0));
            assert_eq!(
                Memo::decode(&bytes, &identity).unwrap().encode(&identity).into_bytes(),
                bytes
            );
        }
    }
}
