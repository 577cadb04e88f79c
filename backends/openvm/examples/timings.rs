//! Measures what `OpenVm::COSTS` states, on Linux. `RAYON_NUM_THREADS` sets the threads.
//!
//! `cargo run --release --example timings PROGRAM BATCH PLAN START` proves each leaf of a batch that
//! `prepare` has written, and merges the first two.

use std::time::Instant;
use std::{env, fs};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use coppice_guest::{Claim, Keys, leaf_commitment, merge_claim};
use coppice_openvm::{OpenVmProver, OpenVmVerifier};
use coppice_proof::{State, Transactions};
use coppice_zkvm::{ChildProof, Prover, Verifier, leaf_inputs, merge_inputs};

#[derive(serde::Deserialize)]
struct PlanFile {
    leaves: Vec<PlannedLeaf>,
}

#[derive(serde::Deserialize)]
struct PlannedLeaf {
    transactions: usize,
    after: State,
    budget: u64,
    witness: Option<String>,
}

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [guest, batch, plan, start] = &arguments[..] else { bail!("it takes four arguments") };
    let plan: PlanFile = serde_json::from_slice(&fs::read(plan)?)?;
    let batch = Transactions::decode(fs::read(batch)?.into())?;
    let mut before = start.parse::<State>()?.0.0;

    let verifier = timed("load the verifier", || Ok(OpenVmVerifier::load()))?;
    let prover = timed("start", OpenVmProver::start)?;
    timed("warm up", || prover.warm_up())?;
    let (program, key) = timed("load the program", || prover.load(&fs::read(guest)?))?;
    let keys = Keys { vm: verifier.vm_key(), leaf: key, merge: verifier.merge_key() };
    let check = |claim: &Claim, proof: &[u8]| {
        let name = format!("check {} bytes", proof.len());
        timed(&name, || verifier.verify(&claim.program_key(), &claim.output(), proof))
    };

    let (mut rest, mut leaves) = (batch.iter(), Vec::new());
    for (index, PlannedLeaf { transactions, after, budget, witness }) in (0..).zip(plan.leaves) {
        let transactions = Transactions::new(rest.by_ref().take(transactions))?.bytes().clone();
        let (after, commitment) = (after.0.0, leaf_commitment(&transactions));
        let claim =
            Claim { keys, index, transactions: commitment, before, after, ..Claim::default() };
        let witness = witness.map(fs::read).transpose()?;
        let inputs = leaf_inputs(&claim, transactions, witness.unwrap_or_default().into());
        timed("execute", || prover.execute(&program, &inputs, budget))?;
        let name = format!("leaf of {budget} cycles");
        let proof = Bytes::from(timed(&name, || prover.prove_leaf(&program, &inputs, &|| false))?);
        check(&claim, &proof)?;
        leaves.push((claim, ChildProof { key, proof }));
        before = after;
    }
    if let [(left, left_proof), (right, right_proof), ..] = &leaves[..] {
        let inputs = merge_inputs(&[*left, *right], [0; 20]);
        let children = [left_proof.clone(), right_proof.clone()];
        let proof = timed("merge", || prover.prove_merge(&inputs, &children, &|| false))?;
        check(&merge_claim(left, right, [0; 20]).ok().context("no merge")?, &proof)?;
    }
    Ok(())
}

fn timed<T>(name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    // This resets the peak of resident memory.
    fs::write("/proc/self/clear_refs", "5")?;
    let (began, cpu_before) = (Instant::now(), cpu_seconds()?);
    let result = work()?;
    let (wall, cpu) = (began.elapsed().as_secs_f64(), cpu_seconds()? - cpu_before);
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak = peak.context("no peak")?.trim().parse::<f64>()? / f64::from(1 << 20);
    println!("{name}: {wall:.3} s, {cpu:.1} s of CPU, {peak:.1} GiB");
    Ok(result)
}

/// The user and the system time of this process, which Linux gives in hundredths of a second.
fn cpu_seconds() -> Result<f64> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / 100.0)
}
