//! `coppice dev`

use std::path::PathBuf;
use std::time::SystemTime;

use coppice_backend::Greeting;
use coppice_lab::dev::{self, DevNetwork, News, Options, Pulse, SetupError};
use coppice_lab::live::chain::SECONDS_PER_BLOCK;
use coppice_market::BatchChange;
use coppice_protocol::RpcUrl;
use serde_json::json;

use super::batch;
use crate::failure::{Failure, Outcome};
use crate::options::BackendOptions;
use crate::output::Output;
use crate::runtime::{StopSignals, this_program};
use crate::shell;

const EXAMPLES: &str = "\
Five coordinators and 600 provers, some of whom stall, vanish or forge, prove the batches of three
rollups. Other commands find this network without any flag. Ctrl-C stops every process.

Examples:
  coppice dev
  coppice dev --chain                     with a local Ethereum: real deposits, and batches that settle
  coppice dev --data-dir .coppice/dev     keep the network, and carry on with it next time
  coppice dev --backend NAME=PROGRAM      add a real proof system, and three provers that run it
  coppice dev --port 8400                 use ports 8400 to 8409";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Keep the network here between runs [default: a temporary directory, deleted at the end]
    #[arg(long, env = "COPPICE_DEV_DATA_DIR", value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The first of ten consecutive ports on 127.0.0.1 [default: 7400]
    #[arg(long, env = "COPPICE_DEV_PORT", value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Play this scenario's coordinators, rollups and provers instead
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Also run anvil, on the next port. The money is then a token, and the rollups settle there
    #[arg(long)]
    chain: bool,
    #[command(flatten)]
    backends: BackendOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { data_dir, port, scenario, chain, backends } = arguments;
    let greetings = backends.greetings()?;
    let backends = backends.with_greetings(&greetings)?;
    let (program, mut signals) = (this_program()?, StopSignals::listen()?);
    // A signal waits for the founding, which is brief, so that it never leaves half a network.
    let options = Options { data_dir, port, scenario, backends, has_chain: chain };
    let network = DevNetwork::set_up(&program, options).await?;
    let tell = |network: &DevNetwork, news| show(network, &greetings, &news, output);
    tokio::select! {
        breakdown = network.run(&program, tell) => {
            return Err(breakdown.into());
        }
        () = signals.next() => {}
    }
    output.print_event(&json!({ "event": "stopped" }), "\nEvery process has stopped.");
    Ok(())
}

fn show(network: &DevNetwork, backends: &[Greeting], news: &News, output: Output) {
    let line = match news {
        News::Ready { provers, rollups } => {
            let rollups: Vec<_> = rollups.iter().map(|name| name.as_str()).collect();
            return welcome(network, backends, *provers, &rollups, output);
        }
        News::Batch(event) if event.change == BatchChange::Final => {
            format!("{}; its proof checks", batch::describe(event))
        }
        News::Batch(event) => batch::describe(event),
        News::Settled { rollup, sequence, block } => {
            format!("{rollup}/{sequence} settled in block {block}")
        }
        News::Posted { sheet, block } => format!("balance sheet {sheet} posted in block {block}"),
        News::Pulse(pulse) => describe(pulse),
        News::Restarting { reason, .. } => format!("{reason}; starting it again in a moment"),
    };
    let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    output.print_event(news, format!("{}  {line}", &now["2000-01-01T".len()..]));
}

fn describe(Pulse { headroom, jobs, slashed, latest_slash }: &Pulse) -> String {
    let fleet = format!(
        "  fleet: {} of {} slots busy, {jobs} jobs paid",
        headroom.busy_slots, headroom.slots
    );
    match latest_slash {
        Some(lease) => format!("{fleet}, {slashed} slashed (latest: {lease})"),
        None => fleet,
    }
}

