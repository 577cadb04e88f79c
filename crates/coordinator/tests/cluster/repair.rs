//! Disks are lost or spoilt one after another, and the network loses nothing.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use coppice_client::Operator;
use coppice_market::{
    Abandon, Amount, Instruction, LeaseId, LeaseOutcome, Registration, Span, Timestamp,
};
use coppice_proof::{BatchQuery, Depth, Digest, StandInSettings, State, Transactions, Work};
use coppice_protocol::Notice;
use coppice_protocol::log::accusers;
use coppice_testbed::Cluster;

use crate::world::World;

pub(crate) const FORGERY: Bytes = Bytes::from_static(b"trust me");

/// Logs are compacted so often that a node which returns must take a snapshot.
async fn forgetful_cluster() -> Cluster {
    Cluster::builder(3).config(|config| config.snapshot_after_bytes = 8 << 10).start().await
}

/// Flips a bit in every 500 bytes of every file.
fn spoil(path: &Path) {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().for_each(|entry| spoil(&entry.unwrap().path()));
    }
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().skip(100).step_by(500).for_each(|byte| *byte ^= 1);
    fs::write(path, bytes).unwrap();
}

/// Takes one job as a new prover, and delivers rubbish for it.
pub(crate) async fn forge_and_leave(cluster: &Cluster) -> LeaseId {
    let forger = cluster.signer().await;
    forger.order(Instruction::Stake(Amount(10_000_000))).await.unwrap();
    let mut work = forger.work();
    work.next().await.unwrap();
    forger.announce(1, cluster.genesis().systems().names().collect()).await.unwrap();
    let lease = loop {
        match work.next().await.unwrap() {
            Notice::Offered(offer) => break offer.lease,
            Notice::Welcome(mut welcome) => {
                if let Some(offer) = welcome.prover.as_mut().and_then(|view| view.assignments.pop())
                {
                    break offer.lease;
                }
            }
            _ => {}
        }
    };
    forger.announce(0, cluster.genesis().systems().names().collect()).await.unwrap();
    forger.claim(lease).await.unwrap();
    assert!(matches!(forger.deliver(lease, FORGERY).await, Ok(LeaseOutcome::Forged { .. })));
    lease
}

/// Harms each node in turn, once the last is whole, while three batches are final and one is open.
async fn survives_in_turn(harm: fn(&mut Cluster, usize)) {
    let mut cluster = forgetful_cluster().await;
    let mut world = World::new(&cluster, 5).await;
    world.hire(&cluster, 4).await;
    for _ in 0..3 {
        world.prove().await;
    }
    world.dismiss().await;
    world.submit().await;

    for node in 0..3 {
        harm(&mut cluster, node);
        cluster.restart(node);
        cluster.whole(node).await;
    }

    world.hire(&cluster, 4).await;
    for node in 0..3 {
        world.audit(&cluster.client_of(node)).await;
    }
}

#[tokio::test]
async fn every_disk_is_wiped_in_turn() {
    survives_in_turn(Cluster::wipe).await;
}

#[tokio::test]
async fn every_node_s_blobs_and_history_rot_in_turn() {
    survives_in_turn(|cluster, node| {
        cluster.kill(node);
        for folder in ["blobs", "history"] {
            spoil(&cluster.config(node).data_dir.join(folder));
        }
    })
    .await;
}

#[tokio::test]
async fn the_evidence_of_a_forgery_outlives_every_disk_that_first_held_it() {
    let mut cluster = forgetful_cluster().await;
    World::new(&cluster, 5).await.submit().await;
    let lease = forge_and_leave(&cluster).await;

    for node in 0..3 {
        cluster.wipe(node);
        cluster.restart(node);
        cluster.whole(node).await;
    }

    let report = cluster.client().slash(lease).await.unwrap();
    assert_eq!(report.proof, Some(FORGERY));
    let accusers = accusers(&report, cluster.genesis().id());
    let members = cluster.genesis().coordinators.iter();
    assert!(members.filter(|member| accusers.contains(&member.address)).count() >= 2);
}

#[tokio::test]
async fn an_abandoned_batch_outlives_every_disk_that_first_held_it() {
    let mut cluster = forgetful_cluster().await;
    let signer = cluster.signer().await;
    let registration = Registration {
        name: "kestrel".parse().unwrap(),
        profile: StandInSettings::new(Work(10), Work(10)).profile(Depth::new(5).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(600),
        backlog_limit: 1,
        thrifty: false,
    };
    let mut operator = Operator::register(signer.clone(), registration).await.unwrap();
    let transactions = Transactions::new(["alice pays bob"]).unwrap();
    let batch = operator.submit(&transactions).await.unwrap().batch;
    let abandon =
        Abandon { rollup: batch.rollup, from: batch.sequence, epoch: batch.epoch, data: None };
    let receipt = signer.abandon(abandon).await.unwrap();
    let abandoned = signer.client().batch(batch).await.unwrap();

    for node in 0..3 {
        cluster.wipe(node);
        cluster.restart(node);
        cluster.whole(node).await;
    }

    let by_number = BatchQuery::latest(batch.rollup, batch.sequence);
    assert_eq!(cluster.client().batch(by_number).await.unwrap(), abandoned);
    signer.submit(receipt.next, &transactions, Timestamp(u64::MAX)).await.unwrap();
    assert_eq!(signer.abandon(abandon).await, Ok(receipt));
    for node in 0..3 {
        assert_eq!(cluster.client_of(node).batch(batch).await.unwrap(), abandoned);
        assert!(cluster.client_of(node).batch(by_number).await.unwrap().record.is_open());
    }
}
