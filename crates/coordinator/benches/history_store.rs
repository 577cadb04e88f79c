//! One node's disk, memory and recovery from a wipe, as its history grows far beyond the local bound.
//!
//! It runs storage alone, on real files and a real S3 server, with made-up batches of 511 jobs:
//!
//! ```sh
//! cargo bench -p coppice-coordinator --bench history_store -- HISTORY_GB BOUND_GB SERVER_FOLDER [late]
//! ```
//!
//! With `late` the node is given its store only once all of that history is on its disk.

use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{env, fs, path::Path};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::machine::{Disk, ThreadPool, disk::DiskFailure, disk::HistoryStore};
use coppice_coordinator::storage::{Chapter, Needs, Peers, Settings, Storage};
use coppice_market::{
    AcceptedProof, Admission, Amount, BatchChange, BatchRecord, Blob, Entry, Event, Finality,
    LeaseId, LeaseOutcome, LeaseRecord, LeaseTime, Pot, ProvedBatch, Reason, RollupEvent, Span,
    Term, Timestamp,
};
use coppice_proof::{
    Address, BatchId, Depth, Digest, JobId, ProofId, ProofSystem, Sequence, StandIn,
    StandInSettings, State, Systems, Work,
};
use coppice_protocol::codec::{decode, encode};
use coppice_protocol::{Key, NetworkId};
use coppice_testbed::{S3Server, eventually};
use tokio::{task::JoinHandle, time::sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROLLUPS: u64 = 100;
const PROVERS: u64 = 1_000;
const JOBS: u64 = 511;
const JOBS_PER_ENTRY: usize = 20;
/// What a batch takes in the store, as measured. It paces the load, so a lower value builds up a backlog.
const BATCH_BYTES: u64 = 335_000;
/// The peer has the last so many batches, which is more than are ever in no volume.
const PEER_BATCHES: u64 = 320;
const POLL: Duration = Duration::from_millis(10);

fn main() -> Result<()> {
    coppice_admission::Threads::new("heavy", 2)?.handle().block_on(measure())
}

async fn measure() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1).filter(|it| it != "--bench"));
    let [gigabytes, bound, server_folder, late @ ..] = &arguments[..] else { return Ok(()) };
    let batches = gigabytes.parse::<u64>()? * 1_000_000_000 / BATCH_BYTES;
    let local_bytes = bound.parse::<u64>()? * 1_000_000_000;
    let server = S3Server::start(server_folder.as_ref()).await.context("install SeaweedFS")?;
    let objects = server.config(local_bytes).client().map_err(anyhow::Error::msg)?;
    let (key, network) = (Key::random(), NetworkId(Digest::ZERO));
    let (place, bucket) = Default::default();
    let store = HistoryStore { objects, place, bucket, local_bytes, key, network };
    let (folder, peer_folder) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let (peaks, link) = (watch_peaks(folder.path()), Arc::new(Peer::default()));

    let (began, mut index) = (Instant::now(), 0);
    let mut node = Node::open(folder.path(), late.is_empty().then(|| store.clone()), &link).await?;
    for number in 0..batches - PEER_BATCHES {
        add_batch(&[&node.storage], number, &mut index).await?;
        if (number + 1) % (batches / 10) == 0 {
            let [disk, memory] = peaks.each_ref().map(|peak| peak.swap(0, Relaxed) / 1_000_000);
            println!(
                "{:.0?}, batch {number}: peaks of {disk} MB on disk, {memory} in memory",
                began.elapsed()
            );
        }
    }
    if !late.is_empty() {
        let head = node.storage.head();
        node.stop().await?;
        node = Node::open(folder.path(), Some(store.clone()), &link).await?;
        node.storage.skip_to(index - 1, LeaseTime(0), head);
    }
    let peer = Node::open(peer_folder.path(), None, &Arc::default()).await?;
    peer.storage.skip_to(index - 1, LeaseTime(0), node.storage.head());
    for number in batches - PEER_BATCHES..batches {
        add_batch(&[&node.storage, &peer.storage], number, &mut index).await?;
    }
    sleep(Duration::from_secs(30)).await;
    let [peak, disk] = [peaks[0].load(Relaxed), blocks(folder.path())].map(|it| it / 1_000_000);
    println!("{:.0?}: {disk} MB on disk, after a peak of {peak}", began.elapsed());
    println!("{:?}", node.storage.history_store());

    _ = link.0.set(peer.storage.clone());
    for _ in 0..5 {
        node.stop().await?;
        drop(eventually("the table", async || Disk::open(folder.path()).ok()).await);
        fs::remove_dir_all(folder.path().join("history"))?;
        let began = Instant::now();
        node = Node::open(folder.path(), Some(store.clone()), &link).await?;
        node.storage.skip_to(index - 1, LeaseTime(0), peer.storage.head());
        while !node.storage.health().is_whole() {
            sleep(POLL).await;
        }
        println!("wiped, and whole after {:.2?}", began.elapsed());
    }
    read_samples(&node.storage, batches).await
}

