//! A farm sees what each machine earns, and steers them from elsewhere.

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::farm::{owner, start};
use crate::network::Network;
use crate::prover::{HOPELESS, ONE_LONG_JOB};
use crate::user::{BAD_INPUT, REFUSED, eventually};

fn sum(rows: &Value, field: &str, wanted: impl Fn(&Value) -> bool) -> u64 {
    let rows = rows.as_array().unwrap().iter().filter(|row| wanted(row));
    rows.map(|row| row[field].as_u64().unwrap()).sum()
}

#[test]
fn the_export_and_the_status_agree_with_each_machine_s_tally_and_names_stay_text() {
    let network = Network::start(1);
    let (owner, operator) = (owner(&network), network.newcomer());
    let names = ["=1+1", "007", "a,\"b\""];
    operator.run("coppice rollup register @SUM --depth 3; seq 10 > batch.txt");
    // The first machine wins a whole batch, and the others a few leases each.
    let mut farm = vec![start(&owner, &format!("--machine '{}'", names[0]))];
    operator.run("coppice batch submit --wait batch.txt");
    assert_eq!(farm[0].0.stop(Signal::SIGTERM), Some(0));
    farm.extend(names[1..].iter().map(|name| start(&owner, &format!("--machine '{name}'"))));
    operator.run("coppice rollup register tern --depth 1");
    operator.run("coppice batch submit --rollup tern --wait batch.txt");

    let status = owner.json("coppice prover status --since 1h");
    let (rows, takings) = (owner.json("coppice ledger export"), &status["takings"]["machines"]);
    for machine in status["machines"].as_array().unwrap() {
        let (name, rewards) = (&machine["name"], &machine["tally"]["rewards"]);
        assert_eq!(sum(&rows, "received", |row| row["machine"] == *name), *rewards);
        assert_eq!(sum(takings, "earned", |row| row["name"] == *name), *rewards);
    }
    let working = takings.as_array().unwrap().iter().find(|it| it["name"] == "007").unwrap();
    let [earned, rate] = ["earned", "earned_per_slot_hour"].map(|it| working[it].as_u64().unwrap());
    assert!(rate.abs_diff(earned) <= earned / 10, "one slot for about an hour: {working}");
    assert_eq!(sum(&rows, "entries", |row| row["reason"] == "reward"), 15 + 3);

    let file = owner.run("coppice ledger export");
    assert!(file.starts_with("day,machine,rollup,reason,entries,received,paid\n"), "{file}");
    assert!(file.contains(",'=1+1,'@SUM,reward,") && file.contains(",,,faucet,1,"), "{file}");
    let cells = csv::Reader::from_reader(file.as_bytes()).into_records().map(Result::unwrap);
    for (cells, row) in cells.zip(rows.as_array().unwrap()) {
        assert_eq!(cells[1].strip_prefix('\''), row["machine"].as_str());
    }
    let (spent, totals) =
        (operator.json("coppice ledger export"), operator.json("coppice ledger totals"));
    let days = Value::from_iter(totals.as_object().unwrap().values().cloned());
    for field in ["received", "paid"] {
        assert_eq!(sum(&spent, field, |_| true), sum(&days, field, |_| true));
    }
}

#[test]
fn a_machine_is_drained_by_its_name_and_its_daemon_ends_well() {
    let network = Network::start(1);
    let owner = owner(&network);
    let mut farm = [start(&owner, ""), start(&owner, "--machine gpu-7")];
    let slots = || owner.json("coppice prover status")["prover"]["slots"].take();
    eventually("both are in", || slots() == 2);
    owner.fails("coppice prover drain gpu-8", BAD_INPUT, "unknown_machine");
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 6; seq 100 > batch.txt");
    operator.run("coppice batch submit batch.txt");

    for ((daemon, name), signer) in farm.iter_mut().zip(["", "--account hot --owner default"]) {
        owner.run(&format!("coppice prover drain {name} --wait {signer}"));
        assert_eq!(daemon.end(), Some(0), "{}", daemon.log());
    }
    let prover = owner.json("coppice prover status")["prover"].take();
    assert_eq!([&prover["slots"], &prover["tally"]["expired"]], [0, 0]);
    let _again = start(&owner, "--machine gpu-7");
    operator.run("coppice batch submit --wait batch.txt");
}

