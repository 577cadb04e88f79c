//! `coppice inspect-data`, by which the next release has a backup of this one checked.

use std::path::PathBuf;

use coppice_coordinator::Inspection;

use crate::failure::Outcome;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    data_dir: PathBuf,
    genesis: PathBuf,
    #[arg(long)]
    history_store: bool,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { data_dir, genesis, history_store } = arguments;
    let inspection = Inspection::of(&data_dir, &genesis, history_store).await?;
    output.print(&inspection, format!("{inspection:#?}"));
    Ok(())
}
