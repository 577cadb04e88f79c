//! `coppice dev`, in a world small and quick enough for a test.

use std::fs;

use coppice_lab::live::cluster::PortBlock;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::user::{BAD_INPUT, Terminal, User, eventually, send};

const WORLD: &str = r#"
    duration = "1h"
    coordinators = 3
    work = { leaf = "40ms", merge = "20ms" }
    rollups = [{ name = "wren", every = "1h", transactions = 300, window = "10m", backlog_limit = 4 }]
    provers = [{ name = "honest", count = 12, stake = 10 }, { name = "forger", forge = 1.0 }]
"#;

fn start(user: &User, ports: &PortBlock, flags: &str) -> Terminal {
    user.write("world.toml", WORLD);
    user.start(&format!("coppice dev --scenario world.toml --port {} {flags}", ports.first()))
}

/// The id, parent and command line of every process that has not ended.
fn processes() -> Vec<(u32, u32, String)> {
    let read = |entry: fs::DirEntry| {
        let id = entry.file_name().to_str()?.parse().ok()?;
        let stat = fs::read_to_string(entry.path().join("stat")).ok()?;
        let mut fields = stat.rsplit_once(") ")?.1.split(' ');
        let (state, parent) = (fields.next()?, fields.next()?.parse().ok()?);
        let line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        // The first thread is a zombie while the others are still exiting, with the sockets open.
        let has_threads = fs::read_dir(entry.path().join("task")).ok()?.count() > 1;
        (state != "Z" || has_threads).then_some((id, parent, line))
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(read).collect()
}

fn children(dev: &Terminal, containing: &str) -> Vec<u32> {
    let own = processes().into_iter().filter(|(_, parent, _)| *parent == dev.id());
    own.filter(|(.., line)| line.contains(containing)).map(|(id, ..)| id).collect()
}

fn any_alive(ids: &[u32]) -> bool {
    processes().iter().any(|(id, ..)| ids.contains(id))
}

#[test]
fn a_newcomer_who_pastes_what_it_prints_gets_a_proof_and_earns() {
    let (host, mut newcomer, ports) = (User::new(), User::new(), PortBlock::reserve(6).unwrap());
    let mut dev = start(&host, &ports, "");
    let welcome = dev.read_until("Ctrl-C");
    dev.read_until("wren/0 FINAL");

    let mut prover = None;
    for line in welcome.iter().filter_map(|line| line.strip_prefix("  ")) {
        if let Some(urls) = line.strip_prefix("export COPPICE_RPC_URL=") {
            newcomer.export("COPPICE_RPC_URL", urls);
        } else if line.ends_with("prover run") {
            prover = Some(newcomer.start(line));
        } else if line.contains("rollup register") {
            // The default is minutes of work for so few provers.
            newcomer.run(&format!("{line} --leaf-work 40ms --merge-work 20ms"));
        } else {
            newcomer.run(line);
        }
    }
    assert!(prover.is_some() && newcomer.path("demo-0.proof").exists());
    let status = || newcomer.json("coppice prover status")["prover"].clone();
    eventually("the newcomer's prover is ready", || status()["standing"] == "ready");
    newcomer.run("coppice batch submit --wait transactions.txt");
    assert!(status()["tally"]["rewards"].as_u64() > Some(0));

    let slashes = newcomer.start("coppice ledger follow --from 0").read_until("slash for");
    let lease = slashes.last().unwrap().rsplit(' ').next().unwrap();
    assert!(newcomer.run(&format!("coppice ledger slash {lease}")).contains("forgery"));
    assert!(newcomer.run("coppice audit").contains("passed"));

    let started = children(&dev, "coppice");
    assert_eq!(started.len(), 4);
    assert_eq!(dev.stop(Signal::SIGINT), Some(0));
    assert!(!any_alive(&started));
    let mut files = fs::read_dir(host.path("")).unwrap().map(|file| file.unwrap().file_name());
    assert!(!files.any(|name| name.to_string_lossy().starts_with("coppice-dev")));
}

fn with_a_chain(user: &User, ports: &PortBlock, flags: &str) -> String {
    user.write("world.toml", WORLD);
    let port = ports.first();
    format!(
        "env PATH=$HOME/bin:$PATH coppice dev --chain --scenario world.toml --port {port} {flags}"
    )
}

#[test]
fn with_a_chain_a_batch_settles_and_a_newcomer_who_pastes_what_it_prints_claims_tokens() {
    let Some(host) = User::with_anvil() else { return };
    let (mut newcomer, ports) = (User::new(), PortBlock::reserve(7).unwrap());
    let line = with_a_chain(&host, &ports, "--data-dir kept");
    let mut dev = host.start(&line);
    let welcome = dev.read_until("Ctrl-C");
    dev.read_until("wren/0 settled in block");

    for line in welcome.iter().filter_map(|line| line.strip_prefix("  ")) {
        let exported = ["COPPICE_RPC_URL", "COPPICE_ETHEREUM_URL"]
            .into_iter()
            .find_map(|name| Some((name, line.strip_prefix(&format!("export {name}="))?)));
        if let Some((name, value)) = exported {
            newcomer.export(name, value);
        } else if line.contains("rollup register") {
            newcomer.run(&format!("{line} --leaf-work 40ms --merge-work 20ms"));
        } else if !line.ends_with("prover run") {
            newcomer.run(line);
        }
    }
    assert_eq!(newcomer.json("coppice wallet balance")["bridge"]["claimed"], 1_000_000);
    assert!(newcomer.run("coppice audit").contains("and with balance sheet"));
    dev.read_until("posted in block");

    let started = children(&dev, "");
    assert_eq!((started.len(), children(&dev, "anvil").len()), (5, 1));
    dev.stop(Signal::SIGKILL);
    eventually("the chain and the nodes follow their parent", || !any_alive(&started));
    for again in [&line, "coppice dev --data-dir kept"] {
        assert!(host.fails(again, BAD_INPUT, "bad_data_dir").contains("ended with its last run"));
    }
}

#[test]
fn it_says_how_to_get_anvil_and_refuses_any_chain_but_a_local_one() {
    let Some(host) = User::with_anvil() else { return };
    let ports = PortBlock::reserve(7).unwrap();
    let line = with_a_chain(&host, &ports, "--data-dir kept");
    let without = line.replace("$HOME/bin:$PATH", "$(dirname $(command -v coppice))");
    assert!(host.fails(&without, BAD_INPUT, "no_anvil").contains("getfoundry"));

    host.run("mv bin/anvil .");
    host.write("bin/anvil", "#!/bin/sh\nexec $HOME/anvil --chain-id 1 \"$@\"\n");
    host.run("chmod +x bin/anvil");
    let said = String::from_utf8(host.attempt(&line).stderr).unwrap();
    assert!(said.contains("keys are public") && said.contains("is on chain 1,"), "{said}");
    assert!(!host.path("kept").exists());
}

#[test]
fn a_kept_network_survives_sigkill_and_a_move_and_leaves_no_process() {
    let (mut user, ports) = (User::new(), PortBlock::reserve(6).unwrap());
    let mut dev = start(&user, &ports, "--data-dir kept --json");
    let ready: Value = serde_json::from_str(&dev.read_until("ready")[0]).unwrap();
    user.export("COPPICE_RPC_URL", ready["rpc_urls"][0].as_str().unwrap());
    user.run("coppice wallet new && coppice wallet faucet");
    dev.read_until(r#""change":"Final""#);
    user.run("coppice batch proof wren/0 --out before.proof");
    user.fails("coppice dev --data-dir kept", BAD_INPUT, "port_taken");

    let started = children(&dev, "coppice");
    dev.stop(Signal::SIGKILL);
    eventually("the children follow their parent", || !any_alive(&started));

    user.fails("coppice dev --data-dir kept --port 9", BAD_INPUT, "bad_data_dir");
    user.fails("coppice dev --data-dir .", BAD_INPUT, "bad_data_dir");
    user.fails("coppice dev --data-dir kept --chain", BAD_INPUT, "bad_data_dir");
    user.run("cp -r kept moved && rm -r kept");
    let dev = user.start("coppice dev --data-dir moved");
    dev.read_until("wren/1 FINAL");

    send(children(&dev, "node-0")[0], Signal::SIGKILL);
    dev.read_until("starting it again");
    user.run("coppice batch proof wren/0 --out after.proof && cmp before.proof after.proof");
    assert_eq!(user.json("coppice wallet balance")["balance"], 100_000_000);
}
