//! `coppice coordinator rollback`

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Context;
use coppice_coordinator::{StoppedNode, check_is_no_stream};
use coppice_protocol::{Anchor, Backup, Generation, GenesisFile, durable};
use serde_json::json;

use super::origin::{Verdict, examine, refuse};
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
    /// Go back to this node's data even if it lacks history or final proofs, which are then lost for good,
    /// or if it cannot be checked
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
    found.iter().try_for_each(|it| check_is_unused(it, &node))?;
    let (mut origin, mut lines) = (own_origin(found.as_ref(), &node, set_aside)?, Vec::new());
    if let Some((backup, saved)) = origin.take() {
        // The previous release may have to open the files.
        drop(node);
        match examine(&config, &genesis, allow_incomplete).await? {
            Verdict::Fit(remarks, logged) => {
                let logged =
                    logged.filter(|it| saved.is_start_of(&it.membership()) && it.has_vote(own));
                (origin, lines) = (Some((backup, logged.map_or(saved, |it| *it))), remarks);
            }
            Verdict::LacksSheet(number) => lines.push(give_way(&backup, found.as_ref(), number)?),
        }
        node = StoppedNode::open(&config, own).await?;
    }
    let (mut generation, replaced) = choose(found, origin, &node, set_aside)?;
    let members = generation.members().clone();
    check_members(&generation, &node, to, set_aside)?;
    if members.includes(own) {
        generation.sign(&key);
    } else if !generation.is_agreed() {
        let advice = format!("{own} is no member after change {}; stop this node", members.serial);
        return Err(Failure::bad_input("not_coordinator", advice));
    }

    if let Some(replaced) = replaced {
        let kept = file.with_added_extension("replaced");
        write(&kept, &replaced)?;
        lines.push(explain_new_file(&generation, &replaced, &kept));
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

/// This node's data, if the file is to begin with it: there is none yet, or the one that was `found` is older.
fn own_origin(
    found: Option<&Generation>,
    node: &StoppedNode,
    set_aside: bool,
) -> Outcome<Option<(Backup, Anchor)>> {
    let is_better = |(own, _): &(Backup, _)| {
        let is_outdone =
            |it: &Generation| own.is_newer_than(it.backup()) && own.generation != it.serial();
        !set_aside && found.is_none_or(is_outdone)
    };
    Ok(node.as_origin()?.filter(is_better))
}

/// Data that lacks the bridge's sheet is refused. If a rollback has made it, it only seems newer than the
/// data that was `found`, and gives way to that.
fn give_way(own: &Backup, found: Option<&Generation>, sheet: u64) -> Outcome<String> {
    match found.is_some_and(|it| own.generation > it.backup().generation) {
        true => {
            Ok(format!("This node's data is of a rollback to before the bridge's sheet {sheet}."))
        }
        false => Err(refuse(format!(
            "the bridge has balance sheet {sheet}, and this node's data does not, so it would never \
             serve. Nothing was changed. Begin on a member whose data has that sheet: `coppice \
             coordinator verify-backup` names each backup's"
        ))),
    }
}

fn explain_new_file(new: &Generation, replaced: &Generation, kept: &Path) -> String {
    let kept = kept.display();
    let mut text = format!(
        "This node's data is newer, so the file begins again from it. If the others have started \
         already, give that data up instead: run this command on {kept} with --set-aside."
    );
    if new.backup().generation > replaced.backup().generation {
        text += &format!(
            "\nThis data is from after an earlier rollback, and the other from before it. To undo \
                 that rollback, move this node's data away, and go on with {kept} instead."
        );
    }
    text
}

/// The generation to sign: one from this node's `origin`, or else the one that was `found`. In the first case
/// it also gives the one that is replaced.
fn choose(
    found: Option<Generation>,
    origin: Option<(Backup, Anchor)>,
    node: &StoppedNode,
    set_aside: bool,
) -> Outcome<(Generation, Option<Generation>)> {
    match (origin, found) {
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
