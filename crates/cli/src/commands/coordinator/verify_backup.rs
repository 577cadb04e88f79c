//! `coppice coordinator verify-backup`

use std::path::PathBuf;

use coppice_coordinator::{BackupFile, Manifest};

use crate::failure::Outcome;
use crate::output::Output;
use crate::table::Table;
use crate::time::date;

const EXAMPLES: &str = "\
It checks every byte against the coordinator's signature, and needs no network and no password.

Example:
  coppice coordinator verify-backup north.tar";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// A file from `coppice coordinator backup`
    file: PathBuf,
}

pub(crate) fn run(Arguments { file }: &Arguments, output: Output) -> Outcome {
    let manifest = BackupFile::open(file)?.manifest;
    output.print(&manifest, format!("{} is whole.\n{}", file.display(), describe(&manifest)));
    Ok(())
}

pub(super) fn describe(manifest: &Manifest) -> Table {
    let reach = match manifest.is_current {
        true => "with all that was acknowledged before it was taken",
        false => "and stood still: the node was stopped or cut off, so it may lack later writes",
    };
    let mut table = Table::default();
    table
        .field("network", manifest.network)
        .field("coordinator", manifest.coordinator)
        .field("taken", date(manifest.time))
        .field("log", format!("ends at entry {}, {reach}", manifest.index))
        .field("key", "is in the file, encrypted; its password is not");
    table
}
