//! `cargo xtask mutants`: proof that the tests can fail.
//!
//! Each file in `testing/mutants/` is a bug. All are planted in one scratch copy of the tree, never in the
//! tree itself, each behind a switch, so that one build serves them all. With a bug switched on, every
//! instrument that it names must fail. With none on, those instruments must pass.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread::{self, available_parallelism};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::check::{OTHER_SEEDS, SEEDS_PER_CHECK};
use crate::{cargo_command, files, target_directory};

/// The environment variable that names the bug that is switched on.
const SWITCH: &str = "COPPICE_MUTANT";
const SIMULATION: &str = "coppice-cluster-simulation";
/// Of each trial. They are few, since the seeds or tests that run beside the first to fail are wasted.
const THREADS: usize = 4;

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

    let hunts = Vec::from_iter(
        mutants.iter().flat_map(|(name, it)| it.caught_by.iter().map(move |by| (name, it, by))),
    );
    let scratch = Scratch::copy(root, planted)?;
    scratch.build(hunts.iter().map(|(.., instrument)| Trial::named(instrument)))?;
    let controls = side_by_side(hunts, |(name, Mutant { bug, .. }, instrument)| {
        let (trial, began) = (Trial::named(instrument), Instant::now());
        let alarm = scratch.alarm(&trial, name)?;
        let (took, missed) = (began.elapsed().as_secs(), format!("MISSED: {bug}"));
        println!("{name:<32} {took:>4} s  {instrument}: {}", alarm.as_ref().unwrap_or(&missed));
        Ok(alarm.map(|alarm| trial.narrowed_to(&alarm)))
    })?;
    let misses = controls.iter().filter(|it| it.is_none()).count();
    eprintln!("==> the same seeds and tests, with no bug switched on");
    side_by_side(BTreeSet::from_iter(controls.into_iter().flatten()), |control| {
        let alarm = scratch.alarm(&control, "")?;
        alarm.map_or(Ok(()), |alarm| bail!("{control:?} fails with no bug: {alarm}"))
    })?;
    ensure!(misses == 0, "{misses} times a bug went unnoticed; strengthen the instrument");
    eprintln!("==> every bug was caught");
    Ok(())
}

/// Runs as many `trials` at once as fill the cores. An error stops no other trial, and all are reported.
fn side_by_side<T, R: Send>(
    trials: impl IntoIterator<Item = T, IntoIter: Send>,
    run: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let (waiting, width) = (Mutex::new(trials.into_iter()), available_parallelism()?.get());
    let next = || waiting.lock().expect("a trial does not panic").next();
    let results = thread::scope(|scope| {
        let work = |_| scope.spawn(|| Vec::from_iter(std::iter::from_fn(&next).map(&run)));
        let workers = Vec::from_iter((0..width.div_ceil(THREADS)).map(work));
        Vec::from_iter(workers.into_iter().flat_map(|it| it.join().expect("it does not panic")))
    });
    let errors = results.iter().filter_map(|it| it.as_ref().err());
    let errors = Vec::from_iter(errors.map(|error| format!("{error:#}")));
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    results.into_iter().collect()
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
                let name = alarm.split(' ').next().unwrap_or(alarm);
                Trial::Test(format!("{} {name}", test.split(' ').next().unwrap_or(&test)))
            }
            (all, seed) => seed.map_or(all, |first| Trial::Simulation { first, seeds: 1 }),
        }
    }
}

/// A copy of the tree, with a build of its own.
struct Scratch {
    /// The original, where cargo runs, so that it has the same settings as for any other build.
    root: PathBuf,
    tree: PathBuf,
    build: PathBuf,
}

impl Scratch {
    /// Writes only what differs from the last copy, so that only that is built again.
    fn copy(root: &Path, mut planted: BTreeMap<PathBuf, String>) -> Result<Scratch> {
        let home = target_directory(root).join("mutants");
        let tree = home.join("tree");
        for original in files(root)? {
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
        Ok(Scratch { root: root.into(), tree, build: home.join("build") })
    }

    /// Builds all that the `trials` run.
    fn build(&self, trials: impl Iterator<Item = Trial>) -> Result<()> {
        let targets = BTreeSet::from_iter(trials.map(|trial| match trial {
            Trial::Test(test) => format!("--test {}", test.split(' ').next().unwrap_or(&test)),
            // With a test among the targets, the crates get the same features as for the other tests.
            Trial::Simulation { .. } => format!("--bin {SIMULATION} --test replay"),
        }));
        eprintln!("==> building with every bug planted");
        let built = self.cargo(&format!("build {}", Vec::from_iter(targets).join(" "))).output()?;
        ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        Ok(())
    }

    /// The instrument's first complaint, with this `bug` switched on. Being killed does not count.
    fn alarm(&self, trial: &Trial, bug: &str) -> Result<Option<String>> {
        let mut command = match trial {
            Trial::Test(test) => self.cargo(&format!("test --test {test}")),
            Trial::Simulation { first, seeds } => {
                let mut command = Command::new(self.build.join("debug").join(SIMULATION));
                command.args(format!("--fail-fast --first {first} --seeds {seeds}").split(' '));
                command
            }
        };
        let threads = THREADS.to_string();
        command.env(SWITCH, bug);
        command.env("RAYON_NUM_THREADS", &threads).env("RUST_TEST_THREADS", &threads);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let said = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let complaint = said.map_while(Result::ok).find_map(|line| {
            let test = line.strip_prefix("test ").and_then(|it| it.strip_suffix(" ... FAILED"));
            test.map(str::to_owned).or_else(|| line.starts_with("seed ").then_some(line))
        });
        if complaint.is_some() {
            // The tests that cargo leaves behind end at their next line, since the pipe is closed.
            child.kill()?;
        }
        let status = child.wait()?;
        ensure!(status.success() || complaint.is_some(), "{trial:?} with `{bug}`: {status}");
        Ok(complaint)
    }

    fn cargo(&self, arguments: &str) -> Command {
        let mut command = cargo_command(&self.root, &format!("{arguments} --locked --workspace"));
        command.arg("--manifest-path").arg(self.tree.join("Cargo.toml"));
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
