//! A lease whose heartbeats stop is raced early. One whose prover has only moved is not.

use std::time::Duration;

use coppice_coordinator::Feed;
use coppice_market::{Claim, LeaseId, Span};
use coppice_protocol::{Heartbeat, Hello, Key, Notice};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::runtime::Builder;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::stage::{Stage, transactions};

/// A small part of the time until a lease falls due.
const A_WHILE: Duration = Duration::from_secs(5);
/// 25 times as often as usual.
const HEARTBEAT: Span = Span(20);

/// Holds a work stream open, with heartbeats that name `leases`.
async fn connect(stage: &Stage, node: usize, prover: &Key, leases: Vec<LeaseId>) -> JoinHandle<()> {
    let node = &stage.nodes[node];
    let interval = node.genesis().rules.heartbeat_interval.into();
    let heartbeats = stream::repeat(Heartbeat { leases }).then(move |heartbeat| async move {
        sleep(interval).await;
        heartbeat
    });
    let notices = node.work.open(stage.sign(prover, Hello::default()), heartbeats).await.unwrap();
    tokio::spawn(notices.for_each(async |notices| drop(notices.unwrap())))
}

/// Whether an idle prover is offered the job of `lease` within a while.
async fn is_raced(stage: &Stage, rescuer: &Key, lease: LeaseId) -> bool {
    let updates = stage.nodes[0]
        .work
        .open(stage.sign(rescuer, Hello::default()), stream::empty())
        .await
        .unwrap();
    let notices = updates.flat_map(|notices| stream::iter(notices.unwrap()));
    let offered = notices.any(async |notice| match notice {
        Notice::Welcome(welcome) => !welcome.prover.unwrap().assignments.is_empty(),
        Notice::Offered(offer) => offer.lease.job == lease.job,
        Notice::Lapsed(_) | Notice::Ended(_) | Notice::Slowdown(_) => false,
    });
    timeout(A_WHILE, offered).await.unwrap_or(false)
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_heartbeats_leave_out_is_raced() {
    let stage = Stage::new(3, 6, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("staller").await;
    let all_but_one = leases[1..].iter().map(|held| held.lease).collect();
    let _stream = connect(&stage, 1, &prover, all_but_one).await;
    let rescuer = stage.hire("rescuer", 64).await;
    assert!(is_raced(&stage, &rescuer, leases[0].lease).await);
    assert_eq!(stage.assignments(&rescuer).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_prover_may_move_to_another_node_but_not_vanish() {
    let stage = Stage::new(3, 6, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("wanderer").await;
    let leases: Vec<_> = leases.iter().map(|held| held.lease).collect();
    let first = connect(&stage, 1, &prover, leases.clone()).await;
    let rescuer = stage.hire("rescuer", 64).await;
    assert!(!is_raced(&stage, &rescuer, leases[0]).await);

    first.abort();
    let second = connect(&stage, 2, &prover, leases.clone()).await;
    assert!(!is_raced(&stage, &rescuer, leases[0]).await);

    second.abort();
    assert!(is_raced(&stage, &rescuer, leases[0]).await);
}

/// Opens streams to node 1. At [`HEARTBEAT`], 42 provers cost as much as 1,050 usually do.
async fn crowd(stage: &Stage) -> Vec<Feed<Vec<Notice>>> {
    let open = async |number: u8| {
        let hello = stage.sign(&Key::from_seed(&[number, 0]), Hello::default());
        stage.nodes[1].work.open(hello, stream::empty()).await.unwrap()
    };
    join_all((0..42).map(open)).await
}

async fn is_slowed(updates: &mut Feed<Vec<Notice>>) -> bool {
    let is_told = updates.any(async |notices| notices.unwrap().contains(&Notice::Slowdown(4)));
    timeout(2 * A_WHILE, is_told).await.unwrap_or(false)
}

/// The provers are then the ones that lack CPU, and heartbeats are most of their load too.
#[tokio::test(start_paused = true)]
async fn a_crowded_node_asks_for_fewer_heartbeats_when_claims_are_slow() {
    let stage = Stage::new(3, 8, |rules| {
        // One claim can raise the mean delay by a 256th of this interval, and little more.
        (rules.reading_interval, rules.lease_clock_step) = (Span::seconds(2), Span::seconds(2));
        rules.heartbeat_interval = HEARTBEAT;
    })
    .await;
    let mut crowd = crowd(&stage).await;
    let prover = stage.hire("starved", 256).await;
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    let offers = stage.assignments(&prover).await;
    assert!(!is_slowed(&mut crowd[0]).await);

    let claims = offers.iter().map(|offer| stage.sign(&prover, Claim::from(offer.lease)));
    join_all(claims.map(|claim| stage.nodes[0].writes.send(claim))).await;
    assert!(is_slowed(&mut crowd[0]).await);
}

#[tokio::test(start_paused = true)]
async fn a_crowded_node_with_long_queues_asks_for_fewer_heartbeats_and_waits_for_them() {
    let stage = Stage::new(3, 6, |rules| rules.heartbeat_interval = HEARTBEAT).await;
    let mut crowd = crowd(&stage).await;
    let never_run = Builder::new_current_thread().build().unwrap();
    stage.nodes[1].mind_queue(never_run.handle().clone());
    let is_slowed = is_slowed(&mut crowd[0]).await;
    never_run.shutdown_background();
    assert!(is_slowed);

    // At the full rate, a lease would be silent after 160 ms.
    let (prover, leases) = stage.lease_leaves("obedient").await;
    let heartbeat = Heartbeat { leases: leases.iter().map(|held| held.lease).collect() };
    let heartbeats = stream::repeat(heartbeat).then(|heartbeat| async {
        sleep(HEARTBEAT.scaled(12, 1).into()).await;
        heartbeat
    });
    let hello = stage.sign(&prover, Hello::default());
    let notices = stage.nodes[1].work.open(hello, heartbeats).await.unwrap();
    tokio::spawn(notices.for_each(async |notices| drop(notices.unwrap())));
    assert!(!is_raced(&stage, &stage.hire("rescuer", 64).await, leases[0].lease).await);
}
