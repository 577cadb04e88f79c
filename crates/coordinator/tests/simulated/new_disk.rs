//! A daemon on a slow line is restarted under a lease, and has lost the inputs with its disk.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::*;
use coppice_proof::{SystemName, Transactions};
use coppice_protocol::{AttemptsQuery, Key};
use coppice_prover::{Caution, Config, Daemon, GaveUp, HonestWorker, Job, Worker};
use coppice_testbed::{Lie, eventually};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::daemon::{Line, stage_with_a_stake, submit_to};
use crate::stage::{Stage, batch_of};

/// 100 kB a second.
const BYTE_TIME: Duration = Duration::from_micros(10);

/// Takes so much longer over each job, once it has the inputs.
struct Slow(HonestWorker, Duration);

#[async_trait]
impl Worker for Slow {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        job.inputs().await?;
        sleep(self.1).await;
        self.0.prove(job).await
    }
}

#[derive(Clone, Copy)]
struct Machine {
    slots: u32,
    byte_time: Duration,
    proving: Duration,
}

const ONE_SLOT: Machine = Machine { slots: 1, byte_time: BYTE_TIME, proving: Duration::ZERO };

impl Machine {
    fn run(self, stage: &Stage, line: Line, folder: &Path) -> AbortOnDropHandle<()> {
        let stock = HonestWorker::new(stage.nodes[0].genesis().systems()).inline();
        let signer = Signer::new(line.client(), Key::from_seed(b"prover"));
        let config = Config { slots: self.slots, stake_target: None };
        let daemon = Daemon::new(signer, Arc::new(Slow(stock, self.proving)), config);
        let daemon = daemon.with_caution(Caution::default()).keeping_inputs_in(folder.into());
        AbortOnDropHandle::new(tokio::spawn(async {
            daemon.run(CancellationToken::new()).await.unwrap()
        }))
    }

    /// Kills the daemon once it has a lease in each slot. The next run must win those very leases.
    async fn wins_after_a_restart(self, depth: u8, data: Bytes, folders: [&Path; 2]) {
        let (stage, address) = stage_with_a_stake().await;
        let (reads, line) = (&stage.nodes[0].reads, || Line::to(&stage, self.byte_time));
        let first = self.run(&stage, line().with_liars(Lie::SwallowsProofs), folders[0]);
        submit_to(&stage, "heron", (depth, 1_000), data).await;
        let leases = eventually("a lease in each slot", async || {
            let mut open = reads.prover(address).await.ok()?.assignments;
            open.retain(|it| it.expires_at.is_some());
            (open.len() == self.slots as usize).then_some(open)
        })
        .await;
        drop(first);

        let _second = self.run(&stage, line(), folders[1]);
        let client = Line::to(&stage, Duration::ZERO).client();
        for Assignment { lease, .. } in leases {
            let query = AttemptsQuery { job: lease.job, from: lease.attempt };
            let outcome = loop {
                let page = client.attempts(query).await.unwrap();
                if let Some(record) = page.ended.iter().find(|it| it.lease == lease) {
                    break record.outcome;
                }
                sleep(Duration::from_secs(1)).await;
            };
            assert!(matches!(outcome, LeaseOutcome::Won { .. }), "its lease ran out: {outcome:?}");
        }
    }

    async fn wins_on_a_new_disk(self, depth: u8, data: Bytes) {
        let disks = [(); 2].map(|()| tempfile::tempdir().unwrap());
        self.wins_after_a_restart(depth, data, [disks[0].path(), disks[1].path()]).await;
    }
}

/// The leaf takes 30 s to fetch, and its first offer allows 23 s.
#[tokio::test(start_paused = true)]
async fn a_daemon_that_is_restarted_on_a_new_disk_still_wins_its_lease() {
    ONE_SLOT.wins_on_a_new_disk(0, batch_of(3_000_000, 1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_daemon_on_the_slowest_line_wins_its_lease_on_a_new_disk() {
    let machine = Machine { byte_time: Duration::from_micros(60), ..ONE_SLOT };
    machine.wins_on_a_new_disk(0, batch_of(600_000, 1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_cannot_write_its_disk_wins_its_lease_after_a_restart() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let folder = file.path().join("inputs");
    ONE_SLOT.wins_after_a_restart(0, batch_of(3_000_000, 1), [&folder, &folder]).await;
}

#[tokio::test(start_paused = true)]
async fn a_daemon_with_several_large_leases_wins_them_all_on_a_new_disk() {
    let leaves = Transactions::new((0..4).map(|fill| vec![fill; 700_000])).unwrap();
    let machine = Machine { slots: 4, proving: Duration::from_secs(3), ..ONE_SLOT };
    machine.wins_on_a_new_disk(2, leaves.bytes().clone()).await;
}
