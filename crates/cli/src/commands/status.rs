//! `coppice status`

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_client::Client;
use coppice_market::{
    BridgeContract, BridgeView, Headroom, MemberSighting, Membership, Span, Timestamp,
};
use coppice_protocol::{ApiError, BackendStatus, LinkedWorker, MarketStatus, NodeStatus};
use futures::future::{OptionFuture, try_join3};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::failure::{Exit, Failure, Outcome};
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::table::Table;
use crate::time::{date, length};

const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(250);
/// An election or a change of members can look like a split, but for less time than this.
const SPLIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Each URL, and what its coordinator said.
type Statuses = Vec<(String, Result<NodeStatus, ApiError>)>;

const EXAMPLES: &str = "\
Examples:
  coppice status
  coppice status --wait --timeout 10m     before restarting the next node";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// First wait, for as long as --timeout, until every coordinator serves and lacks nothing
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    network: NetworkOptions,
}

/// The coordinators are listed even without a majority, since that is when it matters most.
pub(crate) async fn run(Arguments { wait, network }: Arguments, output: Output) -> Outcome {
    let client = network.client_that_stays()?;
    let progress = output.spinner("asking the coordinators");
    let is_overdue = wait && timeout(network.patience(), until_whole(&client)).await.is_err();
    let discovered = async {
        let _ = timeout(DISCOVERY_TIMEOUT, client.discover()).await;
        survey(&client).await
    };
    // Discovery forgets the URL of a member that has left, which may be the one that was restored.
    let as_given = network.client_that_stays()?;
    let ((nodes, split), (_, split_as_given)) = tokio::join!(discovered, survey(&as_given));
    let split = split.or(split_as_given);
    let waits = waits(&client, &nodes).await;
    // A network that is split has no one market, and to ask for it would be to take a side.
    let read =
        split.is_none().then(|| try_join3(client.market(), client.rulebook(), client.bridge()));
    let read = OptionFuture::from(read).await.transpose();
    let (market, rulebook, bridge) = match read.as_ref().ok().cloned().flatten() {
        Some((market, rulebook, bridge)) => (Some(market), Some(rulebook), bridge),
        None => Default::default(),
    };
    drop(progress);

    let (table, coordinators) = list(&nodes, &waits);
    let mut summary = market.as_ref().map(summary).unwrap_or_default();
    if let Some((market, bridge)) = market.as_ref().zip(bridge.as_ref()) {
        add_bridge(&mut summary, bridge, market.time);
    }
    let news = rulebook.as_ref().map(super::rules::news).unwrap_or_default();
    let data =
        json!({ "coordinators": coordinators, "market": market, "bridge": bridge, "rules": news });
    let notes =
        [workers, history_stores, losses, slow_starts, forks, ethereum, abstentions, shortages];
    let notes = notes.map(|note| note(&nodes)).concat();
    let notes = waits.iter().fold(notes, |notes, (url, wait)| format!("{notes}{url} is {wait}\n"));
    output.print(&data, format!("{table}\n{notes}{summary}\n{}", news.join("\n")));
    if let Some(split) = split {
        let advice = "a coordinator may have been restored from a backup. Stop the side that lacks \
                      acknowledged writes, and follow the runbook's part on forks";
        return Err(Failure::new(Exit::Failed, "split", format!("{split}; {advice}")));
    }
    read.map_err(Failure::from).map_err(|mut failure| {
        if !waits.is_empty() {
            failure.message =
                "no majority serves; see above what each coordinator waits for".into();
        }
        failure
    })?;
    if is_overdue {
        let advice = "not every coordinator is whole yet; see its /readyz, or raise --timeout. If one \
                      has a new address, a majority must run `coppice coordinator replace`";
        return Err(Failure::new(Exit::Unreachable, "not_whole", advice));
    }
    Ok(())
}

