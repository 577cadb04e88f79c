//! Once a job's proof has been acknowledged, the job is never leased again, alone or in a span.

use super::{Findings, Promise};
use crate::history::story::{JobStory, Story};

pub(super) struct NeverRedone;

impl Promise for NeverRedone {
    fn review(&mut self, job: &JobStory, _: &Story, found: &mut Findings) {
        if let Some(lease) = job.redone_by() {
            let (id, span) = (lease.id, lease.span());
            found
                .add(format!("{id} was granted after a proof of a job in {span} was acknowledged"));
        }
    }
}
