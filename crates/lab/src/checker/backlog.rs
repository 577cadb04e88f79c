//! Batches are refused exactly at the backlog limit: never below it, and never accepted beyond.

use std::collections::BTreeMap;

use coppice_market::{BatchChange, RefusalCode};
use coppice_proof::{RollupName, Sequence};

use super::readers_agree::RunningMax;
use super::{Findings, Promise};
use crate::history::story::Story;
use crate::history::{Fact, Observation, Submitted};

#[derive(Default)]
pub(super) struct Backlog {
    finalized: BTreeMap<RollupName, RunningMax<Sequence>>,
    /// How many batches each reader of each rollup has seen final.
    readers: BTreeMap<(RollupName, u32), Sequence>,
}

impl Promise for Backlog {
    fn observe(&mut self, observation: &Observation, story: &Story, found: &mut Findings) {
        let limit = |rollup| story.rollups.get(&rollup).map(|it| u64::from(it.group.backlog_limit));
        match &observation.fact {
            Fact::Event { reader, event } => {
                let batch = event.batch.admission.batch;
                let finalized = self.readers.entry((batch.rollup, *reader)).or_default();
                if event.change == BatchChange::Final {
                    *finalized = batch.sequence.next();
                    let known = self.finalized.entry(batch.rollup).or_default();
                    known.reached(observation.at, *finalized);
                }
                let waiting = batch.sequence.0.saturating_sub(finalized.0);
                if event.change == BatchChange::Admitted
                    && limit(batch.rollup).is_some_and(|limit| waiting >= limit)
                {
                    found.add(format!("{batch} was accepted with {waiting} already waiting"));
                }
            }
            Fact::Submitted(submitted) if is_refused_for_backlog(submitted) => {
                let Submitted { batch, sent, .. } = **submitted;
                let finalized = self.finalized.entry(batch.rollup).or_default().known_before(sent);
                let waiting = batch.sequence.0.saturating_sub(finalized.0);
                if limit(batch.rollup).is_some_and(|limit| waiting < limit) {
                    found.add(format!("{batch} was refused with at most {waiting} waiting"));
                }
            }
            _ => {}
        }
    }
}

fn is_refused_for_backlog(submitted: &Submitted) -> bool {
    submitted.answer.as_ref().is_err_and(|code| code.parse() == Ok(RefusalCode::BacklogFull))
}
