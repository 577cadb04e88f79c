//! One prover's tokens, from its wallet and back.

use coppice_market::{LeaseOutcome, Reason};
use coppice_proof::StandIn;
use coppice_protocol::LedgerQuery;
use nix::sys::signal::Signal;
use serde_json::json;

use super::network::{Bridged, ORDER_FEE, address, number};
use crate::user::{REFUSED, User, eventually};

const DEPOSIT: u64 = 9_000_000;
const STAKE: u64 = 5_000_000;
const PART: u64 = 700_000;

/// Takes one job, and delivers junk for it. Gives what that cost.
fn forge(network: &Bridged, prover: &User) -> u64 {
    let forger = network.signer(prover);
    network.wait(async {
        forger.announce(1, vec![StandIn::recursive_name()]).await.unwrap();
        let machine = async || forger.client().machine(forger.machine()).await.ok()?;
        let offer = async || machine().await?.assignments.pop();
        let offer = coppice_testbed::eventually("an offer", offer).await;
        forger.announce(0, vec![StandIn::recursive_name()]).await.unwrap();
        forger.claim(&offer).await.unwrap().unwrap();
        match forger.deliver(&offer, "junk".into()).await.unwrap() {
            LeaseOutcome::Forged { slashed } => slashed.0,
            outcome => panic!("{outcome}"),
        }
    })
}

fn in_transit(user: &User) -> [u64; 4] {
    let bridge = user.json("coppice wallet balance")["bridge"].take();
    ["arriving", "waiting", "claimable", "claimed"].map(|it| number(&bridge[it]))
}

#[test]
fn tokens_are_deposited_staked_earned_slashed_cashed_out_and_claimed() {
    let Some(mut network) = Bridged::start(3) else { return };
    let (operator, prover) = (network.depositor(DEPOSIT), network.depositor(DEPOSIT));
    let (owner, tokens) = (address(&prover), network.tokens(address(&prover)));
    assert_eq!(network.reserve(), 2 * DEPOSIT);
    prover.fails("coppice wallet faucet", REFUSED, "no_faucet");

    operator.run("coppice rollup register kestrel --depth 0 && seq 9 > batch.txt");
    let mut daemon = prover.start(&format!("coppice prover run --stake {STAKE} --slots 1"));
    operator.run("coppice batch submit --wait batch.txt");
    assert_eq!(daemon.stop(Signal::SIGTERM), Some(0));
    operator.run("coppice batch submit batch.txt");
    let slashed = forge(&network, &prover);
    let ledger = network.wait(network.client().ledger(LedgerQuery::default())).unwrap().entries;
    let reward = ledger.iter().find(|it| matches!(it.reason, Reason::Reward(_))).unwrap().amount.0;
    assert!(slashed > 0 && reward > 0);

    // With no relay, no sheet has the cash-out.
    network.relay = None;
    prover.fails(&format!("coppice wallet cash-out {DEPOSIT}"), REFUSED, "insufficient_funds");
    prover.run(&format!("coppice wallet cash-out {PART}"));
    assert_eq!((in_transit(&prover), network.tokens(owner)), ([0, PART, 0, 0], tokens));
    eventually("a sheet is pending", || prover.run("coppice status").contains("has been pending"));
    network.start_relay();
    eventually("it can be claimed", || in_transit(&prover) == [0, 0, PART, 0]);
    prover.run("coppice wallet claim");
    assert_eq!((in_transit(&prover), network.tokens(owner)), ([0, 0, 0, PART], tokens + PART));

    prover.run("coppice stake unbond && coppice stake withdraw --wait && coppice wallet cash-out");
    prover.run("coppice wallet claim --wait");
    let all = DEPOSIT + reward - slashed - ORDER_FEE;
    assert!(prover.run("coppice wallet claim").contains("nothing to claim"));
    assert_eq!((network.tokens(owner), network.reserve()), (tokens + all, 2 * DEPOSIT - all));

    let audit = operator.json("coppice audit");
    let counts = ["deposits", "rewards", "slashes"].map(|it| number(&audit[it]));
    assert_eq!((counts, number(&audit["supply"]["cashed_out"])), ([2, 1, 1], all));
    assert!(number(&audit["balance_sheet"]) >= 2);
    let status = operator.run("coppice status");
    assert!(status.contains(&format!("+ {all} cashed out")) && status.contains("is posted, and"));
    assert_eq!(status.matches(" behind").count(), 3, "{status}");

    // Only one coordinator's Ethereum node works, so a new deposit stays on its way.
    for node in [0, 1] {
        network.nodes.remove(&node).unwrap().stop(Signal::SIGTERM);
        let away = format!("s|^ethereum = .*|ethereum = \"{}\"|", network.site.dead_url());
        network.site.founder.run(&format!("sed -i '{away}' node-{node}/node.toml"));
        network.start_node(node, "");
    }
    operator.run("coppice status --wait");
    assert!(prover.run("coppice wallet deposit 1234 --timeout 15s").contains("yet to credit"));
    assert_eq!(in_transit(&prover), [1_234, 0, 0, all]);
    assert_eq!(prover.json("coppice wallet balance")["balance"], json!(0));
    let is_reported = || operator.run("coppice status").matches("does not answer").count() == 2;
    eventually("both nodes say what is wrong", is_reported);
}
