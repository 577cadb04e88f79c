//! Witnesses, while a bare majority is alive and some of its workers are slow.

use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::storage::Content;
use coppice_market::{Blob, Upload, UploadTarget};
use coppice_proof::Plan;
use coppice_worker::Worker;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::network::Manner;
use crate::stage::{Stage, first_batch, transactions};
use crate::worker_host::{SLOW_PUSH, WorkerHost};

const WITNESSES: u32 = 512;
/// A slow worker can take one witness in ten.
const SPACING: Duration = Duration::from_millis(20);

fn witness(leaf: u32) -> Bytes {
    leaf.to_le_bytes().repeat(3_000).into()
}

/// Five nodes with three workers each, and a batch that awaits its witnesses. Those of node `n` begin at `3n`.
async fn sites(lost: &[usize]) -> (Stage, Vec<WorkerHost>) {
    let (stage, mut hosts) = (Stage::new(5, 9, |_| {}).await, Vec::new());
    for node in 0..5 {
        for name in ["oak", "ash", "elm"] {
            hosts.push(stage.add_worker(node, name).await);
        }
    }
    lost.iter().for_each(|node| stage.behave(*node, Manner::CutOff));
    sleep(Duration::from_secs(20)).await;
    let plan = Plan::even(1, (0..WITNESSES).map(|leaf| Some(Blob::of(&witness(leaf)))));
    let batch = transactions().with_plan(plan).unwrap().bytes().clone();
    let (submission, chunks) = (stage.submission(first_batch(), &batch), [Ok(batch.clone())]);
    let request = stage.sign(&stage.operator, submission);
    stage.nodes[0].writes.submit_batch(request, futures::stream::iter(chunks)).await.unwrap();
    (stage, hosts)
}

/// Brings the witnesses to the `gateways` in turn, at a steady rate. Gives the time that each took.
async fn upload(stage: &Stage, gateways: &[WorkerHost], count: u32) -> Vec<Duration> {
    let one = async |(leaf, host): (u32, &WorkerHost)| {
        sleep(SPACING * leaf).await;
        let (content, began) = (Content::new(witness(leaf)), Instant::now());
        let upload = Upload { target: UploadTarget::Witness(first_batch()), blob: content.blob() };
        let (request, _staged) = (stage.sign(&stage.operator, upload), host.worker.stage(content));
        stage.nodes[host.node].writes.deliver_at(request, host.attachment.handle()).await.unwrap();
        began.elapsed()
    };
    join_all((0..count).zip(gateways.iter().cycle()).map(one)).await
}

fn held_by(host: &WorkerHost) -> u32 {
    (0..WITNESSES).map(|leaf| u32::from(host.holds(Blob::of(&witness(leaf))))).sum()
}

#[tokio::test(start_paused = true)]
async fn a_slow_worker_is_pushed_no_more_than_it_can_take() {
    let (stage, hosts) = sites(&[3, 4]).await;
    [3, 7].into_iter().for_each(|host| hosts[host].slow_down());
    let slowest = upload(&stage, &hosts[..3], WITNESSES).await.into_iter().max().unwrap();
    let held = Vec::from_iter(hosts[..9].iter().map(held_by));
    println!("{held:?}, and {slowest:?} for the slowest");
    assert!(held.chunks(3).all(|site| site.iter().sum::<u32>() == WITNESSES), "{held:?}");
    assert!(held[3].max(held[7]) <= WITNESSES / 10, "{held:?}");
    assert!(slowest < 10 * SLOW_PUSH, "{slowest:?}");
}

/// So a client can tell which worker is slow.
#[tokio::test(start_paused = true)]
async fn a_gateway_s_slow_worker_holds_up_only_the_witnesses_that_came_to_it() {
    let (stage, hosts) = sites(&[3, 4]).await;
    hosts[0].slow_down();
    let times = upload(&stage, &hosts[..3], 60).await;
    let slowest = |worker| *times.iter().skip(worker).step_by(3).max().unwrap();
    assert!(slowest(0) > 10 * SLOW_PUSH, "{times:?}");
    assert!(slowest(1).max(slowest(2)) < 2 * SLOW_PUSH, "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn a_loose_witness_gets_no_copy_beyond_a_majority_for_a_short_wait() {
    let (stage, hosts) = sites(&[]).await;
    hosts[3..].iter().for_each(WorkerHost::slow_down);
    upload(&stage, &hosts[..1], 12).await;
    sleep(Duration::from_secs(5)).await;
    let mut copies = 0;
    for host in &hosts {
        for leaf in 0..12 {
            copies += u32::from(host.worker.read(Blob::of(&witness(leaf)), 0..0).await.is_held());
        }
    }
    assert_eq!(copies, 3 * 12, "on disks or in memory");
}
