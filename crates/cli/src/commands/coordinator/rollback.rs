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

If only the data was restored, the trust anchor still has the lost changes. Stop the node, and name
the last change that the backups have with --to. The anchor then goes back to that change too.

Examples:
  coppice coordinator rollback rollback.toml --config north/node.toml
  coppice coordinator rollback rollback.toml --to 0 --config north/node.toml";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollback to sign. If the file is missing, one is made that keeps this node's members
    file: PathBuf,
    /// The last change of members that the backups have, or 0 for none. By default, the trust anchor's last
    #[arg(long, value_name = "CHANGE")]
    to: Option<u64>,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) fn run(Arguments { file, to, node }: Arguments, output: Output) -> Outcome {
    let (config, key) = node.load()?;
    let anchor = saved_anchor(&config)?;
    let mut rollback = read_or_make(&file, &anchor, to)?;
    let (kept, own) = (rollback.kept().clone(), key.address());
    if let Some(flaw) = mismatch(&rollback, &anchor, to) {
        let advice = format!("{} goes back to change {}, {flaw}", file.display(), kept.serial);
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

/// Why this node must not take the `rollback`. An anchor goes back only on its own operator's word.
fn mismatch(rollback: &Rollback, anchor: &Anchor, to: Option<u64>) -> Option<&'static str> {
    match to {
        _ if !rollback.fits(anchor) => Some(
            "which this node's trust anchor lacks; if the file is of this network, make a new one with \
             --to and a change that every member's anchor has",
        ),
        Some(to) if to != rollback.kept().serial => Some("and --to names another; use a new file"),
        Some(_) if anchor.latest().serial >= rollback.next_serial() => {
            Some("and has been carried out already; use a new file for each restore")
        }
        None if rollback.voids(anchor.present().serial) => Some(
            "and this node's trust anchor is later; restore this node's data from that era, and name the \
             change with --to",
        ),
        _ => None,
    }
}

fn make(anchor: &Anchor, to: Option<u64>) -> Outcome<Rollback> {
    let kept = anchor.back_at(to.unwrap_or(anchor.present().serial)).ok_or_else(|| {
        let eras = anchor.membership().eras;
        let serials = Vec::from_iter(eras.iter().map(|era| era.agreement.proposal.serial));
        Failure::bad_input("bad_rollback", format!("--to takes one of the changes {serials:?}"))
    })?;
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    Ok(Rollback::keeping(kept.present().clone(), anchor, now))
}

fn read_or_make(file: &Path, anchor: &Anchor, to: Option<u64>) -> Outcome<Rollback> {
    let read = match fs::read_to_string(file) {
        Ok(text) => Rollback::from_toml(&text).map_err(|flaw| flaw.to_string()),
        Err(error) if error.kind() == ErrorKind::NotFound => return make(anchor, to),
        Err(error) => Err(error.to_string()),
    };
    read.map_err(|reason| {
        let advice = format!("cannot read {}: {reason}; ask for another copy", file.display());
        Failure::bad_input("bad_rollback", advice)
    })
}
