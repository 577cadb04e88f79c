//! Short drills on real processes, sped up.
//!
//! They assert only what holds however slow the machine is: a lease may expire, but no promise may
//! break. The checker gives a late mark two real seconds, which a starved machine cannot keep. So a
//! drill that must pass has windows longer than [`LONGEST_DRILL`], times its speedup. The seeded
//! simulation judges how promptly marks come.

mod shares;

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use coppice_testbed::{run_within, wait_within};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tempfile::TempDir;

/// Only a hang takes this long, however loaded the machine is.
const LONGEST_DRILL: Duration = Duration::from_mins(20);

/// A running `coppice drill`, with its run directory inside one that the test owns.
struct Drill {
    process: Child,
    directory: TempDir,
}

impl Drill {
    fn start(scenario: &str, flags: &str) -> Self {
        let directory = tempfile::tempdir().expect("there is a temporary directory");
        let process = Command::new(env!("CARGO_BIN_EXE_coppice"))
            .args(["drill", "--json"])
            .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/drill").join(scenario))
            .args(flags.split_whitespace())
            .env("TMPDIR", directory.path())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .expect("the binary runs");
        Self { process, directory }
    }

    /// The exit code, the report, and how many run directories were kept.
    fn finish(mut self) -> (Option<i32>, Value, usize) {
        let output = wait_within(LONGEST_DRILL, "the drill", &mut self.process);
        eprintln!("{}", String::from_utf8_lossy(&output.stderr));
        let report = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let kept = fs::read_dir(&self.directory).expect("the test's directory is there").count();
        (output.status.code(), report, kept)
    }

    /// Waits for the first line of progress, and returns the children's directories in `/proc`.
    fn children_once_running(&mut self) -> Vec<PathBuf> {
        let progress = self.process.stderr.as_mut().expect("stderr is piped");
        progress.read_exact(&mut [0]).expect("the drill tells of its progress");
        let processes = fs::read_dir("/proc").expect("this is Linux").flatten().map(|it| it.path());
        let parent = format!("\nPPid:\t{}\n", self.process.id());
        let status =
            |process: &Path| fs::read_to_string(process.join("status")).unwrap_or_default();
        processes.filter(|process| status(process).contains(&parent)).collect()
    }
}

fn signal(process: &Path, signal: Signal) {
    let id = process.file_name().and_then(|id| id.to_str()?.parse().ok());
    kill(Pid::from_raw(id.expect("a process's directory is its id")), signal).expect("it is alive");
}

#[test]
fn batches_proofs_and_backlogs_may_be_larger_than_the_default_limits() {
    let (code, report, _) = Drill::start("bulky.toml", "").finish();

    assert_eq!(report["violations"], json!([]));
    assert_eq!([&report["accepted"], &report["finalized"], &report["refused"]], [1, 1, 0]);
    assert_eq!(code, Some(0));
}

#[test]
fn every_kind_of_prover_and_rollup_takes_part_and_no_promise_breaks() {
    let (code, report, kept) =
        Drill::start("crowd.toml", "--speedup 4 --provers-per-process 8").finish();

    assert_eq!(report["violations"], json!([]));
    assert_eq!((code, kept), (Some(0), 0));
    assert_eq!(report["finalized"], report["accepted"]);
    assert_eq!(report["rollups"]["pair-1"]["accepted"], 1);
    assert_eq!(report["rollups"]["eager"]["refused"], 1);
    assert_eq!(report["provers"]["forger"]["jobs_won"], 0);
    assert_ne!(report["provers"]["forger"]["slashed"], 0);
    assert_ne!(report["provers"]["honest"]["rewards"], 0);
}

#[test]
fn uneven_leaves_are_proved_and_their_final_proofs_pass() {
    let (code, report, _) = Drill::start("uneven.toml", "--speedup 2").finish();

    assert_eq!(report["violations"], json!([]));
    assert_eq!([&report["accepted"], &report["finalized"]], [2, 2]);
    assert_eq!(code, Some(0));
}

#[test]
fn leaves_with_witnesses_are_proved_though_a_disk_is_lost() {
    let (code, report, _) = Drill::start("witnesses.toml", "--speedup 2").finish();

    assert_eq!(report["violations"], json!([]));
    assert_eq!([&report["accepted"], &report["finalized"]], [2, 2]);
    assert_eq!(code, Some(0));
}

/// Whether this user may have all that real TCP takes.
fn has_rights_for_real_tcp() -> bool {
    let script = "ip tuntap add mode tun && echo 1 > /proc/sys/net/ipv4/tcp_slow_start_after_idle && nsenter -V";
    let trial = Command::new("unshare").args(["--net", "sh", "-c", script]).output();
    trial.is_ok_and(|it| it.status.success())
}

#[test]
fn a_drill_over_real_tcp_counts_its_costs_or_else_says_what_it_lacks() {
    let mut drill = Drill::start("regions.toml", "--provers-per-process 4");
    if !has_rights_for_real_tcp() {
        let output = wait_within(LONGEST_DRILL, "the drill", &mut drill.process);
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        return assert!(!output.status.success() && said.contains("real TCP"), "{said}");
    }
    let (code, report, _) = drill.finish();

    assert_eq!(report["violations"], json!([]));
    assert_eq!((code, &report["finalized"]), (Some(0), &json!(2)));
    // A witness is uploaded, copied and downloaded.
    assert!(report["bytes_per_leaf"].as_f64().unwrap() > 3.0 * 200_000.0);
    assert!(report["network_cpu_s_per_leaf"].as_f64().unwrap() > 0.0);
}