/// The coordinators, as a table and as JSON.
fn list(nodes: &Statuses, waits: &BTreeMap<String, String>) -> (Table, Vec<serde_json::Value>) {
    let mut table = Table::with_header(&[
        "coordinator",
        "release",
        "term",
        "applied",
        "anchor",
        "clock skew",
        "condition",
        "spare disk",
        "repairing",
    ]);
    let mut coordinators = Vec::new();
    for (url, status) in nodes {
        let (term, applied, anchor) =
            status.as_ref().map_or((0, 0, 0), |node| (node.term, node.applied, node.anchor));
        let condition = condition(status);
        let repairing = status.as_ref().ok().and_then(|node| node.repairing.as_deref());
        let skew = status
            .as_ref()
            .map_or("-".into(), |node| format!("{:+.1}s", node.clock_skew_ms as f64 / 1000.0));
        let spare =
            status.as_ref().map_or("-".into(), |it| format!("{} MiB", it.spare_bytes >> 20));
        table.row(&[
            url,
            &status.as_ref().map_or("-", |node| &node.version),
            &term,
            &applied,
            &anchor,
            &skew,
            &condition,
            &spare,
            &repairing.unwrap_or("-"),
        ]);
        let (status, waiting) = (status.as_ref().ok(), waits.get(url));
        coordinators.push(
            json!({ "url": url, "condition": condition, "waiting": waiting, "status": status }),
        );
    }
    (table, coordinators)
}

/// Why each coordinator that is behind its boot gate waits there, by its URL.
async fn waits(client: &Client, nodes: &Statuses) -> BTreeMap<String, String> {
    if nodes.iter().all(|(_, status)| condition(status) != "not ready") {
        return BTreeMap::new();
    }
    let Ok(Ok(cluster)) = timeout(2 * DISCOVERY_TIMEOUT, client.cluster()).await else {
        return BTreeMap::new();
    };
    let wait = |(url, status): &(String, Result<NodeStatus, _>)| {
        let address = status.as_ref().ok()?.coordinator;
        let member = cluster.members.iter().find(|it| it.member.address == address)?;
        Some((url.clone(), member.catching_up.clone()?))
    };
    nodes.iter().filter_map(wait).collect()
}

/// What each of the client's coordinators says of itself, and how they are split, if they are.
async fn survey(client: &Client) -> (Statuses, Option<String>) {
    let nodes = each_once(client.node_statuses().await);
    let split = lasting_split(client, &nodes).await;
    (nodes, split)
}

/// A coordinator that the user knows by another name than the members do answers twice.
fn each_once(mut nodes: Statuses) -> Statuses {
    let mut seen = BTreeSet::new();
    nodes.retain(|(_, status)| status.as_ref().map_or(true, |node| seen.insert(node.coordinator)));
    nodes
}

/// How the coordinators are split, if they are at every look for a while.
async fn lasting_split(client: &Client, first_look: &Statuses) -> Option<String> {
    let (mut nodes, mut since) = (first_look.clone(), None);
    loop {
        let chains = timeout(2 * DISCOVERY_TIMEOUT, client.local_memberships()).await;
        let chains = chains.into_iter().flatten().flatten();
        let chains = chains.filter_map(|(url, chain)| Some((url, chain.ok()?))).collect();
        let signs = two_eras(&nodes, &chains).into_iter().chain(two_leaders(&nodes));
        let split = signs.reduce(|first, second| format!("{first}; {second}"))?;
        if since.get_or_insert_with(Instant::now).elapsed() >= SPLIT_TIMEOUT {
            return Some(split);
        }
        sleep(POLL).await;
        nodes = each_once(client.node_statuses().await);
    }
}

fn two_leaders(nodes: &Statuses) -> Option<String> {
    let mut leaders = nodes.iter().filter(|(_, it)| condition(it) == "leader").map(|(url, _)| url);
    Some(format!("the network has two leaders, {} and {}", leaders.next()?, leaders.next()?))
}

