//! An owner of several machines.

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::network::{Network, backend_flag};
use crate::prover::{HOPELESS, ONE_LONG_JOB, SHORT_LEASES, freeze_once_it_holds};
use crate::user::{BAD_INPUT, Terminal, User, eventually};

const RUN: &str = "coppice prover run --json --account hot --owner default";

pub(crate) fn owner(network: &Network) -> User {
    let owner = network.newcomer();
    owner.run("coppice stake deposit 5000000");
    owner.run("coppice wallet new hot && coppice wallet authorize hot");
    owner
}

/// Starts a daemon, and gives the name that it took.
pub(crate) fn start(owner: &User, flags: &str) -> (Terminal, String) {
    let daemon = owner.start(&format!("{RUN} {flags}"));
    let line = daemon.read_until("machine").pop().unwrap();
    let name = serde_json::from_str::<Value>(&line).unwrap()["machine"].as_str().unwrap().into();
    (daemon, name)
}

fn machine(owner: &User, name: &str) -> Value {
    let status = owner.json("coppice prover status");
    let machines = status["machines"].as_array().unwrap();
    machines.iter().find(|machine| machine["name"] == name).cloned().unwrap_or_default()
}

#[test]
fn three_daemons_with_no_set_up_share_the_jobs_and_one_may_stop() {
    let network = Network::start(1);
    let (owner, operator) = (owner(&network), network.newcomer());
    let mut farm = [(); 3].map(|()| start(&owner, ""));
    eventually("all three are in", || owner.json("coppice prover status")["prover"]["slots"] == 3);
    operator.run("coppice rollup register demo --depth 3; seq 10 > batch.txt");
    operator.run("coppice batch submit --wait batch.txt");

    let won = |name: &str| machine(&owner, name)["tally"]["won"].as_u64().unwrap();
    assert_eq!(farm.iter().map(|(_, name)| won(name)).sum::<u64>(), 15);
    let table = owner.run("coppice prover status");
    assert!(farm.iter().all(|(_, name)| table.contains(name)), "{table}");

    let (stopped, name) = &mut farm[0];
    assert_eq!(stopped.stop(Signal::SIGTERM), Some(0));
    assert_eq!(stopped.log().matches("\"ending\":\"won\"").count() as u64, won(name));
    assert_eq!(machine(&owner, name)["outlook"], "stopped");
    operator.run("seq 20 > batch.txt; coppice batch submit --wait batch.txt");
}

#[test]
fn a_crashed_daemon_gets_its_name_and_lease_back_though_an_earlier_name_is_free() {
    let network = Network::with_rules(1, &[HOPELESS]);
    let owner = owner(&network);
    let [(mut first, _), (mut second, name)] = [(); 2].map(|()| start(&owner, ""));
    eventually("both are in", || owner.json("coppice prover status")["prover"]["slots"] == 2);
    assert_eq!(first.stop(Signal::SIGTERM), Some(0));
    network.newcomer().run(ONE_LONG_JOB);
    let lease = || owner.json("coppice prover status")["prover"]["assignments"][0].clone();
    eventually("the second holds a lease", || lease()["expires_at"].is_u64());

    second.stop(Signal::SIGKILL);
    let (restarted, same_name) = start(&owner, "");
    assert_eq!(same_name, name);
    eventually("it resumes", || restarted.log().contains("took up a lease from an earlier run"));
}

#[test]
fn a_daemon_that_has_lost_its_home_finds_the_name_whose_lease_has_expired() {
    let rules = [&SHORT_LEASES[..], &[("make_good", 3_600_000)]].concat();
    let network = Network::with_rules(1, &rules);
    let owner = owner(&network);
    let [(mut first, _), (mut second, name)] = [(); 2].map(|()| start(&owner, ""));
    let prover = || owner.json("coppice prover status")["prover"].take();
    eventually("both are in", || prover()["slots"] == 2);
    assert_eq!(first.stop(Signal::SIGTERM), Some(0));
    network.newcomer().run(ONE_LONG_JOB);
    freeze_once_it_holds(1, &second, &owner);
    second.stop(Signal::SIGKILL);
    eventually("the lease has expired", || prover()["owed"][0].is_object());

    owner.run("rm -r ${COPPICE_HOME:-~/.coppice}/names");
    let (restarted, same_name) = start(&owner, "");
    assert_eq!(same_name, name);
    eventually("it resumes", || restarted.log().contains("took up a lease from an earlier run"));
}