async fn read_samples(storage: &Storage, batches: u64) -> Result<()> {
    let began = Instant::now();
    for number in (0..1_000).map(|sample| sample * 7_919 % batches) {
        let (batch, from) = (batch_id(number), number * JOBS);
        ensure!(storage.final_proof(batch).await? == Some(final_proof(batch)), "a wrong proof");
        let serials = storage.ledger(from, None, 500).await?.into_iter().map(|it| it.serial);
        ensure!(serials.eq(from..from + 500), "a wrong page");
    }
    println!("a final proof and 500 entries, from anywhere: {:.1?}", began.elapsed() / 1_000);
    Ok(())
}

struct Node {
    storage: Arc<Storage>,
    upkeep: JoinHandle<DiskFailure>,
}

impl Node {
    async fn open(folder: &Path, store: Option<HistoryStore>, peer: &Arc<Peer>) -> Result<Node> {
        // The threads of an earlier table may not have let go of its files yet.
        let disk = eventually("the table", async || Disk::open(folder).ok()).await;
        let disk = Disk { history_store: store, ..disk };
        let systems = Systems::default().with(StandIn::default());
        let (settings, pool) =
            (Settings { systems, retention: Span::ZERO }, ThreadPool::pool("check", 2)?);
        let (storage, upkeep) = Storage::open(disk, settings, peer.clone(), pool).await?;
        Ok(Node { storage, upkeep: tokio::spawn(upkeep.run(|| Some(Needs::default()))) })
    }

    async fn stop(self) -> Result<()> {
        self.storage.flush().await?;
        self.upkeep.abort();
        Ok(())
    }
}

/// Holds every final proof, and passes other requests on to its storage, once it has one.
#[derive(Default)]
struct Peer(OnceLock<Arc<Storage>>);

#[async_trait]
impl Peers for Peer {
    fn others(&self) -> Vec<Address> {
        vec![Address::from([1; 20])]
    }

    /// By the number of the request: an artifact, the holdings, or one artifact's digest.
    async fn ask(&self, _: Address, request: Bytes) -> Option<Bytes> {
        Some(match request.first() {
            Some(1) => encode(&Some(final_proof(decode(&request[2..])?))),
            Some(2) => encode(&Some(vec![Some(Digest::ZERO); 256])),
            Some(5) | None => encode(&Some(Digest::ZERO)),
            _ => self.0.get()?.answer_peer(request).await,
        })
    }
}

/// Records a batch, no faster than the first of the `nodes` moves history to its store.
async fn add_batch(nodes: &[&Storage], number: u64, index: &mut u64) -> Result<()> {
    let due = number.saturating_sub(PEER_BATCHES / 2) * BATCH_BYTES;
    while nodes[0].history_store().is_some_and(|store| store.stored_bytes < due) {
        sleep(POLL).await;
    }
    for events in events_of(number).chunks(2 * JOBS_PER_ENTRY) {
        let mut chapter = Chapter::default();
        events.iter().for_each(|event| chapter.note(event, &Bytes::new()));
        for node in nodes {
            node.record(*index, LeaseTime(0), chapter.clone());
            node.room().await?;
        }
        *index += 1;
    }
    Ok(())
}

