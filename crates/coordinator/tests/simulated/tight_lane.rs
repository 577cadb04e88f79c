//! A tight batch's witnesses and proofs, while everything else between the workers is stuck.

use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::storage::Content;
use coppice_market::{Blob, Instruction, Registration, Span, Upload, UploadTarget};
use coppice_proof::{BatchId, Depth, Digest, Plan, Sequence, StandInSettings, State, Work};
use coppice_protocol::Key;
use coppice_telemetry::{Monitored, Scrape};
use coppice_worker::Lane;
use tokio::time::{sleep, timeout};

use crate::stage::{PROOF_BYTES, Stage, proof_for, transactions};
use crate::vetting::has_won;
use crate::worker_host::WorkerHost;

const SECOND: Duration = Duration::from_secs(1);

fn witness() -> Bytes {
    vec![7; 50_000].into()
}

fn block() -> BatchId {
    BatchId::new("swift".parse().unwrap(), Sequence(0))
}

/// Three nodes with a worker each, and a rollup whose batches of two leaves are tight.
async fn sites() -> (Stage, Vec<WorkerHost>, Key) {
    let (stage, mut hosts) = (Stage::new(3, 0, |_| {}).await, Vec::new());
    for node in 0..3 {
        hosts.push(stage.add_worker(node, "oak").await);
    }
    let settings = StandInSettings::new(Work(700), Work(200));
    let settings = StandInSettings { proof_bytes: PROOF_BYTES, ..settings };
    let registration = Registration {
        name: block().rollup,
        profile: settings.profile(Depth::new(1).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(6),
        backlog_limit: 1,
        thrifty: false,
    };
    let operator = Key::from_seed(b"swift");
    stage.open_account(&operator, Instruction::Register(registration)).await;
    sleep(5 * SECOND).await;
    (stage, hosts, operator)
}

/// Submits a block, and has its witness stored by way of `host`.
async fn seal(stage: &Stage, host: &WorkerHost, operator: &Key) {
    let plan = Plan::even(1, [Some(Blob::of(&witness())); 2]);
    let batch = transactions().with_plan(plan).unwrap().bytes().clone();
    stage.submit_as(block(), operator, batch).await.unwrap();
    let upload = Upload { target: UploadTarget::Witness(block()), blob: Blob::of(&witness()) };
    let _staged = host.worker.stage(Content::new(witness()));
    let writes = &stage.nodes[host.node].writes;
    let stored = writes.deliver_at(stage.sign(operator, upload), host.attachment.handle());
    timeout(SECOND, stored).await.expect("the witness is held up").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_tight_witness_and_a_tight_proof_pass_the_stuck_lanes_and_each_hop_is_timed() {
    let (stage, hosts, operator) = sites().await;
    let prover = stage.hire("prover", 2).await;
    stage.network.stuck_lanes.lock().extend([Lane::Proofs, Lane::Bulk]);
    seal(&stage, &hosts[0], &operator).await;
    let held = stage.lease_offers(&prover).await.swap_remove(0);
    let delivery = stage.deliver_at(&hosts[0], &prover, held.lease, proof_for(&held));
    assert!(has_won(&timeout(SECOND, delivery).await.expect("the proof is held up")));

    let mut scrape = Scrape::default();
    stage.nodes[0].measure(&mut scrape);
    let both = ["queue", "room", "push_wait", "push", "examine", "verdicts", "log"];
    for (cargo, own) in [("tight_witness", "upload"), ("tight_proof", "check")] {
        for hop in both.into_iter().chain([own]) {
            let count = format!(r#"coppice_hop_seconds_count{{cargo="{cargo}",hop="{hop}"}}"#);
            assert!(scrape.text().contains(&count), "{count} is missing");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_tight_witness_is_synced_before_the_blobs_that_wait_for_the_disk() {
    let (stage, hosts, operator) = sites().await;
    for host in &hosts {
        host.disk.with(|platter| platter.sync_delay = SECOND / 4);
        for number in 0..40 {
            let (blobs, bulk) = (host.worker.blobs.clone(), vec![number; 1_000_000]);
            tokio::spawn(
                async move { blobs.put(Content::new(bulk.into()), Default::default()).await },
            );
        }
    }
    seal(&stage, &hosts[0], &operator).await;
}
