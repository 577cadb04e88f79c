//! Draws the brief's network, with an honest majority and a minority that does whatever it likes.
//!
//! The honest provers alone have the capacity. The rest are gangs of any speed, size and stake.

use crate::dice::{Dice, Purpose, rounded};
use crate::scenario::{LEVELS, Misconduct, Network, Provers, Rollups, Scenario, Seconds, Work};

const PROVERS: u32 = 600;
const ROLLUPS: [&str; 3] = ["kestrel", "mossgate", "tern"];
const EVERY: Seconds = 30.0;
const WINDOW: Seconds = 600.0;
/// The most of the honest provers' capacity that the rollups use.
const MOST_LOAD: f64 = 0.75;
/// Long enough for a gang to behave for one window, and then to fill the next.
const DURATION: Seconds = 2.0 * WINDOW;

/// The scenario of `seed`.
pub(crate) fn scenario(seed: u32) -> Scenario {
    let dice = &mut Dice::new(seed, Purpose::Gangs);
    let work = Work { leaf: 6.0, merge: 3.0, spread: 0.1, ..Work::default() };
    let most = PROVERS / 2 - 1;
    let minority = if dice.chance(0.5) { most } else { dice.count(3, most) };
    let mut provers = vec![honest(PROVERS - minority, &work, dice)];
    let gangs = dice.pick(&[1, 1, 2, 3]);
    // Their counts add up to the minority.
    provers.extend((0..gangs).map(|number| gang(number, (minority + number) / gangs, dice)));
    Scenario {
        seed,
        duration: DURATION,
        work,
        network: Network { rtt: 0.03, jitter: 0.01, loss: 0.0 },
        rollups: (0..).zip(ROLLUPS).map(rollup).collect(),
        provers,
        faults: Vec::new(),
    }
}

fn rollup((number, name): (u32, &str)) -> Rollups {
    Rollups {
        name: name.to_owned(),
        count: 1,
        every: EVERY,
        burst: 1,
        start: EVERY * f64::from(number) / ROLLUPS.len() as f64,
        transactions: 40_000,
        window: WINDOW,
        backlog_limit: 40,
        weight: 1.0,
        ..Rollups::default()
    }
}

/// Provers of one slot each, as fast as the load makes them.
fn honest(count: u32, work: &Work, dice: &mut Dice) -> Provers {
    let load = if dice.chance(0.5) { MOST_LOAD } else { dice.within(0.2..MOST_LOAD) };
    let speed = work.batch() * ROLLUPS.len() as f64 / EVERY / load / f64::from(count);
    let range = dice.pick(&[0.1, 0.2, 0.35]);
    Provers {
        name: "honest".into(),
        count,
        speed: [1.0 - range, 1.0 + range].map(|factor| rounded(speed * factor)),
        slots: 1,
        stake: dice.pick(&[1.0, 2.0, 10.0, 50.0]),
        ..Provers::default()
    }
}

fn gang(number: u32, count: u32, dice: &mut Dice) -> Provers {
    let speed = dice.within(0.1..800.0);
    let [stall, drag, sandbag, give_back, forge] = chances(dice);
    let level = dice.count(1, LEVELS);
    let (min_level, max_level) =
        dice.pick(&[(0, LEVELS), (0, LEVELS), (0, 0), (1, LEVELS), (0, level), (level, LEVELS)]);
    let from = if dice.chance(0.25) { 0.0 } else { dice.within(20.0..WINDOW).round() };
    let uptime = dice.chance(0.15).then(|| dice.within(10.0..WINDOW).round());
    Provers {
        name: format!("gang{number}"),
        count,
        speed: [speed, rounded(1.25 * speed)],
        slots: dice.pick(&[1, 2, 8, 32, 64]),
        machines: dice.chance(0.3).then(|| dice.count(2, 8)),
        stake: dice.within(1.0..10_000.0).round(),
        stall,
        drag,
        join: dice.chance(0.2).then(|| dice.uniform([0.0, WINDOW]).round()),
        leave: dice.chance(0.1).then(|| dice.uniform([WINDOW, DURATION]).round()),
        uptime,
        downtime: uptime.map(|uptime| (uptime * dice.within(0.1..1.0)).round()),
        refuse: Vec::new(),
        min_price: None,
        lacks: Vec::new(),
        object: Vec::new(),
        misconduct: Some(Misconduct { sandbag, give_back, forge, from, min_level, max_level }),
    }
}

/// The chance for each lease of each kind of misbehaviour. One to five kinds have any.
fn chances(dice: &mut Dice) -> [f64; 5] {
    let mut weights = [0.0; 5];
    let kinds = dice.pick(&[1, 1, 2, 2, 3, 5]);
    weights[..kinds].fill_with(|| dice.within(0.1..1.0));
    dice.shuffle(&mut weights);
    let total = if dice.chance(0.6) { 1.0 } else { dice.within(0.1..1.0) };
    let sum: f64 = weights.iter().sum();
    // Rounded down, so that they add up to at most 1.
    weights.map(|weight| (weight / sum * total * 1_000.0).floor() / 1_000.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_provers_are_honest_and_have_the_capacity() {
        for scenario in (1..=200).map(scenario) {
            assert_eq!(scenario.provers.iter().map(|it| it.count).sum::<u32>(), PROVERS);
            let [honest] = &scenario.without_gangs().provers[..] else { panic!("one group") };
            assert!(honest.count > PROVERS / 2);
            let capacity = f64::from(honest.count) * (honest.speed[0] + honest.speed[1]) / 2.0;
            let load = scenario.work.batch() * ROLLUPS.len() as f64 / EVERY / capacity;
            assert!(load < MOST_LOAD + 0.001, "{load}");
        }
    }
}
