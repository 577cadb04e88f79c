//! `coppice coordinator upgrade`

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use coppice_client::{Client, Signer};
use coppice_coordinator::{
    Config, PREVIOUS, Releases, inherited_key, is_followed, saved_anchor, try_migration,
};
use coppice_market::{Membership, Proposal, VERSION};
use coppice_proof::Address;
use coppice_protocol::{GenesisFile, Key, RpcUrl};
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use super::consent::{POLL, report};
use crate::failure::{Exit, Failure, Outcome};
use crate::options::{NetworkOptions, NodeOptions};
use crate::output::Output;

const EXAMPLES: &str = "\
First install the new release on every coordinator, and restart the nodes one at a time. They go on
under the old rules, and you can still go back. Then each coordinator runs this command on its node's
machine. It tries the migration on a copy of the node's state, and consents. Once a majority has, all
nodes switch at the same entry of the log. There is no going back after that. A network that is
further behind passes through each release, and a majority runs this for each switch.

Example:
  coppice coordinator upgrade --config north/node.toml --wait";

/// A node in service takes a snapshot at least every 30 s.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_mins(2);
/// The change that a switch begins needs nobody, and takes seconds unless the nodes lack data.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Wait until the others have consented too, and the new rules are in force
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

/// Running it again, or after the others have made a majority, changes nothing.
pub(crate) async fn run(
    Arguments { wait, node, mut network }: Arguments,
    output: Output,
) -> Outcome {
    let key = inherited_key().context("cannot take the key from the other release's program")?;
    let file = node.file();
    let (config, key) = node.load_with(key)?;
    let (genesis, anchor) = (GenesisFile::load(&config.genesis)?, saved_anchor(&config)?);
    let urls = Vec::from_iter(anchor.voters().map(|member| RpcUrl::of(member).to_string()));
    network.fall_back_on(&urls, Some(genesis.id()));
    let client = network.lasting_client()?;
    let membership = between_switches(&client, &genesis).await?;
    let mut proposal = membership.latest().clone();
    if genesis.rules_version(&proposal) + 1 < VERSION {
        return leave_to_previous((&config, file.as_deref()), &key);
    }
    if genesis.rules_version(&proposal) < VERSION {
        check_members(&membership)?;
        check_nodes(&client, &config, key.address()).await?;
        try_on_a_copy(&config).await?;
        let unchanged = membership.propose(proposal.members);
        proposal = Proposal { version: VERSION, ..unchanged };
        Signer::new(client.clone(), key).consent(proposal.clone()).await?;
    }
    report(&client, &proposal, wait, output).await
}

/// The membership, once a switch to an earlier release is over, or has stuck.
async fn between_switches(client: &Client, genesis: &GenesisFile) -> Outcome<Membership> {
    let began = Instant::now();
    loop {
        let membership = client.agreed_membership().await?;
        let [from, to] = [membership.present(), membership.latest()];
        let [from, to] = [from, to].map(|era| genesis.rules_version(era));
        if from == to || to == VERSION || began.elapsed() > SWITCH_TIMEOUT {
            return Ok(membership);
        }
        sleep(POLL).await;
    }
}

/// Only the release that follows the network's rules can try their migration.
fn leave_to_previous(settings: (&Config, Option<&Path>), key: &Key) -> Outcome {
    let releases = Releases::find();
    let previous = releases.previous()?;
    tracing::warn!(
        "the network has to pass through release {}, and this consents to that; when it has \
         switched, a majority runs this command again",
        PREVIOUS.name
    );
    drop(crate::Cleanup);
    Err(anyhow::Error::from(releases.execute_previous(&previous, settings, key)).into())
}

fn refusal(code: &str, advice: impl std::fmt::Display) -> Outcome {
    Err(Failure::new(Exit::Refused, code, advice))
}

/// A consent takes the place of a change, and so cancels it. That is harmless if the change keeps the
/// members, as a cancellation or a switch does. Under earlier rules, those never end if a proof is lost.
fn check_members(membership: &Membership) -> Outcome {
    let advice = "a change of members is under way; let it finish or cancel it, and then upgrade. \
                  See `coppice coordinator list`";
    let [present, latest] =
        [membership.present(), membership.latest()].map(|it| BTreeSet::from_iter(&it.members));
    if present == latest { Ok(()) } else { refusal("change_under_way", advice) }
}

/// Each consent vouches that its own node will pass the switch, so a majority will.
async fn check_nodes(client: &Client, config: &Config, own: Address) -> Outcome {
    client.discover().await?;
    let (statuses, mut own_is_up) = (client.node_statuses().await, false);
    for (url, status) in statuses {
        let Ok(status) = status else {
            if config.watermark {
                continue;
            }
            let advice =
                "without a watermark the switch counts as a reboot, and needs every member";
            return refusal(
                "member_down",
                format!("{url} does not answer; start it, since {advice}"),
            );
        };
        own_is_up |= status.coordinator == own;
    }
    if !own_is_up {
        let advice = format!("this coordinator's node, {own}, does not answer; start it first");
        return refusal("member_down", advice);
    }
    let data_dir = config.data_dir.display();
    let followed = is_followed(&config.data_dir)
        .with_context(|| format!("cannot look at {data_dir}; run this on the node's machine"))?;
    let advice = format!(
        "the node on {data_dir} was not started by this program, so it would stop at the switch; \
         restart it with this program"
    );
    if followed { Ok(()) } else { refusal("node_not_restarted", advice) }
}

/// A migration that failed at the switch would fail on every node, and stop the network.
async fn try_on_a_copy(config: &Config) -> Outcome {
    let (previous, began) = (Releases::find().previous()?, Instant::now());
    while began.elapsed() < SNAPSHOT_TIMEOUT {
        let copy = Command::new(&previous).arg("trial-handover").arg(&config.data_dir).output();
        let copy = copy.await.with_context(|| format!("cannot run {}", previous.display()))?;
        if !copy.status.success() {
            let complaint = String::from_utf8_lossy(&copy.stderr);
            let message = format!("{} failed: {}", previous.display(), complaint.trim());
            return Err(Failure::new(Exit::Failed, "failed", message));
        }
        if !copy.stdout.is_empty() {
            try_migration(&copy.stdout)?;
            tracing::info!("the migration works on a copy of this node's state");
            return Ok(());
        }
        sleep(POLL).await;
    }
    let data_dir = config.data_dir.display();
    refusal("no_snapshot", format!("{data_dir} has no snapshot; run this on the node's machine"))
}
