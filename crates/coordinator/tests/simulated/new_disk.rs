//! A daemon on a slow line is restarted under a lease, and has lost the inputs with its disk.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{Operator, Signer};
use coppice_market::*;
use coppice_proof::{
    Capabilities, Depth, GuestProgram, Settings, StandInSettings, SystemName, Work,
};
use coppice_protocol::{AttemptsQuery, Key, SignedRequest};
use coppice_prover::{Caution, Config, Daemon, Executor, GaveUp, HonestExecutor, Job};
use coppice_testbed::{Lie, Road, eventually};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::daemon::{Line, stage_with_a_stake, submit_to};
use crate::stage::{Stage, batch_of, first_batch, transactions};

/// 100 kB a second.
const BYTE_TIME: Duration = Duration::from_micros(10);

/// Takes so much longer over each job, once it has the inputs.
struct Slow(HonestExecutor, Duration);

#[async_trait]
impl Executor for Slow {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    fn capabilities(&self) -> Capabilities {
        Capabilities::PROGRAMS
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
    first_line: fn(&Stage, Duration) -> Line,
}

const ONE_SLOT: Machine = Machine {
    slots: 1,
    byte_time: BYTE_TIME,
    proving: Duration::from_secs(1),
    first_line: Line::to,
};

impl Machine {
    fn run(self, stage: &Stage, line: Line, folder: &Path) -> AbortOnDropHandle<()> {
        let stock = HonestExecutor::new(stage.nodes[0].genesis().systems()).inline();
        let signer = Signer::new(line.client(), Key::from_seed(b"prover"));
        let config = Config { slots: self.slots, stake_target: None };
        let daemon = Daemon::new(signer, Arc::new(Slow(stock, self.proving)), config);
        let daemon = daemon.with_caution(Caution::default()).keeping_inputs_in(folder.into());
        AbortOnDropHandle::new(tokio::spawn(async {
            daemon.run(CancellationToken::new()).await.unwrap()
        }))
    }

    /// Submits leaves of so many bytes, each followed by a pause of so many seconds. Kills the daemon
    /// once it has claimed them all. Gives the ends of the very leases that it still held.
    async fn restart(
        self,
        leaves: &[(u64, u64)],
        folders: [&Path; 2],
        second_line: fn(&Stage, Duration) -> Line,
    ) -> Vec<LeaseOutcome> {
        let (stage, address) = stage_with_a_stake().await;
        let reads = &stage.nodes[0].reads;
        let first = self.run(&stage, (self.first_line)(&stage, self.byte_time), folders[0]);
        let submit = async {
            for (&(bytes, pause), rollup) in leaves.iter().zip(["heron", "egret", "ibis"]) {
                submit_to(&stage, rollup, (0, 1_000), batch_of(bytes, 1)).await;
                sleep(Duration::from_secs(pause)).await;
            }
        };
        let claims = eventually("a claim of each leaf", async || {
            let ProverView { mut assignments, tally, .. } = reads.prover(address).await.ok()?;
            assignments.retain(|it| it.expires_at.is_some());
            (assignments.len() + tally.won as usize == leaves.len()).then_some(assignments)
        });
        let ((), leases) = tokio::join!(submit, claims);
        assert!(!leases.is_empty(), "it was too quick to be killed under a lease");
        drop(first);

        let _second = self.run(&stage, second_line(&stage, self.byte_time), folders[1]);
        let (client, mut outcomes) = (Line::to(&stage, Duration::ZERO).client(), Vec::new());
        for Assignment { lease, .. } in leases {
            let query = AttemptsQuery { job: lease.job, from: lease.attempt };
            outcomes.push(loop {
                let page = client.attempts(query).await.unwrap();
                if let Some(record) = page.ended.iter().find(|it| it.lease == lease) {
                    break record.outcome;
                }
                sleep(Duration::from_secs(1)).await;
            });
        }
        if are_all_won(&outcomes) {
            sleep(Duration::from_secs(20)).await;
            assert_eq!(std::fs::read_dir(folders[1]).map_or(0, Iterator::count), 0, "inputs stay");
        }
        outcomes
    }

    async fn on_a_new_disk(
        self,
        leaves: &[(u64, u64)],
        second_line: fn(&Stage, Duration) -> Line,
    ) -> Vec<LeaseOutcome> {
        let disks = [(); 2].map(|()| tempfile::tempdir().unwrap());
        self.restart(leaves, [disks[0].path(), disks[1].path()], second_line).await
    }

