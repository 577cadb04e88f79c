//! Where the time goes: how long each phase takes, what slots do, and why the last leaves are last.
//!
//! `testing/timing/tables.py` prints it, beside what the coordinators and workers did meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_proof::BatchId;
use serde::Serialize;

use super::costs::time_in_slots;
use super::latency::percentiles;
use crate::cast::Cast;
use crate::history::story::{BatchStory, JobStory, LeaseStory, Story};

/// The timing of the batches that a reader saw final.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Timing {
    /// From a batch's seal until each of these moments, in their order. A span counts once.
    pub since_seal_s: Vec<Phase>,
    /// The length of each part of a winning lease.
    pub leases_s: Vec<Phase>,
    /// The shares of all the cast's slots, from the first seal until the last finality.
    pub slot_time: BTreeMap<Use, f64>,
    /// How many of the last tenth of each batch's leases of leaves were late for each reason.
    pub last_leaves: BTreeMap<Delay, u64>,
}

/// A distribution of times.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[expect(missing_docs, reason = "the fields are percentiles")]
pub struct Phase {
    pub name: &'static str,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

/// What a slot does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Use {
    /// It proves for a lease that wins.
    Computing,
    /// It waits for other jobs of its span, or for their inputs. This goes by its group's mean speed.
    WaitingInSpan,
    /// Its lease is being claimed, and the inputs fetched.
    Fetching,
    /// Its proof is being sent, checked, stored and ordered.
    Delivering,
    /// It is held by a lease that does not win.
    Lost,
    /// It has no lease, or its machine is away.
    Unleased,
}

/// Why a lease ended later than the median lease of its batch's leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Delay {
    /// A fault of the scenario overlapped it.
    Fault,
    /// An earlier attempt stalled, failed or was outrun.
    Repeated,
    /// Its offer came later: it waited for a slot, for a witness, or for room on a line.
    LateOffer,
    /// Its claim and its inputs took longer.
    SlowInputs,
    /// It had more to prove.
    MoreWork,
    /// Its machine took longer over the same work.
    SlowMachine,
    /// Its proof took longer to be accepted.
    SlowDelivery,
}

/// A winning lease. Its times are seconds since the seal, and never decrease.
#[derive(Clone, Copy)]
struct Win {
    offered: f32,
    started: f32,
    proved: f32,
    accepted: f32,
    /// For each of its slots, at speed 1.
    work: f32,
    has_leaves: bool,
    is_repeat: bool,
    is_root: bool,
}

#[derive(Default)]
pub(super) struct Stopwatch {
    wins: BTreeMap<BatchId, Vec<Win>>,
    slot_seconds: BTreeMap<Use, f64>,
}

impl Stopwatch {
    pub(super) fn review(&mut self, job: &JobStory, story: &Story) {
        let winner = job.first_win().map(|(_, lease)| lease.id);
        let losers = job.leases.iter().filter(|lease| Some(lease.id) != winner);
        let lost: Duration = losers.filter_map(|lease| time_in_slots(lease, story)).sum();
        *self.slot_seconds.entry(Use::Lost).or_default() += lost.as_secs_f64();
        self.review_win(job, story);
    }

