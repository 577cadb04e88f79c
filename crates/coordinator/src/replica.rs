//! This node's copy of the market: applies the log to it, and tells whoever is waiting.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{BoxError, Committed, LogIndex, Lookout, StateMachine};
use coppice_market::{Command, Event, Genesis, Market, Membership, Span, VERSION};
use coppice_proof::{Address, Digest};
use coppice_protocol::codec;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::sync::{Notify, watch};

use crate::bulletin::Bulletin;
use crate::divergence::Trail;
use crate::layout::LAYOUT;
use crate::log::{Outcome, Recovered, Recovery};
use crate::machine::Workers;
use crate::metrics::Activity;
use crate::storage::{Chapter, Storage};
use crate::vetting::Holdings;
use crate::work::Switchboard;

/// Peers send each other snapshots, so each says its layout itself.
const SNAPSHOT_FORMAT: &[u8] = &LAYOUT.to_be_bytes();
/// A node straggles once its next reading is this overdue, by the time that a majority keep.
const FAR_BEHIND: Span = Span(600);

/// The market, and all that must move in step with it. Lock the market before anything else.
pub(crate) struct Replica {
    market: RwLock<Market>,
    /// Rung whenever the market can be read again.
    readable: Notify,
    /// The market's, for those who want nothing else of it.
    pub(crate) membership: Mutex<Membership>,
    pub(crate) switchboard: Mutex<Switchboard>,
    pub(crate) holdings: Mutex<Holdings>,
    pub(crate) trail: Mutex<Trail>,
    pub(crate) bulletin: Mutex<Bulletin>,
    pub(crate) activity: Activity,
    is_straggling: AtomicBool,
    /// The index of the last entry that the market has seen.
    applied: watch::Sender<u64>,
    /// The serial that the next ledger entry will carry.
    pub(crate) next_serial: watch::Sender<u64>,
    /// Changes whenever some rollup may have a new event, or this node begins to straggle.
    pub(crate) rollup_news: watch::Sender<u64>,
}

impl Replica {
    pub(crate) fn new(genesis: &Genesis, storage: &Storage) -> Replica {
        let mut events = Vec::new();
        let market = Market::new(genesis, &mut events);
        let mut chapter = Chapter::default();
        events.iter().for_each(|event| chapter.note(event, &Bytes::new()));
        storage.record(0, market.now(), chapter);
        Replica {
            switchboard: Mutex::new(Switchboard::new(&genesis.rules)),
            holdings: Mutex::new(Holdings::new(&genesis.rules)),
            trail: Mutex::default(),
            bulletin: Mutex::new(Bulletin::after(&market)),
            activity: Activity::new(),
            is_straggling: AtomicBool::new(false),
            applied: watch::Sender::new(0),
            next_serial: watch::Sender::new(market.supply().next_serial),
            rollup_news: watch::Sender::new(0),
            readable: Notify::new(),
            membership: Mutex::new(market.membership().clone()),
            market: RwLock::new(market),
        }
    }

