//! Roomy workers make no room for the bytes that only a coordinator's own disk takes.

use std::time::Duration;

use bytes::Bytes;
use coppice_client::{Operator, Signer};
use coppice_market::{Blob, Instruction, Registration, Rules};
use coppice_proof::{
    BatchId, Depth, GuestProgram, Plan, Sequence, Settings, StandInSettings, Work,
};
use coppice_protocol::Key;
use coppice_worker::Threshold;
use tokio::time::{sleep, timeout};

use crate::daemon::Line;
use crate::stage::{
    PROOF_BYTES, SHORT_PROOF_BYTES, Stage, batch_of, first_batch, proof_for, transactions,
};
use crate::worker_host::WorkerHost;
use crate::workers::Farm;

const MIB: u64 = 1 << 20;
/// Three quarters of it lie above the threshold for new work.
const DISK: u64 = 512 * MIB;

/// One coordinator, which has so much `free` for new work, and a worker that has no limit.
async fn cramped(free: u64) -> (Stage, WorkerHost) {
    let stage = Stage::new(1, 0, |_| {}).await;
    stage.disks[0].with(|platter| platter.leave_free(DISK / 4 + free, DISK));
    let host = stage.add_worker(0, "oak").await;
    sleep(Duration::from_secs(5)).await;
    (stage, host)
}

async fn terms(stage: &Stage, proof_bytes: u32, depth: u8) -> Registration {
    let usual = stage.nodes[0].reads.rollup(first_batch().rollup).await.unwrap().registration;
    let settings =
        StandInSettings { proof_bytes, ..StandInSettings::new(Work(1_000), Work(1_000)) };
    let profile = settings.profile(Depth::new(depth).unwrap());
    Registration { name: "heron".parse().unwrap(), profile, backlog_limit: 100, ..usual }
}

/// How many batches of this `data` a new rollup gets in, of at most `most`.
async fn accepted(stage: &Stage, terms: Registration, data: Bytes, most: u64) -> u64 {
    let (key, name) = (Key::from_seed(b"heron"), terms.name);
    stage.open_account(&key, Instruction::Register(terms)).await;
    for sequence in 0..most {
        let batch = BatchId::new(name, Sequence(sequence));
        if let Err(refusal) = stage.submit_as(batch, &key, data.clone()).await {
            assert_eq!(refusal.code.as_str(), "out_of_space");
            return sequence;
        }
    }
    most
}

#[tokio::test(start_paused = true)]
async fn short_proofs_must_fit_the_coordinators_own_disk() {
    let (stage, _host) = cramped(300 * MIB).await;
    let terms = terms(&stage, SHORT_PROOF_BYTES, 10).await;
    let batches = accepted(&stage, terms, transactions().bytes().clone(), 30).await;
    let job_bytes = u64::from(SHORT_PROOF_BYTES) + Rules::MEMO_BYTES_PER_LEASE;
    assert!(
        batches > 0 && batches * 2047 * job_bytes < 150 * MIB,
        "one operator gets half: {batches}"
    );
}

#[tokio::test(start_paused = true)]
async fn long_proofs_need_not() {
    let (stage, _host) = cramped(8 * MIB).await;
    let terms = terms(&stage, 8 * PROOF_BYTES, 5).await;
    assert_eq!(accepted(&stage, terms, transactions().bytes().clone(), 2).await, 2);
}

#[tokio::test(start_paused = true)]
async fn short_witnesses_must_fit_the_coordinators_own_disk() {
    for (witness_bytes, batches) in [(8_000, 0), (0, 1)] {
        let (stage, _host) = cramped(3 * MIB + MIB / 2).await;
        let witness = |fill| (witness_bytes > 0).then(|| Blob::of(&vec![fill; witness_bytes]));
        let plan = Plan::even(transactions().count(), (0..128).map(witness));
        let data = transactions().with_plan(plan).unwrap().bytes().clone();
        assert_eq!(accepted(&stage, terms(&stage, 0, 7).await, data, 1).await, batches);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batchs_data_must_fit_the_coordinators_own_disk() {
    for (bytes, batches) in [(4 * MIB, 0), (MIB, 1)] {
        let (stage, _host) = cramped(3 * MIB).await;
        let terms = terms(&stage, PROOF_BYTES, 0).await;
        assert_eq!(accepted(&stage, terms, batch_of(bytes, 0), 1).await, batches);
    }
}

#[tokio::test(start_paused = true)]
async fn a_program_must_fit_the_coordinators_own_disk() {
    for (bytes, fits) in [(4 * MIB, false), (MIB, true)] {
        let (stage, _host) = cramped(3 * MIB).await;
        let program = GuestProgram::new(vec![7; bytes as usize].into());
        let mut terms = terms(&stage, PROOF_BYTES, 0).await;
        let settings = &mut terms.profile.settings;
        *settings = Settings::with_program(program.blob(), settings.own()).unwrap();
        let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), stage.operator.clone());
        let upload = Operator::register_with_program(signer, terms, &program);
        let answer = timeout(Duration::from_secs(20), upload).await;
        assert_eq!((matches!(answer, Ok(Ok(_))), stage.stored()[0] as u64 >= bytes), (fits, fits));
    }
}

#[tokio::test(start_paused = true)]
async fn the_blobs_of_an_absent_worker_leave_what_open_batches_need_of_the_coordinators_own_disk() {
    let mut farm = Farm::with(3, 1).await;
    let later = farm.leases.split_off(12);
    let mut proofs = farm.prove_leaves().await;
    sleep(Duration::from_secs(10)).await;
    let (stage, node) = (&farm.stage, &farm.stage.nodes[0]);
    let needed = node.inspect(|market, _| market.space_reserved().own);
    stage.disks[0].with(|platter| platter.leave_free(DISK / 8 + needed * 3 / 4, DISK));
    sleep(Duration::from_secs(2)).await;

    farm.hosts.remove(0);
    let proof = proof_for(&later[0]);
    proofs.push(Blob::of(&proof));
    stage.deliver(0, &farm.prover, later[0].lease, proof).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let own = &node.workers().built_in;
    assert_eq!(own.blobs.doubtful(&proofs).len(), proofs.len());
    assert!(own.gauge.free_above(Threshold::Blobs) > PROOF_BYTES.into(), "one would have fitted");
}