/// Finds a coordinator that serves without a change of members that another has. One that is not
/// ready may only be catching up.
fn two_eras(nodes: &Statuses, chains: &BTreeMap<String, Membership>) -> Option<String> {
    let views = nodes.iter().filter_map(|(url, status)| {
        let (node, chain) = (status.as_ref().ok()?, chains.get(url)?);
        let eras = Vec::from_iter(chain.eras.iter().map(|era| &era.agreement.proposal));
        Some((url, node.ready, eras, node.anchor.max(chain.present().serial)))
    });
    views.clone().filter(|(_, is_ready, ..)| *is_ready).find_map(|(url, _, eras, serial)| {
        let (other, ..) = views
            .clone()
            .find(|(_, _, theirs, later)| !eras.starts_with(theirs) || *later > serial)?;
        Some(format!(
            "the network has two eras: {url} serves without a change of members that {other} has"
        ))
    })
}

async fn until_whole(client: &Client) {
    loop {
        // Only a majority knows for sure who the members are.
        if let Ok(membership) = client.membership().await
            && client.discover().await.is_ok()
            && client
                .node_statuses()
                .await
                .iter()
                .all(|(_, node)| node.as_ref().is_ok_and(|node| is_whole(node, &membership)))
        {
            return;
        }
        sleep(POLL).await;
    }
}

fn is_whole(node: &NodeStatus, membership: &Membership) -> bool {
    node.ready && node.repairing.is_none() && node.anchor >= membership.present().serial
}

fn condition(status: &Result<NodeStatus, ApiError>) -> &'static str {
    match status {
        Err(_) => "unreachable",
        Ok(node) if !node.ready => "not ready",
        Ok(node) if node.leader == Some(node.coordinator) => "leader",
        Ok(_) => "follower",
    }
}

/// A table of the worker processes, if there are any.
fn workers(nodes: &Statuses) -> String {
    let answers = nodes.iter().filter_map(|(url, status)| Some((url, status.as_ref().ok()?)));
    let workers = answers.flat_map(|(url, node)| node.workers.iter().map(move |it| (url, it)));
    let header = ["coordinator", "worker", "address", "condition", "check backlog", "free disk"];
    let mut table = Table::with_header(&header);
    for (url, LinkedWorker { name, address, trouble, free_bytes, check_backlog }) in workers.clone()
    {
        let backlog = format!("{:.1}s", Duration::from(*check_backlog).as_secs_f64());
        let (condition, free) = (trouble.as_deref(), format!("{} MiB", free_bytes >> 20));
        table.row(&[url, name, address, &condition.unwrap_or("serving"), &backlog, &free]);
    }
    if workers.count() == 0 { String::new() } else { format!("{table}\n") }
}

/// A line for each coordinator that moves its old history to a store.
fn history_stores(nodes: &Statuses) -> String {
    let line = |(url, status): &(String, Result<NodeStatus, _>)| {
        let store = status.as_ref().ok()?.history_store.as_ref()?;
        let [stored, local, bound] =
            [store.stored_bytes, store.local_bytes, store.local_bound].map(|bytes| bytes >> 20);
        let trouble = store.trouble.as_ref().map(|it| format!("; {it}")).unwrap_or_default();
        Some(format!(
            "{url} has {stored} MiB of history in its store, and {local} of at most {bound} MiB \
             on its disk{trouble}\n"
        ))
    };
    nodes.iter().filter_map(line).collect()
}

/// A line for each coordinator that has refused a fork.
fn forks(nodes: &Statuses) -> String {
    let line = |(url, status): &(String, Result<NodeStatus, _>)| {
        Some(format!("{url} has refused a fork: {}\n", status.as_ref().ok()?.fork.as_ref()?))
    };
    nodes.iter().filter_map(line).collect()
}

