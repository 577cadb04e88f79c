//! `coppice trial-handover`, which the next release's `coppice coordinator upgrade` runs.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Context;

use crate::failure::Outcome;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    data_dir: PathBuf,
}

/// Prints nothing if the node has yet to take a snapshot.
pub(crate) fn run(Arguments { data_dir }: Arguments) -> Outcome {
    let file = coppice_coordinator::trial_handover(&data_dir)
        .with_context(|| format!("cannot read the snapshot in {}", data_dir.display()))?;
    let mut stdout = io::stdout();
    let written = stdout.write_all(&file.unwrap_or_default()).and_then(|()| stdout.flush());
    Ok(written.context("cannot write the state")?)
}
