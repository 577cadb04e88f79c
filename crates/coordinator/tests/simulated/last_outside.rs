//! No change of members leaves old history in one bucket alone.

use std::sync::Arc;
use std::time::Duration;

use coppice_coordinator::machine::disk::HistoryStore;
use coppice_market::{Amount, Instruction, Order};
use coppice_testbed::Bucket;
use tokio::time::sleep;

use crate::network::Manner;
use crate::stage::{Stage, key};

const SECOND: Duration = Duration::from_secs(1);
/// The one founder that has no store.
const OUTSIDER: usize = 3;

/// The nodes that boot from now on are `node`, with a folder in the bucket of this `name`.
fn use_bucket(stage: &mut Stage, node: usize, name: Option<&str>) {
    stage.history_store = name.map(|name| HistoryStore {
        objects: Arc::<Bucket>::default(),
        place: String::new(),
        bucket: name.into(),
        local_bytes: 64 << 10,
        key: key(node),
        network: stage.nodes[0].genesis().id(),
    });
}

/// Three of four members share a bucket.
async fn sharing() -> Stage {
    let mut stage = Stage::new(4, 0, |_| {}).await;
    for node in 0..OUTSIDER {
        use_bucket(&mut stage, node, Some("shared"));
        stage.restart(node, false).await;
        stage.until_these_serve(&[0, 1, 2, 3]).await;
    }
    stage
}

/// Adds more history than their disks keep.
async fn grow(stage: &Stage) {
    for nonce in 2..600 {
        let order = Order { nonce, id: None, instruction: Instruction::Stake(Amount(1)) };
        stage.nodes[0].writes.send(stage.sign(&stage.operator, order)).await.unwrap();
        sleep(SECOND / 20).await;
    }
    sleep(5 * SECOND).await;
}

async fn having_evicted() -> Stage {
    let stage = sharing().await;
    grow(&stage).await;
    stage
}

/// Whether the founders' change to these `members` is complete after so many `seconds`.
async fn changes_to(members: &[usize], seconds: u32, stage: &Stage) -> bool {
    stage.agree_by(&[0, 1, 2], members).await;
    sleep(seconds * SECOND).await;
    has_changed(stage)
}

fn has_changed(stage: &Stage) -> bool {
    stage.nodes[1].reads.local_membership().eras.len() == 2
}

fn says_why(stage: &Stage) -> bool {
    let trouble = stage.nodes[1].status().history_store.unwrap().trouble;
    trouble.is_some_and(|it| it.contains("a change of members waits"))
}

#[tokio::test(start_paused = true)]
async fn the_last_member_outside_a_bucket_leaves_only_once_another_has_its_history() {
    let mut stage = having_evicted().await;
    assert!(!changes_to(&[0, 1, 2], 90, &stage).await, "it has left");
    assert!(says_why(&stage));

    use_bucket(&mut stage, 2, None);
    stage.restart(2, false).await;
    sleep(30 * SECOND).await;
    assert!(has_changed(&stage));
    assert!(!says_why(&stage));
}

#[tokio::test(start_paused = true)]
async fn the_last_member_outside_a_bucket_is_replaced_only_by_another_outsider() {
    for bucket in [None, Some("other"), Some("shared")] {
        let mut stage = having_evicted().await;
        use_bucket(&mut stage, 4, bucket);
        stage.start(4).await;
        assert_eq!(changes_to(&[0, 1, 2, 4], 40, &stage).await, bucket != Some("shared"));
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_member_outside_a_bucket_is_given_up_only_if_it_was_dead_at_the_agreement() {
    let stage = having_evicted().await;
    assert!(!changes_to(&[0, 1, 2], 10, &stage).await, "it has left");
    stage.behave(OUTSIDER, Manner::Vanished);
    sleep(90 * SECOND).await;
    assert!(!has_changed(&stage), "a pause was taken for its death");

    changes_to(&[0, 1, 2, 3], 10, &stage).await;
    assert!(!says_why(&stage));
    changes_to(&[0, 1, 2], 30, &stage).await;
    assert_eq!(stage.nodes[1].reads.local_membership().present().members.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_dead_member_outside_a_bucket_is_replaced_by_an_outsider_at_once() {
    let mut stage = having_evicted().await;
    stage.behave(OUTSIDER, Manner::Vanished);
    use_bucket(&mut stage, 4, None);
    stage.start(4).await;
    assert!(changes_to(&[0, 1, 2, 4], 40, &stage).await);
}

#[tokio::test(start_paused = true)]
async fn a_member_in_the_bucket_is_replaced_though_the_one_outside_is_down() {
    let mut stage = having_evicted().await;
    stage.behave(OUTSIDER, Manner::Vanished);
    use_bucket(&mut stage, 4, Some("shared"));
    stage.start(4).await;
    assert!(changes_to(&[1, 2, 3, 4], 40, &stage).await);
}

/// The change waits for its newcomer meanwhile.
#[tokio::test(start_paused = true)]
async fn no_history_leaves_a_disk_on_the_word_of_a_member_that_is_leaving() {
    let mut stage = sharing().await;
    assert!(!changes_to(&[0, 1, 2, 4], 1, &stage).await);
    grow(&stage).await;
    for node in 0..OUTSIDER {
        let store = stage.nodes[node].status().history_store.unwrap();
        assert!(store.local_bytes > store.local_bound, "{store:?}");
    }
    use_bucket(&mut stage, 4, None);
    stage.start(4).await;
    sleep(40 * SECOND).await;
    assert!(has_changed(&stage));
}
