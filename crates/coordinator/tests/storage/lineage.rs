//! A disk comes back from a history that a restore of every node has given up.

use std::time::Duration;

use coppice_market::{Amount, Entry, Event};
use coppice_testbed::MemoryDisk;
use tokio::time::sleep;

use crate::story::{commit_payments, payment};
use crate::world::{Conduct, World, address, wait};

/// Restores every node from a backup, and commits so many other payments from the serial `from`.
/// The `returners` then get back their disks of the dead history, and must come to list the true ledger.
pub(crate) async fn check_return(
    world: &mut World,
    (entries, backups): Backup,
    (from, count): (u64, u64),
    returners: &[usize],
) {
    let (_, dead) = back_up(world).await;
    for node in 0..3 {
        world.cut_power(node).await;
    }
    world.roll_back(entries);
    world.disks = backups;
    for node in 0..3 {
        world.restart(node).await;
    }
    let others =
        Vec::from_iter((from..from + count).map(|it| Entry { amount: Amount(7), ..payment(it) }));
    others.iter().for_each(|entry| world.commit(vec![Event::Entry(*entry)]));
    wait(20).await;
    for &node in returners {
        world.cut_power(node).await;
        world.disks[node] = dead[node].backup();
        world.start(node).await;
        world.install_snapshot(node);
    }
    let all = Vec::from_iter((0..from).map(payment).chain(others));
    for &node in returners {
        world.until_whole(node).await;
        assert_eq!(world.node(node).ledger(0, None, 1_000).await.as_ref(), Ok(&all));
    }
}

/// The length of the log, and every disk.
type Backup = (usize, Vec<MemoryDisk>);

pub(crate) async fn back_up(world: &World) -> Backup {
    for node in 0..3 {
        world.node(node).flush().await.unwrap();
    }
    (world.entries(), world.disks.iter().map(MemoryDisk::backup).collect())
}

/// The dead history has 40 entries more than the backup, so the first true log is just as long.
#[tokio::test(start_paused = true)]
async fn history_that_was_given_up_is_fetched_again_though_another_node_has_it_too() {
    for (count, returners) in [(40, &[0][..]), (200, &[0]), (200, &[0, 1])] {
        let mut world = World::of(3).await;
        commit_payments(&mut world, 0..20);
        let backup = back_up(&world).await;
        commit_payments(&mut world, 20..60);
        check_return(&mut world, backup, (20, count), returners).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_stretch_with_no_page_between_two_gaps_hides_no_entry() {
    let mut world = World::of(3).await;
    commit_payments(&mut world, 0..20);
    let (entries, backups) = back_up(&world).await;
    for node in 1..3 {
        world.cut_power(node).await;
    }
    world.wipe(0).await;
    (0..10).for_each(|_| world.commit(Vec::new()));
    world.node(0).flush().await.unwrap();
    world.cut_power(0).await;

    world.roll_back(entries);
    for node in [1, 2] {
        world.disks[node] = backups[node].clone();
        world.restart(node).await;
    }
    commit_payments(&mut world, 20..60);
    world.start(0).await;
    world.install_snapshot(0);
    world.until_whole(0).await;
    let own = (1..60).step_by(3).map(payment).collect();
    assert_eq!(world.node(0).ledger(0, Some(address(1)), 100).await, Ok(own));
}

/// The dead history has its only payment at a later page than the true one has its next twenty.
#[tokio::test(start_paused = true)]
async fn a_dead_history_s_pointer_hides_no_true_entry_at_an_earlier_page() {
    let mut world = World::of(3).await;
    commit_payments(&mut world, 0..20);
    let (entries, backups) = back_up(&world).await;
    (0..20).for_each(|_| world.commit(Vec::new()));
    commit_payments(&mut world, 20..21);
    back_up(&world).await;
    for node in 0..3 {
        world.cut_power(node).await;
    }

    world.roll_back(entries);
    for node in [1, 2] {
        world.disks[node] = backups[node].clone();
        world.restart(node).await;
    }
    commit_payments(&mut world, 20..60);
    world.set_conduct(&[1, 2], Conduct::Unreachable);
    world.start(0).await;
    world.install_snapshot(0);
    // The read comes between two rounds of repair, so the dead history is not yet disowned.
    sleep(Duration::from_millis(250)).await;
    world.set_conduct(&[1, 2], Conduct::Answers);
    let own = (23..60).step_by(3).map(payment).collect();
    assert_eq!(world.node(0).ledger(21, Some(address(2)), 100).await, Ok(own));
}
