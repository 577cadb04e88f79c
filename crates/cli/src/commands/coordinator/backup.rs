//! `coppice coordinator backup`

use std::path::PathBuf;

use coppice_coordinator::back_up;

use super::verify_backup::describe;
use crate::failure::Outcome;
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Run it on the node's machine, as the node's user. The node may run or not, and is not disturbed.
The file has the data, the settings, the genesis file, the trust anchor and THE KEY, which stays
encrypted. Its password is not in the file: keep that elsewhere, since no node starts without it.

Example:
  coppice coordinator backup /mnt/backups/north-$(date +%F).tar --config north/node.toml";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The new file, best on another disk
    file: PathBuf,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) async fn run(Arguments { file, node }: Arguments, output: Output) -> Outcome {
    let (text, (config, key)) = (node.text()?, node.load()?);
    let progress = output.spinner("copying");
    let manifest = back_up(&config, text, &key, &file).await?;
    drop(progress);
    let text = format!("Wrote {}.\n{}", file.display(), describe(&manifest));
    output.once_applied().print(&manifest, text);
    Ok(())
}
