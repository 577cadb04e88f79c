//! Log entries that cause thousands of records, none of which may make a read or a row large.

use bytes::Bytes;
use coppice_coordinator::{machine::disk::Table, storage::Chapter};
use coppice_market::{Blob, Entry, Event, LeaseTime, Pot};

use crate::{
    history::check_ledger,
    story::{Batch, noise, payment},
    world::{World, address},
};

async fn row_lengths(world: &World, node: usize) -> Vec<usize> {
    world.node(node).flush().await.expect("it is running");
    let rows = world.disks[node].scan(vec![]..vec![0xff], usize::MAX).await;
    rows.expect("it is sound").iter().map(|(_, value)| value.len()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_crowded_entry_is_stored_read_and_copied_in_short_pages() {
    let mut world = World::of(3).await;
    world.commit((0..300).map(|serial| Event::Entry(payment(serial))).collect());
    check_ledger(&world, 0, 300).await;
    world.commit((300..40_000).map(|serial| Event::Entry(payment(serial))).collect());
    assert!(row_lengths(&world, 0).await.into_iter().max() <= Some(33 << 10));

    world.wipe(2).await;
    world.until_whole(2).await;
    assert_eq!(row_lengths(&world, 2).await, row_lengths(&world, 0).await);
}

#[tokio::test(start_paused = true)]
async fn the_newest_entries_are_listed_however_crowded_their_log_entries_are() {
    let mut world = World::of(1).await;
    let (from, to) = (Pot::Balance(address(1)), Pot::Stake(address(1)));
    let staking = |serial| Entry { from, to, ..payment(serial) };
    for start in (0..30_000).step_by(500) {
        world.commit((start..start + 500).map(|serial| Event::Entry(staking(serial))).collect());
    }
    for limit in [1, 101, 1001] {
        let newest = (0..30_000).rev().take(limit).map(staking).collect();
        assert_eq!(world.node(0).recent_entries(Some(address(1)), 30_000, limit).await, Ok(newest));
    }
}

#[tokio::test(start_paused = true)]
async fn the_forgeries_of_one_command_share_one_copy_of_its_verdicts() {
    let (world, batch, mut chapter) = (World::of(1).await, Batch::prove(0), Chapter::default());
    let commands = [noise(0, 100_000), noise(1, 100_000)];
    let slashes = Vec::from_iter((0..128).map(|attempt| {
        let mut slash = batch.forgery(Blob::of(&Bytes::new()));
        slash.lease.attempt = attempt;
        (slash, &commands[attempt as usize / 64])
    }));
    for (slash, command) in &slashes {
        chapter.note(&Event::Slashed(Box::new(slash.clone())), command);
    }
    world.node(0).record(0, LeaseTime(0), chapter);

    assert!(row_lengths(&world, 0).await.into_iter().sum::<usize>() < 300_000);
    for (slash, command) in slashes {
        let found = world.node(0).slash(slash.lease).await.unwrap().unwrap();
        assert_eq!((found.slash, found.command.as_ref()), (slash, Some(command)));
    }
}
