//! A node whose disk another program has filled.

use std::time::Duration;

use coppice_market::Blob;
use tokio::time::timeout;

use crate::{
    history::check_ledger,
    story::{Batch, commit_payments},
    world::{Conduct, RETENTION, World, wait},
};

/// Leaves `node` half a margin, and gives it time to notice. Its blobs take over three margins.
pub(crate) async fn fill(world: &World, node: usize) {
    world.disks[node].with(|disk| disk.leave_free(128 << 10, 4 << 20));
    wait(1).await;
}

async fn open_batches(world: &World) -> (Vec<Batch>, Vec<Blob>) {
    let (batches, mut blobs) = (Vec::from_iter((0..7).map(Batch::prove)), Vec::new());
    for batch in &batches {
        blobs.extend(batch.vet(world, &[0, 1, 2]).await);
        world.need(&blobs);
        // Each has a segment of its own.
        wait(31).await;
    }
    world.until_whole(0).await;
    (batches, blobs)
}

#[tokio::test(start_paused = true)]
async fn a_full_node_deletes_what_a_majority_has_without_it_and_then_repairs_itself() {
    for skips_history in [false, true] {
        let mut world = World::of(3).await;
        let (batches, blobs) = open_batches(&world).await;
        fill(&world, 0).await;
        let (open, held) = (&blobs[..8], world.blob_bytes(0));
        world.set_conduct(&[2], Conduct::Unreachable);
        batches[1..].iter().for_each(|batch| world.commit(batch.finality()));
        commit_payments(&mut world, 0..20);
        world.need(open);
        if skips_history {
            world.install_snapshot(0);
        }
        wait(3 * RETENTION).await;
        assert_eq!(world.blob_bytes(0), held, "one peer is no majority");

        world.set_conduct(&[2], Conduct::Answers);
        wait(2 * RETENTION).await;
        assert!(world.blob_bytes(0) < held / 4 && world.node(0).health().is_whole());
        world.set_conduct(&[1, 2], Conduct::Unreachable);
        check_ledger(&world, 0, 20).await;
        for batch in &batches[1..] {
            batch.check_on(&world, 0).await;
        }
        for blob in open {
            assert!(world.node(0).read(*blob).await.is_ok());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_all_restart_full_still_delete_what_nobody_needs() {
    let mut world = World::of(3).await;
    open_batches(&world).await.0.iter().for_each(|batch| world.commit(batch.finality()));
    world.need(&[]);
    wait(5).await;
    for node in 0..3 {
        world.node(node).flush().await.unwrap();
        fill(&world, node).await;
        world.restart(node).await;
    }

    wait(2 * RETENTION).await;
    for node in 0..3 {
        assert_eq!(world.blob_bytes(node), 0);
        assert!(world.node(node).health().is_whole());
    }
}

/// On its word the old members may leave, with the only other copies.
#[tokio::test(start_paused = true)]
async fn a_node_whose_history_waits_in_memory_does_not_say_that_it_has_everything() {
    let mut world = World::of(3).await;
    world.until_whole(0).await;
    world.disks[0].with(|disk| disk.postpones_rows = true);
    commit_payments(&mut world, 0..20);
    assert!(
        !world.node(0).gather_all(&[], &[]).await,
        "a power cut would lose what it vouches for"
    );

    world.disks[0].with(|disk| disk.postpones_rows = false);
    assert!(world.node(0).gather_all(&[], &[]).await);
}

#[tokio::test(start_paused = true)]
async fn history_that_waits_in_memory_is_no_copy_and_lets_no_blob_go() {
    let mut world = World::of(3).await;
    let (batches, _) = open_batches(&world).await;
    let postpone = |world: &World, is_on| {
        world.disks[..2].iter().for_each(|disk| disk.with(|disk| disk.postpones_rows = is_on));
    };
    postpone(&world, true);
    let held = [0, 1, 2].map(|node| world.blob_bytes(node));
    batches.iter().for_each(|batch| world.commit(batch.finality()));
    world.need(&[]);
    let node = world.node(2);
    let copies =
        || node.await_copies(0..7, |peers, has_own| peers.len() + usize::from(has_own) > 1);
    assert!(timeout(Duration::from_secs(3 * RETENTION), copies()).await.is_err());
    assert_eq!([0, 1, 2].map(|node| world.blob_bytes(node)), held);

    postpone(&world, false);
    copies().await.unwrap();
    wait(2 * RETENTION).await;
    assert_eq!([0, 1, 2].map(|node| world.blob_bytes(node)), [0; 3]);
}
