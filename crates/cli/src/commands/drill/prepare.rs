//! `coppice drill prepare`

use std::num::NonZeroUsize;
use std::path::PathBuf;

use coppice_lab::drill::shares::Plan;
use coppice_lab::live::Stage;
use coppice_lab::live::cluster::{PASSWORD, Site};
use serde_json::json;

use super::options::PaceOptions;
use crate::failure::{Failure, Outcome};
use crate::options::ScenarioOptions;
use crate::output::Output;
use crate::runtime::block_on;

const EXAMPLE: &str = "\
Example:
  coppice drill prepare scenarios/scale.toml --hosts ash,elm,fir,oak,yew --shares 8 --out plan";

#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub(super) struct Arguments {
    #[command(flatten)]
    scenario: ScenarioOptions,
    #[command(flatten)]
    pace: PaceOptions,
    /// Where each coordinator serves clients; peers use the next port [default port: 7400]
    #[arg(long, value_name = "HOST[:PORT],...", value_delimiter = ',', required = true)]
    hosts: Vec<Site>,
    /// The host of each worker: the first coordinator's workers, then the second's, and so on. Their
    /// ports start at 7410 [default: their coordinators' hosts]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    worker_hosts: Vec<String>,
    /// Into how many shares the provers and rollups are dealt
    #[arg(long, value_name = "N", default_value = "1")]
    shares: NonZeroUsize,
    /// The directory to create
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub(super) fn run(arguments: &Arguments, output: Output) -> Outcome {
    let Arguments { hosts, shares, out, .. } = arguments;
    let scenario = arguments.scenario.scenario_to_drill(&[])?;
    let (directory, wanted, faults) = (out.display(), scenario.coordinators, scenario.faults.len());
    if hosts.len() != wanted {
        let advice = format!("the scenario has {wanted} coordinators; give --hosts one for each");
        return Err(Failure::bad_input("bad_hosts", advice));
    }
    let sites = with_workers(arguments, scenario.workers as usize)?;
    if out.exists() {
        let advice = format!("{directory} exists; choose another --out");
        return Err(Failure::bad_input("plan_exists", advice));
    }

    let stage = Stage::new(scenario, arguments.pace.pace());
    let rules = arguments.scenario.rules();
    block_on(async { Ok(Plan::prepare(out, &stage, rules, &sites, shares.get()).await?) })?;

    let (last_node, last_share) = (wanted - 1, shares.get() - 1);
    let text = format!(
        "Copy {directory} to every machine. Start each coordinator, N from 0 to {last_node}:\n  \
         coppice coordinator resume --config {directory}/node-N/node.toml\n  \
         COPPICE_PASSWORD={PASSWORD} coppice node --config {directory}/node-N/node.toml\n\
         Then each of its workers, if the scenario has any:\n  \
         coppice worker run --config {directory}/node-N/worker-W\n\
         Then each share, N from 0 to {last_share}:\n  \
         coppice drill share {directory} N --out N.history\n\
         Faults in the scenario, which are yours to inflict: {faults}"
    );
    output.print(&json!({ "directory": out, "shares": shares, "faults": faults }), text);
    Ok(())
}

/// The coordinators' sites, with so many workers `each`.
fn with_workers(
    Arguments { hosts, worker_hosts, .. }: &Arguments,
    each: usize,
) -> Outcome<Vec<Site>> {
    let wanted = hosts.len() * each;
    if ![0, wanted].contains(&worker_hosts.len()) {
        let advice = format!("the scenario has {wanted} workers; give --worker-hosts one for each");
        return Err(Failure::bad_input("bad_hosts", advice));
    }
    let (mut sites, mut worker_hosts) = (hosts.clone(), worker_hosts.iter().cloned());
    for (number, site) in sites.iter_mut().enumerate() {
        (0..each).for_each(|_| site.add_worker(number, worker_hosts.next()));
    }
    Ok(sites)
}
