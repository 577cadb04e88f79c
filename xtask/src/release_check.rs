//! `cargo xtask release-check`: what is too slow for each commit, and must hold before a release.
//!
//! The seeds come from the commit's hash. So each commit meets new ones, and a second run meets the same.

use std::path::Path;
use std::process::Command;
use std::thread::available_parallelism;
use std::time::Instant;

use anyhow::{Result, bail, ensure};

use crate::check::seeds_per_check;
use crate::releases::Profile;
use crate::{mutants, outside, simulate, upgrade};

/// How many times as many seeds of each kind the simulation runs as in `cargo xtask check`.
const LONGER: u32 = 9;
const OUTSIDE_SEEDS: u32 = 6;
/// The simulation has at least so many seeds of each kind.
const SEEDS_OF_A_KIND: u32 = 1_000_000;
/// What one seed of the outside checker, or one of its cases, needs to keep to real time.
const CORES_EACH: usize = 4;

type Step = fn(&Path) -> Result<()>;

const STEPS: &[(&str, Step)] = &[
    ("upgrades", |root| upgrade::check(root, &["--every-release"])),
    ("seeds", simulate_new_seeds),
    ("mutants", |root| mutants::hunt(root, &[])),
    ("outside", check_from_outside),
    ("guards", run_guards),
];

/// Runs the `chosen` steps, or all. A failure does not stop the later ones.
pub(crate) fn check(root: &Path, chosen: &[&str]) -> Result<()> {
    let names = Vec::from_iter(STEPS.iter().map(|&(name, _)| name));
    if let Some(unknown) = chosen.iter().find(|name| !names.contains(name)) {
        bail!("there is no step `{unknown}`; the steps are {}", names.join(", "));
    }
    let mut failed = Vec::new();
    for (name, step) in STEPS.iter().filter(|it| chosen.is_empty() || chosen.contains(&it.0)) {
        let began = Instant::now();
        match step(root) {
            Ok(()) => eprintln!("==> {name} passed in {:.0?}", began.elapsed()),
            Err(error) => failed.push(format!("{name}: {error:#}")),
        }
    }
    ensure!(failed.is_empty(), "this is no release:\n{}", failed.join("\n"));
    Ok(())
}

fn simulate_new_seeds(root: &Path) -> Result<()> {
    let offset = seed_offset(root)?;
    let fails = |&(first, seeds): &(u32, u32)| {
        simulate(root, &format!("--first {} --seeds {}", first + offset, seeds * LONGER)).is_err()
    };
    let failed = Vec::from_iter(seeds_per_check().filter(fails).map(|(first, _)| first + offset));
    ensure!(failed.is_empty(), "some seeds fail in the runs from {failed:?}");
    Ok(())
}

fn check_from_outside(root: &Path) -> Result<()> {
    let first = seed_offset(root)?;
    let seeds = Vec::from_iter((first..first + OUTSIDE_SEEDS).map(|seed| seed.to_string()));
    seeds.chunks(at_once()?).try_for_each(|it| outside::check(root, &["--seeds", &it.join(",")]))
}

/// Some guards begin on an earlier release, which they find beside `coppice`. They share the
/// upgrades' builds of all five, and the step `outside` covers the optimised program.
fn run_guards(root: &Path) -> Result<()> {
    let program = upgrade::place_programs(root, Profile::Test, true)?.join("coppice");
    outside::cases_of(root, &program, &["-j", &at_once()?.to_string(), "guards"])
}

fn at_once() -> Result<usize> {
    Ok((available_parallelism()?.get() / CORES_EACH).max(1))
}

/// How far into each kind this commit's seeds begin: in the middle half, which no other check reaches.
fn seed_offset(root: &Path) -> Result<u32> {
    let head = Command::new("git").current_dir(root).args(["rev-parse", "HEAD"]).output()?;
    ensure!(head.status.success(), "it needs a git clone");
    let number = u32::from_str_radix(str::from_utf8(&head.stdout[..8])?, 16)?;
    Ok(SEEDS_OF_A_KIND / 4 + number % (SEEDS_OF_A_KIND / 2))
}
