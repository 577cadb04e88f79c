//! What a lease over a span of jobs states, pays and competes with.
//!
//! Money is counted job by job, so spans pay and bond exactly as their jobs would. A lease is kept in
//! the contest of its top, and counts against each job that it contains.

use std::collections::BTreeMap;

use coppice_proof::{Address, Digest, JobSpan, Position, Task, Work};

use super::Batch;
use super::inputs::digest_of_children;
use crate::lease::{Lease, State, Terms};
use crate::{Amount, Assignment, Child, LeaseId, Policy, Rules, SpanJob, SpanTerms};

/// The part of an [`Assignment`](crate::Assignment) that says what to prove.
pub(crate) struct Description {
    pub task: Task,
    pub work: Work,
    pub input_bytes: Option<u64>,
    pub input_digest: Option<Digest>,
    pub span: Option<SpanTerms>,
}

impl Batch {
    /// What a span that fits asks of `prover` on so many `slots`, if each `child` of its row is known.
    pub(crate) fn describe(
        &self,
        span: JobSpan,
        slots: u32,
        prover: Address,
        child: impl Fn(Position) -> Option<Child>,
    ) -> Option<Description> {
        if span.is_single() {
            let SpanJob { task, work, input_bytes, input_digest } =
                self.describe_row_job(span.top, prover, &child)?;
            return Some(Description { task, work, input_bytes, input_digest, span: None });
        }
        let row = span.row(self.tree()).map(|job| self.describe_row_job(job, prover, &child));
        let mut jobs: Vec<SpanJob> = row.collect::<Option<_>>()?;
        let input_bytes = jobs.iter().filter_map(|it| it.input_bytes).reduce(u64::saturating_add);
        let input_digest = SpanTerms::input_digest(jobs.iter().filter_map(|it| it.input_digest));
        for merge in span.jobs(self.tree()).skip(jobs.len()) {
            let place = |child| jobs.binary_search_by_key(&child, SpanJob::position);
            let children = self.tree().children(merge)?.map(|it| place(it).expect("the span fits"));
            let [left, right] = children.map(|it| &jobs[it].task.statement);
            let task =
                self.childless_task(self.manifest.merge_statement(left, right).ok()?, prover);
            let work = self.manifest.work(merge);
            jobs.push(SpanJob { task, work, input_bytes: None, input_digest: None });
        }
        Some(Description {
            task: jobs.last()?.task.clone(),
            work: self.work_on(span, slots),
            input_bytes,
            input_digest: Some(input_digest),
            span: Some(SpanTerms { slots, jobs }),
        })
    }

    fn describe_row_job(
        &self,
        job: Position,
        prover: Address,
        child: impl Fn(Position) -> Option<Child>,
    ) -> Option<SpanJob> {
        let (task, bytes, digest) = match self.tree().children(job) {
            None => (
                self.childless_task(self.statement(job), prover),
                self.leaf_input_bytes(job.index),
                self.leaf_input_digest(job.index),
            ),
            Some([left, right]) => {
                let pair = [child(left)?, child(right)?];
                let [left, right] = &pair;
                let merged =
                    self.manifest.merge_statement(&left.task.statement, &right.task.statement);
                let children = Some([left.id, right.id]);
                let task = Task { children, ..self.childless_task(merged.ok()?, prover) };
                (task, left.blob.size + right.blob.size, digest_of_children(&pair))
            }
        };
        let work = self.manifest.work(job);
        Some(SpanJob { task, work, input_bytes: Some(bytes), input_digest: Some(digest) })
    }

    /// How long the reference prover takes over a span, on so many `slots`.
    pub(crate) fn work_on(&self, span: JobSpan, slots: u32) -> Work {
        Work(span.makespan(self.tree(), slots, |job| self.manifest.work(job).0))
    }

    /// What these `jobs` earn together.
    pub(crate) fn pay(
        &self,
        jobs: impl IntoIterator<Item = Position>,
        has_premium: bool,
        rules: &Rules,
    ) -> Amount {
        let rules = rules.at(self.tariff);
        let premium = |work| if has_premium { rules.premium(work) } else { Amount::ZERO };
        let work = jobs.into_iter().map(|job| self.tariff.billed(self.manifest.work(job)));
        work.map(|work| rules.reward(work) + premium(work)).sum()
    }

    /// The sum of the bonds of a span's jobs.
    pub(crate) fn bond(&self, span: JobSpan, rules: &Rules) -> Amount {
        let rules = rules.at(self.tariff);
        let bonds = span
            .jobs(self.tree())
            .map(|job| rules.billed_bond(&self.manifest, job, |it| self.tariff.billed(it)));
        bonds.fold(Amount::ZERO, Amount::saturating_add)
    }