#[test]
fn a_crashed_daemon_s_name_is_not_taken_by_one_that_lacks_its_proof_system() {
    let network = Network::with_backend(1, &[HOPELESS]);
    let owner = owner(&network);
    let (mut crashed, name) = start(&owner, "");
    network.newcomer().run(ONE_LONG_JOB);
    let lease = || owner.json("coppice prover status")["prover"]["assignments"][0].clone();
    eventually("it holds a lease", || lease()["expires_at"].is_u64());

    crashed.stop(Signal::SIGKILL);
    let (_neighbour, other_name) = start(&owner, &backend_flag("flaw"));
    assert_ne!(other_name, name);
    assert_eq!(start(&owner, "").1, name);
}

#[test]
fn a_name_that_is_in_use_on_this_host_is_refused() {
    let network = Network::start(1);
    let owner = owner(&network);
    let (_first, name) = start(&owner, "--machine gpu-7");
    assert_eq!(name, "gpu-7");
    owner.fails(
        "coppice prover run --account hot --owner default --machine gpu-7",
        BAD_INPUT,
        "machine_in_use",
    );
}

/// Deleting a daemon's lock makes the next one act as if it ran on a clone of this host.
#[test]
fn on_two_hosts_a_default_name_gives_way_and_a_chosen_name_is_an_error() {
    let network = Network::start(1);
    let owner = owner(&network);
    let account = owner.run("coppice wallet address");
    let clash = |flags: &str| {
        let (older, name) = start(&owner, flags);
        eventually("it is in", || machine(&owner, &name)["slots"] == 1);
        std::fs::remove_file(format!("/dev/shm/coppice-{}-{name}.lock", account.trim())).unwrap();
        let (newer, same_name) = start(&owner, flags);
        assert_eq!(same_name, name);
        (older, newer)
    };

    let (mut older, _newer) = clash("--machine gpu-7");
    assert_eq!(older.end(), Some(BAD_INPUT));
    let _both = clash("");
    eventually("three are in", || owner.json("coppice prover status")["prover"]["slots"] == 3);
}

#[test]
fn a_crashed_daemon_s_lease_is_taken_up_though_a_clone_of_its_host_has_one_too() {
    let network = Network::with_rules(1, &[HOPELESS]);
    let owner = owner(&network);
    let [(_clone, clone_s_name), (mut daemon, name)] = [(); 2].map(|()| start(&owner, ""));
    let prover = || owner.json("coppice prover status")["prover"].clone();
    eventually("both are in", || prover()["slots"] == 2);
    network.newcomer().run(&ONE_LONG_JOB.replace("--depth 0", "--depth 1"));
    let is_held = |lease: usize| prover()["assignments"][lease]["expires_at"].is_u64();
    eventually("both hold a lease", || is_held(0) && is_held(1));
    let file = format!("{}-{clone_s_name}", owner.run("coppice wallet address").trim());
    std::fs::remove_file(format!("/dev/shm/coppice-{file}.lock")).unwrap();

    // It comes back once with a home of its own, and once with an empty one.
    for lost in [&file, "*"] {
        daemon.stop(Signal::SIGKILL);
        owner.run(&format!("rm -f ${{COPPICE_HOME:-~/.coppice}}/names/{lost}"));
        let (restarted, same_name) = start(&owner, "");
        assert_eq!(same_name, name);
        eventually("it resumes", || restarted.log().contains("took up a lease"));
        daemon = restarted;
    }
}
