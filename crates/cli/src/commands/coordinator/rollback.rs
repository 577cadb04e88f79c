//! `coppice coordinator rollback`

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Context;
use coppice_coordinator::{saved_anchor, set_rollback};
use coppice_protocol::{Anchor, Rollback, durable};
use serde_json::json;

use crate::failure::{Failure, Outcome};
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Nodes that were restored from before a change of members stop when anybody shows them that change.
A rollback lets them serve again. It gives up that change, every later one, and ALL THAT WAS
ACKNOWLEDGED SINCE THE BACKUPS. If any member still has that history, see the runbook first.

The first coordinator makes the file, and passes it on. Each one adds its signature. Once a majority
has signed, the command also installs the rollback for the node's next start. So every coordinator
runs it on the finished file, the first signers for a second time.

Example:
  coppice coordinator rollback rollback.toml --config north/node.toml";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollback to sign. If the file is missing, one is made that keeps this node's members
    file: PathBuf,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) fn run(Arguments { file, node }: Arguments, output: Output) -> Outcome {
    let (config, key) = node.load()?;
    let anchor = saved_anchor(&config)?;
    let mut rollback = read_or_make(&file, &anchor)?;
    let (kept, own) = (rollback.kept().clone(), key.address());
    if !rollback.fits(&anchor) || rollback.voids(anchor.present().serial) {
        let advice = format!(
            "{} goes back to change {}, and this node's trust anchor is of another time or network; \
             restore this machine from a backup of the same era as the first signer's",
            file.display(),
            kept.serial
        );
        return Err(Failure::bad_input("bad_rollback", advice));
    }
    if !kept.includes(own) {
        let advice = format!("{own} is no member after change {}; stop this node", kept.serial);
        return Err(Failure::bad_input("not_coordinator", advice));
    }
    rollback.sign(&key);
    durable::replace(&file, rollback.to_toml().as_bytes())
        .with_context(|| format!("cannot write {}", file.display()))?;

    let installed = rollback.is_agreed().then(|| set_rollback(&config, &rollback)).transpose()?;
    let next = match &installed {
        Some(path) => format!(
            "Wrote {}.\nNext: start this node again. Every other member needs the finished file too.",
            path.display()
        ),
        None => {
            "Next: pass the file on. Once a majority has signed, run this command again.".into()
        }
    };
    let signers = rollback.signers();
    let text = format!(
        "{} of {} members have signed for going back to change {}.\n{next}",
        signers.len(),
        kept.members.len(),
        kept.serial
    );
    let installed = installed.map(|path| path.display().to_string());
    output
        .print(&json!({ "change": kept.serial, "signers": signers, "installed": installed }), text);
    Ok(())
}

fn read_or_make(file: &Path, anchor: &Anchor) -> Outcome<Rollback> {
    let read = match fs::read_to_string(file) {
        Ok(text) => Rollback::from_toml(&text).map_err(|flaw| flaw.to_string()),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Ok(Rollback::new(anchor, UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()))
        }
        Err(error) => Err(error.to_string()),
    };
    read.map_err(|reason| {
        let advice = format!("cannot read {}: {reason}; ask for another copy", file.display());
        Failure::bad_input("bad_rollback", advice)
    })
}
