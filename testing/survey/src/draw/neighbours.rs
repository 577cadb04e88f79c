//! A second fleet, which refuses the scenario's rollups, and has rollups of its own.
//!
//! The first fleet refuses nobody. So if each part is feasible alone, the willing provers have the
//! capacity for every batch, though the neighbours' jobs can take the only machines that the others have.

use crate::dice::{Dice, Purpose, rounded};
use crate::scenario::{Provers, Rollups, Scenario};

/// The market's limit on what one machine may refuse.
const MOST_REFUSED: usize = 16;

/// The neighbours of `first` alone: a copy of it, at another size, speed and length of job.
pub(crate) fn of(first: &Scenario) -> Scenario {
    let dice = &mut Dice::new(first.seed, Purpose::Neighbours);
    let (size, speed): (_, f64) = (dice.count(1, 4), dice.pick(&[0.5, 1.0, 1.0, 4.0]));
    let (longer, load): (f64, f64) = (dice.pick(&[1.0, 1.0, 3.0, 10.0]), dice.pick(&[0.3, 1.0]));
    let provers = first.provers.iter().map(|group| Provers {
        name: format!("picky-{}", group.name),
        count: group.count * size,
        speed: group.speed.map(|it| it * speed),
        stake: group.stake * (longer * speed).max(1.0),
        refuse: first.rollups.iter().flat_map(Rollups::names).take(MOST_REFUSED).collect(),
        ..group.clone()
    });
    let rollups = first.rollups.iter().map(|group| Rollups {
        name: format!("next-{}", group.name),
        every: rounded(group.every * longer / load / f64::from(size)),
        window: group.window * longer,
        backlog_limit: group.backlog_limit * size,
        weight: rounded(group.weight * longer * speed),
        ..group.clone()
    });
    // The coordinators' cores are not copied, so where checks count the second fleet stays idle.
    let rollups = rollups.filter(|_| first.work.check.is_none());
    Scenario { provers: provers.collect(), rollups: rollups.collect(), ..first.clone() }
}
