//! A prover has its inputs on one coordinator's word, and asks another only if they are rejected.

use anyhow::Result;
use coppice_proof::{GuestProgram, Position, ProofSystem};

use super::malformed::must_refuse;
use super::{NEVER, Rig, Specimen};

pub(super) fn wrong_inputs(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let (leaf, guest) = (Position::leaf(0), rig.options.guest.as_ref());
    let [left, right] = [0, 1].map(|index| specimen.job(Position::leaf(index)).proof.clone());
    let (input, witness) = (specimen.input(leaf), specimen.witness(leaf));
    let (cut, longer) = (input.get(1..).unwrap_or_default(), [input, input].concat());
    for (what, wrong) in [("no input", &[][..]), ("a cut input", cut), ("more input", &longer)] {
        must_refuse(rig.prover.prove_leaf(&left.task, wrong, witness, guest, NEVER), what)?;
    }
    let merge = &specimen.job(leaf.parent()).proof.task;
    let swapped = rig.prover.merge(merge, &[right, left], guest, NEVER);
    must_refuse(swapped, "children the wrong way round")
}

/// The batch names each witness by its digest, so even one that would execute alike is not it.
pub(super) fn wrong_witnesses(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let Some((leaf, _)) = specimen.manifest.witnesses().next() else { return Ok(()) };
    let (task, right) = (&specimen.job(leaf).proof.task, specimen.witness(leaf));
    let another = specimen.witnesses.values().find(|&other| other != right);
    let wrong = [
        ("no witness", Some(Vec::new())),
        ("half a witness", Some(right[..right.len() / 2].to_vec())),
        ("a damaged witness", Some(damaged(right))),
        ("another leaf's witness", another.map(|witness| witness.to_vec())),
    ];
    for (what, witness) in wrong.into_iter().filter_map(|(what, it)| Some((what, it?))) {
        let (input, guest) = (specimen.input(leaf), rig.options.guest.as_ref());
        must_refuse(rig.prover.prove_leaf(task, input, &witness, guest, NEVER), what)?;
    }
    Ok(())
}

/// Otherwise a gateway that names another program could make a prover run it.
pub(super) fn wrong_programs(rig: &Rig, specimen: &Specimen) -> Result<()> {
    let Some(guest) = &rig.options.guest else { return Ok(()) };
    let (leaf, other) = (Position::leaf(0), GuestProgram::new(damaged(guest.bytes()).into()));
    let task = &specimen.job(leaf).proof.task;
    let (input, witness) = (specimen.input(leaf), specimen.witness(leaf));
    [("no program", None), ("another program", Some(&other))].into_iter().try_for_each(
        |(what, it)| must_refuse(rig.prover.prove_leaf(task, input, witness, it, NEVER), what),
    )
}

fn damaged(bytes: &[u8]) -> Vec<u8> {
    let mut damaged = bytes.to_vec();
    damaged[bytes.len() / 2] ^= 1;
    damaged
}
