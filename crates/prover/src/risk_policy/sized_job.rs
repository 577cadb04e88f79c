//! A lease's jobs, as far as it matters whether this machine can prove them.

use coppice_market::Assignment;
use coppice_proof::{JobId, LeaseId, Profile, Work};

use crate::job::Job;

/// One job of a lease. A machine lacks memory for a job, or fails it, whatever span it is in.
#[derive(Clone, Copy)]
pub(super) struct SizedJob<'a> {
    pub(super) lease: LeaseId,
    pub(super) job: JobId,
    pub(super) profile: &'a Profile,
    pub(super) work: Work,
}

/// Every job of the `assignment`, and at least one.
pub(super) fn jobs_of(assignment: &Assignment) -> impl Iterator<Item = SizedJob<'_>> {
    let &Assignment { lease, ref task, work, ref span, .. } = assignment;
    let jobs = span.as_ref().map_or(&[][..], |span| &span.jobs);
    let single = SizedJob { lease, job: lease.job, profile: &task.profile, work };
    let in_span = jobs.iter().map(move |it| SizedJob {
        lease,
        job: it.task.statement.job,
        profile: &it.task.profile,
        work: it.work,
    });
    in_span.chain(jobs.is_empty().then_some(single))
}

/// The largest job stands for a lease that has failed as a whole.
impl<'a> From<&'a Assignment> for SizedJob<'a> {
    fn from(assignment: &'a Assignment) -> Self {
        jobs_of(assignment).max_by_key(|it| it.work).expect("a lease has a job")
    }
}

impl<'a> From<&'a Job> for SizedJob<'a> {
    fn from(job: &'a Job) -> Self {
        let (lease, profile) = (job.assignment().lease, &job.task().profile);
        Self { lease, job: job.id(), profile, work: job.work() }
    }
}
