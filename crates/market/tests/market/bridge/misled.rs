//! Members that are misled at different times make no majority.

use coppice_market::*;

use super::{Bridged, HOUR};
use crate::world::*;

/// Each would end the network.
const LIES: [fn(&Bridged, &mut Sighting); 4] = [
    |scene, it| {
        let mut fork = scene.chain.head().clone();
        fork.deposit(STRANGER, FUNDS).unwrap();
        it.inflows = fork.inflows_after(0).into();
    },
    |_, it| it.is_frozen = true,
    |_, it| it.time = u64::MAX,
    |_, it| (it.time, it.posted.time) = (it.time + 9 * HOUR, it.time + HOUR),
];

impl Bridged {
    fn mislead(&mut self, member: usize, lie: fn(&Bridged, &mut Sighting), is_unbroken: bool) {
        let mut sighting = self.sighting(COORDINATORS[member], 0);
        lie(self, &mut sighting);
        sighting.read_after = is_unbroken.then_some(self.bridge().moment());
        self.say(sighting);
    }

    fn has_believed(&self) -> bool {
        let view = self.bridge().view(self.world.market.membership());
        view.deposit_count > 0 || view.is_frozen || view.pending.is_some()
    }
}

#[test]
fn a_lie_is_believed_only_if_a_majority_tells_it_at_once() {
    for lie in LIES {
        let mut scene = Bridged::new();
        for pair in [[0, 1], [2, 3], [4, 0], [1, 2]] {
            scene.mislead(pair[0], lie, false);
            scene.mislead(pair[1], lie, false);
            (0..3).for_each(|_| scene.repeat(&pair.map(|it| COORDINATORS[it])));
            assert!(!scene.has_believed());
        }
        scene.mislead(3, lie, false);
        scene.repeat(&COORDINATORS[1..4]);
        assert!(scene.has_believed());
    }
}

#[test]
fn a_true_read_in_between_takes_a_lie_back() {
    for lie in LIES {
        let mut scene = Bridged::new();
        for member in (0..5).cycle().take(15) {
            scene.mislead(member, lie, true);
            scene.mislead(member, lie, true);
            scene.say(scene.sighting(COORDINATORS[(member + 1) % 5], 0));
        }
        assert!(!scene.has_believed());
    }
}

#[test]
fn a_repeat_that_is_logged_late_counts_only_for_when_it_was_read() {
    let mut scene = Bridged::new();
    scene.mislead(0, LIES[1], false);
    let held_up = Sighting { is_frozen: true, ..scene.sighting(COORDINATORS[0], 0) };
    [1, 2, 1, 2].into_iter().for_each(|member| scene.mislead(member, LIES[1], true));
    scene.say(held_up);
    assert!(!scene.has_believed());
}

#[test]
fn members_that_were_too_hasty_in_turn_settle_no_sheet_that_a_reorg_can_drop() {
    let mut scene = Bridged::new();
    let sheet = scene.cut();
    scene.post().unwrap();
    for member in COORDINATORS {
        scene.say(scene.sighting(member, scene.chain.blocks.len() - 1));
        scene.repeat(&[member]);
    }
    assert_eq!(scene.bridge().settled_sheet().number, 0);
    scene.catch_up();
    assert_eq!(scene.bridge().settled_sheet(), sheet);
}

#[test]
fn a_slow_member_completes_a_majority_while_new_deposits_keep_coming() {
    let mut scene = Bridged::new();
    let mut slow = None;
    for round in 0..30 {
        scene.chain.mine(12).deposit(ADA, Amount(1)).unwrap();
        for member in &COORDINATORS[..2] {
            scene.say(scene.sighting(*member, round + 1));
        }
        if round % 10 == 0 {
            slow.take().into_iter().for_each(|it| scene.say(it));
            slow = Some(scene.sighting(COORDINATORS[2], round + 1));
        }
    }
    assert_eq!(scene.bridge().inflow_count(), 1);
    scene.say(slow.unwrap());
    assert_eq!(scene.bridge().inflow_count(), 11);
}