    async fn wins_on_a_new_disk(self, leaves: &[(u64, u64)]) {
        assert_all_won(&self.on_a_new_disk(leaves, Line::to).await);
    }
}

fn are_all_won(outcomes: &[LeaseOutcome]) -> bool {
    outcomes.iter().all(|outcome| matches!(outcome, LeaseOutcome::Won { .. }))
}

fn assert_all_won(outcomes: &[LeaseOutcome]) {
    assert!(are_all_won(outcomes), "its lease ran out: {outcomes:?}");
}

/// It takes 30 s to fetch, and its first offer allows 23 s.
const LARGE_LEAF: &[(u64, u64)] = &[(3_000_000, 0)];

#[tokio::test(start_paused = true)]
async fn a_daemon_that_is_restarted_on_a_new_disk_still_wins_its_lease() {
    ONE_SLOT.wins_on_a_new_disk(LARGE_LEAF).await;
}

#[tokio::test(start_paused = true)]
async fn a_daemon_on_the_slowest_line_wins_its_lease_on_a_new_disk() {
    let machine = Machine { byte_time: Duration::from_micros(60), ..ONE_SLOT };
    machine.wins_on_a_new_disk(&[(600_000, 0)]).await;
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_cannot_write_its_disk_wins_its_lease_after_a_restart() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let folder = file.path().join("inputs");
    assert_all_won(&ONE_SLOT.restart(LARGE_LEAF, [&folder, &folder], Line::to).await);
}

/// Each lease has time to fetch its own inputs again, but the first has none for both.
#[tokio::test(start_paused = true)]
async fn a_daemon_holds_no_more_leases_than_it_could_win_on_a_new_disk() {
    let machine = Machine { slots: 4, proving: Duration::from_secs(6), ..ONE_SLOT };
    machine.wins_on_a_new_disk(&[(800_000, 8), (500_000, 0)]).await;
}

/// Each leaf needs extra time, and its inputs come while another's lease runs.
#[tokio::test(start_paused = true)]
async fn a_daemon_with_several_large_leases_wins_them_all_on_a_new_disk() {
    let machine = Machine { slots: 4, proving: Duration::from_secs(6), ..ONE_SLOT };
    machine.wins_on_a_new_disk(&[(1_000_000, 0), (1_000_000, 0), (700_000, 0)]).await;
}

/// One false copy fits in the time that is kept for the restart.
#[tokio::test(start_paused = true)]
async fn false_inputs_after_a_restart_on_a_new_disk_cost_no_bond() {
    let with_a_liar = |stage: &Stage, byte_time| {
        Line::to(stage, byte_time).with_a_liar(Lie::Inputs(3_000_000), Road::Stream)
    };
    assert_all_won(&ONE_SLOT.on_a_new_disk(LARGE_LEAF, with_a_liar).await);
}

/// A limit: the market cannot tell this from a stall. The bond waits, and is lost to a quick rival.
#[tokio::test(start_paused = true)]
async fn a_line_that_slows_down_after_a_restart_on_a_new_disk_loses_the_lease() {
    let slower = |stage: &Stage, byte_time| Line::to(stage, byte_time * 4);
    let outcomes = ONE_SLOT.on_a_new_disk(&[(800_000, 0)], slower).await;
    assert!(
        matches!(outcomes[..], [LeaseOutcome::Expired { .. } | LeaseOutcome::GivenBack]),
        "{outcomes:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_swallows_a_renewal_and_a_pass_costs_no_bond_on_a_new_disk() {
    static KEPT: parking_lot::Mutex<Vec<SignedRequest>> = parking_lot::Mutex::new(Vec::new());
    let first_line = |stage: &Stage, byte_time| {
        let line = Line::to(stage, byte_time).with_a_liar(Lie::SwallowsRenewals, Road::Calls);
        line.with_a_liar(Lie::KeepsGiveBacks(&KEPT), Road::Calls)
    };
    Machine { first_line, ..ONE_SLOT }.wins_on_a_new_disk(LARGE_LEAF).await;
}

/// The program takes 40 s to fetch. The run that claims has fetched it, or has found it on its disk.
#[tokio::test(start_paused = true)]
async fn a_daemon_on_a_new_disk_has_the_time_to_fetch_its_program_again() {
    let (stage, address) = stage_with_a_stake().await;
    let (program, reads) = (GuestProgram::new(vec![7; 4_000_000].into()), &stage.nodes[0].reads);
    let mut profile = StandInSettings::new(Work(1_000), Work(500)).profile(Depth::new(0).unwrap());
    profile.settings = Settings::with_program(program.blob(), profile.settings.own()).unwrap();
    let usual = reads.rollup(first_batch().rollup).await.unwrap().registration;
    let terms = Registration { name: "heron".parse().unwrap(), profile, ..usual };
    let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), stage.operator.clone());
    let mut operator = Operator::register_with_program(signer, terms, &program).await.unwrap();

    let disks = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let run = |disk: usize| ONE_SLOT.run(&stage, Line::to(&stage, BYTE_TIME), disks[disk].path());
    for disk in [0, 1] {
        let claimant = run(disk);
        operator.submit(&transactions()).await.unwrap();
        let Assignment { lease, .. } = eventually("a claim", async || {
            let open = reads.prover(address).await.ok()?.assignments;
            open.into_iter().find(|it| it.expires_at.is_some())
        })
        .await;
        drop(claimant);
        let _heir = run(disk + 1);
        let outcome = eventually("its end", async || {
            let page = reads.attempts(AttemptsQuery { job: lease.job, from: lease.attempt }).await;
            Some(page.ok()?.ended.iter().find(|it| it.lease == lease)?.outcome)
        });
        assert_all_won(&[outcome.await]);
    }
}