    fn has_premium(&self, span: JobSpan, terms: &Terms, rules: &Rules) -> bool {
        terms.reward > self.pay(span.jobs(self.tree()), false, rules)
    }

    /// What a lease with this `top` earns if it wins now: its reward, less the part for jobs that rivals have proved.
    pub(crate) fn reward_left(&self, top: Position, terms: &Terms, rules: &Rules) -> Amount {
        let span = terms.span(top);
        let proved = Vec::from_iter(span.jobs(self.tree()).filter(|&job| self.is_proved(job)));
        if proved.is_empty() {
            return terms.reward;
        }
        terms.reward - self.pay(proved, self.has_premium(span, terms, rules), rules)
    }

    /// The most that its open offers and leases can earn: one reward for each unproved job that any contains.
    pub(crate) fn most_rewards_owed(&self, rules: &Rules) -> Amount {
        let mut has_premium: BTreeMap<Position, bool> = BTreeMap::new();
        for top in self.tree().positions().filter(|&job| !self.is_proved(job)) {
            let leases = self.contest(top).into_iter().flat_map(|it| &it.leases);
            for lease in leases.filter(|it| !matches!(it.state, State::Withdrawn { .. })) {
                let span = lease.terms.span(top);
                let is_dearer = self.has_premium(span, &lease.terms, rules);
                for job in span.jobs(self.tree()).filter(|&job| !self.is_proved(job)) {
                    *has_premium.entry(job).or_default() |= is_dearer;
                }
            }
        }
        has_premium.into_iter().map(|(job, has_premium)| self.pay([job], has_premium, rules)).sum()
    }

    /// The open offers and leases that contain the job, each with its top.
    pub(crate) fn leases_over(&self, job: Position) -> impl Iterator<Item = (Position, &Lease)> {
        let levels = if self.open_spans > 0 { self.tariff.max_span_height } else { 0 };
        let tops = [job].into_iter().chain(self.tree().ancestors(job).take(levels.into()));
        tops.filter_map(|top| Some((top, self.contest(top)?))).flat_map(move |(top, contest)| {
            let leases = contest.leases.iter().map(move |lease| (top, lease));
            leases.filter(move |(_, lease)| lease.terms.height >= top.level - job.level)
        })
    }

    /// Those of them on which the job counts.
    pub(crate) fn active_over(&self, job: Position) -> impl Iterator<Item = &Lease> {
        self.leases_over(job).map(|(_, lease)| lease).filter(|lease| lease.is_active())
    }

    /// The open offers and leases that have the job in their row, and so take its inputs.
    fn leases_on(&self, job: Position) -> impl Iterator<Item = (Position, &Lease)> {
        self.leases_over(job).filter(move |(top, it)| it.terms.span(*top).row_level() == job.level)
    }

    /// Whether the job is a merge above the row of an active span. It is ready only if rivals have overtaken that span.
    pub(crate) fn is_inside_a_span(&self, job: Position) -> bool {
        let mut active = self.leases_over(job).filter(|(_, lease)| lease.is_active());
        active.any(|(top, lease)| lease.terms.span(top).row_level() < job.level)
    }

    /// Whether the prover of any open offer or lease may have to fetch this job's inputs.
    pub(crate) fn is_in_a_leased_row(&self, job: Position) -> bool {
        self.leases_on(job).next().is_some()
    }

    /// Whether the policy allows another offer with this job. One that is only renewed does not stand in the way.
    pub(crate) fn has_room(&self, job: Position, policy: Policy) -> bool {
        let count =
            |(counted, all), lease: &Lease| (counted + usize::from(!lease.is_fetching()), all + 1);
        let (counted, all) = self.active_over(job).fold((0, 0), count);
        policy.has_room(counted, all)
    }

    /// Whether the machine already has this job in the row of a lease for which it is answerable.
    pub(crate) fn involves(&self, job: Position, prover: Address, machine: u16) -> bool {
        let mut leases = self.leases_on(job).map(|(_, lease)| lease);
        leases.any(|it| (it.prover, it.machine) == (prover, machine) && it.binds_its_machine())
    }
}

impl Lease {
    pub(crate) fn assignment(&self, id: LeaseId, batch: &Batch) -> Assignment {
        let Terms { reward, bond, offered_at, time_allowed, slots, .. } = self.terms;
        let span = self.terms.span(id.job.position);
        let Description { task, work, input_bytes, input_digest, span } = batch
            .describe(span, slots, self.prover, |child| batch.child(child))
            .expect("the row of a lease is ready");
        Assignment {
            lease: id,
            task,
            work,
            reward,
            bond,
            offered_at,
            time_allowed,
            expires_at: self.term().map(|term| term.expires_at),
            machine: self.machine_name,
            input_bytes,
            input_digest,
            span,
        }
    }
}
