//! A rollback to a backup from before the bridge's latest sheet, and then to one that has it.

use coppice_coordinator::sweep_watermarks;

use super::network::Bridged;
use crate::user::{BAD_INPUT, FAILED, eventually};

const SIZE: u16 = 3;

fn rollback(file: &str, node: u16) -> String {
    format!("coppice coordinator rollback {file} --config node-{node}")
}

#[test]
fn a_rollback_to_before_the_latest_sheet_is_refused_and_if_it_is_forced_can_be_undone() {
    let Some(mut network) = Bridged::start_without_a_relay(SIZE) else { return };
    let back_up = |network: &Bridged, file: &str| {
        let line = format!("coppice coordinator backup {file} --config node-0");
        network.site.founder.json(&line)["sheets"].as_array().unwrap().last().unwrap()["number"]
            .as_u64()
    };
    let spender = network.depositor(60_000_000);
    let old_sheet = back_up(&network, "old.tar");
    spender.run("coppice wallet cash-out");
    network.start_relay();
    spender.run("coppice wallet claim --wait");
    network.relay = None;
    // Only a sheet that was signed before the relay stopped can still be posted, and the backup has that.
    assert!(back_up(&network, "new.tar") > old_sheet);
    network.nodes.clear();
    let founder = &network.site.founder;
    founder.run("rm -r node-?/data; coppice coordinator restore old.tar node-0");
    sweep_watermarks();

    for flag in ["", "--allow-incomplete"] {
        let line = format!("{} {flag}", rollback("old.toml", 0));
        assert!(founder.fails(&line, BAD_INPUT, "bad_rollback").contains("sheet"));
    }
    founder.run("sed '/^ethereum/d' node-0/node.toml > node-0/offline.toml");
    let offline = format!("{}/offline.toml", rollback("old.toml", 0));
    founder.fails(&offline, FAILED, "bad_rollback");
    assert!(!founder.path("old.toml").exists());

    founder.run(&format!("{offline} --allow-incomplete"));
    [1, 2, 0].into_iter().for_each(|node| _ = founder.run(&rollback("old.toml", node)));
    (0..SIZE).for_each(|node| network.start_node(node, ""));
    let client = network.client();
    eventually("every node has the useless data, and says what to do", || {
        let statuses = network.wait(client.node_statuses());
        let reasons = statuses.into_iter().filter_map(|(_, it)| it.ok()?.ethereum);
        reasons.filter(|it| it.contains("roll back to a backup that has it")).count()
            == usize::from(SIZE)
    });

    network.nodes.clear();
    let founder = &network.site.founder;
    founder.run("rm -r node-0/data; coppice coordinator restore new.tar node-0");
    let reports = [0, 1, 2, 0].map(|node| founder.json(&rollback("new.toml", node)));
    assert!(reports.iter().all(|it| it["holder"] == reports[0]["holder"]));
    (0..SIZE).for_each(|node| network.start_node(node, ""));
    spender.run("coppice coordinator accept-rollback && coppice status --wait");
    assert_eq!(spender.json("coppice wallet balance")["balance"], 0);
}
