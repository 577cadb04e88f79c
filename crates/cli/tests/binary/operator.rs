//! A rollup's operator.

use std::fs;

use crate::network::Network;
use crate::user::{ABANDONED, BAD_INPUT, FAILED, LATE, REFUSED, UNREACHABLE, eventually};

#[test]
fn a_file_of_transactions_gets_a_proof_that_anyone_can_check_offline() {
    let network = Network::start(1);
    let (prover, operator) = (network.prover(), network.newcomer());
    operator.run("coppice rollup register demo --depth 3 --proof-bytes 1000");
    operator.run("seq 100 > 'first batch.txt'; printf '0xdead\\nbeef\\n' > second.hex");

    let first = operator.json("coppice batch submit --wait 'first batch.txt'");
    let second = operator.json("coppice batch submit --wait --format hex second.hex");
    assert_eq!(second["admission"]["batch"]["sequence"], 1);
    assert_eq!(second["admission"]["start"], first["admission"]["end"]);

    operator.run("coppice batch proof demo/0 --out again.proof && cmp again.proof demo-0.proof");
    operator.run("coppice genesis show > genesis.toml");
    assert!(operator.run("coppice batch status demo/1").contains("on time"));
    let events = operator.start("coppice batch watch demo --cursor 0").read_until("demo/1 FINAL");
    assert!(events[1].contains("demo/0 FINAL"), "{events:?}");
    drop((prover, network));

    let verify = first["verify"].as_str().unwrap();
    assert_eq!(operator.json(verify)["end"], first["admission"]["end"]);
    operator.run(second["verify"].as_str().unwrap());
    operator.run(&verify.replace("--hash-rate 100", "--genesis genesis.toml"));

    operator.fails(&verify.replace("demo/0", "demo/1"), FAILED, "bad_proof");
    operator.fails(&verify.replace("--hash-rate 100", "--hash-rate 1000"), FAILED, "bad_proof");
    for tampered in ["seq 99", "seq 101", "seq 100 | sed s/42/24/", "seq 100 | sort"] {
        operator.fails(&format!("{tampered} > 'first batch.txt'; {verify}"), FAILED, "bad_proof");
    }
}

#[test]
fn a_batch_with_its_own_tree_and_work_pays_for_those_and_is_checked_offline() {
    let network = Network::start(1);
    let (prover, operator) = (network.prover(), network.newcomer());
    operator.run("coppice rollup register demo --depth 4; seq 100 > batch.txt");
    let submit = "coppice batch submit --wait batch.txt";
    for flags in ["--leaves 0", "--leaves 1025", "--depth 11", "--leaves 4 --depth 2"] {
        assert_eq!(operator.attempt(&format!("{submit} {flags}")).status.code(), Some(BAD_INPUT));
    }
    operator.fails(&format!("{submit} --work-per-leaf 1s,2s"), BAD_INPUT, "bad_leaf_work");

    let uneven = operator.json(&format!("{submit} --depth 2 --work-per-leaf 1s,9s,2s,500ms"));
    assert_eq!(uneven["admission"]["fee"], (12_500 + 3 * 3_000) * 3 / 2);
    let single = operator.json(&format!("{submit} --depth 0"));
    assert_eq!(single["admission"]["fee"], 6_000 * 3 / 2);
    assert_eq!(operator.json(submit)["admission"]["depth"], 4);
    let odd = operator.json(&format!("{submit} --leaves 21"));
    assert_eq!(odd["admission"]["leaves"], 21);
    assert_eq!(odd["admission"]["fee"], (21 * 6_000 + 20 * 3_000) * 3 / 2);

    let status = operator.json("coppice batch status demo/0");
    assert_eq!(status["levels"].as_array().unwrap().len(), 3);
    assert_eq!(operator.json("coppice audit")["rewards"], 7 + 1 + 31 + 41);
    assert!(operator.run("coppice audit").contains("changes to earlier evidence"));
    assert!(!operator.run("coppice audit --full").contains("not checked"));
    drop((prover, network));

    let verify = odd["verify"].as_str().unwrap();
    operator.run(verify);
    operator.fails(&verify.replace("--leaves 21", "--leaves 22"), FAILED, "bad_proof");
    operator.run(single["verify"].as_str().unwrap());
    let verify = uneven["verify"].as_str().unwrap();
    assert_eq!(operator.json(verify)["end"], uneven["admission"]["end"]);
    operator.fails(&verify.replace("9000ms", "8000ms"), FAILED, "bad_proof");
    let verify = single["verify"].as_str().unwrap();
    operator.fails(&verify.replace("--depth 0", "--depth 4"), FAILED, "bad_proof");
}

