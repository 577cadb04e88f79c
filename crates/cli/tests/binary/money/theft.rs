//! Taking others' tokens: by a false sheet under a majority's stolen keys, or by a minority's word.

use coppice_ethereum::Poster;
use coppice_market::BalanceSheet;
use coppice_protocol::{SignedSheet, keystore};

use super::network::Bridged;
use crate::user::{UNREACHABLE, eventually};

const SIZE: u16 = 3;

/// It changes no holding, so that the chain alone shows nothing wrong with it.
fn sign_a_false_sheet(network: &Bridged) -> SignedSheet {
    let (client, contract) = (network.client(), network.bridge.contract());
    let load = |node| network.site.founder.path(&format!("node-{node}/key.json"));
    let keys = [0, 1].map(|node| keystore::load(&load(node), "sesame").unwrap());
    network.wait(async {
        let pending = async || client.pending_sheet().await.ok()?;
        let SignedSheet { sheet, committee, .. } =
            coppice_testbed::eventually("a pending sheet", pending).await;
        let sheet = BalanceSheet { entry_count: sheet.entry_count + 1, ..sheet };
        let signatures = keys.iter().map(|it| (it.address(), it.sign_sheet(&contract, &sheet)));
        SignedSheet { sheet, committee, signatures: signatures.collect() }
    })
}

fn post(network: &Bridged, signed: &SignedSheet) {
    let (bridge, chain) = (&network.bridge, &network.site.chain);
    network.wait(async {
        let post = bridge.next_to_post(signed, &[], chain.chain().latest().await.unwrap()).await;
        Poster::new(chain.chain(), chain.key(0).await.unwrap()).send(post.unwrap()).await.unwrap();
    });
}

#[test]
fn a_watcher_that_knows_one_member_asks_all_and_hears_those_whom_a_false_sheet_has_stopped() {
    let Some(network) = Bridged::start_without_a_relay(SIZE) else { return };
    let (guardian, first) = (&network.site.founder, network.site.urls(0..1));
    let bridge = network.bridge.contract().address;
    let watch = format!("coppice bridge watch --once --bridge {bridge} --rpc-url {first}");
    let says = |text| String::from_utf8(guardian.attempt(&watch).stdout).unwrap().contains(text);
    eventually("all vouch", || says("3 of 3 members vouch"));

    post(&network, &sign_a_false_sheet(&network));
    let client = network.client();
    eventually("every member has stopped", || {
        let statuses = network.wait(client.node_statuses());
        let reasons = statuses.into_iter().filter_map(|(_, it)| it.ok()?.ethereum);
        reasons.filter(|it| it.contains("is not this network's")).count() == usize::from(SIZE)
    });
    eventually("the alarm", || says("ALARM: balance sheet 1 is not"));
}

#[test]
fn thieves_who_switch_their_nodes_off_raise_the_alarm_all_the_same() {
    let Some(mut network) = Bridged::start_without_a_relay(SIZE) else { return };
    let (client, honest) = (network.client(), network.site.urls(2..3));
    let statuses = |network: &Bridged| network.wait(client.node_statuses());
    eventually("every member has the pending sheet", || {
        statuses(&network).iter().all(|(_, it)| it.as_ref().is_ok_and(|it| it.sheets.len() == 2))
    });
    let sheet = sign_a_false_sheet(&network);
    network.nodes.retain(|&node, _| node == 2);
    post(&network, &sheet);

    let (guardian, bridge) = (&network.site.founder, network.bridge.contract().address);
    let watch = format!("coppice bridge watch --once --bridge {bridge} --rpc-url {honest}");
    let says = |text| String::from_utf8(guardian.attempt(&watch).stdout).unwrap().contains(text);
    eventually("the alarm", || says("ALARM: balance sheet 1 is not"));
}

/// For all that the depositor knows, the two who answer have made the network up, and own its bridge.
#[test]
fn no_tokens_go_to_a_bridge_on_the_word_of_two_of_five() {
    let Some(mut network) = Bridged::start_without_a_relay(5) else { return };
    let user = network.holder();
    network.nodes.retain(|&node, _| node < 2);
    let refusal = user.fails("coppice wallet deposit 700 --timeout 3s", UNREACHABLE, "unreachable");
    assert!(refusal.contains("no majority"), "{refusal}");
    assert_eq!(network.reserve(), 0);

    let _sure =
        user.start(&format!("coppice wallet deposit 700 --network {}", network.genesis.id()));
    eventually("one who knows the network's id deposits", || network.reserve() == 700);
}
