//! A network from before spans turns them on by one amendment, while its users keep the previous release.

use anyhow::{Result, ensure};
use coppice_client::Signer;
use coppice_market::{Amount, Instruction, LeaseOutcome, LeaseRecord};
use coppice_proof::{BatchId, Sequence, StandIn};

use crate::case::PREVIOUS;
use crate::network::Node;
use crate::terminal::{Terminal, wait_for};
use crate::trio::{SPEEDUP, Setup, signer};

const AMEND: &str = "rules set max_span_height=5 --keystore key.json";
const REGISTER: &str = "rollup register egret --system recursive-stand-in --depth 4 --window 1h";
const SUBMIT: &str = "batch submit --wait batch.txt --rollup";

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let Setup { founder, latest, narrator, .. } = setup;
    let previous = &setup.options.program(PREVIOUS);
    // In milliseconds. The notice period is short, and no prover on a starved machine runs out of time.
    let rules = toml::toml! {
        speedup = SPEEDUP unbonding_delay = 2_000 lease_allowance = 60_000 offer_lifetime = 60_000
    };
    let (mut nodes, operator) = setup.launch(3, rules).await?;
    operator.shell("seq 100 > batch.txt").await?;
    for line in ["wallet new", "wallet faucet", "rollup register heron --system example --depth 3"]
    {
        operator.run(founder, line).await?;
    }
    setup.install(&mut nodes).await?;
    setup.upgrade(&nodes).await?;
    let _worker = setup.add_worker(&nodes, previous).await?;
    ensure!(operator.run(latest, REGISTER).await.is_err(), "spans were on before the amendment");
    nodes[0].terminal.run(latest, AMEND).await?;
    nodes[1].terminal.run(latest, &format!("{AMEND} --wait")).await?;

    let veteran = setup.user("veteran", &nodes)?;
    veteran.run(previous, "prover init --slots 8").await?;
    let mut daemon = veteran.start(previous, "prover run").await?;
    operator.run(previous, &format!("{SUBMIT} heron")).await?;
    let singles = wins(&nodes[0], "heron").await?;
    veteran.stop(&mut daemon).await?;
    let server = Terminal { backend: None, ..setup.user("server", &nodes)? };
    server.run(latest, "prover init --slots 8").await?;
    let mut daemon = server.start(latest, "prover run").await?;
    operator.run(latest, REGISTER).await?;
    operator.run(latest, &format!("{SUBMIT} egret")).await?;
    let spans = wins(&nodes[0], "egret").await?;
    ensure!(!singles.is_empty() && spans.iter().any(|it| it.height > 0), "no span won: {spans:?}");
    server.stop(&mut daemon).await?;
    for line in ["batch status egret/0", "batch proof egret/0", "ledger list"] {
        operator.run(previous, line).await?;
    }

    forge(setup, &nodes, &operator).await?;
    for program in [previous, latest] {
        let audit = operator.run(program, "audit --full --json").await?;
        let audit = audit.replace(char::is_whitespace, "");
        ensure!(audit.contains(r#""rewards":46,"slashes":1"#), "the audit says {audit}");
    }
    narrator.say("passed: a span has been won, and no audit errs");
    Ok(())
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
