//! Which of a rollup's jobs need more memory than this machine has. There is no I/O here.
//!
//! A self-test repeats a job that the backend has proved, so it cannot find this out. Each rollup has
//! its own limits, so an operator's hungry jobs keep the machine from no other rollup. They are limits of
//! one proof system with one set of settings, and say nothing of the rollup's other terms.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::Assignment;
use coppice_proof::{JobId, RollupName, Settings, SystemName, Work};
use tokio::time::Instant;

use super::sized_job::{SizedJob, jobs_of};

/// How long a limit holds after the latest failure. One more job is then tried, at the risk of a bond.
const LIMIT_LIFETIME: Duration = Duration::from_hours(1);
/// How many kinds of job are remembered. Anybody can register more rollups.
const MOST_KINDS: usize = 1_024;

/// What is known of each rollup's leaves, and of its merges.
#[derive(Default)]
pub(super) struct Memory(BTreeMap<Key, Kind>);

/// The last part says whether the jobs are leaves.
type Key = (RollupName, SystemName, Settings, bool);

struct Kind {
    /// The most work in a job that was proved.
    proved: Work,
    /// The latest job that failed with more work than that, its work, and when.
    failed: Option<(JobId, Work, Instant)>,
    /// The least work at which two different jobs have failed: `limit > proved`. One failure may be an accident.
    limit: Option<Work>,
    used_at: Instant,
}

fn kind_of(SizedJob { job, profile, .. }: SizedJob<'_>) -> Key {
    (job.batch.rollup, profile.system, profile.settings.clone(), job.position.is_leaf())
}

impl Memory {
    pub(super) fn rules_out(&self, offer: &Assignment, now: Instant) -> bool {
        jobs_of(offer).any(|job| {
            self.0.get(&kind_of(job)).is_some_and(|kind| {
                kind.limit.is_some_and(|limit| limit <= job.work)
                    && kind.failed.is_some_and(|(.., at)| now < at + LIMIT_LIFETIME)
            })
        })
    }

    pub(super) fn proved(&mut self, offer: &Assignment, now: Instant) {
        for job in jobs_of(offer) {
            let (kind, work) = (self.kind_mut(kind_of(job), now), job.work);
            kind.proved = kind.proved.max(work);
            kind.failed.take_if(|(_, failed, _)| *failed <= work);
            kind.limit.take_if(|limit| *limit <= work);
        }
    }

    pub(super) fn ran_out<'a>(&mut self, failed: impl Into<SizedJob<'a>>, now: Instant) {
        let failed @ SizedJob { job, work, .. } = failed.into();
        let kind = self.kind_mut(kind_of(failed), now);
        if work > kind.proved
            && let Some((earlier, its_work, _)) = kind.failed.replace((job, work, now))
            && earlier != job
        {
            let both = work.max(its_work);
            kind.limit = Some(kind.limit.map_or(both, |limit| limit.min(both)));
        }
    }

    fn kind_mut(&mut self, key: Key, now: Instant) -> &mut Kind {
        if self.0.len() >= MOST_KINDS && !self.0.contains_key(&key) {
            let oldest = self.0.iter().min_by_key(|(_, kind)| kind.used_at).map(|it| it.0.clone());
            self.0.remove(&oldest.expect("the map is full"));
        }
        let new = Kind { proved: Work(0), failed: None, limit: None, used_at: now };
        let kind = self.0.entry(key).or_insert(new);
        kind.used_at = now;
        kind
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(job: &str, work: u64) -> Assignment {
        let (lease, work) = (format!("{job}/0").parse().unwrap(), Work(work));
        Assignment { lease, work, ..*crate::book::tests::offer(0) }
    }

    #[test]
    fn two_failed_jobs_rule_out_as_much_work_of_their_kind_for_an_hour() {
        let (mut memory, now) = (Memory::default(), Instant::now());
        let large = offer("heron/9/0.0", 700);
        memory.proved(&offer("heron/0/0.0", 200), now);
        for (job, work) in [("0/0.1", 200), ("0/0.2", 200), ("1/0.0", 700), ("1/0.0", 700)] {
            memory.ran_out(&offer(&format!("heron/{job}"), work), now);
            assert!(!memory.rules_out(&large, now));
        }
        memory.ran_out(&offer("heron/1/0.1", 600), now);
        assert!(memory.rules_out(&large, now) && !memory.rules_out(&large, now + LIMIT_LIFETIME));
        for other in
            [offer("heron/9/0.0", 699), offer("heron/9/1.0", 700), offer("egret/9/0.0", 700)]
        {
            assert!(!memory.rules_out(&other, now));
        }
        let mut moved = large.clone();
        moved.task.profile.system = "frugal".parse().unwrap();
        assert!(!memory.rules_out(&moved, now), "other terms");
        memory.proved(&large, now);
        assert!(!memory.rules_out(&large, now));
    }
}
