//! A real network's certificates are taken to a local anvil, by `rollup settle` and by hand.

use std::thread;

use coppice_ethereum::LocalChain;
use coppice_lab::live::cluster::PortBlock;
use coppice_testbed::{BadProvider, CONTRACT_TOOLS as TOOLS, Habits};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::network::Network;
use crate::restored::replace_founder;
use crate::user::{BAD_INPUT, REFUSED, UNREACHABLE, User, eventually};

/// The first of anvil's test accounts, for which it signs.
const SETTLER: &str = "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266";
const MOST_GAS: u64 = 75_000;

/// A chain on loopback.
struct Anvil {
    chain: LocalChain,
    runtime: Runtime,
}

impl Anvil {
    fn start() -> Option<Self> {
        let runtime = Runtime::new().unwrap();
        Some(Self { chain: runtime.block_on(coppice_testbed::anvil())?, runtime })
    }

    /// Lets a `user`'s commands and tools reach it.
    fn admit(&self, mut user: User) -> User {
        let url = String::from(self.chain.url().clone());
        user.export("COPPICE_ETHEREUM_URL", &url);
        user.export("ETH_RPC_URL", &url);
        user.export("ETH_FROM", SETTLER);
        user
    }

    fn fund(&self, user: &User) {
        let address = user.run("coppice wallet address").parse().unwrap();
        self.runtime.block_on(self.chain.fund(address)).unwrap();
    }

    fn request(&self, method: &'static str, parameters: Value) -> Value {
        self.runtime.block_on(self.chain.request(method, parameters)).unwrap()
    }

    /// The numbers of the batches that a `contract` has settled, in the order of its logs.
    fn settled(&self, contract: &str) -> Vec<u64> {
        let logs =
            self.request("eth_getLogs", json!([{ "address": contract, "fromBlock": "0x0" }]));
        logs.as_array().unwrap().iter().map(|it| number(&it["topics"][1])).collect()
    }
}

fn number(hexadecimal: &Value) -> u64 {
    u64::from_str_radix(&hexadecimal.as_str().unwrap()[2..], 16).unwrap()
}

/// Someone with ether, a file of transactions and a registered rollup.
fn operator(anvil: &Anvil, network: &Network, rollup: &str) -> User {
    let operator = anvil.admit(network.newcomer());
    anvil.fund(&operator);
    operator.run(&format!(
        "coppice rollup register {rollup} --depth 0 --leaf-work 10ms && seq 3 > batch.txt"
    ));
    operator
}

fn contract_of(operator: &User, arguments: &str) -> String {
    operator.json(&format!("coppice rollup deploy {arguments}"))["contract"]
        .as_str()
        .unwrap()
        .into()
}

fn deploy(settler: &User, contract: &str, arguments: &str) -> String {
    let create = format!("{TOOLS}/forge create --unlocked --broadcast {contract}");
    let said = settler.run(&format!("{create} --constructor-args {arguments}"));
    said.lines().find_map(|line| line.strip_prefix("Deployed to: ")).unwrap().into()
}

/// The contract of the rollup whose first `certificate` this is, but on the `network` with this id.
fn deploy_rollup(settler: &User, certificate: &Value, network: &str) -> String {
    let field = |name: &str| certificate[name].as_str().unwrap();
    let members = certificate["members"].to_string().replace('"', "");
    let roster = deploy(settler, "Roster", &format!("{network} '{members}' {SETTLER} 86400"));
    let [system, settings, start] = ["system", "settings", "state_before"].map(field);
    deploy(settler, "Rollup", &format!("{roster} {SETTLER} kestrel {system} {settings} 0 {start}"))
}

