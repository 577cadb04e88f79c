//! What a span's offer lists, and what that comes to job by job.

use coppice_market::*;
use coppice_proof::{Digest, JobId, ProofId, Task, Work};

/// Every job of an offer, with its declared work.
pub(super) fn jobs_of(offer: &Assignment) -> Vec<(JobId, Work)> {
    match &offer.span {
        Some(span) => span.jobs.iter().map(|it| (it.task.statement.job, it.work)).collect(),
        None => vec![(offer.lease.job, offer.work)],
    }
}

pub(super) fn contains(offer: &Assignment, job: JobId) -> bool {
    offer.lease.job.batch == job.batch && offer.job_span().contains(job.position)
}

/// Whether it fetches leaves, and with them any program.
pub(super) fn runs_leaves(offer: &Assignment) -> bool {
    offer.job_span().row_level() == 0
}

/// What an objection may name: some job in its row, and that job's inputs.
pub(super) fn inputs_to_object_to(offer: &Assignment) -> Option<(Option<u16>, Digest)> {
    let Some(span) = &offer.span else { return Some((None, offer.input_digest?)) };
    let job = span.row().last()?;
    Some((Some(job.position().index), job.input_digest?))
}

/// The children that its prover names in a delivery.
pub(super) fn children_of(offer: &Assignment) -> Option<[ProofId; 2]> {
    let child = |side: u8| ProofId(Digest::of_value("child", &(offer.lease, side)));
    offer.span.is_some().then(|| [0, 1].map(child))
}

/// What a delivery that names these `children` must be checked against.
pub(super) fn task_of(offer: &Assignment, children: Option<[ProofId; 2]>) -> Task {
    Task { children: children.or(offer.task.children), ..offer.task.clone() }
}

/// A span lists a whole tree of jobs, within the rule of its batch, and takes no more slots than it can use.
pub(super) fn check_shape(offer: &Assignment, market: &Market) {
    let Some(terms) = &offer.span else { return };
    let (span, batch) = (offer.job_span(), offer.lease.job.batch);
    let tree = market.batch(batch).expect("it has an offer").record.admission.tree;
    assert!(span.fits(tree) && terms.jobs.iter().map(SpanJob::position).eq(span.jobs(tree)));
    assert!(span.height > 0 && Some(span.height) <= market.max_span_height_of(batch));
    assert!((1..=terms.row().count()).contains(&(terms.slots as usize)));
    assert!(terms.row().all(|job| market.inputs(job.task.statement.job).is_some()));
}
