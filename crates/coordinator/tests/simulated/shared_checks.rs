//! One rollup's flood of proofs holds up no other's.

use std::time::Duration;

use coppice_market::{Assignment, Instruction, Registration, Span};
use coppice_proof::{BatchId, Depth, Digest, Profile, Sequence, StandInSettings, State};
use coppice_protocol::Key;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::stage::{PROOF_BYTES, Stage, WORK, proof_for, transactions};
use crate::vetting::has_won;

const CHECK: Duration = Duration::from_millis(100);

/// Registers a second rollup, and submits its first batch.
async fn submit_another(stage: &Stage, profile: Profile) -> BatchId {
    let (key, batch) =
        (Key::from_seed(b"egret"), BatchId::new("egret".parse().unwrap(), Sequence(0)));
    let registration = Registration {
        name: batch.rollup,
        profile,
        start: State(Digest::ZERO),
        window: Span::seconds(36_000),
        backlog_limit: 1,
        thrifty: false,
    };
    stage.open_account(&key, Instruction::Register(registration)).await;
    stage.submit_as(batch, &key, transactions().bytes().clone()).await.unwrap();
    batch
}

#[tokio::test(start_paused = true)]
async fn a_proof_amid_another_rollup_s_flood_waits_neither_in_its_queue_nor_in_its_group() {
    let stage = Stage::with_checks_of(CHECK, 3, 6, |_| {}).await;
    let (flooder, flood) = stage.lease_leaves("flooder").await;
    let prover = stage.hire("prover", 1).await;
    let settings = StandInSettings { proof_bytes: PROOF_BYTES, ..StandInSettings::new(WORK, WORK) };
    let batch = submit_another(&stage, settings.profile(Depth::new(0).unwrap())).await;
    let lease = stage.lease_offers(&prover).await.remove(0);
    assert_eq!((lease.lease.job.batch, flood.len()), (batch, 64));

    let deliver = async |step: u32, prover: &Key, held: &Assignment| {
        sleep(CHECK / 10 * step).await;
        let sent = Instant::now();
        assert!(has_won(&stage.deliver(0, prover, held.lease, proof_for(held)).await));
        sent.elapsed()
    };
    let flood = join_all((0..).zip(&flood).map(|(step, held)| deliver(step, &flooder, held)));
    let (flood, took) = tokio::join!(flood, deliver(55, &prover, &lease));
    assert!(flood[55] > 20 * CHECK, "the flood has a backlog: {flood:?}");
    assert!(took < 8 * CHECK, "its check and its final proof took {took:?}");
}
