//! One job, and a crowd that wants it.

use coppice_market::{Assignment, Policy, Receipt, Span};

use crate::world::{World, address, kestrel};

const CROWD: std::ops::Range<u8> = 2..80;

fn one_job_and_a_crowd(policy: Policy) -> World {
    let mut world = World::new(policy, 0);
    CROWD.for_each(|number| world.join(address(number), 1));
    world.submit(kestrel(0)).expect("there is room");
    world
}

fn assignments(world: &World) -> Vec<Assignment> {
    CROWD.flat_map(|number| world.assignments(address(number))).collect()
}

#[test]
fn a_job_that_everyone_claims_and_sits_on_widens_to_the_limit_and_is_still_offered_again() {
    let mut world = one_job_and_a_crowd(Policy::Race);
    let (mut widest, mut claims) = (0, 0);
    for _ in 0..200 {
        for offer in assignments(&world).iter().filter(|it| it.expires_at.is_none()) {
            claims += usize::from(matches!(world.claim(offer), Ok(Receipt::Leased { .. })));
        }
        let now = world.market.lease_time();
        let live = assignments(&world).into_iter().filter(|it| it.expires_at > Some(now));
        widest = widest.max(live.count());
        world.wait(Span::seconds(1));
    }
    assert_eq!(widest, Policy::Race.most_live_leases());
    assert!(claims > widest, "expiries made no room");
}

#[test]
fn a_storm_of_late_claims_adds_no_lease_to_a_job_that_has_all_it_wants() {
    for policy in [Policy::Race, Policy::Timeout, Policy::Duplicate] {
        let mut world = one_job_and_a_crowd(policy);
        let mut unheard = Vec::new();
        for _ in 0..10 {
            unheard.extend(assignments(&world));
            world.wait(Span::seconds(2));
        }
        let wanted = assignments(&world);
        assert!(unheard.len() > wanted.len() && !wanted.is_empty());

        for offer in &unheard {
            assert!(!matches!(world.claim(offer), Ok(Receipt::Leased { .. })), "under {policy}");
        }
        assert_eq!(assignments(&world), wanted);
    }
}
