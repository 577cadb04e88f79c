//! One random scenario. Times are in seconds until they are written out.

use std::ops::Range;

use coppice_lab::cast::{Draws, Seed};
use rand::Rng;
use rand::seq::IndexedRandom;
use toml::{Table, toml};

use crate::fleet::Fleet;
use crate::traffic::Traffic;

pub(crate) struct Dice(Draws);

impl Dice {
    /// As likely to fall in one doubling as in another.
    pub(crate) fn within(&mut self, range: Range<f64>) -> f64 {
        self.0.random_range(range.start.ln()..range.end.ln()).exp()
    }

    pub(crate) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there is a choice")
    }

    pub(crate) fn chance(&mut self, chance: f64) -> bool {
        self.0.random_bool(chance)
    }
}

pub(crate) fn time(seconds: f64) -> String {
    format!("{:.0}ms", seconds * 1_000.0)
}

/// The scenario's load, as a share of its honest capacity, and its file.
pub(crate) fn scenario(seed: u32) -> (f64, String) {
    let dice = &mut Dice(Seed(seed.into()).draws("survey", 0));
    let leaf = dice.within(3.0..90.0);
    let merge = (leaf * dice.within(0.1..1.2)).max(1.0);
    let rtt = dice.pick(&[0.002, 0.03, 0.03, 0.03, 0.08, 0.15]);
    let traffic = Traffic::draw(dice, leaf, merge);
    let duration = traffic.duration;
    let load = if dice.chance(0.85) { dice.within(0.3..0.75) } else { dice.within(0.75..1.3) };
    let fleet = Fleet::draw(dice, traffic.work_per_second() / load, duration, leaf.max(merge));
    let (outages, faults): (Vec<_>, Vec<_>) =
        (0..dice.pick(&[0, 0, 0, 1, 2, 4])).map(|_| fault(dice, duration)).unzip();
    // Each of the nine levels costs about six round trips.
    let delay = 54.0 * rtt + outages.iter().sum::<f64>();
    let file = toml! {
        seed = seed
        duration = (time(duration))
        coordinators = (dice.pick(&[3, 5, 5]))
        rollups = (traffic.groups(dice, &fleet, delay))
        provers = (fleet.groups)
        faults = faults

        [work]
        leaf = (time(leaf))
        merge = (time(merge))
        spread = (dice.pick(&[0.0, 0.05, 0.1, 0.1, 0.1, 0.2, 0.3, 0.5]))
        proof_bytes = (dice.pick(&[0, 0, 250_000]))

        [network]
        rtt = (time(rtt))
        jitter = (time(rtt / 3.0))
        loss = (dice.pick(&[0.0, 0.0, 0.0, 0.005, 0.03]))
    };
    (load, format!("# The load is {load:.2} of honest capacity.\n{file}"))
}

/// A fault, and the time that it may fairly cost a batch.
fn fault(dice: &mut Dice, duration: f64) -> (f64, Table) {
    const ELECTION: f64 = 3.0;

    let length = dice.within(5.0..120.0);
    let kind = dice.pick(&[
        "kill",
        "pause",
        "isolate",
        "partition",
        "cut_provers",
        "wipe",
        "rollback",
        "skew",
    ]);
    let mut fault = toml! {
        at = (time(duration * dice.within(0.1..0.9)))
        duration = (time(length))
        kind = kind
    };
    let target = match kind {
        "kill" | "pause" => dice.pick(&["leader", "follower", "minority", "all"]),
        _ => dice.pick(&["leader", "follower"]),
    };
    let share = dice.pick(&[0.2, 0.5, 0.9]);
    fault.extend(match kind {
        "cut_provers" => toml! { share = share },
        "partition" => toml! { share = share target = "minority" },
        "skew" => toml! { offset = (dice.pick(&["1h", "-10m"])) target = target },
        _ => toml! { target = target },
    });
    let stops_work = target == "all" || fault.contains_key("share");
    (ELECTION + if stops_work { length } else { 0.0 }, fault)
}
