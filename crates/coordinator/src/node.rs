//! A node's parts, and its life from start to stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coppice_consensus::{self as consensus, LogIndex};
use coppice_market::{BootId, Market};
use coppice_proof::{Address, Systems};
use coppice_protocol::{GenesisFile, Key, NetworkId, NodeStatus, Opener};
use tokio::sync::{Mutex, Semaphore, SetOnce, mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::gateway::RollCall;
use crate::log::{Log, Recovery};
use crate::machine::disk::DiskFailure;
use crate::machine::{Tasks, Workers};
use crate::peers::{self, Peers, contacts};
use crate::replica::{Applier, Replica};
use crate::storage::{self, Needs, Storage};
use crate::strain::Strain;
use crate::vetting::{Checker, Desks, Queues, Tries};
use crate::{Divergence, Machine, NodeError};

/// The most bytes of batches and proofs that a gateway holds while they are vetted.
const UPLOAD_ROOM: usize = 512 << 20;
/// The most orders and announcements that a gateway has on their way through the log.
const ORDER_ROOM: usize = 256;
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(2);

/// What each coordinator may choose for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// See [`crate::Config::retention`].
    pub retention: Duration,
    /// See [`crate::Config::snapshot_after_bytes`].
    pub snapshot_after_bytes: u64,
    /// See [`crate::Config::trust_disk`].
    pub trust_disk: bool,
}

impl Settings {
    fn for_the_log(self, peers: &Peers, boot: BootId) -> consensus::Config {
        consensus::Config {
            trust_disk: self.trust_disk,
            snapshot_after_bytes: self.snapshot_after_bytes,
            ..consensus::Config::new(peers.id, peers.first_contacts.clone(), boot.0)
        }
    }
}

/// One running coordinator. Its tasks keep it alive until [`Node::stop`].
pub struct Node {
    pub(crate) genesis: GenesisFile,
    pub(crate) network: NetworkId,
    pub(crate) opener: Arc<Opener>,
    pub(crate) systems: Systems,
    pub(crate) key: Key,
    pub(crate) boot: BootId,
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: Log,
    pub(crate) replica: Arc<Replica>,
    pub(crate) storage: Arc<Storage>,
    pub(crate) queues: Queues,
    pub(crate) tries: Tries,
    pub(crate) upload_room: Arc<Semaphore>,
    pub(crate) order_room: Semaphore,
    pub(crate) quick_workers: Workers,
    pub(crate) checker: Checker,
    pub(crate) strain: Strain,
    pub(crate) desks: Desks,
    pub(crate) tasks: Tasks,
    pub(crate) roll_call: RollCall,
    in_service: watch::Sender<bool>,
    is_leaving: AtomicBool,
    divergence: SetOnce<Divergence>,
    disk_failure: Mutex<mpsc::Receiver<DiskFailure>>,
}

impl Node {
    /// Makes an empty disk that of the founder with this `address`. A new network starts when all
    /// its founders have done so and are running.
    pub async fn found(
        genesis: &GenesisFile,
        address: Address,
        log_disk: consensus::Disk,
    ) -> Result<(), NodeError> {
        peers::check_founder(genesis, address)?;
        Ok(log_disk.found(&contacts(&genesis.coordinators)).await?)
    }

    /// Picks up from whatever the machine's disk holds, without waiting for any peer. Pass their
    /// messages to [`Node::answer_peer`] from then on.
    pub async fn start(
        genesis: GenesisFile,
        key: Key,
        settings: Settings,
        machine: Machine,
    ) -> Result<Arc<Node>, NodeError> {
        let Machine {
            boot,
            network: links,
            log_disk,
            disk,
            wall_clock,
            heavy_runtime,
            log_workers,
            quick_workers,
            check_workers,
            backends,
        } = machine;
        let (network, systems) = (genesis.id(), backends.systems(&genesis));
        let peers = Arc::new(Peers::new(&genesis, key.address(), links));

        let storage_settings =
            storage::Settings { systems: systems.clone(), retention: settings.retention.into() };
        let (storage, upkeep) =
            Storage::open(disk, storage_settings, peers.clone(), check_workers.clone()).await?;
        let replica = Arc::new(Replica::new(&genesis.market(), &storage));

        let config = settings.for_the_log(&peers, boot);
        let opener = Arc::new(Opener::new(network));
        let applier = Applier {
            replica: replica.clone(),
            storage: storage.clone(),
            recovery: Arc::new(Recovery::new(opener.clone(), log_workers.clone())),
            workers: log_workers,
            address: key.address(),
            uncaptured: 0,
        };
        let log = Log::start(config, log_disk, peers.clone(), applier).await?;

        let (queues, start_vetting) = Queues::new();
        let (desks, open_desks) = Desks::new(&systems, &backends);
        let (report_failure, disk_failure) = mpsc::channel(1);
        let node = Arc::new(Node {
            genesis,
            network,
            opener,
            systems,
            key,
            boot,
            peers,
            log,
            replica,
            storage,
            queues,
            tries: Tries::default(),
            upload_room: Arc::new(Semaphore::new(UPLOAD_ROOM)),
            order_room: Semaphore::new(ORDER_ROOM),
            quick_workers,
            checker: Checker::new(check_workers),
            strain: Strain::default(),
            desks,
            tasks: Tasks::new(heavy_runtime),
            roll_call: RollCall::default(),
            in_service: watch::Sender::new(false),
            is_leaving: AtomicBool::new(false),
            divergence: SetOnce::new(),
            disk_failure: Mutex::new(disk_failure),
        });
        start_vetting(&node);
        open_desks(&node);
        node.tasks.spawn(node.clone().keep_storage(upkeep, report_failure));
        node.tasks.spawn_urgent(node.clone().keep_time(wall_clock.now()));
        node.start_chores();
        Ok(node)
    }