    fn review_win(&mut self, job: &JobStory, story: &Story) -> Option<()> {
        let (accepted, lease) = job.first_win().filter(|_| !job.reopened)?;
        let (proving, batch) = (job.winning_proving()?, job.id.batch);
        let sealed = story.batches.get(&batch)?.accepted.as_ref()?.1.sealed;
        let since_seal = |moment: Duration| moment.saturating_sub(sealed).as_secs_f32();
        let slots = lease.extent.slots as f32;
        let win = Win {
            offered: since_seal(lease.offered.map_or(proving.start, |at| at.min(proving.start))),
            started: since_seal(proving.start),
            proved: since_seal(proving.end),
            accepted: since_seal(accepted.max(proving.end)),
            work: job.winning_work().as_secs_f32() / slots,
            has_leaves: lease.span().row_level() == 0,
            is_repeat: lease.id.attempt > 0,
            is_root: job.id.position == story.tree(batch).root(),
        };
        let took = win.proved - win.started;
        let is_single = lease.span().is_single();
        let busy = if is_single { took } else { took.min(win.work / mean_speed(lease, story)) };
        let uses = [
            (Use::Fetching, win.started - win.offered),
            (Use::Computing, busy),
            (Use::WaitingInSpan, took - busy),
            (Use::Delivering, win.accepted - win.proved),
        ];
        for (purpose, seconds) in uses {
            *self.slot_seconds.entry(purpose).or_default() += f64::from(seconds * slots);
        }
        self.wins.entry(batch).or_default().push(win);
        Some(())
    }

    pub(super) fn finish(self, story: &Story) -> Timing {
        let finals = story.batches.iter().filter_map(|(id, batch)| {
            let sealed = batch.accepted.as_ref()?.1.sealed;
            Some((batch, sealed..batch.seen_final?, self.wins.get(id).map_or(&[][..], |it| it)))
        });
        let finals = Vec::from_iter(finals);
        let of_wins = |name, time: fn(&Win) -> Option<f32>| {
            Phase::of(name, finals.iter().flat_map(|it| it.2).filter_map(time).map(f64::from))
        };
        let of_batches = |name, time: fn(&BatchStory) -> Option<Duration>| {
            Phase::of(name, finals.iter().filter_map(|it| time(it.0)).map(|it| it.as_secs_f64()))
        };
        let mut last_leaves = BTreeMap::new();
        for (_, life, wins) in &finals {
            let after_seal = |seconds| life.start + Duration::from_secs_f32(seconds);
            let is_calm = |win: &Win| story.faults.is_calm(life.start..after_seal(win.accepted));
            delays(wins, is_calm).for_each(|it| *last_leaves.entry(it).or_default() += 1);
        }
        let first_seal = finals.iter().map(|it| it.1.start).min().unwrap_or_default();
        let last_final = finals.iter().map(|it| it.1.end).max().unwrap_or_default();
        Timing {
            since_seal_s: vec![
                of_batches("batch accepted", |batch| {
                    batch.accepted.as_ref().map(|(at, it)| at.saturating_sub(it.sealed))
                }),
                of_wins("leaves offered", |it| it.has_leaves.then_some(it.offered)),
                of_wins("leaves started", |it| it.has_leaves.then_some(it.started)),
                of_wins("leaves accepted", |it| it.has_leaves.then_some(it.accepted)),
                of_wins("merges accepted", |it| (!it.has_leaves).then_some(it.accepted)),
                of_wins("root accepted", |it| it.is_root.then_some(it.accepted)),
                of_batches("batch final", BatchStory::seal_to_final),
            ],
            leases_s: vec![
                of_wins("claim and inputs", |it| Some(it.started - it.offered)),
                of_wins("proving", |it| Some(it.proved - it.started)),
                of_wins("delivery", |it| Some(it.accepted - it.proved)),
            ],
            slot_time: shares(&self.slot_seconds, last_final.saturating_sub(first_seal), story),
            last_leaves,
        }
    }
}

impl Phase {
    fn of(name: &'static str, seconds: impl Iterator<Item = f64>) -> Self {
        let to_milliseconds = |seconds: f64| (seconds * 1e3).round() / 1e3;
        let [p50, p90, p99, max] = percentiles(seconds, [50, 90, 99, 100]).map(to_milliseconds);
        Self { name, p50, p90, p99, max }
    }
}

fn mean_speed(lease: &LeaseStory, story: &Story) -> f32 {
    let name = story.provers.get(&lease.prover);
    let group = story.run.scenario.provers.iter().find(|group| Some(&group.name) == name);
    group.map_or(1.0, |group| f64::midpoint(group.speed[0], group.speed[1]) as f32)
}

