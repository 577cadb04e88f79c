//! A second fleet, which does not work for the scenario's rollups, and has rollups of its own.
//!
//! The first fleet refuses nobody. So if each part is feasible alone, the willing provers have the
//! capacity for every batch, though the neighbours' jobs can take the only machines that the others have.

use crate::dice::{Dice, Purpose, rounded};
use crate::scenario::{LEAVES, Provers, Rollups, Scenario};

/// The market's limit on what one machine may refuse.
const MOST_REFUSED: usize = 16;
/// What a second of work pays by the default rules.
const PRICE: u32 = 1_000;

/// What keeps the second fleet from the first rollups.
#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum Obstacle {
    /// It names them
    Refusals,
    /// It asks for more than the price, and so takes nothing at all
    Floors,
    /// Their trees are uneven, which it cannot prove
    Capabilities,
    /// It says nothing in advance, and objects to each of their leaves
    Objections,
}

impl Obstacle {
    /// The one of these `choices` that the scenario of `seed` gets.
    pub(crate) fn draw(seed: u32, choices: &[Obstacle]) -> Obstacle {
        Dice::new(seed, Purpose::Obstacle).pick(choices)
    }

    pub(crate) fn put_between(self, first: &mut Scenario, second: &mut Scenario) {
        let names = Vec::from_iter(first.rollups.iter().flat_map(Rollups::names));
        let picky = second.provers.iter_mut();
        match self {
            Obstacle::Refusals => {
                picky.for_each(|it| it.refuse = names.iter().take(MOST_REFUSED).cloned().collect());
            }
            Obstacle::Floors => {
                picky.for_each(|it| it.min_price = Some(PRICE + 1));
                first.provers.iter_mut().for_each(|it| it.min_price = Some(PRICE));
                second.rollups.clear();
            }
            Obstacle::Capabilities => {
                picky.for_each(|it| it.lacks = vec!["uneven_trees"]);
                first.rollups.iter_mut().for_each(|it| it.leaves = Some(LEAVES - 1));
            }
            Obstacle::Objections => picky.for_each(|it| it.object.clone_from(&names)),
        }
    }
}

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
