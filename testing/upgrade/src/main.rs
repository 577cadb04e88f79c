//! Upgrades networks of earlier releases under load, with every release's real program.
//!
//! A [`trial`] has an earlier release found a [`network`] and give it a past, starts a drill's load
//! on it, and plays one of the [`cases`]. The [`verdict`] rests on what clients saw. Throughout, the
//! [`old_users`] keep the previous release's programs. `cargo xtask upgrade` builds all the programs.

mod bridged;
mod case;
mod cases;
mod doubts;
mod features;
mod inherited;
mod lone;
mod moved;
mod network;
mod no_bridge;
mod old_users;
mod older;
mod run;
mod spans;
mod steps;
mod terminal;
mod trial;
mod trio;
mod verdict;

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser, ValueEnum};

use crate::case::{Case, LATEST, PREVIOUS};

/// Upgrades networks of earlier releases under load.
#[derive(Parser)]
#[command(bin_name = "cargo xtask upgrade")]
struct Options {
    /// The cases to play, side by side [default: all]
    cases: Vec<Case>,
    /// Build the releases before the previous one too, and play the cases that begin with them
    #[arg(long)]
    every_release: bool,
    /// Instead, time the pause in writes at the switch, with 600 provers and optimised programs
    #[arg(long, conflicts_with = "cases")]
    benchmark: bool,
    /// The first of 15 ports for each case [default: free ones]
    #[arg(long, value_name = "PORT")]
    first_port: Option<u16>,
    /// The folder that holds `coppice` as it is installed, and each earlier release as its users had
    /// it, in `VERSION/coppice`
    #[arg(long, hide = true)]
    programs: PathBuf,
    /// The folder that holds each earlier release's files, as `VERSION/source`
    #[arg(long, hide = true)]
    sources: PathBuf,
}

impl Options {
    /// The program of a release.
    fn program(&self, release: &str) -> PathBuf {
        self.programs.join(if release == LATEST { "" } else { release }).join("coppice")
    }

    fn cases(&self) -> Vec<Case> {
        let is_built = |case: &Case| self.every_release || case.founder() == PREVIOUS;
        match self.cases.as_slice() {
            [] if self.benchmark => vec![Case::Benchmark],
            [] => Case::value_variants().iter().copied().filter(is_built).collect(),
            chosen if chosen.iter().all(is_built) => chosen.into(),
            _ => {
                let advice = "a case that an older release begins needs --every-release";
                Self::command().error(ErrorKind::MissingRequiredArgument, advice).exit()
            }
        }
    }
}

fn main() -> ExitCode {
    let options = &Options::parse();
    let play = |number, case: Case| {
        let first_port = options.first_port.map(|first| first + number * network::PORTS);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
        let played = runtime.map(|it| it.block_on(run::run(case, options, first_port)));
        let played = played.map_err(anyhow::Error::from).flatten();
        played.inspect_err(|error| eprintln!("upgrade, {case:?}: FAILED: {error:#}")).is_ok()
    };
    let passed: Vec<bool> = thread::scope(|scope| {
        let start = |(number, case)| scope.spawn(move || play(number, case));
        let threads: Vec<_> = (0..).zip(options.cases()).map(start).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or(false)).collect()
    });
    if passed.contains(&false) { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
