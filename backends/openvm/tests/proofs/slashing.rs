//! Delivers a forgery to a real network, by the script `tests/slashing`.

use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::{env, fs};

use coppice_proof::{Digest, Position, Proof, Task};
use coppice_zkvm::Envelope;
use serde_json::json;

use crate::rollup::{BACKEND, Rollup, SCRATCH};

/// A new network accepts the honest proofs below `task`, and slashes their prover for `forged`.
#[track_caller]
pub(crate) fn assert_slashed(rollup: &Rollup, task: &Task, forged: &[u8]) {
    deliver(rollup, task, forged, None);
}

/// The same, where `task` is the top of a span, so that the network sees none of the proofs below.
#[track_caller]
pub(crate) fn assert_span_slashed(rollup: &Rollup, task: &Task, forged: &[u8]) {
    deliver(rollup, task, forged, Some("span"));
}

#[track_caller]
fn deliver(rollup: &Rollup, task: &Task, forged: &[u8], mode: Option<&str>) {
    static TURN: Mutex<()> = Mutex::new(());
    let (job, folder) = (task.statement.job, Path::new(SCRATCH).join("slashing"));
    let honest = proofs_below(rollup, job.position);

    let _turn = TURN.lock();
    let _ = fs::remove_dir_all(&folder);
    fs::create_dir_all(&folder).unwrap();
    let write = |name: &str, bytes: &[u8]| fs::write(folder.join(name), bytes).unwrap();
    let honest = honest.iter().map(|proof| Envelope::decode(&proof.bytes).unwrap());
    for Envelope { claim, proof, .. } in honest.chain([rollup.envelope(task, forged)]) {
        write(&Digest(claim.id()).to_string(), proof);
    }
    let leaves = rollup.transactions.plan().unwrap().leaves.iter().map(|leaf| {
        let after = leaf.after.unwrap().to_string();
        json!({ "transactions": leaf.transactions, "after": after, "budget": leaf.budget })
    });
    write("plan.json", json!({ "leaves": Vec::from_iter(leaves) }).to_string().as_bytes());
    write("transactions", rollup.transactions.without_plan().bytes());
    write("program", rollup.guest.program.bytes());

    let mut script = Command::new("tests/slashing");
    script.arg(&folder).arg(Digest(rollup.guest.key).to_string());
    script.args([rollup.tree.depth().get().to_string(), job.to_string()]).args(mode);
    // Coordinators need the build for CPUs, which may not be this one.
    let checker = env::var_os("COPPICE_ZKVM_PROGRAM").unwrap_or(BACKEND.into());
    let status = script.env("COPPICE_ZKVM_PROGRAM", checker).status().unwrap();
    assert!(status.success(), "the network did not slash the forger of {job}");
}

fn proofs_below(rollup: &Rollup, position: Position) -> Vec<Proof> {
    let mut proofs = Vec::new();
    for child in rollup.tree.children(position).into_iter().flatten() {
        proofs.extend(proofs_below(rollup, child));
        proofs.push(rollup.proof(child.level, child.index));
    }
    proofs
}