#[test]
fn a_daemon_that_began_while_its_url_was_down_stays_drained() {
    let mut network = Network::start(3);
    let (owner, flags) =
        (owner(&network), format!("--machine gpu-7 --rpc-url {}", network.urls[2]));
    let (mut first, _) = start(&owner, &flags);
    let notes = "ls ${COPPICE_HOME:-~/.coppice}/last-networks | grep -x '[0-9a-fx]*' || true";
    eventually("its network is noted", || !owner.run(notes).is_empty());
    assert_eq!(first.stop(Signal::SIGTERM), Some(0));
    network.nodes.pop();
    let (mut daemon, _) = start(&owner, &flags);
    eventually("it works on its last network", || daemon.log().contains("announced"));
    let _node = network.start_node(2);
    owner.run("coppice prover drain gpu-7 --wait");
    assert_eq!(daemon.end(), Some(0), "{}", daemon.log());
}

#[test]
fn a_daemon_that_is_restarted_while_a_drain_waits_for_its_job_is_drained_again() {
    let network = Network::with_rules(1, &[HOPELESS]);
    let owner = owner(&network);
    let (first, _) = start(&owner, "--machine gpu-7");
    network.newcomer().run(ONE_LONG_JOB);
    let lease = || owner.json("coppice prover status")["prover"]["assignments"][0].clone();
    eventually("it holds a lease", || lease()["expires_at"].is_u64());
    let _drain = owner.start("coppice prover drain gpu-7 --wait");
    eventually("it is drained", || first.log().contains("it was drained"));
    drop(first);
    let (second, _) = start(&owner, "--machine gpu-7");
    eventually("it is drained again", || second.log().contains("it was drained"));
    assert_eq!(owner.json("coppice prover status")["prover"]["slots"], 0);
}

#[test]
fn a_daemon_s_metrics_count_the_slot_that_a_lease_holds() {
    let network = Network::with_rules(1, &[HOPELESS]);
    let (owner, port) =
        (owner(&network), coppice_lab::live::cluster::PortBlock::reserve(1).unwrap());
    let _daemon = start(&owner, &format!("--slots 2 --metrics-listen 127.0.0.1:{}", port.first()));
    let metric = |name: &str| -> f64 {
        let page = owner.run(&format!("curl --silent 127.0.0.1:{}/metrics", port.first()));
        let value = page.lines().find_map(|it| it.strip_prefix(&format!("coppice_prover_{name} ")));
        value.unwrap().parse().unwrap()
    };
    assert_eq!(["slots", "busy_slots", "busy_seconds_total"].map(metric), [2.0, 0.0, 0.0]);
    network.newcomer().run(ONE_LONG_JOB);
    eventually("a slot is in use", || metric("busy_slots") == 1.0);
    let busy = metric("busy_seconds_total");
    assert!(busy > 0.0 && metric("slot_seconds_total") > 2.0 * busy);
}

#[test]
fn rewards_refill_the_stake_of_a_farm_on_hot_keys_to_its_target_and_no_further() {
    let network = Network::start(1);
    let (owner, operator) = (network.newcomer(), network.newcomer());
    owner.run("coppice wallet new hot && coppice wallet authorize hot");
    let (hot, target) = ("--account hot --owner default", 10_000_100);
    owner.fails(&format!("coppice stake refill {target} {hot}"), REFUSED, "owner_only");
    let first = owner.json(&format!("coppice stake refill {target}"));
    assert_eq!([&first["staked"], &first["stake"]], [10_000_000; 2], "it has no more");

    let refills = [(); 3].map(|()| owner.start(&format!("coppice stake refill {target} --follow")));
    refills.iter().for_each(|it| _ = it.read_until("which is 100 short"));
    let _prover = owner.start(&format!("coppice prover run {hot}"));
    operator.run("coppice rollup register demo --depth 1; seq 10 > batch.txt");
    operator.run("coppice batch submit --wait batch.txt");
    refills.iter().for_each(|it| _ = it.read_until(&format!("The stake is {target}.")));

    let earned = owner.json("coppice prover status")["prover"]["tally"]["rewards"].take();
    let account = owner.json("coppice stake show");
    assert_eq!([&account["stake"], &account["balance"]], [target, earned.as_u64().unwrap() - 100]);
    assert_eq!(owner.json(&format!("coppice stake refill {target}"))["staked"], 0);
}
