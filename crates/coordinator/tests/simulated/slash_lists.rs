//! A list of slashes needs no history but that of its provers and its page.

use std::sync::Arc;

use coppice_coordinator::machine::disk::HistoryStore;
use coppice_market::{Amount, Consent, Instruction, Order, Proposal, VERSION};
use coppice_protocol::{Key, RecentQuery};
use coppice_testbed::{Bucket, Mood, eventually};

use crate::stage::{Stage, key, member};

/// So little that a few hundred orders push the oldest history out.
const LOCAL_BYTES: u64 = 64 << 10;

/// Begins the first era that names this release's rules. What came before may lack some of its index.
async fn upgrade(stage: &Stage) {
    let node = &stage.nodes[0];
    let proposal =
        Proposal { version: VERSION, ..node.reads.local_membership().propose(vec![member(0)]) };
    let market = node.reads.market().await.unwrap();
    let consent = Consent { proposal, signed_at: market.time, lease_time: market.lease_time };
    node.writes.send(stage.sign(&key(0), consent)).await.unwrap();
    eventually("the era", async || (node.reads.local_membership().eras.len() > 1).then_some(()))
        .await;
}

async fn restart(stage: &mut Stage) {
    stage.restart(0, false).await;
    eventually("the node to serve", async || stage.nodes[0].status().ready.then_some(())).await;
}

/// A network whose one slash is in its history store, and that slash's forger.
async fn with_an_old_forgery() -> (Stage, Arc<Bucket>, Key) {
    let (mut stage, bucket) = (Stage::new(1, 0, |_| {}).await, Arc::<Bucket>::default());
    let (objects, place, network) = (bucket.clone(), String::new(), stage.nodes[0].genesis().id());
    stage.history_store = Some(HistoryStore {
        objects,
        place,
        bucket: String::new(),
        local_bytes: LOCAL_BYTES,
        key: key(0),
        network,
    });
    restart(&mut stage).await;
    let (forger, leases) = stage.lease_leaves("forger").await;
    stage.deliver(0, &forger, leases[0].lease, "trust me".into()).await.unwrap();
    for nonce in 2..1_000 {
        let order = Order { nonce, id: None, instruction: Instruction::Stake(Amount(1)) };
        stage.nodes[0].writes.send(stage.sign(&stage.operator, order)).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    (stage, bucket, forger)
}

#[tokio::test(start_paused = true)]
async fn an_honest_prover_s_list_is_read_while_a_forger_s_history_is_out_of_reach() {
    let (mut stage, bucket, forger) = with_an_old_forgery().await;
    upgrade(&stage).await;
    let honest = stage.hire("honest", 0).await;
    restart(&mut stage).await;

    let count = async |prover: &Key| {
        let query = RecentQuery { account: Some(prover.address()), ..RecentQuery::default() };
        stage.nodes[0].reads.recent_slashes(query).await.ok().map(|page| page.slashes.len())
    };
    *bucket.mood.lock() = Mood::Fails;
    assert_eq!([count(&honest).await, count(&forger).await], [Some(0), None]);
    *bucket.mood.lock() = Mood::Works;
    assert_eq!(eventually("the forger's list", async || count(&forger).await).await, 1);
}

#[tokio::test(start_paused = true)]
async fn so_is_a_full_page_of_everybody_s_recent_slashes() {
    let (mut stage, bucket, old_forger) = with_an_old_forgery().await;
    for name in ["second", "third"] {
        let forger = stage.hire(name, 1).await;
        let lease = eventually("a lease", async || stage.lease_offers(&forger).await.pop()).await;
        stage.deliver(0, &forger, lease.lease, "trust me".into()).await.unwrap();
    }
    upgrade(&stage).await;
    restart(&mut stage).await;

    *bucket.mood.lock() = Mood::Fails;
    let query = RecentQuery { limit: 1, ..RecentQuery::default() };
    let page = stage.nodes[0].reads.recent_slashes(query).await.unwrap();
    assert!(matches!(&page.slashes[..], [slash] if slash.prover != old_forger.address()));
}