#[test]
fn the_machines_of_a_farm_each_prove_their_own_jobs() {
    let (code, report, _) =
        Drill::start("farms.toml", "--speedup 4 --provers-per-process 20").finish();

    assert_eq!(report["violations"], json!([]));
    assert_eq!((code, &report["finalized"]), (Some(0), &json!(2)));
    assert!(["steady", "flaky"].iter().all(|farm| report["provers"][farm]["jobs_won"] != 0));
}

#[test]
fn skew_acts_on_running_nodes_and_is_forgotten_once_it_ends() {
    let (code, report, _) = Drill::start("skew.toml", "").finish();

    assert_eq!(report["violations"], json!([]));
    assert_eq!(["before", "after"].map(|name| &report["rollups"][name]["late"]), [1, 0]);
    assert_eq!(code, Some(0));
}

#[test]
fn a_skew_keeps_its_place_among_the_batches_however_slow_the_machine_is() {
    let (code, report, _) = Drill::start("instant-skew.toml", "").finish();

    assert_eq!(report["violations"], json!([]));
    assert_eq!(["before", "after"].map(|name| &report["rollups"][name]["late"]), [1, 0]);
    assert_eq!(code, Some(0));
}

#[test]
fn every_kind_of_fault_costs_time_but_no_right_answer() {
    let (code, report, _) =
        Drill::start("faults.toml", "--speedup 4 --provers-per-process 8").finish();

    assert_eq!(report["violations"], json!([]));
    assert_eq!(code, Some(0));
    assert_eq!(report["finalized"], 3);
    let faults = report["faults"].as_array().unwrap();
    assert_eq!(faults.len(), 9);
    // Nobody can acknowledge anything for the two real seconds that every node is dead.
    let blackout = faults.iter().find(|fault| fault["at_s"] == 120.0).unwrap();
    assert!(blackout["longest_gap_s"].as_f64().unwrap() >= 1.5, "{blackout}");
}

#[test]
fn provers_without_work_are_reported_as_the_simulator_reports_them() {
    let (code, drilled, _) = Drill::start("absent.toml", "").finish();
    assert_eq!(code, Some(0));
    let mut sim = Command::new(env!("CARGO_BIN_EXE_coppice"));
    sim.args(["sim", "--json", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/drill/absent.toml")]);
    let simulated = run_within(LONGEST_DRILL, &mut sim);
    let simulated: Value = serde_json::from_slice(&simulated.stdout).unwrap();

    for (group, never_paid) in [("poor", 2), ("penniless", 2), ("too late", 0)] {
        assert_eq!(drilled["provers"][group]["provers_never_paid"], never_paid, "{group}");
        assert_eq!(drilled["provers"][group], simulated["provers"][group], "{group}");
    }
}

#[test]
fn a_missed_expectation_exits_with_1_and_keeps_the_logs() {
    let (code, report, kept) = Drill::start("lone.toml", "--burn --duration 1s").finish();

    assert_eq!((code, kept), (Some(1), 1));
    assert_eq!(report["violations"], json!([]));
    assert_eq!((&report["burn"], &report["finalized"]), (&json!(true), &json!(1)));
}

#[test]
fn a_run_that_cannot_finish_ends_with_a_violation() {
    let (code, report, _) = Drill::start("stranded.toml", "--speedup 20").finish();

    assert_eq!(code, Some(1));
    assert_eq!(report["violations"][0]["promise"], "progress");
    assert_eq!(report["violations"][1]["promise"], "never_dropped");
}

#[test]
fn a_bad_file_exits_with_2() {
    assert_eq!(Drill::start("main.rs", "").finish(), (Some(2), Value::Null, 0));
}

#[test]
#[cfg(target_os = "linux")]
fn a_process_that_crashes_ends_the_run_with_a_violation() {
    let mut drill = Drill::start("lone.toml", "");
    let is_prover =
        |child: &PathBuf| fs::read(child.join("cmdline")).unwrap().ends_with(b"lab-provers\0");
    let prover = drill.children_once_running().into_iter().find(is_prover).unwrap();
    signal(&prover, Signal::SIGKILL);

    let (code, report, kept) = drill.finish();
    assert_eq!((code, kept), (Some(1), 1));
    assert_eq!(report["violations"][0]["promise"], "progress");
}

#[test]
#[cfg(target_os = "linux")]
fn children_die_with_a_killed_drill_even_if_they_are_frozen() {
    let mut drill = Drill::start("lone.toml", "");
    let children = drill.children_once_running();
    assert_eq!(children.len(), 3, "a coordinator and two provers");
    signal(&children[0], Signal::SIGSTOP);

    drill.process.kill().unwrap();
    drill.process.wait().unwrap();

    // An orphan that nobody has reaped yet is still listed, but has no command line.
    let is_dead = |child: &PathBuf| fs::read(child.join("cmdline")).unwrap_or_default().is_empty();
    let deadline = Instant::now() + Duration::from_mins(1);
    while !children.iter().all(is_dead) {
        assert!(Instant::now() < deadline, "a child outlived the drill");
        sleep(Duration::from_millis(50));
    }
}