#[test]
fn a_networks_certificates_settle_once_in_order_and_only_under_the_pinned_terms() {
    let Some(anvil) = Anvil::start() else { return };
    let settler = anvil.admit(User::new());
    let network = Network::start(5);
    let (operator, _prover) = (network.newcomer(), network.prover());
    operator.run("coppice rollup register kestrel --depth 0 --leaf-work 10ms && seq 3 > batch.txt");
    operator.run("coppice rollup register wren --depth 0 --leaf-work 20ms");
    operator.fails("coppice batch certificate kestrel/0", REFUSED, "not_found");
    let submit = "coppice batch submit batch.txt --wait --rollup";
    operator.run(&format!("{submit} kestrel && {submit} kestrel && {submit} wren"));
    let wren = operator.json("coppice batch certificate wren/0");
    let settings = wren["settings"].as_str().unwrap().trim_start_matches("0x");
    operator.run(&format!("coppice rollup set-terms kestrel --settings {settings}"));
    operator
        .run("coppice batch submit batch.txt --rollup kestrel && coppice batch watch kestrel/2");

    let first = operator.json("coppice batch certificate kestrel/0");
    let rollup = deploy_rollup(&settler, &first, first["network"].as_str().unwrap());
    let elsewhere = deploy_rollup(&settler, &first, first["data"].as_str().unwrap());
    let settle = |contract: &str, sequence: u64| {
        let said = operator.run(&format!("coppice batch certificate kestrel/{sequence}"));
        let command = said.lines().last().unwrap().trim().replace("CONTRACT", contract);
        format!("{TOOLS}/{command} --unlocked --json")
    };
    let is_refused = |line: String, error: &str| {
        let selector = settler.run(&format!("{TOOLS}/cast sig '{error}()'"));
        let said = String::from_utf8(settler.attempt(&line).stderr).unwrap();
        assert!(said.contains(&selector), "no {error} in: {said}");
    };
    is_refused(settle(&elsewhere, 0), "WrongSigner");
    is_refused(settle(&rollup, 1), "WrongSigner");
    settler.run(&settle(&rollup, 0));
    is_refused(settle(&rollup, 0), "AlreadySettled");
    let receipt: Value = serde_json::from_str(&settler.run(&settle(&rollup, 1))).unwrap();
    is_refused(settle(&rollup, 2), "WrongSigner");

    let second = operator.json("coppice batch certificate kestrel/1");
    let state = settler.run(&format!("{TOOLS}/cast call {rollup} 'state()'"));
    assert_eq!(state, second["state_after"]);
    let gas = number(&receipt["gasUsed"]);
    println!("settling took {gas} gas");
    assert!(gas < MOST_GAS);
}

#[test]
fn three_rollups_settle_once_and_in_order_with_two_of_five_down_through_kills_and_reorgs() {
    let batches = std::env::var("COPPICE_SETTLED_BATCHES").map_or(12, |it| it.parse().unwrap());
    let Some(anvil) = Anvil::start() else { return };
    let mut network = Network::start(5);
    network.nodes.truncate(3);
    let _prover = network.prover();
    let play = &|rollup: &str, operator: User| {
        let contract = contract_of(&operator, rollup);
        let follow = format!("coppice rollup settle {rollup} --contract {contract} --follow");
        let mut settler = operator.start(&follow);
        for sequence in 0..batches {
            if sequence % 5 == 2 {
                settler.stop(Signal::SIGKILL);
                settler = operator.start(&follow);
            }
            operator.run("coppice batch submit batch.txt --wait");
            if sequence % 5 == 3 {
                anvil.request("anvil_reorg", json!([2, []]));
                anvil.request("anvil_setNextBlockBaseFeePerGas", json!(["0x9502f9000"]));
            }
        }
        settler.read_until(&format!("{rollup}/{} settled in block ", batches - 1));
        assert_eq!(settler.stop(Signal::SIGTERM), Some(0));
        assert_eq!(anvil.settled(&contract), Vec::from_iter(0..batches));
    };
    thread::scope(|scope| {
        for rollup in ["kestrel", "heron", "wren"] {
            let operator = operator(&anvil, &network, rollup);
            scope.spawn(move || play(rollup, operator));
        }
    });
}

