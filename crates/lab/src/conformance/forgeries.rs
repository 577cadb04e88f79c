//! Proofs of nearly the right thing.

use anyhow::{Context, Result};
use coppice_proof::{
    Address, BatchId, CheckError, Position, Proof, ProofSystem, ProveError, Sample, State, Task,
};

use super::specimen::Job;
use super::{NEVER, Rig, Specimen, must_reject};
use crate::adversary::Forgery;

/// Tries one of the lab's forgeries on a leaf, if it can be, and on a merge.
pub(super) fn try_out(forgery: Forgery, rig: &Rig, specimen: &Specimen) -> Result<()> {
    for Job { proof: Proof { task, bytes }, .. } in specimen.one_of_each_level().take(2) {
        let position = task.statement.job.position;
        if !Forgery::at_level(position.level).contains(&forgery) {
            continue;
        }
        let lie = forgery.misstate(task.clone());
        let made = if lie == *task {
            Ok(bytes.clone())
        } else {
            // An honest backend refuses to prove most lies. A forger's would not, so this shows
            // from the other side that the check depends on what the lie changes.
            let what = format!("the true proof of job {position} for the forger's task");
            must_reject(rig.checker.check(&lie, bytes), what)?;
            specimen.prove_as(rig, &lie, position, NEVER)
        };
        match made {
            Ok(proof) => {
                let forged = forgery.doctor(&proof, lie.prover, task.prover);
                must_reject(rig.checker.check(task, &forged), format!("it for job {position}"))?;
            }
            Err(ProveError::Failed(CheckError::Rejected(_))) => {}
            Err(failure) => return Err(failure).context("it neither proved the lie nor refused"),
        }
    }
    if forgery == Forgery::UnacceptedChild { over_a_rival(rig, specimen) } else { Ok(()) }
}

/// A merge over a child that is valid, but lost its race.
fn over_a_rival(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let [left, right] = [0, 1].map(|index| specimen.job(Position::leaf(index)));
    let rival = Task { prover: Address([0x5a; 20]), ..right.proof.task.clone() };
    let rival = specimen.work(rig, rival)?;
    let task = &specimen.job(Position { level: 1, index: 0 }).proof.task;
    let lie = Task { children: Some([left.id, rival.id]), ..task.clone() };
    let proof = rig.prover.merge(&lie, &[left.proof.clone(), rival.proof], NEVER)?;
    must_reject(rig.checker.check(task, &proof), "a merge over another prover's child")
}

pub(super) fn other_jobs(rig: &Rig, specimen: &Specimen) -> Result<()> {
    for (Job { proof: made, .. }, Job { proof: asked, .. }) in
        itertools::iproduct!(&specimen.jobs, &specimen.jobs)
            .filter(|(it, other)| it.proof != other.proof)
    {
        // Under its true prover's name, so that only the job differs.
        let task = Task { prover: made.task.prover, ..asked.task.clone() };
        let [made_for, asked_for] = [made, asked].map(|it| it.task.statement.job.position);
        let what = format!("the proof of job {made_for} for job {asked_for}");
        must_reject(rig.checker.check(&task, &made.bytes), what)?;
    }
    Ok(())
}

pub(super) fn other_batches(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let Specimen { profile, batch, sample: Sample { transactions, .. }, manifest, .. } = specimen;
    let proof = specimen.final_proof(rig)?;
    let check = |batch, start: State, transactions| {
        rig.checker.check_final(
            profile,
            specimen.manifest.tree(),
            batch,
            start,
            transactions,
            &proof,
        )
    };
    let next = BatchId { sequence: batch.sequence.next(), ..*batch };
    let foreign = BatchId { rollup: "another".parse()?, ..*batch };
    let reordered = specimen.reordered(0).context("the transactions are all the same")?;
    must_reject(check(next, manifest.start, transactions), "it for the next batch")?;
    must_reject(check(foreign, manifest.start, transactions), "it for another rollup")?;
    must_reject(check(*batch, manifest.end(), transactions), "it from another state")?;
    must_reject(check(*batch, manifest.start, &reordered), "it for reordered transactions")
}

pub(super) fn partial_finals(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let whole = specimen.final_proof(rig)?;
    for Job { proof, .. } in specimen.jobs.iter().filter(|job| job.proof.bytes != whole) {
        let what = format!("job {} as the whole", proof.task.statement.job.position);
        must_reject(specimen.check_final(rig, &proof.bytes), what)?;
    }
    super::malformed::mangled(&whole).try_for_each(|(what, bytes)| {
        must_reject(specimen.check_final(rig, &bytes), format!("a final proof {what}"))
    })
}
