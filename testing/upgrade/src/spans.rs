//! An upgraded network turns spans on by one amendment, while some of its users keep the previous release.

use anyhow::{Context, Result, ensure};
use coppice_client::Signer;
use coppice_lab::live::process::Process;
use coppice_market::{Amount, Instruction, LeaseOutcome, LeaseRecord};
use coppice_proof::{Address, BatchId, Sequence, StandIn};
use nix::sys::signal::Signal;

use crate::network::Node;
use crate::terminal::{Terminal, exit_of, wait_for};
use crate::trio::{SPEEDUP, Setup, signer};

const AMEND: &str = "rules set max_span_height=5 --keystore key.json";
const RUN_WORKER: &str = "worker run --config worker.toml";
const REGISTER: &str = "rollup register egret --system recursive-stand-in --depth 4 --window 1h";
const SUBMIT: &str = "batch submit --wait batch.txt --rollup";

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let Setup { founder: previous, latest, narrator, .. } = setup;
    // In milliseconds. The notice period is short, and no prover on a starved machine runs out of time.
    let rules = toml::toml! {
        speedup = SPEEDUP unbonding_delay = 2_000 lease_allowance = 60_000 offer_lifetime = 60_000
    };
    let (mut nodes, operator) = setup.launch(3, rules).await?;
    let init =
        format!("worker init oak --host 127.0.0.1 --port {} --config node.toml", setup.ports(3).0);
    nodes[0].terminal.run(previous, &init).await?;
    let home = nodes[0].terminal.home.join("oak");
    let oak = Terminal { home, ..setup.user("oak", &nodes)? };
    oak.shell("sed -i 's/^#ballast = true/ballast = false/' worker.toml").await?;
    let worker = oak.start(previous, RUN_WORKER).await?;
    let veteran = setup.user("veteran", &nodes)?;
    veteran.run(previous, "prover init --slots 8").await?;
    let _old_daemon = veteran.start(previous, "prover run").await?;
    operator.shell("seq 100 > batch.txt").await?;
    for line in ["wallet new", "wallet faucet", "rollup register heron --system example --depth 3"]
    {
        operator.run(previous, line).await?;
    }

    setup.install(&mut nodes).await?;
    setup.upgrade(&nodes).await?;
    ensure!(operator.run(latest, REGISTER).await.is_err(), "spans were on before the amendment");
    let _worker = amend(setup, &nodes, (&oak, worker)).await?;
    narrator.say("spans are on, and the worker of the previous release has had to be upgraded");

    operator.run(previous, &format!("{SUBMIT} heron")).await?;
    let address: Address = veteran.run(previous, "wallet address").await?.parse()?;
    let singles = wins(&nodes[0], "heron").await?;
    let is_veteran_s = |it: &LeaseRecord| (it.prover, it.height) == (address, 0);
    ensure!(singles.len() == 15 && singles.iter().all(is_veteran_s), "it won {singles:?}");

    let server = Terminal { backend: None, ..setup.user("server", &nodes)? };
    server.run(latest, "prover init --slots 8").await?;
    let mut daemon = server.start(latest, "prover run").await?;
    operator.run(latest, REGISTER).await?;
    operator.run(latest, &format!("{SUBMIT} egret")).await?;
    let spans = wins(&nodes[0], "egret").await?;
    ensure!(spans.iter().any(|it| it.height > 0), "no span won: {spans:?}");
    server.stop(&mut daemon).await?;
    for line in ["batch status egret/0", "batch proof egret/0", "ledger list", "audit --full"] {
        operator.run(previous, line).await?;
    }

    forge(setup, &nodes, &operator).await?;
    let refusal =
        operator.run(previous, "audit").await.err().context("it lacks the proof system")?;
    let said = refusal.to_string();
    ensure!(said.contains("upgrade this program") && !said.contains("audit_failed"), said);
    let audit = operator.run(latest, "audit --full --json").await?.replace(char::is_whitespace, "");
    ensure!(audit.contains(r#""rewards":46,"slashes":1"#), "the audit says {audit}");
    narrator.say("passed: a new daemon has won spans, an old one single jobs, and no audit errs");
    Ok(())
}

/// The first node has a `worker` of the previous release, so only the others can consent. Gives its successor.
async fn amend(
    Setup { founder: previous, latest, .. }: &Setup<'_>,
    nodes: &[Node],
    (oak, mut worker): (&Terminal, Process),
) -> Result<Process> {
    let has_workers = async |count: usize| {
        let has = async || Ok(nodes[0].status().await.filter(|it| it.workers.len() == count));
        wait_for(&format!("{count} linked workers"), has).await
    };
    has_workers(1).await?;
    for (program, gateway) in [(latest, 0), (latest, 1), (previous, 2)] {
        let line = format!("{AMEND} --rpc-url {}", nodes[gateway].terminal.urls);
        let refusal =
            nodes[0].terminal.run(program, &line).await.err().context("it has consented")?;
        let last_words = refusal.to_string();
        ensure!(last_words.contains("worker oak"), last_words);
    }
    ensure!(nodes[1].client.rulebook().await?.pledges.is_empty(), "a refused consent counts");
    nodes[1].terminal.run(latest, AMEND).await?;
    nodes[2].terminal.run(latest, &format!("{AMEND} --wait")).await?;

    let is_told = async || Ok(oak.log().contains("upgrade the worker").then_some(()));
    wait_for("the worker's refusal", is_told).await?;
    has_workers(0).await?;
    worker.signal(Signal::SIGKILL);
    exit_of(&mut worker).await?;
    let successor = oak.start(latest, RUN_WORKER).await?;
    has_workers(1).await.map(|_| successor)
}

/// The leases that won the first batch of a `rollup`.
async fn wins(node: &Node, rollup: &str) -> Result<Vec<LeaseRecord>> {
    let mut ended = node.client.leases(BatchId::new(rollup.parse()?, Sequence(0))).await?.ended;
    ended.retain(|it| matches!(it.outcome, LeaseOutcome::Won { .. }));
    Ok(ended)
}

/// Has a prover slashed for a forgery under the recursive stand-in.
async fn forge(setup: &Setup<'_>, nodes: &[Node], operator: &Terminal) -> Result<()> {
    let user = setup.user("forger", nodes)?;
    for line in ["wallet new", "wallet faucet"] {
        user.run(&setup.latest, line).await?;
    }
    let forger: Signer = signer(&user, &nodes[0])?;
    forger.order(Instruction::Stake(Amount(50_000_000))).await?;
    forger.announce(1, vec![StandIn::recursive_name()]).await?;
    operator.run(&setup.latest, "batch submit batch.txt --rollup egret").await?;
    let offered = async || {
        Ok(forger.client().prover(forger.account()).await?.and_then(|mut it| it.assignments.pop()))
    };
    let offer = wait_for("an offer", offered).await?;
    forger.claim(&offer).await?;
    let outcome = forger.deliver(&offer, "trust me".into()).await?;
    ensure!(matches!(outcome, LeaseOutcome::Forged { .. }), "junk was {outcome:?}");
    Ok(())
}
