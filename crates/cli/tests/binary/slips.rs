//! A newcomer's slips, each of which must be answered with the way out.

use nix::sys::signal::Signal;

use crate::network::Network;
use crate::user::{BAD_INPUT, FAILED, REFUSED, eventually};

#[test]
fn a_refusal_names_the_command_that_mends_it() {
    let network = Network::start(1);
    let user = network.stranger();
    user.run("coppice wallet new; seq 10 > batch.txt");
    let refusal = |line, code| user.fails(line, REFUSED, code);
    assert!(refusal("coppice rollup register one", "insufficient_funds").contains("wallet faucet"));
    assert!(refusal("coppice prover run", "insufficient_stake").contains("prover init"));
    assert!(refusal("coppice rollup show one", "unknown_rollup").contains("rollup list"));

    user.run("coppice wallet faucet; coppice rollup register one; coppice rollup register two");
    let advice = user.fails("coppice batch submit batch.txt", BAD_INPUT, "rollup_needed");
    assert!(advice.contains("one and two"), "{advice}");

    let account = user.json("coppice wallet balance");
    user.run("coppice rollup register one");
    refusal("coppice rollup register one --window 1h", "rollup_exists");
    user.fails(&format!("coppice wallet transfer 0x{:040} 5", 0), BAD_INPUT, "bad_address");
    assert_eq!(user.json("coppice wallet balance"), account);

    let latest = user.run("coppice ledger list default --limit 1");
    assert!(latest.contains("registration of two") && !latest.contains("faucet"), "{latest}");
    let since =
        |time| user.json(&format!("coppice ledger list default --since {time}"))["entries"].clone();
    assert_eq!(since("24h"), user.json("coppice ledger list default")["entries"]);
    assert_eq!(since("2999-01-01"), serde_json::json!([]));
}

#[test]
fn daily_totals_resume_only_from_an_entry_that_the_ledger_has() {
    let network = Network::start(1);
    let user = network.newcomer();
    let sum = |key| {
        let days = user.json("coppice ledger totals");
        days.as_object().unwrap().values().map(|day| day[key].as_u64().unwrap()).sum::<u64>()
    };
    assert_eq!((sum("received"), sum("paid")), (10_000_000, 0));
    user.run("coppice rollup register one");
    let balance = user.json("coppice wallet balance")["balance"].as_u64().unwrap();
    assert_eq!((sum("received"), sum("paid")), (10_000_000, 10_000_000 - balance));

    // A changed sum shows whether the saved file was used.
    user.run(r#"sed -i 's/"received":10000000/"received":7/' .coppice/totals/*"#);
    assert_eq!(sum("received"), 7);
    user.run(r#"sed -i 's/"amount":/"amount":1/' .coppice/totals/*"#);
    assert_eq!(sum("received"), 10_000_000);
}

#[test]
fn a_byte_order_mark_and_crlf_change_no_file_s_meaning() {
    let network = Network::start(1);
    let user = network.stranger();
    let save = |file, text: &str| user.write(file, format!("\u{feff}{text}\r\n"));
    save("key.hex", &format!("{:064}", 7));
    save("marked", "sesame");
    user.write("plain", "sesame");
    user.run("coppice wallet import --password-file marked < key.hex");
    save("copy.json", &user.read(".coppice/keystores/default"));
    user.run("coppice wallet faucet --keystore copy.json --password-file plain");
    user.run("coppice rollup register one --password-file marked");
    save("plan.json", r#"{"leaves": [{"witness": "plain"}]}"#);
    user.run("coppice batch submit --plan plan.json --password-file plain marked");

    let key = format!("{:064}", 8).parse().unwrap();
    coppice_protocol::keystore::save(&user.path("old.json"), &key, "\u{feff}sesame").unwrap();
    user.run("coppice wallet faucet --keystore old.json --password-file marked");

    user.run("coppice coordinator init north --host 127.0.0.1 > north.card");
    save("north.card", user.read("north.card").trim());
    user.run("coppice genesis new --name trial --coordinator $(cat north.card)");
}

#[test]
fn whoever_stops_waiting_is_told_that_the_batch_goes_on() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 1; seq 10 > batch.txt");
    let mut waiting =
        operator.start("coppice batch submit --wait batch.txt --sealed-at 2020-01-01T00:00:00Z");
    eventually("the batch is accepted", || waiting.log().contains("Accepted demo/0"));

    assert_eq!(waiting.stop(Signal::SIGINT), Some(FAILED));
    assert!(waiting.log().contains("late already"), "{}", waiting.log());
    assert!(waiting.log().contains("do not submit it again"), "{}", waiting.log());
}

#[test]
fn a_prover_that_was_set_up_for_another_network_is_told_how_to_start_afresh() {
    let (old, new) = (Network::start(1), Network::start(1));
    let mut prover = old.stranger();
    prover.run("coppice prover init --slots 1");
    prover.export("COPPICE_RPC_URL", &new.stranger().run("echo $COPPICE_RPC_URL"));

    prover.fails("coppice prover init --force", REFUSED, "wrong_network");
    let advice = prover.fails("coppice prover run", REFUSED, "wrong_network");
    prover.run(advice.lines().last().unwrap());
    prover.start("coppice prover run").read_until("Proving for");
}

#[test]
fn an_accepted_batch_is_repeated_though_the_limit_has_been_cut_far_below_it() {
    let network = Network::with_rules(1, &[("unbonding_delay", 500)]);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 0; seq 400000 > batch.txt");
    let submit = "coppice batch submit batch.txt --sequence 0 --epoch 0";
    let admitted = operator.run(submit);
    network.founder.run("coppice rules set max_batch_bytes=100000 --account node-0 --wait");

    assert_eq!(operator.run(submit).lines().next(), admitted.lines().next());
    operator.fails("coppice batch submit batch.txt", REFUSED, "too_large");
}

#[test]
fn a_coordinator_with_two_names_is_listed_once() {
    let network = Network::start(1);
    let status = network
        .stranger()
        .json("coppice status --rpc-url $COPPICE_RPC_URL,https://localhost:${COPPICE_RPC_URL##*:}");
    assert_eq!(status["coordinators"].as_array().unwrap().len(), 1, "{status}");
}
