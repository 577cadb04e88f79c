//! Nodes that share a log of events, a clock and a list of what the market needs.

use std::{collections::BTreeMap, future::pending, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::{
    machine::{
        Disk, ThreadPool,
        disk::{DiskFailure, HistoryStore},
    },
    storage::{Chapter, Content, Link as Head, Needs, Peers, Settings, Storage},
};
use coppice_market::{Blob, Event, LeaseTime, Span};
use coppice_proof::{Address, Digest, StandIn, Systems};
use coppice_testbed::{MemoryDisk, Platter};
use parking_lot::Mutex;
use tokio::{task::JoinHandle, time::Instant};

pub(crate) const RETENTION: u64 = 100;
pub(crate) const VERDICT_LIFETIME: u64 = 60;
/// The log's form of every command.
pub(crate) const COMMAND: Bytes = Bytes::from_static(b"a command and its verdicts");

#[derive(Clone, Copy, Default)]
pub(crate) enum Conduct {
    #[default]
    Answers,
    Unreachable,
    Frozen,
    /// Never answers a request for the bytes of a final proof.
    LosesFinalProofs,
    /// Never answers a request for a blob.
    LosesBlobs,
    /// Changes the last byte of every answer.
    Garbles,
    /// Changes the last byte of every final proof, and gives the digest of that.
    GarblesFinalProofs,
    /// Has every payment to the third account go to another.
    Embezzles,
    /// Says at once that it holds every final proof, and hands out a false one.
    Counterfeits,
    /// Its answers share the asker's line of 10 kB a second.
    Trickles,
}

pub(crate) type Log = Vec<(LeaseTime, Vec<Event>)>;
type Network = Arc<Mutex<BTreeMap<Address, (Arc<Storage>, Conduct)>>>;

pub(crate) struct World {
    pub(crate) disks: Vec<MemoryDisk>,
    /// The history store with which a node starts, if it has one.
    pub(crate) stores: BTreeMap<usize, HistoryStore>,
    /// The proof systems with which a node starts.
    pub(crate) systems: Systems,
    network: Network,
    upkeeps: BTreeMap<usize, JoinHandle<DiskFailure>>,
    pub(crate) log: Log,
    /// Nothing while the nodes are out of service.
    needed: Arc<Mutex<Option<Vec<Blob>>>>,
    began: Instant,
}

impl World {
    pub(crate) async fn of(nodes: usize) -> Self {
        let mut world = Self::stopped(nodes);
        for node in 0..nodes {
            world.start(node).await;
        }
        world
    }

    pub(crate) fn stopped(nodes: usize) -> Self {
        let disks = (0..nodes).map(|_| MemoryDisk::default()).collect();
        let (stores, network, upkeeps, log) = Default::default();
        let needed = Arc::new(Mutex::new(Some(Vec::new())));
        let systems = Systems::default().with(StandIn::default());
        Self { disks, stores, systems, network, upkeeps, log, needed, began: Instant::now() }
    }

    pub(crate) fn node(&self, node: usize) -> Arc<Storage> {
        self.network.lock()[&address(node)].0.clone()
    }

    pub(crate) async fn start(&mut self, node: usize) {
        self.start_on(node, self.disks[node].open()).await;
    }

    pub(crate) async fn start_on(&mut self, node: usize, disk: Disk) {
        self.try_start_on(node, disk).await.expect("the disk works");
    }

    pub(crate) async fn try_start_on(
        &mut self,
        node: usize,
        disk: Disk,
    ) -> Result<(), DiskFailure> {
        let settings =
            Settings { systems: self.systems.clone(), retention: Span::seconds(RETENTION) };
        let others = (0..self.disks.len()).filter(|other| *other != node).map(address).collect();
        let link =
            Arc::new(Link { network: self.network.clone(), others, line: Default::default() });
        let disk = Disk { history_store: self.stores.get(&node).cloned(), ..disk };
        let opened = Storage::open(disk, settings, link, ThreadPool::inline()).await;
        let (storage, upkeep) = opened?;
        let (needed, began) = (self.needed.clone(), self.began);
        let needs = move || {
            Some(Needs {
                now: time_since(began),
                blobs: needed.lock().clone()?,
                ..Needs::default()
            })
        };
        self.upkeeps.insert(node, tokio::spawn(upkeep.run(needs)));
        self.network.lock().insert(address(node), (storage, Conduct::Answers));
        Ok(())
    }

    pub(crate) async fn cut_power(&mut self, node: usize) {
        self.network.lock().remove(&address(node));
        if let Some(upkeep) = self.upkeeps.remove(&node) {
            upkeep.abort();
            let _cancelled = upkeep.await;
        }
        self.disks[node].with(Platter::cut_power);
    }

    /// Cuts the power, and comes back by replaying the whole log.
    pub(crate) async fn restart(&mut self, node: usize) {
        self.cut_power(node).await;
        self.start(node).await;
        (0..self.log.len()).for_each(|index| self.record(&self.node(node), index));
    }

    /// Comes back with an empty disk and a peer's snapshot.
    pub(crate) async fn wipe(&mut self, node: usize) {
        self.cut_power(node).await;
        self.disks[node] = MemoryDisk::default();
        self.start(node).await;
        self.install_snapshot(node);
    }

    pub(crate) fn install_snapshot(&self, node: usize) {
        let after = |head: Head, index| head.after(index as u64, self.chapter(index));
        let head = (0..self.log.len()).fold(Head::default(), after);
        let last = self.log.len().saturating_sub(1) as u64;
        self.node(node).skip_to(last, time_since(self.began), head);
    }

    /// Applies the whole log, and leaves to repair what the node's history lacks of it.
    pub(crate) fn replay_without_space(&self, node: usize) {
        for (index, (time, _)) in self.log.iter().enumerate() {
            self.node(node).leave_out(index as u64, *time, self.chapter(index));
        }
    }

    pub(crate) async fn failure(&mut self, node: usize) -> String {
        let upkeep = self.upkeeps.remove(&node).expect("it was started");
        upkeep.await.expect("it does not panic").to_string()
    }

    pub(crate) fn set_conduct(&self, nodes: &[usize], conduct: Conduct) {
        for node in nodes {
            self.network.lock().entry(address(*node)).and_modify(|node| node.1 = conduct);
        }
    }

    /// Commits one log entry, which every running node applies.
    pub(crate) fn commit(&mut self, events: Vec<Event>) {
        self.log.push((time_since(self.began), events));
        for (storage, _) in self.network.lock().values() {
            self.record(storage, self.log.len() - 1);
        }
    }

    pub(crate) fn running(&self) -> Vec<usize> {
        self.upkeeps.keys().copied().collect()
    }

    pub(crate) fn entries(&self) -> usize {
        self.log.len()
    }

    /// Keeps only the first `entries` of the log, as a restore of every node from a backup does.
    pub(crate) fn roll_back(&mut self, entries: usize) {
        self.log.truncate(entries);
    }

    fn record(&self, storage: &Storage, index: usize) {
        storage.record(index as u64, self.log[index].0, self.chapter(index));
    }

    fn chapter(&self, index: usize) -> Chapter {
        let mut chapter = Chapter::default();
        self.log[index].1.iter().for_each(|event| chapter.note(event, &COMMAND));
        chapter
    }

    /// Stores bytes on some nodes, as vetting does.
    pub(crate) async fn vet(&self, nodes: &[usize], bytes: &Bytes) -> Blob {
        let expiry = time_since(self.began) + Span::seconds(VERDICT_LIFETIME);
        for node in nodes {
            self.node(*node).put(Content::new(bytes.clone()), expiry).await.expect("it is running");
        }
        Blob::of(bytes)
    }

    pub(crate) fn need(&self, blobs: &[Blob]) {
        *self.needed.lock() = Some(blobs.to_vec());
    }

    /// Until the next call of [`World::need`].
    pub(crate) fn leave_service(&self) {
        *self.needed.lock() = None;
    }

    pub(crate) async fn until_whole(&self, node: usize) {
        while_not(|| self.node(node).health().is_whole()).await;
    }

    pub(crate) fn blob_bytes(&self, node: usize) -> usize {
        self.disks[node].with(|disk| disk.segment_bytes())
    }
}

pub(crate) async fn wait(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

pub(crate) async fn while_not(condition: impl Fn() -> bool) {
    let give_up_at = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < give_up_at, "it never happened");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub(crate) fn address(number: usize) -> Address {
    Address::from([number as u8; 20])
}

fn time_since(began: Instant) -> LeaseTime {
    LeaseTime(0) + began.elapsed().into()
}

struct Link {
    network: Network,
    others: Vec<Address>,
    line: tokio::sync::Mutex<()>,
}

#[async_trait]
impl Peers for Link {
    fn others(&self) -> Vec<Address> {
        self.others.clone()
    }

    async fn is_there(&self, peer: Address) -> bool {
        let conduct = self.network.lock().get(&peer).map(|(_, conduct)| *conduct);
        match conduct {
            Some(Conduct::Frozen) => pending().await,
            Some(Conduct::Unreachable) | None => false,
            Some(_) => true,
        }
    }

    async fn ask(&self, peer: Address, request: Bytes) -> Option<Bytes> {
        let (storage, conduct) = self.network.lock().get(&peer)?.clone();
        match conduct {
            Conduct::Answers => Some(storage.answer_peer(request).await),
            Conduct::Trickles => {
                let answer = storage.answer_peer(request).await;
                for packet in answer.chunks(1_000) {
                    let _turn = self.line.lock().await;
                    tokio::time::sleep(Duration::from_micros(100) * packet.len() as u32).await;
                }
                Some(answer)
            }
            Conduct::Unreachable => None,
            Conduct::Frozen => pending().await,
            // By the number of the request: for the whole, or for a piece.
            Conduct::LosesFinalProofs if matches!(request[0], 1 | 12) => pending().await,
            Conduct::LosesBlobs if matches!(request[0], 0 | 11) => pending().await,
            Conduct::Embezzles => {
                let mut answer = storage.answer_peer(request).await.to_vec();
                while let Some(place) = answer.windows(20).position(|it| it == address(2).0) {
                    answer[place..place + 20].copy_from_slice(&address(7).0);
                }
                Some(answer.into())
            }
            Conduct::Counterfeits => {
                let (proof, digest) = (COMMAND, Digest::of(&COMMAND));
                // By the number of the request: an artifact, the holdings, or one artifact's digest.
                let answer = match request[0] {
                    1 => postcard::to_stdvec(&Some(proof)),
                    2 => postcard::to_stdvec(&Some(vec![Some(digest)])),
                    5 => postcard::to_stdvec(&Some(digest)),
                    _ => return Some(storage.answer_peer(request).await),
                };
                Some(answer.ok()?.into())
            }
            Conduct::GarblesFinalProofs if matches!(request[0], 1 | 5) => {
                let answer = storage.answer_peer([&[1], &request[1..]].concat().into()).await;
                let mut proof = postcard::from_bytes::<Option<Vec<u8>>>(&answer).ok()??;
                *proof.last_mut()? ^= 2;
                let answer = match request[0] {
                    1 => postcard::to_stdvec(&Some(proof)),
                    _ => postcard::to_stdvec(&Some(Digest::of(&proof))),
                };
                Some(answer.ok()?.into())
            }
            Conduct::LosesFinalProofs | Conduct::LosesBlobs | Conduct::GarblesFinalProofs => {
                Some(storage.answer_peer(request).await)
            }
            Conduct::Garbles => {
                let mut answer = storage.answer_peer(request).await.to_vec();
                *answer.last_mut()? ^= 2;
                Some(answer.into())
            }
        }
    }
}
