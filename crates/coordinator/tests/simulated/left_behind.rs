//! A sole member moves, and the machine that it has left is started again, with its watermark and its seal.

use std::time::Duration;

use coppice_consensus::{SimulatedDisk, SimulatedMemory};
use coppice_coordinator::machine::{AnchorStore, MemoryAnchors};
use coppice_market::{Consent, Member};
use tokio::time::{sleep, timeout};

use crate::stage::{Stage, key, member};

const NEW_PLACE: &str = "elsewhere:1";
/// Longer than any time for which a node listens.
const LONG_SILENCE: Duration = Duration::from_secs(20);

impl Stage {
    async fn agree_on_place(&self, place: &str) {
        let (proposal, signed_at, lease_time) = self.nodes[0].inspect(|market, _| {
            let card = Member { peer: place.into(), ..member(0) };
            (market.membership().propose(vec![card]), market.now(), market.lease_time())
        });
        let serial = proposal.serial;
        let consent = self.sign(&key(0), Consent { proposal, signed_at, lease_time });
        self.nodes[0].writes.send(consent).await.unwrap();
        self.until_anchored_at(serial, &[0]).await;
    }

    async fn machine(&self) -> (SimulatedDisk, SimulatedMemory, MemoryAnchors) {
        let anchor = MemoryAnchors::new(self.anchors[0].saved());
        anchor.seal().await.unwrap();
        (self.back_up(0), self.memories[0].backup(), anchor)
    }
}

#[tokio::test(start_paused = true)]
async fn the_old_machine_stops_whether_it_was_left_before_the_consent_or_after_it() {
    for has_seen_consent in [false, true] {
        let mut stage = Stage::new(1, 0, |_| {}).await;
        let before = stage.machine().await;
        stage.agree_on_place(NEW_PLACE).await;
        let machine = if has_seen_consent { stage.machine().await } else { before };
        let payee = stage.pay_through(0, "payee").await;

        let old = stage.boot_twin(0, machine).await;
        stage.network.placed.lock().insert(member(0).peer, old.clone());
        for _ in 0..100 {
            assert!(old.reads.market().await.is_err(), "the old machine serves");
            sleep(LONG_SILENCE / 100).await;
        }
        let failure = timeout(LONG_SILENCE, old.failed()).await.unwrap().to_string();
        assert!(failure.contains("started elsewhere"), "{failure}");
        stage.assert_paid(&[0], payee).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_mover_is_stopped_neither_by_its_own_call_nor_by_the_machine_that_it_has_moved_back_from()
{
    let mut stage = Stage::new(1, 0, |_| {}).await;
    stage.network.placed.lock().insert(member(0).peer, stage.nodes[0].clone());
    stage.agree_on_place(NEW_PLACE).await;
    sleep(LONG_SILENCE).await;
    let machine = stage.machine().await;
    stage.agree_on_place(&member(0).peer).await;

    let _old = stage.boot_twin(0, machine).await;
    sleep(LONG_SILENCE).await;
    stage.pay_through(0, "payee").await;
}

#[tokio::test(start_paused = true)]
async fn a_mover_whose_files_have_served_at_the_old_place_since_is_the_one_that_stops() {
    let mut stage = Stage::new(1, 0, |_| {}).await;
    stage.agree_on_place(NEW_PLACE).await;
    let machine = stage.machine().await;
    stage.cut_power(&[0]).await;
    stage.until_these_serve(&[0]).await;
    stage.network.placed.lock().insert(member(0).peer, stage.nodes[0].clone());
    let payee = stage.pay_through(0, "payee").await;

    let stale = stage.boot_twin(0, machine).await;
    stage.network.placed.lock().insert(NEW_PLACE.into(), stale.clone());
    for _ in 0..100 {
        assert!(stale.reads.market().await.is_err(), "the older state is served");
        sleep(LONG_SILENCE / 100).await;
    }
    timeout(LONG_SILENCE, stale.failed()).await.unwrap();
    stage.assert_paid(&[0], payee).await;
}
