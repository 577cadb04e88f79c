//! A drill in shares, as docs/testing.md tells it, with loopback for the machines.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use coppice_lab::live::cluster::PortBlock;
use coppice_testbed::{run_within, wait_within};
use serde_json::{Value, json};

use crate::LONGEST_DRILL;

/// A running `coppice`, which is killed if it is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn command(directory: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_coppice"));
    command.args(line.split_whitespace()).current_dir(directory);
    command.env("COPPICE_PASSWORD", "coppice").env("TMPDIR", directory);
    command
}

fn unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is past 1970").as_secs_f64()
}

#[test]
fn two_shares_outlast_a_blackout_and_are_judged_together() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(6).unwrap());
    let directory = directory.path();
    let start = |line: String, stderr: Stdio| {
        Running(command(directory, &line).stdout(Stdio::null()).stderr(stderr).spawn().unwrap())
    };
    let run = |line: &str| {
        let output = run_within(LONGEST_DRILL, &mut command(directory, line));
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code().unwrap(), text)
    };
    let check = |arguments: &str| {
        let (code, text) = run(&format!("drill check --json {arguments}"));
        let mut values = serde_json::Deserializer::from_str(&text).into_iter::<Value>();
        (code, values.next().unwrap().unwrap())
    };

    fs::write(directory.join("shared.toml"), include_str!("shared.toml")).unwrap();
    let hosts = [0, 2, 4].map(|step| format!("127.0.0.1:{}", ports.first() + step)).join(",");
    assert_eq!(
        run(&format!("drill prepare shared.toml --hosts {hosts} --shares 2 --out plan")).0,
        0
    );
    let node = |number| start(format!("node --config plan/node-{number}/node.toml"), Stdio::null());
    let nodes = [0, 1, 2].map(node);
    let share = |number| format!("drill share plan {number} --out {number}.history");
    let mut shares = [0, 1].map(|number| start(share(number), Stdio::piped()));

    let mut progress =
        BufReader::new(shares[0].0.stderr.take().unwrap()).lines().map(Result::unwrap);
    progress.find(|line| line.contains("the scenario starts at")).unwrap();
    sleep(Duration::from_secs(4));
    // However slow the start was, something has been acknowledged before the blackout.
    let urls = hosts.replace("127", "https://127");
    let mut looks = (0..1_000).map(|_| run(&format!("batch status pair-1/0 --rpc-url {urls}")).0);
    assert!(looks.any(|code| code == 0), "no batch was admitted");
    drop(nodes);
    let killed = unix_seconds();
    sleep(Duration::from_secs(1));
    fs::write(directory.join("faults"), format!("{killed} {} kill 0,1,2", unix_seconds())).unwrap();
    let _nodes = [0, 1, 2].map(node);
    for share in &mut shares {
        assert!(wait_within(LONGEST_DRILL, "a share", &mut share.0).status.success());
    }

    let (code, report) = check("1.history 0.history --faults faults");
    assert_eq!((code, &report["violations"]), (0, &json!([])));
    assert_eq!(report["finalized"], 4);
    assert!(
        ["bytes_per_leaf", "network_cpu_s_per_leaf"]
            .iter()
            .all(|it| report[it].as_f64() > Some(0.0))
    );
    assert_eq!(report["provers"]["fleet"]["jobs_won"], 4 * 511);
    assert!(report["faults"][0]["longest_gap_s"].as_f64().unwrap() >= 0.5);
    assert_eq!(run("drill history 0.history 1.history").1.matches("Joined").count(), 7);

    // Leaving something out never makes a run pass.
    let (code, report) = check("0.history 1.history");
    assert_eq!((code, &report["unmet"][0]["key"]), (1, &json!("faults")));
    assert_eq!(check("0.history --faults faults").0, 2);
    let history = fs::read(directory.join("1.history")).unwrap();
    fs::write(directory.join("cut.history"), &history[..history.len() - 1]).unwrap();
    let (code, report) = check("0.history cut.history --faults faults");
    assert_eq!((code, &report["violations"][0]["promise"]), (1, &json!("progress")));

    assert!(run(&share(1)).1.contains("already begun"));
}
