//! `coppice drill share`

use std::io::Write;
use std::path::PathBuf;

use coppice_lab::drill::shares::{Plan, Share};
use serde_json::json;

use super::options::{PackingOptions, progress_printer};
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::runtime::{block_on, this_program, unless_stopped};
use crate::streams::Stderr;

const EXAMPLE: &str = "\
The shares wait for each other, so start them in any order.

Example:
  coppice drill share plan 0 --out 0.history --provers-per-process 100";

#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub(super) struct Arguments {
    /// The directory that `coppice drill prepare` made
    plan: PathBuf,
    /// Which share to play, from 0
    number: usize,
    /// Where to write what its clients see
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    packing: PackingOptions,
}

pub(super) fn run(arguments: &Arguments, output: Output) -> Outcome {
    let Arguments { plan, number, out, packing } = arguments;
    let plan = Plan::load(plan, *number).map_err(|error| Failure::bad_input("bad_plan", error))?;
    let (program, packing) = (this_program()?, packing.provers_per_process.get());
    let play = async {
        _ = writeln!(Stderr, "waiting for the cluster and the other shares");
        let share = Share::set_up(plan, *number, &program, packing, out).await?;
        _ = writeln!(
            Stderr,
            "the scenario starts at {:.3} (Unix time)",
            share.start().0 as f64 / 1000.0
        );
        share.play(progress_printer()).await
    };
    block_on(async { Ok(unless_stopped(play).await??) })?;
    let text = format!("Wrote {}. Give it to `coppice drill check`.", out.display());
    output.print(&json!({ "history": out }), text);
    Ok(())
}
