//! A network that was upgraded after its provers lacks the capabilities that they had announced.

use std::sync::Arc;
use std::time::Duration;

use coppice_client::Signer;
use coppice_market::Announcement;
use coppice_proof::Capabilities;
use coppice_protocol::Key;
use coppice_prover::{Config, Daemon, HonestExecutor};
use coppice_testbed::eventually;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::daemon::{Line, stage_with_a_stake};

#[tokio::test(start_paused = true)]
async fn a_daemon_announces_once_more_what_the_network_has_dropped() {
    let ((stage, _), key) = (stage_with_a_stake().await, Key::from_seed(b"prover"));
    let executor = Arc::new(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline());
    let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), key.clone());
    let daemon = Daemon::new(signer.clone(), executor, Config { slots: 1, stake_target: None });
    tokio::spawn(daemon.run(CancellationToken::new()));
    let view = async || stage.nodes[0].reads.machine(signer.machine()).await.ok();
    let first = eventually("its announcement", view).await;

    let bare = signer.announcement(first.announcement_serial + 1, first.slots, first.systems);
    let bare = Announcement { instance: first.instance, ..bare };
    stage.nodes[0].writes.send(stage.sign(&key, bare)).await.unwrap();
    sleep(Duration::from_mins(3)).await;
    let last = view().await.unwrap();
    assert_eq!(last.unannounced_capabilities, Capabilities::NONE);
    assert_eq!(last.announcement_serial, first.announcement_serial + 2);
}
