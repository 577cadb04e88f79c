//! Which kinds of job this machine fails at the cost of their bonds, whatever the cause. There is no I/O here.
//!
//! A claimed job that fails is a *strike* against each of its kinds. The strike goes if its lease ends
//! with no slash, or if the machine delivers a job of that kind with as much work. Two strikes bar the
//! kind for a time, if one flaw may explain both, and then it is tried again.
//!
//! Any operator can submit jobs that fail. So every bar rests on a job that another machine has proved,
//! and it takes jobs of two rollups to bar a whole proof system. Without that evidence the machine only
//! waits for it, briefly and seldom.

mod saved;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_market::{Assignment, LeaseId};
use coppice_proof::{Blob, RollupName, SystemName, Work};
use tokio::time::Instant;

use super::sized_job::{SizedJob, jobs_of};

/// A first bar outlasts the restart of a backend, and costs a sound machine little.
const SHORTEST_BAR: Duration = Duration::from_mins(2);
/// A machine that stays broken then risks one bond a day for each slot.
const LONGEST_BAR: Duration = Duration::from_hours(24);
/// A bar lasts so many times as long as its kind has been failing. That makes five tries on the first day.
const BAR_FACTOR: u32 = 3;
/// How long a kind is left alone on no evidence. Another machine has a turn at the failed jobs meanwhile.
const WAIT_FOR_VERDICT: Duration = Duration::from_secs(25);
/// So jobs that nobody can prove keep a machine from a kind for less than 1% of its time.
const TIME_BETWEEN_WAITS: Duration = Duration::from_hours(1);
/// How many kinds are remembered. Anybody can register more rollups.
const MOST_KINDS: usize = 1_024;
/// How many strikes are remembered of each. The first stays, since it says how long the kind has failed.
const MOST_STRIKES: usize = 16;

#[derive(Default)]
pub(crate) struct Failures {
    records: BTreeMap<Kind, Record>,
    /// Whether a strike has changed since the strikes were saved.
    has_changed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    system: SystemName,
    /// One rollup with its program, or else all.
    rollup: Option<(RollupName, Option<Blob>)>,
    place: Place,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Leaf,
    Merge,
    /// A root is a leaf or a merge too. A backend may wrap its proof, with code that no other job runs.
    Root,
}

struct Record {
    /// The most work in a job that was proved.
    proved: Work,
    /// Oldest first, and one for each job, since the market holds one bond for each prover and job.
    strikes: Vec<Strike>,
    used_at: Instant,
    /// When the last wait for a verdict began.
    waited_at: Option<Instant>,
    /// When any bar ends, because the machine may have been mended. The next strike voids it.
    retry_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Strike {
    lease: LeaseId,
    work: Work,
    /// The most work in a job of its kind that was proved later. It is less than `work`.
    proved_since: Work,
    began_at: Instant,
    failed_at: Instant,
    ran_out_of_time: bool,
    is_slashed: bool,
    /// Whether the failure was this machine's own, since another has proved the job.
    is_own_fault: bool,
}

impl Strike {
    /// Whether this and an `earlier` strike point to a flaw in proving their `kind`, and not to accidents.
    fn seconds(&self, earlier: &Strike, kind: Kind) -> bool {
        // One pause or crash of the machine makes all of its jobs run out of time, whatever their size.
        let is_one_outage = self.ran_out_of_time && self.began_at < earlier.failed_at;
        let was_sound_between =
            (self.ran_out_of_time || earlier.ran_out_of_time) && self.work <= earlier.proved_since;
        let is_one_rollup = self.lease.job.batch.rollup == earlier.lease.job.batch.rollup;
        !is_one_outage && !was_sound_between && (kind.rollup.is_some() || !is_one_rollup)
    }
}

fn kinds_of(SizedJob { job, profile, .. }: SizedJob<'_>) -> impl Iterator<Item = Kind> + use<> {
    let (system, position) = (profile.system, job.position);
    let own = (job.batch.rollup, profile.settings.program());
    let place = if position.is_leaf() { Place::Leaf } else { Place::Merge };
    let root = (position.level == profile.depth.get()).then_some(Place::Root);
    let both = move |place| [Some(own), None].map(|rollup| Kind { system, rollup, place });
    root.into_iter().chain([place]).flat_map(both)
}

impl Record {
    /// Whether strikes count now though nobody has proved their jobs. Verdicts queue behind other work.
    fn is_wary(&self, now: Instant) -> bool {
        let is_fresh_fault = |it: &Strike| {
            it.is_own_fault && !it.ran_out_of_time && now < it.failed_at + SHORTEST_BAR
        };
        self.waited_at.is_some_and(|at| now < at + WAIT_FOR_VERDICT)
            || self.strikes.iter().any(is_fresh_fault)
    }

