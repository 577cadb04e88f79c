//! Random rollups: hot and cold, light and heavy, smooth and bursty.

use toml::{Table, toml};

use crate::draw::{Dice, time};
use crate::fleet::Fleet;

/// About how many batches a scenario seals.
const BATCHES: f64 = 60.0;

pub(crate) struct Traffic {
    pub(crate) duration: f64,
    groups: Vec<Group>,
}

struct Group {
    count: u32,
    burst: u32,
    weight: f64,
    every: f64,
    /// One batch's work, and its critical path.
    work: f64,
    path: f64,
}

impl Group {
    fn work_per_seal(&self) -> f64 {
        f64::from(self.burst) * self.work
    }
}

impl Traffic {
    pub(crate) fn draw(dice: &mut Dice, leaf: f64, merge: f64) -> Traffic {
        let (work, path) = (256.0 * leaf + 255.0 * merge, leaf + 8.0 * merge);
        let duration = path * dice.within(10.0..60.0);
        let heats: Vec<_> =
            (0..dice.pick(&[1, 2, 2, 3, 4])).map(|_| dice.within(1.0..12.0)).collect();
        let group = |heat: &f64| {
            let (count, burst) =
                (dice.pick(&[1, 1, 1, 2, 3, 8]), dice.pick(&[1, 1, 1, 1, 2, 4, 8]));
            let weight = dice.pick(&[1.0, 1.0, 1.0, 1.0, 0.25, 0.5, 2.0, 4.0]);
            let seals = BATCHES * heat / heats.iter().sum::<f64>() / f64::from(count * burst);
            let every = duration / seals.max(2.0);
            Group { count, burst, weight, every, work: work * weight, path: path * weight }
        };
        Traffic { duration, groups: heats.iter().map(group).collect() }
    }

    pub(crate) fn work_per_second(&self) -> f64 {
        self.groups.iter().map(|it| f64::from(it.count) * it.work_per_seal() / it.every).sum()
    }

    /// Gives each group a window and a backlog limit that `fleet` could keep to, with `delay` for
    /// the network and its faults. Some are tight, and some loose.
    pub(crate) fn groups(&self, dice: &mut Dice, fleet: &Fleet, delay: f64) -> Vec<Table> {
        let table = |(number, group): (usize, &Group)| {
            let needed = group.path / fleet.speed + self.work_ahead(group) / fleet.capacity;
            let slack =
                if dice.chance(0.5) { dice.within(1.3..2.0) } else { dice.within(2.0..15.0) };
            let window = needed * slack + delay;
            let seals_open = (window / group.every).ceil() * dice.pick(&[1.0, 1.0, 2.0, 10.0]);
            toml! {
                name = (format!("rollup{number}"))
                count = (group.count)
                every = (time(group.every))
                burst = (group.burst)
                start = (time(group.every * dice.pick(&[0.0, 0.0, 0.3, 0.7])))
                stagger = (dice.chance(0.6))
                transactions = (dice.pick(&[1, 8_000, 40_000]))
                window = (time(window))
                backlog_limit = (group.burst * seals_open as u32)
                weight = (group.weight)
            }
        };
        self.groups.iter().enumerate().map(table).collect()
    }

    /// The work that is done before a seal of `ours` is, if all seal at once and share equally.
    fn work_ahead(&self, ours: &Group) -> f64 {
        let share = |other: &Group| other.work_per_seal().min(ours.work_per_seal());
        self.groups.iter().map(|other| f64::from(other.count) * share(other)).sum()
    }
}
