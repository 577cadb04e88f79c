//! How the jobs of an assignment depend on each other. There is no I/O here.

use coppice_market::{Assignment, SpanJob, SpanTerms};
use coppice_proof::Tree;

/// A span that no market would offer. Its gateway has made it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its jobs do not form a span")]
pub(crate) struct Malformed;

/// One job's place among the others, which are numbered as in [`SpanTerms::jobs`].
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Node {
    /// Unset in the row.
    pub(super) children: Option<[usize; 2]>,
    /// Unset at the top.
    pub(super) parent: Option<usize>,
    /// The work from its own start to the top's end.
    pub(super) way: u64,
}

/// A single job, as the one job of its span.
pub(super) fn only_job(assignment: &Assignment) -> SpanJob {
    let &Assignment { ref task, work, input_bytes, input_digest, .. } = assignment;
    SpanJob { task: task.clone(), work, input_bytes, input_digest }
}

/// Whether the `assignment` can be proved at all.
pub(crate) fn check(assignment: &Assignment) -> Result<(), Malformed> {
    assignment.span.as_ref().map_or(Ok(()), |span| tree_of(assignment, span).map(drop))
}

pub(super) fn nodes(assignment: &Assignment) -> Result<Vec<Node>, Malformed> {
    let Some(span @ SpanTerms { jobs, .. }) = &assignment.span else {
        return Ok(vec![Node::default()]);
    };
    let (tree, row) = (tree_of(assignment, span)?, span.row().count());
    let number = |position| {
        jobs.binary_search_by_key(&position, SpanJob::position).expect("the span fits its tree")
    };
    let mut nodes = vec![Node::default(); jobs.len()];
    for (at, job) in jobs.iter().enumerate().rev() {
        let above = nodes[at].parent.map_or(0, |parent| nodes[parent].way);
        nodes[at].way = above.saturating_add(job.work.0);
        nodes[at].children =
            tree.children(job.position()).filter(|_| at >= row).map(|it| it.map(number));
        nodes[at].children.into_iter().flatten().for_each(|child| nodes[child].parent = Some(at));
    }
    Ok(nodes)
}

/// The tree that ends with the span's row. The span has the same jobs there as in its batch's own.
fn tree_of(assignment: &Assignment, terms: &SpanTerms) -> Result<Tree, Malformed> {
    let (span, row) = (assignment.job_span(), terms.row().count());
    let last = terms.row().last().ok_or(Malformed)?.position();
    let end = Tree::MAX.leaves_under(last).end;
    let tree = Tree::new(end).ok_or(Malformed)?;
    let is_sound = !span.is_single()
        && span.fits(tree)
        && span.jobs(tree).eq(terms.jobs.iter().map(SpanJob::position))
        && (1..=row).contains(&(terms.slots as usize))
        && terms.jobs.last().is_some_and(|top| top.task == assignment.task)
        && terms.jobs.iter().enumerate().all(|(at, job)| belongs(assignment, job, at < row))
        && assignment.input_bytes
            == terms.row().try_fold(0, |sum: u64, it| sum.checked_add(it.input_bytes?))
        && assignment.input_digest
            == Some(SpanTerms::input_digest(terms.row().flat_map(|it| it.input_digest)));
    is_sound.then_some(tree).ok_or(Malformed)
}

fn belongs(
    Assignment { lease, task: top, .. }: &Assignment,
    job: &SpanJob,
    is_in_row: bool,
) -> bool {
    job.task.statement.job.batch == lease.job.batch
        && job.task.prover == top.prover
        && job.task.profile.system == top.profile.system
        && job.task.children.is_some() == (is_in_row && !job.position().is_leaf())
        && (job.input_digest.is_some() || !is_in_row)
}
