//! Once a job's proof has been acknowledged, the job is never leased again.

use super::{Findings, Promise};
use crate::history::story::{JobStory, Story};

pub(super) struct NeverRedone;

impl Promise for NeverRedone {
    fn review(&mut self, job: &JobStory, _: &Story, found: &mut Findings) {
        if let Some(lease) = job.redone_by() {
            found
                .add(format!("{} was granted after a proof of its job was acknowledged", lease.id));
        }
    }
}