#[test]
fn a_refused_request_changes_nothing_and_a_repeated_one_is_charged_once() {
    let network = Network::with_rules(1, &[("max_batch_bytes", 10_000)]);
    let (operator, stranger) = (network.newcomer(), network.newcomer());
    operator.run("seq 10 > one.txt; seq 20 > other.txt; seq 10000 > huge.txt");
    operator.fails("coppice batch submit one.txt", BAD_INPUT, "rollup_needed");
    operator.run("coppice rollup register demo --depth 1 --backlog-limit 2");
    operator.run("coppice rollup register dear --leaf-work 1h");
    stranger.fails("coppice rollup register demo", REFUSED, "rollup_exists");
    stranger.fails(
        "seq 5 > mine; coppice batch submit --rollup demo mine",
        REFUSED,
        "not_your_rollup",
    );

    let submit = "coppice batch submit --rollup demo";
    let first = operator.json(&format!("{submit} --sequence 0 one.txt"));
    let pay =
        format!("coppice wallet transfer {} --nonce 3", stranger.run("coppice wallet address"));
    let account = operator.json(&format!("{pay} 500"));

    assert_eq!(operator.json(&format!("{submit} --sequence 0 one.txt")), first);
    operator.run(&format!("{pay} 500"));
    operator.fails(&format!("{pay} 600"), REFUSED, "nonce_conflict");
    operator.fails(&format!("{submit} --sequence 0 other.txt"), REFUSED, "batch_conflict");
    operator.fails(&format!("{submit} --sequence 2 other.txt"), REFUSED, "sequence_gap");
    operator.fails(&format!("{submit} huge.txt"), REFUSED, "too_large");
    let elsewhere = format!("{submit} other.txt --network 0x{}", "ab".repeat(32));
    operator.fails(&elsewhere, REFUSED, "wrong_network");
    operator.fails("coppice batch submit --rollup dear one.txt", REFUSED, "insufficient_funds");
    operator.fails("coppice batch submit --rollup nobody one.txt", REFUSED, "unknown_rollup");
    operator.fails("coppice batch proof demo/0", REFUSED, "not_final");
    assert_eq!(operator.json("coppice wallet balance"), account);
    assert_eq!(stranger.json("coppice wallet balance")["balance"], 10_000_500);

    operator.run(&format!("{submit} other.txt"));
    operator.fails(&format!("{submit} one.txt"), REFUSED, "backlog_full");
    assert_eq!(operator.json("coppice rollup list")[1]["next_sequence"], 2);
}

#[test]
fn a_late_batch_is_still_proved_and_has_its_own_exit_status() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 1 --window 1s; seq 10 > batch.txt");
    operator.run("coppice batch submit batch.txt");
    operator.start("coppice batch watch demo --cursor 0").read_until("demo/0 is LATE");

    let _prover = network.prover();
    operator.fails("coppice batch submit --sequence 0 --wait batch.txt", LATE, "late");
    assert!(fs::exists(operator.path("demo-0.proof")).unwrap());
    operator.fails("coppice batch watch demo/0", LATE, "late");
}

