//! Bytes that are no proof at all. Anybody with a lease can send a coordinator these.

use anyhow::{Result, bail};
use bytes::Bytes;
use coppice_backend::wire::{self, call::Kind};
use coppice_proof::{CheckError, Digest, LeafInput, Position, ProofSystem, ProveError, Settings};

use super::{NEVER, Rig, Specimen, must_reject};

/// How many places in a proof have a bit flipped, a length made huge, or the rest cut off.
const PLACES: usize = 24;
/// The default `max_proof_bytes`.
const LARGEST_PROOF: usize = 4 << 20;

/// Damaged copies of `proof`, each with what was done to it.
pub(super) fn mangled(proof: &[u8]) -> impl Iterator<Item = (String, Vec<u8>)> {
    let filled = [(0, 0), (0, proof.len()), (0xff, proof.len()), (0xff, LARGEST_PROOF)];
    let filled =
        filled.map(|(byte, size)| (format!("of {size} times {byte:#x}"), vec![byte; size]));
    let places = (0..PLACES).map(|part| part * proof.len() / PLACES).filter(|&at| at < proof.len());
    let damaged = places.flat_map(|at| {
        let (mut flipped, mut huge) = (proof.to_vec(), proof.to_vec());
        flipped[at] ^= 1 << (at % 8);
        huge[at..].iter_mut().take(8).for_each(|byte| *byte = 0xff);
        let cut = proof[..at].to_vec();
        [("flipped", flipped), ("overwritten", huge), ("cut off", cut)]
            .map(|(damage, bytes)| (format!("{damage} at byte {at}"), bytes))
    });
    filled.into_iter().chain(damaged).filter(move |(_, bytes)| bytes != proof)
}

pub(super) fn proofs(rig: &Rig, specimen: &Specimen) -> Result<()> {
    for job in specimen.one_of_each_level() {
        for (what, bytes) in mangled(&job.proof.bytes) {
            must_reject(rig.checker.check(&job.proof.task, &bytes), format!("a proof {what}"))?;
        }
    }
    Ok(())
}

pub(super) fn calls(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let sound = wire::Proof::from(&specimen.job(Position::leaf(0)).proof);
    let check = |damage: fn(&mut wire::Task)| {
        let mut proof = sound.clone();
        proof.task.iter_mut().for_each(damage);
        Kind::Check(proof)
    };
    let profile = wire::Profile::from(&specimen.profile);
    let batch =
        wire::Describe::new(profile.clone(), specimen.sample.start, &specimen.sample.transactions);
    let cut_short = batch.transactions.slice(..batch.transactions.len() - 1);
    let noise = Bytes::from(vec![0xff; Settings::MAX_BYTES]);
    let calls = [
        ("a check without a task", Kind::Check(wire::Proof { task: None, ..sound.clone() })),
        ("a job above any tree", check(|task| task.level = 200)),
        ("a job beside any tree", check(|task| task.index = 60_000)),
        ("a short address", check(|task| task.prover.truncate(3))),
        ("a state of all ones", check(|task| task.before = vec![0xff; 32].into())),
        ("a leaf with children", check(|task| task.children = vec![Digest::ZERO.into(); 2])),
        ("a tree of 2^99 leaves", Kind::Validate(wire::Profile { depth: 99, ..profile.clone() })),
        ("settings of all ones", Kind::Validate(wire::Profile { settings: noise, ..profile })),
        ("a batch cut short", Kind::Describe(wire::Describe { transactions: cut_short, ..batch })),
    ];
    calls.into_iter().try_for_each(|(what, call)| must_refuse(rig.checker.call(call, NEVER), what))
}

/// A prover has its inputs on one coordinator's word, and asks another only if they are rejected.
pub(super) fn inputs(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let [left, right] = [0, 1].map(|index| specimen.job(Position::leaf(index)).proof.clone());
    let input = specimen.input(Position::leaf(0));
    let own = &input.transactions;
    let (cut, longer) = (own.slice(own.len().min(1)..), own.repeat(2).into());
    let wrong = [("no input", Bytes::new()), ("a cut input", cut), ("more input", longer)];
    for (what, transactions) in wrong.into_iter().filter(|(_, it)| it != own) {
        let wrong = LeafInput { transactions, ..input.clone() };
        must_refuse(rig.prover.prove_leaf(&left.task, &wrong, NEVER), what)?;
    }
    let merge = &specimen.job(Position { level: 1, index: 0 }).proof.task;
    must_refuse(rig.prover.merge(merge, &[right, left], NEVER), "children the wrong way round")
}

pub(super) fn must_refuse<T>(answer: Result<T, ProveError>, what: &str) -> Result<()> {
    match answer {
        Ok(answer) => must_reject(Ok::<_, CheckError>(answer), what),
        Err(ProveError::Failed(error)) => must_reject(Err::<T, _>(error), what),
        Err(ProveError::Unable(reason)) => {
            must_reject(Err::<T, _>(CheckError::Unavailable(reason)), what)
        }
        Err(ProveError::Cancelled) => bail!("it dropped {what}"),
    }
}
