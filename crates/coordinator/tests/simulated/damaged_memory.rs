//! A market that changes in silence, with no record or event to show for it.

use std::time::Duration;

use coppice_coordinator::Node;
use coppice_market::{Amount, Instruction, Order, Receipt, Span};
use coppice_proof::{Address, Digest};
use coppice_protocol::{ErrorCode, GenesisFile, Hello, LedgerQuery, Notice};
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use crate::divergence::{
    HOT_KEY, assert_it_never_misstates_the_hot_key, catch_up_by_snapshot, hot_keys_stated, order,
};
use crate::network::Manner;
use crate::stage::{Stage, member, transactions};

const WRONG_KEY: Address = Address([8; 20]);

/// Puts `after` in the first place where the market has `before`.
fn replace<T: Serialize>(node: &Node, before: T, after: T) {
    let [before, after] = [before, after].map(|it| postcard::to_stdvec(&it).unwrap());
    node.damage(|market| {
        let mut bytes = postcard::to_stdvec(market).unwrap();
        let place = bytes.windows(before.len()).position(|window| window == before).unwrap();
        bytes.splice(place..place + before.len(), after);
        *market = postcard::from_bytes(&bytes).unwrap();
    });
}

/// Three nodes with so many idle `accounts`, an operator with a hot key, and a follower.
async fn market_with(accounts: u32) -> (Stage, usize) {
    let mut genesis = GenesisFile::new("stage", (0..3).map(member).collect());
    let address = |number: u32| Address(*Digest::of_value("", &number).0.first_chunk().unwrap());
    genesis.balances.extend((0..accounts).map(|number| (address(number), Amount(1))));
    genesis.faucet = Some(Amount(1 << 40));
    let stage = Stage::of(genesis, Duration::ZERO, 0).await;
    let request = order(&stage, Instruction::Authorize(Some(HOT_KEY)));
    let victim = stage.follower();
    stage.nodes[victim].writes.send(request).await.unwrap();
    (stage, victim)
}

#[tokio::test(start_paused = true)]
async fn no_read_is_answered_from_a_damaged_market_and_its_node_stops_within_two_seconds() {
    for accounts in [0, 30_000] {
        let (stage, victim) = market_with(accounts).await;
        replace(&stage.nodes[victim], HOT_KEY, WRONG_KEY);
        let asking = assert_it_never_misstates_the_hot_key(&stage, victim);
        timeout(Duration::from_secs(2), asking).await.expect("it has not stopped");
    }
}

/// Only the leader's word is against it, so it does not stop.
#[tokio::test(start_paused = true)]
async fn of_three_members_a_damaged_one_answers_no_read_while_another_has_a_borrowed_state() {
    let (stage, laggard) = catch_up_by_snapshot(WRONG_KEY).await;
    let (leader, victim) = (stage.leader(), 3 - stage.leader() - laggard);
    replace(&stage.nodes[victim], HOT_KEY, WRONG_KEY);
    assert_eq!(hot_keys_stated(&stage, victim).await, [], "a replica misstated an account");
    assert_eq!(hot_keys_stated(&stage, leader).await, [Some(HOT_KEY); 30]);
}

