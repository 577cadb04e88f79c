//! A connection gets more than a stranger's rates only for what it has at stake.

use std::time::Duration;

use coppice_market::{Announcement, Claim, FailureCause, GiveBack, Instruction, Order};
use coppice_protocol::{Hello, Key, SignedRequest, WatchQuery, Wire, proto};
use coppice_testbed::eventually;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{sleep, timeout};

use crate::stage::{Stage, batch_of, first_batch};
use crate::unread_answers::{Port, call, calls};

const MIB: u64 = 1 << 20;

#[tokio::test(start_paused = true)]
async fn a_long_job_s_bytes_are_paid_for_by_its_claim_and_not_by_an_offer_that_may_lapse() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let prover = stage.hire("prover", 1).await;
    let hello = stage.sign(&prover, Hello::default());
    let mut letters = stage.nodes[0].work.letters(hello, stream::pending()).await.unwrap();
    let mut credit = async || {
        let mut sum = 0;
        while let Ok(letters) = timeout(Duration::from_millis(100), letters.next()).await {
            sum += letters.unwrap().unwrap().iter().map(|letter| letter.credit).sum::<i64>();
        }
        sum
    };
    stage.submit(&stage.operator, batch_of(8 * MIB, 7)).await.unwrap();
    let for_the_offer = credit().await;
    assert!(for_the_offer < MIB as i64, "{for_the_offer}");

    stage.lease_offers(&prover).await;
    assert!(for_the_offer + credit().await >= 8 * MIB as i64);
}

#[tokio::test(start_paused = true)]
async fn a_long_job_that_is_given_back_at_once_earns_no_traffic() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let prover = stage.hire("prover", 1).await;
    let hello = stage.sign(&prover, Hello::default());
    let mut letters = stage.nodes[0].work.letters(hello, stream::pending()).await.unwrap();
    stage.submit(&stage.operator, batch_of(8 * MIB, 7)).await.unwrap();
    let lease = stage.lease_offers(&prover).await[0].lease;
    let report = stage.sign(
        &prover,
        GiveBack { lease, terms: None, cause: FailureCause::Other, objection: None },
    );
    stage.nodes[0].writes.send(report).await.unwrap();

    let mut credit = 0;
    while let Ok(letters) = timeout(Duration::from_millis(100), letters.next()).await {
        credit += letters.unwrap().unwrap().iter().map(|letter| letter.credit).sum::<i64>();
    }
    assert!(credit < MIB as i64, "{credit} bytes were earned for nothing");
}

#[tokio::test(start_paused = true)]
async fn a_long_job_that_is_given_back_between_two_streams_earns_no_traffic() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let (prover, node) = (stage.hire("prover", 1).await, &stage.nodes[0]);
    let open = || node.work.letters(stage.sign(&prover, Hello::default()), stream::pending());
    let mut first = open().await.unwrap();
    stage.submit(&stage.operator, batch_of(8 * MIB, 7)).await.unwrap();
    let lease = stage.lease_offers(&prover).await[0].lease;
    let mut credit = 0;
    while let Ok(letters) = timeout(Duration::from_millis(100), first.next()).await {
        credit += letters.unwrap().unwrap().iter().map(|letter| letter.credit).sum::<i64>();
    }
    drop(first);
    let report = stage.sign(
        &prover,
        GiveBack { lease, terms: None, cause: FailureCause::Other, objection: None },
    );
    node.writes.send(report).await.unwrap();

    let mut second = open().await.unwrap();
    while let Ok(letters) = timeout(Duration::from_millis(100), second.next()).await {
        credit += letters.unwrap().unwrap().iter().map(|letter| letter.credit).sum::<i64>();
    }
    assert!(credit < MIB as i64, "{credit} bytes were earned for nothing");
}

