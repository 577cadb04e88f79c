//! How fast one node's storage is on this machine's disk, and how much it writes.
//!
//! Run it with `cargo bench -p coppice-coordinator --bench storage`.

use std::{
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::{
    machine::{Disk, ThreadPool},
    storage::{Chapter, Content, Peers, Settings, Storage},
};
use coppice_market::{
    Amount, Blob, Entry, Event, LeaseId, LeaseOutcome, LeaseRecord, LeaseTime, Pot, Reason, Span,
    Term, Timestamp,
};
use coppice_proof::{Address, BatchId, JobId, Position, Sequence, Systems};
use futures::{StreamExt, stream};
use nix::sys::resource::{UsageWho, getrusage};
use tokio::task::JoinHandle;

/// Each blob's length, how many there are, and how many are put at once.
const LOADS: [(usize, usize, usize); 3] =
    [(320, 100_000, 256), (250_000, 2_000, 32), (6_000_000, 80, 4)];
const JOBS: u64 = 500_000;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    for (length, count, at_once) in LOADS {
        println!("{count} blobs of {length} bytes, {at_once} at once");
        let contents: Vec<_> =
            (0..count).map(|seed| Content::new(noise(seed as u64, length))).collect();
        blobs(&contents, at_once).await?;
    }
    for jobs_per_entry in [1, 20] {
        println!("history of {JOBS} jobs, {jobs_per_entry} to a log entry");
        history(jobs_per_entry).await?;
    }
    Ok(())
}

async fn blobs(contents: &[Content], at_once: usize) -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let disk = Disk::open(folder.path())?;
    let (storage, upkeep) = open(disk.clone()).await?;
    let meter = Meter::start()?;
    let puts = stream::iter(contents).map(|content| storage.put(content.clone(), LeaseTime(0)));
    anyhow::ensure!(puts.buffer_unordered(at_once).all(async |put| put.is_ok()).await);
    meter.report("put", contents.len())?;

    upkeep.abort();
    let began = Instant::now();
    let (storage, _upkeep) = open(disk).await?;
    println!("  reopen: {:.0?}", began.elapsed());
    let meter = Meter::start()?;
    for content in contents {
        let middle = content.bytes().len() / 2;
        storage.read_range(content.blob(), middle..middle + 23_000).await?;
    }
    meter.report("read 23 kB, one at a time", contents.len())
}

async fn history(jobs_per_entry: u64) -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let (storage, _upkeep) = open(Disk::open(folder.path())?).await?;
    let meter = Meter::start()?;
    for index in 0..JOBS / jobs_per_entry {
        let mut chapter = Chapter::default();
        let jobs = index * jobs_per_entry..(index + 1) * jobs_per_entry;
        jobs.flat_map(won).for_each(|event| chapter.note(&event, &Bytes::new()));
        storage.room().await?;
        storage.record(index, LeaseTime::default(), chapter);
    }
    storage.flush().await?;
    meter.report("record", JOBS as usize)?;
    println!(
        "  in tables: {} bytes a job",
        size_of(&folder.path().join("history/keyspaces"))? / JOBS
    );

    let (meter, mut read) = (Meter::start()?, 0);
    while read < JOBS as usize / 5 {
        read += storage.ledger(read as u64, None, 1000).await?.len();
    }
    meter.report("read the ledger", read)
}

/// What winning a job adds to history, with 600 provers taking turns.
fn won(number: u64) -> [Event; 2] {
    let batch = BatchId::new("kestrel".parse().expect("a name"), Sequence(number / 511));
    let position = Position::leaf((number % 511) as u16);
    let lease = LeaseId { job: JobId { batch, position }, attempt: 0 };
    let prover = Address::from(<[u8; 20]>::try_from(&*noise(number % 600, 20)).expect("20 bytes"));
    let (reward, at) = (Amount(6_000), LeaseTime(number));
    let entry = Entry {
        corrected_time: None,
        serial: number,
        time: Timestamp(1_800_000_000_000 + number),
        from: Pot::Escrow(batch),
        to: Pot::Balance(prover),
        amount: reward,
        reason: Reason::Reward(lease),
    };
    let record = LeaseRecord {
        height: 0,
        children: None,
        machine: None,
        lease,
        prover,
        offered_at: at,
        term: Some(Term { claimed_at: at + Span(5), expires_at: at + Span(30_000) }),
        ended_at: at + Span(6_000),
        outcome: LeaseOutcome::Won { reward },
        proof: Some(Blob::of(&number.to_le_bytes())),
    };
    [Event::Entry(entry), Event::Ended(Box::new(record))]
}

struct Meter {
    began: Instant,
    cpu: Duration,
    written: u64,
}

impl Meter {
    fn start() -> anyhow::Result<Self> {
        let usage = getrusage(UsageWho::RUSAGE_SELF)?;
        let cpu = usage.user_time() + usage.system_time();
        let cpu = Duration::new(cpu.tv_sec() as u64, cpu.tv_usec() as u32 * 1000);
        Ok(Self { began: Instant::now(), cpu, written: usage.block_writes() as u64 * 512 })
    }

    fn report(self, what: &str, count: usize) -> anyhow::Result<()> {
        let (end, count) = (Self::start()?, count as f64);
        let rate = count / (end.began - self.began).as_secs_f64();
        let (cpu, written) =
            ((end.cpu - self.cpu).div_f64(count), (end.written - self.written) as f64 / count);
        println!(
            "  {what}: {rate:.0} a second; each {cpu:.1?} of CPU and {written:.0} bytes written"
        );
        Ok(())
    }
}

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

async fn open(disk: Disk) -> anyhow::Result<(Arc<Storage>, JoinHandle<impl Sized>)> {
    let settings = Settings { systems: Systems::default(), retention: Span::ZERO };
    let (storage, upkeep) =
        Storage::open(disk, settings, Arc::new(Alone), ThreadPool::inline()).await?;
    Ok((storage, tokio::spawn(upkeep.run(|| None))))
}

fn noise(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

fn size_of(path: &Path) -> anyhow::Result<u64> {
    if !path.is_dir() {
        // Compaction may have removed it since it was listed.
        return Ok(fs::metadata(path).map_or(0, |file| file.len()));
    }
    fs::read_dir(path)?.map(|entry| size_of(&entry?.path())).sum()
}