/// The laggard would take the damage for the truth, and the two would confirm each other for good.
#[tokio::test(start_paused = true)]
async fn a_leader_s_damage_does_not_reach_a_laggard_by_a_snapshot() {
    let (stage, laggard) = catch_up_by_snapshot(WRONG_KEY).await;
    let (leader, third) = (stage.leader(), 3 - stage.leader() - laggard);
    stage.behave(laggard, Manner::CutOff);
    replace(&stage.nodes[leader], HOT_KEY, Address([9; 20]));
    sleep(Duration::from_secs(60)).await;
    stage.behave(laggard, Manner::Sound);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(hot_keys_stated(&stage, leader).await, [], "a replica misstated an account");
    assert_eq!(hot_keys_stated(&stage, third).await, [Some(HOT_KEY); 30]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_cures_damaged_memory() {
    let (mut stage, victim) = market_with(0).await;
    // With one member away no majority is against it, so it runs on for as long as it is left to.
    stage.behave(3 - stage.leader() - victim, Manner::CutOff);
    sleep(Duration::from_secs(15)).await;
    replace(&stage.nodes[victim], HOT_KEY, WRONG_KEY);
    sleep(Duration::from_secs(60)).await;
    stage.restart(victim, false).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(hot_keys_stated(&stage, victim).await, [Some(HOT_KEY); 30]);
}

#[tokio::test(start_paused = true)]
async fn no_request_is_refused_because_of_damage() {
    let (stage, victim) = market_with(0).await;
    let node = &stage.nodes[victim];
    let balance = node.inspect(|market, _| market.account(stage.operator.address()).balance);
    replace(node, balance, Amount(1));
    let instruction = Instruction::Transfer { to: HOT_KEY, amount: Amount(1_000) };
    let error =
        node.writes.send(stage.sign(&stage.operator, Order { nonce: 3, id: None, instruction }));
    assert_eq!(error.await.unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_gets_no_receipt_from_a_market_that_has_just_been_damaged() {
    let (stage, _) = market_with(0).await;
    let submit = || stage.submit(&stage.operator, transactions().bytes().clone());
    let Ok(Receipt::Admitted(admission)) = submit().await else { panic!("it was not admitted") };
    until_entries_pause(&stage.nodes[0]).await;
    let mut wrong = admission;
    wrong.fee.0 ^= 1;
    replace(&stage.nodes[0], admission, wrong);
    assert_eq!(submit().await.map_err(|error| error.code), Err(ErrorCode::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_read_is_not_let_go_because_its_damage_has_been_overwritten() {
    let (stage, victim) = market_with(0).await;
    let node = &stage.nodes[victim];
    replace(node, HOT_KEY, WRONG_KEY);
    let mend = async {
        sleep(Duration::from_millis(200)).await;
        replace(node, WRONG_KEY, HOT_KEY);
    };
    let (account, ()) = tokio::join!(node.reads.account(stage.operator.address()), mend);
    assert!(account.is_err(), "a replica misstated an account");
}

#[tokio::test(start_paused = true)]
async fn a_read_waits_for_no_entry_however_large_the_market_is() {
    for accounts in [0, 30_000] {
        let (stage, reader) = market_with(accounts).await;
        for _ in 0..20 {
            let began = Instant::now();
            stage.nodes[reader].reads.market().await.unwrap();
            assert!(began.elapsed() < Duration::from_millis(20), "{:?}", began.elapsed());
            sleep(Duration::from_millis(7)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damage_that_nobody_reads_stops_its_node_at_the_next_checkpoint() {
    let (stage, victim) = market_with(0).await;
    replace(&stage.nodes[victim], HOT_KEY, WRONG_KEY);
    let why = timeout(Duration::from_secs(6), stage.nodes[victim].failed()).await.unwrap();
    assert!(why.to_string().contains("memory is damaged"), "{why}");
}

/// No entry comes between the damage and the read, if both follow this.
async fn until_entries_pause(node: &Node) {
    let applied = || node.inspect(|_, index| index);
    let mut before = None;
    while before.replace(applied()) != Some(applied()) {
        sleep(Duration::from_millis(10)).await;
    }
}

/// Whether a prover is told of a wrong rule, if it connects so long after the damage.
async fn is_welcome_wrong(delay: Duration) -> bool {
    let (stage, victim) = market_with(0).await;
    let (prover, node) = (stage.hire("prover", 1).await, &stage.nodes[victim]);
    until_entries_pause(node).await;
    let rules = node.inspect(|market, _| market.rules().clone());
    let mut wrong = rules.clone();
    wrong.heartbeat_interval = Span(rules.heartbeat_interval.0 ^ 1);
    replace(node, &rules, &wrong);
    sleep(delay).await;
    let hello = stage.sign(&prover, Hello::default());
    let Ok(mut feed) = node.work.open(hello, stream::pending()).await else { return false };
    let notices = feed.next().await.and_then(Result::ok).unwrap_or_default();
    let wrong = wrong.heartbeat_interval;
    notices.iter().any(|it| matches!(it, Notice::Welcome(it) if it.heartbeat_interval == wrong))
}

#[tokio::test(start_paused = true)]
async fn a_prover_hears_nothing_from_a_market_that_was_damaged_a_tenth_of_a_second_ago() {
    assert!(!is_welcome_wrong(Duration::from_millis(100)).await);
}

#[tokio::test(start_paused = true)]
async fn a_prover_hears_nothing_from_a_market_that_has_just_been_damaged() {
    assert!(!is_welcome_wrong(Duration::ZERO).await, "it was told what a damaged market says");
}

#[tokio::test(start_paused = true)]
async fn no_ledger_is_read_from_history_that_was_damaged_in_memory() {
    let (stage, victim) = market_with(0).await;
    let query = LedgerQuery { from: 0, account: None, limit: 0 };
    let sound = stage.nodes[victim].reads.ledger(query).await.unwrap();
    stage.disks[victim].with(|it| it.flip_in_cached_rows(stage.operator.address().as_bytes()));
    if let Ok(page) = stage.nodes[victim].reads.ledger(query).await {
        assert_eq!(page, sound, "it gave a ledger that no other node has");
    }
}
