//! A node calls for its operator after a restore if it needs one, and not otherwise.

use std::cell::RefCell;
use std::io;
use std::time::Duration;

use coppice_market::Stage::Learning;
use coppice_market::{Consent, Proposal, VERSION};
use coppice_protocol::Promotion;
use coppice_protocol::log::endorse;
use coppice_testbed::eventually;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tracing::Level;

use crate::network::Manner::CutOff;
use crate::stage::{Stage, key, member};

const FOUNDERS: [usize; 3] = [0, 1, 2];
/// Many times as long as a node takes to notice a change, and to compare its log with it.
const WATCH: Duration = Duration::from_secs(20);

thread_local!(static WARNINGS: RefCell<String> = const { RefCell::new(String::new()) });

/// Keeps each thread's warnings. It is set for all, or another test could turn a warning off.
struct Warnings;

impl io::Write for Warnings {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        WARNINGS.with_borrow_mut(|all| all.push_str(&String::from_utf8_lossy(line)));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Two of three are enough for the change, but they are only two of the anchor's five.
#[tokio::test(start_paused = true)]
async fn an_anchor_follows_the_change_after_a_lost_growth_or_its_node_says_that_it_cannot() {
    tracing_subscriber::fmt().with_max_level(Level::WARN).with_writer(|| Warnings).init();
    let has_warned = || WARNINGS.take().contains("too few of the trust anchor's members");
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&FOUNDERS);
    stage.change_to(&[0, 1], &[0, 1, 2, 3, 4]).await;
    assert!(!has_warned(), "a sound change has raised the alarm");
    for node in 0..5 {
        stage.nodes[node].stop().await;
        stage.behave(node, CutOff);
    }
    stage.trusts_disks = true;
    for (node, backup) in backups {
        stage.swap_disks(node, Some(backup)).await;
    }
    stage.until_these_serve(&FOUNDERS).await;
    tracing::callsite::rebuild_interest_cache();

    stage.agree_by(&[0, 1], &FOUNDERS).await;
    let known = || stage.nodes[0].reads.local_membership();
    eventually("the change's end", async || (known().eras.len() > 1).then_some(())).await;
    sleep(WATCH).await;
    let has_followed = stage.anchors[0].saved().present() == known().present();
    assert_eq!(has_warned(), !has_followed);
}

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
