//! The two ways in which a bridged network ends. In neither is anybody paid twice.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_client::{Client, Signer};
use coppice_ethereum::{Poster, deposit_each, mint};
use coppice_market::{Amount, DEAD_ADDRESS, Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::{Key, SignedRequest};
use futures::future::join_all;
use futures::{StreamExt, stream};
use nix::sys::signal::Signal;

use super::network::{Bridged, address};
use crate::user::{User, eventually};

const SIZE: u16 = 5;
const DEPOSIT: u64 = 60_000_000;
const PROVERS: u64 = 600;

/// Puts every node's backup on a machine that has rebooted, where the operators run this line first.
fn restore(network: &mut Bridged, line: &str, flags: &str) {
    network.nodes.clear();
    let founder = &network.site.founder;
    founder.run("rm -r node-?/ && cp -a backup/* .");
    coppice_coordinator::sweep_watermarks();
    founder.run(line);
    (0..SIZE).for_each(|node| network.start_node(node, &format!("--watermark false {flags}")));
}

/// How many of the nodes acknowledge this `order`, to a client that has no notes and believes any one.
fn acknowledgements(network: &Bridged, order: &SignedRequest, patience: Duration) -> usize {
    let send = async |url: &str| {
        let client = Client::builder([url]).trusting_one().patience(patience).build().unwrap();
        client.send(order).await.is_ok()
    };
    network.wait(join_all(network.urls().split(',').map(send))).into_iter().filter(|&it| it).count()
}

/// Lets the bridge time out, and has a stranger who knows of no coordinator pay everybody.
fn escape(network: &Bridged) {
    let mut stranger = User::new();
    stranger.export("COPPICE_ETHEREUM_URL", &network.site.chain.url().to_string());
    stranger.run("coppice wallet new");
    network.wait(network.site.chain.fund(address(&stranger))).unwrap();
    let chain = &network.site.chain;
    network
        .wait(chain.request("anvil_removeBlockTimestampInterval", serde_json::json!([])))
        .unwrap();
    network.wait(chain.skip(Duration::from_hours(60 * 24))).unwrap();
    let bridge = format!("--bridge {}", network.bridge.contract().address);
    stranger.run(&format!(
        "coppice bridge freeze --for-good {bridge} && coppice bridge escape --all {bridge}"
    ));
    let balances = || network.tokens(address(&stranger));
    assert_eq!((network.reserve(), balances()), (0, 0));
}

#[test]
fn five_coordinators_restored_from_before_a_sheet_acknowledge_no_write() {
    const RESUME: &str = "for n in node-?/; do coppice coordinator resume --config $n; done";
    // The nodes that stopped last have the newest data. The command refuses it if it can read the chain.
    const ROLLBACK: &str = "for n in 4 3 2 1 0 4 3 2 1 0; do \
        sed '/^ethereum/d' node-$n/node.toml > node-$n/offline.toml; \
        coppice coordinator rollback rollback.toml --config node-$n/offline.toml --allow-incomplete \
        || exit 1; done; \
        test $(ls node-?/anchor.generation.toml | wc -l) = 5";
    let Some(mut network) = Bridged::start(SIZE) else { return };
    let spender = network.depositor(DEPOSIT);
    let (owner, tokens) = (address(&spender), network.tokens(address(&spender)));
    let instruction = Instruction::CashOut { to: Address([9; 20]), amount: Amount(DEPOSIT) };
    let (key, id) = (Bridged::key(&spender), network.genesis.id());
    let again = SignedRequest::new(&key, id, owner, Order { nonce: 0, id: None, instruction });

    network.relay = None;
    network.nodes.values_mut().for_each(|node| _ = node.stop(Signal::SIGTERM));
    network.site.founder.run("mkdir backup && cp -a node-?/ backup/");
    // No sheet has been posted since, so the contract has nothing against this restore.
    restore(&mut network, RESUME, "");
    spender.run("coppice status --wait && coppice wallet cash-out");
    network.start_relay();
    spender.run("coppice wallet claim --wait");
    assert_eq!((network.tokens(owner), network.reserve()), (tokens + DEPOSIT, 0));

    for (line, flags) in [(RESUME, ""), ("true", "--trust-disk"), (ROLLBACK, "")] {
        restore(&mut network, line, flags);
        let client = network.client();
        eventually("every node says that the contract bars it", || {
            assert_eq!(acknowledgements(&network, &again, Duration::from_millis(300)), 0, "{line}");
            let statuses = network.wait(client.node_statuses());
            let reasons = statuses.into_iter().filter_map(|(_, it)| it.ok()?.ethereum);
            reasons.filter(|it| it.contains("--trust-disk")).count() == usize::from(SIZE)
        });
        assert_eq!(acknowledgements(&network, &again, Duration::from_secs(5)), 0, "{line} {flags}");
        let status =
            String::from_utf8(spender.attempt("coppice status --timeout 2s").stdout).unwrap();
        assert_eq!(status.matches("not ready").count(), usize::from(SIZE), "{status}");
    }
    escape(&network);
    assert_eq!((network.tokens(owner), network.tokens(Address([9; 20]))), (tokens + DEPOSIT, 0));
}

/// Each has its own amount, has staked a million, and every third is unbonding. Gives what each deposited.
fn six_hundred_provers(network: &Bridged) -> BTreeMap<Address, u64> {
    let keys = Vec::from_iter((0..PROVERS).map(|it| (Key::random(), 2_000_000 + it)));
    let credits = Vec::from_iter(keys.iter().map(|(key, it)| (key.address(), Amount(*it))));
    let (client, chain, contract) =
        (network.client(), &network.site.chain, network.bridge.contract());
    network.wait(async {
        let mut poster = Poster::new(chain.chain(), chain.key(0).await.unwrap());
        let (sender, plenty) = (poster.sender(), u128::from(contract.unit) << 32);
        mint(&mut poster, contract.token, sender, plenty).await.unwrap();
        deposit_each(&mut poster, &network.bridge, &credits).await.unwrap();
        let last = credits.last().unwrap();
        let is_credited =
            async || (client.account(last.0).await.ok()?.balance == last.1).then_some(());
        coppice_testbed::eventually("the last credit", is_credited).await;
        let stake = async |(key, amount): (Key, u64)| {
            let prover = Signer::new(client.clone(), key);
            prover.order(Instruction::Stake(Amount(1_000_000))).await.unwrap();
            if amount % 3 == 0 {
                prover.order(Instruction::Unbond(Amount(400_000))).await.unwrap();
            }
        };
        stream::iter(keys).for_each_concurrent(16, stake).await;
    });
    credits.into_iter().map(|(owner, amount)| (owner, amount.0)).collect()
}

#[test]
fn with_every_coordinator_destroyed_six_hundred_provers_escape_and_the_bridge_holds_nothing() {
    let Some(mut network) = Bridged::start(SIZE) else { return };
    let mut due = six_hundred_provers(&network);
    let [operator, earner] = [(); 2].map(|()| network.depositor(DEPOSIT));
    let latecomer = network.holder();
    operator.run("coppice rollup register kestrel --depth 2 && seq 9 > batch.txt");
    let mut daemon = earner.start("coppice prover run --stake 9000000 --slots 2");
    operator.run("coppice batch submit --wait batch.txt");
    assert_eq!(daemon.stop(Signal::SIGTERM), Some(0));
    // This batch's fee stays in escrow. One cash-out is claimed, and one is not.
    operator.run("coppice batch submit batch.txt && coppice wallet cash-out 500");
    earner.run("coppice wallet cash-out 300 && coppice wallet claim --wait");

    let client = network.client();
    let supply = network.wait(client.market()).unwrap().supply;
    assert!(supply.escrowed > Amount::ZERO);
    for (user, besides) in [(&operator, supply.escrowed.0 + 500), (&earner, 0), (&latecomer, 0)] {
        let view = network.wait(client.account(address(user))).unwrap();
        due.insert(
            address(user),
            network.tokens(address(user)) + (view.balance + view.stake).0 + besides,
        );
    }
    due.insert(DEAD_ADDRESS, supply.burnt.0);
    eventually("a posted sheet has the whole ledger", || {
        network.wait(client.bridge()).unwrap().unwrap().settled.entry_count == supply.next_serial
    });

    network.relay = None;
    network.nodes.clear();
    network.site.founder.run("rm -r node-* genesis.toml");
    // Nobody reads this deposit, so it is refunded.
    network.wait(async {
        let mut poster = Poster::new(network.site.chain.chain(), Bridged::key(&latecomer));
        let credit = [(address(&latecomer), Amount(777))];
        deposit_each(&mut poster, &network.bridge, &credit).await.unwrap();
    });
    escape(&network);
    for (owner, amount) in due {
        assert_eq!(network.tokens(owner), amount, "{owner}");
    }
}
