//! Heavy load costs time, and neither the leader nor work that has been done.

use std::time::Duration;

use coppice_coordinator::machine::Lane;
use coppice_market::{LeaseOutcome, Receipt};
use coppice_protocol::WatchQuery;
use coppice_testbed::eventually;
use futures::future::join_all;
use tokio::runtime::Builder;
use tokio::time::{sleep, timeout};

use crate::network::Manner;
use crate::recollection::until_recovered;
use crate::stage::{Stage, batch_of, first_batch, proof_for, transactions};
use crate::vetting::has_won;

#[tokio::test(start_paused = true)]
async fn the_log_and_the_clock_go_on_while_no_heavy_work_gets_a_turn() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let never_run = Builder::new_current_thread().build().unwrap();
    stage.heavy_runtime = never_run.handle().clone();
    stage.cut_power(&[0, 1, 2]).await;

    let all_serve = async || stage.nodes.iter().all(|node| node.status().ready).then_some(());
    eventually("every node to serve", all_serve).await;
    stage.hire("prover", 1).await;
    never_run.shutdown_background();
}

#[tokio::test(start_paused = true)]
async fn verdicts_that_waited_in_a_backlog_are_not_thrown_away() {
    let stage = Stage::new(5, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    (1..5).for_each(|node| stage.behave(node, Manner::Backlogged));
    stage.network.traffic();

    let proof = proof_for(&leases[0]);
    let delivery = stage.deliver(0, &prover, leases[0].lease, proof.clone());
    let until_the_verdicts = async {
        sleep(Duration::from_millis(11_999)).await;
        stage.network.traffic()[&Lane::Proofs]
    };
    let (answer, (calls, sent)) =
        tokio::join!(timeout(Duration::from_millis(12_100), delivery), until_the_verdicts);

    assert!(has_won(&answer.expect("the first verdicts decide it")));
    // A parcel that asks again carries no proof, so only the count of calls shows it.
    assert_eq!(calls, 4 + 4, "each peer got one parcel and one push");
    // The acceptance ends the pushes to the two peers that were not on duty, and a parcel tells each so.
    let (later_calls, sent_later) = stage.network.traffic()[&Lane::Proofs];
    assert_eq!(later_calls, 2);
    assert_eq!((sent + sent_later) / proof.len(), 4, "the proof went to each peer once");
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_went_round_while_its_copy_waited_for_the_links_is_not_sent_again() {
    let stage = Stage::new(3, 1, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let deliver = async |node, leaf: usize, after| {
        sleep(after).await;
        stage.deliver(node, &prover, leases[leaf].lease, proof_for(&leases[leaf])).await
    };
    // Unanswered groups fill the first node's links, until it gives them up after 30 s.
    (1..3).for_each(|node| stage.behave(node, Manner::Frozen));
    let jam = join_all((0..1_024).map(|copy| deliver(0, 0, Duration::from_millis(26) * copy)));
    let original = deliver(0, 1, Duration::from_secs(28));
    let hedge = async {
        sleep(Duration::from_secs(29)).await;
        (1..3).for_each(|node| stage.behave(node, Manner::Sound));
        deliver(1, 1, Duration::ZERO).await.unwrap();
        stage.network.traffic();
    };

    let (_, answer, ()) = tokio::join!(jam, original, hedge);

    assert!(has_won(&answer), "{answer:?}");
    let (calls, bytes) = stage.network.traffic()[&Lane::Proofs];
    assert!(calls == 2 && bytes < proof_for(&leases[1]).len(), "{calls} calls, {bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_narrow_link_does_not_carry_a_proof_that_has_gone_round_while_it_waited() {
    let both = [wait_for_narrow_links(false).await, wait_for_narrow_links(true).await];
    assert_eq!(both, [[(6, 2), (2, 1)], [(6, 2), (0, 0)]]);
}

/// A second proof waits behind the first. Gives the calls, and the proofs in them, before and after
/// the moment at which it may go round by another gateway.
async fn wait_for_narrow_links(goes_round: bool) -> [(usize, usize); 2] {
    let stage = Stage::new(3, 1, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let deliver = async |node, leaf: usize, after| {
        sleep(Duration::from_millis(after)).await;
        stage.deliver(node, &prover, leases[leaf].lease, proof_for(&leases[leaf])).await.unwrap()
    };
    (1..3).for_each(|node| stage.behave(node, Manner::Narrow));
    let traffic = || {
        let (calls, bytes) = stage.network.traffic().remove(&Lane::Proofs).unwrap_or_default();
        (calls, bytes / proof_for(&leases[1]).len())
    };
    let hedge = async {
        sleep(Duration::from_millis(600)).await;
        let before = traffic();
        (1..3).for_each(|node| stage.behave(node, Manner::Sound));
        if goes_round {
            deliver(1, 1, 0).await;
            traffic();
        }
        before
    };

    let (_, _, before) = tokio::join!(deliver(0, 0, 0), deliver(0, 1, 100), hedge);
    sleep(Duration::from_secs(10)).await;
    [before, traffic()]
}

#[tokio::test(start_paused = true)]
async fn a_node_keeps_its_clients_for_as_long_as_a_failover_may_take() {
    let stage = Stage::new(3, 0, |_| {}).await;
    sleep(Duration::from_secs(5)).await;
    let follower = stage.follower();
    stage.behave(follower, Manner::CutOff);

    sleep(Duration::from_secs(2)).await;
    assert!(stage.nodes[follower].status().ready);
    sleep(Duration::from_secs(1)).await;
    assert!(!stage.nodes[follower].status().ready);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_straggles_sends_its_readers_elsewhere_before_it_leaves_service() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (straggler, query) =
        (stage.follower(), WatchQuery { rollup: first_batch().rollup, cursor: 0 });
    let is_sent_away = async |node: usize| {
        let mut reader = stage.nodes[node].reads.watch_rollup(query).await.unwrap();
        stage.behave(straggler, Manner::Straggling);
        let read = async { while reader.next_page(|| async {}).await.is_ok() {} };
        timeout(Duration::from_secs(4), read).await.is_ok()
    };

    assert!(is_sent_away(straggler).await);
    assert!(stage.nodes[straggler].status().ready);
    assert!(!is_sent_away(stage.leader()).await);
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_waited_while_no_client_got_a_turn_is_not_slashed() {
    let stage = Stage::new(3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    sleep(Duration::from(leases[0].time_allowed) - Duration::from_secs(15)).await;

    let never_run = Builder::new_current_thread().build().unwrap();
    stage.nodes.iter().for_each(|node| node.mind_queue(never_run.handle().clone()));
    sleep(Duration::from_secs(30)).await;
    let receipt = stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await;
    never_run.shutdown_background();

    assert!(matches!(receipt, Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))), "{receipt:?}");
}

#[tokio::test(start_paused = true)]
async fn new_work_waits_while_clients_get_no_turn_and_goes_out_afterwards() {
    let stage = Stage::new(3, 8, |_| {}).await;
    stage.hire("prover", 256).await;
    let never_run = Builder::new_current_thread().build().unwrap();
    stage.nodes.iter().for_each(|node| node.mind_queue(never_run.handle().clone()));
    sleep(Duration::from_secs(3)).await;
    let offers = || stage.nodes[0].inspect(|market, _| market.offers_made());
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    let while_strained = offers();

    // The turns that were waiting end with their threads, and later ones at once.
    never_run.shutdown_background();
    sleep(Duration::from_secs(5)).await;
    stage.hire("latecomer", 256).await;
    eventually("every leaf to be offered", async || (offers() >= 256).then_some(())).await;
    assert!(while_strained < 32, "{while_strained} offers");
}

#[tokio::test(start_paused = true)]
async fn a_node_on_a_thin_line_gets_the_batch_that_it_has_missed() {
    let (stage, bytes) = (Stage::new(3, 0, |_| {}).await, 4 << 20);
    stage.behave(2, Manner::MissesBatches);
    stage.submit(&stage.operator, batch_of(bytes as u64, 7)).await.unwrap();
    (0..3).for_each(|node| stage.behave(node, Manner::Thin));
    sleep(Duration::from_secs(30)).await;
    assert!(stage.stored()[2] < bytes);

    sleep(Duration::from_secs(60)).await;
    assert!(stage.stored()[2] >= bytes);
    until_recovered(&stage, 2).await;
}
