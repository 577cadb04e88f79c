//! A replica that differs from the majority stops and says why, and nobody else does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::Node;
use coppice_coordinator::machine::Lane;
use coppice_market::{Amount, Announcement, Instruction, Market, Order};
use coppice_proof::Address;
use coppice_protocol::log::Record;
use coppice_protocol::{Action, Key, LedgerQuery, SignedRequest};
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};

use crate::network::{Manner, Tamper, body};
use crate::stage::{Stage, first_batch, proof_for};

/// Damages some bytes wherever they occur in one lane, as bad memory might.
struct Rot(Lane, Bytes);

impl Tamper for Rot {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        let mut message = message.to_vec();
        let place = message.windows(self.1.len()).position(|window| window == self.1);
        if let Some(place) = place.filter(|_| lane == self.0) {
            message[place + self.1.len() - 1] ^= 1;
        }
        Some(message.into())
    }
}

/// Puts one record in the place of another that is as long, as a lying leader might.
struct Swap(Bytes, Bytes);

impl Tamper for Swap {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        let mut message = message.to_vec();
        if let Some(place) = message.windows(self.0.len()).position(|window| window == self.0) {
            message[place..][..self.1.len()].copy_from_slice(&self.1);
        }
        Some(message.into())
    }
}

/// Takes every message and never answers, as a paused node does.
struct Silent;

impl Tamper for Silent {
    fn message(&self, _: Lane, _: Bytes) -> Option<Bytes> {
        None
    }
}

/// Keeps the log from a node, so that it will need a snapshot.
struct Deaf;

impl Tamper for Deaf {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        (lane != Lane::Log && lane != Lane::Bulk).then_some(message)
    }
}

/// Why `victim` stops. It must be the only one that does.
async fn last_words(stage: &Stage, victim: usize) -> String {
    let failure = timeout(Duration::from_secs(15), stage.nodes[victim].failed()).await.unwrap();
    assert!(stage.nodes[victim].reads.market().await.is_err());
    sleep(Duration::from_secs(15)).await;
    for (number, node) in stage.nodes.iter().enumerate() {
        assert_eq!(node.status().ready, number != victim);
        assert_eq!(node.failed().now_or_never().is_some(), number == victim);
    }
    failure.to_string()
}