    /// The market as of some moment in the past. Nothing is applied while this is held.
    pub(crate) fn market(&self) -> RwLockReadGuard<'_, Market> {
        self.market.read()
    }

    /// Looks at the market, and leaves the thread to other tasks while an entry is being applied.
    /// Under load that is half of the time, and threads that wait it out neither read nor answer.
    pub(crate) async fn look<T>(&self, look: impl FnOnce(&Market) -> T) -> T {
        loop {
            let readable = self.readable.notified();
            if let Some(market) = self.market.try_read() {
                return look(&market);
            }
            readable.await;
        }
    }

    pub(crate) fn applied(&self) -> u64 {
        *self.applied.borrow()
    }

    /// Whether a majority's readings have left this node's far behind, as they do when it cannot
    /// apply the log as fast as it grows. However slow the network, that is true of a minority at most.
    pub(crate) fn is_straggling(&self) -> bool {
        self.is_straggling.load(Ordering::Relaxed)
    }

    fn note_lag_of(&self, own: Address) {
        let market = self.market();
        let last_read = market.coordinator(own).unwrap_or_default().time;
        let is_straggling =
            market.now() - (last_read + market.rules().reading_interval) > FAR_BEHIND;
        if self.is_straggling.swap(is_straggling, Ordering::Relaxed) != is_straggling {
            self.rollup_news.send_replace(self.applied());
        }
    }

    /// Waits until the market has seen the entry at `index`.
    pub(crate) async fn reached(&self, index: u64) {
        let _ = self.applied.subscribe().wait_for(|applied| *applied >= index).await;
    }

    /// Applies one entry. To a reader it happens all at once, history and notices included.
    fn apply(&self, index: u64, records: Vec<Recovered>, storage: &Storage) -> Vec<Vec<Outcome>> {
        let mut market = self.market.write();
        let before = market.now();
        let (mut chapter, mut events) = (Chapter::default(), Vec::new());
        let mut outcomes = Vec::with_capacity(records.len());
        for Recovered { encoded, commands } in records {
            let first = events.len();
            let decide = |command| self.decide(&mut market, command, &mut events);
            outcomes.push(commands.into_iter().flatten().map(decide).collect());
            events[first..].iter().for_each(|event| chapter.note(event, &encoded));
        }
        storage.record(index, market.now(), chapter);
        self.publish(index, &market, &events);
        // Readers need not wait for the rest. But no stream may be welcomed to this market before
        // the others have been told of it, or it would be told twice.
        let mut switchboard = self.switchboard.lock();
        let market = RwLockWriteGuard::downgrade(market);
        self.readable.notify_waiters();
        events.iter().for_each(|event| switchboard.tell(event, &market));
        drop(switchboard);
        self.trail.lock().extend(index, before, &market, &events);
        self.activity.note(&events);
        outcomes
    }

    fn decide(&self, market: &mut Market, command: Command, events: &mut Vec<Event>) -> Outcome {
        let upload = match &command {
            Command::Submit(vetted) => Some((vetted.signed.account, vetted.signed.digest)),
            Command::Deliver(vetted) => Some((vetted.signed.account, vetted.signed.digest)),
            _ => None,
        };
        let receipt = market.apply(command, events)?;
        if let Some((account, request)) = upload {
            self.holdings.lock().release(account, request);
        }
        Ok(receipt)
    }

    fn publish(&self, index: u64, market: &Market, events: &[Event]) {
        let mut membership = self.membership.lock();
        if *membership != *market.membership() {
            membership.clone_from(market.membership());
        }
        let serial = market.supply().next_serial;
        self.next_serial.send_if_modified(|next| std::mem::replace(next, serial) != serial);
        for event in events {
            if let Event::Rollup(event) = event {
                self.bulletin.lock().post(event);
                self.rollup_news.send_replace(index);
            }
        }
        self.applied.send_replace(index);
    }

    /// Takes on a market that has seen entries which this node never will.
    fn replace(&self, index: u64, running: Digest, later: Market, storage: &Storage) {
        let mut market = self.market.write();
        storage.skip_to(index, later.now());
        *market = later;
        *self.trail.lock() = Trail::resume(index, running);
        *self.bulletin.lock() = Bulletin::after(&market);
        self.switchboard.lock().hang_up();
        self.membership.lock().clone_from(market.membership());
        self.next_serial.send_replace(market.supply().next_serial);
        self.rollup_news.send_replace(index);
        self.applied.send_replace(index);
        drop(market);
        self.readable.notify_waiters();
    }
}

/// Feeds the log to a [`Replica`].
pub(crate) struct Applier {
    pub(crate) replica: Arc<Replica>,
    pub(crate) storage: Arc<Storage>,
    pub(crate) recovery: Arc<Recovery>,
    pub(crate) workers: Workers,
    /// This node's own.
    pub(crate) address: Address,
    /// The first entry that the last snapshot does not stand for.
    pub(crate) uncaptured: u64,
}

/// Under rules that it does not know, a node would skip good records as garbage, and diverge.
fn check_version(market: &Market) -> Result<(), String> {
    match market.membership().latest().version {
        ..=VERSION => Ok(()),
        later => Err(format!(
            "the coordinators have moved to version {later} of the rules, and this program knows \
             only version {VERSION}; upgrade it"
        )),
    }
}

#[async_trait]
impl StateMachine for Applier {
    type Response = Vec<Outcome>;

    fn lookout(&self) -> Option<Arc<dyn Lookout>> {
        Some(self.recovery.clone())
    }

    async fn apply(&mut self, entries: Vec<Committed>) -> Result<Vec<Vec<Outcome>>, BoxError> {
        self.storage.room().await?;
        // Later entries are recovered while earlier ones are applied.
        let mut outcomes = Vec::new();
        for (Committed { index, origin, .. }, records) in
            entries.iter().zip(self.recovery.of(&entries))
        {
            let records = records.await;
            if records.iter().any(|record| record.commands.is_none()) {
                tracing::warn!(%index, %origin, "skipped a record that is garbage");
            }
            check_version(&self.replica.market())?;
            outcomes.extend(self.replica.apply(index.0, records, &self.storage));
            self.replica.note_lag_of(self.address);
        }
        Ok(outcomes)
    }

