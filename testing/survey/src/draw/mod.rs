//! Draws one scenario from a seed.
//!
//! A [`Plan`] gives the fleet's size, the load, and each window as a multiple of an estimate of
//! the time needed. A [`Theme`] changes the plan, and the plan then fixes every time and count.
//! No scheduler is consulted, so some scenarios are infeasible.

pub(crate) mod gangs;
pub(crate) mod neighbours;
mod sizing;
mod themes;

pub(crate) use self::themes::Theme;
use crate::dice::{Dice, Purpose};
use crate::scenario::{Scenario, Seconds};

struct Plan {
    /// The fleet's main speed, and the proving times at that speed.
    speed: f64,
    leaf: Seconds,
    merge: Seconds,
    spread: f64,
    leaf_spread: Option<f64>,
    proof_bytes: Option<u32>,
    check: Option<Seconds>,
    rtt: Seconds,
    loss: f64,
    /// The fleet's capacity, in slots of the main speed.
    slots: f64,
    /// The share of the capacity that the rollups use, after overhead, stalls and absences.
    load: f64,
    /// The chance that a lease stalls or drags.
    misses: f64,
    absences: bool,
    faults: u32,
    classes: Vec<Class>,
    streams: Vec<Stream>,
}

/// A group of like provers.
struct Class {
    name: String,
    speed: f64,
    /// Its share of the fleet's capacity.
    share: f64,
    slots: u32,
    machines: Option<u32>,
    /// As shares of the duration.
    join: Option<f64>,
    leave: Option<f64>,
}

/// A group of like rollups.
struct Stream {
    name: String,
    count: u32,
    burst: u32,
    weight: f64,
    stagger: bool,
    /// Its part of the load, relative to the other streams.
    share: f64,
    /// A patient stream's window allows it to go after every other stream.
    patient: bool,
    /// The window over the estimate of the time needed.
    slack: f64,
    hurry: Option<bool>,
}

/// The scenario of `seed`. With `new_keys` it may have `leaf_spread`, `hurry` and `machines`.
/// With `servers`, each class of provers is servers beside provers of one slot.
pub(crate) fn scenario(seed: u32, new_keys: bool, servers: bool) -> Scenario {
    let dice = &mut Dice::new(seed, Purpose::Scenario);
    let mut plan = Plan::plain(dice);
    Theme::of(seed).apply(&mut plan, dice);
    if servers {
        plan.add_servers(&mut Dice::new(seed, Purpose::Servers));
    }
    if new_keys {
        plan.add_new_keys(&mut Dice::new(seed, Purpose::NewKeys));
    }
    plan.scenario(seed, dice)
}

impl Plan {
    fn plain(dice: &mut Dice) -> Plan {
        let leaf = dice.within(4.0..40.0);
        let streams = (0..dice.pick(&[1, 1, 2])).map(|number| Stream {
            weight: dice.pick(&[1.0, 1.0, 1.0, 0.5, 2.0]),
            ..Stream::urgent(&format!("rollup{number}"), dice)
        });
        Plan {
            streams: streams.collect(),
            speed: 1.0,
            leaf,
            merge: (leaf * dice.within(0.15..0.7)).max(1.5),
            spread: dice.pick(&[0.05, 0.1, 0.1, 0.1, 0.2]),
            leaf_spread: None,
            proof_bytes: None,
            check: None,
            rtt: dice.pick(&[0.002, 0.03, 0.03, 0.03, 0.08]),
            loss: 0.0,
            slots: dice.within(150.0..900.0),
            load: dice.within(0.35..0.75),
            misses: dice.pick(&[0.0, 0.01, 0.03, 0.03, 0.03, 0.06]),
            absences: dice.chance(0.2),
            faults: 0,
            classes: vec![Class { slots: dice.pick(&[1, 1, 1, 2, 8]), ..Class::new("fleet", 1.0) }],
        }
    }

    /// The fleet keeps its capacity.
    fn add_servers(&mut self, dice: &mut Dice) {
        let mut small = Vec::new();
        for class in &mut self.classes {
            let share = class.share * dice.within(0.04..0.5);
            let speed = class.speed * dice.pick(&[0.6, 0.8, 1.0, 1.0]);
            let name = format!("{}-small", class.name);
            small.push(Class { name, speed, share, slots: 1, ..*class });
            (class.share, class.slots) = (class.share - share, dice.pick(&[4, 8, 8, 16, 32]));
        }
        self.classes.extend(small);
    }

    fn add_new_keys(&mut self, dice: &mut Dice) {
        self.leaf_spread = dice.chance(0.6).then(|| dice.within(0.2..1.0));
        for stream in &mut self.streams {
            stream.hurry = dice.chance(if stream.patient { 0.7 } else { 0.35 }).then_some(false);
        }
        for class in &mut self.classes {
            class.machines = dice.chance(0.6).then(|| dice.count(2, 50));
        }
    }
}

impl Class {
    fn new(name: &str, speed: f64) -> Class {
        let name = name.to_owned();
        Class { name, speed, share: 1.0, slots: 1, machines: None, join: None, leave: None }
    }
}

impl Stream {
    fn urgent(name: &str, dice: &mut Dice) -> Stream {
        Stream {
            name: name.to_owned(),
            count: dice.pick(&[1, 1, 2, 3]),
            burst: 1,
            weight: 1.0,
            stagger: true,
            share: 1.0,
            patient: false,
            slack: dice.within(1.5..3.0),
            hurry: None,
        }
    }

    fn patient(name: &str, dice: &mut Dice) -> Stream {
        let slack = dice.within(1.6..5.0);
        Stream { count: 1, stagger: false, patient: true, slack, ..Stream::urgent(name, dice) }
    }
}
