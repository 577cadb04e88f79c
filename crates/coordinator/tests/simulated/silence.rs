//! A lease whose heartbeats stop is raced early. One whose prover has only moved is not.

use std::time::Duration;

use coppice_market::LeaseId;
use coppice_protocol::{Heartbeat, Hello, Key, Notice};
use futures::{StreamExt, stream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::stage::Stage;

/// A small part of the time until a lease falls due.
const A_WHILE: Duration = Duration::from_secs(5);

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