/// A line for each coordinator that cannot read Ethereum, or that the bridge's contract bars.
fn ethereum(nodes: &Statuses) -> String {
    let line = |(url, status): &(String, Result<NodeStatus, _>)| {
        Some(format!("{url}: {}\n", status.as_ref().ok()?.ethereum.as_ref()?))
    };
    nodes.iter().filter_map(line).collect()
}

fn slow_starts(nodes: &Statuses) -> String {
    let lacking = nodes.iter().filter(|(_, status)| status.as_ref().is_ok_and(|it| it.lacks_bbr));
    let advice = "so across continents short windows lose seconds; run `modprobe tcp_bbr` there, and restart it";
    lacking.map(|(url, _)| format!("{url} has no BBR, {advice}\n")).collect()
}

fn losses(nodes: &Statuses) -> String {
    let line = |(url, status): &(String, Result<NodeStatus, _>)| {
        Some(format!("{url} has written off as lost: {}\n", status.as_ref().ok()?.lost.as_ref()?))
    };
    nodes.iter().filter_map(line).collect()
}

/// A line for each checker that is out, or has been.
fn abstentions(nodes: &Statuses) -> String {
    let answers = nodes.iter().filter_map(|(url, status)| Some((url, status.as_ref().ok()?)));
    let backends = answers.flat_map(|(url, node)| node.backends.iter().map(move |it| (url, it)));
    let line = |(url, BackendStatus { system, outage, abstentions }): (_, &_)| match outage {
        Some(reason) => Some(format!("{url} abstains on {system}: {reason}\n")),
        None if *abstentions > 0 => {
            Some(format!("{url} checks {system}, but has abstained {abstentions} times\n"))
        }
        None => None,
    };
    backends.filter_map(line).collect()
}

/// A line for each coordinator that has no disk space to spare.
fn shortages(nodes: &Statuses) -> String {
    let short = nodes.iter().filter(|(_, it)| it.as_ref().is_ok_and(|node| node.spare_bytes == 0));
    short
        .map(|(url, _)| format!("{url} is short of disk space, and votes for no new batch\n"))
        .collect()
}

fn summary(market: &MarketStatus) -> Table {
    let Headroom { provers, slots, busy_slots, waiting_jobs, open_batches, .. } = market.headroom;
    let mut table = Table::default();
    table
        .field("time", date(market.time))
        .field("provers", format!("{provers}, with {busy_slots} of {slots} slots in use"))
        .field("backlog", format!("{open_batches} batches; {waiting_jobs} jobs lack a prover"))
        .field("money", market.supply);
    if market.price.0 > 0 {
        table.field("price", format!("up to {} for a second of work", market.price));
    }
    table
}

fn add_bridge(table: &mut Table, bridge: &BridgeView, now: Timestamp) {
    // Ethereum counts seconds, and a local chain's clock may run ahead of the coordinators'.
    let now = bridge.time.max(now.0 / 1_000);
    let since = |then| length(Span::seconds(now.saturating_sub(then)));
    let BridgeContract { chain_id, address, token, .. } = bridge.contract;
    let posted = match bridge.settled.number {
        0 => "none is posted yet".into(),
        number => format!("{number} is posted, and {} old", since(bridge.settled.time)),
    };
    let pending =
        bridge.pending.map(|it| format!("; {} has been pending for {}", it.number, since(it.time)));
    table
        .field("bridge", format!("{address} on chain {chain_id}, for the token {token}"))
        .field("deposits", format!("{} credited", bridge.deposit_count))
        .field("balance sheet", posted + &pending.unwrap_or_default());
    for MemberSighting { coordinator, time } in &bridge.sightings {
        let lag = time.map_or("has read nothing".into(), |it| format!("is {} behind", since(it)));
        table.field("Ethereum", format!("{coordinator} {lag}"));
    }
    if bridge.awaits_rotation {
        table.field("members", "their change waits until a sheet that names them is posted");
    }
    if bridge.is_frozen {
        table.field("FROZEN", "the network has ended; `coppice bridge escape` pays everybody out");
    }
}
