//! `coppice sim`

use coppice_lab::sim::simulate;

use crate::failure::Outcome;
use crate::options::{ReportOptions, ScenarioOptions};
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice sim scenarios/stragglers.toml
  coppice sim scenarios/stragglers.toml --policy timeout --seed 7 --json
  coppice sim scenarios/stragglers.toml --duration 28h
  coppice sim scenarios/stragglers.toml --size-fleet --html report.html";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    options: ScenarioOptions,
    #[command(flatten)]
    reporting: ReportOptions,
}

pub(crate) fn run(Arguments { options, reporting }: &Arguments, output: Output) -> Outcome {
    #[cfg(target_os = "linux")]
    restart_with_huge_pages();
    let (scenario, progress) = (options.scenario()?, output.spinner("simulating"));
    let report = simulate(&scenario, &options.rules());
    drop(progress);
    reporting.conclude(options, &report, output)
}

/// The allocator is built to shun huge pages, which would bloat a daemon. A large simulation jumps
/// all over its memory and is much quicker with them, but the allocator decides before `main`.
#[cfg(target_os = "linux")]
fn restart_with_huge_pages() {
    use std::env::{args_os, current_exe, var_os};
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    const SETTING: &str = "MIMALLOC_ALLOW_THP";
    if var_os(SETTING).is_none()
        && nix::sys::prctl::set_thp_disable(false).is_ok()
        && let Ok(program) = current_exe()
    {
        // This returns only if it fails, and then the run is merely slower.
        drop(Command::new(program).args(args_os().skip(1)).env(SETTING, "1").exec());
    }
}
