//! The history checker: holds what clients saw against each promise, a file for each.
//!
//! It never looks inside a coordinator, and allows either outcome for an unanswered request. One
//! event is taken to precede another only if it was answered before the other was sent.

mod abandons;
mod backlog;
mod conservation;
mod coverage;
mod durability;
mod fair_slashes;
mod late_marks;
mod never_dropped;
mod never_redone;
mod one_holder;
mod order;
mod paid_once;
mod readers_agree;

use std::fmt::Display;

use serde::Serialize;

pub(crate) use one_holder::most_live_leases;

use crate::history::story::{JobStory, Story};
use crate::history::{Fact, Observation};

/// One bug can break a promise a million times. The first few are evidence enough.
const MOST_KEPT_PER_PROMISE: u64 = 20;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The promise's name.
    pub promise: &'static str,
    /// What clients saw that it forbids.
    pub evidence: String,
}

/// Something that no history may show.
trait Promise: Send {
    /// Sees an observation before the story absorbs it. The steps of leases come only by `review`.
    fn observe(&mut self, _observation: &Observation, _story: &Story, _found: &mut Findings) {}

    /// Sees a job's story, when it has settled or the history ends.
    fn review(&mut self, _job: &JobStory, _story: &Story, _found: &mut Findings) {}

    /// Sees the whole story at the end.
    fn conclude(&mut self, _story: &Story, _found: &mut Findings) {}
}

/// The evidence against one promise.
#[derive(Default)]
struct Findings {
    kept: Vec<String>,
    count: u64,
}

impl Findings {
    fn add(&mut self, evidence: impl Display) {
        self.count += 1;
        if self.count <= MOST_KEPT_PER_PROMISE {
            self.kept.push(evidence.to_string());
        }
    }
}

/// Every promise, with the evidence against it so far.
pub(crate) struct Checker(Vec<(&'static str, Box<dyn Promise>, Findings)>);

impl Checker {
    pub(crate) fn new() -> Self {
        let promises: [(_, Box<dyn Promise>); _] = [
            ("coverage", Box::<coverage::Coverage>::default()),
            ("durability", Box::<durability::Durability>::default()),
            ("order", Box::<order::Order>::default()),
            ("readers_agree", Box::<readers_agree::ReadersAgree>::default()),
            ("paid_once", Box::new(paid_once::PaidOnce)),
            ("fair_slashes", Box::new(fair_slashes::FairSlashes)),
            ("conservation", Box::<conservation::Conservation>::default()),
            ("one_holder", Box::new(one_holder::OneHolder)),
            ("never_redone", Box::new(never_redone::NeverRedone)),
            ("never_dropped", Box::new(never_dropped::NeverDropped)),
            ("abandons", Box::<abandons::Abandons>::default()),
            ("late_marks", Box::new(late_marks::LateMarks)),
            ("backlog", Box::<backlog::Backlog>::default()),
        ];
        Self(promises.map(|(name, promise)| (name, promise, Findings::default())).into())
    }

    pub(crate) fn observe(&mut self, observation: &Observation, story: &Story) {
        if !matches!(observation.fact, Fact::Lease { .. }) {
            for (_, promise, found) in &mut self.0 {
                promise.observe(observation, story, found);
            }
        }
    }

    pub(crate) fn review(&mut self, job: &JobStory, story: &Story) {
        for (_, promise, found) in &mut self.0 {
            promise.review(job, story, found);
        }
    }

    pub(crate) fn conclude(self, story: &Story) -> Vec<Violation> {
        let mut violations = Vec::new();
        for (name, mut promise, mut found) in self.0 {
            promise.conclude(story, &mut found);
            if found.count > MOST_KEPT_PER_PROMISE {
                found.kept.push(format!("and {} more", found.count - MOST_KEPT_PER_PROMISE));
            }
            let broken = |evidence| Violation { promise: name, evidence };
            violations.extend(found.kept.into_iter().map(broken));
        }
        violations
    }
}

#[cfg(test)]
pub(crate) mod tests;
