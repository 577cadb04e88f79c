//! Random provers: an honest fleet of a given capacity, visitors, and a hostile minority.

use toml::{Table, toml};

use crate::draw::{Dice, time};

pub(crate) struct Fleet {
    pub(crate) groups: Vec<Table>,
    /// The work that its honest, lasting members do in a second, and their mean speed.
    pub(crate) capacity: f64,
    pub(crate) speed: f64,
}

/// The machines of one group.
struct Machines {
    speeds: [f64; 2],
    slots: u32,
}

impl Machines {
    fn draw(dice: &mut Dice, speeds: &[[f64; 2]]) -> Machines {
        Machines { speeds: dice.pick(speeds), slots: dice.pick(&[1, 1, 1, 1, 2, 4, 8, 32]) }
    }

    fn speed(&self) -> f64 {
        self.speeds[0].midpoint(self.speeds[1])
    }

    /// Enough of them for `slots`, with thin stake or plenty.
    fn group(&self, dice: &mut Dice, name: String, slots: f64) -> Table {
        toml! {
            name = name
            count = ((slots / f64::from(self.slots)).ceil() as u32)
            speed = (self.speeds.to_vec())
            slots = (self.slots)
            stake = (self.slots * dice.pick(&[1, 2, 10, 10, 10]))
        }
    }
}

const HONEST_SPEEDS: [[f64; 2]; 8] = [
    [0.8, 1.25],
    [0.8, 1.25],
    [0.8, 1.25],
    [1.0, 1.0],
    [0.6, 1.3],
    [0.3, 0.6],
    [0.25, 2.0],
    [1.5, 3.0],
];
const HOSTILE_SPEEDS: [[f64; 2]; 3] = [[0.8, 1.25], [1.2, 1.6], [2.0, 3.0]];

impl Fleet {
    pub(crate) fn draw(dice: &mut Dice, capacity: f64, duration: f64, job: f64) -> Fleet {
        let shares =
            dice.pick::<&[f64]>(&[&[1.0], &[1.0], &[0.5, 0.5], &[0.8, 0.2], &[0.5, 0.3, 0.2]]);
        let (mut groups, mut honest_slots) = (Vec::new(), 0.0);
        for (number, share) in shares.iter().enumerate() {
            let machines = Machines::draw(dice, &HONEST_SPEEDS);
            let (habits, useful) = habits(dice, job);
            let slots = capacity * share / machines.speed();
            honest_slots += slots;
            groups.push(machines.group(dice, format!("honest{number}"), slots / useful));
            groups[number].extend(habits);
        }
        if dice.chance(0.3) {
            let slots = honest_slots * dice.within(0.1..1.0);
            let mut group =
                Machines::draw(dice, &HONEST_SPEEDS).group(dice, "visitors".into(), slots);
            let moment = time(duration * dice.within(0.2..0.8));
            group.insert(dice.pick(&["join", "leave"]).into(), moment.into());
            groups.push(group);
        }
        let hostile_groups = dice.pick(&[0, 0, 1, 1, 2, 3]);
        for number in 0..hostile_groups {
            let slots = honest_slots * dice.within(0.1..0.95) / f64::from(hostile_groups);
            let machines = Machines::draw(dice, &HOSTILE_SPEEDS);
            let mut group = machines.group(dice, format!("hostile{number}"), slots);
            group.extend(misbehaviour(dice, duration));
            groups.push(group);
        }
        Fleet { groups, capacity, speed: capacity / honest_slots }
    }
}

/// An honest group's stalls and absences, and the share of its time that they leave.
fn habits(dice: &mut Dice, job: f64) -> (Table, f64) {
    let misses = dice.pick(&[0.0, 0.01, 0.03, 0.03, 0.06, 0.1]);
    let mut habits = toml! { stall = (misses / 2.0) drag = (misses / 2.0) };
    // A missed job holds its slot for about three times as long as a proof.
    let mut useful = (1.0 - misses) / (1.0 + 2.0 * misses);
    if dice.chance(0.35) {
        let uptime = job * dice.within(20.0..200.0);
        let downtime = uptime * dice.within(0.03..0.4);
        habits.extend(toml! { uptime = (time(uptime)) downtime = (time(downtime)) });
        useful *= uptime / (uptime + downtime);
    }
    (habits, useful)
}

fn misbehaviour(dice: &mut Dice, duration: f64) -> Table {
    let (min_level, max_level) =
        dice.pick(&[(0, 8), (0, 8), (0, 0), (1, 8), (4, 8), (7, 8), (2, 5)]);
    let onset = time(duration * dice.pick(&[0.0, 0.2, 0.5]));
    let mut table = toml! { min_level = min_level max_level = max_level };
    table.insert(dice.pick(&["from", "from", "from", "join"]).into(), onset.into());
    let kinds = dice.pick::<&[&str]>(&[
        &["stall"],
        &["drag"],
        &["sandbag"],
        &["forge"],
        &["stall", "drag", "sandbag", "forge"],
    ]);
    let chance = dice.pick(&[0.15, 0.3, 0.6, 1.0, 1.0]) / kinds.len() as f64;
    table.extend(kinds.iter().map(|&kind| (kind.into(), chance.into())));
    table
}