#[test]
fn settling_leaves_orphans_out_and_stops_where_the_contract_would_refuse() {
    let Some(anvil) = Anvil::start() else { return };
    let network = Network::start(1);
    let (operator, _prover) = (operator(&anvil, &network, "kestrel"), network.prover());
    let contract = contract_of(&operator, "kestrel");
    let (settle, submit) = (
        format!("coppice rollup settle kestrel --contract {contract}"),
        "coppice batch submit batch.txt --wait",
    );
    assert_eq!(operator.run(&settle), "");
    operator
        .run(&format!("{submit} && {submit} && {submit} && {submit} --rewind-to 0 && {submit}"));
    assert_eq!(operator.json(&format!("{settle} --through 2"))["batch"], "kestrel/0");
    let said = operator.run(&settle);
    let block = said.lines().next().unwrap().strip_prefix("kestrel/3 settled in block ").unwrap();
    assert_eq!(said.lines().nth(1), Some(&*format!("kestrel/4 settled in block {block}")));

    operator.run("echo other | coppice batch submit - --wait --rewind-to 3");
    let advice = operator.fails(&settle, REFUSED, "contract_refuses");
    assert!(advice.contains("never undoes") && advice.contains("--rewind-to 4."), "{advice}");
    operator.run(&format!("{submit} --rewind-to 4"));
    operator.run("coppice rollup register wren --depth 0 --leaf-work 20ms");
    operator.run(&format!("{submit} --rollup wren"));
    let settings = operator.json("coppice batch certificate wren/0")["settings"].as_str().unwrap()
        [2..]
        .to_owned();
    operator.run(&format!("coppice rollup set-terms kestrel --settings {settings}"));
    operator
        .run("coppice batch submit batch.txt --rollup kestrel && coppice batch watch kestrel/7");
    assert!(operator.fails(&settle, REFUSED, "contract_refuses").contains("--from 7"));
    assert_eq!(anvil.settled(&contract), [0, 3, 4, 6]);

    let heir = contract_of(&operator, "kestrel --from 7");
    operator.run(&settle.replace(&contract, &heir));
    assert_eq!(anvil.settled(&heir), [7]);
}

#[test]
fn the_settler_sends_without_the_finalized_state_and_reports_only_what_logs_have_shown() {
    let Some(anvil) = Anvil::start() else { return };
    let network = Network::start(1);
    let (operator, _prover) = (operator(&anvil, &network, "kestrel"), network.prover());
    let habits = Habits { hides_receipts: true, ..Habits::default() };
    let provider = anvil.runtime.block_on(BadProvider::before(&anvil.chain, habits));
    let through = format!("--ethereum-url {}", provider.url());
    let contract = contract_of(&operator, &format!("kestrel {through}"));
    let settle = format!("coppice rollup settle kestrel --contract {contract} {through}");

    let last_finalized = Some(number(&anvil.request("eth_blockNumber", json!([]))));
    provider.behave(Habits { last_finalized, states: Some(128), ..habits });
    anvil.request("anvil_mine", json!([150]));
    operator.run("coppice batch submit batch.txt --wait");
    let settler = operator.start(&settle);
    eventually("the batch is mined", || anvil.settled(&contract) == [0]);
    provider.behave(habits);
    settler.read_until("kestrel/0 settled in block ");

    provider.behave(Habits { log_lag: 40, ..habits });
    operator.run("coppice batch submit batch.txt --wait");
    let said = operator.run(&format!("{settle} --timeout 2m"));
    assert!(said.starts_with("kestrel/1 settled in block "), "{said}");
}

