//! `coppice genesis new`

use std::path::PathBuf;
use std::time::Instant;

use coppice_market::{Amount, BridgeContract, Policy};
use coppice_proof::{Address, SystemName, calibrate};
use coppice_protocol::{GenesisFile, Member};
use serde_json::json;

use super::annotations::annotated;
use super::bridge::BridgeOptions;
use crate::failure::Outcome;
use crate::files;
use crate::options::{BackendOptions, parse_card};
use crate::output::Output;

const EXAMPLES: &str = "\
The file lists every rule of the market. Edit it before founding, and never afterwards.
Each --backend is run once, to pin the identity of its proof system.

Examples:
  coppice genesis new --name solo --faucet 100000000 \\
    --coordinator \"$(coppice wallet address),127.0.0.1:7400,127.0.0.1:7500\"
  coppice genesis new --name real --token 0x5aAe.. --deployer 0xfB69.. --coordinator CARD ..";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// What people will call the network
    #[arg(long)]
    name: String,
    /// A coordinator's card: its key's address, where clients reach it, and where its peers do.
    /// Repeat it for each; an odd number is best
    #[arg(long, required = true, value_name = "ADDRESS,HOST:PORT,HOST:PORT")]
    #[arg(value_parser = parse_card)]
    coordinator: Vec<Member>,
    /// An opening balance; may be repeated
    #[arg(long, value_name = "ADDRESS=AMOUNT", value_parser = parse_balance)]
    fund: Vec<(Address, Amount)>,
    /// Switch on a faucet that tops any balance up to this amount
    #[arg(long, value_name = "AMOUNT")]
    faucet: Option<Amount>,
    /// When a job goes to more than one prover: race, timeout or duplicate
    #[arg(long, default_value_t)]
    policy: Policy,
    /// Make a second of work cost a second of this machine's CPU, instead of next to none
    #[arg(long)]
    burn: bool,
    /// How many old disks to allow for at once. For each one fewer, a network whose machines have
    /// rebooted resumes without one more member. If more are old, acknowledged writes may be lost
    /// [default: any minority]
    #[arg(long, value_name = "COUNT")]
    old_disks: Option<u8>,
    /// What a proof system's declared work counts as, in millionths, if its provers are far faster than
    /// that: 10000 for GPUs that take a hundredth of the time. May be repeated [default: 1000000]
    #[arg(long, value_name = "SYSTEM=MILLIONTHS", value_parser = parse_work_scale)]
    work_scale: Vec<(SystemName, u64)>,
    /// The file to write
    #[arg(long, short, value_name = "FILE", default_value = "genesis.toml")]
    out: PathBuf,
    #[command(flatten)]
    backends: BackendOptions,
    #[command(flatten)]
    bridge: BridgeOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let mut genesis = GenesisFile::new(arguments.name, arguments.coordinator);
    genesis.faucet = arguments.faucet;
    genesis.old_disks = arguments.old_disks;
    genesis.balances.extend(arguments.fund);
    genesis.rules.policy = arguments.policy;
    genesis.rules.work_scale.extend(arguments.work_scale);
    genesis.backends.extend(arguments.backends.greetings()?.iter().map(|it| (it.name, it.pin)));
    if arguments.burn {
        let start = Instant::now();
        genesis.stand_in.hashes_per_second = calibrate(|| start.elapsed());
    }
    arguments.bridge.apply(&mut genesis).await?;
    genesis.validate()?;

    // A network cannot start again without its genesis file, so one is never overwritten.
    let path = arguments.out;
    files::create(&path, &annotated(&genesis))?;

    let (id, file) = (genesis.id(), path.display());
    let next = "Give every coordinator a copy, to run `coppice genesis found` with.";
    let next = match genesis.bridge {
        Some(BridgeContract { unit, .. }) => format!(
            "One unit of its money is {unit} of the token's smallest units. Fit the file's prices to that.\n\
             Then have the deployer run `coppice bridge deploy`, before any other transaction.\n{next}"
        ),
        None => next.into(),
    };
    let urls = genesis.urls();
    let clients = format!("Clients will use:\n  export COPPICE_RPC_URL={}", urls.join(","));
    let text = format!("Wrote {file}, for network {id}.\n{next}\n{clients}");
    output.print(&json!({ "network": id, "file": file.to_string(), "rpc_urls": urls }), text);
    Ok(())
}

fn parse_work_scale(text: &str) -> Result<(SystemName, u64), String> {
    let usage = "give a proof system, an equals sign and a whole number of millionths";
    let (system, scale) = text.split_once('=').ok_or(usage)?;
    Ok((system.parse().map_err(|error| format!("{error}"))?, scale.parse().or(Err(usage))?))
}

fn parse_balance(text: &str) -> Result<(Address, Amount), String> {
    let usage = "give an address, an equals sign and a whole number";
    let (address, amount) = text.split_once('=').ok_or(usage)?;
    Ok((address.parse().map_err(|error| format!("{error}"))?, amount.parse().or(Err(usage))?))
}