#[test]
fn an_operator_abandons_batches_and_later_rewinds_to_an_earlier_final_state() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 1; seq 10 > one.txt; seq 20 > two.txt");
    operator.run("coppice batch submit one.txt; coppice batch submit two.txt");

    let receipt = operator.json("coppice batch abandon demo/0");
    assert_eq!((&receipt["count"], &receipt["next"]["epoch"]), (&2.into(), &1.into()));
    operator.fails("coppice batch watch demo/1", ABANDONED, "abandoned");
    assert_eq!(operator.json("coppice batch abandon demo/0"), receipt);
    operator.fails("coppice batch abandon demo/2", REFUSED, "nothing_to_abandon");
    let accepted = operator.json("coppice batch submit two.txt");
    assert_eq!(operator.json("coppice batch abandon demo/0 --epoch 0"), receipt);
    assert_eq!(operator.json("coppice batch abandon demo/0@0"), receipt);
    operator.fails("coppice batch abandon demo/1@0", REFUSED, "abandoned");

    let _prover = network.prover();
    let first = operator.json("coppice batch submit --sequence 0 --wait two.txt");
    assert_eq!(first["admission"]["batch"], accepted["batch"]);
    let verify = first["verify"].as_str().unwrap();
    operator.run(verify);
    operator.fails(&verify.replace("demo/0@1", "demo/0"), FAILED, "bad_proof");
    assert!(operator.run("coppice batch status demo/0").contains("on time"));
    assert!(operator.run("coppice batch status demo/0@0").contains("ABANDONED"));
    operator.fails("coppice batch abandon demo/0@1", REFUSED, "already_final");

    operator.run("coppice batch submit --wait one.txt");
    let rewound = operator.json("coppice batch submit --rewind-to 0 --wait two.txt");
    assert_eq!(rewound["admission"]["batch"]["sequence"], 2);
    assert_eq!(rewound["admission"]["start"], first["admission"]["end"]);
    assert_eq!(operator.json(rewound["verify"].as_str().unwrap())["rewound"], true);
    assert!(operator.run("coppice batch status demo/2").contains("rewound"));
    operator.start("coppice batch watch demo --cursor 0").read_until("rewound to the state after");
    operator.run("coppice audit");
}

#[test]
fn an_abandon_that_undoes_a_rewind_says_so_and_the_next_batch_must_name_its_start() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 1; seq 10 > one.txt; seq 20 > two.txt");
    let orphan = operator.json("coppice batch submit one.txt");
    let [start, end] = ["start", "end"].map(|key| orphan[key].as_str().unwrap());
    operator.run("coppice batch submit --rewind-to start two.txt");

    let said = operator.run("coppice batch abandon demo/1");
    assert!(said.contains(end) && said.contains("--rewind-to start"), "{said}");
    let repeat = operator.json("coppice batch abandon demo/1 --epoch 0");
    assert_eq!([&repeat["start"], &repeat["undone_rewind"]["state"]], [end, start]);
    for submit in ["coppice batch submit two.txt", "coppice batch submit --dry-run two.txt"] {
        operator.fails(submit, REFUSED, "start_needed");
        operator.fails(&format!("{submit} --start {start}"), REFUSED, "wrong_start");
    }
    let again = format!("coppice batch submit two.txt --rewind-to start --start {start}");
    assert_eq!(operator.json(&again)["start"], start);
    operator.run("coppice batch submit one.txt");
}

#[test]
fn blank_lines_are_no_transactions_unless_an_earlier_release_had_them_proved() {
    let network = Network::start(1);
    let (operator, _prover) = (network.newcomer(), network.prover());
    operator.run("coppice rollup register demo --depth 0");
    operator.write("a.hex", "\u{feff}0x61\r\n\r\n62\r\n\r\n");
    let proved = operator.json("coppice batch submit --format hex --wait a.hex");
    operator.write("a.hex", "61\n62\n");
    assert_eq!(operator.json(proved["verify"].as_str().unwrap())["transaction_count"], 2);

    // This is the batch that release 0.1.0 made of either file below.
    operator.write("b.txt", "a\n\nb\n");
    let proved = operator.json("coppice batch submit --format raw-lines --wait b.txt");
    for (format, contents) in [("lines", "a\n\nb\n"), ("hex", "61\n\n62\n")] {
        operator.write("b.txt", contents);
        let verify = proved["verify"].as_str().unwrap().replace("raw-lines", format);
        assert_eq!(operator.json(&verify)["transaction_count"], 3);
    }
}