fn batch_id(number: u64) -> BatchId {
    let rollup = format!("rollup-{}", number % ROLLUPS).parse().expect("it is a name");
    BatchId::new(rollup, Sequence(number / ROLLUPS))
}

fn final_proof(batch: BatchId) -> Bytes {
    let mut bytes = vec![0; JOBS as usize * StandIn::default().seal_bytes() as usize];
    blake3::Hasher::new().update(&encode(&batch)).finalize_xof().fill(&mut bytes);
    bytes.into()
}

fn events_of(number: u64) -> Vec<Event> {
    let (batch, depth, amount) = (batch_id(number), Depth::DEFAULT, Amount(100));
    let (time, proof) = (Timestamp(1_800_000_000_000 + number), final_proof(batch));
    let (mut events, mut proofs) = (Vec::new(), Vec::new());
    let seals = proof.chunks(proof.len() / JOBS as usize);
    for ((serial, position), seal) in (number * JOBS..).zip(depth.tree().positions()).zip(seals) {
        // A few provers are far busier than the rest.
        let name = Digest::of(&((serial % PROVERS).pow(2) / PROVERS).to_le_bytes());
        let prover = Address::from(*name.0.first_chunk::<20>().expect("a digest is longer"));
        let (lease, blob) =
            (LeaseId { job: JobId { batch, position }, attempt: 0 }, Blob::of(seal));
        let (from, to, reason) = (Pot::Escrow(batch), Pot::Balance(prover), Reason::Reward(lease));
        events.push(Event::Entry(Entry {
            serial,
            time,
            corrected_time: None,
            from,
            to,
            amount,
            reason,
        }));
        let (at, outcome) = (LeaseTime(serial), LeaseOutcome::Won { reward: amount });
        let term = Some(Term { claimed_at: at, expires_at: at + Span(30_000) });
        let (offered_at, ended_at, proof) = (at, at + Span(6_000), Some(blob));
        let ended = LeaseRecord {
            height: 0,
            children: None,
            machine: None,
            lease,
            prover,
            offered_at,
            term,
            ended_at,
            outcome,
            proof,
        };
        events.push(Event::Ended(Box::new(ended)));
        proofs.push(AcceptedProof { prover, id: ProofId(blob.digest), blob });
    }
    let (state, data, fee) = (State(Digest::ZERO), Blob::of(&proof), amount);
    let admission = Admission {
        rewind: None,
        depth,
        tree: depth.tree(),
        batch,
        admitted_at: time,
        deadline: time,
        fee,
        handling_fee: fee,
        start: state,
        end: state,
    };
    let finality = Some(Finality { at: time, refund: fee, root: proofs[0].id });
    let record = BatchRecord {
        abandonment: None,
        failing: None,
        label: None,
        admission,
        data,
        transaction_count: 256,
        sealed_at: time,
        late: false,
        finality,
    };
    let (cursor, change) = (batch.sequence.0, BatchChange::Final);
    let event = RollupEvent { cursor, time, change, batch: record, objection: None };
    let profile = StandInSettings::new(Work(1), Work(1)).profile(depth);
    let proved = ProvedBatch { batch, profile, data, proofs, final_proof: None };
    events.extend([Event::Proved(Box::new(proved)), Event::Rollup(Box::new(event))]);
    events
}

/// The most that `folder` has taken of the disk, and this process of memory.
fn watch_peaks(folder: &Path) -> Arc<[AtomicU64; 2]> {
    let (peaks, folder) = (Arc::<[AtomicU64; 2]>::default(), folder.to_owned());
    let shared = peaks.clone();
    std::thread::spawn(move || {
        loop {
            let statm = fs::read_to_string("/proc/self/statm").unwrap_or_default();
            let pages = statm.split(' ').nth(1).and_then(|it| it.parse::<u64>().ok());
            shared[0].fetch_max(blocks(&folder), Relaxed);
            shared[1].fetch_max(pages.unwrap_or(0) * 4096, Relaxed);
            std::thread::sleep(10 * POLL);
        }
    });
    peaks
}

/// A compaction may remove a file after it was listed.
fn blocks(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| blocks(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.blocks() * 512),
    }
}
