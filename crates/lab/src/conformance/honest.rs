//! What a backend must do with honest input.

use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use coppice_backend::wire::{self, call::Kind};
use coppice_proof::{
    CheckError, Depth, Leaf, Position, Proof, ProofSystem, ProveError, Transactions,
};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::specimen::Job;
use super::{Rig, Specimen};

const PAUSE: Duration = Duration::from_millis(10);
/// How long a backend with nothing to do is watched, and how much of a core it may use meanwhile.
const WATCH: Duration = Duration::from_millis(500);
const IDLE_PERCENT: u128 = 20;

/// Coordinators that differ on a manifest never agree to accept its batch.
pub(super) fn describes_alike(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let Specimen { profile, transactions, manifest, .. } = specimen;
    for process in [&rig.checker, &rig.prover] {
        let again = process.describe(profile, manifest.start, transactions)?;
        ensure!(again == *manifest, "the same batch got another manifest");
    }
    Ok(())
}

pub(super) fn commits_to_transactions(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let Specimen { profile, transactions, manifest, .. } = specimen;
    let count = transactions.count() as usize;
    for moved in (0..count).step_by(count.div_ceil(8)) {
        let reordered = specimen.reordered(moved).context("the transactions are all the same")?;
        // A system whose transactions have an order of their own may well refuse.
        if let Ok(other) = rig.checker.describe(profile, manifest.start, &reordered) {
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

/// A batch may have fewer transactions than its tree has leaves, unless the system rejects that.
pub(super) fn proves_an_empty_leaf(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let single = Transactions::new(specimen.transactions.iter().take(1))?;
    let Ok(small) = Specimen::describe(rig, specimen.profile.clone(), single)? else {
        return Ok(());
    };
    let mut leaves = (0..small.profile.depth.leaves()).map(Position::leaf);
    let empty = leaves.find(|&leaf| small.input(leaf).is_empty());
    small.work(rig, small.task(empty.context("one transaction was spread over every leaf")?))?;
    Ok(())
}

/// An operator may give a batch a smaller tree than its rollup's. In the smallest, the leaf is the root.
pub(super) fn proves_or_refuses_one_leaf(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let profile = specimen.profile.with_depth(Depth::new(0).expect("one leaf is a tree"));
    match rig.checker.validate(&profile) {
        Err(CheckError::Rejected(_)) => return Ok(()),
        answer => answer?,
    };
    // The first transaction may describe the whole tree, and so be rejected in this one.
    let all = || specimen.transactions.iter();
    for single in [all().next(), all().last()] {
        if let Ok(small) = Specimen::describe(rig, profile.clone(), Transactions::new(single)?)? {
            return accepts_the_final_proof(rig, &small.prove_all(rig)?);
        }
    }
    Ok(())
}

/// Coordinators that differ on a declaration never agree to register its rollup, and a proof that
/// is far over its maximum is refused.
pub(super) fn keeps_to_its_declaration(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let declared = rig.checker.validate(&specimen.profile)?;
    ensure!(rig.prover.validate(&specimen.profile)? == declared, "it has two declarations");
    let most = declared.max_proof_bytes;
    for Job { proof, .. } in &specimen.jobs {
        let (job, size) = (proof.task.statement.job.position, proof.bytes.len() as u64);
        ensure!(size <= most, "the proof of job {job} has {size} bytes, and it declares {most}");
    }
    Ok(())
}

pub(super) fn accepts_the_final_proof(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let end = specimen.check_final(rig, &specimen.final_proof(rig)?)?;
    ensure!(end == specimen.manifest.end(), "it ends in another state than the manifest");
    Ok(())
}

/// A prover with several slots checks one job's inputs while it proves another.
pub(super) fn answers_while_proving(_: &Rig, specimen: &Specimen) -> Result<()> {
    specimen.held_up.clone().map_or(Ok(()), |trouble| Err(anyhow!(trouble)))
}

/// Has the proving process check `leaf` again and again, until its job `is_proved`.
pub(super) fn check_meanwhile(rig: &Rig, leaf: &Proof, is_proved: impl Fn() -> bool) -> Result<()> {
    let (began, mut answers, mut slowest) = (Instant::now(), 0, Duration::ZERO);
    while !is_proved() {
        let asked = Instant::now();
        rig.prover.check(&leaf.task, &leaf.bytes)?;
        (answers, slowest) = (answers + 1, slowest.max(asked.elapsed()));
        // The checks must not take the job's CPU for all of its minutes.
        thread::sleep((began.elapsed() / 10).clamp(PAUSE, WATCH));
    }
    // A job that is over in a moment shows nothing either way.
    let is_held_up = answers <= 3 && began.elapsed() > 2 * WATCH && slowest > began.elapsed() / 2;
    ensure!(!is_held_up, "a check waited {slowest:.1?} for a job to end");
    Ok(())
}

pub(super) fn stops_when_cancelled(rig: &Rig, specimen: &Specimen) -> Result<()> {
    for Job { proof, .. } in specimen.one_of_each_level().take(2) {
        match specimen.prove_as(rig, &proof.task, proof.task.statement.job.position, &|| true) {
            Ok(_) | Err(ProveError::Cancelled) => {}
            Err(failure) => return Err(failure.into()),
        }
        // Its deadline ends this wait, by killing it.
        while !rig.prover.is_idle() {
            thread::sleep(PAUSE);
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
