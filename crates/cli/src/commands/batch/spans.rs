//! The spans of a batch that have won, or are being proved.

use coppice_client::BatchLeases;
use coppice_market::LeaseOutcome;
use coppice_proof::{Address, JobSpan, Tree};
use serde::Serialize;

use crate::table::Table;

/// More would hide the rest of a status.
const MOST_LINES: usize = 9;

#[derive(Serialize)]
pub(super) struct Listed {
    lease: String,
    prover: Address,
    #[serde(flatten)]
    span: JobSpan,
    jobs: usize,
    has_won: bool,
}

pub(super) fn list(BatchLeases { open, ended }: &BatchLeases, tree: Tree) -> Vec<Listed> {
    let won = ended.iter().filter(|it| matches!(it.outcome, LeaseOutcome::Won { .. }));
    let won = won.map(|it| (it.lease, it.prover, it.job_span(), true));
    let all = won.chain(open.iter().map(|it| (it.lease, it.prover, it.job_span(), false)));
    let spans = all.filter(|(_, _, span, _)| !span.is_single() && span.fits(tree));
    let listed = spans.map(|(lease, prover, span, has_won)| Listed {
        lease: lease.to_string(),
        prover,
        span,
        jobs: span.jobs(tree).count(),
        has_won,
    });
    listed.collect()
}

pub(super) fn add_to(table: &mut Table, spans: &[Listed], tree: Tree) {
    for Listed { lease, prover, span, jobs, has_won } in spans.iter().take(MOST_LINES) {
        let row = Vec::from_iter(span.row(tree).map(|job| job.to_string()));
        let (row, verb) = (
            [&row[0][..], &row[row.len() - 1]].join(" to "),
            if *has_won { "won by" } else { "open at" },
        );
        table.field("span", format!("{lease}: {jobs} jobs from {row} up, {verb} {prover}"));
    }
    if let more @ 1.. = spans.len().saturating_sub(MOST_LINES) {
        table.field("span", format!("and {more} more; --json has them all"));
    }
}
