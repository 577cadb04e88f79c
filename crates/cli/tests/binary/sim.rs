//! `coppice sim`: its report and its exit status.

use serde_json::Value;

use crate::user::{BAD_INPUT, FAILED, User};

const SCENARIO: &str = r#"
    duration = "1h"
    work = { leaf = "2s", merge = "1s", spread = 0.1 }
    rollups = [{ name = "tern", every = "10s", transactions = 1, window = "10m", backlog_limit = 9 }]
    provers = [{ name = "fleet", count = 100, stake = 10 }]
    [expect]
    on_time = 1
"#;
const SIM: &str = "coppice sim scenario.toml --duration 20s";

fn user_with(more: &str) -> User {
    let user = User::new();
    user.write("scenario.toml", format!("{SCENARIO}{more}"));
    user
}

#[test]
fn the_flags_override_the_file_and_the_same_seed_gives_the_same_report() {
    let user = user_with("");
    let line = format!("{SIM} --seed 7 --policy timeout");
    let report = user.json(&line);
    assert_eq!([&report["seed"], &report["accepted"], &report["finalized"]], [7, 2, 2]);
    assert_eq!(report["policy"], "timeout");
    assert_eq!(report["provers"]["fleet"]["jobs_won"], 2 * 511);
    assert_eq!(user.json(&line), report);
    assert!(user.run(&line).ends_with("Passed: no promise was broken, and [expect] holds."));
}

#[test]
fn a_scenario_without_limits_is_not_said_to_meet_them() {
    let user = User::new();
    user.write("scenario.toml", SCENARIO.split("[expect]").next().unwrap());
    assert!(user.run(SIM).ends_with("Passed: no promise was broken."));
}

#[test]
fn a_missed_limit_fails_and_still_prints_the_report() {
    let user = user_with("stretch_p99 = 0.5");
    user.fails(SIM, FAILED, "expectation_missed");
    let printed = user.attempt(&format!("{SIM} --json")).stdout;
    let report: Value = serde_json::from_slice(&printed).unwrap();
    assert_eq!(report["unmet"][0]["key"], "stretch_p99");
}

#[test]
fn an_operator_learns_how_many_provers_its_window_needs() {
    let user = user_with("");
    // Each batch is 767 s of work, and one is sealed every 10 s.
    let sizing = &user.json(&format!("{SIM} --size-fleet --html report.html"))["sizing"];
    assert_eq!([&sizing["enough"], &sizing["recommended"]], [77, 103]);
    let page = user.read("report.html");
    assert!(page.contains("Plan for 103 provers."));
    assert_eq!(page.matches("<svg").count(), 3);

    user.write("scenario.toml", SCENARIO.replace("10m", "5s"));
    let printed = user.attempt(&format!("{SIM} --size-fleet")).stdout;
    assert!(String::from_utf8(printed).unwrap().contains("No fleet tried"));
}

#[test]
fn a_batch_too_large_for_any_network_is_simulated_but_not_drilled() {
    let user = User::new();
    user.write("scenario.toml", SCENARIO.replace("transactions = 1,", "transactions = 5000000,"));
    assert_eq!(user.json(SIM)["finalized"], 2);
    for drill in ["drill", "drill prepare --hosts a,b,c,d,e --shares 1 --out plan"] {
        let line = format!("coppice {drill} scenario.toml");
        let complaint = user.fails(&line, BAD_INPUT, "bad_scenario");
        assert!(complaint.contains("`rollups[0].transactions` must be at most 1731418"));
    }
}

#[test]
fn a_bad_file_names_its_key() {
    let user = user_with("on_tim = 1");
    assert!(user.fails(SIM, BAD_INPUT, "bad_scenario").contains("`on_tim`"));
    user.fails("coppice sim missing.toml", BAD_INPUT, "bad_scenario");
}