#[test]
fn nothing_settles_on_a_fork_until_the_operator_has_named_it_and_a_contract_can_start_with_a_rewind()
 {
    let Some(anvil) = Anvil::start() else { return };
    let network = Network::start(1);
    let (operator, mut prover) = (operator(&anvil, &network, "kestrel"), network.prover());
    let contract = contract_of(&operator, "kestrel");
    let settle = |contract: &str| format!("coppice rollup settle kestrel --contract {contract}");
    let submit = "coppice batch submit batch.txt --wait";
    operator.run(&format!("{submit} && {submit} && {submit}"));
    prover.0.stop(Signal::SIGTERM);
    operator.run("coppice batch submit batch.txt --rewind-to 0 && coppice batch abandon kestrel/3");

    operator.fails(&format!("{} > settled.json", settle(&contract)), REFUSED, "start_needed");
    operator.fails("coppice rollup deploy kestrel --from 3", REFUSED, "start_needed");
    assert_eq!(anvil.settled(&contract), [0]);

    let _prover = network.prover();
    operator.run("echo corrected | coppice batch submit - --wait --rewind-to 0");
    let heir = contract_of(&operator, "kestrel --from 3");
    operator.run(&format!("{} && {}", settle(&contract), settle(&heir)));
    assert_eq!((anvil.settled(&contract), anvil.settled(&heir)), (vec![0, 3], vec![3]));
}

#[test]
fn a_settlement_that_waits_in_the_pool_is_withdrawn_after_a_rewind() {
    let Some(anvil) = Anvil::start() else { return };
    let network = Network::start(1);
    let (operator, mut prover) = (operator(&anvil, &network, "kestrel"), network.prover());
    let contract = contract_of(&operator, "kestrel");
    operator.run("coppice batch submit batch.txt --wait");
    prover.0.stop(Signal::SIGTERM);
    let sender = operator.run("coppice wallet address");
    let sent = |at| number(&anvil.request("eth_getTransactionCount", json!([sender, at])));
    let nonce = sent("latest");
    anvil.request("evm_setIntervalMining", json!([0]));
    let mut settler =
        operator.start(&format!("coppice rollup settle kestrel --contract {contract}"));
    eventually("it has sent the batch", || sent("pending") > nonce);

    // These blocks have room for a transfer, and none for a settlement.
    operator.run("echo other | coppice batch submit - --rewind-to start");
    anvil.request("evm_setBlockGasLimit", json!([40_000]));
    eventually("the nonce is used", || {
        anvil.request("evm_mine", json!([]));
        sent("latest") > nonce
    });
    assert_eq!((settler.end(), anvil.settled(&contract)), (Some(0), vec![]));
}

#[test]
fn a_rewind_during_a_deployment_is_followed_or_fails_it() {
    let Some(anvil) = Anvil::start() else { return };
    let network = Network::start(1);
    let (operator, _prover) = (operator(&anvil, &network, "kestrel"), network.prover());
    let submit = "coppice batch submit batch.txt --wait";
    operator.run(&format!("{submit} && {submit}"));
    let sender = operator.run("coppice wallet address");
    let sent = |at| number(&anvil.request("eth_getTransactionCount", json!([sender, at])));
    // The roster is the first transaction, and the contract the second.
    let rewind_during = |transaction: u64, rewind: &str| {
        anvil.request("evm_setIntervalMining", json!([0]));
        let nonce = sent("latest");
        let deploying = operator.start("coppice rollup deploy kestrel --from 2");
        eventually("the transaction is sent", || {
            let pending = sent("pending");
            if pending > nonce && pending < nonce + transaction {
                anvil.request("evm_mine", json!([]));
            }
            pending == nonce + transaction
        });
        operator
            .run(&format!("echo {rewind} | coppice batch submit - --wait --rewind-to {rewind}"));
        anvil.request("evm_setIntervalMining", json!([1]));
        deploying
    };

    let said = rewind_during(1, "0").read_until("The contract of kestrel is at ").pop().unwrap();
    let contract = said.split(' ').find(|word| word.starts_with("0x")).unwrap();
    operator.run(&format!("coppice rollup settle kestrel --contract {contract}"));
    assert_eq!(anvil.settled(contract), [2]);

    let mut overtaken = rewind_during(2, "start");
    assert_eq!(overtaken.end(), Some(REFUSED));
    assert!(overtaken.log().contains("Deploy another"), "{}", overtaken.log());
}

