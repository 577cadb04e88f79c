//! What a backend must do with honest input.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use coppice_backend::wire::{self, call::Kind};
use coppice_proof::{
    CheckError, Leaf, LeafInput, Position, ProofSystem, ProveError, Sample, Task, Transactions,
    Tree,
};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::specimen::Job;
use super::{NEVER, Rig, Specimen, forgeries};

const PAUSE: Duration = Duration::from_millis(10);
/// How long a backend with nothing to do is watched, and how much of a core it may use meanwhile.
const WATCH: Duration = Duration::from_millis(500);
const IDLE_PERCENT: u128 = 20;

/// Coordinators that differ on a manifest never agree to accept its batch.
pub(super) fn describes_alike(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let Specimen { profile, sample: Sample { transactions, .. }, manifest, .. } = specimen;
    for process in [&rig.checker, &rig.prover] {
        let again = process.describe(profile, manifest.tree(), manifest.start, transactions)?;
        ensure!(again == *manifest, "the same batch got another manifest");
    }
    Ok(())
}

pub(super) fn commits_to_transactions(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let Specimen { profile, sample: Sample { transactions, .. }, manifest, .. } = specimen;
    let count = transactions.count() as usize;
    for moved in (0..count).step_by(count.div_ceil(8)) {
        let reordered = specimen.reordered(moved).context("the transactions are all the same")?;
        // A system whose transactions have an order of their own may well refuse.
        if let Ok(other) =
            rig.checker.describe(profile, manifest.tree(), manifest.start, &reordered)
        {
            let differ = |(one, other): (&Leaf, &Leaf)| one.transactions != other.transactions;
            let is_noticed = manifest.leaves.iter().zip(&other.leaves).any(differ);
            ensure!(is_noticed, "moving transaction {moved} changed no leaf's commitment");
        }
    }
    Ok(())
}

pub(super) fn checks_alike(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let cases = itertools::iproduct!(&specimen.jobs, [&rig.checker, &rig.checker, &rig.prover]);
    thread::scope(|scope| {
        let checks = cases.map(|(Job { proof, id }, process)| {
            scope.spawn(move || {
                ensure!(process.check(&proof.task, &proof.bytes)? == *id, "a proof got another id");
                Ok(())
            })
        });
        let checks: Vec<_> = checks.collect();
        checks.into_iter().try_for_each(|check| check.join().expect("a call never panics"))
    })
}

/// A batch may have fewer transactions than its tree has leaves.
pub(super) fn proves_an_empty_leaf(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let Specimen { profile, batch, sample: Sample { transactions, .. }, manifest, .. } = specimen;
    let single = Transactions::new(transactions.iter().take(1))?;
    let small = rig.checker.describe(profile, manifest.tree(), manifest.start, &single)?;
    let index = (0..manifest.tree().leaves()).find(|&index| small.input_range(index).is_empty());
    let index = index.context("one transaction was spread over every leaf")?;
    let statement = small.leaf_statement(*batch, index);
    let task = Task { statement, ..specimen.job(Position::leaf(0)).proof.task.clone() };
    rig.checker.check(&task, &rig.prover.prove_leaf(&task, &LeafInput::default(), NEVER)?)?;
    Ok(())
}

/// An operator may give a batch a smaller tree than its rollup's. In the smallest, the leaf is the root.
pub(super) fn proves_or_refuses_one_leaf(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let tree = Tree::new(1).expect("one leaf is a tree");
    let profile = specimen.profile.for_tree(tree);
    match rig.checker.validate(&profile) {
        Err(CheckError::Rejected(_)) => return Ok(()),
        answer => answer?,
    }
    let transactions = Transactions::new(specimen.sample.transactions.iter().take(1))?;
    let single =
        rig.prover.sample(1)?.unwrap_or(Sample { transactions, ..specimen.sample.clone() });
    accepts_the_final_proof(rig, &Specimen::describe(rig, tree, single)?.prove(rig)?)
}

/// With three leaves the root merges a merge and a leaf.
pub(super) fn proves_an_uneven_tree(rig: &Rig, specimen: &Specimen) -> Result<()> {
    if !rig.checker.takes_uneven_trees() {
        return Ok(());
    }
    let tree = Tree::new(3).expect("three leaves are a tree");
    let sample = rig.prover.sample(tree.leaves())?.unwrap_or_else(|| specimen.sample.clone());
    let uneven = Specimen::describe(rig, tree, sample)?.prove(rig)?;
    accepts_the_final_proof(rig, &uneven)?;
    forgeries::other_jobs(rig, &uneven)?;
    forgeries::partial_finals(rig, &uneven)
}

