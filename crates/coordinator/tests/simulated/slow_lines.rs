//! Large jobs and batches on lines that are slow, where nobody lies.

use std::sync::Arc;
use std::time::Duration;

use coppice_client::Signer;
use coppice_market::*;
use coppice_proof::Transactions;
use coppice_protocol::{JobInputs, Key};
use coppice_prover::{Caution, Config, Daemon, HonestExecutor};
use coppice_testbed::{FUNDS, eventually};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::daemon::{Line, stage_with_a_stake, start, submit_to};
use crate::stage::{Stage, batch_of, first_batch, transactions};

/// 100 kB a second.
const BYTE_TIME: Duration = Duration::from_micros(10);
pub(crate) const PACKET_BYTES: usize = 1_500;

/// Moves packets over a shared `line`, which holds the time for one byte.
pub(crate) async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    line: Arc<Mutex<Duration>>,
) {
    let mut packet = [0; PACKET_BYTES];
    while let Ok(length @ 1..) = from.read(&mut packet).await {
        let byte_time = line.lock().await;
        sleep(*byte_time * length as u32).await;
        drop(byte_time);
        _ = to.write_all(&packet[..length]).await;
    }
}

/// A line of [`BYTE_TIME`] that serves packets as they come, so that a burst has all of it.
pub(crate) struct Queue {
    /// How many packets one connection may have waiting.
    window: usize,
    empty_at: parking_lot::Mutex<Instant>,
}

impl Queue {
    pub(crate) async fn carry(
        self: Arc<Self>,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) {
        let (sender, mut waiting) = mpsc::channel(self.window);
        let take_in = async move {
            let mut packet = [0; PACKET_BYTES];
            while let Ok(length @ 1..) = from.read(&mut packet).await {
                let due = Instant::now().max(*self.empty_at.lock()) + BYTE_TIME * length as u32;
                *self.empty_at.lock() = due;
                _ = sender.send((due, packet[..length].to_vec())).await;
            }
        };
        let pass_on = async {
            while let Some((due, packet)) = waiting.recv().await {
                sleep_until(due).await;
                _ = to.write_all(&packet).await;
            }
        };
        tokio::join!(take_in, pass_on);
    }
}

/// The first leaf needs 17 s of a lease of 23 s that an earlier run has claimed.
#[tokio::test(start_paused = true)]
async fn a_new_job_does_not_take_the_line_from_a_download_that_needs_it() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, reads) = (stage.hire("prover", 2).await, &stage.nodes[0].reads);
    submit_to(&stage, "heron", (0, 1_000), batch_of(1_600_000, 1)).await;
    stage.lease_offers(&prover).await;
    let _daemon = start(&stage, Line::to(&stage, BYTE_TIME), None);
    sleep(Duration::from_secs(1)).await;
    submit_to(&stage, "egret", (0, 1_000), batch_of(800_000, 1)).await;
    eventually("both jobs to be won", async || {
        let prover = reads.prover(prover.address()).await.unwrap();
        assert_eq!(prover.waiting_bonds, [], "a job ran out of time");
        (prover.tally.won == 2).then_some(())
    })
    .await;
}

/// The first leaf needs 17 s of its lease of 23 s. The second would have time enough on half of the line.
#[tokio::test(start_paused = true)]
async fn two_large_jobs_that_come_together_are_both_won() {
    let (stage, address) = stage_with_a_stake().await;
    let _daemon = start(&stage, Line::to(&stage, BYTE_TIME), None);
    let reads = &stage.nodes[0].reads;
    eventually("its announcement", async || reads.prover(address).await.ok()).await;
    for (rollup, bytes) in [("heron", 1_600_000), ("egret", 800_000)] {
        submit_to(&stage, rollup, (0, 1_000), batch_of(bytes, 1)).await;
        sleep(Duration::from_secs(1)).await;
    }
    eventually("both jobs to be won", async || {
        let prover = reads.prover(address).await.unwrap();
        assert_eq!(prover.waiting_bonds, [], "a job ran out of time");
        (prover.tally.won == 2).then_some(())
    })
    .await;
}

pub(crate) async fn stage_with_a_fleet(daemons: u8, byte_time: Duration) -> Stage {
    let stage = Stage::new(3, 0, |_| {}).await;
    for number in 0..daemons {
        let key = Key::from_seed(&[number]);
        stage.open_account(&key, Instruction::Stake(FUNDS)).await;
        let signer = Signer::new(Line::to(&stage, byte_time).client(), key);
        let executor = Arc::new(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline());
        let daemon = Daemon::new(signer, executor, Config { slots: 1, stake_target: None });
        tokio::spawn(daemon.with_caution(Caution::default()).run(CancellationToken::new()));
    }
    sleep(Duration::from_secs(3)).await;
    stage
}

/// A download takes 36 s, and a first renewal lasts 6 s.
#[tokio::test(start_paused = true)]
async fn a_leaf_does_not_go_round_a_fleet_of_the_slowest_lines_for_ever() {
    let stage = stage_with_a_fleet(30, BYTE_TIME * 6).await;
    let batch = submit_to(&stage, "heron", (0, 1_000), batch_of(600_000, 1)).await;
    let reads = &stage.nodes[0].reads;
    eventually("finality", async || reads.batch(batch).await.unwrap().record.finality).await;
}