#[test]
fn a_wrong_contract_wallet_or_node_is_named_and_costs_nothing() {
    let Some(anvil) = Anvil::start() else { return };
    let (network, other) = (Network::start(1), Network::start(1));
    let (owner, foreigner) =
        (operator(&anvil, &network, "kestrel"), operator(&anvil, &other, "kestrel"));
    let contract = contract_of(&owner, "kestrel");
    let settle = format!("coppice rollup settle kestrel --contract {contract}");
    let stranger = anvil.admit(network.newcomer());
    assert!(foreigner.fails(&settle, BAD_INPUT, "wrong_contract").contains("another network's"));
    assert!(stranger.fails(&settle, BAD_INPUT, "wrong_contract").contains("may settle"));
    stranger.fails("coppice rollup deploy kestrel", REFUSED, "no_ether");
    owner.fails(&settle.replace("kestrel", "wren"), BAD_INPUT, "wrong_contract");
    owner.fails(&settle.replace(&contract, SETTLER), BAD_INPUT, "no_contract");
    let mistyped = SETTLER.replace("F6F4", "F6f4");
    assert!(
        owner.fails(&settle.replace(&contract, &mistyped), BAD_INPUT, "usage").contains("checksum")
    );
    owner.fails(
        &format!("coppice rollup deploy kestrel --settler {mistyped}"),
        BAD_INPUT,
        "bad_address",
    );
    owner.fails(&format!("coppice bridge escape --bridge {contract}"), BAD_INPUT, "wrong_contract");
    for command in ["deposit 5", "cash-out", "claim"] {
        owner.fails(&format!("coppice wallet {command}"), BAD_INPUT, "no_bridge");
    }
    let closed = PortBlock::reserve(1).unwrap();
    for (scheme, status, code) in
        [("ws", BAD_INPUT, "bad_url"), ("https", UNREACHABLE, "ethereum_unreachable")]
    {
        let url = format!("{scheme}://127.0.0.1:{}/secret", closed.first());
        assert!(
            !owner
                .fails(&format!("{settle} --ethereum-url {url}"), status, code)
                .contains("secret")
        );
    }
    let sent = anvil
        .request("eth_getTransactionCount", json!([owner.run("coppice wallet address"), "latest"]));
    assert_eq!(number(&sent), 2, "a roster and a rollup");
}

#[test]
fn settling_goes_on_with_new_members_once_the_governor_has_announced_them() {
    let Some(anvil) = Anvil::start() else { return };
    let (mut network, ports) = (Network::start(1), PortBlock::reserve(2).unwrap());
    let (mut operator, (prover, _owner)) =
        (operator(&anvil, &network, "kestrel"), network.prover());
    let contract = contract_of(&operator, "kestrel --notice 1h");
    operator.run("coppice batch submit batch.txt --wait");
    drop(prover);
    operator.export("COPPICE_RPC_URL", &replace_founder(&mut network, &ports));
    network.nodes[0].end();

    let arguments = format!("kestrel --contract {contract}");
    let settler = operator.start(&format!("coppice rollup settle {arguments} --follow"));
    eventually("it asks for an announcement", || settler.log().contains("rollup announce"));
    assert!(operator.run(&format!("coppice rollup announce {arguments}")).starts_with("Announced"));
    assert_eq!(anvil.settled(&contract), [0; 0]);
    anvil.request("evm_increaseTime", json!([3_600]));
    settler.read_until("kestrel/0 settled in block ");
    assert!(operator.run(&format!("coppice rollup announce {arguments}")).contains("knows"));
}