/// Has one follower skip a request that the others apply.
async fn mishear(action: impl Into<Action>) -> String {
    let stage = Stage::new(3, 0, |_| {}).await;
    let request = stage.sign(&stage.hire("prover", 1).await, action);
    let victim = stage.follower();
    stage.tamper(victim, Arc::new(Rot(Lane::Log, request.payload.clone())));
    stage.nodes[stage.leader()].writes.send(request).await.unwrap();
    last_words(&stage, victim).await
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_misses_a_payment_stops() {
    let why =
        mishear(Order { nonce: 2, id: None, instruction: Instruction::Unbond(Amount(1)) }).await;
    assert!(why.contains("the events up to log entry"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_misses_a_request_which_causes_no_event_stops() {
    let systems = vec![coppice_proof::StandIn::NAME.parse().unwrap()];
    let why = mishear(Announcement::new(2, 2, systems)).await;
    assert!(why.contains("the events up to log entry"), "{why}");
}

/// The operator's third order.
pub(crate) fn order(stage: &Stage, instruction: Instruction) -> SignedRequest {
    stage.sign(&stage.operator, Order { nonce: 2, id: None, instruction })
}

/// Has one follower, which it gives, apply a sound record in the place of `request`.
pub(crate) async fn mislead(
    stage: &Stage,
    request: SignedRequest,
    instead: SignedRequest,
) -> usize {
    let victim = stage.follower();
    let [told, instead] = [request.clone(), instead].map(|it| Record::Request(it).encode());
    assert_eq!(told.len(), instead.len());
    stage.tamper(victim, Arc::new(Swap(told, instead)));
    stage.nodes[stage.leader()].writes.send(request).await.unwrap();
    victim
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_given_another_record_which_causes_no_event_stops() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let prover = stage.hire("prover", 1).await;
    let [request, instead] = [2, 3].map(|slots| {
        let systems = vec![coppice_proof::StandIn::NAME.parse().unwrap()];
        stage.sign(&prover, Announcement::new(2, slots, systems))
    });
    let why = last_words(&stage, mislead(&stage, request, instead).await).await;
    assert!(why.contains("the events up to log entry"), "{why}");
}

/// A follower's market has a wrong hot key, though every record that it has applied was sound.
async fn damage_memory() -> (Stage, usize) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let (victim, request) =
        (stage.follower(), order(&stage, Instruction::Authorize(Some(HOT_KEY))));
    stage.nodes[stage.leader()].writes.send(request).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let rot = Rot(Lane::Bulk, HOT_KEY.as_bytes().to_vec().into());
    stage.log_disks[victim].edit_snapshot(|state| rot.message(Lane::Bulk, state).unwrap());
    stage.cut_power(&[victim]).await;
    (stage, victim)
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_state_differs_in_silence_stops() {
    let (stage, victim) = damage_memory().await;
    let why = last_words(&stage, victim).await;
    assert!(why.contains("the state after log entry"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_starts_from_a_snapshot_of_its_damaged_memory_answers_no_read() {
    let (stage, victim) = damage_memory().await;
    let asking = assert_it_never_misstates_the_hot_key(&stage, victim);
    timeout(Duration::from_secs(7), asking).await.expect("it has not stopped");
}

/// `mislead` has the others apply one of two payments with one nonce. A follower must then give no
/// receipt for the other, and stream no entry.
async fn assert_it_tells_of_no_false_payment(
    mislead: impl AsyncFnOnce(&Stage, SignedRequest, SignedRequest),
) {
    let stage = Stage::new(3, 0, |_| {}).await;
    let victim = &stage.nodes[stage.follower()];
    let from = stage.nodes[stage.leader()].inspect(|market, _| market.supply().next_serial);
    let query = LedgerQuery { from, account: None, limit: 0 };
    let mut ledger = victim.reads.follow_ledger(query).await.unwrap();
    let [paid, rival] =
        [1, 2].map(|it| order(&stage, Instruction::Transfer { to: HOT_KEY, amount: Amount(it) }));
    mislead(&stage, paid, rival.clone()).await;

    let follow = async {
        while let Ok((page, _)) = ledger.next_page(async || ()).await {
            assert_eq!(page.entries, [], "it streamed a payment that was never made");
        }
    };
    let (receipt, ()) = tokio::join!(victim.writes.send(rival), follow);
    assert!(receipt.is_err(), "it acknowledged a payment that was never made");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_given_another_payment_gives_no_receipt_for_it_and_streams_no_entry() {
    assert_it_tells_of_no_false_payment(async |stage, paid, rival| {
        mislead(stage, paid, rival).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn no_receipt_is_given_until_a_majority_would_remember_its_commit_after_a_power_cut() {
    let stage = Stage::new(5, 0, |_| {}).await;
    for (nonce, gateway) in (2..).zip(&stage.nodes) {
        let instruction = Instruction::Authorize(Some(Address([nonce as u8; 20])));
        let request = stage.sign(&stage.operator, Order { nonce, id: None, instruction });
        let applied = async {
            loop {
                let look =
                    |market: &Market, index| (market.account(stage.operator.address()), index);
                match gateway.inspect(look) {
                    (account, index) if account.hot_key == Some(Address([nonce as u8; 20])) => {
                        break index;
                    }
                    _ => sleep(Duration::from_millis(1)).await,
                }
            }
        };
        let (receipt, index) = tokio::join!(gateway.writes.send(request), applied);
        receipt.unwrap();
        let remembering = stage.log_disks.iter().filter(|disk| disk.knows_committed(index));
        assert!(remembering.count() >= 3, "a power cut would let one member undo the order");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_state_differs_in_silence_answers_no_read() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let [request, instead] =
        [HOT_KEY, Address([8; 20])].map(|key| order(&stage, Instruction::Authorize(Some(key))));
    let victim = mislead(&stage, request, instead).await;
    assert_it_never_misstates_the_hot_key(&stage, victim).await;
}

/// Asks `victim` for the operator's account until it stops, and demands that no answer is wrong.
pub(crate) async fn assert_it_never_misstates_the_hot_key(stage: &Stage, victim: usize) {
    while stage.nodes[victim].failed().now_or_never().is_none() {
        if let Ok(account) = stage.nodes[victim].reads.account(stage.operator.address()).await {
            assert_eq!(account.hot_key, Some(HOT_KEY), "a replica misstated an account");
        }
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_skipped_a_damaged_record_answers_no_read() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (victim, instruction) = (stage.follower(), Instruction::Authorize(Some(HOT_KEY)));
    let request = stage.sign(&stage.operator, Order { nonce: 2, id: None, instruction });
    stage.tamper(victim, Arc::new(Rot(Lane::Log, request.payload.clone())));
    stage.nodes[stage.leader()].writes.send(request).await.unwrap();
    assert_it_never_misstates_the_hot_key(&stage, victim).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_skipped_a_damaged_record_gives_no_receipt_and_streams_no_entry() {
    assert_it_tells_of_no_false_payment(async |stage, paid, _| {
        stage.tamper(stage.follower(), Arc::new(Rot(Lane::Log, paid.payload.clone())));
        stage.nodes[stage.leader()].writes.send(paid).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_got_a_damaged_finding_answers_no_read() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let (victim, task) = (stage.follower(), leases[0].task.digest());
    stage.tamper(victim, Arc::new(Rot(Lane::Log, task.0.to_vec().into())));
    stage.deliver(stage.leader(), &prover, leases[0].lease, proof_for(&leases[0])).await.unwrap();

    while stage.nodes[victim].failed().now_or_never().is_none() {
        if let Ok(batch) = stage.nodes[victim].reads.batch(first_batch()).await {
            assert!(!batch.record.is_open(), "it showed a final batch as open");
        }
        sleep(Duration::from_millis(50)).await;
    }
}

/// How long the leader takes over its slowest read, of those that each follow a record of garbage.
async fn slowest_read_after_garbage(stage: &Stage) -> Duration {
    let mut garbage = order(stage, Instruction::Faucet);
    garbage.payload = Bytes::new();
    let (garbage, mut slowest) = (Record::Request(garbage), Duration::ZERO);
    for _ in 0..5 {
        let leader = &stage.nodes[stage.leader()];
        assert_eq!(leader.commit(&garbage).await.unwrap(), []);
        let began = Instant::now();
        leader.reads.market().await.unwrap();
        slowest = slowest.max(began.elapsed());
    }
    slowest
}

#[tokio::test(start_paused = true)]
async fn a_member_that_sends_garbage_and_then_keeps_silent_hardly_slows_reads() {
    let stage = Stage::new(3, 0, |_| {}).await;
    stage.tamper(stage.follower(), Arc::new(Silent));
    let slowest = slowest_read_after_garbage(&stage).await;
    assert!(slowest < Duration::from_millis(200), "{slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn doubt_ends_though_the_only_other_node_hears_the_log_late() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (absent, late) = (stage.follower(), (stage.follower() + 1) % 3);
    stage.behave(absent, Manner::CutOff);
    stage.behave(late, Manner::Straggling);
    sleep(Duration::from_secs(30)).await;
    let slowest = timeout(Duration::from_secs(100), slowest_read_after_garbage(&stage)).await;
    assert!(matches!(slowest, Ok(it) if it < Duration::from_secs(5)), "{slowest:?}");
}

/// A follower misses so much that it gets a snapshot, in which `damaged` does not survive.
pub(crate) async fn catch_up_by_snapshot(damaged: Address) -> (Stage, usize) {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (victim, leader) = (stage.follower(), &stage.nodes[stage.leader()]);
    stage.tamper(victim, Arc::new(Deaf));
    let instruction = Instruction::Authorize(Some(HOT_KEY));
    leader
        .writes
        .send(stage.sign(&stage.operator, Order { nonce: 2, id: None, instruction }))
        .await
        .unwrap();
    sleep(Duration::from_secs(600)).await;
    stage.tamper(victim, Arc::new(Rot(Lane::Bulk, damaged.as_bytes().to_vec().into())));
    (stage, victim)
}

pub(crate) const HOT_KEY: Address = Address([7; 20]);

#[tokio::test(start_paused = true)]
async fn a_replica_that_takes_up_a_bad_snapshot_stops() {
    let (stage, victim) = catch_up_by_snapshot(HOT_KEY).await;
    let (why, ()) = tokio::join!(
        last_words(&stage, victim),
        assert_it_never_misstates_the_hot_key(&stage, victim)
    );
    assert!(why.contains("the state after log entry"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_takes_up_a_good_snapshot_serves() {
    let (stage, _) = catch_up_by_snapshot(Key::from_seed(b"nobody").address()).await;
    sleep(Duration::from_secs(30)).await;
    assert!(stage.nodes.iter().all(|node| node.status().ready));
}

/// Says of every state that it has the same as its `dupe`, to whom it gave a false one.
struct Echo {
    liar: Address,
    dupe: Arc<Node>,
}

impl Tamper for Echo {
    fn answer(&self, _: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        // Nothing else is so short a question with a digest for an answer.
        let is_about_state = body(message).len() < 8 && body(message).first() == Some(&1);
        let dupe_s = || self.dupe.answer_peer(self.liar, message.clone()).now_or_never()?.ok();
        match (is_about_state && answer.len() == 33).then(dupe_s).flatten() {
            Some(theirs) if theirs.len() == 33 => [&answer[..1], &theirs[1..]].concat().into(),
            _ => answer,
        }
    }
}

/// The leader of three gives a follower a false snapshot, and vouches for it. Also gives the third.
async fn dupe_by_snapshot() -> (Stage, usize, usize) {
    let (stage, victim) = catch_up_by_snapshot(HOT_KEY).await;
    let leader = stage.leader();
    let echo = Echo { liar: stage.nodes[leader].address(), dupe: stage.nodes[victim].clone() };
    stage.tamper(leader, Arc::new(echo));
    (stage, victim, 3 - leader - victim)
}

/// The hot keys that `node` states over half a minute.
pub(crate) async fn hot_keys_stated(stage: &Stage, node: usize) -> Vec<Option<Address>> {
    let mut keys = Vec::new();
    for _ in 0..30 {
        let account = stage.nodes[node].reads.account(stage.operator.address());
        let (account, ()) =
            tokio::join!(timeout(Duration::from_secs(1), account), sleep(Duration::from_secs(1)));
        keys.extend(account.into_iter().flatten().map(|account| account.hot_key));
    }
    keys
}

#[tokio::test(start_paused = true)]
async fn of_three_members_a_leader_s_false_snapshot_is_not_served_and_stops_no_honest_node() {
    let (mut stage, victim, third) = dupe_by_snapshot().await;
    assert_eq!(hot_keys_stated(&stage, victim).await, [], "it served a false snapshot");
    assert!(!stage.nodes[victim].status().ready);
    // To the third, that is just like damage to its own memory. It serves once anybody agrees with it.
    assert_eq!(hot_keys_stated(&stage, third).await, [], "it served a state that nobody shares");
    let leader = stage.leader();
    stage.tamper(leader, Arc::new(Rot(Lane::Bulk, HOT_KEY.as_bytes().to_vec().into())));
    sleep(Duration::from_secs(2)).await;
    assert_eq!(hot_keys_stated(&stage, third).await, [Some(HOT_KEY); 30]);
    assert!(stage.nodes[third].failed().now_or_never().is_none());

    // A restart does not make the state its own.
    stage.cut_power(&[victim]).await;
    let echo = Echo { liar: stage.nodes[leader].address(), dupe: stage.nodes[victim].clone() };
    stage.tamper(leader, Arc::new(echo));
    assert_eq!(hot_keys_stated(&stage, victim).await, [], "it served a false snapshot");
}

/// A limit: to the follower this is just like an honest leader and a third member that is gone for good.
#[tokio::test(start_paused = true)]
async fn of_three_members_a_false_snapshot_is_served_only_until_the_third_is_heard_again() {
    let (stage, victim, third) = dupe_by_snapshot().await;
    stage.behave(third, Manner::CutOff);
    assert_ne!(hot_keys_stated(&stage, victim).await, []);

    stage.behave(third, Manner::Sound);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(hot_keys_stated(&stage, victim).await, [], "it served a false snapshot");
}
