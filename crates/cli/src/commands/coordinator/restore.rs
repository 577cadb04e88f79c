//! `coppice coordinator restore`

use std::path::PathBuf;

use coppice_coordinator::{BackupFile, Config, Inspection, Restore};
use coppice_market::{Member, Membership};
use coppice_protocol::RpcUrl;
use coppice_protocol::tcp::bind_address;
use serde_json::json;

use super::verify_backup::Report;
use crate::failure::{Failure, Outcome};
use crate::options::{NetworkOptions, parse_card};
use crate::output::Output;

const EXAMPLES: &str = "\
It checks the backup, asks the members whether they still serve, writes what the folder lacks, and
says what comes next. It replaces no data, and no newer trust anchor. The node then counts as an old
disk: it catches up from the others, or waits for `coordinator rollback`. Run it as the node's user.
The members are sought where the backup says, unless --rpc-url names them.

Examples:
  coppice coordinator restore north.tar north
  coppice coordinator restore north.tar north --host new.example.org";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// A file from `coppice coordinator backup`
    file: PathBuf,
    /// The coordinator's folder: a new one, or one with a node.toml whose data directory is empty
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The name or IP address of this machine, if it is not the one that the members know
    #[arg(long)]
    host: Option<String>,
    /// The port for clients on that host
    #[arg(long, default_value_t = 7400, requires = "host")]
    port: u16,
    /// The port for the other coordinators on that host
    #[arg(long, value_name = "PORT", default_value_t = 7500, requires = "host")]
    peer_port: u16,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { file, folder, host, port, peer_port, network } = arguments;
    let progress = output.spinner("restoring");
    let backup = BackupFile::open(&file)?;
    let (mut restore, own) = (Restore::plan(&backup, &folder)?, backup.manifest.coordinator);
    let card = host.map(|host| format!("{own},{host}:{port},{host}:{peer_port}"));
    let here = card.as_deref().map(parse_place).transpose()?;
    if let Some(here) = &here {
        restore.listen_at(bind_address(&RpcUrl::of(here).place), bind_address(&here.peer));
    }
    let serving = ask_the_members(&backup, &restore, network).await?;
    // Until a change is complete, it needs its leavers as well as its newcomers.
    let (latest, present) = match &serving {
        Some(membership) => (membership.latest(), membership.present()),
        None => (restore.anchor.latest(), restore.anchor.present()),
    };
    let Some(known) = latest.members.iter().chain(&present.members).find(|it| it.address == own)
    else {
        let advice = "its key can never serve again; join with `coppice coordinator init --join`";
        return Err(Failure::bad_input(
            "not_coordinator",
            format!("{own} is removed, and {advice}"),
        ));
    };
    restore.carry_out(serving.as_ref())?;
    // A restore gives nothing up, and may be for the key alone. So only a rollback refuses what is not whole.
    let inspection = Inspection::of_node(&restore.config).await.unwrap_or_else(|error| {
        Inspection { unchecked: Some(error.to_string()), ..Inspection::default() }
    });
    let found = Report::new(backup.manifest, inspection);
    drop(progress);

    let (config, missing) = (restore.path.display(), missing_secrets(&restore.config));
    let mut steps =
        Vec::from_iter(missing.iter().map(|it| format!("Put {it} back: no backup has it.")));
    steps.push(match serving {
        Some(_) => format!("A majority serves, so nothing is lost. Start the node, and it catches up:\n  coppice node --config {config}"),
        None => format!(
            "No majority serves. If most members still have their data, start them and this node, and nothing is lost:\n  \
             coppice node --config {config}\n\
             If most have lost it, keep every node stopped, and give up what came after the newest backup:\n  \
             coppice coordinator rollback rollback.toml --config {config}"
        ),
    });
    if serving.is_none() && found.lacks.is_some() {
        steps.push(
            "This backup is incomplete, so roll back to another member's if one is whole.".into(),
        );
    }
    let card = card.filter(|_| here.as_ref() != Some(known));
    steps.push(match &card {
        Some(card) => format!(
            "The members know it at {}. Once it runs, a majority of them moves it here:\n  \
             coppice coordinator replace {own} {card} --keystore key.json --wait",
            known.peer
        ),
        None => format!(
            "The members know it at {}. If this machine is elsewhere, they must move it with `coppice coordinator replace`.",
            known.peer
        ),
    });
    let report = json!({
        "backup": found,
        "config": config.to_string(),
        "majority_serves": serving.is_some(),
        "new_card": card,
        "missing": missing,
    });
    let text = format!("Restored {config}.\n{}\n{}", found.table(), steps.join("\n"));
    output.once_applied().print(&report, text);
    Ok(())
}

fn parse_place(card: &str) -> Outcome<Member> {
    let member =
        parse_card(card).ok().filter(|it| Member::check_list(std::slice::from_ref(it)).is_ok());
    member.ok_or_else(|| {
        Failure::bad_input("usage", "give --host a bare name or address, with IPv6 in brackets")
    })
}

/// The members, if a majority of them serves. Fails if a node runs with the backup's key.
async fn ask_the_members(
    backup: &BackupFile,
    restore: &Restore<'_>,
    mut network: NetworkOptions,
) -> Outcome<Option<Membership>> {
    let (id, own) = (backup.manifest.network, backup.manifest.coordinator);
    let urls = Vec::from_iter(restore.anchor.voters().map(|it| RpcUrl::of(it).to_string()));
    network.fall_back_on(&urls, Some(id));
    let client = network.client_that_stays()?;
    let found = client.network().await?;
    if found != id {
        let message = format!("the backup is of network {id}, and not of {found}");
        return Err(Failure::bad_input("wrong_network", message));
    }
    if client.node_statuses().await.iter().all(|(_, status)| status.is_err()) {
        return Ok(None);
    }
    client.discover().await?;
    let statuses = client.node_statuses().await;
    let nodes = statuses.iter().filter_map(|(url, status)| Some((url, status.as_ref().ok()?)));
    if let Some((url, _)) = nodes.clone().find(|(_, node)| node.coordinator == own) {
        let message = format!("{own} runs at {url}; stop it first, since one key is for one node");
        return Err(Failure::bad_input("already_running", message));
    }
    match nodes.clone().any(|(_, node)| node.ready) {
        true => Ok(Some(client.membership().await?)),
        false => Ok(None),
    }
}

/// Secrets that are not encrypted stay out of a backup.
fn missing_secrets(config: &Config) -> Vec<String> {
    let tls = config.tls.iter().flat_map(|tls| [&tls.certificate, &tls.key]);
    let named = tls.chain(config.history_store.iter().flat_map(|it| &it.credentials));
    named.filter(|path| !path.exists()).map(|path| path.display().to_string()).collect()
}
