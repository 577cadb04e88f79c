//! `coppice coordinator rollback`

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Context;
use coppice_coordinator::{Config, Inspection, StoppedNode, check_is_no_stream};
use coppice_protocol::{Backup, Generation, GenesisFile, durable};
use serde_json::json;

use super::resume::BRIDGE_DECIDES;
use crate::failure::{Failure, Outcome};
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
A rollback begins the network again from the newest of its members' backups, and gives up ALL THAT WAS
ACKNOWLEDGED SINCE. If a majority still has its data, start the other nodes instead: they catch up.

Stop the nodes, and `restore` what you have. Then pass one file round, and run this on each machine, until
it says \"Installed\" on all. The first run makes the file. Each run adds a signature, and one that finds
newer data begins the file again. Start no node before that, and use a new file for each restore.

Examples:
  coppice coordinator rollback rollback.toml --config north/node.toml
  coppice coordinator rollback rollback.toml --set-aside --config late/node.toml";

/// For so long the members are taken to be starting a generation. Whoever comes later may have been in it already.
const STARTING_SECONDS: u64 = 24 * 3_600;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollback to sign. If the file is missing, one is made from this node's data
    file: PathBuf,
    /// Join a rollback that the others have carried out, and set aside any data that it gave up
    #[arg(long)]
    set_aside: bool,
    /// Go back to this node's data even if it lacks history or final proofs, which are then lost for good
    #[arg(long)]
    allow_incomplete: bool,
    /// Fail unless this is the last change of members that the kept backup has
    #[arg(long, value_name = "CHANGE")]
    to: Option<u64>,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { file, set_aside, allow_incomplete, to, node } = arguments;
    check_is_no_stream(&file)?;
    let (config, key) = node.load()?;
    let (mut node, own) = (StoppedNode::open(&config, key.address()).await?, key.address());
    let genesis = GenesisFile::load(&config.genesis)?;
    let found = read(&file, &genesis)?;
    let is_first = found.is_none();
    let (mut generation, replaced) = choose(found, &node, set_aside)?;
    let is_new = is_first || replaced.is_some();
    let members = generation.members().clone();
    check_members(&generation, &node, to, set_aside)?;
    let mut lines = Vec::from_iter(genesis.bridge.map(|_| BRIDGE_DECIDES.to_owned()));
    if is_new {
        // The previous release may have to open the files.
        drop(node);
        lines.extend(check_is_whole(&config, allow_incomplete).await?);
        node = StoppedNode::open(&config, own).await?;
    }
    if members.includes(own) {
        generation.sign(&key);
    } else if !generation.is_agreed() {
        let advice = format!("{own} is no member after change {}; stop this node", members.serial);
        return Err(Failure::bad_input("not_coordinator", advice));
    }

    if let Some(replaced) = replaced {
        let kept = file.with_added_extension("replaced");
        write(&kept, &replaced)?;
        lines.push(format!(
            "This node's data is newer, so the file begins again from it. If the others have \
             started already, give that data up instead: run this command on {} with --set-aside.",
            kept.display()
        ));
    }
    write(&file, &generation)?;
    let (signers, holder) =
        (generation.signers_among(members.addresses()), generation.backup().holder);
    lines.push(format!(
        "{} of {} members have signed for going back to the data of {holder}, at change {}.",
        signers.len(),
        members.members.len(),
        members.serial
    ));
    let is_kept = |it: Backup| generation.keeps(&it) || it.generation == generation.serial();
    let sets_aside = node.backup.is_some_and(|it| !is_kept(it));
    if sets_aside {
        lines.push("This node will set its data aside, and catch up from the others.".into());
    }
    let is_starting = !set_aside && now() < generation.serial() / 1_000 + STARTING_SECONDS;
    let installed = generation.is_agreed().then(|| node.install(&generation, is_starting));
    let installed = installed.transpose()?.map(|path| path.display().to_string());
    lines.push(match &installed {
        Some(path) => format!("Installed as {path}.\nNext: pass the file on. Once every member that is at hand has installed it, start the nodes."),
        None => "Next: pass the file on. Once a majority has signed, run this command again.".into(),
    });
    let report = json!({
        "change": members.serial,
        "generation": generation.serial(),
        "holder": holder,
        "signers": signers,
        "sets_aside": sets_aside,
        "installed": installed,
    });
    output.print(&report, lines.join("\n"));
    Ok(())
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn refuse(reason: String) -> Failure {
    Failure::bad_input("bad_rollback", format!("cannot roll back: {reason}"))
}

