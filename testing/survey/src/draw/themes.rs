//! The themes. Each one changes a plain plan in a way that is meant to hurt a scheduler.

use clap::ValueEnum;

use super::{Class, Plan, Stream};
use crate::dice::{Dice, rounded};
use crate::scenario::CHECKING_CORES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Theme {
    BigAmongSmall,
    MixedWindows,
    Backfill,
    MixedSpeeds,
    FastFleet,
    JobLengths,
    HeavyTails,
    Bursts,
    Shifts,
    Outages,
    TinyFleet,
    LongDistance,
    BigProofs,
    Plain,
}

impl Theme {
    /// Consecutive seeds take the themes in turn.
    pub(crate) fn of(seed: u32) -> Theme {
        let all = Theme::value_variants();
        all[seed as usize % all.len()]
    }

    pub(crate) fn name(self) -> String {
        self.to_possible_value().expect("no theme is hidden").get_name().to_owned()
    }

    pub(super) fn apply(self, plan: &mut Plan, dice: &mut Dice) {
        match self {
            Theme::BigAmongSmall => big_among_small(plan, dice),
            Theme::MixedWindows => mixed_windows(plan, dice),
            Theme::Backfill => backfill(plan, dice),
            Theme::MixedSpeeds => mixed_speeds(plan, dice),
            Theme::FastFleet => fast_fleet(plan, dice),
            Theme::JobLengths => job_lengths(plan, dice),
            Theme::HeavyTails => heavy_tails(plan, dice),
            Theme::Bursts => bursts(plan, dice),
            Theme::Shifts => shifts(plan, dice),
            Theme::Outages => plan.faults = dice.count(1, 4),
            Theme::TinyFleet => tiny_fleet(plan, dice),
            Theme::LongDistance => {
                plan.rtt = dice.within(0.12..0.35);
                plan.loss = dice.pick(&[0.0, 0.005, 0.02]);
            }
            Theme::BigProofs => {
                plan.proof_bytes = Some(dice.pick(&[250_000, 1_300_000, 4_000_000]));
                // The checks keep up with a full fleet that proves nothing but merges.
                let most = CHECKING_CORES * plan.merge / 2.0 / plan.slots;
                plan.check = Some(dice.within(0.01..0.08).min(rounded(most)));
            }
            Theme::Plain => {
                plan.load = dice.within(0.45..0.9);
                plan.misses = dice.pick(&[0.03, 0.06, 0.1, 0.15]);
            }
        }
    }
}

fn big_among_small(plan: &mut Plan, dice: &mut Dice) {
    let big = Stream { count: 1, ..Stream::urgent("big", dice) };
    let small = if dice.chance(0.7) {
        let (count, share) = (dice.count(6, 30), dice.within(0.4..1.5));
        Stream { count, share, ..Stream::patient("small", dice) }
    } else {
        // Next to no load, from rollups that cannot wait.
        let (count, weight) = (dice.count(1, 4), dice.within(0.03..0.3));
        Stream { count, weight, share: weight * 0.3, ..Stream::urgent("small", dice) }
    };
    plan.streams = vec![big, small];
}

fn mixed_windows(plan: &mut Plan, dice: &mut Dice) {
    let middle = Stream { slack: dice.within(3.0..6.0), ..Stream::urgent("middle", dice) };
    let (count, burst) = (dice.count(2, 10), dice.count(1, 3));
    let patient = Stream { count, burst, ..Stream::patient("patient", dice) };
    plan.streams = vec![Stream::urgent("urgent", dice), middle, patient];
}

fn backfill(plan: &mut Plan, dice: &mut Dice) {
    let count = dice.count(1, 6);
    let (burst, weight) = (dice.count(12, 40) / count, dice.pick(&[1.0, 1.0, 2.0, 4.0]));
    plan.streams = vec![
        Stream { count: dice.count(1, 2), ..Stream::urgent("live", dice) },
        Stream { count, burst, weight, ..Stream::patient("backfill", dice) },
    ];
}

fn mixed_speeds(plan: &mut Plan, dice: &mut Dice) {
    let (fast, slow) = (dice.within(4.0..25.0), dice.within(0.4..1.2));
    let share = dice.within(0.55..0.9);
    plan.speed = fast;
    plan.slots = dice.within(40.0..200.0);
    plan.load *= share;
    plan.classes = vec![
        Class { share, slots: dice.pick(&[1, 4, 8]), ..Class::new("gpu", fast) },
        Class { share: 1.0 - share, ..Class::new("cpu", slow) },
    ];
    (plan.leaf, plan.merge) = (plan.leaf / 2.0, plan.merge / 2.0);
    if dice.chance(0.3) {
        plan.streams.push(Stream { share: 0.5, ..Stream::patient("patient", dice) });
    }
}

fn fast_fleet(plan: &mut Plan, dice: &mut Dice) {
    plan.speed = dice.within(6.0..36.0);
    plan.classes = vec![Class { slots: dice.pick(&[1, 4, 8]), ..Class::new("gpu", plan.speed) }];
    plan.misses = dice.pick(&[0.01, 0.03, 0.03, 0.06]);
}

fn job_lengths(plan: &mut Plan, dice: &mut Dice) {
    if dice.chance(0.25) {
        plan.merge = plan.leaf * dice.within(1.0..4.0);
    }
    let weight = dice.within(0.15..0.5);
    plan.streams = vec![Stream { weight, share: 0.4, ..Stream::urgent("short", dice) }];
    for name in ["long", "longer"].into_iter().take(dice.pick(&[1, 2])) {
        let (weight, burst) = (dice.within(3.0..14.0), dice.count(1, 3));
        plan.streams.push(Stream { weight, burst, share: 0.5, ..Stream::patient(name, dice) });
    }
}

fn heavy_tails(plan: &mut Plan, dice: &mut Dice) {
    plan.spread = dice.within(0.35..0.8);
    plan.streams = vec![Stream { count: dice.count(2, 30), ..Stream::urgent("appchain", dice) }];
}

fn bursts(plan: &mut Plan, dice: &mut Dice) {
    for stream in &mut plan.streams {
        stream.burst = dice.count(2, 8);
        stream.stagger = dice.chance(0.5);
    }
    if dice.chance(0.5) {
        plan.streams.push(Stream { share: 0.5, ..Stream::urgent("steady", dice) });
    }
}

/// Each shift can carry the load alone, and joins just before the last one leaves.
fn shifts(plan: &mut Plan, dice: &mut Dice) {
    let count = dice.pick(&[2, 3, 4]);
    let overlap = dice.pick(&[0.0, 0.02, 0.1]);
    let mut shift = |number: u32| Class {
        join: (number > 0).then(|| f64::from(number) / f64::from(count) - overlap),
        leave: (number + 1 < count).then(|| f64::from(number + 1) / f64::from(count)),
        slots: dice.pick(&[1, 1, 4]),
        ..Class::new(&format!("shift{number}"), dice.pick(&[1.0, 1.0, 1.5, 3.0]))
    };
    plan.classes = (0..count).map(&mut shift).collect();
    plan.absences = dice.chance(0.5);
}

fn tiny_fleet(plan: &mut Plan, dice: &mut Dice) {
    plan.slots = dice.within(4.0..40.0);
    plan.speed = dice.pick(&[1.0, 1.0, 4.0, 12.0]);
    plan.classes = vec![Class { slots: dice.pick(&[1, 1, 2]), ..Class::new("few", plan.speed) }];
}