    fn capture(&mut self) -> BoxFuture<'static, Result<Bytes, BoxError>> {
        let running = self.replica.trail.lock().running();
        let state = (self.replica.applied(), running, self.replica.market().clone());
        let (storage, workers) = (self.storage.clone(), self.workers.clone());
        let end = self.replica.applied() + 1;
        let chapters = std::mem::replace(&mut self.uncaptured, end)..end;
        let (replica, own) = (self.replica.clone(), self.address);
        let is_quorum = move |peers: &BTreeSet<Address>, has_own| {
            let quorum = replica.market().membership().quorum();
            quorum.is_met(|member| if member == own { has_own } else { peers.contains(&member) })
        };
        let snapshot = async move {
            storage.await_copies(chapters, is_quorum).await?;
            Ok(workers.run(move || codec::encode_after(SNAPSHOT_FORMAT, &state)).await)
        };
        snapshot.boxed()
    }

    /// The snapshot's own index may be that of an entry which Raft kept to itself. No node's history
    /// need reach that far, so the state carries the index of the last entry that the market saw.
    async fn install(&mut self, _: LogIndex, state: Bytes) -> Result<(), BoxError> {
        let state = self.workers.run(move || codec::decode_after(SNAPSHOT_FORMAT, &state)).await;
        let (index, running, market) =
            state.ok_or("the snapshot is from another version; run that version")?;
        check_version(&market)?;
        tracing::info!(index, "took up a snapshot");
        self.uncaptured = index + 1;
        self.replica.replace(index, running, market, &self.storage);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::Duration;

    use coppice_consensus::NodeId;
    use coppice_protocol::{GenesisFile, Member, Opener};
    use tokio::time::timeout;

    use super::*;
    use crate::machine::Disk;
    use crate::storage::{Peers, Settings};

    struct Alone;

    #[async_trait]
    impl Peers for Alone {
        fn others(&self) -> Vec<Address> {
            Vec::new()
        }

        async fn ask(&self, _: Address, _: Bytes) -> Option<Bytes> {
            None
        }
    }

    /// The first of `size` nodes, which cannot reach the others.
    async fn applier(size: u8, folder: &Path) -> Applier {
        let member = |number| Member {
            address: Address::from([number; 20]),
            rpc_url: format!("http://node-{number}:1"),
            peer: format!("node-{number}:2"),
        };
        let genesis = GenesisFile::new("lone", (0..size).map(member).collect());
        let (systems, workers) = (genesis.systems(), Workers::inline());
        let settings = Settings { systems, retention: Span::ZERO };
        let disk = Disk::open(folder).unwrap();
        let opened = Storage::open(disk, settings, Arc::new(Alone), workers.clone()).await;
        let (storage, upkeep) = opened.unwrap();
        tokio::spawn(upkeep.run(|| None));
        let replica = Arc::new(Replica::new(&genesis.market(), &storage));
        let (opener, address) = (Arc::new(Opener::new(genesis.id())), member(0).address);
        let recovery = Arc::new(Recovery::new(opener, workers.clone()));
        Applier { replica, storage, recovery, workers, address, uncaptured: 0 }
    }

    #[tokio::test(start_paused = true)]
    async fn no_snapshot_stands_for_history_that_only_its_author_has() {
        let folder = tempfile::tempdir().unwrap();
        let snapshot = applier(3, folder.path()).await.capture();
        assert!(timeout(Duration::from_secs(10), snapshot).await.is_err());
    }

    #[tokio::test]
    async fn a_snapshot_taken_just_after_an_election_leaves_no_gap_in_history() {
        let folder = tempfile::tempdir().unwrap();
        let mut applier = applier(1, folder.path()).await;
        let entry = Committed { index: LogIndex(1), origin: NodeId(0), commands: Vec::new() };
        applier.apply(vec![entry]).await.unwrap();
        let snapshot = applier.capture().await.unwrap();
        let new_leader_s_blank_entry = LogIndex(2);
        applier.install(new_leader_s_blank_entry, snapshot).await.unwrap();

        assert_eq!(applier.storage.order(applier.address, 0).await, Ok(None));
    }
}
