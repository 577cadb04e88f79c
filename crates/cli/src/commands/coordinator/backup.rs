//! `coppice coordinator backup`

use std::path::PathBuf;

use coppice_coordinator::back_up;

use super::verify_backup::Report;
use crate::failure::Outcome;
use crate::options::NodeOptions;
use crate::output::Output;
use crate::runtime::unless_stopped;

const EXAMPLES: &str = "\
Run it on the node's machine, as the node's user. The node may run or not, and is not disturbed.
It checks the copy as `verify-backup` does, and fails if that is not whole.
The file has the data, the settings, the genesis file, the trust anchor and THE KEY, which stays
encrypted. Its password is not in the file: keep that elsewhere, since no node starts without it.

Example:
  coppice coordinator backup /mnt/backups/north-$(date +%F).tar --config north/node.toml";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The new file, best on another disk
    file: PathBuf,
    /// Write the file even if a rollback to it would lose history or final proofs
    #[arg(long)]
    allow_incomplete: bool,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { file, allow_incomplete, node } = arguments;
    let (text, (config, key)) = (node.text()?, node.load()?);
    let progress = output.spinner("copying");
    let backup = back_up(&config, text, &key, &file, allow_incomplete);
    let (manifest, inspection) = unless_stopped(backup).await??;
    drop(progress);
    let report = Report::new(manifest, inspection);
    output.once_applied().print(&report, format!("Wrote {}.\n{}", file.display(), report.table()));
    Ok(())
}
