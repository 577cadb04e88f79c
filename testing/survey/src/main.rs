//! Judges a scheduler on random scenarios that it was not tuned for.
//!
//! [`draw`] makes a scenario from a seed, and [`reference`] decides whether it is feasible. Any
//! `coppice` binary then plays the feasible ones, so two commits can be compared on the same seeds.

mod deadlines;
mod dice;
mod draw;
mod properties;
mod reference;
mod scenario;
mod simulator;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Parser;
use rayon::prelude::*;

use crate::draw::Theme;
use crate::draw::neighbours::Obstacle;
use crate::properties::Property;
use crate::scenario::Scenario;

/// Play random feasible scenarios with `coppice sim`, and list those with a late batch
#[derive(Parser)]
struct Options {
    /// The first seed
    #[arg(default_value_t = 1)]
    first: u32,
    /// The last seed
    #[arg(default_value_t = 140)]
    last: u32,
    /// The coppice program to judge
    #[arg(long, value_name = "PATH", default_value = "target/release/coppice")]
    binary: PathBuf,
    /// Also draw the keys `leaf_spread`, `hurry` and `machines`
    #[arg(long)]
    new_keys: bool,
    /// Draw every fleet as servers of 4 to 32 slots, beside provers of one
    #[arg(long)]
    servers: bool,
    /// Draw the brief's network, with a minority of gangs, in place of the themes
    #[arg(long, conflicts_with_all = ["new_keys", "servers", "theme", "properties"])]
    gangs: bool,
    /// Add a fleet with rollups of its own, which one of these, or of all four, keeps from the scenario's
    #[arg(long, num_args = 0..=1, value_delimiter = ',', conflicts_with_all = ["gangs", "properties"])]
    #[arg(
        require_equals = true,
        default_missing_value = "refusals,floors,capabilities,objections"
    )]
    conditions: Vec<Obstacle>,
    /// Take only the seeds of these themes
    #[arg(long, value_delimiter = ',')]
    theme: Vec<Theme>,
    /// Compare each scenario with its variant for these properties, or for all three
    #[arg(long, num_args = 0..=1, value_delimiter = ',')]
    #[arg(default_missing_value = "scale,slow-provers,tiny-rollup")]
    properties: Vec<Property>,
    /// A property compares means over `coppice sim --seed 1` to this
    #[arg(long, value_name = "N", default_value_t = 10)]
    repeats: u32,
    /// Only print this seed's scenario, or with --properties its variant
    #[arg(long, value_name = "SEED")]
    print: Option<u32>,
    /// Only write each feasible scenario into this directory, as SEED-THEME.toml
    #[arg(long, value_name = "DIR", conflicts_with_all = ["print", "properties"])]
    write: Option<PathBuf>,
    /// How many scenarios to play at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
}

/// A scenario, and how the reference scheduler did on it without its gangs.
struct Case {
    /// There is none with `--gangs`.
    theme: Option<Theme>,
    scenario: Scenario,
    reference: reference::Outcome,
}

fn main() -> Result<()> {
    let options = Options::parse();
    rayon::ThreadPoolBuilder::new().num_threads(options.jobs.unwrap_or(0)).build_global()?;
    let draw = |seed| match options.gangs {
        true => draw::gangs::scenario(seed),
        false => draw::scenario(seed, options.new_keys, options.servers),
    };
    let case = |scenario| match options.conditions.as_slice() {
        [] => Case::new(scenario),
        obstacles => Case::new(scenario).with_neighbours(obstacles),
    };
    if let Some(seed) = options.print {
        let scenario = draw(seed);
        let variant = options.properties.iter().fold(scenario, |it, change| change.variant(&it));
        print!("{}", case(variant).file());
        return Ok(());
    }
    let cases: Vec<_> = (options.first..=options.last)
        .into_par_iter()
        .filter(|&seed| options.theme.is_empty() || options.theme.contains(&Theme::of(seed)))
        .map(|seed| case(draw(seed)))
        .collect();
    match &options.write {
        Some(directory) => write(directory, &cases),
        None if options.properties.is_empty() => deadlines::survey(&options.binary, &cases),
        None => properties::check(&options.binary, &cases, &options.properties, options.repeats),
    }
}

fn write(directory: &Path, cases: &[Case]) -> Result<()> {
    std::fs::create_dir_all(directory)?;
    let (feasible, others): (Vec<_>, Vec<_>) =
        cases.iter().partition(|case| case.reference.is_feasible());
    for case in &feasible {
        let name = format!("{}-{}.toml", case.scenario.seed, case.theme_name());
        std::fs::write(directory.join(name), case.file())?;
    }
    for case in others {
        let used = 100.0 * case.reference.window_used;
        println!("{} infeasible: the reference used {used:.0}% of a window", case.label());
    }
    println!("{} of {} scenarios are feasible, and were written", feasible.len(), cases.len());
    Ok(())
}

impl Case {
    fn new(scenario: Scenario) -> Case {
        let honest = scenario.without_gangs();
        let has_gangs = honest.provers.len() < scenario.provers.len();
        let theme = (!has_gangs).then(|| Theme::of(scenario.seed));
        Case { theme, reference: reference::play(&honest), scenario }
    }

    /// The reference plays each part alone, and the whole is as feasible as the worse.
    fn with_neighbours(mut self, obstacles: &[Obstacle]) -> Case {
        let mut neighbours = draw::neighbours::of(&self.scenario);
        let obstacle = Obstacle::draw(self.scenario.seed, obstacles);
        obstacle.put_between(&mut self.scenario, &mut neighbours);
        let used = &mut self.reference.window_used;
        if !neighbours.rollups.is_empty() {
            *used = used.max(reference::play(&neighbours).window_used);
        }
        self.scenario.rollups.extend(neighbours.rollups);
        self.scenario.provers.extend(neighbours.provers);
        self
    }

    fn theme_name(&self) -> String {
        self.theme.map_or_else(|| "gangs".to_owned(), Theme::name)
    }

    fn label(&self) -> String {
        format!("{:6} {:15}", self.scenario.seed, self.theme_name())
    }

    fn file(&self) -> String {
        format!(
            "# Theme: {}. The reference scheduler used {:.0}% of a window, at {:.1}% extra work.\n{}",
            self.theme_name(),
            100.0 * self.reference.window_used,
            100.0 * self.reference.extra_work,
            self.scenario.file(),
        )
    }
}

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len() as f64;
    values.sum::<f64>() / count
}
