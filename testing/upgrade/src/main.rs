//! Upgrades networks of the first release under load, with every release's real program.
//!
//! A [`trial`] has the first release found a [`network`] and give it a past, starts a drill's load
//! on it, and plays one of the [`cases`]. The [`verdict`] rests on what clients saw. Throughout, the
//! [`old_users`] keep the first release's programs. `cargo xtask upgrade` builds all the programs.

mod case;
mod cases;
mod lone;
mod network;
mod old_users;
mod run;
mod steps;
mod terminal;
mod trial;
mod verdict;

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use clap::{Parser, ValueEnum};

use crate::case::Case;

/// The release that founds each network.
const FIRST: &str = "0.1.0";
/// The release that runs the first one's directories, and hands them over.
const CARRIER: &str = "0.1.1";
/// The release under test.
const LATEST: &str = env!("CARGO_PKG_VERSION");

/// Upgrades networks of the first release under load.
#[derive(Parser)]
#[command(bin_name = "cargo xtask upgrade")]
struct Options {
    /// The cases to play, side by side [default: all]
    cases: Vec<Case>,
    /// Instead, time the pause in writes at the switch, with 600 provers and optimised programs
    #[arg(long, conflicts_with = "cases")]
    benchmark: bool,
    /// The first of 12 ports for each case [default: free ones]
    #[arg(long, value_name = "PORT")]
    first_port: Option<u16>,
    /// The folder that holds `coppice`, and `coppice-VERSION` for each earlier release
    #[arg(long, hide = true)]
    programs: PathBuf,
    /// The files of the first release
    #[arg(long, hide = true)]
    first_source: PathBuf,
}

impl Options {
    /// The program of a release.
    fn program(&self, release: &str) -> PathBuf {
        match release {
            LATEST => self.programs.join("coppice"),
            earlier => self.programs.join(format!("coppice-{earlier}")),
        }
    }
}

fn main() -> ExitCode {
    let options = &Options::parse();
    let cases = match options.cases.as_slice() {
        [] if options.benchmark => &[Case::Benchmark],
        [] => Case::value_variants(),
        chosen => chosen,
    };
    let play = |number, case: Case| {
        let first_port = options.first_port.map(|first| first + number * network::PORTS);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
        let played = runtime.map(|it| it.block_on(run::run(case, options, first_port)));
        let played = played.map_err(anyhow::Error::from).flatten();
        played.inspect_err(|error| eprintln!("upgrade, {case:?}: FAILED: {error:#}")).is_ok()
    };
    let passed: Vec<bool> = thread::scope(|scope| {
        let start = |(number, &case)| scope.spawn(move || play(number, case));
        let threads: Vec<_> = (0..).zip(cases).map(start).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or(false)).collect()
    });
    if passed.contains(&false) { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
