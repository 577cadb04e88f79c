//! What spans rest on. Coordinators check only a span's top, under the children's ids that its prover states.

use anyhow::{Context, Result};
use coppice_proof::{CheckError, Digest, Proof, ProofId, ProofSystem, ProveError, SpanTask, Task};

use super::specimen::Job;
use super::{NEVER, Rig, Specimen, must_reject};

/// Each merge of the specimen's left edge, with its children.
fn merges(specimen: &Specimen) -> impl Iterator<Item = (&Job, [&Job; 2])> {
    specimen.one_of_each_level().filter_map(|job| {
        let children = specimen.manifest.tree().children(job.proof.task.statement.job.position)?;
        Some((job, children.map(|child| specimen.job(child))))
    })
}

/// The ids are any bytes that a prover likes, and each false pair needs a verdict.
pub(super) fn other_children(rig: &Rig, specimen: &Specimen) -> Result<()> {
    for (Job { proof: Proof { task, bytes }, id: own }, children) in merges(specimen) {
        let [left, right] = children.map(|child| child.id);
        let [zeroes, ones] = [0, 0xff].map(|byte| ProofId(Digest([byte; 32])));
        let lies = [
            ("its children the wrong way round", [right, left]),
            ("its left child twice", [left, left]),
            ("its right child twice", [right, right]),
            ("itself as a child", [*own, right]),
            ("a left id of zeroes", [zeroes, right]),
            ("a right id of all ones", [left, ones]),
        ];
        for (what, ids) in lies {
            let lie = Task { children: Some(ids), ..task.clone() };
            let what = format!("job {} with {what}", task.statement.job.position);
            must_reject(rig.checker.check(&lie, bytes), what)?;
        }
    }
    Ok(())
}

/// No coordinator sees a span's inner proofs, so a merge must verify its children again.
pub(super) fn bad_children(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let (merge, children) = merges(specimen).next().context("the batch has no merge")?;
    let task = &merge.proof.task;
    for side in [0, 1] {
        let mut damaged = children[side].proof.bytes.to_vec();
        let middle = damaged.len() / 2;
        damaged.iter_mut().skip(middle).take(8).for_each(|byte| *byte ^= 1);
        let sibling = children[1 - side].proof.bytes.clone();
        for (what, bytes) in
            [("a damaged child", damaged.into()), ("one child's proof twice", sibling)]
        {
            let mut given = children.map(|child| child.proof.clone());
            given[side].bytes = bytes;
            match rig.prover.merge(task, &given, NEVER) {
                Ok(proof) => {
                    must_reject(rig.checker.check(task, &proof), format!("a merge of {what}"))?
                }
                Err(ProveError::Failed(CheckError::Rejected(_)) | ProveError::Unable(_)) => {}
                Err(failure) => {
                    return Err(failure).context(format!("it neither merged {what} nor refused"));
                }
            }
        }
    }
    Ok(())
}

/// A staller could otherwise merge what its rivals have proved. Each job of the specimen has another prover.
pub(super) fn borrowed_jobs(rig: &Rig, specimen: &Specimen) -> Result<()> {
    if !rig.checker.checks_spans() {
        return Ok(());
    }
    let (merge, children) = merges(specimen).next().context("the batch has no merge")?;
    let (top, bytes) = (merge.proof.task.clone(), &merge.proof.bytes);
    let inner = Vec::from(children.map(|child| child.proof.task.clone()));
    let mut span = SpanTask { top, inner };
    rig.checker.check_span(&span, bytes).context("it rejects a span of the right jobs")?;
    span.inner[1].prover = span.top.prover;
    must_reject(rig.checker.check_span(&span, bytes), "a span with a rival's job in it")
}