/// Each offer would lapse long before its inputs had come, and the next daemon would have the job by then.
#[tokio::test(start_paused = true)]
async fn large_leaves_and_merges_do_not_go_round_a_fleet_of_slow_lines() {
    let stage = stage_with_a_fleet(30, BYTE_TIME).await;
    let leaves = Transactions::new([vec![1; 500_000], vec![2; 500_000]]).unwrap();
    let batch = submit_to(&stage, "heron", (1, 250_000), leaves.bytes().clone()).await;
    let (began, reads) = (Instant::now(), &stage.nodes[0].reads);
    eventually("finality", async || reads.batch(batch).await.unwrap().record.finality).await;
    assert!(began.elapsed() < Duration::from_secs(15), "it took {:?}", began.elapsed());
}

/// Otherwise a careful daemon would claim a long job only when its proof was made.
#[tokio::test(start_paused = true)]
async fn a_merge_s_inputs_have_the_digest_of_its_offer_though_they_are_padded() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, reads) = (stage.hire("prover", 1).await, &stage.nodes[0].reads);
    submit_to(&stage, "heron", (1, 250_000), transactions().bytes().clone()).await;
    let systems = stage.nodes[0].genesis().systems();
    for _ in 0..3 {
        let held = eventually("a lease", async || stage.lease_offers(&prover).await.pop()).await;
        let inputs = reads.inputs(held.lease.job).await.unwrap();
        assert_eq!(Some(inputs.digest()), held.input_digest);
        if let JobInputs::Leaf(input) = inputs {
            let system = systems.get(held.task.profile.system).unwrap();
            let proof = system.prove_leaf(&held.task, &input.into(), &|| false).unwrap();
            stage.deliver(0, &prover, held.lease, proof).await.unwrap();
        }
    }
}

async fn is_accepted(bytes: usize, bytes_per_second: u32) {
    let stage = Stage::new(3, 0, |_| {}).await;
    let byte_time = Duration::from_secs(1) / bytes_per_second;
    let client = Line::to(&stage, Duration::ZERO).with_a_slow_way_up(byte_time).client();
    let operator = Signer::new(client, stage.operator.clone());
    let transactions = Transactions::new([vec![1; bytes]]).unwrap();
    let answer = operator.submit(first_batch(), &transactions, stage.clocks[0].true_time()).await;
    assert_eq!(answer.map(drop), Ok(()), "{bytes} bytes at {bytes_per_second} a second");
}

/// Three copies would each be slower than a coordinator allows.
#[tokio::test(start_paused = true)]
async fn a_batch_gets_through_the_slowest_line_that_a_coordinator_waits_for() {
    is_accepted(300_000, 20_000).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_takes_longer_than_a_usual_attempt_gets_through() {
    is_accepted(2_000_000, 60_000).await;
}

/// How long a daemon on this `line` takes to win so many `jobs` at once.
async fn time_to_win(jobs: usize, proof_bytes: u32, line: impl Fn(Line) -> Line) -> Duration {
    let (stage, address) = stage_with_a_stake().await;
    let _daemon = start(&stage, line(Line::to(&stage, Duration::ZERO)), None);
    let reads = &stage.nodes[0].reads;
    eventually("its announcement", async || reads.prover(address).await.ok()).await;
    for rollup in &["heron", "egret"][..jobs] {
        submit_to(&stage, rollup, (0, proof_bytes), transactions().bytes().clone()).await;
    }
    let began = Instant::now();
    eventually("the jobs to be won", async || {
        let prover = reads.prover(address).await.unwrap();
        assert_eq!((prover.expired_bonds, prover.waiting_bonds), (vec![], vec![]));
        (prover.tally.won as usize == jobs).then(|| began.elapsed())
    })
    .await
}

/// The line needs 10 s for them.
#[tokio::test(start_paused = true)]
async fn proofs_do_not_share_a_thin_line_with_their_own_copies() {
    for (jobs, bytes) in [(1, 1_000_000), (2, 500_000)] {
        let took = time_to_win(jobs, bytes, |line| line.with_a_slow_way_up(BYTE_TIME)).await;
        assert!(took < Duration::from_secs(16), "{jobs} took {took:?}");
    }
}

/// The line needs 10 s for them, and queues 0.15, 0.7 or 2 s of each connection.
#[tokio::test(start_paused = true)]
async fn proofs_do_not_share_a_deep_queue_with_their_own_copies() {
    for window in [10, 47, 133] {
        let queue = || Queue { window, empty_at: Instant::now().into() };
        let took = time_to_win(2, 500_000, |line| line.with_a_queue_on_the_way_up(queue())).await;
        assert!(took < Duration::from_secs(14), "with {window} packets it took {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_reads_a_proof_slowly_does_not_pass_for_a_thin_line() {
    let took = time_to_win(1, 1_000_000, |line| line.with_a_slow_reader(BYTE_TIME * 3)).await;
    assert!(took < Duration::from_secs(3), "it took {took:?}");
}
