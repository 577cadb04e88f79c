//! A sound node does not have its operator set its data aside.

use std::time::Duration;

use coppice_market::Stage::Learning;
use coppice_market::{Consent, Proposal, VERSION};
use coppice_protocol::Promotion;
use coppice_protocol::log::endorse;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::stage::{Stage, key, member};

const FOUNDERS: [usize; 3] = [0, 1, 2];
/// Many times as long as a node takes to notice a change, and to compare its log with it.
const WATCH: Duration = Duration::from_secs(20);

/// The nodes have stopped at the switch, and their logs go on. The next release would endorse the change.
#[tokio::test(start_paused = true)]
async fn a_log_is_no_fork_for_lack_of_a_change_that_is_left_to_another_release() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let node = &stage.nodes[stage.follower()];
    let (same, signed_at, lease_time) = node.inspect(|market, _| {
        (
            market.membership().propose(FOUNDERS.map(member).into()),
            market.now(),
            market.lease_time(),
        )
    });
    let proposal = Proposal { version: VERSION + 1, ..same };
    let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
    let send = |signer| node.writes.send(stage.sign(&key(signer), consent.clone()));
    // The node may stop before it has answered the consent that stops it.
    _ = timeout(WATCH, join_all([0, 1].map(send))).await;
    timeout(WATCH, node.failed()).await.expect("it has stopped at the switch");

    let word = |signer| endorse(&key(signer), node.genesis().id(), proposal.digest(), Learning);
    let promotion = Promotion { endorsements: FOUNDERS.map(word).into(), proposal };
    node.show_promotion(promotion.clone()).await;
    sleep(WATCH).await;
    assert!(stage.anchors.iter().any(|it| it.promotions().contains(&promotion)), "it is unheard");
    assert_eq!(node.status().fork, None);
}