    fn start_chores(self: &Arc<Self>) {
        self.tasks.spawn(self.clone().listen_for_silence());
        self.tasks.spawn(self.clone().expire_holdings());
        self.tasks.spawn(self.clone().watch_for_divergence());
        self.tasks.spawn(self.clone().follow_membership());
        self.tasks.spawn(self.clone().ask_for_rosters());
        self.tend_membership();
    }

    /// The network's genesis file.
    pub fn genesis(&self) -> &GenesisFile {
        &self.genesis
    }

    /// The address of this coordinator's key.
    pub fn address(&self) -> Address {
        self.key.address()
    }

    /// This coordinator's view of itself, which needs no majority.
    pub fn status(&self) -> NodeStatus {
        let consensus::Status { leader, term, .. } = *self.log.status().borrow();
        let health = self.storage.health();
        NodeStatus {
            network: self.network,
            coordinator: self.address(),
            ready: self.is_in_service(),
            leader: leader.and_then(|leader| self.peers.address(leader)),
            term,
            applied: self.log.applied().0,
            version: env!("CARGO_PKG_VERSION").into(),
            repairing: (!health.is_whole()).then(|| health.to_string()),
            backends: self.desks.statuses(),
        }
    }

    /// Looks at this node's market, however far behind it is, and the last entry that it has seen.
    pub fn inspect<T>(&self, look: impl FnOnce(&Market, LogIndex) -> T) -> T {
        let market = self.replica.market();
        look(&market, LogIndex(self.replica.applied()))
    }

    /// Waits until the node cannot go on, and says why.
    pub async fn failed(&self) -> NodeError {
        let mut disk_failure = self.disk_failure.lock().await;
        // A failed disk stops the log as well, and is the better explanation.
        tokio::select! {
            biased;
            Some(failure) = disk_failure.recv() => failure.into(),
            divergence = self.divergence.wait() => NodeError::Diverged(divergence.clone()),
            fatal = self.log.failed() => fatal.into(),
            () = self.removed() => NodeError::Removed(self.address()),
        }
    }

    /// Sends clients elsewhere and hands over the lead, so that stopping disturbs nobody.
    pub async fn leave(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
        self.set_in_service(false);
        // If this fails, the others hold an election.
        let _ = timeout(HAND_OVER_PATIENCE, self.log.hand_over()).await;
    }

    /// Stops at once. All that was acknowledged is on disk already.
    pub async fn stop(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
        self.set_in_service(false);
        self.log.shutdown().await;
        self.tasks.stop().await;
    }

    /// Stops serving for good, and has [`Node::failed`] say why.
    pub(crate) fn halt(&self, divergence: Divergence) {
        self.is_leaving.store(true, Ordering::Relaxed);
        self.set_in_service(false);
        self.divergence.set(divergence).expect("a node diverges only once");
    }

    pub(crate) fn set_in_service(&self, in_service: bool) {
        let mut now = false;
        let has_changed = self.in_service.send_if_modified(|state| {
            now = in_service && !self.is_leaving.load(Ordering::Relaxed);
            std::mem::replace(state, now) != now
        });
        if has_changed && now {
            tracing::info!(node = %self.peers.id, "in service");
        } else if has_changed {
            tracing::info!(node = %self.peers.id, "out of service");
            self.replica.switchboard.lock().hang_up();
        }
    }

    pub(crate) fn is_in_service(&self) -> bool {
        *self.in_service.borrow()
    }

    /// Waits until the node is in service, or out of it.
    pub(crate) async fn until_in_service_is(&self, wanted: bool) {
        let _ = self.in_service.subscribe().wait_for(|state| *state == wanted).await;
    }

    async fn keep_storage(
        self: Arc<Self>,
        upkeep: storage::Upkeep,
        failed: mpsc::Sender<DiskFailure>,
    ) {
        // A market that is out of date does not know which bytes are needed.
        let needs = move || {
            self.is_in_service().then(|| {
                let market = self.replica.market();
                Needs {
                    now: market.now(),
                    blobs: market.open_blobs().map(|(_, blob)| blob).collect(),
                    vouched: self.replica.holdings.lock().vouched(market.now()),
                }
            })
        };
        let _ = failed.try_send(upkeep.run(needs).await);
    }

    async fn expire_holdings(self: Arc<Self>) {
        loop {
            sleep(self.genesis.rules.verdict_lifetime.scaled(1, 10).into()).await;
            let now = self.replica.market().now();
            self.replica.holdings.lock().expire(now);
        }
    }
}