    fn bars(&self, kind: Kind, offer: SizedJob<'_>, now: Instant, is_wary: bool) -> bool {
        let counts = |it: &&Strike| {
            let is_alike = kind.rollup.is_some() || it.work > self.proved;
            it.is_own_fault || (is_wary && !it.ran_out_of_time && is_alike)
        };
        let strikes = Vec::from_iter(self.strikes.iter().filter(counts));
        let mut pairs = (0..strikes.len()).flat_map(|late| (0..late).map(move |it| [it, late]));
        let pair = pairs.find(|&[early, late]| strikes[late].seconds(strikes[early], kind));
        let Some((pair, last)) = pair.zip(strikes.last()) else { return false };
        let [first, second] = pair.map(|index| strikes[index]);
        // The time between two outages is no time of failing.
        let since = if first.ran_out_of_time || second.ran_out_of_time { second } else { first };
        let least = strikes.iter().map(|it| it.work).fold(first.work, Work::min);
        let may_fit = offer.work < least && offer.work <= self.proved.max(Work(least.0 / 2));
        let bar =
            ((last.failed_at - since.failed_at) * BAR_FACTOR).clamp(SHORTEST_BAR, LONGEST_BAR);
        let is_over = now >= last.failed_at + bar || self.retry_at.is_some_and(|at| now >= at);
        !may_fit && !is_over
    }

    /// Whether the job's bond waits already, so that another try risks nothing.
    fn has_bond_on(&self, offer: &Assignment) -> bool {
        self.strikes.iter().any(|it| it.lease.job == offer.lease.job && !it.is_slashed)
    }
}

impl Failures {
    pub(super) fn rules_out(&self, offer: &Assignment, now: Instant) -> bool {
        let kinds = || jobs_of(offer).flat_map(|job| kinds_of(job).map(move |kind| (job, kind)));
        let records =
            || kinds().filter_map(|(job, kind)| Some((job, kind, self.records.get(&kind)?)));
        records().any(|(job, kind, record)| record.bars(kind, job, now, record.is_wary(now)))
            && !records().any(|(.., record)| record.has_bond_on(offer))
    }

    pub(super) fn proved(&mut self, lease: &Assignment, now: Instant) {
        for (job, kind) in jobs_of(lease).flat_map(|job| kinds_of(job).map(move |it| (job, it))) {
            let record = self.record_mut(kind, now);
            record.proved = record.proved.max(job.work);
            let cleared = record.strikes.extract_if(.., |strike| strike.work <= job.work).count();
            let mut has_changed = cleared > 0;
            for strike in record.strikes.iter_mut().filter(|it| it.proved_since < job.work) {
                (strike.proved_since, has_changed) = (job.work, true);
            }
            self.has_changed |= has_changed;
        }
    }

    pub(super) fn failed<'a>(
        &mut self,
        job: impl Into<SizedJob<'a>>,
        (began_at, failed_at): (Instant, Instant),
        ran_out_of_time: bool,
    ) {
        let job @ SizedJob { lease, work, .. } = job.into();
        let strike = Strike {
            lease,
            work,
            proved_since: Work(0),
            began_at,
            failed_at,
            ran_out_of_time,
            is_slashed: false,
            is_own_fault: false,
        };
        self.has_changed = true;
        for kind in kinds_of(job) {
            let record = self.record_mut(kind, failed_at);
            record.retry_at = None;
            let strikes = &mut record.strikes;
            // A lease begins once, however often it is taken up.
            let earlier = strikes.iter().find(|it| it.lease == lease).unwrap_or(&strike);
            let Strike { began_at, is_own_fault, .. } = *earlier;
            strikes.retain(|earlier| earlier.lease.job != lease.job);
            if strikes.len() == MOST_STRIKES {
                strikes.remove(1);
            }
            strikes.push(Strike { began_at, is_own_fault, ..strike });
            if record.waited_at.is_none_or(|at| at + TIME_BETWEEN_WAITS <= failed_at)
                && record.bars(kind, job, failed_at, true)
            {
                record.waited_at = Some(failed_at);
            }
        }
    }

    pub(super) fn proved_by_another(&mut self, lease: LeaseId) {
        self.has_changed = true;
        for strike in self.records.values_mut().flat_map(|record| &mut record.strikes) {
            // A lease may just have been too short, until its slash shows otherwise.
            strike.is_own_fault |= strike.lease == lease && !strike.ran_out_of_time;
        }
    }