fn shares(seconds: &BTreeMap<Use, f64>, length: Duration, story: &Story) -> BTreeMap<Use, f64> {
    let provers = Cast::draw(&story.run.scenario).provers;
    let slots: f64 = provers.iter().map(|prover| f64::from(prover.group.slots)).sum();
    let (all, leased) = (slots * length.as_secs_f64(), seconds.values().sum());
    let (all, mut shares) = (f64::max(all, leased), seconds.clone());
    shares.insert(Use::Unleased, all - leased);
    shares.values_mut().for_each(|it| *it = (*it / all.max(f64::MIN_POSITIVE) * 1e4).round() / 1e4);
    shares
}

/// The reason for each of the last tenth of one batch's leases of leaves: the part in which it lost
/// the most against the median.
fn delays(wins: &[Win], is_calm: impl Fn(&Win) -> bool) -> impl Iterator<Item = Delay> {
    let mut leaves = Vec::from_iter(wins.iter().filter(|win| win.has_leaves).copied());
    leaves.sort_by(|first, second| second.accepted.total_cmp(&first.accepted));
    let median =
        |part: fn(&Win) -> f32| percentiles(leaves.iter().map(part).map(f64::from), [50])[0] as f32;
    let pace = median(|it| (it.proved - it.started) / it.work.max(f32::MIN_POSITIVE));
    let (offered, work) = (median(|it| it.offered), median(|it| it.work));
    let (inputs, delivery) =
        (median(|it| it.started - it.offered), median(|it| it.accepted - it.proved));
    // The only lease of a batch is later than no other.
    let last = if leaves.len() > 1 { leaves.len().div_ceil(10) } else { 0 };
    leaves.into_iter().take(last).map(move |win| {
        let losses = [
            (Delay::LateOffer, win.offered - offered),
            (Delay::SlowInputs, win.started - win.offered - inputs),
            (Delay::MoreWork, (win.work - work) * pace),
            (Delay::SlowMachine, win.proved - win.started - win.work * pace),
            (Delay::SlowDelivery, win.accepted - win.proved - delivery),
        ];
        let greatest = losses.into_iter().max_by(|first, second| first.1.total_cmp(&second.1));
        match greatest.expect("there are five").0 {
            Delay::LateOffer | Delay::SlowInputs | Delay::SlowDelivery if !is_calm(&win) => {
                Delay::Fault
            }
            Delay::LateOffer if win.is_repeat => Delay::Repeated,
            delay => delay,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Win = Win {
        offered: 1.0,
        started: 2.0,
        proved: 6.0,
        accepted: 7.0,
        work: 2.0,
        has_leaves: true,
        is_repeat: false,
        is_root: false,
    };

    #[test]
    fn the_last_lease_is_blamed_on_the_part_in_which_it_lost_the_most() {
        let late = Win { offered: 4.0, started: 5.0, proved: 9.0, accepted: 10.0, ..USUAL };
        let cases = [
            (late, true, Delay::LateOffer),
            (late, false, Delay::Fault),
            (Win { is_repeat: true, ..late }, true, Delay::Repeated),
            (Win { offered: 1.0, ..late }, true, Delay::SlowInputs),
            (Win { offered: 1.0, started: 2.0, ..late }, false, Delay::SlowMachine),
            (Win { offered: 1.0, started: 2.0, work: 3.5, ..late }, true, Delay::MoreWork),
            (Win { accepted: 10.0, ..USUAL }, true, Delay::SlowDelivery),
        ];
        for (last, is_calm, delay) in cases {
            let merge = Win { has_leaves: false, accepted: 99.0, ..USUAL };
            let wins = [USUAL, last, USUAL, merge, USUAL];
            assert_eq!(Vec::from_iter(delays(&wins, |_| is_calm)), [delay]);
        }
    }
}
