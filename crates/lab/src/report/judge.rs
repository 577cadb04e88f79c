//! Turns a stream of observations into a report.

use std::collections::BTreeMap;
use std::time::Duration;

use super::batches::{self, Service};
use super::costs::Meter;
use super::critical_path::CriticalPaths;
use super::gaps::Gaps;
use super::handover::Handovers;
use super::provers::Payroll;
use super::timing::Stopwatch;
use super::{Course, ProofCost, Report, Run, expect, proofs};
use crate::checker::{Checker, most_live_leases};
use crate::history::Observation;
use crate::history::story::{JobStory, Story};
use crate::scenario::Expect;

/// Follows one run's history, which must come in order of time.
pub struct Judge {
    story: Story,
    checker: Checker,
    payroll: Payroll,
    meter: Meter,
    stopwatch: Stopwatch,
    gaps: Gaps,
    handovers: Handovers,
    paths: CriticalPaths,
    final_proofs: BTreeMap<String, ProofCost>,
    course: Course,
    wasted_work: Duration,
    redone_jobs: u64,
    most_live_leases: usize,
}

impl Judge {
    /// A judge of `run` that has seen nothing yet.
    pub fn new(run: Run) -> Self {
        Self {
            story: Story::new(run),
            checker: Checker::new(),
            payroll: Payroll::default(),
            meter: Meter::default(),
            stopwatch: Stopwatch::default(),
            gaps: Gaps::default(),
            handovers: Handovers::default(),
            paths: CriticalPaths::default(),
            final_proofs: BTreeMap::new(),
            course: Course::default(),
            wasted_work: Duration::ZERO,
            redone_jobs: 0,
            most_live_leases: 0,
        }
    }

    /// Takes the next observation.
    pub fn observe(&mut self, observation: Observation) {
        self.checker.observe(&observation, &self.story);
        self.meter.observe(&observation);
        self.gaps.observe(&observation, &self.story);
        self.handovers.observe(&observation, &self.story);
        proofs::observe(&mut self.final_proofs, &observation);
        self.story.absorb(&observation);
        for job in self.story.take_settled_jobs() {
            self.review(&job);
        }
    }

    /// Ends the history.
    pub fn finish(mut self) -> Report {
        for job in self.story.take_all_jobs() {
            self.review(&job);
        }
        let Self { story, checker, payroll, gaps, course, handovers, wasted_work, .. } = self;
        let Run { scenario, rules, timeline, burn } = &story.run;
        let rollups = story
            .rollups
            .values()
            .map(|rollup| (rollup, Service::of([rollup], &story, &self.paths)));
        let rollups: Vec<_> = rollups.collect();
        let needed_work = batches::needed_work(&story).as_secs_f64();
        let mut report = Report {
            seed: scenario.seed,
            speedup: timeline.speedup,
            burn: *burn,
            policy: rules.policy,
            service: Service::of(story.rollups.values(), &story, &self.paths),
            on_time_worst: rollups.iter().map(|(_, it)| it.on_time_of_sealed()).fold(1.0, f64::min),
            stretch_p99: batches::stretch_p99(&story),
            extra_work: if needed_work > 0.0 {
                wasted_work.as_secs_f64() / needed_work
            } else {
                0.0
            },
            costs: self.meter.finish(&story),
            timing: self.stopwatch.finish(&story),
            redone_jobs: self.redone_jobs,
            most_live_leases: self.most_live_leases,
            delivery_to_offer_ms: handovers.finish(timeline.speedup),
            rollups: rollups
                .into_iter()
                .map(|(it, service)| (it.name.to_string(), service))
                .collect(),
            provers: payroll.by_group(&story),
            final_proofs: self.final_proofs,
            faults: gaps.finish(&story),
            violations: checker.conclude(&story),
            unmet: Vec::new(),
            has_limits: scenario.expect != Expect::default(),
            course: course.finish(&story),
        };
        report.unmet = expect::unmet(&scenario.expect, &report);
        report
    }

    fn review(&mut self, job: &JobStory) {
        self.checker.review(job, &self.story);
        self.payroll.review(job, &self.story);
        self.meter.review(job, &self.story);
        self.stopwatch.review(job, &self.story);
        self.handovers.settle(job, &self.story);
        self.paths.review(job, &self.story);
        self.course.review(job);
        // What rivals had won of a span that wins was proved twice.
        let useful = 1.0 - self.story.share_paid_below(job).unwrap_or(0.0);
        self.wasted_work += job.honest_work().saturating_sub(job.winning_work().mul_f64(useful));
        self.redone_jobs += u64::from(job.redone_by().is_some());
        if job.covering().count() > self.most_live_leases {
            self.most_live_leases = self.most_live_leases.max(most_live_leases(job, &self.story));
        }
    }
}