    /// Has each barred kind tried again soon. Call it at a clean stop, after which its owner may mend the machine.
    pub(crate) fn shorten_bars(&mut self, now: Instant) {
        for record in self.records.values_mut().filter(|it| !it.strikes.is_empty()) {
            record.retry_at.get_or_insert(now + SHORTEST_BAR);
            self.has_changed = true;
        }
    }

    /// The failed leases whose endings are not known, the latest first.
    pub(crate) fn unsettled(&self) -> Vec<LeaseId> {
        let open = self.records.values().flat_map(|it| &it.strikes).filter(|it| !it.is_slashed);
        let open = BTreeSet::from_iter(open.map(|it| (it.failed_at, it.lease)));
        open.into_iter().rev().map(|(_, lease)| lease).collect()
    }

    pub(crate) fn ended(&mut self, lease: LeaseId, is_slashed: bool) {
        for record in self.records.values_mut() {
            record.strikes.retain_mut(|strike| {
                self.has_changed |= strike.lease == lease;
                strike.is_slashed |= strike.lease == lease && is_slashed;
                strike.is_own_fault |= strike.is_slashed;
                strike.is_slashed || strike.lease != lease
            });
        }
    }

    fn record_mut(&mut self, kind: Kind, now: Instant) -> &mut Record {
        if self.records.len() >= MOST_KINDS && !self.records.contains_key(&kind) {
            let least_use =
                self.records.iter().min_by_key(|(_, it)| (!it.strikes.is_empty(), it.used_at));
            let least_use = *least_use.expect("the map is full").0;
            self.records.remove(&least_use);
        }
        let new = Record {
            proved: Work(0),
            strikes: Vec::new(),
            used_at: now,
            waited_at: None,
            retry_at: None,
        };
        let record = self.records.entry(kind).or_insert(new);
        record.used_at = now;
        record
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(job: &str, work: u64) -> Assignment {
        let (lease, work) = (format!("{job}/0").parse().unwrap(), Work(work));
        Assignment { lease, work, ..*crate::book::tests::offer(0) }
    }

    fn fail_alone(failures: &mut Failures, job: &str, now: Instant) {
        let job = offer(job, 700);
        failures.failed(&job, (now, now), false);
        failures.proved_by_another(job.lease);
    }

    #[test]
    fn jobs_that_nobody_has_proved_cause_one_short_wait_and_no_bar() {
        let (mut failures, now) = (Failures::default(), Instant::now());
        let next = offer("heron/9/1.0", 700);
        for job in ["heron/0/1.0", "heron/0/1.1", "egret/0/1.0"] {
            failures.failed(&offer(job, 700), (now, now), false);
        }
        let now = now + WAIT_FOR_VERDICT;
        for at in [now, now + SHORTEST_BAR] {
            for job in ["heron/0/1.0", "heron/0/1.1", "egret/0/1.0"] {
                failures.failed(&offer(job, 700), (at, at), false);
            }
            assert!(!failures.rules_out(&next, at));
            fail_alone(&mut failures, "heron/1/1.0", at);
            assert!(failures.rules_out(&next, at));
        }
    }

    #[test]
    fn a_bar_is_on_one_rollup_s_kind_and_size_and_grows_until_a_job_is_proved() {
        let (mut failures, mut now) = (Failures::default(), Instant::now());
        let next = offer("heron/9/1.0", 700);
        fail_alone(&mut failures, "heron/0/1.0", now);
        for (batch, minutes) in [(1, 2), (2, 6), (3, 24)] {
            assert!(!failures.rules_out(&next, now));
            fail_alone(&mut failures, &format!("heron/{batch}/1.0"), now);
            for (job, work) in [("heron/9/0.0", 700), ("heron/9/1.0", 350), ("egret/9/1.0", 700)] {
                assert!(!failures.rules_out(&offer(job, work), now));
            }
            now += Duration::from_mins(minutes);
            assert!(failures.rules_out(&next, now - Duration::from_secs(1)));
        }
        failures.proved(&next, now);
        assert!(!failures.rules_out(&next, now - Duration::from_secs(1)));
    }

    #[test]
    fn neither_free_give_backs_nor_one_pause_bar_anything() {
        for was_paused in [false, true] {
            let (mut failures, began) = (Failures::default(), Instant::now());
            let now = began + Duration::from_secs(30);
            for job in [offer("heron/0/1.0", 700), offer("heron/0/1.1", 700)] {
                failures.failed(&job, (began, now), was_paused);
                failures.ended(job.lease, was_paused);
            }
            assert!(!failures.rules_out(&offer("heron/9/1.0", 700), now));
        }
    }
}
