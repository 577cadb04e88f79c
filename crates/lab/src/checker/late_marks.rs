//! Late marks match an outside clock: none before the deadline, and one soon after it.

use std::time::Duration;

use coppice_market::BatchRecord;

use super::{Findings, Promise};
use crate::history::story::{BatchStory, Story};

pub(super) struct LateMarks;

impl Promise for LateMarks {
    fn conclude(&mut self, story: &Story, found: &mut Findings) {
        for (id, batch) in &story.batches {
            let (Some(record), Some(rollup)) = (&batch.record, story.rollups.get(&id.rollup))
            else {
                continue;
            };
            if let Some(objection) = objection(batch, record, rollup.group.window, story) {
                found.add(format!("{id} {objection}"));
            }
        }
    }
}

fn objection(
    batch: &BatchStory,
    record: &BatchRecord,
    window: Duration,
    story: &Story,
) -> Option<String> {
    let Story { faults, run, .. } = story;
    let ended = record.finality.map(|it| it.at).or(record.abandonment.map(|it| it.at));
    let overran = ended.is_some_and(|ended| ended > record.admission.deadline);
    if (overran || record.late) && batch.seen_late.is_none() {
        return Some("missed its deadline, and readers were not told".to_owned());
    }
    if batch.seen_late.is_some() && !record.late {
        return Some("lost its late mark".to_owned());
    }

    // An unanswered submission may have got in with an earlier seal than the one that was answered.
    let sealed = run.timeline.moment(record.sealed_at);
    let sealed = batch.accepted.as_ref().map_or(sealed, |(_, it)| sealed.min(it.sealed));
    let told = batch.seen_late.or(batch.seen_over()).unwrap_or(story.now);
    if !faults.time_was_true(sealed..told) {
        return None;
    }
    let deadline = sealed + window;
    let slack = faults.tolerance;
    if let Some(seen) = batch.seen_late.filter(|&seen| seen + slack < deadline) {
        return Some(format!("was marked late at {seen:.3?}, before its deadline {deadline:.3?}"));
    }
    let due = deadline.max(batch.seen_admitted?);
    (told > due + slack && faults.is_calm(due..due + slack))
        .then(|| format!("was due at {deadline:.3?}, yet neither final nor late until {told:.3?}"))
}
