//! What a backlog does to rows.

use super::*;

/// The first offers of leaves while two rollups send half as much again as the fleet can prove.
fn in_a_backlog(fleet: &[(u32, u32)]) -> (World, Vec<Offer>) {
    let mut world = measured(fleet);
    let mut first = 0;
    for turn in 0..30_u16 {
        first = if turn == 10 { world.offers.len() } else { first };
        world.submit(["tern", "auk"][usize::from(turn % 2)], 256, AMPLE);
        world.wait(Span(2_000));
    }
    let leaves = world.offers[first..].iter().filter(|it| span_of(it).row_level() == 0);
    let leaves = Vec::from_iter(leaves.filter(|it| it.purpose == Purpose::Prove).copied());
    (world, leaves)
}

#[test]
fn in_a_backlog_servers_get_whole_rows_on_few_slots_and_small_machines_get_rows_of_their_own() {
    let (world, offers) = in_a_backlog(&[(40, 8), (48, 1)]);
    let (small, large): (Vec<Offer>, Vec<Offer>) =
        offers.iter().partition(|it| world.slots_of(it.machine) == 1);
    let leaves = large.iter().map(|it| 1 << it.height).sum::<usize>();
    let whole = 16 * large.iter().filter(|it| (it.height, it.slots) == (4, 4)).count();
    assert!(whole >= leaves * 9 / 10, "{}", names(&large));
    // In those 40 s each can prove nine.
    assert!(small.len() >= 48 * 9 * 7 / 10, "{}", small.len());
}

/// The market makes way for an offer before it has it widened, and that may take the job out of its queue.
#[test]
fn a_job_that_has_left_its_queue_is_not_widened() {
    let mut world = measured(&[(2, 8)]);
    world.submit("tern", 1, AMPLE);
    let single = world.scheduler.next_offer(|_| true).unwrap();
    world.scheduler.offer_rejected(single.job);
    assert_eq!(world.scheduler.widen(single, false, |_| true), single);
}

#[test]
fn in_a_backlog_servers_that_are_smaller_than_usual_get_whole_rows_too() {
    let (_, offers) = in_a_backlog(&[(12, 16), (18, 8)]);
    let whole = offers.iter().filter(|it| it.height >= 4).count();
    assert!(whole >= offers.len() * 9 / 10, "{}", names(&offers));
}
