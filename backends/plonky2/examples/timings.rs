//! What each call costs: `cargo run --release --example timings [THREADS]`.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::Result;
use coppice_plonky2::Plonky2;
use coppice_proof::{
    Address, BatchId, Depth, Digest, Profile, Proof, ProofSystem, Settings, State, Task,
    Transactions,
};

fn main() -> Result<()> {
    let threads = std::env::args().nth(1).map_or(Ok(NonZeroUsize::MIN), |text| text.parse())?;
    let system = Plonky2::new(threads);
    let profile =
        Profile { system: system.name(), depth: Depth::DEFAULT, settings: Settings::default() };
    let transactions = Transactions::new((0..40_000).map(|n| vec![n as u8; 100 + n % 101]))?;
    let (batch, start): (BatchId, _) = ("kestrel/0".parse()?, State(Digest::ZERO));
    let task = |statement, children| Task {
        profile: profile.clone(),
        statement,
        children,
        prover: Address::ZERO,
    };

    let describe = || system.describe(&profile, profile.depth.tree(), start, &transactions);
    let manifest = timed("describe 40,000 transactions", describe)?;
    let leaf = |what, index| -> Result<Proof> {
        let task = task(manifest.leaf_statement(batch, index), None);
        let input = &transactions.bytes().slice(manifest.input_range(index)).into();
        Ok(Proof { bytes: timed(what, || system.prove_leaf(&task, input, &|| false))?, task })
    };
    let children = [leaf("first leaf", 0)?, leaf("next leaf", 1)?];
    let [left, right] = &children;
    let ids = [
        timed("first check", || system.check(&left.task, &left.bytes))?,
        timed("check a leaf", || system.check(&right.task, &right.bytes))?,
    ];
    let statement = manifest.merge_statement(&left.task.statement, &right.task.statement)?;
    let task = task(statement, Some(ids));
    timed("first merge", || system.merge(&task, &children, &|| false))?;
    let merge = timed("next merge", || system.merge(&task, &children, &|| false))?;
    timed("check a merge", || system.check(&task, &merge))?;
    println!("a leaf has {} bytes, and a merge {}", left.bytes.len(), merge.len());

    for after in (0..12).map(|step| Duration::from_millis(350) * step) {
        let start = Instant::now();
        if system.merge(&task, &children, &|| start.elapsed() > after).is_err() {
            println!("cancelled at {after:.2?}, stopped {:.0?} later", start.elapsed() - after);
        }
    }
    Ok(())
}

fn timed<T>(what: &str, call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = call();
    println!("{what}: {:.1?}", start.elapsed());
    outcome
}
