//! At minute 9 of a 10-minute window, the prover that holds a level-7 merge cheats.

use coppice_market::BatchChange::{Admitted, Final};
use coppice_market::*;
use coppice_proof::Position;

use self::Cheat::{Forge, Withhold};
use crate::world::*;

const SABOTAGED: Position = Position { level: 7, index: 0 };
const TICK: Span = Span(100);

#[derive(Clone, Copy, PartialEq)]
enum Cheat {
    Withhold,
    Forge,
}

#[test]
fn a_withheld_merge_is_raced() {
    recovers_from(&[Withhold]);
}

#[test]
fn a_forged_merge_is_reissued() {
    recovers_from(&[Forge]);
}

#[test]
fn it_holds_when_the_first_two_rescuers_cheat_too() {
    recovers_from(&[Withhold, Withhold, Withhold]);
    recovers_from(&[Forge, Forge, Forge]);
    recovers_from(&[Withhold, Forge, Withhold]);
}

/// The first provers to be given the merge do as `cheats` says, one each.
fn recovers_from(cheats: &[Cheat]) {
    // The batch waits for provers until they can only just reach level 7 at minute 9.
    let mut world = World::new(Policy::Race, 8);
    let sealed = world.market.now();
    world.submit(kestrel(0)).unwrap();
    world.wait(Span::seconds(9 * 60 - 10 - 6 * 4));
    (10..26).for_each(|number| world.join(address(number), 32));

    let mut cheaters = Vec::new();
    while !world.story().contains(&(Final, 0)) {
        work(&mut world, cheats, &mut cheaters);
        if cheaters.is_empty() {
            assert!(world.market.now() - sealed < Span::seconds(9 * 60 + 1));
        }
        world.wait(TICK);
    }

    // The batch is on time.
    assert_eq!(cheaters.len(), cheats.len());
    assert_eq!(world.story(), [(Admitted, 0), (Final, 0)]);

    // Nothing beneath the merge was offered again, and each job was paid for once.
    let repeated = |event: &&Event| matches!(event, Event::Offered(offer) if offer.lease.attempt > 0 && offer.lease.job.position.level < 7);
    assert_eq!(world.events.iter().filter(repeated).count(), 0);
    let paid =
        |event: &&Event| matches!(event, Event::Entry(Entry { reason: Reason::Reward(_), .. }));
    assert_eq!(world.events.iter().filter(paid).count(), 511);

    // Finality lets no overdue cheater off. Only one whose twin won before it was due goes free.
    world.wait(Span::seconds(120));
    cheaters.retain(|lease| world.outcome(lease) != Some(LeaseOutcome::Cancelled));
    let mut slashed: Vec<_> = world.slashes().iter().map(|slash| slash.lease).collect();
    slashed.sort();
    assert_eq!(slashed, cheaters.iter().map(|cheater| cheater.lease).collect::<Vec<_>>());
    assert_eq!(slashed[0].attempt, 0);
}

/// Every prover claims what it is offered, and delivers what has taken its time.
fn work(world: &mut World, cheats: &[Cheat], cheaters: &mut Vec<Assignment>) {
    for lease in (10..26).flat_map(|number| world.assignments(address(number))).collect::<Vec<_>>()
    {
        let is_target = lease.lease.job.position == SABOTAGED;
        let cheat = cheats.get(lease.lease.attempt as usize).filter(|_| is_target);
        if world.market.assignment(lease.lease).is_none() {
            continue;
        }
        if lease.expires_at.is_none() {
            world.claim(&lease).unwrap();
            cheaters.extend(cheat.map(|_| lease));
        } else if world.market.lease_time() >= lease.offered_at + Span(lease.work.0) {
            match cheat {
                None => _ = world.deliver(&lease).unwrap(),
                Some(Forge) => _ = world.forge(&lease).unwrap(),
                Some(Withhold) => {}
            }
        }
    }
}
