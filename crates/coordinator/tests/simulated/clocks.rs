//! Wall clocks that are stepped under whole running coordinators.

use std::time::Duration;

use coppice_market::Receipt;
use tokio::time::sleep;

use crate::stage::{Stage, first_batch, proof_for, transactions};

const SECOND: Duration = Duration::from_secs(1);
/// Longer than the stage's window.
const DAY_MS: i64 = 86_400_000;

async fn assert_time_is_true(stage: &Stage) {
    let time = stage.nodes[0].reads.market().await.unwrap().time;
    let error = time.0.abs_diff(stage.clocks[0].true_time().0);
    assert!(error <= 1_000, "the time is {error} ms off");
}

#[tokio::test(start_paused = true)]
async fn booting_one_node_after_another_with_a_fast_clock_moves_nothing() {
    let mut stage = Stage::new(5, 0, |_| {}).await;
    for node in 0..5 {
        stage.clocks[node].set_skew(DAY_MS);
        stage.cut_power(&[node]).await;
        sleep(3 * SECOND).await;
        let skews =
            stage.nodes.iter().map(|it| (it.status().clock_skew_ms + 500).div_euclid(1_000));
        assert!(skews.eq((0..5).map(|it| if it == node { DAY_MS / 1_000 } else { 0 })));
        stage.clocks[node].set_skew(0);
        assert_time_is_true(&stage).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_sealed_the_moment_that_the_clocks_are_corrected_gets_its_whole_window() {
    for skew_ms in [DAY_MS, -DAY_MS] {
        let stage = Stage::new(5, 0, |_| {}).await;
        stage.clocks.iter().for_each(|clock| clock.set_skew(skew_ms));
        sleep(SECOND).await;
        stage.clocks.iter().for_each(|clock| clock.set_skew(0));

        let sealed_at = stage.clocks[0].true_time();
        let receipt = stage.submit(&stage.operator, transactions().bytes().clone()).await;
        assert!(matches!(receipt, Ok(Receipt::Admitted(_))), "{receipt:?}");
        sleep(SECOND).await;

        assert_time_is_true(&stage).await;
        let record = stage.nodes[0].reads.batch(first_batch()).await.unwrap().record;
        assert_eq!((record.sealed_at, record.late), (sealed_at, false));
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_clocks_neither_shorten_nor_lengthen_retention() {
    for skew_ms in [DAY_MS, -DAY_MS] {
        let mut stage = Stage::new(3, 1, |_| {}).await;
        stage.retention = 20 * SECOND;
        stage.cut_power(&[0, 1, 2]).await;
        sleep(5 * SECOND).await;
        let (prover, leaves) = stage.lease_leaves("prover").await;
        for leaf in &leaves {
            stage.deliver(0, &prover, leaf.lease, proof_for(leaf)).await.unwrap();
        }
        let root = stage.lease_offers(&prover).await.remove(0);
        stage.deliver(0, &prover, root.lease, proof_for(&root)).await.unwrap();
        sleep(5 * SECOND).await;
        let kept = stage.stored();

        stage.clocks.iter().for_each(|clock| clock.set_skew(skew_ms));
        sleep(12 * SECOND).await;
        assert_eq!(stage.stored(), kept);
        sleep(15 * SECOND).await;
        assert!(stage.stored().iter().zip(kept).all(|(now, before)| *now < before));
    }
}