/// Each stream is closed before it can be charged, so only the credits count.
#[tokio::test(start_paused = true)]
async fn a_prover_that_sheds_its_bill_gets_no_new_loan_until_its_debt_is_over() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let (prover, node) = (stage.hire("prover", 1).await, &stage.nodes[0]);
    stage.submit(&stage.operator, batch_of(8 * MIB, 7)).await.unwrap();
    let is_lent = async || {
        let hello = stage.sign(&prover, Hello::default());
        let mut stream = node.work.letters(hello, stream::pending()).await.unwrap();
        let leased = async || stage.lease_offers(&prover).await.first().map(|it| it.lease);
        let lease = eventually("a lease", leased).await;
        let mut is_lent = false;
        while let Ok(letters) = timeout(Duration::from_millis(100), stream.next()).await {
            is_lent |= letters.unwrap().unwrap().iter().any(|it| it.credit > MIB as i64);
        }
        drop(stream);
        let report = GiveBack { lease, terms: None, cause: FailureCause::Other, objection: None };
        node.writes.send(stage.sign(&prover, report)).await.unwrap();
        is_lent
    };
    assert!(is_lent().await);
    assert!(!is_lent().await, "it was lent more while it was in debt");
    sleep(Duration::from_secs(4)).await;
    // The offer has lapsed meanwhile.
    let systems = node.genesis().market().systems.into_iter().collect();
    let said = Announcement::new(2, 1, systems);
    node.writes.send(stage.sign(&prover, said)).await.unwrap();
    assert!(is_lent().await);
}

async fn is_closed_soon(line: &mut DuplexStream) -> bool {
    timeout(Duration::from_secs(2), line.read_to_end(&mut Vec::new())).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_a_stranger_again_once_its_key_is_revoked() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let (owner, thief) = (stage.hire("prover", 1).await, Key::from_seed(b"thief"));
    let authorize = async |nonce, key| {
        let order =
            stage.sign(&owner, Order { nonce, id: None, instruction: Instruction::Authorize(key) });
        stage.nodes[0].writes.send(order).await.unwrap();
    };
    authorize(2, Some(thief.address())).await;
    stage.submit(&stage.operator, batch_of(100, 7)).await.unwrap();
    let claim = Claim::from(stage.assignments(&owner).await[0].lease);
    let claim = SignedRequest::new(&thief, stage.nodes[0].genesis().id(), owner.address(), claim);
    let claim: proto::SignedRequest = claim.to_wire();

    // Strangers have no memory here, so each sweep closes them.
    let port = Port::open(&stage, 0);
    sleep(Duration::from_millis(10)).await;
    let mut line = port.say(&calls("Send", &claim)).await;
    assert!(!is_closed_soon(&mut line).await);
    line.write_all(&call(9, "GetMarket", &())).await.unwrap();
    assert!(!is_closed_soon(&mut line).await);

    authorize(3, None).await;
    line.write_all(&call(11, "GetMarket", &())).await.unwrap();
    assert!(is_closed_soon(&mut line).await);
}

/// A thread's queue holds only tasks, and a call's task counts as 12 KiB of its class's memory.
#[tokio::test(start_paused = true)]
async fn calls_that_never_end_leave_a_bounded_number_of_tasks_for_the_client_threads() {
    const MEMORY: u64 = 24 * MIB;
    let stage = Stage::new(1, 0, |_| {}).await;
    let tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    let (port, at_rest) = (Port::open(&stage, MEMORY), tasks());
    let watch: proto::WatchQuery = WatchQuery { rollup: first_batch().rollup, cursor: 0 }.to_wire();
    let (mut lines, mut most) = (Vec::new(), 0);
    for _ in 0..40 {
        let mut line = port.say(&calls("WatchRollup", &watch)).await;
        for stream in (9..800).step_by(2) {
            line.write_all(&call(stream, "WatchRollup", &watch)).await.unwrap();
        }
        lines.push(line);
        sleep(Duration::from_millis(250)).await;
        most = most.max(tasks() - at_rest);
    }
    // Each has a second task for its next page, and one connection's calls come between two sweeps.
    let bound = 2 * (MEMORY as usize / (12 << 10) + 400);
    assert!((bound / 4..bound).contains(&most), "{most} tasks for 16,000 calls");
}