fn welcome(
    network: &DevNetwork,
    backends: &[Greeting],
    provers: usize,
    rollups: &[&str],
    output: Output,
) {
    let (genesis, directory) = (network.genesis(), network.directory().display().to_string());
    let (urls, members) = (genesis.urls(), genesis.coordinators.iter());
    let explorer = RpcUrl::of(&genesis.coordinators[0]).explorer();
    let export = if members.map(|it| &it.rpc_url).eq(&dev::default_urls()) {
        String::new()
    } else {
        format!("  export COPPICE_RPC_URL={}\n", urls.join(","))
    };
    let ethereum_url = network.ethereum_url();
    let (funding, leaving) = money(ethereum_url.as_deref());
    let text = format!(
        "\
Coppice is running {coordinators} coordinators and {provers} provers for {names}.
The first coordinator is at {first}, and the logs are in {directory}.

Watch it all in a browser: {explorer}

In another terminal, make a wallet and fund it:
{export}  export COPPICE_PASSWORD=play-money
{funding}

Prove a batch of your own, with a transaction on each line:
  {coppice} rollup register demo
  seq 1000 > transactions.txt
  {coppice} batch submit --wait transactions.txt
{real_proofs}
Or join as a prover, and earn:
  {coppice} stake deposit
  {coppice} prover run
{leaving}
`{coppice} ledger slash LEASE` shows the evidence for any slash below.
Ctrl-C stops everything. Meanwhile, here is what happens:",
        coordinators = urls.len(),
        names = rollups.join(", "),
        first = urls[0],
        real_proofs = backends.iter().map(|it| how_to_use(network, it)).collect::<String>(),
        coppice = shell::program(),
    );
    let data = json!({
        "event": "ready", "network": genesis.id(), "rpc_urls": urls, "directory": directory,
        "provers": provers, "rollups": rollups, "explorer": explorer, "ethereum_url": ethereum_url,
    });
    output.print_event(&data, text);
}

/// How a newcomer gets money, and how it takes that away.
fn money(ethereum_url: Option<&str>) -> (String, String) {
    let coppice = shell::program();
    let Some(url) = ethereum_url else {
        return (format!("  {coppice} wallet new\n  {coppice} wallet faucet"), String::new());
    };
    let funding = format!(
        "  export COPPICE_ETHEREUM_URL={url}
  {coppice} wallet new
  {coppice} bridge test-token
  {coppice} wallet deposit 100000000"
    );
    let leaving = format!(
        "
Take money out as tokens. This chain's clock runs {SECONDS_PER_BLOCK} times as fast, so the wait is about a minute:
  {coppice} wallet cash-out 1000000
  {coppice} wallet claim --wait
"
    );
    (funding, leaving)
}

fn how_to_use(network: &DevNetwork, greeting: &Greeting) -> String {
    let system = greeting.name;
    let (coppice, name) = (shell::program(), shell::quote(system));
    let backend = shell::quote(format!("{system}={}", network.programs()[&system]));
    let (how, terms, plan) = match greeting.takes_plans {
        true => (
            "given your PROGRAM and a PLAN, as in docs/guides/programs.md",
            format!("--program PROGRAM --backend {backend}"),
            " --plan PLAN",
        ),
        false => ("in a small tree", "--depth 2".into(), ""),
    };
    let prover = match network.has_provers_for(system) {
        true => String::new(),
        false => format!(
            "
The scenario has NO PROVER for {system}. Give some of its provers `system = \"{system}\"`, or run one:
  {coppice} prover run --stake 10000000 --backend {backend} &
"
        ),
    };
    format!(
        "{prover}
Prove it with {system}, {how}:
  {coppice} rollup register {name} --system {name} {terms}
  {coppice} batch submit --rollup {name}{plan} --wait transactions.txt --backend {backend}
"
    )
}

impl From<SetupError> for Failure {
    fn from(error: SetupError) -> Self {
        let code = match error {
            SetupError::Port(..) => "port_taken",
            SetupError::NoAnvil(_) => "no_anvil",
            SetupError::Scenario(_) => "bad_scenario",
            SetupError::ForeignDirectory(_)
            | SetupError::OtherBackends
            | SetupError::Changed(_)
            | SetupError::ChainHasEnded(_)
            | SetupError::HasNoChain
            | SetupError::Disk(_) => "bad_data_dir",
            SetupError::Cluster(error) => return error.into(),
        };
        Self::bad_input(code, error)
    }
}
