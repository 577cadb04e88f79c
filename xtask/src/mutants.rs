//! `cargo xtask mutants`: proof that the tests can fail.
//!
//! Each file in `testing/mutants/` is a bug. All are planted in one scratch copy of the tree, never in the
//! tree itself, each behind a switch, so that one build serves them all. With a bug switched on, every
//! instrument that it names must fail. With none on, those instruments must pass.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::check::{OTHER_SEEDS, SEEDS_PER_CHECK};
use crate::{cargo_command, files, target_directory};

/// The environment variable that names the bug that is switched on.
const SWITCH: &str = "COPPICE_MUTANT";
const SIMULATION: &str = "coppice-cluster-simulation";

/// A patch that names text instead of lines, so that it outlives changes around it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    bug: String,
    /// `simulation`, `simulation from N` for the check's seeds from N, or the name of an integration test.
    /// A second word after that name picks the tests whose names contain the word.
    caught_by: Vec<String>,
    file: PathBuf,
    /// An expression or some statements, which the file has once.
    find: String,
    replace: String,
}

fn load(root: &Path) -> Result<Vec<(String, Mutant)>> {
    let read = |path: PathBuf| {
        let mutant = toml::from_str(&fs::read_to_string(&path)?);
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok((name, mutant.with_context(|| path.display().to_string())?))
    };
    files(&root.join("testing/mutants"))?.into_iter().map(read).collect()
}

/// The new text of each file that has `mutants`.
fn plant(root: &Path, mutants: &[(String, Mutant)]) -> Result<BTreeMap<PathBuf, String>> {
    let mut sites = BTreeMap::<_, String>::new();
    for (name, Mutant { file, find, replace, .. }) in mutants {
        *sites.entry((file, find)).or_default() += &format!("{name:?} => {{ {replace} }} ");
    }
    let switch = format!(
        "{{ static ON: std::sync::OnceLock<String> = std::sync::OnceLock::new(); \
         ON.get_or_init(|| std::env::var({SWITCH:?}).unwrap_or_default()).as_str() }}"
    );
    let mut planted = BTreeMap::new();
    for ((file, find), arms) in sites {
        let path = root.join(file);
        let source = planted.remove(&path).map_or_else(|| fs::read_to_string(&path), Ok);
        let source = source.with_context(|| file.display().to_string())?;
        let (places, file) = (source.matches(find).count(), file.display());
        ensure!(places == 1, "{file} has {places} places for `{find}`; update the mutant");
        let end = if find.ends_with(';') { ";" } else { "" };
        let choice = format!("(match {switch} {{ {arms}_ => {{ {find} }} }})");
        syn::parse_str::<syn::Expr>(&choice).with_context(|| {
            format!("`{find}` and its replacement must be expressions or statements")
        })?;
        planted.insert(path, source.replace(find, &(choice + end)));
    }
    Ok(planted)
}

/// Tries the `named` mutants, or else all, and prints a line for each instrument.
pub(crate) fn hunt(root: &Path, named: &[&str]) -> Result<()> {
    let mut mutants = load(root)?;
    let planted = plant(root, &mutants)?;
    mutants.retain(|(name, _)| named.is_empty() || named.contains(&name.as_str()));
    ensure!(
        mutants.len() >= named.len(),
        "name each mutant as its file in testing/mutants/ is named"
    );

    let scratch = Scratch::copy(root, planted)?;
    let (mut controls, mut misses) = (BTreeSet::new(), 0);
    for (name, mutant) in &mutants {
        eprintln!("==> {}", mutant.bug);
        for instrument in &mutant.caught_by {
            let alarm = scratch.alarm(&Trial::named(instrument), name)?;
            println!("{name:<28} {instrument:<24} {}", alarm.as_deref().unwrap_or("MISSED"));
            misses += usize::from(alarm.is_none());
            controls.extend(alarm.map(|alarm| Trial::named(instrument).narrowed_to(&alarm)));
        }
    }
    for control in controls {
        eprintln!("==> {control:?}, with no bug switched on");
        let alarm = scratch.alarm(&control, "")?;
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

    /// Only the seed or the test that raised the `alarm` need be run again.
    fn narrowed_to(self, alarm: &str) -> Trial {
        let seed =
            alarm.strip_prefix("seed ").and_then(|rest| rest.split(' ').next()?.parse().ok());
        match (self, seed) {
            (Trial::Test(test), _) => {
                Trial::Test(format!("{} {alarm}", test.split(' ').next().unwrap_or(&test)))
            }
            (all, seed) => seed.map_or(all, |first| Trial::Simulation { first, seeds: 1 }),
        }
    }
}

/// A copy of the tree, with a build of its own.
struct Scratch {
    tree: PathBuf,
    build: PathBuf,
}

impl Scratch {
    /// Writes only what differs from the last copy, so that only that is built again.
    fn copy(root: &Path, mut planted: BTreeMap<PathBuf, String>) -> Result<Scratch> {
        let home = target_directory(root).join("mutants");
        let tree = home.join("tree");
        for original in files(root)?.into_iter().chain([root.join(".cargo/config.toml")]) {
            let copy = tree.join(original.strip_prefix(root)?);
            let contents = planted
                .remove(&original)
                .map_or_else(|| fs::read(&original), |it| Ok(it.into()))?;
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

    /// What the instrument has to complain of, with this `bug` switched on. Failing to compile or being
    /// killed does not count.
    fn alarm(&self, trial: &Trial, bug: &str) -> Result<Option<String>> {
        let mut command = match trial {
            Trial::Test(test) => {
                self.build(&format!("test --test {test} --no-run"))?;
                self.cargo(&format!("test --test {test}"))
            }
            Trial::Simulation { first, seeds } => {
                // With a test among the targets, the crates get the same features as for the other tests.
                self.build(&format!("build --bin {SIMULATION} --test replay"))?;
                let mut command = Command::new(self.build.join("debug").join(SIMULATION));
                command.args(format!("--fail-fast --first {first} --seeds {seeds}").split(' '));
                command
            }
        };
        let ran = command.env(SWITCH, bug).output()?;
        let said = String::from_utf8_lossy(&ran.stdout);
        let complaint = said.lines().find_map(|line| match line.strip_prefix("test ") {
            Some(result) => result.strip_suffix(" ... FAILED"),
            None => line.starts_with("seed ").then_some(line),
        });
        ensure!(ran.status.success() || complaint.is_some(), "{trial:?} ended with {}", ran.status);
        Ok(complaint.map(str::to_owned))
    }

    fn build(&self, arguments: &str) -> Result<()> {
        let built = self.cargo(arguments).output()?;
        ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        Ok(())
    }

    fn cargo(&self, arguments: &str) -> Command {
        let mut command = cargo_command(&self.tree, &format!("{arguments} --locked --workspace"));
        command.env("CARGO_TARGET_DIR", &self.build);
        command
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mutant_still_fits_the_code() {
        let mutants = load(crate::root()).unwrap();
        for (name, mutant) in &mutants {
            assert!(!mutant.caught_by.is_empty(), "nothing is said to catch {name}");
            assert_ne!(mutant.find, mutant.replace, "{name} changes nothing");
        }
        plant(crate::root(), &mutants).unwrap();
    }
}