pub(super) fn accepts_the_final_proof(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let end = specimen.check_final(rig, &specimen.final_proof(rig)?)?;
    ensure!(end == specimen.manifest.end(), "it ends in another state than the manifest");
    Ok(())
}

/// A prover with several slots checks one job's inputs while it proves another.
pub(super) fn answers_while_proving(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let (root, leaf) = (specimen.manifest.tree().root(), &specimen.job(Position::leaf(0)).proof);
    let (task, is_proved) = (&specimen.job(root).proof.task, AtomicBool::new(false));
    let began = Instant::now();
    thread::scope(|scope| {
        scope.spawn(|| {
            let _ = specimen.prove_as(rig, task, root, NEVER);
            is_proved.store(true, Ordering::Relaxed);
        });
        let (mut answers, mut slowest) = (0, Duration::ZERO);
        while !is_proved.load(Ordering::Relaxed) {
            let asked = Instant::now();
            rig.prover.check(&leaf.task, &leaf.bytes)?;
            (answers, slowest) = (answers + 1, slowest.max(asked.elapsed()));
            thread::sleep(PAUSE);
        }
        // A job that is over in a moment shows nothing either way.
        let is_held_up =
            answers <= 3 && began.elapsed() > 2 * WATCH && slowest > began.elapsed() / 2;
        ensure!(!is_held_up, "a check waited {slowest:.1?} for a job to end");
        Ok(())
    })
}

pub(super) fn stops_when_cancelled(rig: &Rig, specimen: &Specimen) -> Result<()> {
    for Job { proof, .. } in specimen.one_of_each_level().take(2) {
        match specimen.prove_as(rig, &proof.task, proof.task.statement.job.position, &|| true) {
            Ok(_) | Err(ProveError::Cancelled) => {}
            Err(failure) => return Err(failure.into()),
        }
        rig.prover.death().map_or(Ok(()), |death| Err(anyhow!(death)))?;
    }
    let began = Instant::now();
    while is_busy(rig.prover.id()) {
        let is_in_time = began.elapsed() < rig.options.deadlines.cancel;
        ensure!(is_in_time, "it said that the job had stopped, and still uses the CPU");
    }
    Ok(())
}

/// On a loaded machine a thread that spins gets little CPU time, but it always wants more.
fn is_busy(process: u32) -> bool {
    let (id, mut system) = (Pid::from_u32(process), System::new());
    let mut milliseconds = || {
        let cpu = ProcessRefreshKind::nothing().with_cpu();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), true, cpu);
        system.process(id).map_or(0, sysinfo::Process::accumulated_cpu_time)
    };
    let (before, mut never_rested) = (milliseconds(), true);
    for _ in 0..WATCH.as_millis() / PAUSE.as_millis() {
        never_rested &= wants_cpu(process);
        thread::sleep(PAUSE);
    }
    let used = u128::from(milliseconds().saturating_sub(before));
    never_rested || 100 * used / WATCH.as_millis() > IDLE_PERCENT
}

fn wants_cpu(process: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.flat_map(|thread| fs::read_to_string(thread.path().join("status")));
    statuses.any(|status| status.contains("State:\tR"))
}

/// Otherwise it would outlive a coordinator or a prover that was killed.
pub(super) fn exits_at_the_end(rig: &Rig, _: &Specimen) -> Result<()> {
    let mut command = rig.options.program.command();
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let (mut input, mut output) =
        child.stdin.take().zip(child.stdout.take()).expect("both are piped");
    let hello = Kind::Hello(wire::Hello { protocol: wire::VERSION, proves: false });
    let greeted = wire::write(&mut input, &wire::Call { id: 1, kind: Some(hello) })
        .and_then(|()| wire::read::<wire::Reply>(&mut output));
    drop(input);
    let (began, patience) = (Instant::now(), rig.options.deadlines.check);
    while child.try_wait()?.is_none() && began.elapsed() < patience {
        thread::sleep(PAUSE);
    }
    let has_exited = child.try_wait()?.is_some();
    child.kill().and_then(|()| child.wait()).and(greeted)?;
    ensure!(has_exited, "it was still running after {patience:?}");
    Ok(())
}
