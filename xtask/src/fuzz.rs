//! `cargo xtask fuzz`: coverage-guided runs of the targets in `testing/fuzz/`, on stable Rust.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{cargo_command, run, target_directory};

/// Gives each of the `named` targets, or else every target, so many `seconds` of one core.
pub(crate) fn fuzz(root: &Path, seconds: &str, named: &[&str]) -> Result<()> {
    let seconds: u32 = seconds.parse().context("--seconds takes a whole number")?;
    let build = "build --locked --package coppice-fuzz --bin guided --features libfuzzer-sys";
    run(cargo_command(root, build)
        .env("RUSTC_WORKSPACE_WRAPPER", root.join("testing/fuzz/instrument")))
    .context("the build failed; libFuzzer needs a C++ compiler, such as g++")?;

    let program = target_directory(root).join("debug/guided");
    let listing = String::from_utf8(Command::new(&program).output()?.stdout)?;
    let all: Vec<_> = listing.lines().collect();
    ensure!(named.iter().all(|name| all.contains(name)), "the targets are {}", all.join(", "));
    for name in if named.is_empty() { &all } else { named } {
        eprintln!("==> fuzzing {name} for {seconds} s");
        let folder = target_directory(root).join("fuzz").join(name);
        let corpus = folder.join("corpus");
        fs::create_dir_all(&corpus)?;
        let mut fuzzer = Command::new(&program);
        fuzzer.current_dir(&folder).env("FUZZ_TARGET", name).env("FUZZ_CORPUS", &corpus);
        fuzzer.arg(format!("-max_total_time={seconds}")).args(["-timeout=120", "-verbosity=0"]);
        run(fuzzer.arg("-print_final_stats=1").arg(&corpus)).with_context(|| {
            let (program, folder) = (program.display(), folder.display());
            format!("it found a bug; see it again with FUZZ_TARGET={name} {program} {folder}/FILE")
        })?;
    }
    Ok(())
}
