//! Prints what the stand-in costs on this machine.
//!
//! `cargo run --release -p coppice-proof --example costs`

use std::{error::Error, time::Instant};

use coppice_proof::*;

fn main() -> Result<(), Box<dyn Error>> {
    let boot = Instant::now();
    let hashes_per_second = calibrate(|| boot.elapsed());
    println!("{hashes_per_second} hashes a second, measured in {:.1?}", boot.elapsed());
    let calibrated = StandIn::new(StandInConfig { hashes_per_second, ..StandInConfig::default() });

    let bare = StandInSettings::new(Work(20), Work(20));
    let padded = StandInSettings { proof_bytes: 250_000, ..bare };
    let slow = StandInSettings { check_hashes: hashes_per_second / 100, ..bare };
    let transactions = Transactions::new((0..40_000).map(|number| [number as u8; 150]))?;
    let (profile, start) = (bare.profile(Depth::DEFAULT), State(Digest::ZERO));
    let manifest = time("describe 40,000 transactions", 20, |_| {
        calibrated.describe(&profile, profile.depth.tree(), start, &transactions)
    })?;

    let batch = BatchId::new("kestrel".parse()?, Sequence(0));
    let leaf = |settings: StandInSettings, index| Task {
        profile: settings.profile(Depth::DEFAULT),
        statement: manifest.leaf_statement(batch, index),
        children: None,
        prover: Address::ZERO,
    };
    time("prove at the least difficulty", 256, |index| {
        StandIn::default().solve(&leaf(bare, index), &|| false)
    })?;
    time("prove 20 ms of work", 100, |index| calibrated.solve(&leaf(bare, index), &|| false))?;
    for (name, settings) in [("a bare seal", bare), ("250 kB", padded), ("10 ms of hashes", slow)] {
        let task = leaf(settings, 0);
        let proof = calibrated.solve(&task, &|| false)?;
        time(&format!("check {name}"), 100, |_| calibrated.check(&task, &proof))?;
    }
    Ok(())
}

fn time<T>(name: &str, runs: u16, mut run: impl FnMut(u16) -> T) -> T {
    let start = Instant::now();
    let last = (1..runs).fold(run(0), |_, number| run(number));
    println!("{name}: {:.1?}", start.elapsed() / runs.into());
    last
}
