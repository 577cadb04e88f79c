//! `coppice bridge watch`

use std::net::SocketAddr;
use std::time::Duration;

use coppice_protocol::NetworkId;
use coppice_relay::{Findings, Watcher};
use serde_json::json;
use tokio::time::sleep;

use crate::failure::{Exit, Failure, Outcome};
use crate::gauges::{Gauge, Gauges};
use crate::options::BridgeOptions;
use crate::output::Output;
use crate::runtime::{StopSignals, ignore_hangups};
use crate::time::now;

const LOOK_INTERVAL: Duration = Duration::from_secs(2);

const NO_COMMITTEE: &str = "no URL has led to the members whom the bridge names";

const EXAMPLES: &str = "\
It rebuilds each posted balance sheet from the chain's logs, adds it up, and asks every member whether
it is theirs. The guardian must freeze the bridge within the dispute period of a false one. It needs no
key. deploy/prometheus/bridge-alerts.yml has rules for its metrics.

Examples:
  coppice bridge watch --bridge 0x5FbD.. --metrics-listen 127.0.0.1:7720
  coppice bridge watch --once";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Look once, and fail unless the sheets add up and every member vouches for the latest
    #[arg(long, conflicts_with = "metrics_listen")]
    once: bool,
    /// Serve /healthz, /readyz and /metrics here
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    #[command(flatten)]
    bridge: BridgeOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { once, metrics_listen, mut bridge } = arguments;
    if once {
        return conclude(&start(&mut bridge).await?.step().await?, output);
    }
    ignore_hangups()?;
    let (gauges, mut signals) =
        (Gauges::serve("coppice_watcher", metrics_listen, output).await?, StopSignals::listen()?);
    let watch = async {
        let mut watcher = gauges.until_started(async || start(&mut bridge).await).await?;
        let mut said = String::new();
        loop {
            gauges.note(watcher.step().await.map(|findings| {
                let text = describe(&findings);
                if text != said {
                    output.print_event(&report(&findings), &text);
                    said = text;
                }
                measure(&findings)
            }));
            sleep(LOOK_INTERVAL).await;
        }
    };
    tokio::select! {
        () = signals.next() => Ok(()),
        failure = watch => failure,
    }
}

async fn start(bridge: &mut BridgeOptions) -> Outcome<Watcher> {
    let reader = bridge.reader().await?;
    let network = reader.network(reader.chain().latest().await?).await?;
    bridge.network.fall_back_on(&[], Some(NetworkId(network)));
    Ok(Watcher::new(bridge.network.lasting_client()?, reader))
}

fn conclude(findings: &Findings, output: Output) -> Outcome {
    output.print(&report(findings), describe(findings));
    if let Some(alarm) = findings.alarm() {
        return Err(Failure::new(Exit::Failed, "false_sheet", alarm));
    }
    if let Some(alarm) = findings.unseen() {
        return Err(Failure::new(Exit::Failed, "unseen_sheet", alarm));
    }
    let members = findings.members.iter();
    let silent =
        members.filter_map(|(url, word)| Some(format!("{url} does not vouch: {}", word.doubt()?)));
    let strangers = (!findings.knows_committee).then(|| NO_COMMITTEE.into());
    match Vec::from_iter(silent.chain(strangers)).join("\n") {
        doubts if doubts.is_empty() => Ok(()),
        doubts => Err(Failure::new(Exit::Failed, "not_vouched", doubts)),
    }
}

fn describe(findings: &Findings) -> String {
    let (number, all) = (findings.state.posted.number, findings.members.len());
    let vouching = findings.vouching();
    let calm =
        format!("balance sheet {number} adds up, and {vouching} of {all} members vouch for it");
    let text = match findings.alarm().or(findings.unseen()) {
        Some(alarm) => format!("ALARM: {alarm}"),
        None if findings.knows_committee => calm,
        None => format!("{calm}, but {NO_COMMITTEE}"),
    };
    if findings.state.is_frozen { format!("{text}. The bridge is frozen") } else { text }
}

fn report(findings: &Findings) -> serde_json::Value {
    json!({
        "sheet": findings.state.posted.number,
        "alarm": findings.alarm(),
        "unseen": findings.unseen(),
        "knows_committee": findings.knows_committee,
        "members": findings.members.len(),
        "vouching": findings.vouching(),
        "frozen": findings.state.is_frozen,
    })
}

fn measure(findings: &Findings) -> Vec<Gauge> {
    let Findings { block, state, terms, held, members, .. } = findings;
    let sheet_age = block.time.saturating_sub(state.posted.time);
    let block_age = (now().0 / 1000).saturating_sub(block.time);
    vec![
        (
            "false_sheet",
            "A sheet is false, by the chain or by a member",
            findings.alarm().is_some().into(),
        ),
        (
            "unseen_sheet",
            "Members run, and none has seen the latest sheet",
            findings.unseen().is_some().into(),
        ),
        (
            "knows_committee",
            "The members that were asked are those whom the bridge names",
            findings.knows_committee.into(),
        ),
        ("members", "The members that were asked", members.len() as f64),
        ("vouching_members", "Those who vouch for the latest sheet", findings.vouching() as f64),
        ("sheet", "The latest sheet's number", state.posted.number as f64),
        ("sheet_age_seconds", "Its age, by the chain's clock", sheet_age as f64),
        ("timeout_seconds", "The age at which anybody may freeze", terms.timeout.into()),
        ("block_age_seconds", "The age of the Ethereum node's latest block", block_age as f64),
        ("cap_used_ratio", "Its tokens, as a share of the cap", held.0 as f64 / terms.cap.0 as f64),
        ("frozen", "It is frozen", state.is_frozen.into()),
    ]
}