#[test]
fn silence_is_not_taken_for_a_refusal() {
    let mut network = Network::start(3);
    let user = network.newcomer();
    network.nodes.truncate(1);

    user.fails("coppice wallet balance --timeout 2s", UNREACHABLE, "unreachable");
    let advice =
        user.fails("coppice stake deposit 5 --nonce 1 --timeout 5s", UNREACHABLE, "unreachable");
    assert!(advice.contains("--nonce 1"), "{advice}");

    network.nodes.extend([network.start_node(1), network.start_node(2)]);
    assert_eq!(user.json("coppice stake deposit 5 --nonce 1")["stake"], 5);
}

#[test]
fn a_dry_run_quotes_a_batch_and_a_submission_warns_of_a_window_that_is_too_short() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.run("seq 100 > one.txt");
    let terms = "--depth 1 --leaf-work 10m --window 1m --backlog-limit 1 --thrifty";
    let rollup = operator.json(&format!("coppice rollup register demo {terms}"));
    assert_eq!(rollup["registration"]["thrifty"], true);
    for read in ["coppice rollup show demo", "coppice rollup list"] {
        assert!(operator.run(read).contains("thrift"));
    }

    let (dry_run, balance) = ("coppice batch submit --dry-run one.txt", "coppice wallet balance");
    let (before, quote) = (operator.json(balance), operator.json(dry_run));
    assert!(quote["estimate"].is_null() && quote["refusal"].is_null(), "{quote}");
    assert_eq!(operator.json(balance), before);
    for (tree, least_cost) in [("--depth 0", 600_000), ("--depth 0 --work-per-leaf 3s", 3_000)] {
        assert_eq!(operator.json(&format!("{dry_run} {tree}"))["least_cost"], least_cost);
    }
    operator.fails(&format!("{dry_run} --sequence 1 > quote.json"), REFUSED, "sequence_gap");

    let admission = operator.json("coppice batch submit one.txt 2> warning.txt");
    assert!(operator.read("warning.txt").contains("may miss its window"));
    for term in ["batch", "fee", "handling_fee"] {
        assert_eq!(admission[term], quote[term]);
    }
    operator.fails(&format!("{dry_run} > quote.json"), REFUSED, "backlog_full");

    operator.run("coppice batch abandon demo/0");
    let _prover = network.prover();
    eventually("an estimate", || operator.json(dry_run)["estimate"].is_u64());
    assert!(operator.run(&format!("{dry_run} 2>&1")).contains("expected to miss its window"));
}

#[test]
fn a_user_s_transaction_that_looks_like_a_declaration_does_not_set_the_fee() {
    let network = Network::start(1);
    let (_prover, operator) = (network.prover(), network.newcomer());
    operator.run("coppice rollup register demo --depth 0");
    operator.write("usual.txt", "a payment\nanother\n");
    // One leaf, of 16,383 ms.
    operator.write("crafted.txt", b"coppice stand-in leaf work\0\x01\xff\x7f\nanother\n");

    let usual = operator.json("coppice batch submit --wait usual.txt");
    let crafted = operator.json("coppice batch submit --wait crafted.txt");
    assert_eq!(crafted["admission"]["fee"], usual["admission"]["fee"]);
    operator.run(crafted["verify"].as_str().unwrap());
}

#[test]
fn a_proof_s_file_is_replaced_whole_or_not_at_all() {
    let network = Network::start(1);
    let (_prover, operator) = (network.prover(), network.newcomer());
    operator.run("coppice rollup register demo --depth 0; seq 9 > batch.txt");
    operator.run("coppice batch submit --wait batch.txt && cp demo-0.proof good.proof");

    // As on a full disk, the file can be opened, but the write fails.
    let cramped = "trap '' XFSZ; ulimit -f 0; coppice batch proof demo/0";
    operator.fails(cramped, BAD_INPUT, "cannot_write");
    operator.run("cmp demo-0.proof good.proof");
}