fn check_members(
    generation: &Generation,
    node: &StoppedNode,
    to: Option<u64>,
    set_aside: bool,
) -> Outcome {
    let members = generation.members();
    if let Some(to) = to.filter(|to| *to != members.serial) {
        return Err(refuse(format!("the backup ends at change {}, not {to}", members.serial)));
    }
    if !generation.is_related_to(&node.anchor) && !set_aside {
        return Err(refuse(format!(
            "its members are {:?}, of whom this node's trust anchor knows nothing; if they are the \
             true ones, add --set-aside",
            members.addresses()
        )));
    }
    Ok(())
}

/// Refuses data to which a rollback would lose what is kept for good. Gives what the operator should know of any other.
async fn check_is_whole(config: &Config, allows_incomplete: bool) -> Outcome<Option<String>> {
    let inspection = match Inspection::of_node(config).await {
        Err(error) if allows_incomplete => return Ok(Some(format!("The check failed: {error}."))),
        inspection => inspection?,
    };
    match (inspection.lacks(), inspection.unchecked) {
        (Some(lacks), _) if allows_incomplete => {
            Ok(Some(format!("The data is incomplete: {lacks}.")))
        }
        (Some(lacks), _) => Err(refuse(format!(
            "this node's data is not whole: {lacks}. Begin on a member whose data is whole; if this \
             data is newer than that, move it away first. If nothing better is left, add \
             --allow-incomplete: what no other member's disk has is then lost for good"
        ))),
        (None, unchecked) => {
            Ok(unchecked.map(|it| format!("The data was checked only in part: {it}.")))
        }
    }
}

/// Two histories under one generation would pass each other's fence.
fn check_is_unused(generation: &Generation, node: &StoppedNode) -> Outcome {
    let is_outdone =
        |it: &Generation| it.serial() >= generation.serial() && it.id() != generation.id();
    match node.anchor.latest().serial >= generation.serial()
        || node.installed.as_ref().is_some_and(is_outdone)
    {
        true => Err(refuse(
            "this node has had that rollback, or a later one; use a new file for each restore"
                .into(),
        )),
        false => Ok(()),
    }
}

/// The generation to sign: the one that was `found`, or one from this node's data if that is newer. In
/// that case it also gives the one that is replaced.
fn choose(
    found: Option<Generation>,
    node: &StoppedNode,
    set_aside: bool,
) -> Outcome<(Generation, Option<Generation>)> {
    found.iter().try_for_each(|it| check_is_unused(it, node))?;
    let is_better = |(own, _): &(Backup, _)| {
        let is_outdone =
            |it: &Generation| own.is_newer_than(it.backup()) && own.generation != it.serial();
        !set_aside && found.as_ref().is_none_or(is_outdone)
    };
    match (node.as_origin()?.filter(is_better), found) {
        (Some((backup, anchor)), found) => {
            let serials = found.iter().chain(&node.installed).map(Generation::serial);
            let used = serials.fold(node.anchor.latest().serial, u64::max);
            Ok((Generation::new(backup, anchor, used, now()), found))
        }
        (None, Some(found)) => Ok((found, None)),
        (None, None) if set_aside => {
            Err(refuse("--set-aside needs the file that the others have signed".into()))
        }
        (None, None) => {
            Err(refuse("this node has no member's data; begin on one that has a backup".into()))
        }
    }
}

fn read(file: &Path, genesis: &GenesisFile) -> Outcome<Option<Generation>> {
    let read = match fs::read_to_string(file) {
        Ok(text) => Generation::from_toml(&text, genesis).map_err(|flaw| flaw.to_string()),
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) => Err(error.to_string()),
    };
    read.map(Some).map_err(|reason| {
        refuse(format!("cannot read {}: {reason}; ask for another copy", file.display()))
    })
}

fn write(file: &Path, generation: &Generation) -> Outcome {
    let written = durable::replace(file, generation.to_toml().as_bytes());
    Ok(written.with_context(|| format!("cannot write {}", file.display()))?)
}
