//! `cargo xtask mutants`: proof that the tests can fail.
//!
//! Each file in `testing/mutants/` is a bug. It is planted in a scratch copy of the tree, never in the tree
//! itself, and every instrument that it names must then fail, and pass without it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::check::{OTHER_SEEDS, SEEDS_PER_CHECK};
use crate::{cargo_command, files, target_directory};

/// One build serves the tests and the simulation, and is quick to redo.
const PROFILE: &str = "--locked --workspace";

/// A patch that names text instead of lines, so that it outlives changes around it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    bug: String,
    /// `simulation`, `simulation from N` for the check's seeds from N, or the name of an integration test.
    caught_by: Vec<String>,
    file: PathBuf,
    find: String,
    replace: String,
}

impl Mutant {
    fn plant(&self, source: &str) -> Result<String> {
        let (places, file) = (source.matches(&self.find).count(), self.file.display());
        ensure!(places == 1, "{file} has {places} places for \"{}\"; update the mutant", self.bug);
        Ok(source.replace(&self.find, &self.replace))
    }
}

fn load(root: &Path) -> Result<Vec<(String, Mutant)>> {
    let read = |path: PathBuf| {
        let mutant = toml::from_str(&fs::read_to_string(&path)?);
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok((name, mutant.with_context(|| path.display().to_string())?))
    };
    files(&root.join("testing/mutants"))?.into_iter().map(read).collect()
}

/// Tries the `named` mutants, or else all, and prints a line for each instrument.
pub(crate) fn hunt(root: &Path, named: &[&str]) -> Result<()> {
    let mut mutants = load(root)?;
    mutants.retain(|(name, _)| named.is_empty() || named.contains(&name.as_str()));
    ensure!(
        mutants.len() >= named.len(),
        "name each mutant as its file in testing/mutants/ is named"
    );

    let scratch = Scratch::copy(root)?;
    let (mut controls, mut misses) = (BTreeSet::new(), 0);
    for (name, mutant) in &mutants {
        eprintln!("==> {}", mutant.bug);
        let file = scratch.tree.join(&mutant.file);
        let source = fs::read_to_string(&file)?;
        fs::write(&file, mutant.plant(&source)?)?;
        for instrument in &mutant.caught_by {
            let alarm = scratch.alarm(&Trial::named(instrument))?;
            println!("{name:<22} {instrument:<10} {}", alarm.as_deref().unwrap_or("MISSED"));
            misses += usize::from(alarm.is_none());
            controls.extend(alarm.map(|alarm| Trial::named(instrument).narrowed_to(&alarm)));
        }
        fs::write(&file, source)?;
    }
    for control in controls {
        eprintln!("==> {control:?}, with no bug planted");
        let alarm = scratch.alarm(&control)?;
        ensure!(alarm.is_none(), "it fails anyway: {}", alarm.unwrap_or_default());
    }
    ensure!(misses == 0, "{misses} times a bug went unnoticed; strengthen the instrument");
    eprintln!("==> every bug was caught");
    Ok(())
}

/// One use of an instrument.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Trial {
    Test(String),
    Simulation { first: u32, seeds: u32 },
}

impl Trial {
    fn named(instrument: &str) -> Trial {
        let kind = OTHER_SEEDS.iter().find(|it| instrument == format!("simulation from {}", it.0));
        match (instrument, kind) {
            ("simulation", _) => Trial::Simulation { first: 0, seeds: SEEDS_PER_CHECK },
            (_, Some(&(first, seeds))) => Trial::Simulation { first, seeds },
            (test, None) => Trial::Test(test.into()),
        }
    }

    /// A seed replays exactly, so only the one that raised the `alarm` need be run again.
    fn narrowed_to(self, alarm: &str) -> Trial {
        let seed =
            alarm.strip_prefix("seed ").and_then(|rest| rest.split(' ').next()?.parse().ok());
        seed.map_or(self, |first| Trial::Simulation { first, seeds: 1 })
    }
}

/// A copy of the tree, with a build of its own.
struct Scratch {
    tree: PathBuf,
    build: PathBuf,
}

impl Scratch {
    /// Writes only what differs from the last copy, so that only that is built again.
    fn copy(root: &Path) -> Result<Scratch> {
        let home = target_directory(root).join("mutants");
        let tree = home.join("tree");
        for original in files(root)?.into_iter().chain([root.join(".cargo/config.toml")]) {
            let (copy, contents) = (tree.join(original.strip_prefix(root)?), fs::read(&original)?);
            if fs::read(&copy).ok().as_ref() != Some(&contents) {
                fs::create_dir_all(copy.parent().expect("it is in the tree"))?;
                fs::write(copy, contents)?;
            }
        }
        for copy in files(&tree)? {
            if !root.join(copy.strip_prefix(&tree)?).exists() {
                fs::remove_file(copy)?;
            }
        }
        Ok(Scratch { tree, build: home.join("build") })
    }

    /// What the instrument has to complain of. Failing to compile or being killed does not count.
    fn alarm(&self, trial: &Trial) -> Result<Option<String>> {
        let ran = match trial {
            Trial::Test(test) => {
                self.build(&format!("test {PROFILE} --test {test} --no-run"))?;
                self.cargo(&format!("test {PROFILE} --test {test}"))?
            }
            Trial::Simulation { first, seeds } => {
                self.build(&format!("build {PROFILE} --bin coppice-cluster-simulation"))?;
                let options = format!("--fail-fast --first {first} --seeds {seeds}");
                let program = self.build.join("debug/coppice-cluster-simulation");
                Command::new(program).args(options.split(' ')).output()?
            }
        };
        let said = String::from_utf8_lossy(&ran.stdout);
        let complaint = said.lines().find_map(|line| match line.strip_prefix("test ") {
            Some(result) => result.strip_suffix(" ... FAILED"),
            None => line.starts_with("seed ").then_some(line),
        });
        ensure!(ran.status.success() || complaint.is_some(), "{trial:?} ended with {}", ran.status);
        Ok(complaint.map(str::to_owned))
    }

    fn build(&self, arguments: &str) -> Result<()> {
        let built = self.cargo(arguments)?;
        ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        Ok(())
    }

    fn cargo(&self, arguments: &str) -> Result<Output> {
        Ok(cargo_command(&self.tree, arguments).env("CARGO_TARGET_DIR", &self.build).output()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mutant_still_fits_the_code() {
        let root = crate::root();
        for (name, mutant) in load(root).unwrap() {
            assert!(!mutant.caught_by.is_empty(), "nothing is said to catch {name}");
            let source = fs::read_to_string(root.join(&mutant.file)).expect(&name);
            assert_ne!(mutant.plant(&source).expect(&name), source);
        }
    }
}