#[test]
fn the_repeat_of_an_abandoned_batch_with_witnesses_says_that_it_was_abandoned() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.write("plan.json", r#"{"leaves": [{"witness": "batch.txt"}, {}]}"#);
    operator.run("coppice rollup register demo --depth 1; seq 10 > batch.txt");
    let submit = "coppice batch submit --sequence 0 --epoch 0 --plan plan.json batch.txt";
    operator.run(&format!("{submit}; coppice batch abandon demo/0"));
    let message = operator.fails(&format!("{submit} --wait"), ABANDONED, "abandoned");
    assert!(!message.contains("waits for its witnesses"), "{message}");
}

#[test]
fn the_repeat_of_an_abandoned_batch_says_so_before_it_is_drawn_up() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 1; seq 10 > batch.txt");
    let submit = "coppice batch submit --sequence 0 --epoch 0 --work-per-leaf 1s,2s batch.txt";
    operator.run(&format!("{submit}; coppice batch abandon demo/0"));
    operator.fails(submit, ABANDONED, "abandoned");
    // As under another proof system, the present terms do not let this batch be drawn up.
    operator.fails(&submit.replace("1s,2s", "1s"), ABANDONED, "abandoned");
    operator.fails(&submit.replace("--sequence 0", "--sequence 1"), REFUSED, "wrong_epoch");
}

#[test]
fn every_command_that_calls_a_batch_final_says_whether_a_rewind_has_orphaned_it() {
    let network = Network::start(1);
    let (operator, _prover) = (network.newcomer(), network.prover());
    operator.run("coppice rollup register demo --depth 0 --leaf-work 10ms; seq 10 > batch.txt");
    let submit = |flags| operator.run(&format!("coppice batch submit batch.txt --wait {flags}"));
    let orphaned_by = |number: u64| {
        let [status, proof, watch] = ["status", "proof", "watch"].map(|verb| {
            let command = format!("coppice batch {verb} demo/{number}");
            let (text, data) = (operator.run(&command), operator.json(&command));
            assert_eq!(data["orphaned"], text.contains("ORPHANED"), "{text}");
            assert_eq!(data["orphaned"], !data["orphaned_by"].is_null());
            data["orphaned_by"]["sequence"].as_u64()
        });
        assert_eq!([proof, watch], [status; 2]);
        status
    };
    for flags in ["", "", "--rewind-to 0", ""] {
        submit(flags);
    }
    assert_eq!([0, 1, 2, 3].map(orphaned_by), [None, Some(2), None, None]);
    submit("--rewind-to 1");
    assert_eq!([0, 1, 2, 3].map(orphaned_by), [None, None, Some(4), Some(4)]);
}

#[test]
fn a_long_list_of_the_latest_entries_is_the_end_of_the_list_from_the_start() {
    let network = Network::start(1);
    let (operator, _prover) = (network.newcomer(), network.prover());
    // Single jobs, each of which has an entry.
    operator.run(
        "coppice rollup register demo --system stand-in --depth 7 --leaf-work 1ms --merge-work 1ms",
    );
    operator.run("seq 200 > batch.txt; coppice batch submit --wait batch.txt");
    let list = |flags: &str| {
        let listed = operator.json(&format!("coppice ledger list {flags}"));
        listed["entries"].as_array().unwrap().clone()
    };
    let all = list("--limit 1000");
    let reward = all[all.len() / 2]["to"].to_string();
    let prover = &reward[reward.find("0x").unwrap()..][..42];
    for who in ["", prover] {
        let serials = list(&format!("{who} --limit 1000")).into_iter();
        let serials = Vec::from_iter(serials.map(|entry| entry["serial"].to_string()));
        let latest = operator.run(&format!("coppice ledger list {who} --limit 200"));
        let lines = latest.lines().skip(1).take(200);
        let listed = Vec::from_iter(lines.map(|line| line.split_whitespace().next().unwrap()));
        assert_eq!(listed, serials[serials.len() - 200..]);
    }
}
